package io.twofold.runtime;

/**
 * Marks a handler whose messages overtake a loop's backlog, because a delay would be taken for a
 * failure. Their senders must limit their volume.
 */
public record UrgentHandler(MessageHandler handler) implements MessageHandler {
  @Override
  public void onMessage(int senderNodeId, ByteReader reader) {
    handler.onMessage(senderNodeId, reader);
  }
}
