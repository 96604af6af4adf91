package io.twofold.document.external;

import static io.twofold.document.store.DocumentFormat.BODY_KEYSPACE;

import io.twofold.document.external.DocumentDatabase.ReadResult;
import io.twofold.document.json.Edit;
import io.twofold.document.json.ValueMapping;
import io.twofold.document.json.WriteTimes;
import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.DocumentFormat.Attachment;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore.KeyFilter;
import io.twofold.model.Catalog;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.replication.external.ReadCancellation;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.storage.Page;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Presents a snapshot of a database as the body and attachment records of {@link DocumentFormat}.
 *
 * @param fence what the snapshot must show, or else the database has been replaced since
 * @param unflushed the changes that the snapshot may lack
 * @param showsLongIds whether the cluster version allows {@link Edit#hasLongId} in a backup
 */
record DatabaseView(
    EventLoop loop,
    DocumentDatabase database,
    Catalog catalog,
    long fence,
    long snapshotTime,
    NavigableMap<ByteKey, List<Change>> unflushed,
    boolean showsLongIds)
    implements ShardView, ValueMapping.Provider {
  /** The snapshot time of a leader that does not serve yet. */
  static final long NOT_READY = -1;

  private static final InternalLimit PAGE_KEYS =
      new InternalLimit("database_view_key_count", 1000, 1);

  /** The range must lie within one keyspace. */
  @Override
  public void scan(Query query, Consumer<Page> onPage, Consumer<String> onFailure) {
    scanIfNeeded(query, () -> true, onPage, onFailure);
  }

  @Override
  public void scanIfNeeded(
      Query query, BooleanSupplier isNeeded, Consumer<Page> onPage, Consumer<String> onFailure) {
    if (snapshotTime == NOT_READY) {
      onFailure.accept("its leader is still connecting or restoring to " + database.getName());
      return;
    }
    ReadCancellation cancellation = new ReadCancellation(loop, isNeeded);
    DatabaseCalls.await(
        loop,
        readPage(query, DocumentFormat.toDocumentKey(query.fromKey()), cancellation::isCancelled),
        page -> {
          cancellation.stopPolling();
          onPage.accept(page);
        },
        problem -> {
          cancellation.stopPolling();
          onFailure.accept(
              cancellation.isCancelled()
                  ? ReadCancellation.CAUSE
                  : database.getName() + ": " + problem);
        });
  }

  @Override
  public ValueMapping getValueMapping() {
    return database.getValueMapping();
  }

  @Override
  public void close() {}

  static void requireFence(ReadResult result, long minFence) {
    if (result.fence() < minFence) {
      throw TwofoldException.unavailable("it has lost acknowledged writes");
    }
  }

  /** Throws if the range overlaps the bodies of a collection in {@code foreignWrites}. */
  private static void requireNoForeignWrite(Query query, Map<Integer, String> foreignWrites) {
    foreignWrites.forEach(
        (collectionId, problem) -> {
          ByteKey firstKey = DocumentKeys.encode(collectionId, "");
          byte[] start = DocumentFormat.toRecordKey(BODY_KEYSPACE, firstKey);
          byte[] end =
              DocumentFormat.toRecordKey(BODY_KEYSPACE, DocumentKeys.getCollectionEnd(firstKey));
          if (Arrays.compareUnsigned(start, query.toKey()) < 0
              && Arrays.compareUnsigned(end, query.fromKey()) > 0) {
            throw TwofoldException.unavailable(problem);
          }
        });
  }

  private CompletableFuture<Page> readPage(
      Query query, ByteKey fromKey, BooleanSupplier isCancelled) {
    if (isCancelled.getAsBoolean()) {
      return CompletableFuture.failedFuture(new CancellationException());
    }
    byte keyspace = query.fromKey()[0];
    byte[] toKey = query.toKey();
    byte[] secondKey = DocumentFormat.toRecordKey(keyspace, DocumentKeys.getSuccessor(fromKey));
    DocumentDatabase source =
        query.minTimeoutMs() == 0 ? database : database.withMinReadTimeout(query.minTimeoutMs());
    // Only a get names a valid key of this shard. A scan of one key's range reaches every shard.
    boolean isSingleKey = query.maxCount() == 1 && Arrays.equals(secondKey, toKey);
    return (isSingleKey
            ? CompletableFuture.completedFuture(List.of(fromKey))
            : listKeys(
                source,
                keyspace,
                fromKey,
                toKey[0] == keyspace ? DocumentFormat.toDocumentKey(toKey) : null,
                getPageKeyCount(query),
                isCancelled))
        .thenCompose(
            keys ->
                source
                    .read(catalog, keys, snapshotTime)
                    .thenCompose(
                        result -> {
                          List<ReplicatedStore.Entry> entries = new ArrayList<>();
                          ByteKey nextKey = addEntries(query, keys, result, entries);
                          if (nextKey == null || isSingleKey || !entries.isEmpty()) {
                            return CompletableFuture.completedFuture(
                                new Page(entries, nextKey != null && !isSingleKey));
                          }
                          return readPage(query, nextKey, isCancelled);
                        }));
  }

  /**
   * Lists the next keys that may have a record in {@code keyspace}; fewer than a page only at the
   * end.
   */
  private CompletableFuture<List<ByteKey>> listKeys(
      DocumentDatabase source,
      byte keyspace,
      ByteKey fromKey,
      @Nullable ByteKey toKey,
      int limit,
      BooleanSupplier isCancelled) {
    KeyFilter filter = keyspace == BODY_KEYSPACE ? KeyFilter.WITH_BODY : KeyFilter.WITH_ATTACHMENT;
    return source
        .scanKeys(catalog, fromKey, toKey, filter, limit, snapshotTime, isCancelled)
        .thenApply(
            stored ->
                Stream.concat(stored.stream(), unflushed.tailMap(fromKey).keySet().stream())
                    .sorted()
                    .distinct()
                    .limit(limit)
                    .toList());
  }

  /** Returns the key from which the range continues, or null at its end. */
  private @Nullable ByteKey addEntries(
      Query query, List<ByteKey> keys, ReadResult result, List<ReplicatedStore.Entry> entries) {
    requireFence(result, fence);
    requireNoForeignWrite(query, result.foreignWrites());
    byte keyspace = query.fromKey()[0];
    long byteCount = 0;
    for (ByteKey key : keys) {
      StoredDocument document = result.documents().get(key);
      byte[] recordKey = DocumentFormat.toRecordKey(keyspace, key);
      if (Arrays.compareUnsigned(recordKey, query.toKey()) >= 0) {
        return null;
      }
      if (result.validationErrors().containsKey(key)) {
        throw TwofoldException.unavailable(
            "cannot read document '%s': %s"
                .formatted(DocumentKeys.getName(key), result.validationErrors().get(key)));
      }
      if (document == null || byteCount > query.maxBytes()) {
        return key;
      }
      List<Change> changes = unflushed.getOrDefault(key, List.of());
      byte[] value =
          keyspace == BODY_KEYSPACE
              ? encodeBody(document, changes)
              : encodeAttachment(document, changes);
      if (value != null) {
        entries.add(new ReplicatedStore.Entry(recordKey, value));
        byteCount += recordKey.length + value.length;
      }
    }
    return keys.size() < getPageKeyCount(query) ? null : DocumentKeys.getSuccessor(keys.getLast());
  }

  private int getPageKeyCount(Query query) {
    return Math.min(loop.getLimit(PAGE_KEYS), query.maxCount());
  }

  private byte @Nullable [] encodeBody(StoredDocument document, List<Change> changes) {
    List<Edit> edits = Change.listEditsAfter(document.version(), changes);
    byte[] text = document.editBody(edits).read("");
    long writeTimeMs =
        edits.isEmpty()
            ? document.writeTimeMs()
            : edits.getLast().resolveWriteTimeMs(WriteTimes.PENDING);
    boolean hasLongId = document.hasLongId() || (!edits.isEmpty() && edits.getFirst().hasLongId());
    return text == null
        ? null
        : new Edit.Replace(text, writeTimeMs, showsLongIds && hasLongId).toBytes();
  }

  private static byte @Nullable [] encodeAttachment(StoredDocument document, List<Change> changes) {
    Attachment attachment =
        changes.isEmpty()
            ? new Attachment(document.version(), document.attachment())
            : new Attachment(changes.getLast().version(), changes.getLast().result().attachment());
    return attachment.bytes().length == 0 ? null : attachment.toBytes();
  }
}
