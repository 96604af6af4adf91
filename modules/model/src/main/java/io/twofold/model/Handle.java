package io.twofold.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The contents of an interactive transaction's handle, which let any node route it.
 *
 * @param id the transaction id, or null for a read-only transaction without one
 */
public record Handle(int coordinatorShard, long term, long sequence, @Nullable String id) {
  private static final int MAX_SHARD_DIGITS = 4;
  private static final int MAX_COUNTER_DIGITS = 18;

  /** Parses the result of {@link #format}, or throws an INVALID {@link TwofoldException}. */
  public static Handle parse(String text) {
    int shardEnd = skipNumber(text, 0, MAX_SHARD_DIGITS);
    int termEnd = skipNumber(text, shardEnd + 1, MAX_COUNTER_DIGITS);
    int sequenceEnd = skipNumber(text, termEnd + 1, MAX_COUNTER_DIGITS);
    int idStart = sequenceEnd + 1;
    int idLength = text.length() - idStart;
    require(idLength % 2 == 0 && idLength <= 2 * Limits.MAX_ID_BYTES);
    for (int index = idStart; index < text.length(); index++) {
      char digit = text.charAt(index);
      require(isDigit(digit) || (digit >= 'a' && digit <= 'f'));
    }
    return new Handle(
        Integer.parseInt(text, 0, shardEnd, 10),
        Long.parseLong(text, shardEnd + 1, termEnd, 10),
        Long.parseLong(text, termEnd + 1, sequenceEnd, 10),
        idLength == 0
            ? null
            : new String(HexFormat.of().parseHex(text, idStart, text.length()), UTF_8));
  }

  public String format() {
    String encodedId = id == null ? "" : HexFormat.of().formatHex(id.getBytes(UTF_8));
    return coordinatorShard + "." + term + "." + sequence + "." + encodedId;
  }

  /** Returns the index of the dot that follows the digits at {@code start}. */
  private static int skipNumber(String text, int start, int maxDigitCount) {
    int end = start;
    while (end < text.length() && isDigit(text.charAt(end))) {
      end++;
    }
    require(end > start && end - start <= maxDigitCount && text.startsWith(".", end));
    return end;
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static void require(boolean condition) {
    if (!condition) {
      throw TwofoldException.invalid(ErrorCode.MALFORMED, "handle is not one that begin returned");
    }
  }
}
