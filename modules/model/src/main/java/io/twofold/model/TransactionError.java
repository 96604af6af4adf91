package io.twofold.model;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * Why a request did not commit.
 *
 * @param message names the key and the cause. It may quote a client's text, so the constructor
 *     limits its length and replaces unpaired surrogates, which UTF-8 cannot encode.
 * @param operationIndex the operation at fault, or {@link #NO_OPERATION}
 */
public record TransactionError(ErrorCode code, String message, int operationIndex) {
  public static final int NO_OPERATION = -1;

  private static final String IN_DOUBT_PREFIX = "the request may have applied; last error: ";

  private static final int MAX_MESSAGE_CHARS = 8192;
  private static final String TRUNCATION_SUFFIX = "... (truncated)";

  public TransactionError {
    String prefix = truncateMessage(message, MAX_MESSAGE_CHARS);
    message = Limits.isWellFormed(prefix) ? prefix : new String(prefix.getBytes(UTF_8), UTF_8);
  }

  public TransactionError(ErrorCode code, String message) {
    this(code, message, NO_OPERATION);
  }

  /** Returns at most {@code maxChars} characters, whose end says so if any are omitted. */
  public static String truncateMessage(String message, int maxChars) {
    return message.length() <= maxChars
        ? message
        : message.substring(0, maxChars - TRUNCATION_SUFFIX.length()) + TRUNCATION_SUFFIX;
  }

  /** Returns the error of UNKNOWN, for a refusal that follows a send which may have applied. */
  public TransactionError toInDoubtError() {
    return new TransactionError(
        code == ErrorCode.HISTORY_CHANGED ? code : ErrorCode.UNAVAILABLE,
        message.startsWith(IN_DOUBT_PREFIX) ? message : IN_DOUBT_PREFIX + message);
  }

  /** Returns this error as an outcome keeps it after {@code outcome_retention}. */
  public TransactionError toExpired() {
    return new TransactionError(
        code, "the details are older than outcome_retention", operationIndex);
  }
}
