package io.twofold.runtime;

/** Receives the messages of one address. */
public interface MessageHandler {
  /** Handles one message. {@code reader} and its array are valid only during the call. */
  void onMessage(int senderNodeId, ByteReader reader);

  /**
   * Shows the messages that will be handled next, so that the handler can load what they need into
   * the CPU cache. It must change nothing, and may be called for any group or none.
   */
  default void preload(MessageGroup messages) {}
}
