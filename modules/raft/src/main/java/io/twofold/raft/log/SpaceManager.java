package io.twofold.raft.log;

import io.twofold.runtime.Disk;
import io.twofold.runtime.Settings;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the log's size. It asks the groups to give up the oldest segments, and recycles a segment
 * once every group has durably done so. Runs on the writer's thread, except for the getters.
 *
 * <p>It also rates the disk's free space. See {@link DiskLevel}.
 */
final class SpaceManager {
  private static final Logger LOG = LoggerFactory.getLogger(SpaceManager.class);

  /** For how many polls after an extension a group is taken to be still holding entries back. */
  private static final int EXTENSION_POLLS = 2;

  /** For how many polls after an extension the size is unlimited, so that the log can shrink. */
  private static final int EXTENSION_GRACE_POLLS = 40;

  /** For how many polls reclamation outlasts its cause, so that it reaches every shard. */
  private static final int RECLAMATION_GRACE_POLLS = 240;

  /** The factor by which the log shrinks while the node reclaims space. */
  private static final int RETENTION_DIVISOR = 8;

  private static final long NO_DAMAGE = -1;

  /** Receives requests to need nothing before a position. */
  interface ReclaimListener {
    /**
     * Called after every write before {@code position} was reported as synced.
     *
     * @param overdue whether a group that cannot checkpoint should copy its entries forward
     */
    void onReclaimRequested(long position, boolean overdue);
  }

  private final Disk disk;
  private final SegmentChain chain;
  private final ReclaimListener listener;
  private final long retentionSize;
  private final long diskReserve;
  private final LongSupplier workspaceBytes;
  private final Map<Integer, Long> retainedPositions = new TreeMap<>();
  private final AtomicInteger pollsSinceExtension = new AtomicInteger(EXTENSION_GRACE_POLLS);

  /** The position of the last damaged record that a read has found, until its file is gone. */
  private final AtomicLong damagedPosition = new AtomicLong(NO_DAMAGE);

  private long reclaimPosition;
  private long reclaimablePosition;
  private boolean mayRequestCopies = true;
  private volatile long checkpointPosition;
  private volatile long logSize;
  private int remainingGracePolls;
  private volatile long headroomBytes;
  private volatile DiskLevel diskLevel = DiskLevel.AMPLE;

  SpaceManager(
      Disk disk,
      Settings settings,
      LogRecovery.Result log,
      LongSupplier workspaceBytes,
      ReclaimListener listener) {
    this.workspaceBytes = workspaceBytes;
    this.disk = disk;
    this.chain = log.chain();
    this.listener = listener;
    this.retentionSize = settings.get(LogSettings.RETENTION_SIZE);
    this.diskReserve = settings.get(LogSettings.DISK_RESERVE);
    log.groups().keySet().forEach(groupId -> retainedPositions.put(groupId, 0L));
  }

  long getSegmentCapacity() {
    return Math.clamp(retentionSize / 16, 1 << 10, 64 << 20);
  }

  /** Returns the position before which unreleased entries are about to hold up reclamation. */
  long getCheckpointPosition() {
    return checkpointPosition;
  }

  long getLogSize() {
    return logSize;
  }

  /** See {@link GroupLog#getHeadroomBytes}. */
  long getHeadroomBytes() {
    return headroomBytes;
  }

  boolean hasReached(DiskLevel level) {
    return diskLevel.compareTo(level) >= 0;
  }

  /** Returns whether reclamation is so far behind that it takes priority over retention. */
  boolean isOverdue() {
    return logSize > 2 * retentionSize;
  }

  /** Returns whether groups should checkpoint or copy their entries without delay. */
  boolean isReclamationUrgent() {
    return isOverdue() || hasDamagedSegment();
  }

  /**
   * Reclaims the segment with {@code position}, and all before it. A start that found the damage
   * would discard the logs of all groups. Thread-safe.
   */
  void recordDamage(long position) {
    damagedPosition.accumulateAndGet(position, Math::max);
  }

  boolean hasDamagedSegment() {
    return damagedPosition.get() != NO_DAMAGE;
  }

  boolean isActiveSegmentDamaged() {
    return damagedPosition.get() >= chain.getEndPosition() - chain.getActiveOffset();
  }

  /** Signals that the file of every reclaimed segment is durably renamed or deleted. */
  void onSegmentsRecycled() {
    long startPosition = chain.getEndPosition() - chain.getSize();
    damagedPosition.updateAndGet(position -> position < startPosition ? NO_DAMAGE : position);
  }

  boolean isExhausted() {
    return hasReached(DiskLevel.EXHAUSTED)
        || (logSize > 4 * retentionSize && pollsSinceExtension.get() >= EXTENSION_GRACE_POLLS);
  }

  /** See {@link GroupLog#tryExtendRetention}. Thread-safe. */
  void extendRetention() {
    pollsSinceExtension.set(0);
  }

  void onSynced(LogWrite write) {
    if (write.logRecord instanceof LogRecord.State state) {
      retainedPositions.merge(state.groupId(), state.retainedPosition(), Math::max);
    } else if (write.logRecord instanceof LogRecord.Remove remove) {
      retainedPositions.remove(remove.groupId());
    } else {
      return;
    }
    reclaimablePosition = retainedPositions.values().stream().min(Long::compare).orElse(0L);
  }

  /** Removes from the chain, and returns, a segment that no group needs. */
  @Nullable Segment pollReclaimable() {
    return chain.pollOldestBefore(reclaimablePosition);
  }

  /** Moves the thresholds after the log has grown or shrunk. */
  void updateThresholds() {
    logSize = chain.getSize();
    boolean isReclaiming = hasReached(DiskLevel.RECLAIMING);
    long targetSize = isReclaiming ? retentionSize / RETENTION_DIVISOR : retentionSize;
    long retainedStart = chain.getEndPosition() - targetSize;
    // An oversized segment must go before its end is old, because a full log stops growing.
    long position =
        isOverdue()
            ? chain.findNextSegmentStart(retainedStart)
            : chain.findSegmentStart(retainedStart);
    if (hasDamagedSegment()) {
      position = Math.max(position, chain.findNextSegmentStart(damagedPosition.get()));
    }
    checkpointPosition =
        Math.max(chain.getEndPosition() - targetSize * 3 / 4, Math.max(position, reclaimPosition));
    if (position > reclaimPosition) {
      reclaimPosition = position;
      requestReclaim();
    }
  }

  /** Samples the free disk space, and repeats a request that some group has not met. */
  void poll() throws IOException {
    updateDiskLevel();
    if (hasDamagedSegment()) {
      updateThresholds();
    }
    // Copying what a group holds back would only make the log grow faster.
    mayRequestCopies =
        pollsSinceExtension.updateAndGet(count -> Math.min(count + 1, EXTENSION_GRACE_POLLS))
            > EXTENSION_POLLS;
    if (reclaimablePosition < reclaimPosition) {
      requestReclaim();
    }
  }

  private void updateDiskLevel() throws IOException {
    long checkpointWorkspaceBytes = workspaceBytes.getAsLong();
    // The bytes of the volume with the least to spare. Only that of the checkpoints needs
    // workspace.
    long usableBytes = disk.getUsableBytes(Disk.CHECKPOINT_DIRECTORY);
    long requiredBytes = diskReserve + checkpointWorkspaceBytes;
    long minUsableBytes = usableBytes;
    for (String directory : Disk.VOLUME_DIRECTORIES) {
      minUsableBytes = Math.min(minUsableBytes, disk.getUsableBytes(directory));
    }
    if (minUsableBytes < usableBytes - checkpointWorkspaceBytes) {
      usableBytes = minUsableBytes;
      requiredBytes = diskReserve;
    }
    headroomBytes = Math.max(0, usableBytes - (requiredBytes - diskReserve / 2));
    remainingGracePolls =
        usableBytes < requiredBytes + diskReserve
            ? RECLAMATION_GRACE_POLLS
            : Math.max(0, remainingGracePolls - 1);
    DiskLevel level;
    if (minUsableBytes < diskReserve / 2) {
      level = DiskLevel.EXHAUSTED;
    } else if (usableBytes < requiredBytes) {
      level = DiskLevel.FULL;
    } else {
      level = remainingGracePolls > 0 ? DiskLevel.RECLAIMING : DiskLevel.AMPLE;
    }
    if (level != diskLevel) {
      diskLevel = level;
      LOG.warn(
          "Disk space is {}: {} bytes are free, and new data needs {} ({} is {})",
          level,
          usableBytes,
          requiredBytes,
          LogSettings.DISK_RESERVE.key(),
          diskReserve);
      updateThresholds();
    }
  }

  private void requestReclaim() {
    // Copies move the threshold, so without a limit each round of them would request the next.
    boolean requestsCopies = isReclamationUrgent() && mayRequestCopies;
    mayRequestCopies &= !requestsCopies;
    listener.onReclaimRequested(reclaimPosition, requestsCopies);
  }
}
