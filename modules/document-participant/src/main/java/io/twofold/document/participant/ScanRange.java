package io.twofold.document.participant;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.document.json.ValueMapping;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.index.DocumentIndex;
import io.twofold.document.store.index.EntryKeys;
import io.twofold.document.store.index.ScalarCodec;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteWriter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The keys or index entries of a scan, from {@code fromKey} up to but excluding {@code toKey}.
 *
 * @param valueKey as in {@link DocumentCommand.Lookup}
 */
record ScanRange(ByteKey fromKey, ByteKey toKey, byte @Nullable [] valueKey) {
  static ScanRange bindKeys(Operation.DocumentScan scan, int collectionId) {
    ByteKey prefix = encodeBound(collectionId, scan.prefix(), "prefix");
    ByteKey fromKey =
        Collections.max(List.of(prefix, encodeBound(collectionId, scan.from(), "from")));
    // No UTF-8 sequence contains 0xFF.
    ByteKey toKey =
        new ByteKey(new ByteWriter().writeRaw(prefix.bytes()).writeByte(0xFF).toByteArray());
    if (!scan.to().isEmpty()) {
      toKey = Collections.min(List.of(toKey, encodeBound(collectionId, scan.to(), "to")));
    }
    return new ScanRange(fromKey, Collections.max(List.of(fromKey, toKey)), null);
  }

  static ScanRange bindIndex(
      Operation.DocumentIndexRange range, DocumentIndex index, ValueMapping mapping) {
    List<String> paths = index.getPaths();
    ByteWriter values = appendValues(new ByteWriter(), paths, "key", range.key(), mapping);
    List<String> otherPaths = paths.subList(range.key().size(), paths.size());
    ByteWriter fromValues =
        appendValues(new ByteWriter().writeRaw(values), otherPaths, "from", range.from(), mapping);
    ByteWriter toValues =
        appendValues(new ByteWriter().writeRaw(values), otherPaths, "to", range.to(), mapping);
    if (otherPaths.isEmpty()) {
      return ofValue(EntryKeys.toValueKey(index.getPrefix(), values));
    }
    ByteKey fromKey = new ByteKey(toBound(index, fromValues));
    byte[] upperBound = toBound(index, toValues);
    ByteKey toKey =
        new ByteKey(range.to().isEmpty() ? EntryKeys.getPrefixEnd(upperBound) : upperBound);
    return new ScanRange(fromKey, Collections.max(List.of(fromKey, toKey)), null);
  }

  static ScanRange ofValue(byte[] valueKey) {
    return new ScanRange(
        new ByteKey(valueKey), new ByteKey(EntryKeys.getPrefixEnd(valueKey)), valueKey);
  }

  /** Appends {@code values}, which must be those of the first of {@code paths}. */
  private static ByteWriter appendValues(
      ByteWriter writer,
      List<String> paths,
      String fieldName,
      Map<String, String> values,
      ValueMapping mapping) {
    for (int position = 0; position < values.size(); position++) {
      String json = position < paths.size() ? values.get(paths.get(position)) : null;
      if (json == null) {
        throw DocumentBinder.createError(
            "%s must have the first of the index's paths %s".formatted(fieldName, paths));
      }
      byte[] text = DocumentFilter.compactValue(json, fieldName, new ByteWriter());
      // Entries have the spelling that the store reads back.
      if (!ScalarCodec.tryEncodeScalar(mapping.normalizeIfStorable(text), writer)) {
        throw DocumentBinder.createError(
            "%s has an object or array at path '%s', expected a scalar"
                .formatted(fieldName, paths.get(position)));
      }
    }
    return writer;
  }

  private static byte[] toBound(DocumentIndex index, ByteWriter values) {
    if (values.size() > Limits.MAX_INDEXED_BYTES) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE,
          "the values of key and a bound have %d bytes, counting 2 more for each string; the limit is %d"
              .formatted(values.size(), Limits.MAX_INDEXED_BYTES));
    }
    return new ByteWriter().writeRaw(index.getPrefix()).writeRaw(values).toByteArray();
  }

  private static ByteKey encodeBound(int collectionId, String name, String fieldName) {
    DocumentBinder.requireKeyLength(name.getBytes(UTF_8).length, fieldName);
    return DocumentKeys.encode(collectionId, name);
  }
}
