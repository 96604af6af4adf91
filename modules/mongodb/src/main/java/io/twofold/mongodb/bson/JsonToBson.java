package io.twofold.mongodb.bson;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.twofold.document.json.EditException;
import io.twofold.document.json.StringDecoder;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** Parses compact JSON text. */
public final class JsonToBson extends BsonSource {
  /** The text has been validated, so only the document's size limits it. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxStringLength(Integer.MAX_VALUE)
                  .build())
          .build();

  /**
   * Starts the escape of a letter in a name that starts with a plain dollar sign. The escape does
   * not change the JSON value, and no ordinary encoder writes it.
   */
  static final String ESCAPE_PREFIX = "\\u00";

  // The index in a name of the escaped letter that gives it a NameSpelling.
  public static final int LITERAL_ESCAPE_INDEX = 1;
  public static final int IRREGULAR_ESCAPE_INDEX = 2;

  private static final int MAX_COPIED_BYTES = 32 << 10;

  /** The size limit of a MongoDB document. */
  private static final int MAX_BUFFERED_BYTES = 16 << 20;

  private static final byte[] ESCAPE_PREFIX_BYTES = ESCAPE_PREFIX.getBytes(UTF_8);

  private final byte[] text;
  private final JsonParser parser;
  private final Set<String> invalidDates = new LinkedHashSet<>();
  private NameSpelling nameSpelling = NameSpelling.PLAIN;
  private int bufferedBytes;

  // The offsets in text of the quotes around the last name or string.
  private int openingOffset;
  private int closingOffset = -1;
  private boolean hasEscape;

  private JsonToBson(byte[] text) throws IOException {
    this.text = text;
    parser =
        text.length > MAX_COPIED_BYTES
            ? FACTORY.createParser(new InputStreamReader(new ByteArrayInputStream(text), UTF_8))
            : FACTORY.createParser(new String(text, UTF_8));
    readToken();
  }

  /** Throws {@link EditException} if BSON cannot represent the value. */
  public static BsonValue parse(byte[] text) {
    return BsonTreeBuilder.buildTree(sink -> streamValue(text, sink));
  }

  /** Returns the value of a wrapper, or null for an ordinary object. Builds no large tree. */
  static @Nullable BsonValue parseWrapper(byte[] text) {
    AtomicReference<@Nullable BsonValue> last = new AtomicReference<>();
    streamValue(
        text,
        new BsonSink() {
          @Override
          public void writeValue(BsonValue value) {
            last.set(value.isDocument() ? null : value);
          }

          @Override
          public void endObject() {
            last.set(null);
          }
        });
    return last.get();
  }

  /**
   * As {@link #parse}, but passes the value to {@code sink}. Returns each date that would be stored
   * as an object, unless it is spelled as one.
   */
  public static Set<String> streamValue(byte[] text, BsonSink sink) {
    try {
      JsonToBson source = new JsonToBson(text);
      try (source.parser) {
        source.transferValue(sink);
      }
      return source.invalidDates;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a member's name, or throws {@link EditException} if BSON cannot represent it. */
  static String requireValidName(String name) {
    if (name.indexOf('\0') >= 0) {
      throw new EditException(
          ErrorCode.TYPE_MISMATCH, "MongoDB cannot store a member name that contains U+0000");
    }
    return requireWellFormed(name);
  }

  @Override
  boolean isObject() {
    return parser.hasToken(JsonToken.START_OBJECT);
  }

  @Override
  boolean isArray() {
    return parser.hasToken(JsonToken.START_ARRAY);
  }

  @Override
  void enterContainer() {}

  @Override
  @Nullable String readName() {
    if (readToken() == JsonToken.END_OBJECT) {
      return null;
    }
    nameSpelling = detectNameSpelling();
    String name = requireValidName(readText());
    readToken();
    return name;
  }

  @Override
  NameSpelling getNameSpelling() {
    return nameSpelling;
  }

  private NameSpelling detectNameSpelling() {
    if (!hasEscape || text[openingOffset + 1] != '$') {
      return NameSpelling.PLAIN;
    }
    if (hasEscapeAt(LITERAL_ESCAPE_INDEX)) {
      return NameSpelling.LITERAL;
    }
    return hasEscapeAt(IRREGULAR_ESCAPE_INDEX) ? NameSpelling.IRREGULAR : NameSpelling.PLAIN;
  }

  private boolean hasEscapeAt(int nameIndex) {
    int start = openingOffset + 1 + nameIndex;
    int end = start + ESCAPE_PREFIX_BYTES.length;
    return end <= closingOffset
        && Arrays.equals(text, start, end, ESCAPE_PREFIX_BYTES, 0, ESCAPE_PREFIX_BYTES.length);
  }

  @Override
  BsonValue readObject() {
    return ObjectBuffer.collectValue(this::transferValue, this::addBufferedBytes);
  }

  private void addBufferedBytes(int byteCount) {
    bufferedBytes += byteCount;
    if (bufferedBytes > MAX_BUFFERED_BYTES) {
      throw new EditException(
          ErrorCode.TOO_LARGE,
          "the size in MongoDB would exceed %d bytes".formatted(MAX_BUFFERED_BYTES));
    }
  }

  @Override
  boolean advanceToElement() {
    return readToken() != JsonToken.END_ARRAY;
  }

  @Override
  BsonValue readScalar() {
    JsonToken token = parser.currentToken();
    return switch (token) {
      case VALUE_STRING -> new BsonString(requireWellFormed(readText()));
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> BsonNumbers.parseNumber(readText());
      case VALUE_TRUE, VALUE_FALSE -> BsonBoolean.valueOf(token == JsonToken.VALUE_TRUE);
      case VALUE_NULL -> BsonNull.VALUE;
      default -> throw new IllegalStateException("token " + token + " is not a scalar");
    };
  }

  private JsonToken readToken() {
    try {
      JsonToken token = parser.nextToken();
      if (token == JsonToken.FIELD_NAME || token == JsonToken.VALUE_STRING) {
        locateNextString();
      }
      return token;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void locateNextString() {
    openingOffset = closingOffset + 1;
    while (text[openingOffset] != '"') {
      openingOffset++;
    }
    hasEscape = false;
    closingOffset = openingOffset + 1;
    while (closingOffset < text.length && text[closingOffset] != '"') {
      boolean isEscape = text[closingOffset] == '\\';
      hasEscape |= isEscape;
      closingOffset += isEscape ? 2 : 1;
    }
  }

  private String readText() {
    if (parser.hasToken(JsonToken.VALUE_STRING)) {
      // The parser's buffers would take three more times the string's size.
      return hasEscape
          ? StringDecoder.decodeString(text, openingOffset)
          : new String(text, openingOffset + 1, closingOffset - openingOffset - 1, UTF_8);
    }
    try {
      return parser.getText();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  BsonValue unwrapObject(BsonDocument object, boolean allowsIrregular) {
    BsonValue value = super.unwrapObject(object, allowsIrregular);
    if (value.isDocument() && ExtendedJson.hasDateForm(object)) {
      invalidDates.add(object.getString("$date").getValue());
    }
    return value;
  }

  private static String requireWellFormed(String text) {
    if (!Limits.isWellFormed(text)) {
      throw new EditException(
          ErrorCode.TYPE_MISMATCH, "MongoDB cannot store a string with an unpaired surrogate");
    }
    return text;
  }
}
