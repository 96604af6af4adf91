package io.twofold.mongodb.bson;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.twofold.document.json.ParsedJson;
import java.util.Map;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDecimal128;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.bson.BsonValue;

/** Writes compact JSON text. A type that JSON lacks is written as relaxed Extended JSON. */
public final class BsonToJson {
  private static final String WRAPPER_START = "{\"v\":";

  private final StringBuilder text = new StringBuilder();

  private BsonToJson() {}

  public static String format(BsonValue value) {
    BsonToJson writer = new BsonToJson();
    writer.writeValue(value);
    return writer.text.toString();
  }

  private void writeValue(BsonValue value) {
    switch (value) {
      case BsonString string -> writeString(string.getValue());
      case BsonInt32 integer -> text.append(integer.getValue());
      case BsonInt64 integer -> text.append(integer.getValue());
      case BsonDouble binary when Double.isFinite(binary.getValue()) ->
          text.append(BsonNumbers.formatDouble(binary.getValue()));
      case BsonDecimal128 decimal when decimal.getValue().isFinite() ->
          text.append(decimal.getValue());
      case BsonDocument object -> writeObject(object);
      case BsonArray array -> writeArray(array);
      case BsonBoolean flag -> text.append(flag.getValue());
      case BsonNull _ -> text.append("null");
      default -> writeExtendedJson(value);
    }
  }

  private void writeObject(BsonDocument object) {
    int start = text.append('{').length();
    for (Map.Entry<String, BsonValue> member : object.entrySet()) {
      text.append(text.length() > start ? "," : "");
      writeString(member.getKey());
      text.append(':');
      writeValue(member.getValue());
    }
    text.append('}');
  }

  private void writeArray(BsonArray array) {
    int start = text.append('[').length();
    for (BsonValue element : array) {
      text.append(text.length() > start ? "," : "");
      writeValue(element);
    }
    text.append(']');
  }

  private void writeString(String string) {
    JsonStringEncoder.getInstance().quoteAsString(string, text.append('"'));
    text.append('"');
  }

  private void writeExtendedJson(BsonValue value) {
    String spaced = new BsonDocument("v", value).toJson();
    String wrapped = new String(ParsedJson.parse(spaced, 0).text(), UTF_8);
    text.append(wrapped, WRAPPER_START.length(), wrapped.length() - 1);
  }
}
