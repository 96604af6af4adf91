package io.twofold.mongodb.bson;

import static java.util.Objects.requireNonNull;

import io.twofold.document.json.EditException;
import io.twofold.model.Limits;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;
import org.bson.BsonBinary;
import org.bson.BsonBinarySubType;
import org.bson.BsonBoolean;
import org.bson.BsonDateTime;
import org.bson.BsonDbPointer;
import org.bson.BsonDecimal128;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonInvalidOperationException;
import org.bson.BsonJavaScript;
import org.bson.BsonJavaScriptWithScope;
import org.bson.BsonMaxKey;
import org.bson.BsonMinKey;
import org.bson.BsonObjectId;
import org.bson.BsonRegularExpression;
import org.bson.BsonString;
import org.bson.BsonSymbol;
import org.bson.BsonTimestamp;
import org.bson.BsonUndefined;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.bson.types.ObjectId;

/**
 * Converts between BSON values and their <em>wrappers</em>, the objects of Extended JSON. The
 * driver's reader is not used: it rounds and truncates silently, and accepts shell syntax.
 */
final class ExtendedJson {
  /** Every wrapper has one of these names. */
  static final List<String> TYPE_NAMES =
      List.of(
          "$binary",
          "$code",
          "$date",
          "$dbPointer",
          "$maxKey",
          "$minKey",
          "$numberDecimal",
          "$numberDouble",
          "$numberInt",
          "$numberLong",
          "$oid",
          "$regularExpression",
          "$symbol",
          "$timestamp",
          "$undefined",
          "$uuid");

  private static final long MAX_RELAXED_DATE_MS =
      Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();
  private static final DateTimeFormatter DATE_FORMAT =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .parseLenient()
          .appendOffset("+HH", "Z")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);
  private static final Pattern UUID_FORMAT =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  /** The server validates the content of this subtype, which could fail a commit (R9). */
  private static final int COLUMN_SUBTYPE = 7;

  private ExtendedJson() {}

  /**
   * Returns the value that {@code object} denotes, or {@code object} itself if it is not a valid
   * wrapper. Its members must have been unwrapped already.
   *
   * @param allowsIrregular whether the result may be a value for which {@link #isIrregular} holds
   */
  static BsonValue unwrap(BsonDocument object, boolean allowsIrregular) {
    if (object.isEmpty() || object.size() > 2 || !object.getFirstKey().startsWith("$")) {
      return object;
    }
    try {
      BsonValue value = object.size() == 1 ? unwrapOneMember(object) : unwrapTwoMembers(object);
      return allowsIrregular || !isIrregular(value) ? value : object;
    } catch (IllegalArgumentException
        | ArithmeticException
        | DateTimeException
        | BsonInvalidOperationException
        | EditException _) {
      return object;
    }
  }

  /** Returns whether {@code value} is one that a wrapper in its plain spelling does not denote. */
  static boolean isIrregular(BsonValue value) {
    return switch (value) {
      // Drivers cannot decode a document that has a UUID of another length.
      case BsonBinary binary ->
          isCompressedColumn(binary)
              || (BsonBinarySubType.isUuid(binary.getType())
                  && binary.getData().length != 2 * Long.BYTES);
      case BsonRegularExpression regex -> !regex.getOptions().matches("[a-zA-Z]*");
      default -> false;
    };
  }

  static boolean isCompressedColumn(BsonValue value) {
    return value instanceof BsonBinary binary && binary.getType() == COLUMN_SUBTYPE;
  }

  /** Returns whether any wrapper has a member with {@code name}. Its value is never an array. */
  static boolean isWrapperMemberName(String name) {
    return name.startsWith("$")
        && (TYPE_NAMES.contains(name) || name.equals("$type") || name.equals("$scope"));
  }

  /** Returns whether {@code object} has the members of a valid wrapper. */
  static boolean hasWrapperForm(BsonDocument object) {
    return !unwrap(object, false).isDocument();
  }

  /** Returns whether the only member of {@code object} is a {@code $date} string, valid or not. */
  static boolean hasDateForm(BsonDocument object) {
    return object.size() == 1 && object.isString("$date");
  }

  /** Returns the wrapper of a value that is no string, boolean, null, array or object. */
  static BsonDocument wrap(BsonValue value) {
    return switch (value) {
      case BsonInt64 integer -> createObject("$numberLong", Long.toString(integer.getValue()));
      case BsonDouble binary -> createObject("$numberDouble", Double.toString(binary.getValue()));
      case BsonDecimal128 decimal -> createObject("$numberDecimal", decimal.getValue().toString());
      case BsonObjectId id -> createObject("$oid", id.getValue().toHexString());
      case BsonDateTime date when date.getValue() >= 0 && date.getValue() <= MAX_RELAXED_DATE_MS ->
          createObject("$date", Instant.ofEpochMilli(date.getValue()).toString());
      case BsonDateTime date -> new BsonDocument("$date", wrap(new BsonInt64(date.getValue())));
      case BsonBinary binary ->
          new BsonDocument(
              "$binary",
              createObject("base64", Base64.getEncoder().encodeToString(binary.getData()))
                  .append(
                      "subType",
                      new BsonString(
                          HexFormat.of().withUpperCase().toHexDigits(binary.getType()))));
      case BsonTimestamp timestamp ->
          new BsonDocument(
              "$timestamp",
              new BsonDocument("t", toUnsigned(timestamp.getTime()))
                  .append("i", toUnsigned(timestamp.getInc())));
      case BsonRegularExpression regex ->
          new BsonDocument(
              "$regularExpression",
              createObject("pattern", regex.getPattern())
                  .append("options", new BsonString(regex.getOptions())));
      case BsonJavaScript code -> createObject("$code", code.getCode());
      case BsonJavaScriptWithScope code ->
          createObject("$code", code.getCode()).append("$scope", code.getScope());
      case BsonSymbol symbol -> createObject("$symbol", symbol.getSymbol());
      case BsonDbPointer pointer ->
          new BsonDocument(
              "$dbPointer",
              createObject("$ref", pointer.getNamespace())
                  .append("$id", new BsonObjectId(pointer.getId())));
      case BsonMinKey _ -> new BsonDocument("$minKey", new BsonInt32(1));
      case BsonMaxKey _ -> new BsonDocument("$maxKey", new BsonInt32(1));
      case BsonUndefined _ -> new BsonDocument("$undefined", BsonBoolean.TRUE);
      default -> throw new IllegalArgumentException(value.getBsonType() + " has no wrapper");
    };
  }

  private static BsonValue unwrapOneMember(BsonDocument object) {
    String name = object.getFirstKey();
    BsonValue value = requireNonNull(object.get(name));
    return switch (name) {
      case "$numberInt" -> new BsonInt32(Integer.parseInt(getText(object, name)));
      case "$numberLong" -> new BsonInt64(Long.parseLong(getText(object, name)));
      case "$numberDouble" -> BsonNumbers.parseDouble(getText(object, name));
      case "$numberDecimal" -> BsonNumbers.parseDecimal(getText(object, name));
      case "$oid" -> new BsonObjectId(new ObjectId(getText(object, name)));
      case "$date" ->
          new BsonDateTime(value.isString() ? parseDate(getText(object, name)) : toLong(value));
      case "$binary" -> parseBinary(requirePair(value), "base64", "subType");
      case "$uuid" -> parseUuid(getText(object, name));
      case "$timestamp" -> parseTimestamp(requirePair(value));
      case "$regularExpression" -> parseRegularExpression(requirePair(value));
      case "$code" -> new BsonJavaScript(getText(object, name));
      case "$symbol" -> new BsonSymbol(getText(object, name));
      case "$dbPointer" ->
          new BsonDbPointer(
              getText(requirePair(value), "$ref"),
              requirePair(value).getObjectId("$id").getValue());
      case "$minKey" -> toLong(value) == 1 ? new BsonMinKey() : object;
      case "$maxKey" -> toLong(value) == 1 ? new BsonMaxKey() : object;
      case "$undefined" -> BsonBoolean.TRUE.equals(value) ? new BsonUndefined() : object;
      default -> object;
    };
  }

  private static BsonValue unwrapTwoMembers(BsonDocument object) {
    if (object.containsKey("$code")) {
      return new BsonJavaScriptWithScope(getText(object, "$code"), object.getDocument("$scope"));
    }
    return object.containsKey("$binary") ? parseBinary(object, "$binary", "$type") : object;
  }

  private static long parseDate(String text) {
    Instant time = OffsetDateTime.parse(text, DATE_FORMAT).toInstant();
    requireWellFormed(time.equals(time.truncatedTo(ChronoUnit.MILLIS)));
    return time.toEpochMilli();
  }

  private static BsonBinary parseBinary(BsonDocument fields, String dataName, String subtypeName) {
    String digits = getText(fields, subtypeName);
    int subtype = HexFormat.fromHexDigits(digits);
    requireWellFormed(digits.length() == 1 || digits.length() == 2);
    return new BsonBinary((byte) subtype, Base64.getDecoder().decode(getText(fields, dataName)));
  }

  private static BsonBinary parseUuid(String text) {
    requireWellFormed(UUID_FORMAT.matcher(text).matches());
    return new BsonBinary(UUID.fromString(text));
  }

  private static BsonTimestamp parseTimestamp(BsonDocument fields) {
    long seconds = toLong(fields.getNumber("t"));
    long increment = toLong(fields.getNumber("i"));
    requireWellFormed((seconds | increment) >>> Integer.SIZE == 0);
    return new BsonTimestamp((int) seconds, (int) increment);
  }

  private static BsonRegularExpression parseRegularExpression(BsonDocument fields) {
    String pattern = getText(fields, "pattern");
    String options = getText(fields, "options");
    BsonRegularExpression regex = new BsonRegularExpression(pattern, options);
    // The driver sorts the options, which can separate the halves of a surrogate pair.
    requireWellFormed(
        pattern.indexOf('\0') < 0
            && options.indexOf('\0') < 0
            && Limits.isWellFormed(regex.getOptions()));
    return regex;
  }

  private static long toLong(BsonValue integer) {
    return integer.isInt32() ? integer.asInt32().getValue() : integer.asInt64().getValue();
  }

  private static BsonValue toUnsigned(int bits) {
    return bits >= 0 ? new BsonInt32(bits) : new BsonInt64(Integer.toUnsignedLong(bits));
  }

  private static String getText(BsonDocument object, String name) {
    return object.getString(name).getValue();
  }

  private static BsonDocument createObject(String name, String text) {
    return new BsonDocument(name, new BsonString(text));
  }

  private static BsonDocument requirePair(BsonValue value) {
    requireWellFormed(value.asDocument().size() == 2);
    if (value instanceof RawBsonDocument encoded) {
      BsonDocument pair = new BsonDocument();
      pair.putAll(BinaryBsonSource.readMembers(encoded));
      return pair;
    }
    return value.asDocument();
  }

  private static void requireWellFormed(boolean condition) {
    if (!condition) {
      throw new IllegalArgumentException("the wrapper is malformed");
    }
  }
}
