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

  private JsonToBson() {}

  /** Throws {@link EditException} if BSON cannot represent the value. */
  public static BsonValue parse(byte[] text) {
    try (JsonParser parser = FACTORY.createParser(new String(text, UTF_8))) {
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

  private static BsonValue parseValue(JsonParser parser, JsonToken token) throws IOException {
    return switch (token) {
      case START_OBJECT -> {
        BsonDocument object = new BsonDocument();
        for (String name; (name = parser.nextFieldName()) != null; ) {
          object.put(requireValidName(name), parseValue(parser, parser.nextToken()));
        }
        yield ExtendedJson.unwrap(object);
      }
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

  private static String requireWellFormed(String text) {
    if (!Limits.isWellFormed(text)) {
      throw new EditException(
          ErrorCode.TYPE_MISMATCH, "MongoDB cannot store a string with an unpaired surrogate");
    }
    return text;
  }
}
