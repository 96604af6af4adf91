package io.twofold.archive.driver;

import static java.util.Objects.requireNonNullElse;

import io.twofold.archive.ArchiveConfig;
import io.twofold.archive.ArchiveTarget;
import io.twofold.archive.BlockingTask;
import io.twofold.archive.PolledJob;
import io.twofold.archive.format.RestorePoint;
import io.twofold.model.ArchiveStatus;
import io.twofold.model.ShardId;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one archive during one leadership: paces its points and its retention, and knows its state.
 */
public final class ArchiveDriver {
  public static final InternalLimit POINT_INTERVAL_MS =
      new InternalLimit("archive_point_interval_ms", 2_000, 100);

  public static final String DIVERGENCE_PROBLEM =
      "the cluster lacks committed entries that the archive has, as on an old disk; restore the archive, or accept the loss and start one at another location";

  private static final Logger LOG = LoggerFactory.getLogger(ArchiveDriver.class);
  private static final int RETRY_DELAY_MS = 250;

  /** An archive whose latest point is older is behind. */
  private static final int MAX_LAG_MS = 5_000;

  private static final int MAX_PRUNING_INTERVAL_MS = 60_000;
  private static final int WARNING_INTERVAL_MS = 60_000;

  /** Exceeds the age of the heartbeats from which the nodes' median clock is computed. */
  private static final int MAX_CLOCK_OFFSET_MS = 1_000;

  private final DriverContext context;
  private final EventLoop loop;
  private final ArchiveTarget target;
  private final ArchivePruner pruner = new ArchivePruner();
  private final long startTimeMs;
  private final Cancellable warningTimer;
  private @Nullable PointWriter writer;
  private @Nullable Instant earliestTime;
  private volatile @Nullable Instant latestTime;
  private @Nullable String pointProblem;
  private @Nullable String pruningProblem;
  private long prunedAtMs;
  private long nextWarningMs;
  private boolean isPruning;
  private boolean isClosed;

  /** Completes once the store was read, or that has failed. */
  private final CompletableFuture<Boolean> loaded = new CompletableFuture<>();

  public ArchiveDriver(DriverContext context, ArchiveTarget target) {
    this.context = context;
    this.loop = context.loop();
    this.target = target;
    this.startTimeMs = loop.wallClockMs();
    this.prunedAtMs = loop.nowMs() - MAX_PRUNING_INTERVAL_MS;
    this.nextWarningMs = loop.nowMs() + MAX_LAG_MS;
    warningTimer = loop.scheduleRepeating(MAX_LAG_MS, this::warnOfProblem);
    loop.execute(this::runRound);
    loop.schedule(PolledJob.POLL_TIMEOUT_MS, () -> loaded.complete(false));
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
    Instant latest = latestTime;
    return Math.max(
        0,
        latest == null
            ? loop.wallClockMs() - startTimeMs
            : correctTime(context, loop.wallClockMs()) - latest.toEpochMilli());
  }

  public CompletableFuture<ArchiveStatus> getStatus(String retention) {
    return loaded.thenApply(_ -> describeArchive(retention));
  }

  /**
   * Keeps a time of this node's clock near the nodes' median, since every later point follows it.
   */
  static long correctTime(DriverContext context, long timeMs) {
    long medianMs = context.topology().getClusterTimeMs();
    long offsetMs = context.loop().wallClockMs() - medianMs;
    return medianMs == 0 || Math.abs(offsetMs) <= MAX_CLOCK_OFFSET_MS ? timeMs : timeMs - offsetMs;
  }

  private ArchiveStatus describeArchive(String retention) {
    int baselessCount = writer == null ? 0 : writer.countShardsWithoutBase();
    ArchiveStatus.State state;
    if (latestTime == null) {
      state =
          writer == null && pointProblem != null
              ? ArchiveStatus.State.BEHIND
              : ArchiveStatus.State.STARTING;
    } else if (baselessCount > 0) {
      state = ArchiveStatus.State.GAP;
    } else {
      state = getLagMs() > MAX_LAG_MS ? ArchiveStatus.State.BEHIND : ArchiveStatus.State.CURRENT;
    }
    String problem =
        Optional.ofNullable(pointProblem)
            .or(() -> writer == null ? Optional.empty() : writer.findBaseProblem())
            .or(() -> Optional.ofNullable(pruningProblem))
            .orElse(
                state == ArchiveStatus.State.BEHIND
                    ? "the store is slow or does not answer"
                    : null);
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
    long nextRoundMs = loop.nowMs() + loop.getLimit(POINT_INTERVAL_MS);
    var _ =
        prepareWriter()
            .thenCompose(PointWriter::writePoint)
            .whenComplete(
                (point, failure) -> {
                  pointProblem = failure == null ? null : BlockingTask.describeFailure(failure);
                  if (writer != null && writer.hasDiverged()) {
                    recordDivergence();
                  }
                  loaded.complete(true);
                  loop.schedule(
                      failure == null ? Math.max(0, nextRoundMs - loop.nowMs()) : RETRY_DELAY_MS,
                      this::runRound);
                  if (failure == null) {
                    point.ifPresent(this::onPublished);
                  }
                });
  }

  /** The metadata remembers it, since the shards will discard the entries that show it. */
  private void recordDivergence() {
    LOG.error("The archive at {} has ended: {}", target.url(), DIVERGENCE_PROBLEM);
    var _ =
        context
            .topology()
            .updateMetadata(
                metadata ->
                    target.equals(ArchiveConfig.findRunningTarget(metadata))
                        ? ArchiveConfig.endArchive(metadata, ArchiveConfig.Mode.DIVERGED)
                        : metadata);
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
          .submitTask(() -> context.connection().reopenArchive(target))
          .thenApply(_ -> current);
    }
    Set<ShardId> shards = context.topology().getMetadata().placement().keySet();
    return context
        .submitTask(
            () -> PointWriter.StoredState.read(context.connection().reopenArchive(target), shards))
        .thenApply(
            stored -> {
              earliestTime = stored.earliest() == null ? null : stored.earliest().getTime();
              latestTime = stored.latest() == null ? null : stored.latest().getTime();
              PointWriter created = new PointWriter(context, target, stored);
              writer = created;
              if (isClosed) {
                created.close();
              }
              loaded.complete(true);
              return created;
            });
  }

  private void onPublished(RestorePoint point) {
    context.meters().counter("twofold.archive.points").increment();
    latestTime = point.getTime();
    earliestTime = requireNonNullElse(earliestTime, latestTime);
    nextWarningMs = loop.nowMs() + MAX_LAG_MS;
    ArchiveConfig config = ArchiveConfig.find(context.topology().getMetadata());
    if (config != null
        && config.target().equals(target)
        && !isPruning
        && loop.nowMs() - prunedAtMs
            >= Math.min(config.getRetentionMs() / 10, MAX_PRUNING_INTERVAL_MS)) {
      startPruning(point, config.getRetentionMs());
    }
  }

  private void startPruning(RestorePoint latest, long retentionMs) {
    isPruning = true;
    long minPointCount = retentionMs / loop.getLimit(POINT_INTERVAL_MS) / 2;
    var _ =
        context
            .submitTask(
                () ->
                    pruner.pruneArchive(
                        context.connection().getArchive(target),
                        latest,
                        retentionMs,
                        minPointCount))
            .whenComplete(
                (earliest, failure) -> {
                  isPruning = false;
                  prunedAtMs = loop.nowMs();
                  if (failure == null) {
                    earliestTime = earliest.getTime();
                    pruningProblem = null;
                  } else {
                    pruningProblem =
                        "cannot delete expired objects: " + BlockingTask.describeFailure(failure);
                  }
                });
  }
}
