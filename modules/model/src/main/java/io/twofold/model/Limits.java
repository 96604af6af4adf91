package io.twofold.model;

/** The limits past which a request is refused. */
public final class Limits {
  public static final int MAX_ID_BYTES = 128;
  public static final int MAX_KEY_BYTES = 1024;
  public static final int MAX_OPERATIONS = 10_000;
  public static final int MAX_BATCH_TRANSACTIONS = 10_000;
  public static final int MAX_REQUEST_BYTES = 32 << 20;
  public static final int MAX_RESULT_BYTES = 32 << 20;
  public static final int MAX_BATCH_RESULT_BYTES = 32 << 20;
  public static final int MAX_DOCUMENT_BYTES = 16 << 20;
  public static final int MAX_ROW_BYTES = 1 << 20;
  public static final int MAX_NESTING_DEPTH = 100;
  public static final int MAX_STORED_RESULT_BYTES = 64 << 10;
  public static final int MAX_SCAN_ROWS = 10_000;

  /** Every shard receives the filter of a scan, and compares it with each record of a page. */
  public static final int MAX_FILTER_BYTES = 16 << 10;

  /** The encoded values of one row in one index. */
  public static final int MAX_INDEXED_BYTES = 1024;

  public static final int MAX_FEED_PAGE_TRANSACTIONS = 10_000;
  public static final int MAX_FEED_TRANSACTION_BYTES = 24 << 20;
  public static final int DEFAULT_TIMEOUT_MS = 5_000;
  public static final int MAX_TIMEOUT_MS = 600_000;
  public static final int MAX_DEFAULT_VALUE_BYTES = 1024;
  public static final int MAX_CATALOG_BYTES = 4 << 20;

  /** The results of a reply as they are encoded, which must fit one gRPC message of 64 MiB. */
  public static final int MAX_ENCODED_RESULT_BYTES = 63 << 20;

  /** What column names and defaults may add to a reply. */
  public static final int MAX_RESULT_OVERHEAD_BYTES = 24 << 20;

  private Limits() {}

  public static void requireBatchSize(int transactionCount) {
    if (transactionCount > MAX_BATCH_TRANSACTIONS) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE,
          "a batch of "
              + transactionCount
              + " transactions is over the limit of "
              + MAX_BATCH_TRANSACTIONS);
    }
  }

  /**
   * Throws if {@code text} has an unpaired surrogate, which UTF-8 would store as another string.
   */
  public static String requireWellFormed(String text, String fieldName) {
    if (!isWellFormed(text)) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED, fieldName + " contains an unpaired surrogate");
    }
    return text;
  }

  public static boolean isWellFormed(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && !Character.isSupplementaryCodePoint(text.codePointAt(i++))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns a timeout or lease, for which 0 means {@code defaultMs}, or throws if it is INVALID.
   */
  public static int resolveDuration(int valueMs, int defaultMs, String fieldName) {
    if (valueMs < 0 || valueMs > MAX_TIMEOUT_MS) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED, fieldName + " is " + valueMs + ", expected 1 to " + MAX_TIMEOUT_MS);
    }
    return valueMs == 0 ? defaultMs : valueMs;
  }
}
