package io.twofold.replication;

import io.twofold.model.Limits;
import io.twofold.model.ShardId;
import io.twofold.raft.RaftGroup;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Countdown;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.ReadResult;
import io.twofold.storage.KeyRange;
import io.twofold.storage.Page;
import io.twofold.storage.ScanOrder;
import io.twofold.storage.state.LeaderState;
import io.twofold.storage.state.LocalStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ReplicatedStore} of one term. Writes form a batch, which becomes one Raft entry at the
 * end of the first loop iteration in which a caller awaits it. So the writes of a commit share the
 * entry of the next prepare. Batches are numbered from 1 and apply in order.
 */
final class LeaderStore implements ReplicatedStore {
  private static final InternalLimit MAX_UNAPPLIED_BYTES =
      new InternalLimit("unapplied_bytes", 16 << 20, 1 << 10);

  /** So few batches are no backlog, although one large document can exceed the byte limit. */
  private static final int MAX_UNCOUNTED_BATCHES = 2;

  private static final InternalLimit MAX_PENDING_READ_COUNT =
      new InternalLimit("pending_read_count", 8192, 2);

  /**
   * A batch that no caller awaits is proposed after this time, which spans one tick of the
   * gateways, or at this size.
   */
  static final int MAX_DEFERRAL_MS = 12;

  private static final InternalLimit MAX_DEFERRED_BYTES =
      new InternalLimit("deferred_batch_bytes", 16 << 10, 128);

  private final ShardId shard;
  private final long term;
  private final TermEventLoop loop;
  private final RaftGroup raft;
  private final LocalStore localStore;
  private final BooleanSupplier isLogCongested;
  private final Consumer<String> onRepairRequested;
  private final LeaderState state;
  private final DependencyWriter dependencyWriter;
  private final Runnable batchProposer = this::proposeBatchIfDue;
  private final Runnable deferralEnder = this::endDeferral;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final ArrayDeque<Runnable> batchEndWriters = new ArrayDeque<>();
  private final List<Runnable> closeCallbacks = new ArrayList<>();

  /** The newest batch that has a write. */
  private long lastBatchNumber;

  private boolean isBatchOpen;
  private boolean isBatchDue;
  private boolean isProposerScheduled;
  private boolean isDeferralTimerScheduled;

  /** When the open batch is proposed at the latest. */
  private long deferralEndMs;

  private long appliedBatchNumber;
  private long unappliedBytes;
  private BooleanSupplier handoverCheck = () -> true;
  private @Nullable Drainable drainable;
  private BooleanSupplier drainFlusher = () -> true;
  private boolean closed;

  private record Waiter(long batchNumber, Runnable callback) {}

  LeaderStore(
      ShardId shard,
      long term,
      EventLoop loop,
      RaftGroup raft,
      LocalStore localStore,
      BooleanSupplier isLogCongested,
      Consumer<String> onRepairRequested) {
    this.shard = shard;
    this.term = term;
    this.loop = new TermEventLoop(loop);
    this.raft = raft;
    this.localStore = localStore;
    this.isLogCongested = isLogCongested;
    this.onRepairRequested = onRepairRequested;
    this.state = localStore.beginLeadership();
    this.dependencyWriter = new DependencyWriter(state, this.loop);
    dependencyWriter.dependencies.tryRaisePosition(shard.code(), term, 0);
  }

  @Override
  public ShardId shard() {
    return shard;
  }

  @Override
  public long term() {
    return term;
  }

  @Override
  public long getIncarnation(int nodeId) {
    return raft.getIncarnation(nodeId);
  }

  @Override
  public long getAppliedIndex() {
    return raft.getStatus().appliedIndex();
  }

  @Override
  public Dependencies getDependencies() {
    return dependencyWriter.dependencies;
  }

  @Override
  public EventLoop loop() {
    return loop;
  }

  @Override
  public void onClose(Runnable callback) {
    if (!closed) {
      closeCallbacks.add(callback);
    }
  }

  @Override
  public void setHandoverCheck(BooleanSupplier check) {
    handoverCheck = check;
  }

  @Override
  public void setDrainable(Drainable participant) {
    drainable = participant;
  }

  @Override
  public void setDrainFlusher(BooleanSupplier flusher) {
    drainFlusher = flusher;
  }

  boolean tryFlushDatabase() {
    return drainFlusher.getAsBoolean();
  }

  @Nullable Drainable findDrainable() {
    return drainable;
  }

  @Override
  public ShardUsage getUsage() {
    return new ShardUsage(
        localStore.getDatabase().getUsage().sizeBytes(), localStore.getAppliedBytes());
  }

  /** Proposes the open batch, if there is one, at once. */
  void proposeOpenBatch() {
    if (isBatchOpen) {
      proposeBatch();
    }
  }

  boolean prepareHandover() {
    boolean isReady = handoverCheck.getAsBoolean();
    if (isReady) {
      // The successor would keep the locks of deferred commits until they are sent again.
      proposeOpenBatch();
    }
    return isReady;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    put(ByteSlice.of(key), ByteSlice.of(value));
  }

  @Override
  public void put(ByteSlice key, ByteSlice value) {
    if (openBatch()) {
      state.put(key, value);
    }
  }

  @Override
  public void overwrite(ByteSlice key, ByteSlice value, long cacheHint) {
    if (openBatch()) {
      state.overwrite(key, value, cacheHint);
    }
  }

  @Override
  public void delete(byte[] key) {
    if (openBatch()) {
      state.delete(ByteSlice.of(key));
    }
  }

  @Override
  public void append(byte[] key, byte[] suffix) {
    append(ByteSlice.of(key), ByteSlice.of(suffix));
  }

  @Override
  public void append(ByteSlice key, ByteSlice suffix) {
    if (openBatch()) {
      state.append(key, suffix);
    }
  }

  @Override
  public void putTransient(byte[] key, byte[] value) {
    putTransient(ByteSlice.of(key), ByteSlice.of(value));
  }

  @Override
  public void putTransient(ByteSlice key, ByteSlice value) {
    if (openBatch()) {
      state.putTransient(key, value);
    }
  }

  @Override
  public void deleteTransient(byte[] key) {
    if (openBatch()) {
      state.deleteTransient(ByteSlice.of(key));
    }
  }

  @Override
  public void writeAtBatchEnd(Runnable writer) {
    if (openBatch()) {
      batchEndWriters.add(writer);
    }
  }

  @Override
  public void deleteRange(byte[] fromKey, byte[] toKey) {
    KeyRange range = new KeyRange(fromKey, toKey).intersect(KeyRange.USER_KEYS);
    if (!range.isEmpty() && openBatch()) {
      state.deleteRange(range);
    }
  }

  @Override
  public void excludeFromCache(byte keyspace) {
    if (!closed) {
      state.excludeFromCache(keyspace & 0xFF);
    }
  }

  @Override
  public void announceRead(ByteSlice key) {
    if (!closed) {
      state.announceRead(key);
    }
  }

  @Override
  public void announceOverwrite(long cacheHint) {
    if (!closed) {
      state.announceOverwrite(cacheHint);
    }
  }

  @Override
  public long getCacheHint() {
    return state.getCacheHint();
  }

  @Override
  public void preloadAnnounced() {
    if (!closed) {
      state.preloadAnnounced();
    }
  }

  @Override
  public void get(byte[] key, Consumer<byte @Nullable []> callback) {
    if (!closed) {
      state.get(key, callback);
    }
  }

  @Override
  public void getLarge(byte[] key, Consumer<byte @Nullable []> callback) {
    if (!closed) {
      state.getLarge(key, callback);
    }
  }

  @Override
  public ReadResult readFromMemory(ByteSlice key, ByteWriter output) {
    return closed ? ReadResult.UNKNOWN : state.readFromMemory(key, output);
  }

  @Override
  public void scan(
      byte[] fromKey, byte[] toKey, int maxCount, int maxBytes, Consumer<List<Entry>> callback) {
    scanRange(
        new KeyRange(fromKey, toKey),
        ScanOrder.ASCENDING,
        maxCount,
        maxBytes,
        () -> true,
        callback);
  }

  @Override
  public void scanReverse(
      byte[] fromKey, byte[] toKey, int maxCount, int maxBytes, Consumer<List<Entry>> callback) {
    scanRange(
        new KeyRange(fromKey, toKey),
        ScanOrder.DESCENDING,
        maxCount,
        maxBytes,
        () -> true,
        callback);
  }

  @Override
  public void scanIfNeeded(
      ShardView.Query query, BooleanSupplier isNeeded, Consumer<List<Entry>> callback) {
    scanRange(
        new KeyRange(query.fromKey(), query.toKey()),
        query.isReversed() ? ScanOrder.DESCENDING : ScanOrder.ASCENDING,
        query.maxCount(),
        query.maxBytes(),
        isNeeded,
        callback);
  }

  private void scanRange(
      KeyRange range,
      ScanOrder order,
      int maxCount,
      int maxBytes,
      BooleanSupplier isNeeded,
      Consumer<List<Entry>> callback) {
    Consumer<Page> onPage =
        page -> {
          if (!closed) {
            List<Entry> entries = new ArrayList<>(page.getEntries().size());
            page.getEntries().forEach(entry -> entries.add(new Entry(entry.key(), entry.value())));
            callback.accept(entries);
          }
        };
    whenDurable(
        () ->
            localStore.scanIfNeeded(
                range,
                order,
                maxCount,
                maxBytes,
                () -> !closed && isNeeded.getAsBoolean(),
                onPage));
  }

  @Override
  public void whenDurable(Runnable callback) {
    markBatchDue();
    whenDurableDeferred(callback);
  }

  @Override
  public void whenDurableDeferred(Runnable callback) {
    if (closed) {
      return;
    }
    if (appliedBatchNumber == lastBatchNumber && waiters.isEmpty()) {
      callback.run();
    } else {
      waiters.add(new Waiter(lastBatchNumber, callback));
    }
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    if (closed) {
      return;
    }
    if (!isBatchOpen) {
      Runnable onConfirmed = new Countdown(2, callback);
      whenDurable(onConfirmed);
      raft.confirmLeadership(onConfirmed);
    } else {
      // The open batch is sent after this call, so the quorum that commits it confirms the leader.
      whenDurable(callback);
    }
  }

  @Override
  public void confirmTerm(Runnable callback) {
    if (!closed) {
      raft.confirmLeadership(callback);
    }
  }

  @Override
  public ValueCache getCache() {
    return new ValueCache() {
      @Override
      public byte @Nullable [] find(byte[] key) {
        return closed ? null : state.findCached(key);
      }

      @Override
      public void put(byte[] key, byte[] value) {
        if (!closed) {
          state.putCached(key, value);
        }
      }
    };
  }

  @Override
  public ShardView openView() {
    return new LocalView(localStore.openView());
  }

  @Override
  public void requestRepair(String cause) {
    loop.execute(() -> onRepairRequested.accept(cause));
  }

  @Override
  public boolean isCongested() {
    boolean hasBacklog = lastBatchNumber - appliedBatchNumber > MAX_UNCOUNTED_BATCHES;
    return (hasBacklog && unappliedBytes > loop.getLimit(MAX_UNAPPLIED_BYTES))
        || state.getOpenBatchBytes() > Limits.MAX_REQUEST_BYTES
        || state.getPendingReadCount() > loop.getLimit(MAX_PENDING_READ_COUNT)
        || localStore.isCongested()
        || isLogCongested.getAsBoolean();
  }

  /** Encodes the positions in memory, and drops the held messages, whose positions it lacks. */
  byte[] settleDependencies() {
    loop.discardEarlyMessages();
    return getDependencies().toBytes();
  }

  @Override
  public boolean hasWriteBacklog() {
    return unappliedBytes + state.getOpenBatchBytes() > loop.getLimit(MAX_UNAPPLIED_BYTES) / 2;
  }

  /**
   * Signals that the local store has applied this term's next batch, the entry at {@code index}.
   */
  void onBatchApplied(long index, int byteCount) {
    getDependencies().tryRaisePosition(shard.code(), term, index);
    unappliedBytes -= byteCount;
    Invariants.check(unappliedBytes >= 0, "a leader applies only the batches that it proposed");
    appliedBatchNumber++;
    state.onBatchApplied();
    while (!waiters.isEmpty() && waiters.getFirst().batchNumber() <= appliedBatchNumber) {
      waiters.removeFirst().callback().run();
    }
  }

  void close() {
    closed = true;
    waiters.clear();
    localStore.endLeadership();
    closeCallbacks.forEach(Runnable::run);
    loop.close();
  }

  /** Opens a batch for a write. Returns false if the leadership has ended. */
  private boolean openBatch() {
    if (!isBatchOpen && !closed) {
      isBatchOpen = true;
      lastBatchNumber++;
      deferralEndMs = loop.nowMs() + MAX_DEFERRAL_MS;
    }
    scheduleProposer();
    return !closed;
  }

  private void markBatchDue() {
    if (isBatchOpen) {
      isBatchDue = true;
      scheduleProposer();
    }
  }

  private void scheduleProposer() {
    if (!isProposerScheduled && !closed) {
      isProposerScheduled = true;
      loop.runAtIterationEnd(batchProposer);
    }
  }

  private void proposeBatchIfDue() {
    if (isBatchDue || state.getOpenBatchBytes() > loop.getLimit(MAX_DEFERRED_BYTES)) {
      proposeBatch();
      return;
    }
    isProposerScheduled = false;
    if (isBatchOpen && !isDeferralTimerScheduled) {
      isDeferralTimerScheduled = true;
      loop.schedule(Math.max(0, deferralEndMs - loop.nowMs()), deferralEnder);
    }
  }

  private void endDeferral() {
    isDeferralTimerScheduled = false;
    if (loop.nowMs() >= deferralEndMs) {
      markBatchDue();
    } else if (isBatchOpen) {
      scheduleProposer();
    }
  }

  private void proposeBatch() {
    while (!batchEndWriters.isEmpty()) {
      batchEndWriters.remove().run();
    }
    dependencyWriter.writeChanges();
    isBatchOpen = false;
    isBatchDue = false;
    isProposerScheduled = false;
    unappliedBytes += state.getOpenBatchBytes();
    raft.propose(state.closeBatch());
  }
}
