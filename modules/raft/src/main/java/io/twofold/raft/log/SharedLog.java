package io.twofold.raft.log;

import io.micrometer.core.instrument.Counter;
import io.twofold.raft.log.migration.LogSample;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.MemoryPool;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The write-ahead log of a node. Thread-safe.
 *
 * <p>Every group in {@link #listGroups} must be opened or removed after start-up, because only an
 * open group gives up its old segments.
 */
public final class SharedLog implements AutoCloseable {
  /** Where the segments lie within a data directory. */
  public static final String DIRECTORY = Segment.DIRECTORY;

  private static final long SPACE_POLL_INTERVAL_MS = 250;

  private final Map<Integer, StoredGroup> unopenedGroups;
  private final Map<Integer, SharedGroupLog> openGroups = new ConcurrentSkipListMap<>();
  private final Map<EventLoop, LoopBatcher> batchers = new HashMap<>();
  private final SpaceManager space;
  private final LogWriter writer;
  private final EntryReader reader;
  private final Counter relocationCounter;
  private final long cacheSize;
  final long syncMarkerLocationId;
  final boolean isBehindSyncMarker;
  private volatile long cacheSizePerGroup;

  private SharedLog(
      NodeRuntime runtime,
      Settings settings,
      LogRecovery.Result log,
      long runId,
      Supplier<Redundancy> redundancy,
      LongSupplier workspaceBytes)
      throws IOException {
    this.syncMarkerLocationId = runtime.syncMarker().getLocationId();
    this.isBehindSyncMarker = log.isBehindSyncMarker();
    this.unopenedGroups = log.groups();
    this.space =
        new SpaceManager(runtime.disk(), settings, log, workspaceBytes, this::requestReclaim);
    this.writer = new LogWriter(runtime, log, space, runId, redundancy);
    this.reader = new EntryReader(runtime, log.chain());
    this.relocationCounter = runtime.meters().counter("twofold.log.relocations");
    this.cacheSize =
        Math.min(
            settings.get(LogSettings.CACHE_SIZE),
            runtime.getMemoryPlan(settings).getCapacityBytes(MemoryPool.LOG_CACHE));
    runtime.meters().gauge("twofold.log.size.bytes", space, SpaceManager::getLogSize);
  }

  /**
   * Recovers or creates the log in the node's data directory, blocking until it is ready.
   *
   * @param redundancy polled, since the replica count can change; must not block
   * @param workspaceBytes the disk space that checkpoints and compactions need; must not block
   * @throws LogDamagedException if synced data is unreadable
   */
  public static SharedLog open(
      NodeRuntime runtime,
      Settings settings,
      Supplier<Redundancy> redundancy,
      LongSupplier workspaceBytes)
      throws IOException {
    EventLoop loop = runtime.loops().getFirst();
    LogRecovery.Result recovered =
        runtime
            .disk()
            .runStartStep(
                () -> LogRecovery.recover(runtime, loop.random().nextLong(), redundancy.get()));
    SharedLog log =
        new SharedLog(
            runtime, settings, recovered, loop.random().nextLong(), redundancy, workspaceBytes);
    log.writer.start(recovered.provenIntact());
    loop.execute(() -> loop.scheduleRepeating(SPACE_POLL_INTERVAL_MS, log.writer::schedulePoll));
    return log;
  }

  /**
   * Returns whether the data directory has a log of release 0.1.0, and that release last ran on
   * this host with another one. Blocks, and writes nothing.
   */
  public static boolean isSupersededLegacyLog(NodeRuntime runtime) throws IOException {
    return LogRecovery.isSupersededLegacyLog(runtime);
  }

  /**
   * Returns whether this host last ran the node on this log, which is not open. Blocks, and writes
   * nothing.
   */
  public static boolean isProvenIntact(NodeRuntime runtime) throws IOException {
    return LogRecovery.isProvenIntact(runtime);
  }

  /** Samples each group of a log that is not open, by group id. Blocks, and writes nothing. */
  public static Map<Integer, LogSample> readSamples(NodeRuntime runtime) throws IOException {
    return LogRecovery.readSamples(runtime);
  }

  /**
   * Returns a group's log, creating it if it is absent. A group stays on its first loop. Opening it
   * again revokes its releases, as a restart does, because its checkpoint may be gone.
   */
  public synchronized GroupLog openGroup(int groupId, EventLoop loop) {
    SharedGroupLog group = openGroups.get(groupId);
    if (group != null) {
      Invariants.check(group.getLoop().equals(loop), "a group's log stays on one loop");
      group.reopen();
      return group;
    }
    LoopBatcher batcher = batchers.computeIfAbsent(loop, _ -> new LoopBatcher(loop, writer));
    StoredGroup stored = unopenedGroups.remove(groupId);
    group = new SharedGroupLog(groupId, this, batcher, stored == null ? new StoredGroup() : stored);
    if (stored == null) {
      writer.submit(WriteBatch.of(group.describeState()));
    }
    openGroups.put(groupId, group);
    cacheSizePerGroup = cacheSize / openGroups.size();
    return group;
  }

  /**
   * Discards a group's entries and hard state, durably with the next sync. Its pending callbacks
   * never run.
   */
  public synchronized void removeGroup(int groupId) {
    unopenedGroups.remove(groupId);
    SharedGroupLog group = openGroups.remove(groupId);
    if (group != null) {
      group.markRemoved();
    }
    writer.submit(WriteBatch.of(new LogRecord.Remove(groupId)));
  }

  /** Returns the ids of all groups, in ascending order. */
  public synchronized Set<Integer> listGroups() {
    Set<Integer> groupIds = new TreeSet<>(unopenedGroups.keySet());
    groupIds.addAll(openGroups.keySet());
    return groupIds;
  }

  /** Closes the files. Writes that were not reported as synced may be lost. */
  @Override
  public synchronized void close() {
    reader.close();
    try {
      writer.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void requestReclaim(long position, boolean overdue) {
    for (SharedGroupLog group : openGroups.values()) {
      group.getLoop().execute(() -> group.onReclaimRequested(position, overdue));
    }
  }

  /** Thread-safe. */
  void reclaimDamagedSegment(long position) {
    space.recordDamage(position);
  }

  /** Returns whether a start would still find the damage that a read has found. Thread-safe. */
  public boolean hasDamagedSegment() {
    return space.hasDamagedSegment();
  }

  EntryReader getReader() {
    return reader;
  }

  long getCacheSizePerGroup() {
    return cacheSizePerGroup;
  }

  long getCheckpointPosition() {
    return space.getCheckpointPosition();
  }

  /** Returns whether the disk is at {@code level} or a later one. Thread-safe. */
  public boolean hasReached(DiskLevel level) {
    return writer.hasReached(level);
  }

  public SyncLatency getSyncLatency() {
    return writer.getSyncLatency();
  }

  public long getSizeBytes() {
    return space.getLogSize();
  }

  long getHeadroomBytes() {
    return hasReached(DiskLevel.EXHAUSTED) ? 0 : space.getHeadroomBytes();
  }

  boolean isReclamationOverdue() {
    return space.isReclamationUrgent();
  }

  long getUnsyncedBytes() {
    return writer.getUnsyncedBytes();
  }

  boolean isCongested() {
    return writer.isCongested();
  }

  boolean tryExtendRetention() {
    if (hasReached(DiskLevel.FULL)) {
      return false;
    }
    space.extendRetention();
    return true;
  }

  void countRelocation() {
    relocationCounter.increment();
  }
}
