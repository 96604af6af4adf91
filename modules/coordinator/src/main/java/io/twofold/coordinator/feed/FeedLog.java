package io.twofold.coordinator.feed;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.coordinator.outcome.Retention;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.TransactionError;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Feature;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.Message;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator shard's part of the feed. An entry is written atomically with its decision.
 *
 * <p>A stamp is a hybrid logical clock value: Unix milliseconds, then a counter. The entries of one
 * Raft entry form a chunk, whose key is its last stamp.
 */
public final class FeedLog {
  public static final TransactionError OVERSIZE_WRITES =
      new TransactionError(
          ErrorCode.TOO_LARGE,
          "while the change feed is enabled, a transaction's writes may have "
              + Limits.MAX_FEED_TRANSACTION_BYTES
              + " bytes");

  private static final byte[] STATE_KEY = {CoordinatorKeys.FEED_STATE};
  private static final byte[] EPOCHS_KEY = {CoordinatorKeys.FEED_STATE, 1};
  private static final int FORMAT_VERSION = 3;

  /** The epochs are under {@link #EPOCHS_KEY}, which is written only when they change. */
  private static final int SEPARATE_EPOCHS_FORMAT_VERSION = 4;

  private static final InternalLimit MAX_INLINE_EPOCH_COUNT =
      new InternalLimit("feed_inline_epoch_count", 64, 1);
  private static final int COUNTER_BITS = 16;
  private static final InternalLimit CHUNK_BYTES =
      new InternalLimit("feed_chunk_bytes", 32 << 10, 64);
  private static final int TICK_MS = 250;
  private static final long MAX_ADVANCE_INTERVAL_MS = 10_000;
  private static final long MAX_DELETE_INTERVAL_MS = 600_000;

  /** Bounds the effect of a wrong wall clock, which every later stamp would inherit. */
  private static final int MAX_CLOCK_OFFSET_MS = 2_000;

  private static final Retention.Policy NO_EXPIRY =
      new Retention.Policy() {
        @Override
        public long getTimeMs() {
          return 0;
        }

        @Override
        public long getRetentionMs() {
          return Long.MAX_VALUE;
        }
      };

  private final ReplicatedStore store;
  private final EventLoop loop;
  private final Supplier<Catalog> localCatalog;
  private final Retention.Policy policy;
  private final FeedAgeIndex ageIndex;
  private ByteWriter chunk = new ByteWriter();
  private boolean isWritePending;

  /** A catalog version that has {@link #feedId}. */
  private long catalogVersion;

  private long feedId = Catalog.NO_FEED;
  private long startStamp;
  private long deletedStamp;
  private long watermark;
  private long newestStamp;
  private FeedEpochs epochs = FeedEpochs.INITIAL;

  /** The value that this leader has written under {@link #EPOCHS_KEY}. */
  private @Nullable FeedEpochs separateEpochs;

  /** The catalog version of the last schema change that this shard has appended. */
  private long lastChangeVersion;

  private long clusterTimeMs;
  private long deletedAtMs;
  private long advancedAtMs;

  /**
   * Advances by the monotonic time of each leader while the shard has entries, so never faster than
   * real time. Its origin is arbitrary.
   */
  private long retentionClockMs;

  public FeedLog(ReplicatedStore store, Supplier<Catalog> localCatalog, Retention.Policy policy) {
    this.store = store;
    this.loop = store.loop();
    this.localCatalog = localCatalog;
    this.policy = policy;
    this.ageIndex = new FeedAgeIndex(store);
    this.deletedAtMs = loop.nowMs() - MAX_DELETE_INTERVAL_MS;
    store.excludeFromCache(CoordinatorKeys.FEED_ENTRIES);
  }

  public void load(Runnable onLoaded) {
    loadState(
        () -> {
          if (isEnabled()) {
            beginEpoch();
          }
          advancedAtMs = loop.nowMs();
          onTick();
          loop.scheduleRepeating(TICK_MS, this::onTick);
          onLoaded.run();
        });
  }

  private void loadState(Runnable onLoaded) {
    store.get(
        STATE_KEY,
        value -> {
          if (value != null) {
            decodeState(new ByteReader(value));
          }
          if (value == null || value[0] != SEPARATE_EPOCHS_FORMAT_VERSION) {
            onLoaded.run();
            return;
          }
          store.get(
              EPOCHS_KEY,
              stored -> {
                epochs = FeedEpochs.decode(new ByteReader(requireNonNull(stored)));
                onLoaded.run();
              });
        });
  }

  /**
   * Empties the log of a shard that was split from another. It keeps the watermark, up to which its
   * epoch is 0, so that the digests of existing cursors still match (R68).
   */
  public static void deleteInheritedEntries(ReplicatedStore store, Runnable onWritten) {
    store.get(
        STATE_KEY,
        value -> {
          if (value != null) {
            FeedLog log = new FeedLog(store, () -> Catalog.EMPTY, NO_EXPIRY);
            log.decodeState(new ByteReader(value));
            log.deleteAllEntries();
            log.deletedStamp = 0;
            log.newestStamp = 0;
            log.epochs = FeedEpochs.INITIAL;
            log.storeState();
          }
          onWritten.run();
        });
  }

  public boolean isEnabled() {
    return feedId != Catalog.NO_FEED;
  }

  public FeedState getState() {
    long floor = Math.max(Math.max(startStamp, deletedStamp), epochs.getFloor());
    return new FeedState(feedId, startStamp == 0 ? 0 : floor, watermark, epochs);
  }

  /** Learns that a catalog version has no feed, and returns whether its writes may commit. */
  public boolean admitsUnrecordedWrites(long boundVersion) {
    adoptFeed(boundVersion, Catalog.NO_FEED);
    return !isEnabled();
  }

  /** Appends a transaction, in the loop callback that logs its commit, and returns its stamp. */
  public long append(
      long participantStamp, String id, long commitTimeMs, long boundVersion, byte[] writes) {
    Invariants.check(isEnabled() && writes.length > 0, "a feed entry has its writes");
    long timeMs =
        clusterTimeMs == 0
            ? commitTimeMs
            : Math.clamp(
                commitTimeMs,
                clusterTimeMs - MAX_CLOCK_OFFSET_MS,
                clusterTimeMs + MAX_CLOCK_OFFSET_MS);
    watermark = Math.max(timeMs << COUNTER_BITS, Math.max(watermark, participantStamp) + 1);
    if (chunk.size() + writes.length > loop.getLimit(CHUNK_BYTES)) {
      writeChunk();
    }
    newestStamp = watermark;
    new FeedEntry(newestStamp, id, commitTimeMs, boundVersion, writes).encode(chunk);
    scheduleWrite();
    return newestStamp;
  }

  /** Promises that later entries get stamps above {@code stamp}, once this write is durable. */
  public void raiseWatermark(long stamp) {
    if (stamp > watermark) {
      watermark = stamp;
      scheduleWrite();
    }
  }

  /** Calls {@code responder} with the answer to {@code call}. */
  public void handleCall(FeedCall call, Consumer<Message> responder) {
    switch (call) {
      case FeedCall.Sync sync -> {
        adoptFeed(sync.catalogVersion(), sync.feedId());
        respondWithState(responder);
      }
      case FeedCall.Start start -> {
        raiseWatermark(start.stamp());
        if (start.feedId() == feedId && startStamp == 0) {
          startStamp = start.stamp();
          scheduleWrite();
        }
        respondWithState(responder);
      }
      case FeedCall.AppendChanges changes -> {
        appendChanges(changes);
        respondWithState(responder);
      }
      case FeedCall.Raise raise -> {
        raiseWatermark(raise.stamp());
        respondWithState(responder);
      }
      case FeedCall.Read read -> {
        // The scan waits until the watermark and all entries below it are durable.
        raiseWatermark(read.lastStamp());
        long scannedStamp = newestStamp;
        store.scan(
            encodeKey(read.afterStamp() + 1),
            encodeKey(Long.MAX_VALUE),
            read.maxCount(),
            read.maxBytes(),
            chunks -> responder.accept(ShardPage.create(getState(), read, chunks, scannedStamp)));
      }
    }
  }

  private void appendChanges(FeedCall.AppendChanges call) {
    for (FeedCall.Change change : call.changes()) {
      if (call.feedId() == feedId && change.version() > lastChangeVersion) {
        lastChangeVersion = change.version();
        long timeMs = Math.max(0, loop.wallClockMs());
        append(
            call.stamp(), FeedEntry.SCHEMA_CHANGE_ID, timeMs, change.version(), change.content());
      }
    }
  }

  /** The epoch is logged with the next watermark, before which it covers no stamp. */
  private void beginEpoch() {
    epochs =
        epochs.withEpoch(
            loop.random().nextLong(), watermark, getState().floor(), loop.getClusterVersion());
  }

  private void respondWithState(Consumer<Message> responder) {
    FeedState state = getState();
    store.confirmLeadership(() -> responder.accept(state));
  }

  private void adoptFeed(long version, long newFeedId) {
    if (version > catalogVersion && newFeedId != feedId) {
      if (isEnabled()) {
        deleteAllEntries();
      }
      catalogVersion = version;
      feedId = newFeedId;
      startStamp = 0;
      newestStamp = 0;
      epochs = FeedEpochs.INITIAL;
      beginEpoch();
      scheduleWrite();
    }
  }

  private void deleteAllEntries() {
    chunk.truncate(0);
    store.deleteRange(encodeKey(0), encodeKey(newestStamp + 1));
    ageIndex.deleteSamplesUpTo(retentionClockMs);
  }

  private void onTick() {
    Catalog catalog = localCatalog.get();
    adoptFeed(catalog.version(), catalog.feedId());
    clusterTimeMs = policy.getTimeMs();
    advanceRetentionClock();
    long intervalMs = Math.min(policy.getRetentionMs() / 8, MAX_DELETE_INTERVAL_MS);
    if (isEnabled() && loop.nowMs() - deletedAtMs >= intervalMs) {
      deletedAtMs = loop.nowMs();
      long cutoffMs = retentionClockMs - policy.getRetentionMs();
      if (cutoffMs >= 0) {
        ageIndex.findStamp(cutoffMs, stamp -> deleteChunksBelow(stamp, cutoffMs));
      }
    }
  }

  /** Its interval is short, since a new leader cannot count the time since the last advance. */
  private void advanceRetentionClock() {
    long elapsedMs = loop.nowMs() - advancedAtMs;
    if (elapsedMs < Math.min(policy.getRetentionMs() / 64, MAX_ADVANCE_INTERVAL_MS)) {
      return;
    }
    advancedAtMs += elapsedMs;
    if (newestStamp > deletedStamp) {
      retentionClockMs += elapsedMs;
      ageIndex.addSample(retentionClockMs, newestStamp);
      scheduleWrite();
    }
  }

  /** The floor rises only to the last deleted entry, so a cursor that missed none stays valid. */
  private void deleteChunksBelow(long stamp, long cutoffMs) {
    long scannedFeedId = feedId;
    store.scanReverse(
        encodeKey(0),
        encodeKey(stamp + 1),
        1,
        1,
        chunks -> {
          if (!chunks.isEmpty() && feedId == scannedFeedId) {
            long lastStamp = new ByteReader(chunks.getFirst().key(), 1, Long.BYTES).readLong();
            store.deleteRange(encodeKey(0), encodeKey(lastStamp + 1));
            ageIndex.deleteSamplesUpTo(cutoffMs);
            deletedStamp = Math.max(deletedStamp, lastStamp);
            scheduleWrite();
          }
        });
  }

  private void scheduleWrite() {
    if (!isWritePending) {
      isWritePending = true;
      store.writeAtBatchEnd(
          () -> {
            isWritePending = false;
            writeChunk();
            storeState();
          });
    }
  }

  private void writeChunk() {
    if (chunk.size() > 0) {
      store.put(encodeKey(newestStamp), chunk.toByteArray());
      if (chunk.size() > 2 * loop.getLimit(CHUNK_BYTES)) {
        chunk = new ByteWriter();
      }
      chunk.truncate(0);
    }
  }

  private void storeState() {
    boolean isSeparate =
        epochs.epochs().size() > loop.getLimit(MAX_INLINE_EPOCH_COUNT)
            && Feature.SEPARATE_FEED_EPOCHS.isEnabledAt(loop.getClusterVersion());
    if (isSeparate && !epochs.equals(separateEpochs)) {
      separateEpochs = epochs;
      store.put(EPOCHS_KEY, epochs.toBytes());
    }
    store.put(STATE_KEY, encodeState(isSeparate));
  }

  private byte[] encodeState(boolean omitsEpochs) {
    return new ByteWriter()
        .writeByte(omitsEpochs ? SEPARATE_EPOCHS_FORMAT_VERSION : FORMAT_VERSION)
        .writeVarint(catalogVersion)
        .writeLong(feedId)
        .writeLong(startStamp)
        .writeLong(deletedStamp)
        .writeLong(watermark)
        .writeLong(newestStamp)
        .writeVarint(lastChangeVersion)
        .writeVarint(retentionClockMs)
        .writeRaw(omitsEpochs ? new byte[0] : epochs.toBytes())
        .toByteArray();
  }

  /** Formats 1 and 2 have no age samples, so the first new sample covers all of their entries. */
  private void decodeState(ByteReader reader) {
    int version = reader.readByte();
    if (version < 1 || version > SEPARATE_EPOCHS_FORMAT_VERSION) {
      throw new DecodingException(
          "the feed has format version "
              + version
              + ", expected 1 to "
              + SEPARATE_EPOCHS_FORMAT_VERSION);
    }
    catalogVersion = reader.readVarint();
    feedId = reader.readLong();
    startStamp = reader.readLong();
    deletedStamp = reader.readLong();
    watermark = reader.readLong();
    newestStamp = reader.readLong();
    if (version > 1) {
      lastChangeVersion = reader.readVarint();
      retentionClockMs = reader.readVarint();
      epochs = version == SEPARATE_EPOCHS_FORMAT_VERSION ? epochs : FeedEpochs.decode(reader);
    }
  }

  private static byte[] encodeKey(long stamp) {
    return new ByteWriter(1 + Long.BYTES)
        .writeByte(CoordinatorKeys.FEED_ENTRIES)
        .writeLong(stamp)
        .toByteArray();
  }
}
