package io.twofold.mongodb.bson;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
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

/** Writes compact JSON text. A value has a wrapper if plain JSON would give it another type. */
public final class BsonToJson {
  private final StringBuilder text = new StringBuilder();
  private final boolean hasPlainNumbers;

  private BsonToJson(BsonValue value, boolean hasPlainNumbers) {
    this.hasPlainNumbers = hasPlainNumbers;
    writeValue(value);
  }

  /** Returns text from which {@link JsonToBson} recovers {@code value}. */
  public static String format(BsonValue value) {
    return new BsonToJson(value, false).text.toString();
  }

  /** As {@link #format}, but no finite number has a wrapper. */
  static String formatWithPlainNumbers(BsonValue value) {
    return new BsonToJson(value, true).text.toString();
  }

  private void writeValue(BsonValue value) {
    switch (value) {
      case BsonString string -> writeString(string.getValue());
      case BsonInt32 integer -> text.append(integer.getValue());
      case BsonInt64 integer when hasPlainNumbers || integer.getValue() != integer.intValue() ->
          text.append(integer.getValue());
      case BsonDouble binary when Double.isFinite(binary.getValue()) ->
          text.append(BsonNumbers.formatDouble(binary.getValue()));
      case BsonDecimal128 decimal
          when decimal.getValue().isFinite()
              && (hasPlainNumbers || BsonNumbers.isImplicitDecimal(decimal)) ->
          text.append(decimal.getValue());
      case BsonDocument object -> writeObject(object);
      case BsonArray array -> writeArray(array);
      case BsonBoolean flag -> text.append(flag.getValue());
      case BsonNull _ -> text.append("null");
      default -> writeObject(ExtendedJson.wrap(value));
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
}
