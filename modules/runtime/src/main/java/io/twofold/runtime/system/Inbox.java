package io.twofold.runtime.system;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.MessageGroup;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The messages that await one loop. Any thread adds to it, and the loop takes them in batches.
 *
 * <p>A sender has only a few messages for each address. So the loop takes the runs of all senders
 * in order of address, and a handler preloads and handles them together.
 */
final class Inbox {
  private static final int MAX_BYTES = 128 << 20;
  private static final int MAX_IDLE_CAPACITY = 4 << 20;
  private static final int RUN_HEADER_BYTES = 3 * Integer.BYTES;
  private static final int MESSAGES_PER_CLOCK_READ = 64;

  /** A run is passed only by the runs that are sorted with it. */
  private static final int MAX_SORTED_RUN_COUNT = 128;

  /** Receives the messages of a drain. */
  interface Receiver {
    void onMessage(int senderNodeId, int address, ByteReader payload);

    default void preload(int address, MessageGroup messages) {}
  }

  private record LargeMessage(int senderNodeId, int address, ByteReader payload) {}

  private final ArrayDeque<LargeMessage> largeMessages = new ArrayDeque<>();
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

  /** Both buffers grow by doubling, so they can take four times this. */
  private final long maxRunBytes;

  private final long maxLargeMessageBytes;

  Inbox() {
    this(Runtime.getRuntime().maxMemory());
  }

  Inbox(long heapBytes) {
    maxRunBytes = Math.min(MAX_BYTES, heapBytes / 24);
    maxLargeMessageBytes = Math.clamp(heapBytes / 8, MAX_BYTES / 2, MAX_BYTES);
  }

  /** Adds a run of messages, or returns false if the inbox is full. */
  synchronized boolean offer(int senderNodeId, int address, byte[] source, int offset, int length) {
    if (filling.size() > maxRunBytes) {
      return false;
    }
    filling.writeInt(senderNodeId).writeInt(address).writeInt(length);
    filling.writeRaw(source, offset, length);
    if (isEmpty) {
      isEmpty = false;
    }
    return true;
  }

  synchronized boolean offer(int senderNodeId, Fragments message) {
    if (largeMessages.stream().mapToLong(large -> large.payload.countMessageBytes()).sum()
        > maxLargeMessageBytes) {
      return false;
    }
    largeMessages.add(new LargeMessage(senderNodeId, message.address, message.openPayload()));
    isEmpty = false;
    return true;
  }

  /** Called by the loop. */
  boolean isEmpty() {
    return isEmpty && !hasUnhandledRuns();
  }

  /**
   * Passes the waiting small messages, and then one large one, to {@code receiver}. At {@code
   * deadlineNs} it leaves the rest for the next call.
   */
  void drainTo(Receiver receiver, long deadlineNs) {
    if (isEmpty()) {
      return;
    }
    if (!hasUnhandledRuns()) {
      swapBuffers();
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
    draining.clear(MAX_IDLE_CAPACITY);
    batch.wrap(draining.array(), 0, 0);
    runHeader.wrap(draining.array(), 0, 0);
    group.reset(draining.array());
    LargeMessage large = drainingLarge;
    if (large != null) {
      drainingLarge = null;
      receiver.onMessage(large.senderNodeId, large.address, large.payload);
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

  private synchronized void swapBuffers() {
    ByteWriter full = filling;
    filling = draining;
    draining = full;
    batch.wrap(full.array(), 0, full.size());
    drainingLarge = largeMessages.poll();
    isEmpty = largeMessages.isEmpty();
  }
}
