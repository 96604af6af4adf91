package io.twofold.document.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An object that is one value in Extended JSON, as MongoDB stores it.
 *
 * @param text the same for all spellings: a JSON number, or else an opaque string
 */
public record WrappedScalar(Type type, String text) {
  /** Exceeds the longest wrapper of a number or a date that MongoDB stores. */
  public static final int MAX_NUMBER_OR_DATE_BYTES = 512;

  private static final List<String> NUMBER_NAMES =
      List.of("$numberInt", "$numberLong", "$numberDouble", "$numberDecimal");
  private static final Pattern NUMBER =
      Pattern.compile("-?[0-9]{1,9999}(\\.[0-9]{1,9999})?([eE][+-]?[0-9]{1,9})?");

  private static final Pattern INTEGER_WRAPPER =
      Pattern.compile(
          "\\{\"\\$number(Int|Long)\":\"-?[0-9]+\"}"
              + "|\\{\"\\$date\":(-?[0-9]+|\\{\"\\$numberLong\":\"-?[0-9]+\"})}");

  public enum Type {
    NUMBER,
    BINARY,
    OBJECT_ID,
    DATE
  }

  /** Returns the value of an object's compact text, or null if it is an ordinary object. */
  public static @Nullable WrappedScalar parseObject(byte[] text) {
    if (JsonScanner.countChildren(text) != 1) {
      return null;
    }
    JsonTree object = new JsonTree(text);
    String name = StringDecoder.decodeString(text, 1);
    if (NUMBER_NAMES.contains(name)) {
      return parseNumber(Type.NUMBER, readString(object, "/" + name));
    }
    return switch (name) {
      case "$oid" -> {
        String id = readString(object, "/$oid");
        yield id == null ? null : new WrappedScalar(Type.OBJECT_ID, id.toLowerCase(Locale.ROOT));
      }
      case "$date" -> parseDate(object);
      case "$binary" -> {
        String data = readString(object, "/$binary/base64");
        String subtype = readString(object, "/$binary/subType");
        yield data == null || subtype == null
            ? null
            : new WrappedScalar(Type.BINARY, subtype + ":" + data);
      }
      default -> null;
    };
  }

  /**
   * Is {@link #parseObject}, but also returns null for a number or a date that MongoDB stores as an
   * object, and rounds a double. Stored index entries depend on the lenient form.
   */
  public static @Nullable WrappedScalar parseStrictly(byte[] text) {
    WrappedScalar scalar = parseObject(text);
    if (scalar == null || (scalar.type != Type.NUMBER && scalar.type != Type.DATE)) {
      return scalar;
    }
    String json = new String(text, UTF_8);
    if (json.startsWith("{\"$numberDouble\"")) {
      double value = Double.parseDouble(scalar.text);
      return Double.isFinite(value) ? new WrappedScalar(Type.NUMBER, Double.toString(value)) : null;
    }
    if (json.startsWith("{\"$numberDecimal\"") || json.startsWith("{\"$date\":\"")) {
      return scalar;
    }
    int bitCount = json.startsWith("{\"$numberInt\"") ? Integer.SIZE : Long.SIZE;
    return INTEGER_WRAPPER.matcher(json).matches()
            && new BigInteger(scalar.text).bitLength() < bitCount
        ? scalar
        : null;
  }

  private static @Nullable WrappedScalar parseDate(JsonTree object) {
    String time = readString(object, "/$date");
    if (time == null) {
      String timeMs = readString(object, "/$date/$numberLong");
      return parseNumber(
          Type.DATE,
          timeMs != null ? timeMs : new String(requireNonNull(object.read("/$date")), UTF_8));
    }
    try {
      Instant instant = OffsetDateTime.parse(time).toInstant();
      BigDecimal timeMs =
          BigDecimal.valueOf(instant.getEpochSecond(), -3)
              .add(BigDecimal.valueOf(instant.getNano(), 6));
      return new WrappedScalar(Type.DATE, timeMs.toPlainString());
    } catch (DateTimeParseException _) {
      return null;
    }
  }

  private static @Nullable WrappedScalar parseNumber(Type type, @Nullable String text) {
    return text != null && NUMBER.matcher(text).matches() ? new WrappedScalar(type, text) : null;
  }

  private static @Nullable String readString(JsonTree object, String path) {
    byte[] text = object.read(path);
    return text == null || text[0] != '"' ? null : StringDecoder.decodeString(text, 0);
  }
}
