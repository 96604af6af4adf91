package io.twofold.document.participant;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.document.json.JsonPointers;
import io.twofold.document.json.JsonScanner;
import io.twofold.document.json.JsonValidator;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;

/** The condition of a scan on the value at {@code path}, which its shards evaluate. */
record DocumentFilter(String path, ValueCondition condition) {
  /** How many documents a shard examines for one page, unless its share of the limit is larger. */
  static final int EXAMINED_DOCUMENT_COUNT = 500;

  /**
   * Validates a scan's filter, or throws an INVALID {@link TwofoldException}.
   *
   * @param canonicalForm receives that of the filter's value, if it has one
   */
  static DocumentFilter bind(Operation.DocumentFilter filter, ByteWriter canonicalForm) {
    JsonPointers.validate(filter.path());
    String json = filter.json();
    ValueCondition.validate("filter", filter.exists(), json != null, filter.length());
    byte[] value = json == null ? null : compactValue(json, "filter", canonicalForm);
    return new DocumentFilter(
        filter.path(), new ValueCondition(filter.exists(), value, filter.length()));
  }

  /** Validates a value that a scan sends to every shard, and returns its compact text. */
  static byte[] compactValue(String json, String fieldName, ByteWriter canonicalForm) {
    byte[] text = json.getBytes(UTF_8);
    if (text.length > Limits.MAX_FILTER_BYTES) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE, fieldName + " exceeds " + Limits.MAX_FILTER_BYTES + " bytes");
    }
    int compactLength = JsonValidator.validate(text, 0, text.length, 0, canonicalForm);
    ByteWriter compact = new ByteWriter(compactLength);
    JsonScanner.writeCompact(text, 0, text.length, compactLength, compact);
    return compact.toByteArray();
  }

  static DocumentFilter decode(ByteReader reader) {
    return new DocumentFilter(reader.readString(), ValueCondition.decode(reader));
  }

  void encode(ByteWriter writer) {
    condition.encode(writer.writeString(path));
  }

  DocumentFilter withValue(byte[] value) {
    return new DocumentFilter(
        path, new ValueCondition(condition.exists(), value, condition.length()));
  }
}
