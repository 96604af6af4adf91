package io.twofold.coordinator;

import static io.twofold.model.TransactionIds.TIME_DIGITS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.model.TransactionIds;
import io.twofold.runtime.ByteReader;
import java.util.Locale;

/** The key layout of a coordinator shard. */
public final class CoordinatorKeys {
  /** The single record of {@code Retention}. */
  public static final byte RETENTION = 0;

  /** Outcomes of ids that carry a time, ordered by that time, so that expiry deletes one range. */
  public static final byte TIMED_OUTCOME = 1;

  public static final byte PERMANENT_OUTCOME = 2;
  public static final byte COMMIT_RECORD = 3;

  /** The single record of {@link MinCatalogVersion}. */
  public static final byte MIN_CATALOG_VERSION = 4;

  /** The state and the entries of the change feed. */
  public static final byte FEED_STATE = 5;

  public static final byte FEED_ENTRIES = 6;

  /** The newest stamp of the feed, by the time of its retention clock. */
  public static final byte FEED_AGE_SAMPLES = 7;

  // Release 0.4.0 left one record in keyspace 8, which nothing reads.

  /** The single record of {@code ResultExpiry}. */
  public static final byte RESULT_EXPIRY = 12;

  /** The time of an id that carries none. It is above every watermark. */
  public static final long NO_TIME = TransactionIds.NO_TIME;

  private static final int TIME_BYTES = 6;

  /** The length of the keyspace and the time, with which the key of a timed outcome starts. */
  public static final int TIME_PREFIX_BYTES = 1 + TIME_BYTES;

  private CoordinatorKeys() {}

  /** Returns the key of an id's outcome. The digits of a time suffix are not stored twice. */
  static byte[] encodeOutcomeKey(String id) {
    long timeMs = TransactionIds.parseTimeMs(id);
    byte[] text = id.getBytes(UTF_8);
    boolean hasSuffix = timeMs != NO_TIME && id.charAt(id.length() - TIME_DIGITS - 1) == '@';
    int length = hasSuffix ? text.length - TIME_DIGITS : text.length;
    byte[] key = new byte[(timeMs == NO_TIME ? 1 : 1 + TIME_BYTES) + length];
    if (timeMs == NO_TIME) {
      key[0] = PERMANENT_OUTCOME;
    } else {
      writeTimePrefix(timeMs, key);
    }
    System.arraycopy(text, 0, key, key.length - length, length);
    return key;
  }

  /** Returns the time of the id in the key of an outcome, or {@link #NO_TIME}. */
  public static long decodeTimeMs(byte[] key) {
    if (key[0] == PERMANENT_OUTCOME) {
      return NO_TIME;
    }
    ByteReader reader = new ByteReader(key, 1, TIME_BYTES);
    long highBits = Integer.toUnsignedLong(reader.readInt());
    return highBits << Short.SIZE | reader.readByte() << Byte.SIZE | reader.readByte();
  }

  /** Returns the transaction id in the key of an outcome. */
  public static String decodeId(byte[] key) {
    if (key[0] == PERMANENT_OUTCOME) {
      return new String(key, 1, key.length - 1, UTF_8);
    }
    String stored = new String(key, 1 + TIME_BYTES, key.length - 1 - TIME_BYTES, UTF_8);
    return stored.endsWith("@")
        ? stored + String.format(Locale.ROOT, "%013d", decodeTimeMs(key))
        : stored;
  }

  /** Returns the lowest key that an outcome with the given time can have. */
  public static byte[] encodeTimePrefix(long timeMs) {
    byte[] prefix = new byte[TIME_PREFIX_BYTES];
    writeTimePrefix(timeMs, prefix);
    return prefix;
  }

  private static void writeTimePrefix(long timeMs, byte[] key) {
    key[0] = TIMED_OUTCOME;
    for (int i = 0; i < TIME_BYTES; i++) {
      key[TIME_BYTES - i] = (byte) (timeMs >>> (i * Byte.SIZE));
    }
  }
}
