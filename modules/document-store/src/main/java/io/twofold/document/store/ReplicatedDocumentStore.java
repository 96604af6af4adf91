package io.twofold.document.store;

import static io.twofold.document.store.DocumentFormat.HEAD_KEYSPACE;
import static io.twofold.document.store.DocumentFormat.toRecordKey;

import io.twofold.document.json.Outline;
import io.twofold.document.json.Patch;
import io.twofold.document.json.PathCache;
import io.twofold.document.json.WriteTimes;
import io.twofold.document.store.Attachments.Attached;
import io.twofold.document.store.PatchResult.Kind;
import io.twofold.document.store.index.IndexUpdate;
import io.twofold.document.store.index.IndexedStore;
import io.twofold.document.store.index.ShardEntries;
import io.twofold.model.Catalog;
import io.twofold.model.ShardId;
import io.twofold.replication.LargeWriteQueue;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWindow;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Countdown;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Invariants;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The document store on a shard's leader. See {@link DocumentFormat} for its records.
 *
 * <p>A deleted document leaves no record. Its version is one of the {@link AbsentVersions}.
 */
public final class ReplicatedDocumentStore
    implements DocumentStore, RangeLister, IndexedStore, WriteTimeStore, TieredStore {
  private static final InternalLimit SCAN_PAGE_BYTES =
      new InternalLimit("key_scan_page_bytes", 4 << 20, 16);

  /**
   * An {@link Update} is replaced after this much. So it keeps no large value alive, and stays in
   * the young generation, where storing a reference needs no memory fence.
   */
  private static final int MAX_HANDLED_BYTES = 64 << 10;

  private static final InternalLimit SHARD_REWRITE_BYTES =
      new InternalLimit("rewrite_window_bytes", 4 << 20, 1);

  private static final int LOST_BODY_RETRY_DELAY_MS = 1_000;

  private final ReplicatedStore records;
  private final BodyWorker worker;
  private final RecordReader reader;
  private final BodyRecords bodies;
  private final Attachments attachments;
  private final StagedWrites stagedWrites;
  private final ByteWindow.Share smallRewrites;
  private final ByteWindow.Share largeRewrites;

  private final LargeWriteQueue largeWrites;
  private final DurableVersions durableVersions;
  private final long firstVersion;
  private final AbsentVersions absentVersions;
  private final RecentDeletions deletions;
  private final ShardEntries entries;
  private final ColdHeads coldHeads;
  private final RecordKey recordKey = new RecordKey();
  private final PathCache paths = new PathCache();
  private final ByteWriter headBytes = new ByteWriter();
  private final ByteSlice recordValue = new ByteSlice();

  private LongSupplier writeClock = () -> WriteTimes.NONE;

  /** Serves the next call. Only an update that never waited is reused, so no callback names it. */
  private @Nullable Update idleUpdate;

  /** The calls of {@link #compareAndSet} that wait for memory, the disk, a worker or staging. */
  private int unwrittenUpdateCount;

  /** One call of {@link #compareAndSet}. */
  private static final class Update {
    final PatchResult result;
    ByteKey key = DocumentKeys.MIN_KEY;
    long expectedVersion;
    long version;
    Patch patch = Patch.EMPTY;
    byte[] attachment = NO_ATTACHMENT;
    IndexUpdate indexUpdate = IndexUpdate.NONE;
    LongConsumer callback = _ -> {};
    StagedWrites.@Nullable Write staged;
    long handledBytes;

    /** Its share of a rewrite window, or 0 if it has not needed the body. */
    long reservedBytes;

    /** Its share of the window for large writes. */
    long largeWriteBytes;

    Update(int maxUnstagedBytes) {
      result = new PatchResult(maxUnstagedBytes);
    }
  }

  private ReplicatedDocumentStore(
      ReplicatedStore records,
      BodyWorker worker,
      WritePacer pacer,
      BodyWindows windows,
      Supplier<Catalog> catalog,
      long epoch) {
    this.records = records;
    this.worker = worker;
    this.reader = new RecordReader(records, worker, windows.largeReads());
    this.bodies = new BodyRecords(records);
    this.attachments = new Attachments(records);
    this.stagedWrites =
        new StagedWrites(records, bodies, attachments, pacer, worker.maxInlineBytes());
    int rewriteBytes = records.loop().getLimit(SHARD_REWRITE_BYTES);
    this.smallRewrites = windows.smallRewrites().openShare(records.loop(), rewriteBytes);
    this.largeRewrites = windows.largeRewrites().openShare(records.loop(), rewriteBytes);
    records.onClose(smallRewrites::close);
    records.onClose(largeRewrites::close);
    this.largeWrites = new LargeWriteQueue(records, windows.largeWrites());
    this.durableVersions = new DurableVersions(records);
    this.firstVersion = Versions.getFirstVersion(epoch);
    this.absentVersions = new AbsentVersions(records.loop(), firstVersion);
    this.deletions =
        new RecentDeletions(
            records.loop(),
            firstVersion,
            key -> DocumentKeys.encode(DocumentKeys.getCollectionId(key), ""));
    this.coldHeads =
        new ColdHeads(records, this, reader, bodies, attachments, stagedWrites, firstVersion);
    this.entries =
        new ShardEntries(records, this, new BodyScanner(records), worker, catalog, firstVersion);
  }

  /** Claims a new epoch and loads the attachments, then passes the store to {@code callback}. */
  public static void open(
      ReplicatedStore records,
      BodyWorker worker,
      WritePacer pacer,
      BodyWindows windows,
      Supplier<Catalog> catalog,
      Consumer<DocumentStore> callback) {
    records.get(
        DocumentFormat.EPOCH_KEY,
        previous -> {
          long epoch = DocumentFormat.decodeEpoch(previous) + 1;
          records.put(DocumentFormat.EPOCH_KEY, DocumentFormat.encodeEpoch(epoch));
          ReplicatedDocumentStore store =
              new ReplicatedDocumentStore(records, worker, pacer, windows, catalog, epoch);
          Runnable onRecovered =
              new Countdown(
                  4,
                  () -> {
                    store.entries.start();
                    records.whenDurable(() -> callback.accept(store));
                  });
          store.entries.recover(onRecovered);
          store.coldHeads.recover(onRecovered);
          store.attachments.recover(onRecovered);
          store.bodies.recover(store.reader, onRecovered);
        });
  }

  @Override
  public void get(
      ByteKey key,
      @Nullable String projection,
      Consistency consistency,
      Consumer<Document> callback) {
    getIfNeeded(key, projection, () -> true, consistency.wrapCallback(records, callback));
  }

  @Override
  public void getIfNeeded(
      ByteKey key,
      @Nullable String projection,
      BooleanSupplier isNeeded,
      Consumer<Document> deliver) {
    if (projection != null) {
      reader.<Document>processBody(
          key,
          isNeeded,
          head -> {
            Document document = toDocument(key, head, attachments.find(key));
            return body ->
                body == null ? document.withLostBody() : document.withValue(body.read(projection));
          },
          document -> {
            if (document.isBodyLost() && document.cold() == null) {
              reportLostBody(key);
            }
            deliver.accept(document);
          });
      return;
    }
    Attached attached = attachments.find(key);
    Head head = findHead(key, attached);
    if (head != null) {
      deliver.accept(toDocument(key, head, attached));
    } else {
      reader.readHead(key, read -> deliver.accept(toDocument(key, read, attachments.find(key))));
    }
  }

  @Override
  public void compareAndSet(
      ByteKey key, long expectedVersion, Patch patch, byte[] attachment, LongConsumer callback) {
    compareAndSetIndexed(
        records.shard(), key, expectedVersion, patch, attachment, IndexUpdate.NONE, callback);
  }

  @Override
  public void compareAndSetIndexed(
      ShardId coordinator,
      ByteKey key,
      long expectedVersion,
      Patch patch,
      byte[] attachment,
      IndexUpdate indexUpdate,
      LongConsumer callback) {
    Update update =
        idleUpdate != null ? idleUpdate : new Update(stagedWrites.getMaxUnstagedBytes());
    idleUpdate = null;
    update.key = key;
    update.expectedVersion = expectedVersion;
    update.version = Math.max(expectedVersion, firstVersion) + 1;
    update.patch = patch;
    update.attachment = attachment;
    update.indexUpdate = indexUpdate;
    update.callback = callback;
    unwrittenUpdateCount++;
    update.handledBytes += key.bytes().length + patch.size() + attachment.length;
    long byteCount = (long) patch.size() + attachment.length;
    if (largeWrites.isLarge(byteCount) && byteCount <= stagedWrites.getMaxUnstagedBytes()) {
      update.largeWriteBytes = byteCount;
      largeWrites.reserveBytes(byteCount, () -> compareAndApply(update));
    } else if (compareAndApply(update)
        && update.handledBytes + update.result.bodyBytes.size() <= MAX_HANDLED_BYTES) {
      update.result.kind = Kind.NOT_COMPUTED;
      idleUpdate = update;
    }
  }

  @Override
  public void setAbsentKeySupplier(Supplier<Stream<ByteKey>> supplier) {
    absentVersions.setReadKeySupplier(supplier);
  }

  @Override
  public boolean areUpdatesVisible() {
    return unwrittenUpdateCount == 0;
  }

  /**
   * Compares and writes in one loop callback, and returns true. Or else starts a wait, after which
   * it compares again.
   */
  private boolean compareAndApply(Update update) {
    Attached attached = attachments.find(update.key);
    Head head = findHead(update.key, attached);
    if (head == null) {
      reader.readHead(update.key, _ -> compareAndApply(update));
      return false;
    }
    if (getVersion(update.key, head, attached) != update.expectedVersion
        || !entries.admitsWrite(update.key, update.attachment, update.indexUpdate)) {
      failUpdate(update, head, CONFLICT);
      return true;
    }
    PatchResult result = update.result;
    if (result.kind == Kind.NOT_COMPUTED
        && (!update.patch.isEmpty() || update.attachment.length == 0)) {
      if (!worker.isInline(update.patch.size())) {
        Head headCopy = new Head().copyFrom(head);
        worker.run(
            update.patch.size(),
            () -> result.compute(headCopy, null, update.patch, update.version),
            _ -> compareAndApply(update));
        return false;
      }
      result.compute(head, null, update.patch, update.version);
    }
    if (result.kind == Kind.INVALID) {
      failUpdate(update, head, INVALID_PATCH);
      return true;
    }
    if (result.kind == Kind.NEEDS_BODY) {
      Invariants.check(head.cold == null, "a recall precedes an edit of a cold body (R272)");
      releaseLargeWrite(update);
      computeFromBody(update, head);
      return false;
    }
    if (update.staged == null
        && (result.kind == Kind.LARGE_RECORD || stagedWrites.isLarge(update.attachment))) {
      releaseLargeWrite(update);
      update.staged =
          stagedWrites.add(
              update.key,
              head,
              update.version,
              result.largeRecord,
              update.attachment,
              () -> compareAndApply(update));
      return false;
    }
    writeUpdate(update, head, attached);
    return true;
  }

  /** Reserves memory for the body at the first call, and applies the patch to it at the second. */
  private void computeFromBody(Update update, Head head) {
    if (update.reservedBytes == 0) {
      update.reservedBytes = (long) head.size + update.patch.size();
      getRewriteWindow(update.reservedBytes)
          .reserveBytes(update.reservedBytes, () -> compareAndApply(update));
      return;
    }
    reader.<PatchResult>processBody(
        update.key,
        () -> true,
        bodyHead ->
            body ->
                body == null
                    ? update.result.computeForLostBody(bodyHead, update.patch, update.version)
                    : update.result.compute(bodyHead, body, update.patch, update.version),
        result -> {
          if (result.kind == Kind.NEEDS_BODY) {
            deferForLostBody(update);
          } else {
            compareAndApply(update);
          }
        });
  }

  /** The patch may be committed, so its caller must repeat it until a leader has the body. */
  private void deferForLostBody(Update update) {
    reportLostBody(update.key);
    LongConsumer callback = update.callback;
    update.callback =
        failure ->
            records.loop().schedule(LOST_BODY_RETRY_DELAY_MS, () -> callback.accept(failure));
    failUpdate(update, update.result.head, CONFLICT);
  }

  private void reportLostBody(ByteKey key) {
    records.requestRepair(
        "a document of collection id %d has lost its body"
            .formatted(DocumentKeys.getCollectionId(key)));
  }

  /** Also runs before a rewrite or staging, which have their own limits and may wait for long. */
  private void releaseLargeWrite(Update update) {
    if (update.largeWriteBytes > 0) {
      largeWrites.releaseWhenDurable(update.largeWriteBytes);
      update.largeWriteBytes = 0;
    }
  }

  /** A rewritten body occupies memory until it is replicated, and any other is garbage at once. */
  private void releaseReservation(Update update, boolean isRewritten) {
    releaseLargeWrite(update);
    long byteCount = update.reservedBytes;
    if (byteCount == 0) {
      return;
    }
    ByteWindow.Share window = getRewriteWindow(byteCount);
    if (isRewritten) {
      records.whenDurable(() -> window.releaseBytes(byteCount));
    } else {
      window.releaseBytes(byteCount);
    }
  }

  private ByteWindow.Share getRewriteWindow(long byteCount) {
    return worker.isInline(byteCount) ? smallRewrites : largeRewrites;
  }

  private void failUpdate(Update update, Head head, long failure) {
    unwrittenUpdateCount--;
    releaseReservation(update, false);
    if (update.staged != null) {
      update.staged.finish(head, false);
    }
    update.callback.accept(failure);
  }

  /** Writes the records, and reports the new version once they are durable. */
  private void writeUpdate(Update update, Head oldHead, @Nullable Attached oldAttached) {
    unwrittenUpdateCount--;
    Head newHead = oldHead;
    if (update.result.kind != Kind.NOT_COMPUTED) {
      newHead = update.result.head;
      writeBodyAndHead(update, oldHead);
    }
    entries.applyUpdate(update.indexUpdate);
    if (oldAttached != null) {
      attachments.remove(oldAttached);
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
    releaseReservation(update, update.result.kind != Kind.SUFFIX);
    LongConsumer callback = update.callback;
    long version = update.version;
    if (oldAttached != null || isAttached || oldHead.exists() || newHead.exists()) {
      durableVersions.add(callback, version);
    } else {
      // Nothing was written, so durability alone would not show that the comparison was current.
      records.confirmLeadership(() -> callback.accept(version));
    }
  }

  private void writeBodyAndHead(Update update, Head oldHead) {
    ByteKey key = update.key;
    PatchResult result = update.result;
    reader.onHeadWritten();
    if (result.kind == Kind.ABSENT) {
      absentVersions.raise(key, update.version);
      if (oldHead.exists()) {
        records.delete(toRecordKey(HEAD_KEYSPACE, key));
        bodies.replace(key, oldHead, null);
        deletions.add(key);
      }
      return;
    }
    if (result.kind == Kind.SUFFIX) {
      bodies.append(key, result.head, recordValue.wrap(result.bodyBytes));
    } else if (result.kind == Kind.RECORD) {
      bodies.replace(key, oldHead, recordValue.wrap(result.bodyBytes));
    } else if (result.kind == Kind.LARGE_RECORD) {
      result.head.isRelocated = !oldHead.isRelocated;
    }
    if (result.kind != Kind.HEAD_ONLY && result.head.writeTimeMs == WriteTimes.NONE) {
      result.head.writeTimeMs = writeClock.getAsLong();
    } else if (result.head.writeTimeMs == WriteTimes.UNCHANGED) {
      result.head.writeTimeMs = oldHead.writeTimeMs;
    }
    headBytes.truncate(0);
    records.put(
        recordKey.encode(HEAD_KEYSPACE, key),
        recordValue.wrap(result.head.encode(headBytes, paths)));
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
      ByteKey fromKey,
      ByteKey toKey,
      int limit,
      long sinceVersion,
      BooleanSupplier isNeeded,
      Consumer<Listing> callback) {
    long version = deletions.getVersion();
    List<ByteKey> attachedKeys = List.copyOf(attachments.listKeys(fromKey, limit));
    records.scanIfNeeded(
        new ShardView.Query(
            toRecordKey(HEAD_KEYSPACE, fromKey),
            toRecordKey(HEAD_KEYSPACE, toKey),
            false,
            limit,
            Integer.MAX_VALUE),
        isNeeded,
        heads -> {
          NavigableSet<ByteKey> keys = new TreeSet<>(attachedKeys);
          heads.forEach(head -> keys.add(DocumentFormat.toDocumentKey(head.key())));
          List<ByteKey> deletedKeys = deletions.listKeysSince(fromKey, toKey, sinceVersion);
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
  public void listEntries(
      ByteKey fromKey,
      ByteKey toKey,
      int limit,
      long sinceVersion,
      BooleanSupplier isNeeded,
      Consumer<Listing> callback) {
    entries.listEntries(fromKey, toKey, limit, sinceVersion, isNeeded, callback);
  }

  @Override
  public ColdHeads getColdHeads() {
    return coldHeads;
  }

  @Override
  public void setWriteClock(LongSupplier clock) {
    writeClock = clock;
  }

  @Override
  public void scanWriteTimes(
      ByteKey fromKey, int limit, Consumer<List<WriteTimeStore.Stamp>> callback) {
    records.scan(
        toRecordKey(HEAD_KEYSPACE, fromKey),
        toRecordKey(HEAD_KEYSPACE, DocumentKeys.getCollectionEnd(fromKey)),
        limit,
        records.loop().getLimit(SCAN_PAGE_BYTES),
        heads -> callback.accept(heads.stream().map(this::decodeStamp).toList()));
  }

  private WriteTimeStore.Stamp decodeStamp(ReplicatedStore.Entry record) {
    Head head = new Head();
    head.decode(new ByteReader(record.value()), paths);
    return new WriteTimeStore.Stamp(
        DocumentFormat.toDocumentKey(record.key()), head.version, head.writeTimeMs);
  }

  @Override
  public void announceGet(ByteSlice key) {
    records.announceRead(recordKey.encode(HEAD_KEYSPACE, key));
  }

  @Override
  public void preloadAnnounced() {
    records.preloadAnnounced();
  }

  @Override
  public long preloadForUpdate(ByteKey key) {
    return attachments.preload(key);
  }

  @Override
  public boolean isCongested() {
    return records.isCongested();
  }

  private @Nullable Head findHead(ByteKey key, @Nullable Attached attached) {
    return attached != null && attached.hasHead ? attached : reader.findHead(key);
  }

  private Document toDocument(ByteKey key, Head head, @Nullable Attached attached) {
    return new Document(
        getVersion(key, head, attached),
        attached == null ? NO_ATTACHMENT : attached.bytes,
        head.exists() ? new Outline(head.size, head.arrays) : Outline.ABSENT,
        null,
        false,
        head.cold);
  }

  private long getVersion(ByteKey key, Head head, @Nullable Attached attached) {
    if (attached != null) {
      return attached.attachedVersion;
    }
    return head.exists() ? head.version : absentVersions.get(key);
  }
}
