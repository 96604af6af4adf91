package io.twofold.document.participant;

import static java.util.Objects.requireNonNull;

import io.twofold.document.json.JsonScanner;
import io.twofold.document.json.ValueMapping;
import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.index.CollectionIndexes;
import io.twofold.document.store.index.DocumentIndex;
import io.twofold.document.store.index.EntryKeys;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.replication.ShardView;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.DecodingException;
import io.twofold.transaction.CommandResults;
import io.twofold.transaction.ScanPage;
import io.twofold.transaction.SnapshotRead;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Runs document commands on a snapshot, which has each document's text under its body's key. */
public final class DocumentSnapshotReads {
  private DocumentSnapshotReads() {}

  /** Decodes a command that only reads, and that was bound to {@code catalog}. */
  public static SnapshotRead decode(byte[] command, Catalog catalog, ValueMapping mapping) {
    IntFunction<String> collectionNames = id -> getCollection(catalog, id).name();
    return switch (DocumentCommand.decode(ByteSlice.of(command))) {
      case DocumentCommand.Read read ->
          SnapshotRead.ofKey(
              toBodyKey(read.key()),
              text ->
                  evaluateRead(
                      read, DocumentCommand.project(text, read.path()), collectionNames, mapping));
      case DocumentCommand.VersionCheck _ ->
          throw new DecodingException("a snapshot has no document versions");
      case RuleWrite _,
          DocumentCommand.ListProbes _,
          DocumentCommand.ValueProbe _,
          DocumentCommand.OrderingLock _ ->
          throw new DecodingException("a snapshot cannot be written");
      case DocumentCommand.Lookup(DocumentCommand.Scan scan, _) ->
          new SnapshotLookup(scan, getIndex(catalog, scan.key().bytes()), mapping).readState();
      case DocumentCommand.Scan scan ->
          new SnapshotRead(
              // One more document tells whether the page is the last.
              new ShardView.Query(
                  toBodyKey(scan.key()),
                  toBodyKey(scan.toKey()),
                  false,
                  scan.getExaminedCount() + 1,
                  scan.maxBytes()),
              (documents, resumeKey) -> createPage(scan, documents, resumeKey, mapping).toBytes());
    };
  }

  private static Catalog.DocumentCollection getCollection(Catalog catalog, int id) {
    return catalog.collections().values().stream()
        .filter(each -> each.id() == id)
        .findAny()
        .orElseThrow();
  }

  private static DocumentIndex getIndex(Catalog catalog, byte[] entryKey) {
    Catalog.DocumentCollection collection =
        getCollection(catalog, EntryKeys.decodeCollectionId(entryKey));
    return requireNonNull(
        new CollectionIndexes(collection.id(), collection.indexes()).findIndex(entryKey));
  }

  private static byte[] evaluateRead(
      DocumentCommand.Read read,
      byte @Nullable [] value,
      IntFunction<String> collectionNames,
      ValueMapping mapping) {
    BiFunction<ErrorCode, String, TwofoldException> rejections =
        (code, violation) -> {
          String collection = collectionNames.apply(DocumentKeys.getCollectionId(read.key()));
          String subject = DocumentKeys.describeDocument(read.key(), collection);
          return new TwofoldException(
              Status.ABORTED, new TransactionError(code, subject + " " + violation));
        };
    String violation =
        read instanceof DocumentCommand.Check check ? check.findViolation(value, mapping) : null;
    if (violation != null) {
      throw rejections.apply(ErrorCode.CHECK_FAILED, violation);
    }
    if (value == null || !(read instanceof DocumentCommand.Get get)) {
      return CommandResults.EMPTY;
    }
    Operation.ArraySlice slice = get.slice();
    if (slice == null) {
      return value;
    }
    if (value[0] != '[') {
      throw rejections.apply(ErrorCode.TYPE_MISMATCH, get.describeMissingArray());
    }
    return JsonScanner.sliceArray(value, slice);
  }

  private static ScanPage createPage(
      DocumentCommand.Scan scan,
      List<Entry> documents,
      byte @Nullable [] resumeKey,
      ValueMapping mapping) {
    List<Entry> entries = new ArrayList<>(documents.size());
    long pageBytes = 0;
    for (Entry document : documents) {
      ByteKey key = DocumentFormat.toDocumentKey(document.key());
      byte[] value = scan.selectValue(document.value(), "", mapping);
      if (value == null) {
        continue;
      }
      pageBytes += key.bytes().length + value.length;
      if (entries.size() > scan.maxCount() || !scan.admits(key, pageBytes)) {
        return new ScanPage(entries, key.bytes());
      }
      entries.add(new Entry(key.bytes(), value));
    }
    return new ScanPage(
        entries, resumeKey == null ? null : DocumentFormat.toDocumentKey(resumeKey).bytes());
  }

  private static byte[] toBodyKey(ByteKey key) {
    return DocumentFormat.toRecordKey(DocumentFormat.BODY_KEYSPACE, key);
  }
}
