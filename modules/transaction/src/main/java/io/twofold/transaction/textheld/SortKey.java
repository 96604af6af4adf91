package io.twofold.transaction.textheld;

import static java.util.stream.Collectors.joining;

import io.twofold.model.IndexSortTypes;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What an index entry stores for a value that is held as text. Equal values have equal keys. Both
 * fields are a stored format.
 *
 * @param order text whose order by code point is PostgreSQL's order of the values
 * @param text what messages print, and what counts toward the limit of the indexed values. It is
 *     never longer than the stored text.
 */
public record SortKey(String order, String text) {
  private static final String NEGATIVE_INFINITY = "1";
  private static final String NEGATIVE = "2";
  private static final String NON_NEGATIVE = "3";
  private static final String INFINITY = "4";
  private static final String NAN = "5";

  /** The order of text that is no value of its type, which follows all values. */
  static final String MALFORMED = "9";

  /** Above the digits and the point, so that -1.5 precedes -1. */
  private static final char NEGATIVE_TERMINATOR = '~';

  /** Below the bits, so that a network precedes its subnets. */
  private static final char NETWORK_TERMINATOR = ' ';

  private static final int IPV6_BIT_COUNT = 128;

  /** A decimal byte beside a point, or else a hexadecimal group. */
  private static final Pattern GROUP =
      Pattern.compile("(\\d{1,3}(?=\\.)|(?<=\\.)\\d{1,3})|[0-9a-f]{1,4}");

  /** Returns the encoder for a sort type of {@link IndexSortTypes}, or null if it has none. */
  public static @Nullable Function<String, SortKey> findEncoder(String sortType) {
    return switch (sortType) {
      case IndexSortTypes.NONE -> null;
      case IndexSortTypes.NUMERIC -> SortKey::encodeNumber;
      case IndexSortTypes.INTERVAL -> SortKey::encodeInterval;
      case IndexSortTypes.INET -> SortKey::encodeAddress;
      case IndexSortTypes.JSONB, IndexSortTypes.CITEXT -> ContainerOrder.createEncoder(sortType);
      default ->
          IndexSortTypes.isContainer(sortType)
              ? ContainerOrder.createEncoder(sortType)
              : createLabelEncoder(IndexSortTypes.listLabels(sortType));
    };
  }

  /** A copy of an attached column admits any text, which then follows all labels. */
  private static Function<String, SortKey> createLabelEncoder(List<String> labels) {
    Map<String, String> ordersByLabel = new HashMap<>();
    for (int position = 0; position < labels.size(); position++) {
      ordersByLabel.put(labels.get(position), formatNumberOrder(Integer.toString(position)));
    }
    return text -> new SortKey(ordersByLabel.getOrDefault(text, MALFORMED), text);
  }

  private static SortKey encodeNumber(String text) {
    String shortest = NumericText.findShortestText(text);
    return shortest == null
        ? new SortKey(MALFORMED, text)
        : new SortKey(formatNumberOrder(shortest), shortest);
  }

  /** The text is empty, since no unique index or foreign key names an interval in a message. */
  private static SortKey encodeInterval(String text) {
    String seconds = IntervalText.findKey(text);
    SortKey number = seconds == null ? null : encodeNumber(seconds);
    return number == null ? new SortKey(MALFORMED, text) : new SortKey(number.order, "");
  }

  /** Returns whether the encoded text was no value of its type. */
  public boolean isMalformed() {
    return order.equals(MALFORMED);
  }

  /**
   * Is {@link #formatNumberOrder} by exponent and digits, so that its length follows that of the
   * shortest spelling. No order is a prefix of another.
   */
  static String formatScientificOrder(BigDecimal number) {
    if (number.signum() == 0) {
      return NON_NEGATIVE + NEGATIVE_INFINITY;
    }
    BigDecimal stripped = number.stripTrailingZeros();
    long exponent = (long) stripped.precision() - stripped.scale();
    String digits = stripped.unscaledValue().abs().toString();
    return number.signum() < 0
        ? NEGATIVE + formatNumberOrder(Long.toString(-exponent)) + complementDigits(digits)
        : NON_NEGATIVE + formatNumberOrder(Long.toString(exponent)) + digits + " ";
  }

  static String formatNumberOrder(String shortest) {
    return switch (shortest) {
      case "-Infinity" -> NEGATIVE_INFINITY;
      case "Infinity" -> INFINITY;
      case "NaN" -> NAN;
      default ->
          shortest.startsWith("-")
              ? NEGATIVE + complementDigits(formatMagnitude(shortest.substring(1)))
              : NON_NEGATIVE + formatMagnitude(shortest);
    };
  }

  /**
   * Prepends the count of the integer's digits. A count above 9 follows a colon, which is above the
   * digits, and the count of its own digits.
   */
  private static String formatMagnitude(String number) {
    int pointIndex = number.indexOf('.');
    String digitCount = Integer.toString(pointIndex < 0 ? number.length() : pointIndex);
    return (digitCount.length() == 1 ? "" : ":" + digitCount.length()) + digitCount + number;
  }

  private static String complementDigits(String magnitude) {
    StringBuilder complement = new StringBuilder(magnitude.length() + 1);
    magnitude
        .chars()
        .forEach(unit -> complement.append((char) (unit == '.' ? unit : '9' - unit + '0')));
    return complement.append(NEGATIVE_TERMINATOR).toString();
  }

  /** Orders by the family, the network's bits, the length of the netmask, and the host's bits. */
  private static SortKey encodeAddress(String text) {
    String[] parts = text.split("/", 2);
    try {
      boolean isIpv6 = parts[0].contains(":");
      String bits = isIpv6 ? formatIpv6Bits(parts[0]) : formatBits(parts[0]);
      int netmaskLength = parts.length == 1 ? bits.length() : Integer.parseInt(parts[1]);
      return new SortKey(
          (isIpv6 ? "6" : "4") + new StringBuilder(bits).insert(netmaskLength, NETWORK_TERMINATOR),
          text);
    } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
      return new SortKey(MALFORMED, text);
    }
  }

  private static String formatIpv6Bits(String address) {
    String[] halves = address.split("::", 2);
    String head = formatBits(halves[0]);
    String tail = halves.length == 1 ? "" : formatBits(halves[1]);
    return head + "0".repeat(IPV6_BIT_COUNT - head.length() - tail.length()) + tail;
  }

  /** {@code groups} has hexadecimal groups of 16 bits, and may end in an IPv4 address. */
  private static String formatBits(String groups) {
    return GROUP
        .matcher(groups)
        .results()
        .map(
            group ->
                group.group(1) != null
                    ? Integer.toBinaryString(0x100 | Integer.parseInt(group.group(1)))
                    : Integer.toBinaryString(0x1_0000 | Integer.parseInt(group.group(), 16)))
        .map(bits -> bits.substring(1))
        .collect(joining());
  }
}
