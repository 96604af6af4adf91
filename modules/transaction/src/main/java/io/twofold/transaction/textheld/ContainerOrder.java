package io.twofold.transaction.textheld;

import io.twofold.model.IndexSortTypes;
import io.twofold.model.Limits;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the {@link SortKey} of an array, a range, a multirange, a {@code jsonb} or a {@code
 * citext}, which is a stored format.
 *
 * <p>No order is a prefix of another of its type, and each starts between {@link #LIST_END} and
 * {@link #NULL_ELEMENT}, so that the orders of the elements can be concatenated. An order has at
 * most twice the bytes of its text, and 100 more, on which the limit of an index entry relies. It
 * may have four times as many if the key omits the text.
 */
final class ContainerOrder {
  private static final String LIST_END = "!";
  private static final String NULL_ELEMENT = "8";
  private static final String NUMBER_END = " ";
  private static final String STRING = "3";
  private static final String EMPTY_RANGE = "1";
  private static final String EMPTY_MULTIRANGE = "0";
  private static final String NO_LOWER_BOUND = "2";
  private static final String BOUND = "3";
  private static final String NO_UPPER_BOUND = "4";
  private static final int MAX_DIMENSION_COUNT = 6;

  /** With this offset, the positions of all recorded labels have four digits. */
  private static final int FIRST_LABEL_ORDER = 1_000;

  /** It has no exponent, which a copy's text could use to make a short text's order long. */
  private static final Pattern NUMBER = Pattern.compile("-?(?:\\d++(?:\\.\\d++)?|Infinity)|NaN");

  private static final Pattern FLOAT =
      Pattern.compile("-?\\d++(?:\\.\\d++)?(?:[eE][+-]?\\d{1,4})?");
  private static final Pattern TRAILING_ZEROS = Pattern.compile("(?:(\\.\\d*[1-9])|\\.)0++(?!\\d)");
  private static final Pattern TIME =
      Pattern.compile("(\\d{4,7})(-\\d\\d-\\d\\d(?: [\\d:.]++)?)(?:\\+00)?( BC)?");
  private static final Pattern RANGE =
      Pattern.compile("([\\[(])\"?([^\",]*+)\"?,\"?([^\",)\\]]*+)\"?([)\\]])");
  private static final Pattern RANGE_SEPARATOR = Pattern.compile("(?<=[)\\]]),");
  private static final Pattern DIMENSION = Pattern.compile("\\G\\[(-?\\d{1,10}):-?\\d{1,10}]=?");
  private static final Pattern ARRAY_TOKEN =
      Pattern.compile(
          "\\G(?:[{},]|(?:\"((?:[^\"\\\\]|\\\\.)*+)\"|([^{},\"]++))(?=[,}]))", Pattern.DOTALL);
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

  private interface Encoder {
    /** Returns null for text that is no value of the type. */
    @Nullable String findOrder(String text);
  }

  private ContainerOrder() {}

  static Function<String, SortKey> createEncoder(String sortType) {
    Encoder encoder = createOrderEncoder(sortType);
    boolean hasFractions = IndexSortTypes.hasNumericElements(sortType);
    // No lookup's key and no unique index has these types. Without the text, equal values tie.
    boolean omitsText =
        IndexSortTypes.isFurther(sortType) && !sortType.endsWith(IndexSortTypes.XML);
    return text -> {
      // A longer text exceeds the limit of every index, and no text in PostgreSQL has U+0000.
      String order =
          text.length() > Limits.MAX_INDEXED_BYTES || text.contains("\0")
              ? null
              : encoder.findOrder(text);
      if (order == null) {
        return new SortKey(SortKey.MALFORMED, text);
      }
      return omitsText
          ? new SortKey(order, "")
          : new SortKey(order, hasFractions ? TRAILING_ZEROS.matcher(text).replaceAll("$1") : text);
    };
  }

  private static Encoder createOrderEncoder(String sortType) {
    if (sortType.startsWith(IndexSortTypes.ARRAY_OF)) {
      Encoder element = createOrderEncoder(sortType.substring(IndexSortTypes.ARRAY_OF.length()));
      return text -> findArrayOrder(text, element);
    }
    if (sortType.startsWith(IndexSortTypes.RANGE_OF)) {
      Encoder bound = createOrderEncoder(sortType.substring(IndexSortTypes.RANGE_OF.length()));
      return text -> findRangeOrder(text, bound);
    }
    if (sortType.startsWith(IndexSortTypes.MULTIRANGE_OF)) {
      Encoder bound = createOrderEncoder(sortType.substring(IndexSortTypes.MULTIRANGE_OF.length()));
      return text -> findMultirangeOrder(text, bound);
    }
    return switch (sortType) {
      case IndexSortTypes.INTEGER, IndexSortTypes.NUMERIC -> ContainerOrder::findNumberOrder;
      case IndexSortTypes.TIMESTAMP -> ContainerOrder::findTimeOrder;
      case IndexSortTypes.TEXT, IndexSortTypes.XML -> text -> STRING + text + "\0";
      case IndexSortTypes.CITEXT -> text -> STRING + foldCase(text) + "\0";
      case IndexSortTypes.JSONB -> JsonbOrder::findOrder;
      case IndexSortTypes.FLOAT -> ContainerOrder::findFloatOrder;
      case IndexSortTypes.INTERVAL -> ContainerOrder::findIntervalOrder;
      default -> createLabelEncoder(IndexSortTypes.listLabels(sortType));
    };
  }

  private static Encoder createLabelEncoder(List<String> labels) {
    Map<String, String> ordersByLabel = new HashMap<>();
    for (int position = 0; position < labels.size(); position++) {
      ordersByLabel.put(labels.get(position), Integer.toString(FIRST_LABEL_ORDER + position));
    }
    return ordersByLabel::get;
  }

  private static @Nullable String findNumberOrder(String text) {
    String shortest = NUMBER.matcher(text).matches() ? NumericText.findShortestText(text) : null;
    return shortest == null ? null : SortKey.formatNumberOrder(shortest) + NUMBER_END;
  }

  private static String foldCase(String text) {
    int[] codePoints = text.codePoints().map(Character::toLowerCase).toArray();
    return new String(codePoints, 0, codePoints.length);
  }

  private static @Nullable String findFloatOrder(String text) {
    return FLOAT.matcher(text).matches()
        ? SortKey.formatScientificOrder(new BigDecimal(text))
        : findNumberOrder(text);
  }

  private static @Nullable String findIntervalOrder(String text) {
    String seconds = IntervalText.findKey(text);
    return seconds == null ? null : findFloatOrder(seconds.replace("inf", "Inf"));
  }

  /** Serves dates too. After the signed year, the text has the order of the values. */
  private static @Nullable String findTimeOrder(String text) {
    if (text.equals("infinity") || text.equals("-infinity")) {
      return findNumberOrder(text.replace("inf", "Inf"));
    }
    Matcher time = TIME.matcher(text);
    if (!time.matches()) {
      return null;
    }
    int year = Integer.parseInt(time.group(1));
    return formatInteger(time.group(3) == null ? year : -year) + time.group(2) + NUMBER_END;
  }

  /** At one value, an inclusive lower bound comes first, and an inclusive upper bound last. */
  private static @Nullable String findRangeOrder(String text, Encoder bound) {
    if (text.equals("empty")) {
      return EMPTY_RANGE;
    }
    Matcher range = RANGE.matcher(text);
    if (!range.matches()) {
      return null;
    }
    String lower =
        range.group(2).isEmpty()
            ? NO_LOWER_BOUND
            : findBoundOrder(range.group(2), bound, range.group(1).equals("("));
    String upper =
        range.group(3).isEmpty()
            ? NO_UPPER_BOUND
            : findBoundOrder(range.group(3), bound, range.group(4).equals("]"));
    return lower == null || upper == null ? null : lower + upper;
  }

  private static @Nullable String findBoundOrder(String text, Encoder bound, boolean isLater) {
    String order = bound.findOrder(text);
    return order == null ? null : BOUND + order + (isLater ? "1" : "0");
  }

  private static @Nullable String findMultirangeOrder(String text, Encoder bound) {
    if (text.equals("{}")) {
      return EMPTY_MULTIRANGE;
    }
    if (!text.startsWith("{") || !text.endsWith("}")) {
      return null;
    }
    StringBuilder order = new StringBuilder();
    for (String member : RANGE_SEPARATOR.split(text.substring(1, text.length() - 1), -1)) {
      String range = findRangeOrder(member, bound);
      if (range == null) {
        return null;
      }
      order.append(range);
    }
    return order.append(LIST_END).toString();
  }

  /**
   * Orders by the elements, their count, the count of dimensions, their lengths, and their lower
   * bounds. The count of subarrays at each depth has the order of the lengths.
   */
  private static @Nullable String findArrayOrder(String text, Encoder element) {
    List<MatchResult> dimensions = DIMENSION.matcher(text).results().toList();
    String body = dimensions.isEmpty() ? text : text.substring(dimensions.getLast().end());
    StringBuilder order = new StringBuilder();
    int[] subarrayCounts = new int[MAX_DIMENSION_COUNT];
    int dimensionCount = 0;
    int depth = 0;
    int end = 0;
    for (Matcher token = ARRAY_TOKEN.matcher(body); token.find(); end = token.end()) {
      if (token.group().equals("{") && depth < MAX_DIMENSION_COUNT) {
        subarrayCounts[depth++]++;
        dimensionCount = Math.max(dimensionCount, depth);
      } else if (token.group().equals("}") && depth > 0) {
        depth--;
      } else if (!token.group().equals(",")) {
        String elementOrder = findElementOrder(token, element);
        if (elementOrder == null) {
          return null;
        }
        order.append(elementOrder);
      }
    }
    if (end < body.length() || dimensionCount == 0 || depth > 0) {
      return null;
    }
    order.append(LIST_END).append(dimensionCount);
    for (int index = 1; index < dimensionCount; index++) {
      order.append(formatInteger(subarrayCounts[index]));
    }
    for (int index = 0; index < dimensionCount; index++) {
      order.append(
          formatInteger(
              index < dimensions.size() ? Long.parseLong(dimensions.get(index).group(1)) : 1));
    }
    return order.toString();
  }

  /** Returns null for a brace, too. */
  private static @Nullable String findElementOrder(MatchResult token, Encoder element) {
    if (token.group(1) != null) {
      return element.findOrder(ESCAPE.matcher(token.group(1)).replaceAll("$1"));
    }
    if (token.group(2) == null) {
      return null;
    }
    return token.group(2).equals("NULL") ? NULL_ELEMENT : element.findOrder(token.group(2));
  }

  private static String formatInteger(long number) {
    return SortKey.formatNumberOrder(Long.toString(number));
  }
}
