package io.twofold.document.external;

import static java.util.Objects.requireNonNull;

import io.twofold.document.external.DocumentDatabase.ReadResult;
import io.twofold.document.json.Edit;
import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.DocumentStore.KeyFilter;
import io.twofold.model.Catalog;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.EventLoop;
import io.twofold.storage.Page;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Presents a snapshot of a database as the body and attachment records of {@link DocumentFormat}.
 *
 * @param fence what the snapshot must show, or else the database has been replaced since
 */
record DatabaseView(
    EventLoop loop, DocumentDatabase database, Catalog catalog, long fence, long snapshotTime)
    implements ShardView {
  /** The snapshot time of a leader that does not serve yet. */
  static final long NOT_READY = -1;

  private static final int PAGE_KEYS = 1000;

  /** The range must lie within one keyspace. */
  @Override
  public void scan(
      byte[] fromKey,
      byte[] toKey,
      int maxBytes,
      Consumer<Page> onPage,
      Consumer<String> onFailure) {
    if (snapshotTime == NOT_READY) {
      onFailure.accept("its leader is still connecting or restoring to " + database.getName());
      return;
    }
    byte keyspace = fromKey[0];
    KeyFilter filter =
        keyspace == DocumentFormat.BODY_KEYSPACE ? KeyFilter.WITH_BODY : KeyFilter.WITH_ATTACHMENT;
    CompletableFuture<Page> page =
        database
            .scanKeys(
                catalog, DocumentFormat.toDocumentKey(fromKey), filter, PAGE_KEYS, snapshotTime)
            .thenCompose(
                keys ->
                    database
                        .read(catalog, keys, snapshotTime)
                        .thenApply(result -> toPage(keyspace, keys, result, toKey, maxBytes)));
    DatabaseCalls.await(
        loop, page, onPage, problem -> onFailure.accept(database.getName() + ": " + problem));
  }

  private Page toPage(
      byte keyspace, List<ByteKey> keys, ReadResult result, byte[] toKey, int maxBytes) {
    if (result.fence() < fence) {
      throw TwofoldException.unavailable("it has lost acknowledged writes");
    }
    List<ReplicatedStore.Entry> entries = new ArrayList<>();
    long byteCount = 0;
    for (ByteKey key : keys) {
      StoredDocument document = result.documents().get(key);
      byte[] recordKey = DocumentFormat.toRecordKey(keyspace, key);
      if (Arrays.compareUnsigned(recordKey, toKey) >= 0) {
        return new Page(entries, false);
      }
      if (document == null || byteCount > maxBytes) {
        break;
      }
      byte[] value =
          keyspace == DocumentFormat.BODY_KEYSPACE
              ? new Edit.Replace(requireNonNull(document.text())).toBytes()
              : new DocumentFormat.Attachment(document.version(), document.attachment()).toBytes();
      entries.add(new ReplicatedStore.Entry(recordKey, value));
      byteCount += recordKey.length + value.length;
    }
    return new Page(entries, !keys.isEmpty());
  }

  @Override
  public void close() {}
}
