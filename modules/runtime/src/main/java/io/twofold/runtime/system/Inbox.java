package io.twofold.runtime.system;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.MessageGroup;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The messages that await one loop. Any thread adds to it, and the loop takes them in batches. */
final class Inbox {
  private static final int MAX_BYTES = 128 << 20;
  private static final int MAX_IDLE_CAPACITY = 4 << 20;
  private static final int MESSAGES_PER_CLOCK_READ = 64;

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

  /** The part of {@link #draining} that the loop has not handled yet. */
  private final ByteReader batch = new ByteReader(new byte[0]);

  private final ByteReader payload = new ByteReader(new byte[0]);

  /** The run that {@link #batch} is in. */
  private int runSenderNodeId;

  private int runAddress;
  private int runEnd;

  /** The part of the run that the receiver has preloaded. */
  private final MessageGroup group = new MessageGroup();

  private int groupEnd;

  private @Nullable LargeMessage drainingLarge;

  /** Adds a run of messages, or returns false if the inbox is full. */
  synchronized boolean offer(int senderNodeId, int address, byte[] source, int offset, int length) {
    if (filling.size() > MAX_BYTES) {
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
        > MAX_BYTES) {
      return false;
    }
    largeMessages.add(new LargeMessage(senderNodeId, message.address, message.openPayload()));
    isEmpty = false;
    return true;
  }

  /** Called by the loop. */
  boolean isEmpty() {
    return isEmpty && !batch.hasRemaining();
  }

  /**
   * Passes the waiting small messages, and then one large one, to {@code receiver}. At {@code
   * deadlineNs} it leaves the rest for the next call.
   */
  void drainTo(Receiver receiver, long deadlineNs) {
    if (isEmpty()) {
      return;
    }
    if (!batch.hasRemaining()) {
      swapBuffers();
    }
    for (int count = 1; batch.hasRemaining(); count++) {
      if (count % MESSAGES_PER_CLOCK_READ == 0 && LoopThread.readClockNs() >= deadlineNs) {
        return;
      }
      if (batch.position() == runEnd) {
        runSenderNodeId = batch.readInt();
        runAddress = batch.readInt();
        int runLength = batch.readInt();
        runEnd = batch.position() + runLength;
        groupEnd = batch.position();
      }
      if (batch.position() == groupEnd) {
        preloadGroup(receiver);
      }
      int length = batch.readInt();
      receiver.onMessage(
          runSenderNodeId, runAddress, payload.wrap(batch.array(), batch.skip(length), length));
    }
    draining.clear(MAX_IDLE_CAPACITY);
    batch.wrap(draining.array(), 0, 0);
    payload.wrap(draining.array(), 0, 0);
    LargeMessage large = drainingLarge;
    if (large != null) {
      drainingLarge = null;
      receiver.onMessage(large.senderNodeId, large.address, large.payload);
    }
  }

  private void preloadGroup(Receiver receiver) {
    group.wrap(batch.array(), groupEnd, runEnd - groupEnd);
    for (int count = 0; group.hasNext() && count < MessageGroup.MAX_SIZE; count++) {
      groupEnd += Integer.BYTES + group.readNext().remaining();
    }
    int start = batch.position();
    receiver.preload(runAddress, group.wrap(batch.array(), start, groupEnd - start));
  }

  private synchronized void swapBuffers() {
    ByteWriter full = filling;
    filling = draining;
    draining = full;
    batch.wrap(full.array(), 0, full.size());
    runEnd = 0;
    drainingLarge = largeMessages.poll();
    isEmpty = largeMessages.isEmpty();
  }
}
