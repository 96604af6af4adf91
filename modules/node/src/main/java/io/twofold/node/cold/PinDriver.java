package io.twofold.node.cold;

import static java.util.Objects.requireNonNullElse;

import io.twofold.archive.ArchiveConfig;
import io.twofold.archive.ArchiveConnection;
import io.twofold.archive.ArchiveTarget;
import io.twofold.archive.BlockingTask;
import io.twofold.archive.format.Archive;
import io.twofold.archive.format.PointSearch;
import io.twofold.archive.format.RestorePoint;
import io.twofold.document.cold.ColdLocation;
import io.twofold.document.cold.Pin;
import io.twofold.model.Tiering;
import io.twofold.replication.LeaderService;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.EventLoop;
import io.twofold.topology.Topology;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.ColdSettings;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the cluster's pins, and deletes the generations that no pin claims, during one leadership
 * of the metadata shard (R278 to R280). A deposed leader's round does no harm.
 */
final class PinDriver {
  private static final long POLL_INTERVAL_MS = 100;
  private static final long MAX_RETRY_DELAY_MS = 2_000;

  /** An election loses at most this part of a generation from the ages of the pins. */
  private static final int ROUNDS_PER_GENERATION = 8;

  private final ColdContext context;
  private final Topology topology;
  private final ArchiveConnection archives;
  private final Executor worker;
  private final EventLoop loop;

  /** The generation in which this leader has last written a pin, or 0. */
  private long pinnedGeneration;

  /** A pin whose write or check has failed. Repeating it keeps the ledger short. */
  private @Nullable Pin pendingPin;

  /** The ledger as the last round left it, which was committed before {@link #observedAtMs}. */
  private @Nullable PinLedger observedLedger;

  private long observedAtMs;
  private long nextRoundMs = Long.MIN_VALUE;
  private @Nullable String problem;

  private PinDriver(
      ColdContext context, ArchiveConnection archives, Executor worker, EventLoop loop) {
    this.context = context;
    this.topology = context.topology();
    this.archives = archives;
    this.worker = worker;
    this.loop = loop;
  }

  static void start(
      ColdContext context, ArchiveConnection archives, Executor worker, ReplicatedStore store) {
    PinDriver driver = new PinDriver(context, archives, worker, store.loop());
    context.reports().addLeader(store, () -> ColdReport.ofProblem(driver.problem));
    LeaderService.createPeriodic(POLL_INTERVAL_MS, driver::runRoundIfDue).start(store);
  }

  private CompletableFuture<?> runRoundIfDue() {
    ClusterMetadata known = topology.getMetadata();
    Tiering tiering = ColdSettings.getTiering(known);
    if (tiering.url() == null
        || topology.getEpoch().isSalvaged()
        || PinLedger.read(known).isDiverged()
        || (loop.nowMs() < nextRoundMs
            && (problem != null || tiering.generation() == pinnedGeneration))) {
      return CompletableFuture.allOf();
    }
    long intervalMs = ColdSettings.getGenerationLengthMs(known) / ROUNDS_PER_GENERATION;
    return addElapsedTime()
        .thenCompose(this::pinStoppedArchives)
        .thenCompose(this::writePinIfDue)
        .thenCompose(this::deleteUnneeded)
        .whenCompleteAsync(
            (metadata, failure) -> {
              problem = failure == null ? null : BlockingTask.describeFailure(failure);
              observedLedger = failure == null ? PinLedger.read(metadata) : null;
              observedAtMs = loop.nowMs();
              nextRoundMs =
                  observedAtMs
                      + (failure == null ? intervalMs : Math.min(intervalMs, MAX_RETRY_DELAY_MS));
            },
            loop);
  }

  /** Adds nothing if another leader has changed the ledger, so no time counts twice. */
  private CompletableFuture<ClusterMetadata> addElapsedTime() {
    PinLedger observed = observedLedger;
    long elapsedMs = loop.nowMs() - observedAtMs;
    return updateLedger(
        ledger -> ledger.equals(observed) ? ledger.withAddedAge(elapsedMs) : ledger);
  }

  /** Precedes the deletion of the own pins that have protected such an archive's points. */
  private CompletableFuture<ClusterMetadata> pinStoppedArchives(ClusterMetadata metadata) {
    Optional<String> stoppedId =
        ColdSettings.listUnpinnedArchives(metadata).stream()
            .filter(id -> !isRunning(metadata, id))
            .findFirst();
    if (stoppedId.isEmpty()) {
      return CompletableFuture.completedFuture(metadata);
    }
    String archiveId = stoppedId.get();
    long floor =
        Math.min(
            PinLedger.read(metadata).getLowestFloor(), ColdSettings.getTiering(metadata).floor());
    Pin pin = createPin(floor, "archive" + Integer.toHexString(archiveId.hashCode()));
    return runTask(
            location -> {
              location.writePin(pin);
              return pin;
            })
        .thenCompose(
            _ ->
                topology.updateMetadata(
                    current ->
                        isRunning(current, archiveId)
                            ? current
                            : ColdSettings.removeUnpinnedArchive(current, archiveId)))
        .thenComposeAsync(this::pinStoppedArchives, loop);
  }

  private static boolean isRunning(ClusterMetadata metadata, String archiveId) {
    ArchiveTarget running = ArchiveConfig.findRunningTarget(metadata);
    return running != null && running.archiveId().equals(archiveId);
  }

  private CompletableFuture<ClusterMetadata> writePinIfDue(ClusterMetadata metadata) {
    long generation = ColdSettings.getTiering(metadata).generation();
    if (generation == pinnedGeneration || PinLedger.read(metadata).isDiverged()) {
      return CompletableFuture.completedFuture(metadata);
    }
    CompletableFuture<Pin> chosen =
        pendingPin != null
            ? CompletableFuture.completedFuture(pendingPin)
            : BlockingTask.submit(worker, loop, () -> computeNeededFloor(metadata))
                .thenApply(floor -> createPin(floor, Long.toHexString(loop.random().nextLong())));
    return chosen
        .thenCompose(this::writeAndCheckPin)
        .thenApply(
            updated -> {
              pendingPin = null;
              pinnedGeneration = generation;
              return updated;
            });
  }

  /** Runs on the worker. Returns the floor of the archive's earliest point, or the cluster's. */
  private long computeNeededFloor(ClusterMetadata metadata) {
    long floor = ColdSettings.getTiering(metadata).floor();
    ArchiveTarget target = ArchiveConfig.findRunningTarget(metadata);
    if (target == null) {
      return floor;
    }
    long previousFloor = PinLedger.read(metadata).findNewestChecked().map(Pin::floor).orElse(floor);
    try {
      Archive archive = archives.reopenArchive(target);
      RestorePoint earliest = new PointSearch(archive).findEarliestPoint();
      Tiering tiering = earliest == null ? Tiering.NONE : archive.readCatalog(earliest).tiering();
      return tiering.url() == null ? previousFloor : Math.min(floor, tiering.floor());
    } catch (IOException _) {
      // The archive's status shows the cause, and the previous pin covers all of its points.
      return previousFloor;
    }
  }

  private CompletableFuture<ClusterMetadata> writeAndCheckPin(Pin pin) {
    pendingPin = pin;
    return updateLedger(ledger -> ledger.withUnchecked(pin))
        .thenCompose(
            metadata -> {
              Optional<Pin> previous = PinLedger.read(metadata).findNewestChecked();
              return runTask(
                      location -> {
                        location.writePin(pin);
                        return location.hasDiverged(pin, previous.orElse(null));
                      })
                  .thenCompose(
                      hasDiverged ->
                          updateLedger(ledger -> recordCheck(ledger, pin, previous, hasDiverged)));
            });
  }

  /** Another leader that has checked a pin since may have deleted {@code previous} itself. */
  private static PinLedger recordCheck(
      PinLedger ledger, Pin pin, Optional<Pin> previous, boolean hasDiverged) {
    if (!hasDiverged) {
      return ledger.withChecked(pin);
    }
    return ledger.findNewestChecked().equals(previous) ? ledger.withDivergence() : ledger;
  }

  private CompletableFuture<ClusterMetadata> deleteUnneeded(ClusterMetadata metadata) {
    PinLedger current = PinLedger.read(metadata);
    boolean hasStoppedArchive =
        ColdSettings.listUnpinnedArchives(metadata).stream()
            .anyMatch(id -> !isRunning(metadata, id));
    if (!current.isActive() || hasStoppedArchive) {
      return CompletableFuture.completedFuture(metadata);
    }
    List<Pin> superseded = current.listSuperseded(ColdSettings.getDeletionDelayMs(metadata));
    return runTask(
            location -> {
              location.deletePins(superseded);
              return location.deleteUnpinnedGenerations(
                  current.withoutPins(superseded).getLowestFloor());
            })
        .thenCompose(
            floor ->
                updateLedger(ledger -> ledger.withoutPins(superseded).withErasedGeneration(floor)));
  }

  private Pin createPin(long floor, String suffix) {
    return Pin.create(
        requireNonNullElse(topology.getServedHistory().historyId(), ""), floor, suffix);
  }

  private CompletableFuture<ClusterMetadata> updateLedger(UnaryOperator<PinLedger> change) {
    return topology
        .updateMetadata(metadata -> change.apply(PinLedger.read(metadata)).applyTo(metadata))
        .whenCompleteAsync((_, _) -> {}, loop);
  }

  private interface LocationTask<T> {
    T run(ColdLocation location) throws IOException;
  }

  private <T> CompletableFuture<T> runTask(LocationTask<T> task) {
    return BlockingTask.submit(
        worker, loop, () -> task.run(new ColdLocation(context.connection().getStore())));
  }
}
