package io.twofold.document.store;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;

/**
 * Document versions: an epoch in the high bits and a counter for each key in the low bits.
 *
 * <p>Each {@link ReplicatedDocumentStore} instance has its own epoch, so a version whose write was
 * lost in a failover is not assigned again (R7).
 */
public final class Versions {
  private static final int COUNTER_BITS = 38;

  private Versions() {}

  public static long getFirstVersion(long epoch) {
    return Math.multiplyExact(epoch, 1L << COUNTER_BITS);
  }

  /** Writes the two parts as varints, which usually takes two or three bytes. */
  public static ByteWriter encode(long version, ByteWriter writer) {
    return writer
        .writeVarint(version >>> COUNTER_BITS)
        .writeVarint(version & ((1L << COUNTER_BITS) - 1));
  }

  public static long decode(ByteReader reader) {
    return reader.readVarint() << COUNTER_BITS | reader.readVarint();
  }
}
