package io.twofold.document.store;

import static io.twofold.document.store.DocumentFormat.ATTACHMENT_KEYSPACE;
import static io.twofold.document.store.DocumentFormat.BODY_KEYSPACE;
import static io.twofold.document.store.DocumentFormat.HEAD_KEYSPACE;
import static io.twofold.document.store.DocumentFormat.toRecordKey;
import static java.util.Objects.requireNonNull;

import io.twofold.document.json.Draft;
import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.JsonTree;
import io.twofold.document.json.PathCache;
import io.twofold.document.store.DocumentFormat.Attachment;
import io.twofold.document.store.DocumentFormat.Head;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteKey;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The document store on a shard's leader. See {@link DocumentFormat} for its records.
 *
 * <p>A deleted document leaves no record. To keep its version from repeating (R7), the keys without
 * any record share {@link #absentVersions}, which each deletion raises. That array is not stored,
 * since the next instance starts above all of it, in a new epoch.
 */
public final class ReplicatedDocumentStore implements DocumentStore {
  private static final int ABSENT_VERSION_BUCKETS = 1 << 13;

  /** Sparse, because each other key in a bucket costs a cache miss. */
  private static final float ATTACHMENTS_LOAD_FACTOR = 0.25f;

  private static final int SCAN_PAGE_RECORDS = 4096;
  private static final int SCAN_PAGE_BYTES = 4 << 20;

  /** The work to replay an edit other than an append, as a number of bytes read. */
  private static final int EDIT_REPLAY_COST = 256;

  /** Below this patch cost, an append never reads the body only to rewrite its record. */
  private static final int MIN_FORCED_REWRITE_COST = 1 << 20;

  private final ReplicatedStore records;
  private final long firstVersion;
  private final long[] absentVersions = new long[ABSENT_VERSION_BUCKETS];
  private final Map<ByteKey, Attached> attachments = new HashMap<>(16, ATTACHMENTS_LOAD_FACTOR);
  private final MessageEncoder encoder = new MessageEncoder();
  private final PathCache paths = new PathCache();

  /** The key of the last head that was read, unless any head was written since. */
  private @Nullable ByteKey recentKey;

  /** Saves the lookup of a CAS that follows its get at once. */
  private Head recentHead = Head.ABSENT;

  /**
   * A document that has an attachment, and so will soon be written again.
   *
   * @param version the attachment's
   * @param head saves that write a lookup, unless the attachment was loaded at the start
   */
  private record Attached(long version, byte[] attachment, @Nullable Head head) {}

  private ReplicatedDocumentStore(ReplicatedStore records, long epoch) {
    this.records = records;
    this.firstVersion = Versions.getFirstVersion(epoch);
    Arrays.fill(absentVersions, firstVersion);
  }

  /** Claims a new epoch and loads the attachments, then passes the store to {@code callback}. */
  public static void open(ReplicatedStore records, Consumer<DocumentStore> callback) {
    records.get(
        DocumentFormat.EPOCH_KEY,
        previous -> {
          long epoch = DocumentFormat.decodeEpoch(previous) + 1;
          records.put(DocumentFormat.EPOCH_KEY, DocumentFormat.encodeEpoch(epoch));
          ReplicatedDocumentStore store = new ReplicatedDocumentStore(records, epoch);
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
      readHead(key, head -> deliver.accept(toDocument(key, head, null)));
    } else {
      readBody(key, (head, body) -> deliver.accept(toDocument(key, head, body.read(projection))));
    }
  }

  @Override
  public void compareAndSet(
      ByteKey key,
      long expectedVersion,
      List<Edit> patch,
      byte[] attachment,
      LongConsumer callback) {
    Update update = new Update(key, expectedVersion, patch, attachment, callback);
    Attached attached = attachments.get(key);
    if (attached != null && attached.head != null) {
      applyUpdate(update, attached.head, null);
    } else {
      readHead(key, head -> applyUpdate(update, head, null));
    }
  }

  private record Update(
      ByteKey key,
      long expectedVersion,
      List<Edit> patch,
      byte[] attachment,
      LongConsumer callback) {}

  /** Compares and writes in one loop callback. Starts over with the body if the patch needs it. */
  private void applyUpdate(Update update, Head head, @Nullable JsonTree body) {
    ByteKey key = update.key;
    if (getVersion(key, head, attachments.get(key)) != update.expectedVersion) {
      update.callback.accept(CONFLICT);
      return;
    }
    long version = Math.max(update.expectedVersion, firstVersion) + 1;
    if (update.patch.isEmpty() && update.attachment.length > 0) {
      finishUpdate(update, head, head, version);
      return;
    }
    Draft draft = new Draft(head.outline());
    if (body != null) {
      draft.loadBody(body);
    }
    boolean isApplied;
    try {
      isApplied = tryApplyPatch(draft, update.patch);
    } catch (EditException e) {
      update.callback.accept(INVALID_PATCH);
      return;
    }
    boolean needsRewrite =
        head.patchCost() > Math.max(MIN_FORCED_REWRITE_COST, head.outline().size());
    if (isApplied && (draft.hasBody() || !needsRewrite)) {
      finishUpdate(update, head, writeDraft(key, head, draft, version), version);
    } else {
      readBody(key, (newHead, newBody) -> applyUpdate(update, newHead, newBody));
    }
  }

  /** Replaces the attachment, and reports the new version once it is durable. */
  private void finishUpdate(Update update, Head oldHead, Head newHead, long version) {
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

  private static boolean tryApplyPatch(Draft draft, List<Edit> patch) {
    for (Edit edit : patch) {
      if (!draft.tryApply(edit)) {
        return false;
      }
    }
    return true;
  }

  private Head writeDraft(ByteKey key, Head head, Draft draft, long version) {
    recentKey = null;
    if (draft.exists()) {
      Head newHead =
          draft.getEdits().isEmpty()
              ? new Head(version, head.patchCost(), head.endsWithAppend(), head.outline())
              : writeBody(toRecordKey(BODY_KEYSPACE, key), head, draft, version);
      records.put(toRecordKey(HEAD_KEYSPACE, key), encoder.encode(newHead));
      return newHead;
    }
    int bucket = getBucket(key);
    absentVersions[bucket] = Math.max(absentVersions[bucket], version);
    if (head.outline().exists()) {
      records.delete(toRecordKey(HEAD_KEYSPACE, key));
      records.delete(toRecordKey(BODY_KEYSPACE, key));
    }
    return Head.ABSENT;
  }

  /** Appends the draft's edits to the body record, or rewrites it once edits outweigh the body. */
  private Head writeBody(byte[] recordKey, Head head, Draft draft, long version) {
    List<Edit> edits = draft.getEdits();
    boolean isNewBody = !head.outline().exists() || edits.getFirst().discardsBody();
    String lastAppendPath = isNewBody ? null : head.getLastAppendPath();
    long patchCost = (isNewBody ? 0 : head.patchCost()) + computePatchCost(edits, lastAppendPath);
    if (patchCost > draft.getSize() / 2 && draft.hasBody()) {
      records.put(recordKey, new Edit.Replace(requireNonNull(draft.read(""))).toBytes());
      return new Head(version, 0, false, draft.getOutline());
    }
    byte[] encoded =
        encoder.encode(writer -> DocumentFormat.encodeEdits(edits, lastAppendPath, writer));
    if (isNewBody) {
      records.put(recordKey, encoded);
    } else {
      records.append(recordKey, encoded);
    }
    return new Head(
        version, (int) patchCost, edits.getLast() instanceof Edit.Append, draft.getOutline());
  }

  /** Returns what stored edits cost a reader beyond the document's own text. */
  private static long computePatchCost(List<Edit> edits, @Nullable String lastAppendPath) {
    long cost = 0;
    String appendPath = lastAppendPath;
    for (Edit edit : edits) {
      cost +=
          switch (edit) {
            case Edit.Assign(String path, byte[] value) ->
                EDIT_REPLAY_COST + path.length() + value.length;
            case Edit.Unset(String path) -> EDIT_REPLAY_COST + path.length();
            // A repeated path is not stored again.
            case Edit.Append append ->
                append.path().equals(appendPath) ? 0 : append.path().length();
            case Edit.Replace _, Edit.Delete _ -> 0;
          };
      appendPath = edit instanceof Edit.Append append ? append.path() : null;
    }
    return cost;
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

  private void readHead(ByteKey key, Consumer<Head> callback) {
    if (key.equals(recentKey)) {
      callback.accept(recentHead);
      return;
    }
    records.get(
        toRecordKey(HEAD_KEYSPACE, key),
        bytes -> {
          recentHead = Head.decode(bytes, paths);
          recentKey = key;
          callback.accept(recentHead);
        });
  }

  /**
   * Reads the current head and body. Either read may wait for the disk while writes go on, so the
   * head is read again after the body.
   */
  private void readBody(ByteKey key, BiConsumer<Head, JsonTree> callback) {
    readHead(
        key,
        head -> {
          if (!head.outline().exists()) {
            callback.accept(head, new JsonTree(null));
            return;
          }
          records.get(
              toRecordKey(BODY_KEYSPACE, key),
              body ->
                  readHead(
                      key,
                      laterHead -> {
                        if (laterHead.version() == head.version()) {
                          callback.accept(head, DocumentFormat.decodeBody(body));
                        } else {
                          readBody(key, callback);
                        }
                      }));
        });
  }

  private Document toDocument(ByteKey key, Head head, byte @Nullable [] value) {
    Attached attached = attachments.get(key);
    return new Document(
        getVersion(key, head, attached),
        attached == null ? NO_ATTACHMENT : attached.attachment,
        head.outline(),
        value);
  }

  private long getVersion(ByteKey key, Head head, @Nullable Attached attached) {
    if (attached != null) {
      return attached.version;
    }
    return head.outline().exists() ? head.version() : absentVersions[getBucket(key)];
  }

  private static int getBucket(ByteKey key) {
    return (key.hashCode() ^ key.hashCode() >>> 16) & (ABSENT_VERSION_BUCKETS - 1);
  }
}
