package io.twofold.storage.state;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Invariants;
import io.twofold.storage.Checkpoint;
import io.twofold.storage.DamagedDataException;
import io.twofold.storage.Database;
import io.twofold.storage.KeyRange;
import io.twofold.storage.Page;
import io.twofold.storage.ScanOrder;
import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.Lookup;
import io.twofold.storage.memory.Memtable;
import io.twofold.storage.memory.ReadCache;
import io.twofold.storage.memory.Slice;
import io.twofold.storage.memory.TransientTable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The applied state of one replica: it takes mutation batches, serves reads and makes checkpoints.
 */
public final class LocalStore {
  /** Each deleted range slows every lookup until a checkpoint takes it to the disk. */
  private static final InternalLimit MAX_DELETED_RANGE_COUNT =
      new InternalLimit("deleted_range_count", 64, 1);

  /** Each view freezes a memtable, and each of those slows lookups until the next checkpoint. */
  private static final InternalLimit MAX_FROZEN_COUNT =
      new InternalLimit("frozen_memtable_count", 8, 1);

  /** Above this multiple of the memtable budget, applying pauses. */
  private static final double HARD_LIMIT_FRACTION = 1.5;

  private final Database database;
  private final EventLoop loop;
  private final StorageResources resources;
  private final DiskTasks diskTasks;
  private final KeyFilters filters;
  private final SpaceReclaimer reclaimer;
  private final Counter checkpointCounter;
  private final Counter diskReadCounter;

  private SharedCheckpoint checkpoint;
  private TransientTable transients;
  private final List<byte[]> pendingBatches = new ArrayList<>();
  private int pendingBytes;

  private @Nullable ReadCache cache;
  private @Nullable CacheWarmer warmer;

  /** Everything since {@link #checkpoint}: frozen memtables, if any, and the active one. */
  private MemtableChain memtables;

  private MemtableChain active;

  /** The links before {@link #memtables} that a disk read may still need, oldest first. */
  private final ArrayDeque<MemtableChain> retiredLinks = new ArrayDeque<>();

  private int openViewCount;
  private long appliedBytes;

  /** This store's part of the node's total. */
  private long reportedBytes;

  /** The part of its share that fills the active memtable; random, to spread checkpoints out. */
  private double checkpointFraction;

  /**
   * Reads the newest checkpoint of {@code database}, which the caller closes after {@link #stop}.
   * Blocks.
   *
   * @param onDamaged runs on the loop if a later access finds damaged data. No callback follows it.
   */
  public LocalStore(
      String name,
      Database database,
      EventLoop loop,
      StorageResources resources,
      Consumer<DamagedDataException> onDamaged)
      throws IOException {
    this.database = database;
    this.loop = loop;
    this.resources = resources;
    this.diskTasks = new DiskTasks(name, loop, resources, onDamaged);
    this.filters = new KeyFilters(database, loop, resources, diskTasks);
    this.reclaimer = new SpaceReclaimer(database, loop, diskTasks);
    this.checkpointCounter = resources.getMeters().counter("twofold.storage.checkpoints");
    this.diskReadCounter = resources.getMeters().counter("twofold.storage.disk.reads");
    this.checkpoint = SharedCheckpoint.open(database);
    this.transients = createTransientTable(checkpoint.loadTransientKeys());
    this.memtables = new MemtableChain(createMemtable());
    this.active = memtables;
    this.checkpointFraction = loop.random().nextDouble(0.2, 0.8);
    resources.addStores(1);
  }

  /** Returns the metadata of the newest durable checkpoint, or null if there is none. */
  public byte @Nullable [] getCheckpointMetadata() {
    return checkpoint.getHeader().metadata();
  }

  /**
   * Applies the result of {@link MutationBatch#drain}. It may stay pending, to be applied in bulk.
   */
  public void apply(byte[] batch) {
    pendingBatches.add(batch);
    pendingBytes += BatchCodec.getMutationBytes(batch);
    if (pendingBytes >= loop.getLimit(MutationApplier.MAX_PENDING_BYTES)) {
      flushBatches();
    }
  }

  /**
   * Returns how many of the newest batches are pending. Point reads do not see those, so their
   * caller supplies them as a newer layer. Scans, views and checkpoints include them.
   */
  public int getPendingBatchCount() {
    return pendingBatches.size();
  }

  /** Caches recently read and written values until {@link #disableCache}. For a leader. */
  public ReadCache enableCache() {
    flushBatches();
    filters.enable();
    cache = resources.acquireCache(filters, loop.random().nextLong());
    warmer = new CacheWarmer(cache, loop, resources, this::readPage);
    return cache;
  }

  public void disableCache() {
    if (cache != null) {
      filters.disable();
      requireNonNull(warmer).close();
      resources.releaseCache(cache);
      cache = null;
    }
  }

  /** Frees the disk space of deleted data whenever {@code isSpaceScarce}. Called once. */
  public void startReclaimer(BooleanSupplier isSpaceScarce) {
    reclaimer.start(isSpaceScarce);
  }

  /** Returns whether a checkpoint is due, assuming that none is in progress. */
  public boolean needsCheckpoint() {
    flushBatches();
    return reportedBytes > resources.getMemtableShare() * checkpointFraction
        || reclaimer.isCheckpointRequested()
        || (!memtables.equals(active)
            && memtables.listFrozen().size() > loop.getLimit(MAX_FROZEN_COUNT))
        || active.getMemtable().getDeletedRanges().size() > loop.getLimit(MAX_DELETED_RANGE_COUNT);
  }

  /** Returns whether checkpoints are behind or the disk is full, so new work should be refused. */
  public boolean isCongested() {
    return diskTasks.isDiskFull() || resources.isOverBudget(reportedBytes, 1);
  }

  /** Returns false while checkpoints are so far behind that applying must pause. */
  public boolean canApply() {
    return !resources.isOverBudget(reportedBytes, HARD_LIMIT_FRACTION);
  }

  /** Loads into the CPU cache what lookups of {@code keys} will read first. For a leader. */
  public void preload(List<byte[]> keys) {
    MutationApplier.getInstance().preloadReads(keys, active.getMemtable(), requireNonNull(cache));
  }

  /** Completes {@code lookup} if that needs no disk read, and otherwise leaves it unchanged. */
  public void lookUpInMemory(Lookup lookup) {
    if (cache != null) {
      cache.lookUp(lookup);
    }
    if (!lookup.isComplete()) {
      Lookup applied = new Lookup(lookup.getKey());
      memtables.lookUp(applied);
      if (applied.isComplete() || !mayBeStored(lookup.getKey())) {
        cacheAndComplete(applied, lookup);
      }
    }
  }

  private boolean mayBeStored(Key key) {
    return checkpoint.getHeader().mayContain(key) && filters.mayContain(key);
  }

  /** Reads {@code keys} on a worker. The callback completes its lookups from the result. */
  public void readFromDisk(List<byte[]> keys, Consumer<DiskRead> callback) {
    Checkpoint data = checkpoint.getData();
    diskReadCounter.increment(keys.size());
    diskTasks.read(
        checkpoint,
        () -> data.getAll(keys),
        withLaterWrites(
            (values, laterWrites) ->
                callback.accept(
                    (keyIndex, lookup) -> {
                      Lookup applied = new Lookup(lookup.getKey());
                      laterWrites.lookUp(applied);
                      applied.complete(values.get(keyIndex));
                      recordDiskRead(lookup.getKey(), values.get(keyIndex));
                      cacheAndComplete(applied, lookup);
                    })));
  }

  private void recordDiskRead(Key key, byte @Nullable [] value) {
    if (value == null) {
      filters.onAbsentRead(key.getKeyspace());
    } else {
      requireNonNull(warmer).onValueRead(key, value.length);
    }
  }

  private void cacheAndComplete(Lookup applied, Lookup target) {
    byte[] value = applied.getValue();
    if (cache != null) {
      cache.put(applied.getKey(), value == null ? null : Slice.of(value));
    }
    target.complete(value);
  }

  /** Reads a page of a range, with at least everything that is applied now. Asynchronous. */
  public void scan(
      KeyRange range, ScanOrder order, int maxCount, int maxBytes, Consumer<Page> callback) {
    RangeScan scan = new RangeScan(range, order, maxCount, maxBytes, loop::getLimit);
    flushBatches();
    if (!scan.getRemainingRange().isEmpty() && transients.overlaps(scan.getRemainingRange())) {
      transients.spillTo(active.getMemtable());
    }
    continueScan(scan, callback);
  }

  private void continueScan(RangeScan scan, Consumer<Page> callback) {
    diskTasks.scan(
        checkpoint,
        scan.prepareStep(checkpoint.getData(), memtables.listMemtables()),
        withLaterWrites(
            (step, laterWrites) -> {
              if (scan.finishStep(step, laterWrites.listMemtables())) {
                callback.accept(scan.getPage());
              } else {
                continueScan(scan, callback);
              }
            }));
  }

  private void readPage(
      KeyRange range, int maxCount, int maxBytes, BiConsumer<Page, MemtableChain> callback) {
    Checkpoint data = checkpoint.getData();
    diskTasks.scan(
        checkpoint, () -> data.scan(range, maxCount, maxBytes), withLaterWrites(callback));
  }

  /**
   * Returns the callback of a read of the current checkpoint, which keeps all later writes for it.
   */
  private <T> Consumer<T> withLaterWrites(BiConsumer<T, MemtableChain> callback) {
    MemtableChain laterWrites = memtables;
    laterWrites.addReaders(1);
    return result -> {
      callback.accept(result, laterWrites);
      laterWrites.addReaders(-1);
      releaseRetiredLinks();
    };
  }

  /** Returns the state that is applied now. Its cost does not depend on the amount of data. */
  public StoreView openView() {
    freezeActiveMemtable();
    openViewCount++;
    long startBytes = appliedBytes;
    return new StoreView(
        loop,
        checkpoint.retain(),
        memtables.listFrozen(),
        diskTasks,
        () -> appliedBytes - startBytes,
        () -> openViewCount--);
  }

  /** Makes everything applied so far durable, atomically with {@code metadata}. One at a time. */
  public void writeCheckpoint(byte[] metadata, Runnable onDurable) {
    reclaimer.onCheckpointStarted();
    freezeActiveMemtable();
    MemtableChain laterWrites = active;
    CheckpointTask task =
        new CheckpointTask(
            database,
            resources.getPool(),
            filters,
            checkpoint.getHeader(),
            memtables.listFrozen(),
            metadata,
            transients.getKeyspaces(),
            openViewCount == 0);
    checkpointFraction = loop.random().nextDouble(0.5, 0.8);
    whenCompactionAllows(
        () ->
            diskTasks.writeWithRetry(
                task,
                written -> {
                  switchToCheckpoint(written, laterWrites);
                  checkpointCounter.increment();
                  onDurable.run();
                }));
  }

  private void flushBatches() {
    if (getPendingBatchCount() > 0) {
      MutationApplier.getInstance()
          .applyBatches(pendingBatches, active.getMemtable(), transients, cache);
      appliedBytes += pendingBytes;
      clearPendingBatches();
      reportUsedBytes();
    }
  }

  private void clearPendingBatches() {
    pendingBatches.clear();
    pendingBytes = 0;
  }

  private void freezeActiveMemtable() {
    flushBatches();
    Memtable memtable = active.getMemtable();
    transients.spillTo(memtable);
    if (memtable.getKeyCount() > 0 || !memtable.getDeletedRanges().isEmpty()) {
      active = active.extend(createMemtable());
    }
  }

  private void whenCompactionAllows(Runnable task) {
    diskTasks.writeWithRetry(
        database::isCompactionBehind,
        behind -> {
          if (behind) {
            diskTasks.retryLater(() -> whenCompactionAllows(task));
          } else {
            task.run();
          }
        });
  }

  /** Opens the newest durable checkpoint as a sequence of chunks. */
  public SnapshotReader openSnapshot() {
    return new SnapshotReader(checkpoint.retain(), diskTasks, resources.getSnapshotChunkBytes());
  }

  /** Begins to replace the whole state with the chunks of a {@link SnapshotReader}. */
  public SnapshotInstaller installSnapshot() {
    return new SnapshotInstaller(database, diskTasks, this::replaceState);
  }

  /** Releases the store's memory budget. No callback follows. */
  public void stop() {
    diskTasks.close();
    disableCache();
    transients.release();
    retireLinksBefore(null);
    retiredLinks.forEach(link -> link.getMemtable().release());
    retiredLinks.clear();
    resources.addMemtableBytes(-reportedBytes);
    resources.addStores(-1);
  }

  private void replaceState(SharedCheckpoint installed, List<byte[]> transientKeys) {
    Invariants.check(cache == null, "a leader installs no snapshot");
    clearPendingBatches();
    transients.release();
    transients = createTransientTable(transientKeys);
    active = new MemtableChain(createMemtable());
    switchToCheckpoint(installed, active);
  }

  private void switchToCheckpoint(SharedCheckpoint newest, MemtableChain laterWrites) {
    diskTasks.release(checkpoint);
    checkpoint = newest;
    retireLinksBefore(laterWrites);
    memtables = laterWrites;
    releaseRetiredLinks();
    reportUsedBytes();
  }

  private void retireLinksBefore(@Nullable MemtableChain end) {
    for (MemtableChain link = memtables; link != null && !link.equals(end); link = link.getNext()) {
      retiredLinks.add(link);
    }
  }

  private void releaseRetiredLinks() {
    while (!retiredLinks.isEmpty() && !retiredLinks.getFirst().hasReaders()) {
      retiredLinks.removeFirst().getMemtable().release();
    }
  }

  private Memtable createMemtable() {
    return new Memtable(resources.getPool(), loop.random().nextLong());
  }

  private TransientTable createTransientTable(List<byte[]> storedKeys) {
    TransientTable table = new TransientTable(resources.getPool(), loop.random().nextLong());
    storedKeys.forEach(key -> table.addSpilled(Key.of(key)));
    return table;
  }

  private void reportUsedBytes() {
    long usedBytes = memtables.getUsedBytes();
    if (usedBytes != reportedBytes) {
      resources.addMemtableBytes(usedBytes - reportedBytes);
      reportedBytes = usedBytes;
    }
  }
}
