package io.twofold.transaction;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;

/** Names one execution of an attempt on a participant: the host's term and a grant number (R11). */
public final class LockToken {
  /** The token of an attempt's first request. */
  public static final long NONE = 0;

  private static final int GRANT_BITS = 40;

  private LockToken() {}

  /** Returns the first token of a term. Further ones count up from it. */
  static long getFirst(long hostTerm) {
    return (hostTerm << GRANT_BITS) + 1;
  }

  public static ByteWriter encode(long token, ByteWriter writer) {
    return writer.writeVarint(token >>> GRANT_BITS).writeVarint(token & ((1L << GRANT_BITS) - 1));
  }

  public static byte[] toBytes(long token) {
    return encode(token, new ByteWriter(16)).toByteArray();
  }

  public static long decode(ByteReader reader) {
    return (reader.readVarint() << GRANT_BITS) + reader.readVarint();
  }
}
