package io.twofold.document.participant;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.document.json.JsonPointers;
import io.twofold.document.store.DocumentKeys;
import io.twofold.model.Catalog;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.BoundOperation;
import io.twofold.transaction.PackedEntryList;
import io.twofold.transaction.ScanPage;
import java.util.Collections;
import java.util.List;

/** Sends a scan to all document shards, and merges their pages in key order. */
final class ScanBinder {

  private ScanBinder() {}

  static void bind(
      Operation.DocumentScan scan, Catalog catalog, int maxPageBytes, BoundOperation bound) {
    int collectionId = catalog.getCollection(scan.collection()).id();
    int limit = ScanPage.bindLimit(scan.limit(), DocumentBinder::createError);
    JsonPointers.validate(scan.path());
    ByteKey prefix = encodeBound(collectionId, scan.prefix(), "prefix");
    ByteKey fromKey =
        Collections.max(List.of(prefix, encodeBound(collectionId, scan.from(), "from")));
    // No UTF-8 sequence contains 0xFF.
    ByteKey toKey =
        new ByteKey(new ByteWriter().writeRaw(prefix.bytes()).writeByte(0xFF).toByteArray());
    if (!scan.to().isEmpty()) {
      toKey = Collections.min(List.of(toKey, encodeBound(collectionId, scan.to(), "to")));
    }
    toKey = Collections.max(List.of(fromKey, toKey));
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
    new DocumentCommand.Scan(
            fromKey, toKey, scan.path(), shardLimit, maxPageBytes / shardCount, filter)
        .encode(bound.commandWriter());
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
    return new Result.Documents(
        PackedEntryList.packEntries(page.entries(), ScanBinder::decodeDocument),
        page.formatCursor());
  }

  private static Result.ScannedDocument decodeDocument(ReplicatedStore.Entry entry) {
    return new Result.ScannedDocument(
        DocumentKeys.getName(new ByteKey(entry.key())),
        entry.value().length == 0 ? null : new String(entry.value(), UTF_8));
  }

  private static ByteKey encodeBound(int collectionId, String name, String fieldName) {
    DocumentBinder.requireKeyLength(name.getBytes(UTF_8).length, fieldName);
    return DocumentKeys.encode(collectionId, name);
  }
}
