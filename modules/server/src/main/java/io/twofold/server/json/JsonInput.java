package io.twofold.server.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.twofold.api.ComputedList;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One parsed JSON value, with the name of its field for error messages.
 *
 * <p>A field named {@code value} holds a document. It is checked for syntax but not expanded, and
 * {@link #getSourceText} returns it exactly as it was written.
 *
 * <p>The arrays of a large value keep only the offsets of their elements, and parse one at each
 * access. So the memory of a tree does not grow with its text.
 */
public final class JsonInput {
  /** The levels around a document in a batch: body, list, transaction, list and operation. */
  private static final int ENVELOPE_DEPTH = 5;

  /**
   * Bounds the parser's memory. A document's own limit is checked with its operation, so that it
   * fails only its transaction of a batch.
   */
  private static final int MAX_PARSER_DEPTH = 10_000;

  private static final Pattern NEGATIVE_ZERO = Pattern.compile("-0(\\.0+)?([eE].*)?");
  private static final int MAX_EXPANDED_VALUES = 2_000_000;

  /** The size of the largest value whose arrays keep their elements. */
  static final int MAX_EXPANDED_BYTES = 256 << 10;

  /** Bounds the values in memory. No request has so many fields outside its arrays. */
  private static final int MAX_RETAINED_VALUES = 200_000;

  /** RFC 8259 lets a parser ignore this prefix, which Windows programs write. */
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  private static final int MAX_QUOTED_CHARS = 60;
  private static final int VALIDATION_BUFFER_CHARS = 4096;

  /**
   * Has no symbol table: that would keep clients' member names in memory after their requests, and
   * would refuse a document whose names have colliding hash codes.
   */
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_PARSER_DEPTH)
                  .maxStringLength(Limits.MAX_REQUEST_BYTES)
                  .maxNameLength(Limits.MAX_REQUEST_BYTES)
                  .maxNumberLength(Limits.MAX_REQUEST_BYTES)
                  .build())
          .build();

  private final String name;
  private final JsonToken token;
  private final byte[] source;
  private final int start;
  private int end;
  private String text = "";
  private Map<String, JsonInput> fields = Map.of();
  private List<JsonInput> elements = List.of();

  private JsonInput(String name, JsonToken token, byte[] source, int start) {
    this.name = name;
    this.token = token;
    this.source = source;
    this.start = start;
  }

  /** Parses one value from {@code utf8}, which must not change. Errors call it {@code name}. */
  public static JsonInput parse(String name, byte[] utf8) {
    if (!isValidUtf8(utf8)) {
      throw malformed(name + " is not valid UTF-8");
    }
    int markLength = Math.min(BYTE_ORDER_MARK.length, utf8.length);
    boolean hasMark =
        Arrays.equals(utf8, 0, markLength, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length);
    return parse(name, utf8, hasMark ? markLength : 0, utf8.length);
  }

  public static JsonInput parse(String name, String source) {
    return parse(name, Limits.requireWellFormed(source, name).getBytes(UTF_8));
  }

  private static JsonInput parse(String name, byte[] source, int start, int end) {
    try (JsonParser parser = createParser(source, start, end - start)) {
      if (parser.nextToken() == null) {
        throw malformed(name + " is empty; expected JSON");
      }
      JsonInput value =
          new TreeReader(parser, source, start, end - start > MAX_EXPANDED_BYTES).readValue(name);
      if (parser.nextToken() != null) {
        throw malformed(name + " has more text after its JSON value");
      }
      return value;
    } catch (StreamConstraintsException e) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE,
          name + " has more than " + Limits.MAX_NESTING_DEPTH + " levels of nesting");
    } catch (JsonProcessingException e) {
      JsonLocation location = e.getLocation();
      String position =
          location == null
              ? ""
              : " at line " + location.getLineNr() + ", column " + location.getColumnNr();
      throw malformed(name + " is not valid JSON" + position + ": " + describeProblem(e));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isValidUtf8(byte[] bytes) {
    CharsetDecoder decoder = UTF_8.newDecoder();
    ByteBuffer input = ByteBuffer.wrap(bytes);
    CharBuffer output = CharBuffer.allocate(Math.min(bytes.length, VALIDATION_BUFFER_CHARS));
    CoderResult result;
    do {
      result = decoder.decode(input, output.clear(), true);
    } while (result.isOverflow());
    return !result.isError();
  }

  /** Gives Jackson characters, because with bytes it would also accept UTF-16 and UTF-32. */
  private static JsonParser createParser(byte[] source, int start, int length) throws IOException {
    return length > MAX_EXPANDED_BYTES
        ? FACTORY.createParser(
            new InputStreamReader(new ByteArrayInputStream(source, start, length), UTF_8))
        : FACTORY.createParser(new String(source, start, length, UTF_8).toCharArray());
  }

  /** Returns Jackson's message without its hints for programmers, which do not help a caller. */
  public static String describeProblem(JsonProcessingException failure) {
    return failure
        .getOriginalMessage()
        .replaceFirst("(?s)( \\(start marker| \\(for \\w+ starting|: enable `).*", "");
  }

  public String asString() {
    requireType(token == JsonToken.VALUE_STRING, "a string");
    return Limits.requireWellFormed(text, name);
  }

  public boolean asBoolean() {
    requireType(token.isBoolean(), "true or false");
    return token == JsonToken.VALUE_TRUE;
  }

  public int asNonNegativeInt() {
    return asIntFrom(0);
  }

  public int asInt() {
    return asIntFrom(Integer.MIN_VALUE);
  }

  private int asIntFrom(int min) {
    long value =
        token == JsonToken.VALUE_NUMBER_INT && toInteger() instanceof Value.Int64(long parsed)
            ? parsed
            : Long.MIN_VALUE;
    requireType(
        value >= min && value <= Integer.MAX_VALUE,
        "an integer from " + min + " to " + Integer.MAX_VALUE);
    return (int) value;
  }

  public List<JsonInput> asList() {
    requireType(token == JsonToken.START_ARRAY, "an array");
    return elements;
  }

  public JsonFields asObject() {
    requireType(token == JsonToken.START_OBJECT, "an object");
    return new JsonFields(name, fields);
  }

  /** Returns a column's value. The table's schema converts it further. */
  public Value asColumnValue() {
    return switch (token) {
      case VALUE_NULL -> Value.NULL;
      case VALUE_NUMBER_INT -> toInteger();
      case VALUE_NUMBER_FLOAT -> toDecimal();
      case VALUE_TRUE, VALUE_FALSE -> Value.of(asBoolean());
      case VALUE_STRING -> Value.of(asString());
      default ->
          throw TwofoldException.invalid(
              ErrorCode.TYPE_MISMATCH,
              "column " + abbreviate(name) + " cannot hold an object or an array");
    };
  }

  public Map<String, Value> asColumns() {
    return convertFields(JsonInput::asColumnValue);
  }

  /** Returns the parameters of expressions, among which no number is a float64. */
  Map<String, Value> asParameters() {
    return convertFields(JsonInput::asParameter);
  }

  private Value asParameter() {
    Value value = asColumnValue();
    // An infinite parameter is refused only if an expression uses it.
    Value exact =
        value instanceof Value.Float64(double number) && Double.isFinite(number)
            ? ColumnType.DECIMAL.parseValue(text)
            : value;
    if (exact == null) {
      throw TwofoldException.invalid(
          ErrorCode.TYPE_MISMATCH,
          "parameter %s is %s, which is out of the range of a decimal"
              .formatted(abbreviate(name), abbreviate(text)));
    }
    return exact;
  }

  private Map<String, Value> convertFields(Function<JsonInput, Value> converter) {
    requireType(token == JsonToken.START_OBJECT, "an object of column names and values");
    Map<String, Value> values = LinkedHashMap.newLinkedHashMap(fields.size());
    fields.forEach((fieldName, value) -> values.put(fieldName, converter.apply(value)));
    return values;
  }

  public String getSourceText() {
    return new String(source, start, end - start, UTF_8);
  }

  /** Returns the text of a field if this is an object and the field is a string. */
  public @Nullable String findString(String fieldName) {
    JsonInput field = fields.get(fieldName);
    return field != null && field.token == JsonToken.VALUE_STRING ? field.text : null;
  }

  boolean isLarge() {
    return end - start > MAX_EXPANDED_BYTES;
  }

  boolean isInteger() {
    return token == JsonToken.VALUE_NUMBER_INT;
  }

  boolean isNull() {
    return token == JsonToken.VALUE_NULL;
  }

  static TwofoldException malformed(String message) {
    return TwofoldException.invalid(ErrorCode.MALFORMED, message);
  }

  static String abbreviate(String text) {
    return text.length() <= MAX_QUOTED_CHARS ? text : text.substring(0, MAX_QUOTED_CHARS) + "...";
  }

  /** An integer beyond 64 bits becomes a decimal, which an int64 column then refuses. */
  private Value toInteger() {
    try {
      return Value.of(Long.parseLong(text));
    } catch (NumberFormatException e) {
      return toDecimal();
    }
  }

  /** Keeps a number exact, unless it is too long for any decimal column or is negative zero. */
  private Value toDecimal() {
    return ColumnType.DECIMAL.parseValue(text) instanceof Value.Decimal decimal
            && (decimal.value().signum() != 0 || !text.startsWith("-"))
            && decimal.format().length() <= Value.Decimal.MAX_TEXT_CHARS
        ? decimal
        : toFloat64();
  }

  /** A decimal column takes -0.0 as an exact zero, so an underflow must not give that. */
  private Value toFloat64() {
    double number = Double.parseDouble(text);
    return Value.of(number == 0 && !NEGATIVE_ZERO.matcher(text).matches() ? 0.0 : number);
  }

  private void requireType(boolean matches, String expected) {
    if (!matches) {
      throw malformed(name + " must be " + expected + ", got " + abbreviate(getSourceText()));
    }
  }

  private static final class TreeReader {
    private final JsonParser parser;
    private final byte[] source;
    private final Utf8Cursor cursor;
    private final boolean isLarge;
    private int valueCount;
    private int retainedCount;

    TreeReader(JsonParser parser, byte[] source, int baseOffset, boolean isLarge) {
      this.parser = parser;
      this.source = source;
      this.cursor = new Utf8Cursor(source, baseOffset);
      this.isLarge = isLarge;
    }

    JsonInput readValue(String name) throws IOException {
      if (++valueCount > MAX_EXPANDED_VALUES) {
        throw TwofoldException.invalid(
            ErrorCode.TOO_LARGE,
            "the request has more than "
                + MAX_EXPANDED_VALUES
                + " JSON values outside its documents");
      }
      if (++retainedCount > MAX_RETAINED_VALUES) {
        throw TwofoldException.invalid(
            ErrorCode.TOO_LARGE,
            "an object has more than " + MAX_RETAINED_VALUES + " fields outside its arrays");
      }
      JsonToken token = parser.currentToken();
      JsonInput value =
          new JsonInput(
              name,
              token,
              source,
              cursor.advanceToChar(parser.currentTokenLocation().getCharOffset()));
      if (token.isScalarValue()) {
        value.text = parser.getText();
      } else if (name.equals("value")) {
        parser.skipChildren();
      } else if (parser.getParsingContext().getNestingDepth()
          > Limits.MAX_NESTING_DEPTH + ENVELOPE_DEPTH) {
        throw new StreamConstraintsException("the nesting outside documents is too deep");
      } else if (token == JsonToken.START_OBJECT) {
        value.fields = readFields();
      } else {
        String elementName = "each element of " + abbreviate(name);
        value.elements = isLarge ? indexElements(elementName) : readElements(elementName);
      }
      value.end = cursor.advanceToChar(parser.currentLocation().getCharOffset());
      return value;
    }

    private Map<String, JsonInput> readFields() throws IOException {
      Map<String, JsonInput> fields = new LinkedHashMap<>();
      for (String name; (name = parser.nextFieldName()) != null; ) {
        parser.nextToken();
        if (fields.put(name, readValue(name)) != null) {
          throw malformed("field " + abbreviate(name) + " is given twice");
        }
      }
      return fields;
    }

    private List<JsonInput> indexElements(String elementName) throws IOException {
      IntStream.Builder builder = IntStream.builder();
      int earlierCount = retainedCount;
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        JsonInput element = readValue(elementName);
        builder.add(element.start).add(element.end);
        retainedCount = earlierCount;
      }
      int[] offsets = builder.build().toArray();
      return new ComputedList<>(
          offsets.length / 2,
          index -> parse(elementName, source, offsets[2 * index], offsets[2 * index + 1]));
    }

    private List<JsonInput> readElements(String elementName) throws IOException {
      List<JsonInput> elements = new ArrayList<>();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        elements.add(readValue(elementName));
      }
      return elements;
    }
  }
}
