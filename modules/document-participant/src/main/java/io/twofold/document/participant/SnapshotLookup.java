package io.twofold.document.participant;

import io.twofold.document.json.JsonTree;
import io.twofold.document.json.ValueMapping;
import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.index.DocumentIndex;
import io.twofold.document.store.index.EntryKeys;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.runtime.ByteKey;
import io.twofold.transaction.CommandResults;
import io.twofold.transaction.ScanPage;
import io.twofold.transaction.SnapshotRead;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Scans an index on a snapshot: it reads the index's state, its entries, and then each document.
 * Every write that the snapshot includes has added its entries at its prepare (R180).
 */
final class SnapshotLookup {
  private final DocumentCommand.Scan scan;
  private final DocumentIndex index;
  private final ValueMapping mapping;
  private final Deque<ByteKey> unreadEntries = new ArrayDeque<>();
  private final List<ReplicatedStore.Entry> documents = new ArrayList<>();
  private byte @Nullable [] resumeKey;
  private long entryBytes;
  private long pageBytes;
  private long examinedBytes;

  SnapshotLookup(DocumentCommand.Scan scan, DocumentIndex index, ValueMapping mapping) {
    this.scan = scan;
    this.index = index;
    this.mapping = mapping;
  }

  SnapshotRead readState() {
    return SnapshotRead.ofBuiltIndex(
            EntryKeys.KEYSPACES.toStateKey(scan.key().bytes()),
            "index " + index.definition().name())
        .withContinuation(this::readEntries);
  }

  private SnapshotRead readEntries() {
    return new SnapshotRead(
            new ShardView.Query(
                scan.key().bytes(),
                scan.toKey().bytes(),
                false,
                scan.getExaminedCount() + 1,
                scan.maxBytes()),
            (entries, nextKey) -> {
              entries.forEach(entry -> unreadEntries.add(new ByteKey(entry.key())));
              entryBytes = new ScanPage(entries, nextKey).estimateHeapBytes();
              resumeKey = nextKey;
              return encodeIfComplete();
            })
        .withContinuation(this::readNextDocument);
  }

  private @Nullable SnapshotRead readNextDocument() {
    if (unreadEntries.isEmpty()) {
      return null;
    }
    ByteKey key = EntryKeys.toDocumentKey(unreadEntries.getFirst().bytes());
    return SnapshotRead.ofKey(
            DocumentFormat.toRecordKey(DocumentFormat.BODY_KEYSPACE, key),
            text -> addDocument(key, text))
        .withContinuation(this::readNextDocument)
        .withRetainedBytes(entryBytes + pageBytes);
  }

  private byte[] addDocument(ByteKey key, byte @Nullable [] text) {
    ByteKey entryKey = unreadEntries.removeFirst();
    examinedBytes += text == null ? 0 : text.length;
    byte[] value =
        entryKey.equals(index.findEntry(key, new JsonTree(text)))
            ? scan.selectValue(text, "", mapping)
            : null;
    if (value != null) {
      pageBytes += entryKey.bytes().length + value.length;
      if (documents.size() > scan.maxCount() || !scan.admits(entryKey, pageBytes)) {
        endPageAt(entryKey);
      } else {
        documents.add(new ReplicatedStore.Entry(entryKey.bytes(), value));
      }
    }
    if (examinedBytes > scan.maxBytes() && !unreadEntries.isEmpty()) {
      endPageAt(unreadEntries.getFirst());
    }
    return encodeIfComplete();
  }

  private void endPageAt(ByteKey entryKey) {
    resumeKey = entryKey.bytes();
    unreadEntries.clear();
  }

  private byte[] encodeIfComplete() {
    return unreadEntries.isEmpty()
        ? new ScanPage(documents, resumeKey).toBytes()
        : CommandResults.EMPTY;
  }
}
