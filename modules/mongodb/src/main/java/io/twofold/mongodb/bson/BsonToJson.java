package io.twofold.mongodb.bson;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.util.Map;
import java.util.function.Consumer;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDecimal128;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonJavaScriptWithScope;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.bson.BsonValue;

/** Writes compact JSON text. A value has a wrapper if plain JSON would give it another type. */
public final class BsonToJson implements BsonSink {
  private final StringBuilder text = new StringBuilder();
  private final boolean hasPlainNumbers;

  private BsonToJson(Consumer<BsonSink> producer, boolean hasPlainNumbers, int expectedSize) {
    this.hasPlainNumbers = hasPlainNumbers;
    text.ensureCapacity(expectedSize);
    producer.accept(this);
  }

  /** Returns text from which {@link JsonToBson} recovers {@code value}. */
  public static String format(BsonValue value) {
    return new BsonToJson(sink -> sink.writeValue(value), false, 0).text.toString();
  }

  /** As {@link #format}, in UTF-8, for the value that {@code producer} writes. */
  public static byte[] formatStream(Consumer<BsonSink> producer, int expectedSize) {
    return new BsonToJson(producer, false, expectedSize).text.toString().getBytes(UTF_8);
  }

  /** As {@link #formatStream}, but no finite number has a wrapper. */
  static byte[] formatWithPlainNumbers(Consumer<BsonSink> producer, int expectedSize) {
    return new BsonToJson(producer, true, expectedSize).text.toString().getBytes(UTF_8);
  }

  @Override
  public void startObject() {
    writeSeparator();
    text.append('{');
  }

  @Override
  public void writeName(String name) {
    writeSeparator();
    writeString(name);
    text.append(':');
  }

  @Override
  public void endObject() {
    text.append('}');
  }

  @Override
  public void startArray() {
    writeSeparator();
    text.append('[');
  }

  @Override
  public void endArray() {
    text.append(']');
  }

  /** Writes a comma if the text ends with a value. */
  private void writeSeparator() {
    if (!text.isEmpty() && "{[:".indexOf(text.charAt(text.length() - 1)) < 0) {
      text.append(',');
    }
  }

  @Override
  public void writeValue(BsonValue value) {
    writeSeparator();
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
      case BsonDocument object -> writeOrdinaryObject(object);
      case BsonArray array -> writeArray(array);
      case BsonBoolean flag -> text.append(flag.getValue());
      case BsonNull _ -> text.append("null");
      case BsonJavaScriptWithScope _ -> writeObject(ExtendedJson.wrap(value), this::writeValue);
      default -> writeWrapperPart(ExtendedJson.wrap(value));
    }
  }

  /** Adds {@link JsonToBson#LITERAL_NAME_PREFIX} to an object that would be parsed as a wrapper. */
  private void writeOrdinaryObject(BsonDocument object) {
    int nameIndex = text.length() + 1;
    writeObject(object, this::writeValue);
    if (ExtendedJson.hasDateForm(object) || ExtendedJson.hasWrapperForm(object)) {
      int letterIndex = nameIndex + "\"$".length();
      String digits = Integer.toHexString(text.charAt(letterIndex));
      text.replace(nameIndex, letterIndex + 1, JsonToBson.LITERAL_NAME_PREFIX + digits);
    }
  }

  private void writeWrapperPart(BsonValue value) {
    if (value instanceof BsonDocument object) {
      writeObject(object, this::writeWrapperPart);
    } else {
      writeValue(value);
    }
  }

  private void writeObject(BsonDocument object, Consumer<BsonValue> memberWriter) {
    text.append('{');
    for (Map.Entry<String, BsonValue> member : object.entrySet()) {
      writeName(member.getKey());
      memberWriter.accept(member.getValue());
    }
    endObject();
  }

  private void writeArray(BsonArray array) {
    text.append('[');
    array.forEach(this::writeValue);
    endArray();
  }

  private void writeString(String string) {
    JsonStringEncoder.getInstance().quoteAsString(string, text.append('"'));
    text.append('"');
  }
}
