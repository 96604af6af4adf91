package io.twofold.document.external;

import io.twofold.document.external.DocumentDatabase.ReadResult;
import io.twofold.document.store.CollectionDirectory;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The reads of a {@link DatabaseSession} and its checks for foreign writes: one at a time, so that
 * their reports arrive in order, but during its writes. A read of a record that is written
 * meanwhile counts only if it has the cached version, so the cache never goes back (R141).
 */
final class SessionReader {
  private static final InternalLimit MAX_WORKER_BODY_BYTES =
      new InternalLimit("document_worker_body_bytes", 8 << 20, 1);

  private static final long CHECK_INTERVAL_MS = 500;
  private static final int MIN_UNDEFERRED_KEY_COUNT = 100;
  private static final long READ_PERIOD_MS = 400;
  private static final long SLOW_READ_MS = 500;
  private static final long NO_READ = Long.MAX_VALUE;

  /** Exceeds the interval at which the session schedules its calls. */
  private static final long READ_WINDOW_MS = 40;

  private final EventLoop loop;
  private final DatabaseSession session;
  private final SessionCalls calls;
  private final DocumentDatabase database;
  private final CollectionDirectory collections;
  private final DataProblems problems;
  private final RecordCache cache;
  private final ReadQueue reads;
  private final BatchSizer batchSizer;
  private final ReadQueueLimit queueLimit = new ReadQueueLimit();
  private final Predicate<Integer> isDrained;

  /** The collections in the last result of {@link #checkForeignWrites}. */
  private final Set<Integer> reportedIds = new TreeSet<>();

  /** The keys of each write that has overlapped the running read. */
  private final List<Set<ByteKey>> overlappingBatches = new ArrayList<>();

  /** The keys of the last write that was sent, until it commits or is rejected. */
  private Set<ByteKey> sentKeys = Set.of();

  private long checkCount;

  /** Proves that no later leader had served a transaction at the last check. */
  private boolean hasRaisedFenceSinceCheck;

  private long nextCheckMs = Long.MIN_VALUE;
  private long readStartMs = NO_READ;
  private long workerBodyBytes;
  private boolean isReadScheduled;
  private boolean isCalling;

  /** Set after a discarded result, so that a record's writes cannot starve its reads. */
  private boolean needsExclusiveRead;

  SessionReader(
      EventLoop loop,
      DatabaseSession session,
      DocumentDatabase database,
      CollectionDirectory collections,
      DataProblems problems,
      Predicate<Integer> isDrained) {
    this.loop = loop;
    this.session = session;
    this.calls = session.calls;
    this.cache = session.cache;
    this.reads = session.reads;
    this.batchSizer =
        new BatchSizer(
            DatabaseSession.MIN_SLOW_BATCH_COUNT, loop.getLimit(DatabaseSession.MAX_BATCH_COUNT));
    this.database = database;
    this.collections = collections;
    this.problems = problems;
    this.isDrained = isDrained;
  }

  /**
   * Returns whether a new request's read would probably outlast the request, and only take time
   * from the flushes.
   */
  boolean hasBacklog() {
    return reads.getKeyCount() > batchSizer.getLimit()
        || queueLimit.isExceededBy(reads.getKeyCount())
        || readStartMs < loop.nowMs() - SLOW_READ_MS;
  }

  void addWorkerBodyBytes(int byteCount) {
    workerBodyBytes += byteCount;
  }

  /** Starts the next call, if there is one. A write that waits makes a check due like a read. */
  void scheduleCall(boolean hasWaitingWrite) {
    if (isCalling) {
      return;
    }
    if (isCheckDue()) {
      // Draining needs a whole write between two checks.
      if ((hasWaitingWrite || hasReads()) && (reportedIds.isEmpty() || !session.isWriting())) {
        checkForeignWrites(session::scheduleCalls);
      }
    } else if (!isReadScheduled && canRead()) {
      isReadScheduled = true;
      loop.runAtIterationEnd(this::sendReads);
    }
  }

  /** Returns whether a write must wait for a call of this reader. */
  boolean blocksWrites() {
    return isCheckDue() || (needsExclusiveRead && hasReads() && !session.hasNewCatalog());
  }

  /** Returns the argument for {@link #onWriteCommitted}. */
  long onWriteSent(Set<ByteKey> keys) {
    sentKeys = keys;
    if (isCalling) {
      overlappingBatches.add(keys);
    }
    return checkCount;
  }

  void onWriteCommitted(long checkCountAtSend) {
    sentKeys = Set.of();
    hasRaisedFenceSinceCheck = checkCountAtSend == checkCount;
  }

  /** The cause may be a foreign write, so a check precedes the next call. */
  void onWriteRejected() {
    sentKeys = Set.of();
    nextCheckMs = Long.MIN_VALUE;
  }

  void onCallsAbandoned() {
    readStartMs = NO_READ;
    isCalling = false;
    needsExclusiveRead = false;
  }

  void checkForeignWrites(Runnable onChecked) {
    Set<Integer> drainedIds =
        hasRaisedFenceSinceCheck
            ? reportedIds.stream().filter(isDrained).collect(Collectors.toSet())
            : Set.of();
    hasRaisedFenceSinceCheck = false;
    reportedIds.clear();
    checkCount++;
    overlappingBatches.clear();
    isCalling = true;
    nextCheckMs = Long.MIN_VALUE;
    calls.await(
        database.findForeignWrites(collections.getCatalog(), drainedIds),
        found -> {
          isCalling = false;
          nextCheckMs = loop.nowMs() + CHECK_INTERVAL_MS;
          reportedIds.addAll(found.stopped().keySet());
          reportedIds.addAll(found.resuming().keySet());
          if (problems.updateForeignWrites(found)) {
            cache.invalidateAll();
          }
          onChecked.run();
        });
  }

  private boolean isCheckDue() {
    return loop.nowMs() >= nextCheckMs;
  }

  private boolean hasReads() {
    return reads.getKeyCount() > 0 && workerBodyBytes <= loop.getLimit(MAX_WORKER_BODY_BYTES);
  }

  private boolean canRead() {
    return hasReads()
        && session.isVerified()
        && !session.hasNewCatalog()
        && !(needsExclusiveRead && session.isWriting())
        && !defersReads();
  }

  /**
   * A call costs as much as dozens of keys in it. So on a saturated database, all shards of a node
   * send their small reads at the start of the same periods, and share calls.
   */
  private boolean defersReads() {
    return session.isDatabaseSaturated()
        && !needsExclusiveRead
        && reads.getKeyCount() < Math.min(MIN_UNDEFERRED_KEY_COUNT, batchSizer.getLimit())
        && Math.floorMod(loop.nowMs(), READ_PERIOD_MS) >= READ_WINDOW_MS
        // The repetition of a failed flush reads first, and its collection waits for it.
        && problems.findAny() == null;
  }

  private void sendReads() {
    isReadScheduled = false;
    List<ByteKey> keys =
        isCalling || !canRead() ? List.of() : reads.selectKeys(batchSizer.getLimit());
    if (keys.isEmpty()) {
      session.scheduleCalls();
      return;
    }
    isCalling = true;
    overlappingBatches.clear();
    overlappingBatches.add(sentKeys);
    long startMs = loop.nowMs();
    readStartMs = startMs;
    long minFence = session.fence.getMin();
    calls.await(
        database.read(session.getAppliedCatalog(), keys, DocumentDatabase.LATEST),
        result -> {
          readStartMs = NO_READ;
          batchSizer.recordSuccess(keys.size(), loop.nowMs() - startMs);
          queueLimit.recordRead(keys.size(), loop.nowMs() - startMs);
          onRead(keys, minFence, result);
        },
        problem -> {
          batchSizer.recordFailure(keys.size(), loop.nowMs() - startMs);
          keys.forEach(key -> problems.recordReadFailure(key, problem));
        });
  }

  private void onRead(List<ByteKey> keys, long minFence, ReadResult result) {
    if (session.fence.findMismatch(result.fence(), minFence, session.fence.getMax()) != null) {
      // A replaced primary may have answered, so only a linearizable read tells.
      session.restart();
      return;
    }
    if (problems.updateForeignWrites(result.foreignWrites())) {
      cache.invalidateAll();
    }
    List<ByteKey> currentKeys = new ArrayList<>(keys);
    boolean hasOutdatedKey =
        currentKeys.removeIf(
            key -> isOverlapped(key) && !hasCachedVersion(key, result.documents().get(key)));
    reads.completeReads(currentKeys, result, session.getLastVersion());
    needsExclusiveRead = hasOutdatedKey;
    isCalling = false;
    session.scheduleCalls();
  }

  private boolean isOverlapped(ByteKey key) {
    for (Set<ByteKey> batch : overlappingBatches) {
      if (batch.contains(key)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasCachedVersion(ByteKey key, @Nullable StoredDocument document) {
    RecordState cached = cache.find(key);
    return cached != null && document != null && document.version() == cached.version();
  }
}
