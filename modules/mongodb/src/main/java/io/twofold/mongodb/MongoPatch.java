package io.twofold.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.document.external.DocumentDatabase;
import io.twofold.document.external.StoredDocument;
import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.JsonPointers;
import io.twofold.model.ErrorCode;
import io.twofold.mongodb.bson.JsonToBson;
import io.twofold.mongodb.bson.PlainJson;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/** A change to a body, as MongoDB executes it. */
sealed interface MongoPatch extends DocumentDatabase.EncodedPatch {
  /** An array index takes up to this many more bytes than the first one does. */
  int MAX_EXTRA_INDEX_BYTES = 6;

  int EMPTY_CONTAINER_BYTES = 5;

  /** Appends to one array, which needs no read of the body. */
  record Push(
      String field, RawBsonDocument each, int storedSize, int requestSize, boolean createsDocument)
      implements MongoPatch {}

  /**
   * Replaces all of a body's top-level fields, which stay encoded while they are queued.
   *
   * @param hasLongId whether a new record with an integer key gets an {@code _id} of the type long
   */
  record Replacement(byte[] fields, int storedSize, boolean hasLongId) implements MongoPatch {
    @Override
    public int requestSize() {
      return storedSize;
    }
  }

  /** See {@link DocumentDatabase#encodePatch}. */
  static @Nullable MongoPatch encode(
      List<Edit> patch, int storedSize, @Nullable StoredDocument document) {
    // Without the document, the caller's outline has shown that the array exists or is created.
    Push push = document == null ? tryEncodePush(patch, storedSize) : null;
    if (push != null || (document == null && storedSize > 0 && !patch.getFirst().discardsBody())) {
      return push;
    }
    byte[] body = (document == null ? StoredDocument.MISSING : document).editBody(patch).read("");
    if (body == null) {
      return new Replacement(RecordFormat.toBytes(new BsonDocument()), 0, false);
    }
    boolean hasLongId = patch.stream().anyMatch(Edit::hasLongId);
    if (body[0] == '{' && PlainJson.isPlain(body)) {
      byte[] fields = PlainJson.encodeObject(body);
      return new Replacement(fields, fields.length, hasLongId);
    }
    FieldEncoder encoder = new FieldEncoder(RecordFormat.VALUE, body.length);
    JsonToBson.streamValue(body, encoder);
    byte[] fields = encoder.finishDocument();
    if (fields == null) {
      throw new EditException(
          ErrorCode.TOO_LARGE,
          "the size in MongoDB would exceed the limit of %d bytes"
              .formatted(RecordFormat.MAX_BODY_SIZE));
    }
    return new Replacement(fields, fields.length, hasLongId);
  }

  private static @Nullable Push tryEncodePush(List<Edit> patch, int storedSize) {
    String path = patch.getFirst().path();
    List<String> tokens = JsonPointers.splitTokens(path);
    if (tokens.isEmpty() || !RecordFormat.isFieldName(tokens.getFirst())) {
      return null;
    }
    List<byte[]> values = new ArrayList<>(patch.size());
    for (Edit edit : patch) {
      if (!(edit instanceof Edit.Append append) || !append.path().equals(path)) {
        return null;
      }
      values.add(append.value());
    }
    byte[] each = tryEncodeEach(values);
    int emptyBodySize = EMPTY_CONTAINER_BYTES;
    for (String token : tokens) {
      if (!isPlainName(token)) {
        return null;
      }
      // An element has a type byte, and a zero byte after its name.
      emptyBodySize += EMPTY_CONTAINER_BYTES + 2 + token.getBytes(UTF_8).length;
    }
    if (each == null) {
      return null;
    }
    int baseSize = storedSize > 0 ? storedSize : emptyBodySize;
    long size = (long) baseSize + each.length + (long) MAX_EXTRA_INDEX_BYTES * patch.size();
    return size <= RecordFormat.MAX_BODY_SIZE
        ? new Push(
            String.join(".", tokens),
            new RawBsonDocument(each),
            (int) size,
            each.length,
            storedSize == 0)
        : null;
  }

  /** Returns null if the values are too large, or have a name that an update would interpret. */
  private static byte @Nullable [] tryEncodeEach(List<byte[]> values) {
    long textBytes = 0;
    boolean isPlain = true;
    for (byte[] value : values) {
      textBytes += value.length;
      isPlain = isPlain && textBytes <= PlainJson.MAX_BYTES && PlainJson.isPlain(value);
    }
    if (isPlain) {
      return PlainJson.encodeArrayField("$each", values, (int) textBytes);
    }
    FieldEncoder encoder = new FieldEncoder("$each", 0);
    encoder.startArray();
    values.forEach(value -> JsonToBson.streamValue(value, encoder));
    encoder.endArray();
    return encoder.hasOnlyPlainNames() ? encoder.finishDocument() : null;
  }

  /** Returns whether update operators treat {@code name} as nothing but a name. */
  static boolean isPlainName(String name) {
    return !name.isEmpty()
        && name.charAt(0) != '$'
        && name.indexOf('.') < 0
        && name.indexOf('\0') < 0;
  }
}
