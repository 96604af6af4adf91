package io.twofold.mongodb.bson;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.twofold.document.json.Draft;
import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.ParsedJson;
import io.twofold.document.json.ValueMapping;
import io.twofold.model.ErrorCode;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** JSON values as BSON stores them: a wrapper of Extended JSON is a scalar of its type. */
public enum BsonMapping implements ValueMapping {
  INSTANCE;

  private static final int MAX_CONCURRENT_CONVERSION_BYTES = 4 << 20;
  private static final Object LARGE_CONVERSION_LOCK = new Object();

  @Override
  public byte[] normalize(byte[] value) {
    return PlainJson.isPlain(value)
        ? value
        : BsonToJson.formatStream(sink -> JsonToBson.streamValue(value, sink), value.length);
  }

  @Override
  public @Nullable FractionType findFractionType(String number) {
    try {
      return switch (BsonNumbers.parseNumber(number).getBsonType()) {
        case DOUBLE -> FractionType.DOUBLE;
        case DECIMAL128 -> FractionType.DECIMAL;
        default -> null;
      };
    } catch (EditException _) {
      return null;
    }
  }

  @Override
  public boolean validateEdit(Edit edit, Draft draft) {
    if (edit instanceof Edit.WithValue write) {
      // A later edit can remove the names that the path creates before the body is encoded.
      JsonToBson.requireValidName(edit.path());
      Set<String> dates = validateWrittenValue(write.value());
      if (!dates.isEmpty() && draft.exists()) {
        if (!draft.hasBody()) {
          return false;
        }
        // A program may write back what it has read, and its encoder drops the literal spelling.
        JsonToBson.streamValue(
            requireNonNull(draft.read("")),
            new ValueVisitor(
                value -> {
                  if (value instanceof BsonDocument object && ExtendedJson.hasDateForm(object)) {
                    dates.remove(object.getString("$date").getValue());
                  }
                }));
      }
      requireNoInvalidDate(dates);
    }
    String path = edit.path();
    if (!draft.hasBody()
        || !draft.exists()
        || (edit instanceof Edit.Unset && draft.measure(path) == 0)) {
      return true;
    }
    requireNoWrapperAncestor(draft, path);
    return true;
  }

  @Override
  public boolean hasConvertedAncestor(String path, Draft draft) {
    try {
      requireNoWrapperAncestor(draft, path);
      return false;
    } catch (EditException _) {
      return true;
    }
  }

  private static void requireNoWrapperAncestor(Draft draft, String path) {
    // Only a value with a type's name is parsed, since the others may be large.
    for (String ancestor : draft.listAncestorsWithMember(path, ExtendedJson.TYPE_NAMES)) {
      requireNoWrapper(draft, ancestor);
    }
  }

  /** Throws {@link EditException} if a new document may not have {@code value}. */
  public static void requireWritable(byte[] value) {
    requireNoInvalidDate(validateWrittenValue(value));
  }

  /** Refuses a binary whose content the server could reject (R9). Returns the invalid dates. */
  private static Set<String> validateWrittenValue(byte[] text) {
    if (PlainJson.isPlain(text)) {
      return Set.of();
    }
    return JsonToBson.streamValue(
        text,
        new ValueVisitor(
            value -> {
              if (ExtendedJson.isCompressedColumn(value)) {
                throw new EditException(
                    ErrorCode.TYPE_MISMATCH,
                    "only a restore can store a binary of subtype 7; without the escape in its name $binary, it is stored as an object");
              }
            }));
  }

  /** Returns a value that a cluster has stored, in a spelling that a new document may have. */
  public static byte[] allowInvalidDates(byte[] value) {
    return JsonToBson.streamValue(value, _ -> {}).isEmpty() ? value : INSTANCE.normalize(value);
  }

  /** Refuses a date that would be stored as an object, which MongoDB's date queries would miss. */
  private static void requireNoInvalidDate(Set<String> dates) {
    if (!dates.isEmpty()) {
      throw new EditException(
          ErrorCode.TYPE_MISMATCH,
          "MongoDB cannot store the $date '%.60s': expected an RFC 3339 time with an offset and whole milliseconds, such as 2027-01-08T05:00:00.120Z"
              .formatted(dates.iterator().next()));
    }
  }

  @Override
  public boolean areEqual(byte[] left, byte[] right) {
    try {
      return ParsedJson.areEqual(left, right)
          || ParsedJson.areEqual(toComparableText(left), toComparableText(right));
    } catch (EditException _) {
      // No stored value equals one that BSON cannot represent.
      return false;
    }
  }

  /** Converts one large value at a time, since that takes about five times its size. */
  private static byte[] toComparableText(byte[] value) {
    if (value.length <= MAX_CONCURRENT_CONVERSION_BYTES) {
      return formatWithPlainNumbers(value);
    }
    synchronized (LARGE_CONVERSION_LOCK) {
      return formatWithPlainNumbers(value);
    }
  }

  private static byte[] formatWithPlainNumbers(byte[] value) {
    return BsonToJson.formatWithPlainNumbers(
        sink -> JsonToBson.streamValue(value, sink), value.length);
  }

  private static void requireNoWrapper(Draft draft, String path) {
    BsonValue value = JsonToBson.parseWrapper(requireNonNull(draft.read(path)));
    if (value != null) {
      throw new EditException(
          ErrorCode.TYPE_MISMATCH,
          "the path leads into a value of the BSON type %s; set the whole value"
              .formatted(value.getBsonType()));
    }
  }

  /** Returns whether {@code text} has an ordinary object with the members of a valid wrapper. */
  public static boolean hasObjectInWrapperForm(byte[] text) {
    AtomicBoolean isFound = new AtomicBoolean();
    JsonToBson.streamValue(
        text,
        new ValueVisitor(
            value ->
                isFound.compareAndSet(
                    false,
                    value instanceof BsonDocument object && ExtendedJson.hasWrapperForm(object))));
    return isFound.get();
  }

  /** Returns whether the text of a scalar denotes it only with an escape, or not exactly. */
  public static boolean lacksValidWrapper(BsonValue value) {
    if (value.isString() || value.isDocument()) {
      return false;
    }
    String json = BsonToJson.format(value);
    return ExtendedJson.isIrregular(value)
        || (json.startsWith("{") && !JsonToBson.parse(json.getBytes(UTF_8)).equals(value));
  }
}
