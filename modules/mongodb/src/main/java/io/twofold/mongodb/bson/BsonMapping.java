package io.twofold.mongodb.bson;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.twofold.document.json.Draft;
import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.ParsedJson;
import io.twofold.document.json.ValueMapping;
import io.twofold.model.ErrorCode;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;

/** JSON values as BSON stores them: a wrapper of Extended JSON is a scalar of its type. */
public enum BsonMapping implements ValueMapping {
  INSTANCE;

  @Override
  public byte[] normalize(byte[] value) {
    return BsonToJson.format(JsonToBson.parse(value)).getBytes(UTF_8);
  }

  @Override
  public void validateEdit(Edit edit, Draft draft) {
    if (edit instanceof Edit.WithValue write) {
      requireValidDates(JsonToBson.parse(write.value()));
    }
    String path = edit.path();
    if (!draft.hasBody()
        || !draft.exists()
        || (edit instanceof Edit.Unset && draft.measure(path) == 0)) {
      return;
    }
    for (int end = path.indexOf('/'); end >= 0; end = path.indexOf('/', end + 1)) {
      requireNoWrapper(draft, path.substring(0, end));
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

  private static byte[] toComparableText(byte[] value) {
    return BsonToJson.formatWithPlainNumbers(JsonToBson.parse(value)).getBytes(UTF_8);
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

  /** Refuses a date that would be stored as an object, which MongoDB's date queries would miss. */
  private static void requireValidDates(BsonValue value) {
    if (value instanceof BsonArray array) {
      array.forEach(BsonMapping::requireValidDates);
    } else if (value instanceof BsonDocument object) {
      if (object.size() == 1 && object.get("$date") instanceof BsonString text) {
        throw new EditException(
            ErrorCode.TYPE_MISMATCH,
            "MongoDB cannot store the $date '%.60s': expected an RFC 3339 time with an offset and whole milliseconds, such as 2027-01-08T05:00:00.120Z"
                .formatted(text.getValue()));
      }
      object.values().forEach(BsonMapping::requireValidDates);
    }
  }
}
