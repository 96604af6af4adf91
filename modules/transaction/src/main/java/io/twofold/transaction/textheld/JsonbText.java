package io.twofold.transaction.textheld;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.twofold.model.Limits;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/** Parses a {@code jsonb}, whose equality ignores the order of members and a number's spelling. */
final class JsonbText {
  private static final int MAX_DEPTH = 200;

  static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_DEPTH)
                  .maxNumberLength(Limits.MAX_ROW_BYTES)
                  .maxNameLength(Limits.MAX_ROW_BYTES)
                  .build())
          .build();

  /** An entry lasts only while its command does, so the cache needs no limit. */
  private static final Map<String, String> OPERAND_KEYS =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** What the exponents of a text's numbers may still add to their length. */
  private int remainingExpansionChars = Limits.MAX_ROW_BYTES;

  private JsonbText() {}

  /** Is {@link #findKey} for an operand, which a filter compares with each row of a page. */
  static @Nullable String findOperandKey(String text) {
    return OPERAND_KEYS.computeIfAbsent(text, JsonbText::findKey);
  }

  /** Returns false if an object repeats a name, of which a {@code jsonb} keeps only the last. */
  static boolean hasDistinctNames(String text) {
    try (JsonParser parser = FACTORY.createParser(text)) {
      parser.enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION).nextToken();
      parser.skipChildren();
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns a text that equal values share, or null. */
  static @Nullable String findKey(String text) {
    try (JsonParser parser = FACTORY.createParser(text)) {
      StringBuilder key = new StringBuilder();
      if (parser.nextToken() == null) {
        return null;
      }
      new JsonbText().appendValue(parser, key);
      return parser.nextToken() == null ? key.toString() : null;
    } catch (IOException _) {
      return null;
    }
  }

  private void appendValue(JsonParser parser, StringBuilder key) throws IOException {
    switch (parser.currentToken()) {
      case START_OBJECT -> appendObject(parser, key);
      case START_ARRAY -> {
        key.append('[');
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          appendValue(parser, key);
        }
      }
      case VALUE_STRING -> appendString(parser.getText(), key);
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> key.append(readNumber(parser));
      default -> key.append(parser.getText());
    }
    key.append(';');
  }

  /** As in PostgreSQL, the last member with a name counts. */
  private void appendObject(JsonParser parser, StringBuilder key) throws IOException {
    Map<String, StringBuilder> members = new TreeMap<>();
    for (String name; (name = parser.nextFieldName()) != null; ) {
      StringBuilder value = new StringBuilder();
      parser.nextToken();
      appendValue(parser, value);
      members.put(name, value);
    }
    key.append('{');
    members.forEach((name, value) -> appendString(name, key).append(value));
  }

  private static StringBuilder appendString(String text, StringBuilder key) {
    return key.append('"').append(text.length()).append(':').append(text);
  }

  private String readNumber(JsonParser parser) throws IOException {
    String shortest = NumericText.findShortestText(parser.getText());
    if (shortest != null) {
      remainingExpansionChars -= Math.max(0, shortest.length() - parser.getTextLength());
    }
    if (shortest == null || remainingExpansionChars < 0) {
      throw new JsonParseException(parser, "a number is too long");
    }
    return shortest;
  }
}
