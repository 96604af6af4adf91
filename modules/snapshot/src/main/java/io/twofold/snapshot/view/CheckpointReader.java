package io.twofold.snapshot.view;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.coordinator.commit.CommitRecord;
import io.twofold.document.cold.ColdSource;
import io.twofold.document.json.ValueMapping;
import io.twofold.document.json.WriteTimes;
import io.twofold.document.store.BackupDocument;
import io.twofold.document.store.ColdViewReader;
import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentView;
import io.twofold.model.Catalog;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.Value;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.replication.TransientLog;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.rowstore.format.TableLayouts;
import io.twofold.runtime.ByteKey;
import io.twofold.storage.Checkpoint;
import io.twofold.storage.KeyRange;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.ScanPage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Reads the committed values of one shard at a cut from a checkpoint of its state, without a
 * cluster. Every call blocks.
 */
public final class CheckpointReader {
  private static final int PAGE_BYTES = 4 << 20;

  private final ShardView stored;
  private final ShardId shard;
  private final Catalog catalog;
  private final ShardMap shardMap;
  private final ShardInDoubtResolution resolution;

  /** Receives the rows of a table in key order. */
  public interface RowHandler {
    void accept(Map<String, Value> columns) throws IOException;
  }

  /** Receives the documents of a collection in key order. */
  public interface DocumentHandler {
    void accept(String key, BackupDocument document) throws IOException;
  }

  private interface EntryHandler {
    void accept(ReplicatedStore.Entry entry) throws IOException;
  }

  private record CheckpointView(Checkpoint checkpoint) implements ShardView {
    @Override
    public void scan(
        ShardView.Query query, Consumer<ShardView.Page> onPage, Consumer<String> onFailure) {
      io.twofold.storage.Page page;
      try {
        page =
            checkpoint.scan(
                new KeyRange(query.fromKey(), query.toKey()), query.maxCount(), query.maxBytes());
      } catch (IOException e) {
        onFailure.accept(String.valueOf(e.getMessage()));
        return;
      }
      onPage.accept(
          new ShardView.Page(
              page.getEntries().stream()
                  .map(entry -> new ReplicatedStore.Entry(entry.key(), entry.value()))
                  .toList(),
              page.isFull()));
    }

    @Override
    public void close() {}
  }

  /** {@code commitRecords} are the results of {@link #readCommitRecords} for every coordinator. */
  public CheckpointReader(
      Checkpoint checkpoint,
      ShardId shard,
      Catalog catalog,
      ShardMap shardMap,
      List<ReplicatedStore.Entry> commitRecords)
      throws IOException {
    this.stored = new CheckpointView(checkpoint);
    this.shard = shard;
    this.catalog = catalog;
    this.shardMap = shardMap;
    boolean hasRows = shard.role() == Role.ROW;
    this.resolution =
        hasRows
            ? new RowInDoubtResolution(catalog)
            : new DocumentInDoubtResolution(catalog, ValueMapping.VERBATIM);
    resolution.addPrepared(
        readKeyspace(hasRows ? stored : new DocumentView(stored), resolution.getPreparedKeyspace()),
        mapVoteTokens(commitRecords));
  }

  private Map<AttemptId, byte[]> mapVoteTokens(List<ReplicatedStore.Entry> commitRecords) {
    Map<AttemptId, byte[]> tokens = new HashMap<>();
    for (ReplicatedStore.Entry entry : commitRecords) {
      for (CommitRecord commit : CommitRecord.decodeAll(entry)) {
        commit.forEachVote(
            (participant, token) -> {
              if (participant.equals(shard)) {
                tokens.put(commit.getAttempt(), token);
              }
            });
      }
    }
    return tokens;
  }

  /** Returns the commits that a coordinator shard's participants may not have applied. */
  public static List<ReplicatedStore.Entry> readCommitRecords(Checkpoint checkpoint)
      throws IOException {
    byte keyspace = CoordinatorKeys.COMMIT_RECORD;
    return TransientLog.decodeRecords(
        keyspace, readKeyspace(new CheckpointView(checkpoint), keyspace));
  }

  /** Omits the rows that a split has left in the shard (R66). */
  public void readRows(Catalog.Table table, RowHandler handler) throws IOException {
    byte[] prefix = RowKeys.encodeTablePrefix(table.id());
    TableLayout layout = requireNonNull(new TableLayouts().findLayout(catalog, prefix));
    readSettled(
        stored,
        new KeyRange(prefix, getPrefixEnd(prefix)),
        entry -> {
          if (layout.locateKey(entry.key(), shardMap).equals(shard)) {
            handler.accept(layout.decodeColumns(entry.key(), entry.value()));
          }
        });
  }

  /** The last byte of a varint is below 0x80, so it can be incremented. */
  private static byte[] getPrefixEnd(byte[] prefix) {
    byte[] end = prefix.clone();
    end[end.length - 1]++;
    return end;
  }

  /**
   * Reads the documents that were last written at or after {@code sinceMs}, or at an unknown time.
   * It fetches the cold body of no other document, nor of one that a split has left in the shard.
   */
  public void readDocuments(
      Catalog.DocumentCollection collection,
      long sinceMs,
      ColdSource coldSource,
      DocumentHandler handler)
      throws IOException {
    DocumentView.Selection selection =
        (key, writeTimeMs) ->
            DocumentKeys.locate(key, shardMap).equals(shard)
                && (writeTimeMs >= sinceMs
                    || writeTimeMs == WriteTimes.NONE
                    || resolution.getChangedKeys().contains(new ByteKey(toBodyKey(key))));
    ByteKey firstKey = DocumentKeys.encode(collection.id(), "");
    readSettled(
        new DocumentView(
            stored, new ColdViewReader(coldSource, Runnable::run, Runnable::run), selection),
        new KeyRange(toBodyKey(firstKey), toBodyKey(DocumentKeys.getCollectionEnd(firstKey))),
        entry ->
            handler.accept(
                DocumentKeys.getName(DocumentFormat.toDocumentKey(entry.key())),
                BackupDocument.decode(entry.value())));
  }

  private static byte[] toBodyKey(ByteKey key) {
    return DocumentFormat.toRecordKey(DocumentFormat.BODY_KEYSPACE, key);
  }

  private void readSettled(ShardView view, KeyRange range, EntryHandler handler)
      throws IOException {
    for (byte[] fromKey = range.from(); fromKey != null; ) {
      ShardView.Query query =
          new ShardView.Query(fromKey, range.to(), false, Integer.MAX_VALUE, PAGE_BYTES);
      ScanPage page = resolution.settlePage(query, readPage(view, query), true);
      for (ReplicatedStore.Entry entry : page.entries()) {
        handler.accept(entry);
      }
      fromKey = page.resumeKey();
    }
  }

  private static List<ReplicatedStore.Entry> readKeyspace(ShardView view, int keyspace)
      throws IOException {
    List<ReplicatedStore.Entry> entries = new ArrayList<>();
    KeyRange range = KeyRange.ofKeyspace(keyspace);
    while (true) {
      ShardView.Page page =
          readPage(
              view,
              new ShardView.Query(range.from(), range.to(), false, Integer.MAX_VALUE, PAGE_BYTES));
      entries.addAll(page.entries());
      if (!page.hasMore()) {
        return entries;
      }
      range = range.startAfter(entries.getLast().key());
    }
  }

  private static ShardView.Page readPage(ShardView view, ShardView.Query query) throws IOException {
    CompletableFuture<ShardView.Page> page = new CompletableFuture<>();
    view.scan(query, page::complete, cause -> page.completeExceptionally(new IOException(cause)));
    if (page.isCompletedExceptionally()) {
      throw (IOException) page.exceptionNow();
    }
    return page.resultNow();
  }
}
