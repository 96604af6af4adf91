package io.twofold.document.store;

import io.twofold.document.cold.ColdBody;
import io.twofold.document.cold.ColdPointer;
import io.twofold.document.cold.ColdRead;
import io.twofold.document.cold.ColdSource;
import io.twofold.document.json.Edit;
import io.twofold.document.json.JsonTree;
import io.twofold.document.json.Patch;
import io.twofold.document.json.PathCache;
import io.twofold.document.json.WriteTimes;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Countdown;
import io.twofold.runtime.InternalLimit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Moves one shard's documents to the cold tier and back, during one term. */
public final class ColdHeads {
  private static final byte[] GENERATION_KEY = {DocumentFormat.COLD_KEYSPACE};

  /** The heads that a prefetch reads in one loop iteration. */
  public static final InternalLimit PREFETCH_PAGE_COUNT =
      new InternalLimit("cold_prefetch_document_count", 256, 1);

  /** The shards of one scan share their node's cache. */
  private static final int MAX_PREFETCHED_BYTES = 1 << 20;

  /** A head as a scan has found it. {@code writeTimeMs} is 0 if it has none. */
  public record Summary(
      ByteKey key,
      long version,
      int size,
      long writeTimeMs,
      byte bodyKeyspace,
      @Nullable ColdBody cold) {
    /** Returns the text in a result of {@link #readBodyRecord}, or null if it has another size. */
    public byte @Nullable [] decodeText(byte @Nullable [] record) {
      JsonTree body = DocumentFormat.decodeIntactBody(record, size);
      return body == null ? null : body.read("");
    }
  }

  private final ReplicatedStore records;
  private final DocumentStore documents;
  private final RecordReader reader;
  private final BodyRecords bodies;
  private final Attachments attachments;
  private final StagedWrites stagedWrites;
  private final long firstVersion;
  private final PathCache paths = new PathCache();
  private ColdSource source = ColdSource.NONE;
  private long generation;

  ColdHeads(
      ReplicatedStore records,
      DocumentStore documents,
      RecordReader reader,
      BodyRecords bodies,
      Attachments attachments,
      StagedWrites stagedWrites,
      long firstVersion) {
    this.records = records;
    this.documents = documents;
    this.reader = reader;
    this.bodies = bodies;
    this.attachments = attachments;
    this.stagedWrites = stagedWrites;
    this.firstVersion = firstVersion;
  }

  void recover(Runnable onRecovered) {
    records.get(
        GENERATION_KEY,
        value -> {
          generation = value == null ? 0 : new ByteReader(value).readVarint();
          onRecovered.run();
        });
  }

  public void setSource(ColdSource newSource) {
    source = newSource;
  }

  public CompletableFuture<ColdRead> readRecord(ColdBody body) {
    return source.readRecords(List.of(body.pointer())).getFirst();
  }

  /** Starts to read the bodies of the first cold documents among {@code keys}, in few requests. */
  public void prefetchBodies(List<ByteKey> keys) {
    prefetchPage(keys, MAX_PREFETCHED_BYTES);
  }

  private void prefetchPage(List<ByteKey> keys, long maxBytes) {
    int count = Math.min(keys.size(), records.loop().getLimit(PREFETCH_PAGE_COUNT));
    List<ByteKey> page = keys.subList(0, count);
    Map<ByteKey, ColdPointer> found = new HashMap<>();
    Countdown.runAll(
        page,
        (key, onRead) ->
            reader.readHead(
                key,
                head -> {
                  if (head.cold != null) {
                    found.put(key, head.cold.pointer());
                  }
                  onRead.run();
                }),
        () -> {
          long remainingBytes = startReads(page, found, maxBytes);
          if (remainingBytes > 0 && count < keys.size()) {
            records
                .loop()
                .execute(() -> prefetchPage(keys.subList(count, keys.size()), remainingBytes));
          }
        });
  }

  /** Returns what is left of {@code maxBytes}, which is negative if it has omitted a body. */
  private long startReads(
      List<ByteKey> keys, Map<ByteKey, ColdPointer> pointersByKey, long maxBytes) {
    List<ColdPointer> pointers = new ArrayList<>();
    long remainingBytes = maxBytes;
    for (ByteKey key : keys) {
      ColdPointer pointer = pointersByKey.get(key);
      if (pointer != null && (remainingBytes -= pointer.length()) >= 0) {
        pointers.add(pointer);
      }
    }
    var _ = source.readRecords(pointers);
    return remainingBytes;
  }

  /** Returns the only generation into which documents can move, or 0. */
  public long getGeneration() {
    return generation;
  }

  /** Logs {@code newGeneration} unless the shard has a later one (R276). */
  public void raiseGeneration(long newGeneration) {
    if (newGeneration > generation) {
      generation = newGeneration;
      records.put(GENERATION_KEY, new ByteWriter().writeVarint(generation).toByteArray());
    }
  }

  /** Lists up to {@code limit} heads of one collection. An empty page ends the scan. */
  public void scanHeads(ByteKey fromKey, int limit, Consumer<List<Summary>> callback) {
    records.scan(
        DocumentFormat.toRecordKey(DocumentFormat.HEAD_KEYSPACE, fromKey),
        DocumentFormat.toRecordKey(
            DocumentFormat.HEAD_KEYSPACE, DocumentKeys.getCollectionEnd(fromKey)),
        limit,
        Integer.MAX_VALUE,
        heads -> callback.accept(heads.stream().map(this::decodeSummary).toList()));
  }

  private Summary decodeSummary(ReplicatedStore.Entry entry) {
    Head head = new Head();
    head.decode(new ByteReader(entry.value()), paths);
    return new Summary(
        DocumentFormat.toDocumentKey(entry.key()),
        head.version,
        head.size,
        head.writeTimeMs,
        head.getBodyKeyspace(),
        head.cold);
  }

  /** Reads a record that is that of {@code head} if the document still has its version later. */
  public void readBodyRecord(Summary head, Consumer<byte @Nullable []> callback) {
    records.getLarge(DocumentFormat.toRecordKey(head.bodyKeyspace, head.key), callback);
  }

  /**
   * Replaces a document's body with {@code cold}, which must be uploaded, and passes on whether it
   * did. That needs {@code expectedVersion} (R270), no intent or lock (R271), and the shard's
   * generation (R276). The write is not durable yet.
   */
  public void moveDocument(
      ByteKey key,
      long expectedVersion,
      ColdBody cold,
      Predicate<byte[]> isLocked,
      Consumer<Boolean> callback) {
    reader.readHead(
        key,
        head -> {
          boolean isMovable =
              isUnchanged(key, head, expectedVersion)
                  && !isLocked.test(key.bytes())
                  && cold.getGeneration() == generation;
          if (isMovable) {
            writeColdHead(key, head, cold);
          }
          callback.accept(isMovable);
        });
  }

  private boolean isUnchanged(ByteKey key, Head head, long expectedVersion) {
    return head.exists() && head.version == expectedVersion && attachments.find(key) == null;
  }

  /** The head lists no array, so that even an append needs the body, and so a recall (R272). */
  private void writeColdHead(ByteKey key, Head oldHead, ColdBody cold) {
    Head head = new Head();
    head.version = Math.max(oldHead.version, firstVersion) + 1;
    head.writeTimeMs = oldHead.writeTimeMs;
    head.hasLongId = oldHead.hasLongId;
    head.size = oldHead.size;
    head.cold = cold;
    reader.onHeadWritten();
    records.put(
        DocumentFormat.toRecordKey(DocumentFormat.HEAD_KEYSPACE, key),
        head.encode(new ByteWriter(), paths).toByteArray());
    if (oldHead.cold == null) {
      bodies.replace(key, oldHead, null);
    }
    stagedWrites.onVersionChanged(key);
  }

  /** Returns the patch for {@link #recallDocument}. May run on any thread. */
  public static Patch createRecallPatch(ColdRead.Found read) {
    return Patch.of(List.of(new Edit.Replace(read.decodeText(), WriteTimes.UNCHANGED, false)));
  }

  /**
   * Stores the body of a cold document locally again, if it has {@code expectedVersion} and no
   * intent or lock. The callback is that of {@link DocumentStore#compareAndSet}.
   */
  public void recallDocument(
      ByteKey key,
      long expectedVersion,
      Patch patch,
      Predicate<byte[]> isLocked,
      LongConsumer callback) {
    reader.readHead(
        key,
        head -> {
          if (isUnchanged(key, head, expectedVersion) && !isLocked.test(key.bytes())) {
            documents.compareAndSet(
                key, expectedVersion, patch, DocumentStore.NO_ATTACHMENT, callback);
          } else {
            callback.accept(DocumentStore.CONFLICT);
          }
        });
  }
}
