package io.twofold.runtime;

/** A reusable cursor over consecutive messages, each a length of four bytes and a payload. */
public final class MessageGroup {
  /** What this many messages need fits the CPU cache, with what handling them allocates. */
  public static final int MAX_SIZE = 32;

  private final ByteReader messages = new ByteReader(new byte[0]);
  private final ByteReader payload = new ByteReader(new byte[0]);

  /** Moves before the first of at most {@link #MAX_SIZE} messages. */
  public MessageGroup wrap(byte[] array, int offset, int length) {
    messages.wrap(array, offset, length);
    return this;
  }

  public boolean hasNext() {
    return messages.hasRemaining();
  }

  /** Returns the next message's payload, which is valid until the next call. */
  public ByteReader readNext() {
    int length = messages.readInt();
    return payload.wrap(messages.array(), messages.skip(length), length);
  }
}
