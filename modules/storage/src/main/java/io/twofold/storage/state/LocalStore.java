package io.twofold.storage.state;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.twofold.runtime.ByteWindow;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Invariants;
import io.twofold.storage.Checkpoint;
import io.twofold.storage.DamagedDataException;
import io.twofold.storage.Database;
import io.twofold.storage.KeyRange;
import io.twofold.storage.Mirror;
import io.twofold.storage.Page;
import io.twofold.storage.ScanOrder;
import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.Lookup;
import io.twofold.storage.memory.Memtable;
import io.twofold.storage.memory.TransientTable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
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

  /** A worker takes pending batches in chunks of this size, which apply in about 0.2 ms. */
  private static final InternalLimit CHUNK_BYTES =
      new InternalLimit("apply_chunk_bytes", 128 << 10, 128);

  private static final InternalLimit MAX_READ_BATCH_BYTES =
      new InternalLimit("disk_read_batch_bytes", 1 << 20, 1);

  /** A scan whose unfinished page exceeds this continues only within {@link #scanShare}. */
  private static final InternalLimit MAX_UNRESERVED_PAGE_BYTES =
      new InternalLimit("unreserved_page_bytes", 16 << 10, 0);

  private static final int MAX_PAGE_RESERVATION_BYTES = 8 << 20;

  /** Above this multiple of the memtable budget, applying pauses. */
  private static final double HARD_LIMIT_FRACTION = 1.5;

  private final Database database;
  private final EventLoop loop;
  private final StorageResources resources;
  private final DiskTasks diskTasks;
  private final ByteWindow.Share scanShare;
  private final KeyFilters filters;
  private final ReadMemory readMemory;
  private final LongAdder deletionCounter = new LongAdder();
  private final SpaceReclaimer reclaimer;
  private final FileSnapshotWriter fileWriter;
  private final Counter checkpointCounter;
  private final Counter diskReadCounter;

  private SharedCheckpoint checkpoint;
  private ActiveTables tables;
  private @Nullable LeaderState leaderState;
  private @Nullable MirrorWriter mirror;
  private Supplier<Predicate<byte[]>> keyFilters = () -> RangeScan.ALL_KEYS;
  private boolean isCheckpointRunning;

  /** Everything since {@link #checkpoint}: frozen memtables, if any, and the active one. */
  private MemtableChain memtables;

  private MemtableChain active;

  /** The links before {@link #memtables} that a disk read may still need, oldest first. */
  private final ArrayDeque<MemtableChain> retiredLinks = new ArrayDeque<>();

  private final List<Runnable> stopHandlers = new ArrayList<>();
  private int openViewCount;
  private boolean isCheckpointRequested;
  private long appliedBytes;

  /** This store's part of the node's total. */
  private long reportedBytes;

  /**
   * The part of its allowance that fills the active memtable; random, to spread checkpoints out.
   */
  private double checkpointFraction;

  /**
   * Reads the newest checkpoint of {@code database}, which the caller closes after {@link #stop}.
   * Blocks.
   *
   * @param onDamaged runs on the loop if a later access finds damaged data, or a database that must
   *     be reopened. No callback follows it.
   */
  public LocalStore(
      String name,
      Database database,
      EventLoop loop,
      StorageResources resources,
      Consumer<IOException> onDamaged)
      throws IOException {
    this.database = database;
    this.loop = loop;
    this.resources = resources;
    this.diskTasks = new DiskTasks(name, loop, resources, onDamaged);
    this.scanShare = resources.openScanShare(task -> loop.execute(() -> diskTasks.runIfOpen(task)));
    this.filters = new KeyFilters(database, loop, resources, diskTasks);
    this.readMemory = new ReadMemory(this, database, loop, resources, filters);
    this.reclaimer = new SpaceReclaimer(database, loop, diskTasks, deletionCounter);
    this.fileWriter = new FileSnapshotWriter(database, resources);
    this.checkpointCounter = resources.getMeters().counter("twofold.storage.checkpoints");
    this.diskReadCounter = resources.getMeters().counter("twofold.storage.disk.reads");
    this.checkpoint = SharedCheckpoint.open(database);
    this.memtables = new MemtableChain(createMemtable());
    this.active = memtables;
    this.tables = createTables(checkpoint.loadTransientKeys());
    this.checkpointFraction = loop.random().nextDouble(0.2, 0.8);
    resources.addStores(1);
    readMemory.loadFilters(checkpoint.getHeader());
  }

  /** Returns the metadata of the newest durable checkpoint, or null if there is none. */
  public byte @Nullable [] getCheckpointMetadata() {
    return checkpoint.getHeader().metadata();
  }

  /** Applies a log entry of {@link MutationBatch#encode}, and returns the size of its mutations. */
  public int apply(byte[] batch) {
    int byteCount = BatchCodec.getMutationBytes(batch);
    long chunkBytes = Math.min(loop.getLimit(CHUNK_BYTES), resources.getMemtableShare() / 16);
    tables.add(batch, byteCount, (int) chunkBytes);
    appliedBytes += byteCount;
    reportUsedBytes();
    return byteCount;
  }

  /** Returns the state of a new leader, which is valid until {@link #endLeadership}. */
  public LeaderState beginLeadership() {
    leaderState = new LeaderState(this, loop, readMemory.beginLeadership(), resources);
    return leaderState;
  }

  public void endLeadership() {
    if (leaderState != null) {
      readMemory.endLeadership(leaderState.close());
      leaderState = null;
    }
  }

  /**
   * Keeps a follower ready to lead, or lets it cool down if {@code keyspaces} is null. Called
   * several times a second, on a leader too.
   */
  public void pollWarmth(@Nullable WarmKeyspaces keyspaces) {
    if (!diskTasks.isClosed()) {
      readMemory.pollWarmth(keyspaces, tables);
    }
  }

  /** Frees the disk space of deleted data whenever {@code isSpaceScarce}. Called once. */
  public void startReclaimer(BooleanSupplier isSpaceScarce) {
    reclaimer.start(isSpaceScarce);
    fileWriter.startCleaner(loop, diskTasks);
  }

  /** Returns the database, which only this store may write. */
  public Database getDatabase() {
    return database;
  }

  /** Runs {@code callback} on the loop after {@link #stop}. */
  public void onStop(Runnable callback) {
    stopHandlers.add(callback);
  }

  /** Makes a checkpoint due. */
  public void requestCheckpoint() {
    isCheckpointRequested = true;
  }

  /** Returns whether a checkpoint is due, assuming that none is in progress. */
  public boolean needsCheckpoint() {
    reportUsedBytes();
    return reportedBytes > resources.getMemtableAllowance() * checkpointFraction
        || isCheckpointRequested
        || reclaimer.isCheckpointRequested()
        || (!memtables.equals(active)
            && memtables.listFrozen().size() > loop.getLimit(MAX_FROZEN_COUNT))
        || tables.getDeletedRangeCount() > loop.getLimit(MAX_DELETED_RANGE_COUNT);
  }

  /** Returns whether checkpoints are behind or the disk is full, so new work should be refused. */
  public boolean isCongested() {
    return diskTasks.isDiskFull() || resources.isOverBudget(reportedBytes, 1);
  }

  /**
   * Returns false while checkpoints are so far behind that applying must pause. A slow node's
   * follower also pauses for its worker, which keeps its loop free to acknowledge entries.
   */
  public boolean canApply() {
    return !resources.isOverBudget(reportedBytes, HARD_LIMIT_FRACTION)
        && !(resources.getPressure() == Pressure.SLOW
            && leaderState == null
            && tables.isWorkerBehind());
  }

  /** Contributes the applied state to {@code lookup}, and completes it unless it needs the disk. */
  void lookUpInMemory(Lookup lookup) {
    lookUpInMemtables(memtables, lookup);
    Key key = lookup.getKey();
    if (!lookup.isComplete()
        && !(checkpoint.getHeader().mayContain(key) && filters.mayContain(key))) {
      lookup.complete(null);
    }
  }

  void lookUpInMemtables(MemtableChain chain, Lookup lookup) {
    if (requireNonNull(leaderState).mayHaveWritten(lookup.getKey(), tables.getPendingCount())) {
      tables.flush();
    }
    tables.lookUp(chain, lookup);
  }

  /**
   * Reads {@code keys} from the checkpoint, or only the first if their values are large, and passes
   * the values on with all later writes.
   */
  void readFromDisk(
      List<byte[]> keys, BiConsumer<List<byte @Nullable []>, MemtableChain> callback) {
    Checkpoint data = checkpoint.getData();
    diskReadCounter.increment(keys.size());
    int maxBytes = loop.getLimit(MAX_READ_BATCH_BYTES);
    diskTasks.read(
        checkpoint,
        () -> readFirstValues(data, keys, maxBytes),
        LocalStore::countBytes,
        withLaterWrites(callback));
  }

  private static List<byte @Nullable []> readFirstValues(
      Checkpoint data, List<byte[]> keys, int maxBytes) throws IOException {
    List<byte @Nullable []> values = new ArrayList<>(keys.size());
    for (long byteCount = 0; values.size() < keys.size() && byteCount < maxBytes; ) {
      List<byte @Nullable []> value = data.getAll(List.of(keys.get(values.size())));
      values.addAll(value);
      byteCount += countBytes(value);
    }
    return values;
  }

  private static long countBytes(List<byte @Nullable []> values) {
    long byteCount = 0;
    for (byte[] value : values) {
      byteCount += value == null ? 0 : value.length;
    }
    return byteCount;
  }

  /** Completes {@code lookup} with the state that is applied now, and joins it on a worker. */
  void readLarge(Lookup lookup, byte[] key, Consumer<byte @Nullable []> callback) {
    if (!lookup.isComplete()) {
      lookUpInMemory(lookup);
    }
    List<Memtable> pinned = memtables.listMemtables();
    pinned.forEach(Memtable::pin);
    Checkpoint data = checkpoint.getData();
    DiskTasks.Task<Optional<byte[]>> task =
        () -> {
          try {
            if (!lookup.isComplete()) {
              lookup.complete(data.getAll(List.of(key)).getFirst());
            }
            return Optional.ofNullable(lookup.getValue());
          } finally {
            pinned.forEach(Memtable::unpin);
          }
        };
    diskTasks.scan(
        checkpoint,
        task,
        value -> value.map(bytes -> bytes.length).orElse(0),
        value -> callback.accept(value.orElse(null)));
  }

  /** Takes note of a leader's disk read that found nothing. */
  void onAbsentRead(Key key) {
    filters.onAbsentRead(key.getKeyspace());
  }

  /**
   * Reads a page of a range, with at least everything that is applied now and without the key
   * filter. Asynchronous.
   */
  public void scan(
      KeyRange range, ScanOrder order, int maxCount, int maxBytes, Consumer<Page> callback) {
    startScan(
        () -> createScan(range, order, maxCount, maxBytes, RangeScan.ALL_KEYS),
        maxBytes,
        () -> true,
        callback);
  }

  /**
   * Like {@link #scan}, but applies the key filter, and drops a scan that is not needed after its
   * wait for memory.
   */
  public void scanIfNeeded(
      KeyRange range,
      ScanOrder order,
      int maxCount,
      int maxBytes,
      BooleanSupplier isNeeded,
      Consumer<Page> callback) {
    startScan(
        () -> createScan(range, order, maxCount, maxBytes, keyFilters.get()),
        maxBytes,
        isNeeded,
        callback);
  }

  private void startScan(
      Supplier<RangeScan> scanFactory,
      int maxBytes,
      BooleanSupplier isNeeded,
      Consumer<Page> callback) {
    int byteCount = Math.min(maxBytes, MAX_PAGE_RESERVATION_BYTES);
    Consumer<Page> releaseAndDeliver =
        page -> {
          scanShare.releaseBytes(byteCount);
          callback.accept(page);
        };
    Runnable restart =
        () -> {
          if (isNeeded.getAsBoolean()) {
            continueScan(scanFactory.get(), releaseAndDeliver, null);
          } else {
            scanShare.releaseBytes(byteCount);
          }
        };
    continueScan(
        scanFactory.get(),
        callback,
        scan -> {
          if (scanShare.tryReserve(byteCount)) {
            continueScan(scan, releaseAndDeliver, null);
          } else {
            // It starts again, so that it holds no page while it waits.
            scanShare.reserveBytes(byteCount, restart);
          }
        });
  }

  private RangeScan createScan(
      KeyRange range, ScanOrder order, int maxCount, int maxBytes, Predicate<byte[]> keyFilter) {
    RangeScan scan = new RangeScan(range, order, maxCount, maxBytes, keyFilter, loop::getLimit);
    TransientTable transients = tables.getTransients();
    if (!scan.getRemainingRange().isEmpty() && transients.overlaps(scan.getRemainingRange())) {
      transients.spillTo(active.getMemtable());
    }
    return scan;
  }

  /**
   * {@code onLargePage}, unless null, takes over a scan whose unfinished page needs a reservation.
   */
  private void continueScan(
      RangeScan scan, Consumer<Page> callback, @Nullable Consumer<RangeScan> onLargePage) {
    diskTasks.scan(
        checkpoint,
        scan.prepareStep(checkpoint.getData(), memtables.listMemtables()),
        RangeScan.Step::countStoredBytes,
        withLaterWrites(
            (step, laterWrites) -> {
              tables.flush();
              if (scan.finishStep(step, laterWrites.listMemtables())) {
                callback.accept(scan.getPage());
              } else if (onLargePage != null
                  && scan.getPage().getByteCount() > loop.getLimit(MAX_UNRESERVED_PAGE_BYTES)) {
                onLargePage.accept(scan);
              } else {
                continueScan(scan, callback, onLargePage);
              }
            }));
  }

  /** Reads a page of the checkpoint, and passes it on with all later writes. */
  void readPage(
      KeyRange range, int maxCount, int maxBytes, BiConsumer<Page, MemtableChain> callback) {
    Checkpoint data = checkpoint.getData();
    diskTasks.scan(
        checkpoint,
        () -> data.scan(range, maxCount, maxBytes),
        Page::getByteCount,
        withLaterWrites(callback));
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
        keyFilters.get(),
        diskTasks,
        stopHandlers,
        () -> appliedBytes - startBytes,
        () -> openViewCount--);
  }

  /** Makes everything applied so far durable, atomically with {@code metadata}. One at a time. */
  public void writeCheckpoint(byte[] metadata, Runnable onDurable) {
    reclaimer.onCheckpointStarted();
    isCheckpointRequested = false;
    isCheckpointRunning = true;
    freezeActiveMemtable();
    MemtableChain laterWrites = active;
    CheckpointTask task =
        new CheckpointTask(
            database,
            resources,
            filters,
            checkpoint.getHeader(),
            memtables.listFrozen(),
            metadata,
            tables.getTransients().getKeyspaces(),
            openViewCount == 0);
    checkpointFraction = loop.random().nextDouble(0.5, 0.8);
    whenCompactionAllows(
        () ->
            diskTasks.writeWithRetry(
                task,
                written -> {
                  isCheckpointRunning = false;
                  switchToCheckpoint(written, laterWrites);
                  checkpointCounter.increment();
                  reclaimer.onCheckpointWritten();
                  onDurable.run();
                }));
  }

  private void freezeActiveMemtable() {
    Memtable memtable = active.getMemtable();
    tables.getTransients().spillTo(memtable);
    if (memtable.getKeyCount() > 0 || !memtable.getDeletedRanges().isEmpty()) {
      active = active.extend(createMemtable());
      tables.replaceMemtable(active.getMemtable());
      if (mirror != null && mirror.isOpen()) {
        mirror.addMemtable(memtable, tables.getTransients().getKeyspaces());
      }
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
    return new SnapshotReader(
        checkpoint.retain(),
        diskTasks,
        resources.getSnapshotChunkBytes(),
        new FileSnapshotReader(database, loop, diskTasks, resources));
  }

  /**
   * Begins to replace the whole state with the chunks of a {@link SnapshotReader}.
   *
   * @param maxGrowthBytes see {@link Database#beginReplacement}
   */
  public SnapshotInstaller installSnapshot(long maxGrowthBytes) {
    return new SnapshotInstaller(
        database, maxGrowthBytes, diskTasks, fileWriter, this::replaceState);
  }

  /** Returns whether {@link #installSnapshot} has recently failed for lack of disk space. */
  public boolean hasSnapshotLackedSpace() {
    return diskTasks.hasTransferLackedSpace();
  }

  /**
   * Hides keys from each later view and {@link #scanIfNeeded}, which gets a thread-safe filter from
   * {@code supplier}.
   */
  public void setKeyFilters(Supplier<Predicate<byte[]>> supplier) {
    keyFilters = supplier;
  }

  /** Starts a mirror of this store in {@code target}, or returns null during a checkpoint. */
  public @Nullable MirrorWriter tryStartMirror(long id, Database target) {
    if (isCheckpointRunning || diskTasks.isClosed()) {
      return null;
    }
    cancelMirror("a later mirror has started");
    MirrorWriter started = new MirrorWriter(loop, resources);
    // The next checkpoint runs on the same thread, so the files lack exactly the present memtables.
    started.linkFiles(diskTasks.getWriter(), () -> createMirror(id, target));
    memtables
        .listFrozen()
        .forEach(frozen -> started.addMemtable(frozen, tables.getTransients().getKeyspaces()));
    mirror = started;
    return started;
  }

  /** Blocks. Damage to this store's files would fail every later mirror too. */
  private Mirror createMirror(long id, Database target) throws IOException {
    try {
      return target.createMirror(id, database);
    } catch (DamagedDataException e) {
      loop.execute(() -> diskTasks.runIfOpen(() -> diskTasks.reportFailure(e)));
      throw e;
    }
  }

  /**
   * Returns the bytes that the mirror lacks. If it is idle and they exceed {@code maxLagBytes}, it
   * writes them.
   */
  public long advanceMirror(long maxLagBytes) {
    long backlogBytes = requireNonNull(mirror).getBacklogBytes();
    long lagBytes = backlogBytes + tables.getUsedBytes();
    if (backlogBytes <= 0 && lagBytes > maxLagBytes) {
      freezeActiveMemtable();
    }
    return lagBytes;
  }

  /** Makes the state that is applied now the mirror's fork, unless the mirror has ended. */
  public void forkMirror(byte[] metadata) {
    if (mirror != null && mirror.isOpen()) {
      freezeActiveMemtable();
      mirror.finish(metadata, tables.getTransients().getKeyspaces());
    }
  }

  public ForkInstaller createForkInstaller(long mirrorId) {
    return new ForkInstaller(database, mirrorId, diskTasks, this::replaceState);
  }

  private void cancelMirror(String reason) {
    if (mirror != null) {
      mirror.cancel(reason);
    }
  }

  /** Returns the size of the mutations that were applied since the store opened. */
  public long getAppliedBytes() {
    return appliedBytes;
  }

  /** Releases the store's memory budget, and fails its views' scans. No other callback follows. */
  public void stop() {
    diskTasks.close();
    cancelMirror("the replica has stopped");
    stopHandlers.forEach(loop::execute);
    scanShare.close();
    endLeadership();
    readMemory.release();
    tables.release();
    retireLinksBefore(null);
    retiredLinks.forEach(link -> link.getMemtable().release());
    retiredLinks.clear();
    resources.addMemtableBytes(-reportedBytes);
    resources.addStores(-1);
  }

  private void replaceState(SharedCheckpoint installed, List<byte[]> transientKeys) {
    Invariants.check(leaderState == null, "a leader installs no snapshot");
    cancelMirror("the replica has installed a snapshot");
    readMemory.release();
    tables.release();
    active = new MemtableChain(createMemtable());
    tables = createTables(transientKeys);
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

  private ActiveTables createTables(List<byte[]> storedTransientKeys) {
    TransientTable transients = new TransientTable(resources.getPool(), loop.random().nextLong());
    storedTransientKeys.forEach(key -> transients.addSpilled(Key.of(key)));
    return new ActiveTables(
        active.getMemtable(), transients, resources.getAppliers(), deletionCounter);
  }

  private void reportUsedBytes() {
    long usedBytes = memtables.getFrozenBytes() + tables.getUsedBytes();
    if (usedBytes != reportedBytes) {
      resources.addMemtableBytes(usedBytes - reportedBytes);
      reportedBytes = usedBytes;
    }
  }
}
