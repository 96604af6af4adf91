package io.twofold.mongodb.bson;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.twofold.runtime.ByteWriter;
import java.util.Arrays;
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
import org.bson.RawBsonDocument;

/** Writes compact JSON text. A value has a wrapper if plain JSON would give it another type. */
public final class BsonToJson implements BsonSink {
  private static final int MAX_CHUNK_CHARS = 8 << 10;

  private final ByteWriter text = new ByteWriter();
  private final boolean hasPlainNumbers;

  private BsonToJson(Consumer<BsonSink> producer, boolean hasPlainNumbers, int expectedSize) {
    this.hasPlainNumbers = hasPlainNumbers;
    text.reserve(expectedSize);
    producer.accept(this);
  }

  /** Returns text from which {@link JsonToBson} recovers {@code value}. */
  public static String format(BsonValue value) {
    return new String(formatStream(sink -> sink.writeValue(value), 0), UTF_8);
  }

  /** As {@link #format}, in UTF-8, for the value that {@code producer} writes. */
  public static byte[] formatStream(Consumer<BsonSink> producer, int expectedSize) {
    return new BsonToJson(producer, false, expectedSize).text.toByteArray();
  }

  /** As {@link #formatStream}, but no finite number has a wrapper. */
  static byte[] formatWithPlainNumbers(Consumer<BsonSink> producer, int expectedSize) {
    return new BsonToJson(producer, true, expectedSize).text.toByteArray();
  }

  @Override
  public void startObject() {
    writeSeparator();
    text.writeByte('{');
  }

  @Override
  public void writeName(String name) {
    writeSeparator();
    writeString(name);
    text.writeByte(':');
  }

  @Override
  public void endObject() {
    text.writeByte('}');
  }

  @Override
  public void startArray() {
    writeSeparator();
    text.writeByte('[');
  }

  @Override
  public void endArray() {
    text.writeByte(']');
  }

  /** Writes a comma if the text ends with a value. */
  private void writeSeparator() {
    if (text.size() > 0 && "{[:".indexOf(text.array()[text.size() - 1]) < 0) {
      text.writeByte(',');
    }
  }

  @Override
  public void writeValue(BsonValue value) {
    if (value instanceof RawBsonDocument) {
      tryExpandContainer(value);
      return;
    }
    writeSeparator();
    switch (value) {
      case BsonString string -> writeString(string.getValue());
      case BsonInt32 integer -> writeLiteral(integer.getValue());
      case BsonInt64 integer when hasPlainNumbers || integer.getValue() != integer.intValue() ->
          writeLiteral(integer.getValue());
      case BsonDouble binary when Double.isFinite(binary.getValue()) ->
          writeLiteral(BsonNumbers.formatDouble(binary.getValue()));
      case BsonDecimal128 decimal when !BsonNumbers.hasValidCoefficient(decimal) ->
          writeValue(BsonNumbers.clearCoefficient(decimal));
      case BsonDecimal128 decimal
          when decimal.getValue().isFinite()
              && (hasPlainNumbers || BsonNumbers.isImplicitDecimal(decimal)) ->
          writeLiteral(decimal.getValue());
      case BsonDocument object -> writeOrdinaryObject(object);
      case BsonArray array -> writeArray(array);
      case BsonBoolean flag -> writeLiteral(flag.getValue());
      case BsonNull _ -> writeLiteral("null");
      case BsonJavaScriptWithScope _ -> writeObject(ExtendedJson.wrap(value), this::writeValue);
      default -> writeWrapper(value);
    }
  }

  /** Escapes a name of an object that would be parsed as a wrapper. */
  private void writeOrdinaryObject(BsonDocument object) {
    int objectOffset = text.size();
    writeObject(object, this::writeValue);
    if (ExtendedJson.hasDateForm(object) || ExtendedJson.hasWrapperForm(object)) {
      escapeLetter(objectOffset, JsonToBson.LITERAL_ESCAPE_INDEX);
    }
  }

  /** Escapes the name of a wrapper that would be parsed as an object. */
  private void writeWrapper(BsonValue value) {
    int objectOffset = text.size();
    writeWrapperPart(ExtendedJson.wrap(value));
    if (ExtendedJson.isIrregular(value)) {
      escapeLetter(objectOffset, JsonToBson.IRREGULAR_ESCAPE_INDEX);
    }
  }

  /** Escapes the letter at {@code nameIndex} in the first name of the text's last object. */
  private void escapeLetter(int objectOffset, int nameIndex) {
    int letterOffset = objectOffset + "{\"".length() + nameIndex;
    byte[] rest = Arrays.copyOfRange(text.array(), letterOffset, text.size());
    text.truncate(letterOffset);
    writeLiteral(JsonToBson.ESCAPE_PREFIX + Integer.toHexString(rest[0]));
    text.writeRaw(rest, 1, rest.length - 1);
  }

  private void writeWrapperPart(BsonValue value) {
    if (value instanceof BsonDocument object) {
      writeObject(object, this::writeWrapperPart);
    } else {
      writeValue(value);
    }
  }

  private void writeObject(BsonDocument object, Consumer<BsonValue> memberWriter) {
    text.writeByte('{');
    for (Map.Entry<String, BsonValue> member : object.entrySet()) {
      writeName(member.getKey());
      memberWriter.accept(member.getValue());
    }
    endObject();
  }

  private void writeArray(BsonArray array) {
    text.writeByte('[');
    array.forEach(this::writeValue);
    endArray();
  }

  /** Encodes in chunks, so that no further copy of a large string exists. */
  private void writeString(String string) {
    text.writeByte('"');
    int start = 0;
    while (start < string.length()) {
      int end = Math.min(string.length(), start + MAX_CHUNK_CHARS);
      if (end < string.length() && Character.isLowSurrogate(string.charAt(end))) {
        end++;
      }
      StringBuilder escaped = new StringBuilder(end - start);
      JsonStringEncoder.getInstance().quoteAsString(string.substring(start, end), escaped);
      writeLiteral(escaped);
      start = end;
    }
    text.writeByte('"');
  }

  private void writeLiteral(Object literal) {
    text.writeRaw(literal.toString().getBytes(UTF_8));
  }
}
