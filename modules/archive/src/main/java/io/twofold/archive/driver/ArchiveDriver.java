package io.twofold.archive.driver;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.twofold.archive.ArchiveConfig;
import io.twofold.archive.ArchiveTarget;
import io.twofold.archive.BlockingTask;
import io.twofold.archive.PolledJob;
import io.twofold.archive.format.Archive;
import io.twofold.archive.format.PointSearch;
import io.twofold.archive.format.RestorePoint;
import io.twofold.model.ArchiveStatus;
import io.twofold.model.ShardId;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.topology.Topology;
import io.twofold.topology.metadata.ClusterMetadata;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one archive during one leadership: paces its points and its retention, and knows its state.
 */
public final class ArchiveDriver {
  public static final InternalLimit POINT_INTERVAL_MS =
      new InternalLimit("archive_point_interval_ms", 2_000, 100);

  /**
   * After a reboot, a store that has not answered within this time counts as failed (B11). A call
   * of a file system has no timeout of its own.
   */
  private static final int LOSS_CHECK_TIMEOUT_MS = 60_000;

  private static final String SLOW_STORE_PROBLEM = "the store is slow or does not answer";
  private static final String PENDING_CHECK_PROBLEM =
      SLOW_STORE_PROBLEM
          + ", and after a reboot the cluster serves no transaction until it has read the latest point, for at most %d s; archive stop ends that wait"
              .formatted(LOSS_CHECK_TIMEOUT_MS / 1_000);

  public static final String DIVERGENCE_PROBLEM =
      "the cluster lacks committed entries that the archive has, as on an old disk; restore the archive, or accept the loss and start one at another location";

  private static final String RAISED_TIME_PROBLEM =
      "an earlier point is ahead of the clocks, so new points get wrong times; correct the clocks, or finalize the upgrade";

  private static final Logger LOG = LoggerFactory.getLogger(ArchiveDriver.class);
  private static final int RETRY_DELAY_MS = 250;

  /** An archive whose latest point is older is behind. */
  private static final int MAX_LAG_MS = 5_000;

  private static final int MAX_PRUNING_INTERVAL_MS = 60_000;
  private static final int WARNING_INTERVAL_MS = 60_000;

  /** An archive is behind once this many prunings in a row have failed. */
  private static final int MAX_PRUNING_FAILURE_COUNT = 10;

  /** Exceeds the age of the heartbeats from which the nodes' median clock is computed. */
  static final int MAX_CLOCK_OFFSET_MS = 1_000;

  private final DriverContext context;
  private final EventLoop loop;
  private final ArchiveTarget target;
  private final ArchivePruner pruner = new ArchivePruner();
  private final PointLedger ledger;
  private final long startedAtMs;
  private final Cancellable warningTimer;
  private @Nullable PointWriter writer;
  private @Nullable Instant earliestTime;
  private @Nullable Instant latestTime;

  /** The monotonic time of the latest point's cut, or else {@link #startedAtMs}. */
  private volatile long latestAtMs;

  /** Whether the latest point's time was raised to follow its predecessor's (B8). */
  private boolean isTimeRaised;

  private int pruningFailureCount;
  private @Nullable String pointProblem;
  private @Nullable String pruningProblem;
  private long prunedAtMs;
  private long roundStartedAtMs;
  private long nextWarningMs;

  /** Whether the latest round has failed before its cut. */
  private boolean isStoreUnusable;

  private boolean isPruning;
  private boolean isClosed;
  private boolean hasCheckedForLoss;

  /** Completes once the store was read, or that has failed. */
  private final CompletableFuture<Boolean> loaded = new CompletableFuture<>();

  public ArchiveDriver(DriverContext context, ArchiveTarget target, PointLedger ledger) {
    this.ledger = ledger;
    this.context = context;
    this.loop = context.loop();
    this.target = target;
    this.startedAtMs = loop.nowMs();
    this.latestAtMs = startedAtMs;
    this.roundStartedAtMs = startedAtMs;
    this.prunedAtMs = loop.nowMs() - MAX_PRUNING_INTERVAL_MS;
    this.nextWarningMs = loop.nowMs() + MAX_LAG_MS;
    warningTimer = loop.scheduleRepeating(MAX_LAG_MS, this::warnOfProblem);
    var _ =
        ledger
            .readEntry(target)
            .thenAccept(
                entry -> {
                  if (entry.publishedTimeMs() != 0) {
                    setLatestTime(Instant.ofEpochMilli(entry.publishedTimeMs()));
                  }
                  runRound();
                });

    loop.schedule(PolledJob.POLL_TIMEOUT_MS, () -> loaded.complete(false));
    loop.schedule(LOSS_CHECK_TIMEOUT_MS, () -> hasCheckedForLoss = true);
  }

  /** Returns whether the metadata has any loss that the store shows, or the store has failed. */
  public boolean hasCheckedForLoss() {
    return hasCheckedForLoss;
  }

  public ArchiveTarget getTarget() {
    return target;
  }

  public void close() {
    isClosed = true;
    warningTimer.cancel();
    if (writer != null) {
      writer.close();
    }
  }

  /** Returns the age of the latest point, or else of this driver. Thread-safe. */
  public long getLagMs() {
    return Math.max(0, loop.nowMs() - latestAtMs);
  }

  public CompletableFuture<ArchiveStatus> getStatus(String retention) {
    return loaded.thenApply(_ -> describeArchive(retention));
  }

  /**
   * Shifts a time of this node's clock if that is outside the lower and the upper median of the
   * nodes' clocks. The two differ while a node is unreachable.
   */
  static long correctTime(DriverContext context, long timeMs) {
    long localMs = context.loop().wallClockMs();
    long lowerMs = context.topology().getClusterTimeMs();
    long upperMs = context.topology().getLatestClusterTimeMs();
    long offsetMs = lowerMs == 0 ? 0 : localMs - Math.max(lowerMs, Math.min(localMs, upperMs));
    return Math.abs(offsetMs) <= MAX_CLOCK_OFFSET_MS ? timeMs : timeMs - offsetMs;
  }

  /** Sets the time of a point of another writer, whose age only the wall clock tells. */
  private void setLatestTime(@Nullable Instant time) {
    if (!Objects.equals(time, latestTime)) {
      latestTime = time;
      long ageMs =
          time == null ? -1 : correctTime(context, loop.wallClockMs()) - time.toEpochMilli();
      latestAtMs = ageMs < 0 ? startedAtMs : loop.nowMs() - ageMs;
    }
  }

  private ArchiveStatus describeArchive(String retention) {
    int baselessCount = writer == null ? 0 : writer.countShardsWithoutBase();
    ArchiveStatus.State state;
    if (latestTime == null) {
      boolean isRoundOverdue = loop.nowMs() - roundStartedAtMs > MAX_LAG_MS;
      state =
          isRoundOverdue || isStoreUnusable
              ? ArchiveStatus.State.BEHIND
              : ArchiveStatus.State.STARTING;
    } else if (baselessCount > 0) {
      state = ArchiveStatus.State.GAP;
    } else {
      state =
          getLagMs() > MAX_LAG_MS
                  || isTimeRaised
                  || pruningFailureCount >= MAX_PRUNING_FAILURE_COUNT
              ? ArchiveStatus.State.BEHIND
              : ArchiveStatus.State.CURRENT;
    }
    String problem =
        Optional.ofNullable(pointProblem)
            .or(() -> writer == null ? Optional.empty() : writer.findBaseProblem())
            .or(() -> Optional.ofNullable(pruningProblem))
            .or(() -> Optional.of(RAISED_TIME_PROBLEM).filter(_ -> isTimeRaised))
            .or(
                () ->
                    Optional.of(hasCheckedForLoss ? SLOW_STORE_PROBLEM : PENDING_CHECK_PROBLEM)
                        .filter(_ -> state == ArchiveStatus.State.BEHIND))
            .orElse(null);
    return new ArchiveStatus(
        state,
        target.url(),
        retention,
        earliestTime,
        latestTime,
        latestTime == null ? null : getLagMs(),
        baselessCount,
        problem);
  }

  /** Runs on a timer, since a round does not end while the store hangs. */
  private void warnOfProblem() {
    ArchiveStatus status = describeArchive("");
    if (status.problem() != null && loop.nowMs() >= nextWarningMs) {
      nextWarningMs = loop.nowMs() + WARNING_INTERVAL_MS;
      LOG.warn("The archive is {} ms behind: {}", getLagMs(), status.problem());
    }
  }

  private void runRound() {
    if (isClosed) {
      return;
    }
    roundStartedAtMs = loop.nowMs();
    long nextRoundMs = loop.nowMs() + loop.getLimit(POINT_INTERVAL_MS);
    var _ =
        prepareWriter()
            .whenComplete((_, failure) -> isStoreUnusable = failure != null)
            .thenCompose(PointWriter::writePoint)
            .whenComplete(
                (point, failure) -> {
                  pointProblem = failure == null ? null : BlockingTask.describeFailure(failure);
                  if (writer != null && writer.hasDiverged()) {
                    recordDivergence();
                  }
                  clearLossIfRefuted();
                  loaded.complete(true);
                  loop.schedule(
                      failure == null ? Math.max(0, nextRoundMs - loop.nowMs()) : RETRY_DELAY_MS,
                      this::runRound);
                  if (failure == null) {
                    point.ifPresent(this::onPublished);
                  }
                  // A full store gets no point until it is pruned.
                  pruneIfDue();
                });
  }

  /** The metadata remembers it, since the shards will discard the entries that show it. */
  private void recordDivergence() {
    LOG.error("The archive at {} has ended: {}", target.url(), DIVERGENCE_PROBLEM);
    var _ =
        hasCurrentReplica()
            .thenCompose(
                isCurrent ->
                    updateMetadata(
                        metadata -> ArchiveConfig.recordDivergence(metadata, !isCurrent)));
  }

  private CompletableFuture<Boolean> hasCurrentReplica() {
    Topology topology = context.topology();
    return ledger.hasCurrentReplica(
        target,
        topology.getMetadata().getReplicas(ShardId.METADATA).stream()
            .filter(topology.getHealth()::isReachable)
            .toList());
  }

  /** Applies {@code change} if this archive is still running. */
  private CompletableFuture<Void> updateMetadata(UnaryOperator<ClusterMetadata> change) {
    return context
        .topology()
        .updateMetadata(
            metadata ->
                target.equals(ArchiveConfig.findRunningTarget(metadata))
                    ? change.apply(metadata)
                    : metadata)
        .whenCompleteAsync((_, _) -> {}, loop)
        .thenRun(() -> {});
  }

  /**
   * Stops the cluster if its metadata predates the latest point, until the shards' logs decide.
   * Unlike their comparison, this needs no other shard (B11).
   */
  private CompletableFuture<?> checkForLoss() {
    return hasCurrentReplica()
        .thenCompose(
            isCurrent ->
                isCurrent ? CompletableFuture.completedFuture(true) : isLatestPointRecorded())
        .thenCompose(
            isCurrent ->
                isCurrent ? CompletableFuture.allOf() : updateMetadata(ArchiveConfig::recordLoss))
        .thenRun(() -> hasCheckedForLoss = true);
  }

  /** Reads the ledger last, since another leader may publish a point meanwhile. */
  private CompletableFuture<Boolean> isLatestPointRecorded() {
    return context
        .submitTask(
            target.url(),
            () ->
                Optional.ofNullable(
                    new PointSearch(context.connection().reopenArchive(target)).findLatestPoint()))
        .whenComplete((_, failure) -> hasCheckedForLoss |= failure != null)
        .thenCompose(
            latest ->
                ledger.readEntry(target).thenApply(entry -> entry.covers(latest.orElse(null))));
  }

  /** Images that predate a point may still have all of its entries. */
  private void clearLossIfRefuted() {
    if (writer != null
        && writer.isConfirmed()
        && ArchiveConfig.hasLoss(context.topology().getMetadata())) {
      var _ = updateMetadata(ArchiveConfig::acceptLoss);
    }
  }

  /** Reads the header in every round, so that an emptied or unmounted location gets no point. */
  private CompletableFuture<PointWriter> prepareWriter() {
    if (context.topology().getEpoch().isSalvaged()) {
      return CompletableFuture.failedFuture(
          TwofoldException.unavailable(
              "the cluster was salvaged, so its shards may hold parts of transactions"));
    }
    PointWriter current = writer;
    if (current != null && current.isActive()) {
      return context
          .submitTask(target.url(), () -> context.connection().reopenArchive(target))
          .thenApply(_ -> current);
    }
    Set<ShardId> shards = context.topology().getMetadata().placement().keySet();
    return checkForLoss()
        .thenCompose(
            _ ->
                context.submitTask(
                    target.url(),
                    () ->
                        PointWriter.StoredState.read(
                            context.connection().reopenArchive(target), shards)))
        .thenCompose(
            stored ->
                ledger
                    .readEntry(target)
                    .thenApply(
                        recorded -> {
                          earliestTime =
                              stored.earliest() == null ? null : stored.earliest().getTime();
                          setLatestTime(stored.latest() == null ? null : stored.latest().getTime());
                          PointWriter created =
                              new PointWriter(context, target, stored, ledger, recorded);
                          writer = created;
                          if (isClosed) {
                            created.close();
                          }
                          loaded.complete(true);
                          return created;
                        }));
  }

  private void onPublished(RestorePoint point) {
    context.meters().counter("twofold.archive.points").increment();
    latestTime = point.getTime();
    earliestTime = requireNonNullElse(earliestTime, latestTime);
    nextWarningMs = loop.nowMs() + MAX_LAG_MS;
    latestAtMs = requireNonNull(writer).getCutAtMs();
    isTimeRaised = point.timeMs() != writer.getCutTimeMs();
  }

  private void pruneIfDue() {
    ArchiveConfig config = ArchiveConfig.find(context.topology().getMetadata());
    RestorePoint latest = writer == null || !writer.isConfirmed() ? null : writer.getLatestPoint();
    if (latest != null
        && config != null
        && config.target().equals(target)
        && !isPruning
        && loop.nowMs() - prunedAtMs
            >= Math.min(config.getRetentionMs() / 10, MAX_PRUNING_INTERVAL_MS)) {
      startPruning(latest.number(), config.getRetentionMs());
    }
  }

  private void startPruning(long latestNumber, long retentionMs) {
    isPruning = true;
    // The lower median, since a point's time follows one fast clock while a node is unreachable.
    long minTimeMs =
        context.topology().getClusterTimeMs() - context.topology().measureClockJumpMs();
    long cutoffMs = Math.min(requireNonNull(writer).getCutTimeMs(), minTimeMs) - retentionMs;
    long pointCount = retentionMs / loop.getLimit(POINT_INTERVAL_MS);
    var _ =
        context
            .submitTask(
                target.url(),
                () -> {
                  Archive archive = context.connection().getArchive(target);
                  try {
                    pruner.pruneArchive(archive, latestNumber, cutoffMs, pointCount);
                  } finally {
                    // A pruning that fails may have deleted points.
                    RestorePoint earliest = new PointSearch(archive).findEarliestPoint();
                    loop.execute(() -> earliestTime = earliest == null ? null : earliest.getTime());
                  }
                  return archive;
                })
            .whenComplete(
                (_, failure) -> {
                  isPruning = false;
                  prunedAtMs = loop.nowMs();
                  pruningFailureCount = failure == null ? 0 : pruningFailureCount + 1;
                  pruningProblem =
                      failure == null
                          ? null
                          : "cannot delete expired objects: "
                              + BlockingTask.describeFailure(failure);
                });
  }
}
