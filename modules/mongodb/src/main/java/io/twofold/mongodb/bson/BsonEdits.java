package io.twofold.mongodb.bson;

import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.JsonPointers;
import io.twofold.model.ErrorCode;
import java.util.List;
import java.util.function.Function;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * Applies edits to BSON, so that the values which they do not touch keep their types. Each edit has
 * already been applied to the body's JSON form, which has checked its indexes and types.
 */
public final class BsonEdits {
  private BsonEdits() {}

  /**
   * Returns the edited body, which may be {@code body} itself. Null is an absent body.
   *
   * @throws EditException if BSON cannot represent the result
   */
  public static @Nullable BsonValue apply(@Nullable BsonValue body, Edit edit) {
    List<String> tokens = JsonPointers.splitTokens(edit.path());
    return switch (edit) {
      case Edit.Replace(byte[] value) -> JsonToBson.parse(value);
      case Edit.Delete _ -> null;
      case Edit.Assign(_, byte[] value) -> update(body, tokens, _ -> JsonToBson.parse(value));
      case Edit.Append(_, byte[] value) -> update(body, tokens, array -> append(array, value));
      case Edit.Unset _ -> {
        remove(body, tokens);
        yield body;
      }
    };
  }

  private static BsonValue update(
      @Nullable BsonValue node,
      List<String> tokens,
      Function<@Nullable BsonValue, BsonValue> change) {
    if (tokens.isEmpty()) {
      return change.apply(node);
    }
    String token = JsonToBson.requireValidName(tokens.getFirst());
    List<String> rest = tokens.subList(1, tokens.size());
    switch (node) {
      case null -> {
        return new BsonDocument(token, update(null, rest, change));
      }
      case BsonDocument object -> object.put(token, update(object.get(token), rest, change));
      case BsonArray array -> {
        int index = JsonPointers.parseIndex(token);
        array.set(index, update(array.get(index), rest, change));
      }
      default -> throw createScalarError(node);
    }
    return node;
  }

  private static BsonValue append(@Nullable BsonValue target, byte[] value) {
    BsonArray array = target == null ? new BsonArray() : target.asArray();
    array.add(JsonToBson.parse(value));
    return array;
  }

  private static void remove(@Nullable BsonValue node, List<String> tokens) {
    String token = tokens.getFirst();
    List<String> rest = tokens.subList(1, tokens.size());
    int index = JsonPointers.parseIndex(token);
    switch (node) {
      case BsonDocument object when rest.isEmpty() -> object.remove(token);
      case BsonDocument object -> remove(object.get(token), rest);
      case BsonArray array when index < 0 || index >= array.size() -> {}
      case BsonArray array when rest.isEmpty() -> array.remove(index);
      case BsonArray array -> remove(array.get(index), rest);
      case BsonValue scalar when BsonToJson.format(scalar).startsWith("{") ->
          throw createScalarError(scalar);
      case null, default -> {}
    }
  }

  private static EditException createScalarError(BsonValue scalar) {
    return new EditException(
        ErrorCode.TYPE_MISMATCH,
        "the path leads into a value of the BSON type %s; set the whole value"
            .formatted(scalar.getBsonType()));
  }
}
