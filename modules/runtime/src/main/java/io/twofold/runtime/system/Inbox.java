package io.twofold.runtime.system;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The messages that await one loop. Any thread adds to it, and the loop takes them all at once. */
final class Inbox {
  private static final int MAX_BYTES = 128 << 20;
  private static final int MAX_IDLE_CAPACITY = 4 << 20;

  /** Receives the messages of a drain. */
  interface Receiver {
    void onMessage(int senderNodeId, int address, ByteReader payload);
  }

  private record LargeMessage(int senderNodeId, int address, ByteReader payload) {}

  private final ArrayDeque<LargeMessage> largeMessages = new ArrayDeque<>();
  private ByteWriter filling = new ByteWriter();
  private ByteWriter draining = new ByteWriter();
  private volatile boolean isEmpty = true;

  /** Adds a message, or returns false if the inbox is full. */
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
    if (largeMessages.stream().mapToLong(large -> large.payload.remaining()).sum() > MAX_BYTES) {
      return false;
    }
    largeMessages.add(new LargeMessage(senderNodeId, message.address, message.openPayload()));
    isEmpty = false;
    return true;
  }

  boolean isEmpty() {
    return isEmpty;
  }

  /** Passes every waiting small message, and one large one, to {@code receiver}. */
  void drainTo(Receiver receiver) {
    LargeMessage large = swapBuffers();
    ByteReader batch = new ByteReader(draining.array(), 0, draining.size());
    while (batch.hasRemaining()) {
      int senderNodeId = batch.readInt();
      int address = batch.readInt();
      int length = batch.readInt();
      receiver.onMessage(
          senderNodeId, address, new ByteReader(batch.array(), batch.skip(length), length));
    }
    draining = clearBuffer(draining);
    if (large != null) {
      receiver.onMessage(large.senderNodeId, large.address, large.payload);
    }
  }

  /** Also takes the next large message. */
  private synchronized @Nullable LargeMessage swapBuffers() {
    ByteWriter full = filling;
    filling = draining;
    draining = full;
    isEmpty = largeMessages.size() <= 1;
    return largeMessages.poll();
  }

  /** Returns an empty buffer: {@code buffer} itself, unless a burst has made it large. */
  static ByteWriter clearBuffer(ByteWriter buffer) {
    buffer.truncate(0);
    return buffer.array().length > MAX_IDLE_CAPACITY ? new ByteWriter() : buffer;
  }
}
