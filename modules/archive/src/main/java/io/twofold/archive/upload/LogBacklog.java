package io.twofold.archive.upload;

import io.twofold.archive.ArchiveConfig;
import io.twofold.archive.ArchiveSettings;
import io.twofold.model.ShardId;
import io.twofold.raft.log.GroupLog;
import io.twofold.raft.log.LogSettings;
import io.twofold.replication.LocalReplica;
import io.twofold.runtime.Settings;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Keeps the entries that the archive lacks in the log of every replica of a node, for as long as
 * that delays no write (B6).
 */
final class LogBacklog {
  /** The heap of a retained entry in the log's index, whose arrays may be half empty. */
  private static final int HEAP_BYTES_PER_ENTRY = 24;

  /** A current archive releases entries within this time. */
  private static final int MAX_CURRENT_DELAY_MS = 5_000;

  /** The archived index at which a replica's log has been held back since {@code sinceMs}. */
  private record Stall(long archivedIndex, long sinceMs) {}

  private final Supplier<ClusterMetadata> metadata;
  private final LongSupplier logBytes;
  private final long maxLogBytes;
  private final long maxEntryCount;

  /** The headroom at which a node shrinks its log, one {@code disk_reserve} before it is full. */
  private final long minHeadroomBytes;

  private final Map<ShardId, Stall> stallsByShard = new ConcurrentHashMap<>();
  private final Map<ShardId, Long> entryCountsByShard = new ConcurrentHashMap<>();
  private volatile ArchivedIndexes archivedIndexes = new ArchivedIndexes(Map.of());

  LogBacklog(
      Settings settings,
      Supplier<ClusterMetadata> metadata,
      LongSupplier logBytes,
      long heapBytes) {
    this.metadata = metadata;
    this.logBytes = logBytes;
    this.maxLogBytes =
        settings.get(LogSettings.RETENTION_SIZE) + settings.get(ArchiveSettings.BACKLOG_LIMIT);
    this.minHeadroomBytes = settings.get(LogSettings.DISK_RESERVE) * 3 / 2;
    this.maxEntryCount = heapBytes / HEAP_BYTES_PER_ENTRY;
  }

  void setArchivedIndexes(ArchivedIndexes indexes) {
    archivedIndexes = indexes;
  }

  void addReplica(LocalReplica replica) {
    replica.setReleasableIndex(() -> computeReleasableIndex(replica));
    replica.onStop(() -> entryCountsByShard.remove(replica.getShard()));
  }

  private long computeReleasableIndex(LocalReplica replica) {
    GroupLog log = replica.getLog();
    long archivedIndex =
        archivedIndexes.indexesByShard().getOrDefault(replica.getShard(), log.getBaseIndex());
    boolean continuesChain =
        archivedIndex >= log.getBaseIndex()
            && ArchiveConfig.findRunningTarget(metadata.get()) != null;
    // These entries alone keep the log from its usual size.
    long entryCount =
        continuesChain && log.needsCheckpoint()
            ? Math.max(0, replica.getCheckpointIndex() - archivedIndex)
            : 0;
    entryCountsByShard.put(replica.getShard(), entryCount);
    return continuesChain
            && (entryCount == 0
                || (isWithinLimits()
                    && hasDiskSpace(replica, archivedIndex)
                    && log.tryExtendRetention()))
        ? archivedIndex
        : Long.MAX_VALUE;
  }

  /** A node that is short of space keeps the log only for an archive that is making progress. */
  private boolean hasDiskSpace(LocalReplica replica, long archivedIndex) {
    long nowMs = replica.getLoop().nowMs();
    Stall stall =
        stallsByShard.merge(
            replica.getShard(),
            new Stall(archivedIndex, nowMs),
            (known, added) -> known.archivedIndex == added.archivedIndex ? known : added);
    return replica.getLog().getHeadroomBytes() >= minHeadroomBytes
        || nowMs - stall.sinceMs <= MAX_CURRENT_DELAY_MS;
  }

  private boolean isWithinLimits() {
    return logBytes.getAsLong() <= maxLogBytes
        && entryCountsByShard.values().stream().mapToLong(Long::longValue).sum() <= maxEntryCount;
  }
}
