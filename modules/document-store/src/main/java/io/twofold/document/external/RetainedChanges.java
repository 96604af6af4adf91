package io.twofold.document.external;

import static java.util.Objects.requireNonNull;

import io.twofold.document.external.ReplayState.Replay;
import io.twofold.document.external.ReplayState.Span;
import io.twofold.document.json.Edit;
import io.twofold.document.store.CollectionDirectory;
import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.Versions;
import io.twofold.model.Catalog;
import io.twofold.model.ShardMap;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Feature;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The changes that a shard has flushed within {@code database_replay_window}, in stored records
 * under a fence at which its database had them. None is kept in memory. Their age is the time for
 * which leaders have served, so neither a wrong clock nor an outage expires them.
 *
 * <p>Documents also arrive or leave without a change: by an attachment, a detachment, a split or an
 * accepted foreign write. No replay starts from a state before one of those.
 */
final class RetainedChanges {
  private static final byte[] STATE_KEY = {DocumentFormat.FENCE_KEYSPACE, 2};

  /** Holds a fence that a recovery has adopted, before which the log may lack changes. */
  static final byte[] ADOPTED_FENCE_KEY = {DocumentFormat.FENCE_KEYSPACE, 3};

  private static final byte[] END_KEY = {DocumentFormat.RETAINED_KEYSPACE + 1};
  private static final int FORMAT_VERSION = 1;
  private static final long TICK_INTERVAL_MS = 1_000;
  private static final int SEGMENTS_PER_WINDOW = 16;
  private static final int MAX_SPAN_COUNT = 256;
  private static final InternalLimit MAX_RECORD_BYTES =
      new InternalLimit("retained_change_record_bytes", 256 << 10, 1);

  /** The edits that gave a record {@code version}, and the write time and size that it got. */
  record FlushedChange(ByteKey key, long version, List<Edit> edits, long writeTimeMs, int size)
      implements Message {
    static FlushedChange decode(ByteReader reader) {
      return new FlushedChange(
          new ByteKey(reader.readBytes()),
          Versions.decode(reader),
          reader.readList(Edit::decode),
          reader.readLong(),
          reader.readVarintAsInt());
    }

    @Override
    public void encode(ByteWriter writer) {
      Versions.encode(version, writer.writeBytes(key.bytes()))
          .writeList(edits, Edit::encode)
          .writeLong(writeTimeMs)
          .writeVarint(size);
    }
  }

  private final ReplicatedStore log;
  private final CollectionDirectory collections;
  private final long windowMs;
  private final long leaderId;
  private final IntPredicate isCreatedEmpty;

  /** Null until a leader retains changes. */
  private @Nullable ReplayState state;

  /** The record that the log's open batch will store. */
  private @Nullable ByteWriter openRecord;

  private long openFence;
  private @Nullable ByteKey lastKey;
  private long lastRecordNumber;
  private long lastTickMs;

  private long signedCatalogVersion = -1;
  private long catalogSignature;

  RetainedChanges(
      ReplicatedStore log,
      CollectionDirectory collections,
      long windowMs,
      long leaderId,
      IntPredicate isCreatedEmpty) {
    this.isCreatedEmpty = isCreatedEmpty;
    this.log = log;
    this.collections = collections;
    this.windowMs = windowMs;
    this.leaderId = leaderId;
    this.lastRecordNumber = Versions.getFirstVersion(log.term());
  }

  void recover(Runnable onRecovered) {
    log.excludeFromCache(DocumentFormat.RETAINED_KEYSPACE);
    log.get(
        STATE_KEY,
        stored -> {
          if (stored == null) {
            onRecovered.run();
            return;
          }
          ReplayState recovered = ReplayState.decode(new ByteReader(stored));
          log.get(
              ADOPTED_FENCE_KEY,
              adopted -> {
                state =
                    adopted == null
                        ? recovered
                        : recovered.withMinFence(new ByteReader(adopted).readLong() + 1);
                onRecovered.run();
              });
        });
  }

  /**
   * Precedes the logging of a fence that the database has acknowledged outside a replay.
   *
   * @param catalog that of the write, whose collections the database has now
   * @param isDisturbed whether a collection has stopped or begun to resume since the last fence
   */
  void recordFence(long fence, Catalog catalog, boolean isDisturbed) {
    if (windowMs == 0
        || (state == null
            && !Feature.DOCUMENT_REPLAY.isEnabledAt(log.loop().getClusterVersion()))) {
      discardAll();
      return;
    }
    ReplayState next =
        state != null
            ? state
            : new ReplayState(
                fence + 1, getCatalogSignature(), catalog.nextId(), List.of(), List.of(), 0, null);
    Span span = next.findSpan(fence);
    if (span == null || span.isReplay() || span.leaderId() != leaderId) {
      next = next.withSpan(new Span(fence, leaderId, false));
    }
    if (next.spans().size() > MAX_SPAN_COUNT) {
      next = next.withMinFence(next.spans().get(1).firstFence());
    }
    if (catalog.nextId() > next.nextId()) {
      isDisturbed |= mayHaveAttachment(catalog, next.nextId());
      next = next.withNextId(catalog.nextId());
    }
    if (isDisturbed || next.catalogSignature() != getCatalogSignature()) {
      // The database gets a catalog's collections only after the fence that carries it.
      next = next.withMinFence(fence + 1).withCatalogSignature(getCatalogSignature());
    }
    logState(next);
  }

  private boolean mayHaveAttachment(Catalog catalog, int minId) {
    return catalog.collections().values().stream()
        .anyMatch(collection -> collection.id() >= minId && !isCreatedEmpty.test(collection.id()));
  }

  private void discardAll() {
    if (state != null) {
      state = null;
      log.delete(STATE_KEY);
      log.deleteRange(encodeKey(0, 0), END_KEY);
    }
  }

  boolean isRetaining() {
    return state != null;
  }

  /** Is atomic with the removal of {@code change} from the unflushed ones. */
  void addChange(long fence, FlushedChange change) {
    // The database may never have held, and may reject, the states between the changes of one
    // flush.
    boolean isSameDocument = change.key.equals(lastKey);
    lastKey = change.key;
    if (openRecord != null
        && (openFence != fence
            || (!isSameDocument && openRecord.size() >= log.loop().getLimit(MAX_RECORD_BYTES)))) {
      storeOpenRecord();
    }
    if (openRecord != null) {
      change.encode(openRecord);
      return;
    }
    openRecord = new ByteWriter().writeByte(FORMAT_VERSION);
    openFence = fence;

    change.encode(openRecord);
    log.writeAtBatchEnd(this::storeOpenRecord);
  }

  private void storeOpenRecord() {
    ByteWriter record = openRecord;
    openRecord = null;
    if (record != null) {
      log.put(encodeKey(openFence, ++lastRecordNumber), record.toByteArray());
    }
  }

  /** Ages the changes, and deletes the expired ones. The shard must be serving at {@code fence}. */
  void advanceTime(long fence) {
    ReplayState current = state;
    long nowMs = log.loop().nowMs();
    if (current == null || nowMs - lastTickMs < TICK_INTERVAL_MS) {
      return;
    }
    lastTickMs = nowMs;
    List<Long> segments = new ArrayList<>(current.segments());
    long ageMs = current.segmentAgeMs() + TICK_INTERVAL_MS;
    if (ageMs >= windowMs / SEGMENTS_PER_WINDOW) {
      ageMs = 0;
      segments.add(fence);
    }
    if (segments.size() > SEGMENTS_PER_WINDOW) {
      long expiredFence = segments.removeFirst();
      log.deleteRange(encodeKey(0, 0), encodeKey(expiredFence + 1, 0));
      current = current.withMinFence(expiredFence);
    }
    logState(current.withSegments(segments, ageMs));
  }

  /** Returns the unfinished replay, or null. */
  @Nullable Replay findReplay() {
    return state == null ? null : state.replay();
  }

  /**
   * Returns the leader that must have written {@code fence}, or null if no replay can start there.
   */
  @Nullable Span findOrigin(long fence) {
    Span span =
        state == null
                || fence < state.minFence()
                || state.catalogSignature() != getCatalogSignature()
            ? null
            : state.findSpan(fence);
    return span == null || span.isReplay() ? null : span;
  }

  /**
   * Logs that the fences from {@code firstFence} on belong to a replay from {@code originFence}.
   */
  void beginReplay(long originFence, long firstFence) {
    ReplayState current = requireNonNull(state);
    ByteKey cursor = new ByteKey(encodeKey(originFence + 1, 0));
    Replay earlier = current.replay();
    if (earlier == null) {
      current =
          current.spans().getLast().isReplay()
              ? current
              : current.withSpan(new Span(firstFence, leaderId, true));
    } else if (earlier.originFence() == originFence && earlier.cursor().equals(cursor)) {
      // The first fence of that attempt may still arrive.
      return;
    }
    logState(current.withReplay(new Replay(originFence, firstFence, cursor)));
  }

  /** Records that the database has the records before {@code cursor}, or all if that is null. */
  void advanceReplay(@Nullable ByteKey cursor) {
    Replay replay = requireNonNull(findReplay());
    logState(
        requireNonNull(state)
            .withReplay(
                cursor == null
                    ? null
                    : new Replay(replay.originFence(), replay.firstFence(), cursor)));
  }

  /** Passes the replay's next flushes, oldest first, and the cursor after them: null at the end. */
  void readPage(BiConsumer<List<List<FlushedChange>>, @Nullable ByteKey> callback) {
    log.scan(
        requireNonNull(findReplay()).cursor().bytes(),
        END_KEY,
        Integer.MAX_VALUE,
        log.loop().getLimit(MAX_RECORD_BYTES),
        records -> {
          List<List<FlushedChange>> flushes = new ArrayList<>();
          for (ReplicatedStore.Entry record : records) {
            List<FlushedChange> changes = new ArrayList<>();
            flushes.add(changes);
            ByteReader reader = new ByteReader(record.value());
            int formatVersion = reader.readByte();
            if (formatVersion != FORMAT_VERSION) {
              throw new DecodingException(
                  "retained changes have format version "
                      + formatVersion
                      + ", expected "
                      + FORMAT_VERSION);
            }
            while (reader.hasRemaining()) {
              changes.add(FlushedChange.decode(reader));
            }
          }
          callback.accept(
              flushes,
              records.isEmpty()
                  ? null
                  : DocumentKeys.getSuccessor(new ByteKey(records.getLast().key())));
        });
  }

  /**
   * Versions only grow, so each split and each start or end of a detachment changes one of these
   * numbers.
   */
  private long getCatalogSignature() {
    Catalog catalog = collections.getCatalog();
    if (catalog.version() != signedCatalogVersion) {
      ShardMap shardMap = catalog.changedShardMap();
      signedCatalogVersion = catalog.version();
      catalogSignature =
          LongStream.of(
                  catalog.detachments().stream()
                      .filter(each -> !each.isTable())
                      .mapToLong(each -> 2 * each.startVersion() + (each.isFinished() ? 1 : 0))
                      .sum(),
                  shardMap == null ? 0 : shardMap.getRangeVersion(log.shard()))
              .reduce(0, (hash, number) -> hash * 0x9E3779B97F4A7C15L + number);
    }
    return catalogSignature;
  }

  private void logState(ReplayState next) {
    if (!next.equals(state)) {
      state = next;
      log.put(STATE_KEY, next.toBytes());
    }
  }

  private static byte[] encodeKey(long fence, long recordNumber) {
    return new ByteWriter(1 + 2 * Long.BYTES)
        .writeByte(DocumentFormat.RETAINED_KEYSPACE)
        .writeLong(fence)
        .writeLong(recordNumber)
        .toByteArray();
  }
}
