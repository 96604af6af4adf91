package io.twofold.runtime;

/** A value that can be sent to another node. */
public interface Message {
  void encode(ByteWriter writer);

  /**
   * Returns whether later messages wait for this one, however large it is. Such a message shares no
   * bytes.
   */
  default boolean keepsOrder() {
    return false;
  }

  default byte[] toBytes() {
    ByteWriter writer = new ByteWriter();
    encode(writer);
    return writer.toByteArray();
  }
}
