package io.twofold.document.external;

import static java.util.Objects.requireNonNull;

import io.twofold.document.external.DocumentDatabase.Write;
import io.twofold.document.external.DocumentDatabase.WriteResult;
import io.twofold.document.store.BodyWorker;
import io.twofold.document.store.CollectionDirectory;
import io.twofold.document.store.Versions;
import io.twofold.model.Catalog;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.external.DatabaseHealth;
import io.twofold.replication.external.DatabaseMonitor;
import io.twofold.replication.external.FenceRange;
import io.twofold.replication.external.InheritedFence;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One leader's calls to its database: one batch of writes at a time, beside the calls of its {@link
 * SessionReader}.
 *
 * <p>Each batch of writes is one transaction that also raises the shard's fence in the database. It
 * counts only once the shard's log has the new fence too. That gives three guarantees.
 *
 * <ul>
 *   <li>A database that lacks an acknowledged write has a lower fence than the log, and is not used
 *       unless a {@link ChangeReplayer} repairs it.
 *   <li>A fence contains the term, so a replaced leader writes nothing.
 *   <li>Hence what this leader has read or cached lacks only writes that nobody was told of, and
 *       becomes a linearizable read with the next fence.
 * </ul>
 */
final class DatabaseSession {
  static final InternalLimit MAX_BATCH_COUNT =
      new InternalLimit("document_database_batch_count", 500, 2);
  private static final int MAX_BATCH_BYTES = 4 << 20;
  private static final long HEARTBEAT_INTERVAL_MS = 1_000;
  private static final long CATALOG_POLL_INTERVAL_MS = 25;

  static final int MIN_SLOW_BATCH_COUNT = 50;

  static final long RETRY_DELAY_MS = 100;

  /** How a write or a confirmation ended. */
  enum Outcome {
    DURABLE,
    /** A write may or may not have been applied. Reads before a confirmation prove nothing. */
    UNKNOWN,
    /** A write was not applied, and would not be if it were repeated at once. */
    REJECTED,

    /** As {@link #REJECTED}, but the cause is the content of that document alone. */
    UNSTORABLE
  }

  private record QueuedWrite(Write write, RecordState result, Consumer<Outcome> callback) {
    int countBytes() {
      return write.patch() == null ? 0 : write.patch().requestSize();
    }
  }

  private final ReplicatedStore log;
  private final EventLoop loop;
  private final DocumentDatabase database;
  private final FlushLimiter.Permit permit;
  private final CollectionDirectory collections;
  private final DatabaseHealth health;
  private final DataProblems problems;
  private final IntConsumer onBatchFlushed;
  private final DocumentFenceFormat fenceFormat;
  final FenceRange fence;
  final RetainedChanges retained;
  private final ChangeReplayer replayer;
  final RecordCache cache;
  final SessionCalls calls;
  private final SessionReader reader;
  private final BatchSizer batchSizer;
  final ReadQueue reads;
  private final Deque<QueuedWrite> writes = new ArrayDeque<>();

  /** Writes of unstorable documents. Each is a batch of its own, so that it fails no other. */
  private final Deque<QueuedWrite> retries = new ArrayDeque<>();

  /** Whether the last batch was one of {@link #retries}, which take turns with the others. */
  private boolean hasSentRetry;

  private List<Consumer<Outcome>> confirmations = new ArrayList<>();
  private List<QueuedWrite> sentWrites = List.of();
  private long lastVersion;
  private long snapshotTime = DatabaseView.NOT_READY;
  private long lastWriteMs;

  /** The catalog of the last committed write, which has created its collections. */
  private Catalog appliedCatalog = Catalog.EMPTY;

  /** Whether a batch or a check of the fence is running or scheduled. */
  private boolean isWriting = true;

  private boolean isReplaying;

  /** The keys of the last batch that has timed out, until they are written. */
  private final Set<ByteKey> timedOutKeys = new HashSet<>();

  /** The one of {@link #timedOutKeys} that had most of their bytes, and is written alone next. */
  private @Nullable ByteKey suspectKey;

  /** Whether the next or the running batch may have writes. */
  private boolean hasPermit;

  /** Whether the fence was raised since the start and since the last failure. */
  private boolean isVerified;

  DatabaseSession(
      ReplicatedStore log,
      DocumentDatabase database,
      FlushLimiter.Permit permit,
      ByteBudget.Account account,
      CollectionDirectory collections,
      DatabaseHealth health,
      DataProblems problems,
      Consumer<byte[]> attachmentValidator,
      Predicate<Integer> isDrained,
      IntConsumer onBatchFlushed,
      Supplier<ReplayDeferrals> deferrals,
      BodyWorker worker,
      long replayWindowMs) {
    this.onBatchFlushed = onBatchFlushed;
    this.problems = problems;
    this.log = log;
    this.loop = log.loop();
    this.database = database;
    this.permit = permit;
    log.onClose(permit::release);
    this.collections = collections;
    this.health = health;
    this.batchSizer = new BatchSizer(MIN_SLOW_BATCH_COUNT, 2 * loop.getLimit(MAX_BATCH_COUNT));
    this.fenceFormat = new DocumentFenceFormat(log);
    this.fence = fenceFormat.createRange();
    this.lastVersion = Versions.getFirstVersion(log.term());
    this.cache = new RecordCache(loop, account, log.getCache(), lastVersion);
    this.reads =
        new ReadQueue(loop, collections, problems, cache, attachmentValidator, this::scheduleCalls);
    this.calls = new SessionCalls(loop, health, this::restart);
    this.retained =
        new RetainedChanges(
            log, collections, replayWindowMs, database.getLeaderId(), database::isCreatedEmpty);
    this.replayer = new ChangeReplayer(log, database, this, collections, worker, deferrals);
    this.reader = new SessionReader(loop, this, database, collections, problems, isDrained);
  }

  void start() {
    fenceFormat.recoverRange(fence, () -> retained.recover(this::checkFence));
    loop.scheduleRepeating(CATALOG_POLL_INTERVAL_MS, this::scheduleCalls);
    loop.scheduleRepeating(
        HEARTBEAT_INTERVAL_MS,
        () -> {
          // Writes that wait for a permit will raise the fence, and the database is saturated.
          if (confirmations.isEmpty()
              && !hasQueuedWrites()
              && loop.nowMs() - lastWriteMs >= HEARTBEAT_INTERVAL_MS / 2) {
            confirmReads(_ -> {});
          }
        });
  }

  /** Returns a number above all that this or an earlier leader has issued (R7). */
  long issueVersion() {
    return ++lastVersion;
  }

  /** Reads a record's state, which may be outdated, from the cache or else from the database. */
  void read(ByteKey key, boolean needsBody, Consumer<RecordState> callback) {
    reads.readIfNeeded(key, needsBody, () -> true, callback);
  }

  /** Sends a write, after which the record has the state {@code result}. */
  void write(Write write, RecordState result, Consumer<Outcome> callback) {
    boolean isRetry =
        (write.version() != DocumentDatabase.NO_RECORD && problems.isUnstorable(write.key()))
            || (write.key().equals(suspectKey) && timedOutKeys.contains(suspectKey));
    (isRetry ? retries : writes).add(new QueuedWrite(write, result, callback));
    scheduleCalls();
  }

  /** Makes the state that {@link #read} has just returned linearizable. */
  void confirmReads(Consumer<Outcome> callback) {
    confirmations.add(callback);
    scheduleCalls();
  }

  /** Counts a body that waits for the worker. Reads pause while those exceed their limit. */
  void retainBody(int byteCount) {
    reader.addWorkerBodyBytes(byteCount);
  }

  void releaseBody(int byteCount) {
    reader.addWorkerBodyBytes(-byteCount);
    scheduleCalls();
  }

  boolean hasReadBacklog() {
    return reader.hasBacklog();
  }

  /** Returns whether no write is queued, running or in doubt. */
  boolean areWritesConfirmed() {
    return isVerified && !hasQueuedWrites() && sentWrites.isEmpty();
  }

  private boolean hasQueuedWrites() {
    return !writes.isEmpty() || !retries.isEmpty();
  }

  boolean hasRaisedFence() {
    return snapshotTime != DatabaseView.NOT_READY;
  }

  long getFence() {
    return fence.getMin();
  }

  /** Returns the time of the last fence, at which the database has every acknowledged write. */
  long getSnapshotTime() {
    return snapshotTime;
  }

  /** Precedes the first write, whose fence would hide that the database is ahead of the log. */
  private void checkFence() {
    InheritedFence.loadFrom(
        log,
        inherited -> {
          if (inherited != null && inherited.fence() == fence.getMin()) {
            calls.await(database.inheritFence(inherited), _ -> readFence());
          } else {
            readFence();
          }
        });
  }

  private void readFence() {
    calls.await(
        database.readFence(collections.getCatalog()),
        found -> {
          String mismatch = fence.findMismatch(found);
          if (replayer.tryStartReplay(found)) {
            // A view of this time would have the fence of the log, but only a part of its writes.
            snapshotTime = DatabaseView.NOT_READY;
            abandonQueuedWrites();
          } else if (mismatch == null && retained.findReplay() == null) {
            reader.checkForeignWrites(this::sendWrites);
          } else if (mismatch == null
              && found < requireNonNull(retained.findReplay()).firstFence()) {
            // The latest state is back, and the replay has not written anything.
            retained.advanceReplay(null);
            restart();
          } else {
            fail(requireNonNull(mismatch));
          }
        });
  }

  /** A replay need not restore the versions that they expect. */
  private void abandonQueuedWrites() {
    List<QueuedWrite> abandoned = Stream.concat(writes.stream(), retries.stream()).toList();
    writes.clear();
    retries.clear();
    abandoned.forEach(queued -> queued.callback.accept(Outcome.UNKNOWN));
  }

  void fail(String problem) {
    health.recordFailure(problem);
    restart();
  }

  /** Returns whether a replay has started, and the fence has not been raised after it. */
  boolean isReplaying() {
    return isReplaying;
  }

  void onReplayProgress() {
    isReplaying = true;
    health.recordSuccess();
  }

  boolean isVerified() {
    return isVerified;
  }

  boolean isDatabaseSaturated() {
    return permit.isContended();
  }

  boolean isWriting() {
    return isWriting;
  }

  long getLastVersion() {
    return lastVersion;
  }

  Catalog getAppliedCatalog() {
    return appliedCatalog;
  }

  boolean hasNewCatalog() {
    return collections.getCatalog().version() > appliedCatalog.version();
  }

  void scheduleCalls() {
    if (!isVerified) {
      return;
    }
    boolean hasWaitingWrite =
        !isWriting && (hasQueuedWrites() || !confirmations.isEmpty() || hasNewCatalog());
    if (hasWaitingWrite && !reader.blocksWrites() && tryStartBatch()) {
      isWriting = true;
      int generation = calls.getGeneration();
      loop.runAtIterationEnd(
          () -> {
            if (calls.getGeneration() == generation) {
              sendWrites();
            }
          });
    }
    reader.scheduleCall(hasWaitingWrite);
  }

  /**
   * The fence alone needs no permit. Writes without one wait for a later {@link #scheduleCalls}.
   */
  private boolean tryStartBatch() {
    hasPermit = hasQueuedWrites() && permit.tryAcquire(loop.nowMs());
    return hasPermit || !confirmations.isEmpty() || hasNewCatalog();
  }

  private void releasePermit(boolean hasCommitted) {
    if (hasPermit) {
      permit.recordFlushEnd(loop.nowMs(), hasCommitted);
      permit.release();
      hasPermit = false;
    }
  }

  private void sendWrites() {
    Catalog catalog = collections.getCatalog();
    boolean includesWrites = hasPermit;
    if (includesWrites || catalog.version() > appliedCatalog.version()) {
      // Nodes on an image from before these changes or this catalog must fail their fence check.
      fence.skipReserved();
    }
    int generation = calls.getGeneration();
    fence.issueNext(
        newFence -> {
          if (calls.getGeneration() == generation) {
            sendBatch(catalog, newFence, includesWrites);
          }
        });
  }

  private void sendBatch(Catalog catalog, long newFence, boolean includesWrites) {
    sentWrites = includesWrites ? takeBatch() : List.of();
    int confirmationCount = confirmations.size();
    lastWriteMs = loop.nowMs();
    long checkCount =
        reader.onWriteSent(
            sentWrites.stream().map(queued -> queued.write.key()).collect(Collectors.toSet()));
    long cacheGeneration = cache.getGeneration();
    calls.await(
        database.write(
            catalog,
            sentWrites.stream().map(QueuedWrite::write).toList(),
            fence.getMin(),
            newFence),
        !hasSentRetry || sentWrites.isEmpty(),
        result -> {
          switch (result) {
            case WriteResult.Committed(long time) -> {
              appliedCatalog = catalog;
              reader.onWriteCommitted(checkCount);
              updateCache(cacheGeneration);
              onWritten(newFence, time, confirmationCount);
            }
            case WriteResult.Fenced _ -> restart();
            case WriteResult.Rejected rejection -> onRejected(rejection);
          }
        },
        this::onBatchFailed);
  }

  private void onBatchFailed(String problem) {
    if (sentWrites.isEmpty()) {
      return;
    }
    long durationMs = loop.nowMs() - lastWriteMs;
    boolean isTimeout = durationMs > DatabaseMonitor.SLOW_CALL_MS;
    for (QueuedWrite queued : sentWrites) {
      ByteKey key = queued.write.key();
      boolean isRepeated = timedOutKeys.contains(key) || problems.hasFailedWrite(key);
      if (isTimeout && sentWrites.size() == 1) {
        // A stopped collection would move the leadership, and so end the next attempt.
        problems.recordTimedOutDocument(key, problem, isRepeated, loop.nowMs(), durationMs);
      } else if (!isTimeout || isRepeated) {
        // A batch's first timeout is taken for an overload, which must stop no collection.
        problems.recordWriteFailure(key, problem);
      }
    }
    if (isTimeout) {
      recordTimedOutKeys();
    }
    batchSizer.recordFailure(sentWrites.size(), durationMs);
  }

  private void recordTimedOutKeys() {
    long byteCount = sentWrites.stream().mapToLong(QueuedWrite::countBytes).sum();
    timedOutKeys.clear();
    suspectKey = null;
    for (QueuedWrite queued : sentWrites) {
      timedOutKeys.add(queued.write.key());
      if (sentWrites.size() == 1 || queued.countBytes() > byteCount / 2) {
        suspectKey = queued.write.key();
      }
    }
  }

  /** Sends the batch again without the rejected write. */
  private void onRejected(WriteResult.Rejected rejection) {
    ByteKey key = rejection.write().key();
    if (rejection.isUnstorable()) {
      problems.recordUnstorable(key, rejection.problem());
      // A rejected batch postpones the heartbeat, but does not advance the snapshot time.
      confirmations.add(_ -> {});
    } else {
      problems.recordWriteFailure(key, rejection.problem());
    }
    cache.invalidate(key);
    for (QueuedWrite queued : sentWrites.reversed()) {
      if (queued.write.key().equals(key)) {
        queued.callback.accept(rejection.isUnstorable() ? Outcome.UNSTORABLE : Outcome.REJECTED);
      } else {
        writes.addFirst(queued);
      }
    }
    sentWrites = List.of();
    reader.onWriteRejected();
    releasePermit(false);
    isWriting = false;
    scheduleCalls();
  }

  private List<QueuedWrite> takeBatch() {
    hasSentRetry = !hasSentRetry && !retries.isEmpty();
    Deque<QueuedWrite> queue = hasSentRetry ? retries : writes;
    int maxCount = hasSentRetry ? 1 : Math.min(batchSizer.getLimit(), permit.getMaxRecordCount());
    List<QueuedWrite> batch = new ArrayList<>();
    long byteCount = 0;
    while (!queue.isEmpty() && batch.size() < maxCount) {
      if (problems.hasForeignWrite(queue.element().write.key())) {
        queue.remove().callback.accept(Outcome.REJECTED);
        continue;
      }
      byteCount += queue.element().countBytes();
      if (byteCount > MAX_BATCH_BYTES && !batch.isEmpty()) {
        break;
      }
      batch.add(queue.remove());
    }
    permit.recordBatch(batch.size());
    if (hasSentRetry) {
      // Its duration says nothing about the database, and must not delay the other shards.
      permit.release();
      hasPermit = false;
    }
    return batch;
  }

  /** A foreign write that was reported since {@code generation} may be newer than the batch. */
  private void updateCache(long generation) {
    if (cache.getGeneration() == generation) {
      sentWrites.forEach(
          queued -> cache.put(queued.write.key(), queued.result, queued.write.patch() == null));
    } else {
      sentWrites.forEach(queued -> cache.invalidate(queued.write.key()));
    }
  }

  private void onWritten(long newFence, long commitTime, int confirmationCount) {
    List<QueuedWrite> batch = sentWrites;
    List<Consumer<Outcome>> confirmed = List.copyOf(confirmations.subList(0, confirmationCount));
    confirmations.subList(0, confirmationCount).clear();
    batchSizer.recordSuccess(batch.size(), loop.nowMs() - lastWriteMs);
    releasePermit(true);
    if (!timedOutKeys.isEmpty()) {
      batch.forEach(queued -> timedOutKeys.remove(queued.write.key()));
    }
    sentWrites = List.of();
    snapshotTime = commitTime;
    isVerified = true;
    isReplaying = false;
    retained.recordFence(newFence, appliedCatalog, problems.pollRefusalChange());
    isWriting = false;
    health.recordSuccess();
    scheduleCalls();
    fence.advanceMin(
        newFence,
        () -> {
          batch.forEach(queued -> queued.callback.accept(Outcome.DURABLE));
          if (!batch.isEmpty()) {
            onBatchFlushed.accept(batch.size());
          }
          confirmed.forEach(callback -> callback.accept(Outcome.DURABLE));
        });
  }

  /** Discards all that the fence has not confirmed, and then tries to raise the fence alone. */
  void restart() {
    List<Consumer<Outcome>> failed = confirmations;
    sentWrites.forEach(queued -> failed.add(queued.callback));
    confirmations = new ArrayList<>();
    sentWrites = List.of();
    isVerified = false;
    isWriting = true;
    releasePermit(false);
    permit.release();
    reader.onCallsAbandoned();
    problems.recordRestart();
    cache.invalidateAll();
    calls.abandonAll(() -> loop.schedule(RETRY_DELAY_MS, this::checkFence));
    failed.forEach(callback -> callback.accept(Outcome.UNKNOWN));
  }
}
