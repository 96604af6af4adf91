package io.twofold.mongodb.bson;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.twofold.document.json.EditException;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.Set;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.bson.BsonValue;

/** Parses compact JSON text. */
public final class JsonToBson {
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
   * Starts a name with a plain dollar sign and an escaped letter. An object with such a name is no
   * wrapper. The escape does not change the JSON value, and no ordinary encoder writes it.
   */
  static final String LITERAL_NAME_PREFIX = "\"$\\u00";

  private final String text;
  private final boolean mayHaveLiteralName;
  private final Set<String> invalidDates = new LinkedHashSet<>();

  private JsonToBson(byte[] text) {
    this.text = new String(text, UTF_8);
    this.mayHaveLiteralName = this.text.contains(LITERAL_NAME_PREFIX);
  }

  /** Throws {@link EditException} if BSON cannot represent the value. */
  public static BsonValue parse(byte[] text) {
    return new JsonToBson(text).parseText();
  }

  /** Returns each date that would be stored as an object, unless it is spelled as one. */
  static Set<String> listInvalidDates(byte[] text) {
    JsonToBson converter = new JsonToBson(text);
    converter.parseText();
    return converter.invalidDates;
  }

  private BsonValue parseText() {
    // The parser reads a long string in chunks, and the offset of a name that spans two is wrong.
    try (JsonParser parser =
        mayHaveLiteralName
            ? FACTORY.createParser(text.toCharArray())
            : FACTORY.createParser(text)) {
      return parseValue(parser, parser.nextToken());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a member's name, or throws {@link EditException} if BSON cannot represent it. */
  private static String requireValidName(String name) {
    if (name.indexOf('\0') >= 0) {
      throw new EditException(
          ErrorCode.TYPE_MISMATCH, "MongoDB cannot store a member name that contains U+0000");
    }
    return requireWellFormed(name);
  }

  private BsonValue parseValue(JsonParser parser, JsonToken token) throws IOException {
    return switch (token) {
      case START_OBJECT -> parseObject(parser);
      case START_ARRAY -> {
        BsonArray array = new BsonArray();
        for (JsonToken next; (next = parser.nextToken()) != JsonToken.END_ARRAY; ) {
          array.add(parseValue(parser, next));
        }
        yield array;
      }
      case VALUE_STRING -> new BsonString(requireWellFormed(parser.getText()));
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> BsonNumbers.parseNumber(parser.getText());
      case VALUE_TRUE, VALUE_FALSE -> BsonBoolean.valueOf(token == JsonToken.VALUE_TRUE);
      case VALUE_NULL -> BsonNull.VALUE;
      default -> throw new IllegalStateException("token " + token + " does not start a value");
    };
  }

  private BsonValue parseObject(JsonParser parser) throws IOException {
    BsonDocument object = new BsonDocument();
    boolean isLiteral = false;
    for (String name; (name = parser.nextFieldName()) != null; ) {
      isLiteral |=
          mayHaveLiteralName
              && text.startsWith(
                  LITERAL_NAME_PREFIX, (int) parser.currentTokenLocation().getCharOffset());
      object.put(requireValidName(name), parseValue(parser, parser.nextToken()));
    }
    if (isLiteral) {
      return object;
    }
    BsonValue value = ExtendedJson.unwrap(object);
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
