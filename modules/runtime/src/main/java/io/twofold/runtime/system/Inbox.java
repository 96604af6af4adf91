package io.twofold.runtime.system;

import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.HeapFootprint;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;
import io.twofold.runtime.MessageGroup;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The messages that await one loop. Any thread adds to it, and the loop takes them in batches.
 *
 * <p>A sender has only a few messages for each address. So the loop takes the runs of all senders
 * in order of address, and a handler preloads and handles them together.
 *
 * <p>The reusable views of each handler keep the array of its last message reachable. So all runs
 * are delivered from the same two small buffers, and a backlog waits in chunks of their size.
 */
final class Inbox {
  private static final int MAX_BYTES = 128 << 20;

  /** What an inbox may hold however full the node is, so that a busy loop loses no message. */
  private static final int MIN_BYTES = 4 << 20;

  /** Only a chunk with a single message is larger. */
  private static final int MAX_CHUNK_BYTES = HeapFootprint.MAX_SINGLE_REGION_BYTES;

  private static final int RUN_HEADER_BYTES = 3 * Integer.BYTES;
  private static final int MESSAGES_PER_CLOCK_READ = 64;

  /** A run is passed only by the runs that are sorted with it. */
  private static final int MAX_SORTED_RUN_COUNT = 128;

  /** Receives the messages of a drain. */
  interface Receiver {
    void onMessage(int senderNodeId, int address, ByteReader payload);

    default void preload(int address, MessageGroup messages) {}
  }

  private record LargeMessage(int senderNodeId, Fragments fragments, long precedingChunkCount) {}

  private final ArrayDeque<LargeMessage> largeMessages = new ArrayDeque<>();

  /** The runs between those of {@link #draining} and those of {@link #filling}. */
  private final ArrayDeque<byte[]> chunks = new ArrayDeque<>();

  /** The calls of {@link #takeChunk}. */
  private long takenChunkCount;

  private ByteWriter filling = new ByteWriter();
  private ByteWriter draining = new ByteWriter();
  private volatile boolean isEmpty = true;

  /** The runs of {@link #draining} that are not sorted yet. */
  private final ByteReader batch = new ByteReader(new byte[0]);

  /** Each is an address and, in the low half, the offset of a run's header. */
  private final long[] sortedRuns = new long[MAX_SORTED_RUN_COUNT];

  private int sortedRunCount;

  /** The first of {@link #sortedRuns} with a message that is not handled yet. */
  private int runIndex;

  /** The offset of that message, or 0 for the run's first. */
  private int messageOffset;

  private final ByteReader runHeader = new ByteReader(new byte[0]);
  private final MessageGroup group = new MessageGroup();
  private final int[] senderNodeIds = new int[MessageGroup.MAX_SIZE];

  private @Nullable LargeMessage drainingLarge;

  /** Counts the chunks, and the large messages that no other pool counts. */
  private final ByteBudget.Account memory;

  Inbox(MemoryPlan plan) {
    memory = plan.getBudget(MemoryPool.INBOXES).openAccount();
  }

  /** Adds a run of messages, or returns false if the inbox is full. */
  synchronized boolean offer(int senderNodeId, int address, byte[] source, int offset, int length) {
    if (!memory.isWithinFairShare(MIN_BYTES, MAX_BYTES)) {
      return false;
    }
    int start = offset;
    if (exceedsChunk(length)) {
      ByteReader messages = new ByteReader(source, offset, length);
      while (messages.hasRemaining()) {
        int messageStart = messages.position();
        messages.skip(messages.readInt());
        if (exceedsChunk(messages.position() - start)) {
          appendRun(senderNodeId, address, source, start, messageStart - start);
          closeChunk();
          start = messageStart;
        }
      }
    }
    appendRun(senderNodeId, address, source, start, offset + length - start);
    if (isEmpty) {
      isEmpty = false;
    }
    return true;
  }

  synchronized boolean offer(int senderNodeId, Fragments message) {
    long byteCount = message.getUncountedBytes();
    if (byteCount > 0 && !memory.isWithinFairShare(MIN_BYTES, MAX_BYTES)) {
      return false;
    }
    memory.forceReserve(byteCount);
    long chunkCount = takenChunkCount + chunks.size() + (filling.size() > 0 ? 1 : 0);
    largeMessages.add(new LargeMessage(senderNodeId, message, chunkCount));
    isEmpty = false;
    return true;
  }

  private boolean exceedsChunk(int runBytes) {
    return filling.size() + RUN_HEADER_BYTES + runBytes > MAX_CHUNK_BYTES;
  }

  private void appendRun(int senderNodeId, int address, byte[] source, int offset, int length) {
    if (length > 0) {
      filling.writeInt(senderNodeId).writeInt(address).writeInt(length);
      filling.writeRaw(source, offset, length);
    }
  }

  private void closeChunk() {
    if (filling.size() > 0) {
      chunks.add(filling.toByteArray());
      memory.forceReserve(HeapFootprint.estimateBytes(filling.size()));
      filling.truncate(0);
    }
  }

  /** Called by the loop. */
  boolean isEmpty() {
    return isEmpty && !hasUnhandledRuns();
  }

  /**
   * Passes the waiting small messages to {@code receiver}, and one large one after each chunk. At
   * {@code deadlineNs} it leaves the rest for the next call.
   */
  void drainTo(Receiver receiver, long deadlineNs) {
    if (isEmpty()) {
      return;
    }
    int chunkCount = countChunks();
    do {
      drainChunk(receiver, deadlineNs);
    } while (chunkCount-- > 0 && LoopThread.readClockNs() < deadlineNs);
  }

  private synchronized int countChunks() {
    return chunks.size();
  }

  private void drainChunk(Receiver receiver, long deadlineNs) {
    if (!hasUnhandledRuns()) {
      takeChunk();
    }
    for (int count = 0; hasUnhandledRuns(); count += group.size()) {
      if (count >= MESSAGES_PER_CLOCK_READ) {
        if (LoopThread.readClockNs() >= deadlineNs) {
          return;
        }
        count = 0;
      }
      int address = fillGroup();
      receiver.preload(address, group);
      for (int index = 0; index < group.size(); index++) {
        receiver.onMessage(senderNodeIds[index], address, group.read(index));
      }
    }
    draining.truncate(0);
    batch.wrap(draining.array(), 0, 0);
    runHeader.wrap(draining.array(), 0, 0);
    group.reset(draining.array());
    LargeMessage large = drainingLarge;
    if (large != null) {
      drainingLarge = null;
      try {
        receiver.onMessage(
            large.senderNodeId, large.fragments.address, large.fragments.openPayload());
      } finally {
        large.fragments.releaseMemory();
      }
    }
  }

  private boolean hasUnhandledRuns() {
    return runIndex < sortedRunCount || batch.hasRemaining();
  }

  /** Moves the next messages of one address to {@link #group}, and returns that address. */
  private int fillGroup() {
    if (runIndex == sortedRunCount) {
      sortNextRuns();
    }
    group.reset(batch.array());
    int address = getAddress(runIndex);
    while (runIndex < sortedRunCount
        && getAddress(runIndex) == address
        && group.size() < MessageGroup.MAX_SIZE) {
      runHeader.wrap(batch.array(), (int) sortedRuns[runIndex], RUN_HEADER_BYTES);
      int senderNodeId = runHeader.readInt();
      runHeader.skip(Integer.BYTES);
      int runEnd = runHeader.readInt() + runHeader.position();
      int offset = Math.max(messageOffset, runHeader.position());
      while (offset < runEnd && group.size() < MessageGroup.MAX_SIZE) {
        senderNodeIds[group.size()] = senderNodeId;
        offset = group.add(offset);
      }
      messageOffset = offset < runEnd ? offset : 0;
      runIndex += offset < runEnd ? 0 : 1;
    }
    return address;
  }

  private int getAddress(int index) {
    return (int) (sortedRuns[index] >>> Integer.SIZE);
  }

  private void sortNextRuns() {
    runIndex = 0;
    sortedRunCount = 0;
    while (batch.hasRemaining() && sortedRunCount < MAX_SORTED_RUN_COUNT) {
      int offset = batch.skip(Integer.BYTES);
      sortedRuns[sortedRunCount++] = (long) batch.readInt() << Integer.SIZE | offset;
      batch.skip(batch.readInt());
    }
    Arrays.sort(sortedRuns, 0, sortedRunCount);
  }

  private synchronized void takeChunk() {
    byte[] chunk = chunks.poll();
    if (chunk == null) {
      ByteWriter full = filling;
      filling = draining;
      draining = full;
    } else {
      memory.release(HeapFootprint.estimateBytes(chunk.length));
      draining.writeRaw(chunk);
    }
    takenChunkCount++;
    batch.wrap(draining.array(), 0, draining.size());
    LargeMessage large = largeMessages.peek();
    boolean isLargeDue = large != null && large.precedingChunkCount <= takenChunkCount;
    drainingLarge = isLargeDue ? largeMessages.poll() : null;
    if (drainingLarge != null) {
      memory.release(drainingLarge.fragments.getUncountedBytes());
    }
    isEmpty = largeMessages.isEmpty() && chunks.isEmpty() && filling.size() == 0;
  }
}
