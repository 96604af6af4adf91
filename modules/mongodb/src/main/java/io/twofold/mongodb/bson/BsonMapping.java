package io.twofold.mongodb.bson;

import static java.util.Objects.requireNonNull;

import io.twofold.document.json.Draft;
import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.ParsedJson;
import io.twofold.document.json.ValueMapping;
import io.twofold.model.ErrorCode;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonJavaScriptWithScope;
import org.bson.BsonValue;

/** JSON values as BSON stores them: a wrapper of Extended JSON is a scalar of its type. */
public enum BsonMapping implements ValueMapping {
  INSTANCE;

  private static final int MAX_CONCURRENT_CONVERSION_BYTES = 4 << 20;
  private static final Object LARGE_CONVERSION_LOCK = new Object();

  @Override
  public byte[] normalize(byte[] value) {
    return BsonToJson.formatStream(sink -> JsonToBson.streamValue(value, sink), value.length);
  }

  @Override
  public boolean validateEdit(Edit edit, Draft draft) {
    if (edit instanceof Edit.WithValue write) {
      Set<String> dates = JsonToBson.listInvalidDates(write.value());
      if (!dates.isEmpty() && draft.exists()) {
        if (!draft.hasBody()) {
          return false;
        }
        // A program may write back what it has read, and its encoder drops the literal spelling.
        JsonToBson.streamValue(
            requireNonNull(draft.read("")),
            value -> streamDateObjects(value).forEach(dates::remove));
      }
      requireNoInvalidDate(dates);
    }
    String path = edit.path();
    if (!draft.hasBody()
        || !draft.exists()
        || (edit instanceof Edit.Unset && draft.measure(path) == 0)) {
      return true;
    }
    for (int end = path.indexOf('/'); end >= 0; end = path.indexOf('/', end + 1)) {
      requireNoWrapper(draft, path.substring(0, end));
    }
    return true;
  }

  /** Throws {@link EditException} if a new document may not have a date of {@code value}. */
  public static void requireValidDates(byte[] value) {
    requireNoInvalidDate(JsonToBson.listInvalidDates(value));
  }

  /** Returns a value that a cluster has stored, in a spelling that a new document may have. */
  public static byte[] allowInvalidDates(byte[] value) {
    return JsonToBson.listInvalidDates(value).isEmpty() ? value : INSTANCE.normalize(value);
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

  /** Returns the texts of the ordinary objects in {@code value} that have the form of a date. */
  private static Stream<String> streamDateObjects(BsonValue value) {
    return switch (value) {
      case BsonArray array -> array.stream().flatMap(BsonMapping::streamDateObjects);
      case BsonDocument object when ExtendedJson.hasDateForm(object) ->
          Stream.of(object.getString("$date").getValue());
      case BsonDocument object -> object.values().stream().flatMap(BsonMapping::streamDateObjects);
      default -> Stream.empty();
    };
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

  /** Parses the value at {@code path} only if it has a type's name, since it may be large. */
  private static void requireNoWrapper(Draft draft, String path) {
    if (ExtendedJson.TYPE_NAMES.stream().anyMatch(name -> draft.measure(path + '/' + name) > 0)) {
      BsonValue value = JsonToBson.parse(requireNonNull(draft.read(path)));
      if (!value.isDocument()) {
        throw new EditException(
            ErrorCode.TYPE_MISMATCH,
            "the path leads into a value of the BSON type %s; set the whole value"
                .formatted(value.getBsonType()));
      }
    }
  }

  /** Returns whether {@code text} has an ordinary object with the members of a valid wrapper. */
  public static boolean hasObjectInWrapperForm(byte[] text) {
    AtomicBoolean isFound = new AtomicBoolean();
    JsonToBson.streamValue(
        text, value -> isFound.compareAndSet(false, hasObjectInWrapperForm(value)));
    return isFound.get();
  }

  private static boolean hasObjectInWrapperForm(BsonValue value) {
    return switch (value) {
      case BsonArray array -> array.stream().anyMatch(BsonMapping::hasObjectInWrapperForm);
      case BsonDocument object ->
          ExtendedJson.hasWrapperForm(object)
              || object.values().stream().anyMatch(BsonMapping::hasObjectInWrapperForm);
      case BsonJavaScriptWithScope code -> hasObjectInWrapperForm(code.getScope());
      default -> false;
    };
  }
}
