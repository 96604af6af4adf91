package io.twofold.document.store;

import static io.twofold.document.store.DocumentFormat.ATTACHMENT_KEYSPACE;
import static io.twofold.document.store.DocumentFormat.BODY_KEYSPACE;
import static io.twofold.document.store.DocumentFormat.HEAD_KEYSPACE;
import static io.twofold.document.store.DocumentFormat.toRecordKey;

import io.twofold.document.json.Edit;
import io.twofold.document.json.JsonTree;
import io.twofold.document.store.DocumentFormat.Attachment;
import io.twofold.document.store.DocumentFormat.Head;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
public final class ReplicatedDocumentStore implements DocumentStore {
  /** Sparse, because each other key in a bucket costs a cache miss. */
  private static final float ATTACHMENTS_LOAD_FACTOR = 0.25f;

  private static final int SCAN_PAGE_RECORDS = 4096;
  private static final int SCAN_PAGE_BYTES = 4 << 20;

  private final ReplicatedStore records;
  private final BodyWorker worker;
  private final RecordReader reader;
  private final long firstVersion;
  private final AbsentVersions absentVersions;
  private final Map<ByteKey, Attached> attachments = new HashMap<>(16, ATTACHMENTS_LOAD_FACTOR);
  private final MessageEncoder encoder = new MessageEncoder();

  /**
   * A document that has an attachment, and so will soon be written again.
   *
   * @param version the attachment's
   * @param head saves that write a lookup, unless the attachment was loaded at the start
   */
  private record Attached(long version, byte[] attachment, @Nullable Head head) {}

  private ReplicatedDocumentStore(ReplicatedStore records, BodyWorker worker, long epoch) {
    this.worker = worker;
    this.reader = new RecordReader(records, worker);
    this.records = records;
    this.firstVersion = Versions.getFirstVersion(epoch);
    this.absentVersions = new AbsentVersions(firstVersion);
  }

  /** Claims a new epoch and loads the attachments, then passes the store to {@code callback}. */
  public static void open(
      ReplicatedStore records, BodyWorker worker, Consumer<DocumentStore> callback) {
    records.get(
        DocumentFormat.EPOCH_KEY,
        previous -> {
          long epoch = DocumentFormat.decodeEpoch(previous) + 1;
          records.put(DocumentFormat.EPOCH_KEY, DocumentFormat.encodeEpoch(epoch));
          ReplicatedDocumentStore store = new ReplicatedDocumentStore(records, worker, epoch);
          store.loadAttachments(
              DocumentKeys.MIN_KEY, () -> records.whenDurable(() -> callback.accept(store)));
        });
  }

  private void loadAttachments(ByteKey fromKey, Runnable callback) {
    scanRecords(
        ATTACHMENT_KEYSPACE,
        fromKey,
        SCAN_PAGE_RECORDS,
        page -> {
          ByteKey lastKey = null;
          for (ReplicatedStore.Entry entry : page) {
            lastKey = DocumentFormat.toDocumentKey(entry.key());
            Attachment stored = Attachment.decode(entry.value());
            attachments.put(lastKey, new Attached(stored.version(), stored.bytes(), null));
          }
          if (lastKey == null) {
            callback.run();
          } else {
            loadAttachments(DocumentKeys.getSuccessor(lastKey), callback);
          }
        });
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
    compareAndApply(new Update(key, expectedVersion, version, patch, attachment, callback), null);
  }

  private record Update(
      ByteKey key,
      long expectedVersion,
      long version,
      List<Edit> patch,
      byte[] attachment,
      LongConsumer callback) {}

  /**
   * @param result what the patch does to the expected version, or null if that is not yet known
   */
  private void compareAndApply(Update update, @Nullable PatchResult result) {
    Attached attached = attachments.get(update.key);
    if (attached != null && attached.head != null) {
      compareAndApply(update, attached.head, result);
    } else {
      reader.readHead(update.key, head -> compareAndApply(update, head, result));
    }
  }

  /** Compares and writes in one loop callback. After any wait, it compares again. */
  private void compareAndApply(Update update, Head head, @Nullable PatchResult result) {
    if (getVersion(update.key, head, attachments.get(update.key)) != update.expectedVersion) {
      update.callback.accept(CONFLICT);
    } else if (update.patch.isEmpty() && update.attachment.length > 0) {
      finishUpdate(update, head, head);
    } else if (result != null) {
      applyResult(update, head, result);
    } else {
      long patchBytes = Edit.estimateSize(update.patch);
      if (worker.isInline(patchBytes)) {
        applyResult(
            update, head, PatchResult.compute(head, null, update.patch, update.version, encoder));
      } else {
        worker.run(
            patchBytes,
            () -> computeOffLoop(update, head, null),
            computed -> compareAndApply(update, computed));
      }
    }
  }

  private void applyResult(Update update, Head head, PatchResult result) {
    ByteKey key = update.key;
    switch (result) {
      case PatchResult.Present present -> {
        writeRecords(key, present);
        finishUpdate(update, head, present.head());
      }
      case PatchResult.Absent _ -> {
        deleteRecords(key, head, update.version);
        finishUpdate(update, head, Head.ABSENT);
      }
      case PatchResult.NeedsBody _ ->
          reader.<PatchResult>processBody(
              key,
              bodyHead -> body -> computeOffLoop(update, bodyHead, body),
              computed -> compareAndApply(update, computed));
      case PatchResult.Invalid _ -> update.callback.accept(INVALID_PATCH);
    }
  }

  private static PatchResult computeOffLoop(Update update, Head head, @Nullable JsonTree body) {
    return PatchResult.compute(head, body, update.patch, update.version, new MessageEncoder());
  }

  private void writeRecords(ByteKey key, PatchResult.Present result) {
    byte[] bodyBytes = result.bodyBytes();
    if (bodyBytes != null && result.isSuffix()) {
      records.append(toRecordKey(BODY_KEYSPACE, key), bodyBytes);
    } else if (bodyBytes != null) {
      records.put(toRecordKey(BODY_KEYSPACE, key), bodyBytes);
    }
    records.put(toRecordKey(HEAD_KEYSPACE, key), encoder.encode(result.head()));
    reader.onHeadWritten();
  }

  private void deleteRecords(ByteKey key, Head head, long version) {
    absentVersions.raise(key, version);
    if (head.outline().exists()) {
      records.delete(toRecordKey(HEAD_KEYSPACE, key));
      records.delete(toRecordKey(BODY_KEYSPACE, key));
      reader.onHeadWritten();
    }
  }

  /** Replaces the attachment, and reports the new version once it is durable. */
  private void finishUpdate(Update update, Head oldHead, Head newHead) {
    long version = update.version;
    ByteKey key = update.key;
    LongConsumer callback = update.callback;
    if (update.attachment.length > 0) {
      Attachment attachment = new Attachment(version, update.attachment);
      attachments.put(key, new Attached(version, update.attachment, newHead));
      records.putTransient(toRecordKey(ATTACHMENT_KEYSPACE, key), encoder.encode(attachment));
    } else if (attachments.remove(key) != null) {
      records.deleteTransient(toRecordKey(ATTACHMENT_KEYSPACE, key));
    } else if (!oldHead.outline().exists() && !newHead.outline().exists()) {
      // Nothing was written, so durability alone would not show that the comparison was current.
      records.confirmLeadership(() -> callback.accept(version));
      return;
    }
    records.whenDurable(() -> callback.accept(version));
  }

  @Override
  public void scanKeys(
      ByteKey fromKey, KeyFilter filter, int limit, Consumer<List<ByteKey>> callback) {
    if (filter == KeyFilter.WITH_ATTACHMENT) {
      callback.accept(listAttachedKeys(fromKey, limit));
      return;
    }
    scanRecords(
        HEAD_KEYSPACE,
        fromKey,
        limit,
        page ->
            callback.accept(
                page.stream().map(entry -> DocumentFormat.toDocumentKey(entry.key())).toList()));
  }

  private List<ByteKey> listAttachedKeys(ByteKey fromKey, int limit) {
    NavigableSet<ByteKey> lowestKeys = new TreeSet<>();
    for (ByteKey key : attachments.keySet()) {
      if (key.compareTo(fromKey) >= 0 && lowestKeys.add(key) && lowestKeys.size() > limit) {
        lowestKeys.removeLast();
      }
    }
    return List.copyOf(lowestKeys);
  }

  @Override
  public boolean isCongested() {
    return records.isCongested();
  }

  private void scanRecords(
      byte keyspace, ByteKey fromKey, int limit, Consumer<List<ReplicatedStore.Entry>> callback) {
    byte[] toKey = {(byte) (keyspace + 1)};
    records.scan(toRecordKey(keyspace, fromKey), toKey, limit, SCAN_PAGE_BYTES, callback);
  }

  private Document toDocument(ByteKey key, Head head) {
    Attached attached = attachments.get(key);
    return new Document(
        getVersion(key, head, attached),
        attached == null ? NO_ATTACHMENT : attached.attachment,
        head.outline(),
        null);
  }

  private long getVersion(ByteKey key, Head head, @Nullable Attached attached) {
    if (attached != null) {
      return attached.version;
    }
    return head.outline().exists() ? head.version() : absentVersions.get(key);
  }
}
