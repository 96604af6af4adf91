package io.twofold.document.store;

import static io.twofold.document.store.DocumentFormat.HEAD_KEYSPACE;
import static io.twofold.document.store.DocumentFormat.toRecordKey;
import static java.util.Objects.requireNonNull;

import io.twofold.document.json.Edit;
import io.twofold.document.json.JsonTree;
import io.twofold.document.store.Attachments.Attached;
import io.twofold.document.store.DocumentFormat.Head;
import io.twofold.replication.DurabilityQueue;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Countdown;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Preloading;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The document store on a shard's leader. See {@link DocumentFormat} for its records.
 *
 * <p>A deleted document leaves no record. Its version is one of the {@link AbsentVersions}.
 */
public final class ReplicatedDocumentStore implements DocumentStore, RangeLister {
  private static final InternalLimit SCAN_PAGE_BYTES =
      new InternalLimit("key_scan_page_bytes", 4 << 20, 16);

  private final ReplicatedStore records;
  private final BodyWorker worker;
  private final RecordReader reader;
  private final BodyRecords bodies;
  private final Attachments attachments;
  private final StagedWrites stagedWrites;
  private final DurabilityQueue<Update> writtenUpdates;
  private final long firstVersion;
  private final AbsentVersions absentVersions;
  private final RecentDeletions deletions;
  private final MessageEncoder encoder = new MessageEncoder();

  /** The calls of {@link #compareAndSet} that wait for the disk, a worker or their staging. */
  private int unwrittenUpdateCount;

  /** One call of {@link #compareAndSet}. */
  private static final class Update {
    final ByteKey key;
    final long expectedVersion;
    final long version;
    final List<Edit> patch;
    final byte[] attachment;
    final LongConsumer callback;

    /** What the patch does to the expected version, once that is known. */
    @Nullable PatchResult result;

    StagedWrites.@Nullable Write staged;

    Update(
        ByteKey key,
        long expectedVersion,
        long version,
        List<Edit> patch,
        byte[] attachment,
        LongConsumer callback) {
      this.key = key;
      this.expectedVersion = expectedVersion;
      this.version = version;
      this.patch = patch;
      this.attachment = attachment;
      this.callback = callback;
    }
  }

  private ReplicatedDocumentStore(
      ReplicatedStore records, BodyWorker worker, WritePacer pacer, long epoch) {
    this.records = records;
    this.worker = worker;
    this.reader = new RecordReader(records, worker);
    this.bodies = new BodyRecords(records);
    this.attachments = new Attachments(records);
    this.stagedWrites =
        new StagedWrites(records, bodies, attachments, pacer, worker.maxInlineBytes());
    Preloading<Update> callbacks =
        new Preloading<>(
            ReplicatedDocumentStore::preloadCallbacks,
            update -> update.callback.accept(update.version));
    this.writtenUpdates = new DurabilityQueue<>(records, callbacks::handleAll);
    this.firstVersion = Versions.getFirstVersion(epoch);
    this.absentVersions = new AbsentVersions(records.loop(), firstVersion);
    this.deletions = new RecentDeletions(records.loop(), firstVersion);
  }

  /** Claims a new epoch and loads the attachments, then passes the store to {@code callback}. */
  public static void open(
      ReplicatedStore records,
      BodyWorker worker,
      WritePacer pacer,
      Consumer<DocumentStore> callback) {
    records.get(
        DocumentFormat.EPOCH_KEY,
        previous -> {
          long epoch = DocumentFormat.decodeEpoch(previous) + 1;
          records.put(DocumentFormat.EPOCH_KEY, DocumentFormat.encodeEpoch(epoch));
          ReplicatedDocumentStore store =
              new ReplicatedDocumentStore(records, worker, pacer, epoch);
          Runnable onRecovered =
              new Countdown(2, () -> records.whenDurable(() -> callback.accept(store)));
          store.attachments.recover(onRecovered);
          store.bodies.recover(store.reader, onRecovered);
        });
  }

  private static int preloadCallbacks(List<Update> updates) {
    int checksum = 0;
    for (Update update : updates) {
      checksum += Preloading.readHeader(update.callback);
    }
    for (Update update : updates) {
      checksum += update.callback instanceof PreloadableCallback callback ? callback.preload() : 0;
    }
    return checksum;
  }

  @Override
  public void preloadForGet(List<ByteKey> keys) {
    List<byte[]> headKeys = new ArrayList<>(keys.size());
    for (ByteKey key : keys) {
      headKeys.add(toRecordKey(HEAD_KEYSPACE, key));
    }
    records.preload(headKeys);
  }

  @Override
  public int preloadForUpdate(ByteKey key) {
    Attached attached = attachments.find(key);
    Head head = attached == null ? null : attached.head();
    return head == null ? 0 : head.outline().size();
  }

  @Override
  public void get(
      ByteKey key,
      @Nullable String projection,
      Consistency consistency,
      Consumer<Document> callback) {
    Consumer<Document> deliver =
        consistency == Consistency.POSSIBLY_STALE
            ? callback
            : document -> records.confirmLeadership(() -> callback.accept(document));
    if (projection == null) {
      reader.readHead(key, head -> deliver.accept(toDocument(key, head)));
    } else {
      reader.processBody(
          key,
          head -> {
            Document document = toDocument(key, head);
            return body -> document.withValue(body.read(projection));
          },
          deliver);
    }
  }

  @Override
  public void compareAndSet(
      ByteKey key,
      long expectedVersion,
      List<Edit> patch,
      byte[] attachment,
      LongConsumer callback) {
    long version = Math.max(expectedVersion, firstVersion) + 1;
    unwrittenUpdateCount++;
    compareAndApply(new Update(key, expectedVersion, version, patch, attachment, callback));
  }

  @Override
  public boolean areUpdatesVisible() {
    return unwrittenUpdateCount == 0;
  }

  private void compareAndApply(Update update) {
    Attached attached = attachments.find(update.key);
    Head head = attached == null ? reader.findRecentHead(update.key) : attached.head();
    if (head != null) {
      compareAndApply(update, head, attached);
    } else {
      reader.readHead(
          update.key, read -> compareAndApply(update, read, attachments.find(update.key)));
    }
  }

  /** Compares and writes in one loop callback. After any wait, it compares again. */
  private void compareAndApply(Update update, Head head, @Nullable Attached attached) {
    if (getVersion(update.key, head, attached) != update.expectedVersion) {
      failUpdate(update, head, CONFLICT);
      return;
    }
    if (update.result == null && (!update.patch.isEmpty() || update.attachment.length == 0)) {
      long patchBytes = Edit.estimateSize(update.patch);
      if (!worker.isInline(patchBytes)) {
        worker.run(
            patchBytes,
            () -> computeResult(update, head, null, new MessageEncoder()),
            result -> resumeUpdate(update, result));
        return;
      }
      update.result = computeResult(update, head, null, encoder);
    }
    byte[] bodyRecord =
        update.result instanceof PatchResult.Present present && !present.isSuffix()
            ? present.bodyBytes()
            : null;
    if (update.result instanceof PatchResult.Invalid) {
      failUpdate(update, head, INVALID_PATCH);
    } else if (update.result instanceof PatchResult.NeedsBody) {
      reader.<PatchResult>processBody(
          update.key,
          bodyHead -> body -> computeResult(update, bodyHead, body, new MessageEncoder()),
          result -> resumeUpdate(update, result));
    } else if (update.staged == null
        && (stagedWrites.isLarge(bodyRecord) || stagedWrites.isLarge(update.attachment))) {
      update.staged =
          stagedWrites.add(
              update.key,
              head,
              update.version,
              bodyRecord,
              update.attachment,
              () -> compareAndApply(update));
    } else {
      writeUpdate(update, head, attached != null);
    }
  }

  /** May run on a worker. */
  private PatchResult computeResult(
      Update update, Head head, @Nullable JsonTree body, MessageEncoder recordEncoder) {
    return PatchResult.compute(
        head,
        body,
        update.patch,
        update.version,
        stagedWrites.getMaxUnstagedBytes(),
        recordEncoder);
  }

  private void resumeUpdate(Update update, PatchResult result) {
    update.result = result;
    compareAndApply(update);
  }

  private void failUpdate(Update update, Head head, long failure) {
    unwrittenUpdateCount--;
    if (update.staged != null) {
      update.staged.finish(head, false);
    }
    update.callback.accept(failure);
  }

  /** Writes the records, and reports the new version once they are durable. */
  private void writeUpdate(Update update, Head oldHead, boolean wasAttached) {
    unwrittenUpdateCount--;
    Head newHead = update.result == null ? oldHead : writeBodyAndHead(update, oldHead);
    if (wasAttached) {
      attachments.remove(update.key);
    }
    boolean isAttached = update.attachment.length > 0;
    if (isAttached) {
      attachments.add(
          update.key,
          update.version,
          update.attachment,
          newHead,
          update.staged == null ? LongList.of() : update.staged.attachmentPieces);
    }
    if (update.staged != null) {
      update.staged.finish(newHead, true);
    }
    stagedWrites.onVersionChanged(update.key);
    if (wasAttached || isAttached || oldHead.outline().exists() || newHead.outline().exists()) {
      writtenUpdates.add(update);
    } else {
      // Nothing was written, so durability alone would not show that the comparison was current.
      records.confirmLeadership(() -> update.callback.accept(update.version));
    }
  }

  /** Returns the new head. */
  private Head writeBodyAndHead(Update update, Head oldHead) {
    ByteKey key = update.key;
    reader.onHeadWritten();
    if (!(update.result instanceof PatchResult.Present result)) {
      absentVersions.raise(key, update.version);
      if (oldHead.outline().exists()) {
        records.delete(toRecordKey(HEAD_KEYSPACE, key));
        bodies.replace(key, oldHead, null);
        deletions.add(key);
      }
      return Head.ABSENT;
    }
    Head head = result.head();
    byte[] bodyBytes = result.bodyBytes();
    if (result.isSuffix()) {
      bodies.append(key, head, requireNonNull(bodyBytes));
    } else if (stagedWrites.isLarge(bodyBytes)) {
      head = head.withRelocation(!oldHead.isRelocated());
    } else if (bodyBytes != null) {
      bodies.replace(key, oldHead, bodyBytes);
    }
    records.put(toRecordKey(HEAD_KEYSPACE, key), encoder.encode(head));
    return head;
  }

  @Override
  public void scanKeys(
      ByteKey fromKey, KeyFilter filter, int limit, Consumer<List<ByteKey>> callback) {
    if (filter == KeyFilter.WITH_ATTACHMENT) {
      callback.accept(attachments.listKeys(fromKey, limit));
      return;
    }
    records.scan(
        toRecordKey(HEAD_KEYSPACE, fromKey),
        new byte[] {HEAD_KEYSPACE + 1},
        limit,
        records.loop().getLimit(SCAN_PAGE_BYTES),
        page ->
            callback.accept(
                page.stream().map(entry -> DocumentFormat.toDocumentKey(entry.key())).toList()));
  }

  /** A key that the scan misses although it had a body at the call is among the deletions. */
  @Override
  public void listRange(
      ByteKey fromKey, ByteKey toKey, int limit, long sinceVersion, Consumer<Listing> callback) {
    long version = deletions.getVersion();
    NavigableSet<ByteKey> keys = new TreeSet<>(attachments.listKeys(fromKey, limit));
    records.scan(
        toRecordKey(HEAD_KEYSPACE, fromKey),
        toRecordKey(HEAD_KEYSPACE, toKey),
        limit,
        Integer.MAX_VALUE,
        heads -> {
          heads.forEach(head -> keys.add(DocumentFormat.toDocumentKey(head.key())));
          List<ByteKey> deletedKeys = deletions.listKeysSince(sinceVersion);
          if (deletedKeys != null) {
            keys.addAll(deletedKeys);
          }
          Listing listing =
              new Listing(
                  keys.subSet(fromKey, toKey).stream().limit(limit).toList(),
                  version,
                  deletedKeys != null);
          if (sinceVersion == NO_VERSION) {
            callback.accept(listing);
          } else {
            records.confirmLeadership(() -> callback.accept(listing));
          }
        });
  }

  @Override
  public boolean isCongested() {
    return records.isCongested();
  }

  private Document toDocument(ByteKey key, Head head) {
    Attached attached = attachments.find(key);
    return new Document(
        getVersion(key, head, attached),
        attached == null ? NO_ATTACHMENT : attached.bytes(),
        head.outline(),
        null);
  }

  private long getVersion(ByteKey key, Head head, @Nullable Attached attached) {
    if (attached != null) {
      return attached.version();
    }
    return head.outline().exists() ? head.version() : absentVersions.get(key);
  }
}
