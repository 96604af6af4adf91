package io.twofold.runtime.system;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;

/** The messages that await one loop. Any thread adds to it, and the loop takes them all at once. */
final class Inbox {
  private static final int MAX_BYTES = 128 << 20;
  private static final int MAX_IDLE_CAPACITY = 4 << 20;

  /** Receives the messages of a drain. */
  interface Receiver {
    void onMessage(int senderNodeId, int address, ByteReader payload);
  }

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

  boolean isEmpty() {
    return isEmpty;
  }

  /** Passes every waiting message to {@code receiver}. */
  void drainTo(Receiver receiver) {
    swapBuffers();
    ByteReader batch = new ByteReader(draining.array(), 0, draining.size());
    while (batch.hasRemaining()) {
      int senderNodeId = batch.readInt();
      int address = batch.readInt();
      int length = batch.readInt();
      receiver.onMessage(
          senderNodeId, address, new ByteReader(batch.array(), batch.skip(length), length));
    }
    draining = clearBuffer(draining);
  }

  private synchronized void swapBuffers() {
    ByteWriter full = filling;
    filling = draining;
    draining = full;
    isEmpty = true;
  }

  /** Returns an empty buffer: {@code buffer} itself, unless a burst has made it large. */
  static ByteWriter clearBuffer(ByteWriter buffer) {
    buffer.truncate(0);
    return buffer.array().length > MAX_IDLE_CAPACITY ? new ByteWriter() : buffer;
  }
}
