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
import org.bson.BsonJavaScriptWithScope;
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
      JsonToBson.requireValidDates(write.value());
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

  /** Returns whether {@code value} has an ordinary object with the members of a valid wrapper. */
  public static boolean hasObjectInWrapperForm(BsonValue value) {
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
