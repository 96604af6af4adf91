package io.twofold.runtime;

/** A value that can be sent to another node. */
public interface Message {
  /** The transport drops a larger message that {@link #keepsOrder}. */
  InternalLimit MAX_ORDERED_BYTES = new InternalLimit("ordered_message_bytes", 4 << 20, 256);

  void encode(ByteWriter writer);

  /**
   * Returns whether later messages for its address wait for this one, even if it is large. Such a
   * message shares no bytes, and has at most {@link #MAX_ORDERED_BYTES}.
   */
  default boolean keepsOrder() {
    return false;
  }

  /**
   * Returns whether this message travels in fragments even if it is small. Unless one is lost,
   * fragmented messages overtake neither each other nor earlier messages for their address. Later
   * ones overtake them.
   */
  default boolean isAlwaysFragmented() {
    return false;
  }

  /** Returns whether this small message overtakes those that are queued for its address. */
  default boolean isUrgent() {
    return false;
  }

  default byte[] toBytes() {
    ByteWriter writer = new ByteWriter();
    encode(writer);
    return writer.toByteArray();
  }
}
