package io.twofold.transaction.textheld;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the order of a {@code jsonb} for {@link ContainerOrder}, which is a stored format. It is
 * PostgreSQL's, with strings by code point. No order is a prefix of another.
 */
final class JsonbOrder {
  /** PostgreSQL stores a top-level scalar as an array of one element, which this precedes. */
  private static final String EMPTY_TOP_LEVEL_ARRAY = "0";

  private static final String NULL = "1";
  private static final String STRING = "2";
  private static final String NUMBER = "3";
  private static final String FALSE = "4";
  private static final String TRUE = "5";
  private static final String ARRAY = "6";
  private static final String OBJECT = "7";

  /** The order in which PostgreSQL stores and compares the members of an object. */
  private static final Comparator<String> NAME_ORDER =
      Comparator.comparing(
          name -> name.getBytes(UTF_8),
          Comparator.<byte[]>comparingInt(bytes -> bytes.length)
              .thenComparing(Arrays::compareUnsigned));

  private JsonbOrder() {}

  /** Returns null for text that is no JSON. */
  static @Nullable String findOrder(String text) {
    try (JsonParser parser = JsonbText.FACTORY.createParser(text)) {
      String order = parser.nextToken() == null ? null : encodeValue(parser);
      if (order == null || parser.nextToken() != null) {
        return null;
      }
      return order.equals(ARRAY + formatCount(0)) ? EMPTY_TOP_LEVEL_ARRAY : order;
    } catch (IOException | NumberFormatException | ArithmeticException _) {
      return null;
    }
  }

  private static String encodeValue(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> encodeObject(parser);
      case START_ARRAY -> encodeArray(parser);
      case VALUE_STRING -> STRING + parser.getText() + "\0";
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
          NUMBER + SortKey.formatScientificOrder(parser.getDecimalValue());
      case VALUE_FALSE -> FALSE;
      case VALUE_TRUE -> TRUE;
      default -> NULL;
    };
  }

  private static String encodeArray(JsonParser parser) throws IOException {
    StringBuilder elements = new StringBuilder();
    int elementCount = 0;
    for (; parser.nextToken() != JsonToken.END_ARRAY; elementCount++) {
      elements.append(encodeValue(parser));
    }
    return ARRAY + formatCount(elementCount) + elements;
  }

  private static String encodeObject(JsonParser parser) throws IOException {
    Map<String, String> members = new TreeMap<>(NAME_ORDER);
    for (String name; (name = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      members.put(name, encodeValue(parser));
    }
    StringBuilder order = new StringBuilder(OBJECT).append(formatCount(members.size()));
    members.forEach((name, value) -> order.append(name).append('\0').append(value));
    return order.toString();
  }

  private static String formatCount(int count) {
    return SortKey.formatNumberOrder(Integer.toString(count));
  }
}
