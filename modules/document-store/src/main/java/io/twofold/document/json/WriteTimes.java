package io.twofold.document.json;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;

/** The stored form of a document's write time: Unix seconds in four unsigned bytes, rounded up. */
public final class WriteTimes {
  /** The time of a document that no release since 0.5.0 has written. */
  public static final long NONE = 0;

  private static final long MAX_SECONDS = 0xFFFF_FFFFL;

  /** In a view, the time of a document whose last write is committed but not yet stamped. */
  public static final long PENDING = MAX_SECONDS * 1000;

  /** In a restored {@link Edit.Replace}, keeps a document without a time from getting one. */
  public static final long UNSTAMPED = PENDING - 1000;

  /** In an {@link Edit.Replace} that recalls a cold body, keeps the document's time. */
  public static final long UNCHANGED = UNSTAMPED - 1000;

  private WriteTimes() {}

  public static ByteWriter encode(long timeMs, ByteWriter writer) {
    return writer.writeInt((int) Math.clamp(Math.ceilDiv(timeMs, 1000), 0, MAX_SECONDS));
  }

  public static long decodeMs(ByteReader reader) {
    return Integer.toUnsignedLong(reader.readInt()) * 1000;
  }
}
