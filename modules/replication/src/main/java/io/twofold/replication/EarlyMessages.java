package io.twofold.replication;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.MessageHandler;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the messages for an address of a new leader until its service registers there (R156).
 *
 * <p>A leadership is announced while its services still load their state. Senders repeat their
 * requests at that announcement, and after a loss they would wait for a timeout.
 */
public final class EarlyMessages implements MessageHandler {
  private static final InternalLimit MAX_BYTES =
      new InternalLimit("early_message_bytes", 4 << 20, 256);
  private static final int MESSAGE_OVERHEAD_BYTES = 64;

  /** By then the sender has repeated an older message, or given up. */
  private static final int MAX_AGE_MS = 2_000;

  private record Received(int senderNodeId, byte[] bytes, long timeMs) {}

  private final EventLoop loop;
  private final List<Received> messages = new ArrayList<>();
  private long freeBytes;

  private EarlyMessages(EventLoop loop) {
    this.loop = loop;
    freeBytes = loop.getLimit(MAX_BYTES);
  }

  /** Holds the messages for the shard of {@code store}. A service must take them over soon. */
  public static void holdMessages(ReplicatedStore store, Endpoint endpoint) {
    store.loop().register(endpoint.getAddress(store.shard()), new EarlyMessages(store.loop()));
  }

  @Override
  public void onMessage(int senderNodeId, ByteReader reader) {
    long byteCount = MESSAGE_OVERHEAD_BYTES + (long) reader.countMessageBytes();
    if (byteCount <= freeBytes) {
      freeBytes -= byteCount;
      messages.add(new Received(senderNodeId, reader.readRest().toBytes(), loop.nowMs()));
    }
  }

  void deliverMessages(MessageHandler handler) {
    for (Received message : messages) {
      if (loop.nowMs() - message.timeMs < MAX_AGE_MS) {
        handler.onMessage(message.senderNodeId, new ByteReader(message.bytes));
      }
    }
    messages.clear();
  }

  void discardMessages() {
    messages.clear();
  }
}
