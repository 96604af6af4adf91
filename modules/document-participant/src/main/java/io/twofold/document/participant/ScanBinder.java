package io.twofold.document.participant;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.twofold.document.json.JsonPointers;
import io.twofold.document.json.ValueMapping;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.index.DocumentIndex;
import io.twofold.document.store.index.EntryKeys;
import io.twofold.model.Catalog;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.BoundOperation;
import io.twofold.transaction.PackedEntryList;
import io.twofold.transaction.ScanPage;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends a scan to all document shards, and merges their pages in key or index order. */
final class ScanBinder {
  /** Differs from the first byte of every other operation's fingerprint input. */
  private static final int INDEX_FINGERPRINT_TAG = 0xC1;

  private ScanBinder() {}

  static void bind(
      Operation.DocumentScan scan,
      Catalog catalog,
      int maxPageBytes,
      ValueMapping mapping,
      BoundOperation bound) {
    Catalog.DocumentCollection collection = catalog.getCollection(scan.collection());
    int limit = ScanPage.bindLimit(scan.limit(), DocumentBinder::createError);
    JsonPointers.validate(scan.path());
    DocumentIndex index = findIndex(scan, collection);
    ScanRange range =
        index == null
            ? ScanRange.bindKeys(scan, collection.id())
            : ScanRange.bindIndex(requireNonNull(scan.index()), index, mapping);
    ByteKey fromKey = range.fromKey();
    ByteKey toKey = range.toKey();
    if (scan.cursor() != null) {
      fromKey =
          new ByteKey(
              ScanPage.parseCursor(
                  scan.cursor(), fromKey.bytes(), toKey.bytes(), DocumentBinder::createError));
    }
    int shardCount = bound.getShardCount();
    int shardLimit = ScanPage.estimateShardEntryCount(limit, shardCount);
    ByteWriter canonicalForm = bound.takeScratch();
    Operation.DocumentFilter unbound = scan.filter();
    DocumentFilter filter = unbound == null ? null : DocumentFilter.bind(unbound, canonicalForm);
    DocumentCommand.Scan command =
        new DocumentCommand.Scan(
            fromKey, toKey, scan.path(), shardLimit, maxPageBytes / shardCount, filter);
    if (index == null) {
      command.encode(bound.commandWriter());
    } else {
      new DocumentCommand.Lookup(command, range.valueKey()).encode(bound.commandWriter());
      bound
          .fingerprintInputWriter()
          .writeByte(INDEX_FINGERPRINT_TAG)
          .writeVarint(collection.id())
          .writeString(index.definition().name());
      ScanRange given = findGivenRange(requireNonNull(scan.index()), index, mapping);
      if (given != null) {
        fromKey = scan.cursor() == null ? given.fromKey() : fromKey;
        toKey = given.toKey();
      }
      // A rebuild or an import gives an index another id, and so another prefix.
      fromKey = removePrefix(fromKey, index);
      toKey = removePrefix(toKey, index);
    }
    new DocumentCommand.Scan(
            fromKey,
            toKey,
            scan.path(),
            limit,
            0,
            filter == null ? null : filter.withValue(canonicalForm.toByteArray()))
        .encode(bound.fingerprintInputWriter());
  }

  static Result mergePages(Operation.DocumentScan scan, List<byte[]> shardResults) {
    ScanPage page =
        ScanPage.merge(
            shardResults.stream().map(result -> ScanPage.decode(new ByteReader(result))).toList(),
            ScanPage.bindLimit(scan.limit(), DocumentBinder::createError),
            false);
    List<ReplicatedStore.Entry> documents =
        scan.index() == null
            ? page.entries()
            : page.entries().stream()
                .map(
                    entry ->
                        new ReplicatedStore.Entry(
                            EntryKeys.toDocumentKey(entry.key()).bytes(), entry.value()))
                .toList();
    return new Result.Documents(
        PackedEntryList.packEntries(documents, ScanBinder::decodeDocument), page.formatCursor());
  }

  private static @Nullable DocumentIndex findIndex(
      Operation.DocumentScan scan, Catalog.DocumentCollection collection) {
    Operation.DocumentIndexRange range = scan.index();
    if (range == null) {
      return null;
    }
    if (!scan.prefix().isEmpty() || !scan.from().isEmpty() || !scan.to().isEmpty()) {
      throw DocumentBinder.createError(
          "a scan of an index takes no prefix or bounds of document keys");
    }
    return new DocumentIndex(collection.id(), collection.getIndex(range.name()));
  }

  /**
   * Returns the range in the request's own spelling, which earlier releases have fingerprinted. Is
   * null if that is the store's spelling, or if they have refused it.
   */
  private static @Nullable ScanRange findGivenRange(
      Operation.DocumentIndexRange range, DocumentIndex index, ValueMapping mapping) {
    try {
      return mapping.equals(ValueMapping.VERBATIM)
          ? null
          : ScanRange.bindIndex(range, index, ValueMapping.VERBATIM);
    } catch (TwofoldException _) {
      return null;
    }
  }

  private static ByteKey removePrefix(ByteKey key, DocumentIndex index) {
    return new ByteKey(
        Arrays.copyOfRange(key.bytes(), index.getPrefix().length, key.bytes().length));
  }

  private static Result.ScannedDocument decodeDocument(ReplicatedStore.Entry entry) {
    return new Result.ScannedDocument(
        DocumentKeys.getName(new ByteKey(entry.key())),
        entry.value().length == 0 ? null : new String(entry.value(), UTF_8));
  }
}
