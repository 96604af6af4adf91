package io.twofold.node.cold;

import io.twofold.archive.ArchiveConfig;
import io.twofold.archive.BlockingTask;
import io.twofold.document.cold.ColdLocation;
import io.twofold.document.cold.ColdReader;
import io.twofold.document.cold.Pin;
import io.twofold.model.Catalog;
import io.twofold.model.ColdService;
import io.twofold.model.ColdStatus;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.Tiering;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Setting;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.ColdSettings;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds a {@link ColdStatus} from the metadata, the leaders' reports and the location's pins. */
final class ColdStatusReader {
  private static final int MAX_LISTED_PIN_COUNT = 100;

  /** A rewrite waits for the start of a generation, a pass, the next floor and its pin. */
  private static final int SLACK_GENERATION_COUNT = 4;

  /** Covers an election, and an archive's interval between two prunings. */
  private static final long SLACK_MS = 70_000;

  private static final String DIVERGENCE_PROBLEM =
      "another cluster has deleted segments that this one may need, as after a start from an old disk image, so moves and deletions have stopped";

  private final ColdContext context;
  private final EventLoop loop;
  private final Executor worker;

  /** Concurrent calls share it, so a store that hangs queues no tasks. */
  private CompletableFuture<List<Pin>> listing = CompletableFuture.completedFuture(List.of());

  private record Pins(List<Pin> pins, @Nullable String problem) {}

  ColdStatusReader(ColdContext context, EventLoop loop, Executor worker) {
    this.context = context;
    this.loop = loop;
    this.worker = worker;
  }

  /** Thread-safe. */
  CompletableFuture<ColdStatus> readStatus() {
    return context.topology().fetchMetadata().thenComposeAsync(this::readStatus, loop);
  }

  private CompletableFuture<ColdStatus> readStatus(ClusterMetadata metadata) {
    if (ColdSettings.getTiering(metadata).url() == null) {
      return CompletableFuture.completedFuture(ColdStatus.OFF);
    }
    List<ShardId> shards = new ArrayList<>(List.of(ShardId.METADATA));
    shards.addAll(context.cluster().getShardMap().listShards(Role.DOCUMENT));
    return context
        .reports()
        .fetchReports(shards)
        .thenCombine(listPins(), (reports, pins) -> createStatus(metadata, reports, pins));
  }

  private CompletableFuture<Pins> listPins() {
    if (listing.isDone()) {
      listing =
          BlockingTask.submit(
              worker, loop, () -> new ColdLocation(context.connection().getStore()).listPins());
    }
    return LocationCheck.addTimeout(loop, listing, ColdReader.TIMEOUT_MS)
        .thenApply(pins -> new Pins(pins, null))
        .exceptionally(failure -> new Pins(List.of(), BlockingTask.describeFailure(failure)));
  }

  private ColdStatus createStatus(ClusterMetadata metadata, List<ColdReport> reports, Pins pins) {
    Tiering tiering = ColdSettings.getTiering(metadata);
    PinLedger ledger = PinLedger.read(metadata);
    // The ledger may have gained or lost a pin since the listing.
    PinLedger newest = PinLedger.read(context.topology().getMetadata());
    boolean isLocationEmpty = ledger.isActive() && pins.problem == null && pins.pins.isEmpty();
    String problem =
        Stream.of(
                Stream.of(DIVERGENCE_PROBLEM).filter(_ -> ledger.isDiverged()),
                Stream.ofNullable(pins.problem),
                Stream.of("the location lacks the cluster's pins").filter(_ -> isLocationEmpty),
                reports.stream().flatMap(report -> Stream.ofNullable(report.problem())),
                Stream.of("the deletion of old segments is overdue; see lowest_pin")
                    .filter(_ -> isDeletionOverdue(metadata, ledger)))
            .flatMap(problems -> problems)
            .findFirst()
            .orElse(null);
    ColdStatus.State state = problem == null ? ColdStatus.State.CURRENT : ColdStatus.State.BEHIND;
    return new ColdStatus(
        ledger.isDiverged() ? ColdStatus.State.DIVERGED : state,
        tiering.url(),
        listCollections(metadata.catalog(), reports),
        findErasedTime(tiering, ledger),
        pins.pins.isEmpty() ? null : pins.pins.getFirst().name(),
        pins.pins.stream()
            .filter(pin -> !ledger.hasPin(pin) && !newest.hasPin(pin))
            .map(Pin::name)
            .limit(MAX_LISTED_PIN_COUNT)
            .toList(),
        problem);
  }

  private static boolean isDeletionOverdue(ClusterMetadata metadata, PinLedger ledger) {
    ArchiveConfig archive = ArchiveConfig.find(metadata);
    long maxAgeMs =
        ColdSettings.getRewriteIntervalMs(metadata)
            + ColdSettings.getDeletionDelayMs(metadata)
            + (archive == null || archive.mode() != ArchiveConfig.Mode.RUNNING
                ? 0
                : archive.getRetentionMs())
            + SLACK_GENERATION_COUNT * ColdSettings.getGenerationLengthMs(metadata)
            + SLACK_MS;
    long generation = ColdSettings.getTiering(metadata).generation();
    return ledger.erasedGeneration() > 0
        && (generation - ledger.erasedGeneration()) * 1_000 > maxAgeMs;
  }

  /** Subtracts the lead that wrong clocks have given the generations. */
  private @Nullable Instant findErasedTime(Tiering tiering, PinLedger ledger) {
    long timeMs = context.topology().getLatestClusterTimeMs();
    long leadSeconds = timeMs == 0 ? 0 : Math.max(0, tiering.generation() - timeMs / 1_000);
    return ledger.erasedGeneration() == 0
        ? null
        : Instant.ofEpochSecond(ledger.erasedGeneration() - leadSeconds);
  }

  private static List<ColdStatus.TieredCollection> listCollections(
      Catalog catalog, List<ColdReport> reports) {
    Map<Integer, List<ColdReport.Tally>> talliesById =
        reports.stream()
            .flatMap(report -> report.tallies().stream())
            .collect(Collectors.groupingBy(ColdReport.Tally::collectionId));
    List<ColdStatus.TieredCollection> collections = new ArrayList<>();
    for (Catalog.DocumentCollection collection : catalog.collections().values()) {
      Optional<Tiering.Policy> policy = catalog.tiering().findPolicy(collection.id());
      List<ColdReport.Tally> tallies = talliesById.getOrDefault(collection.id(), List.of());
      if (policy.isPresent() || !tallies.isEmpty()) {
        collections.add(
            new ColdStatus.TieredCollection(
                collection.name(),
                policy
                    .map(present -> Setting.formatDuration(present.afterMs()))
                    .orElse(ColdService.NO_TIERING),
                tallies.stream().mapToLong(ColdReport.Tally::documentCount).sum(),
                tallies.stream().mapToLong(ColdReport.Tally::byteCount).sum()));
      }
    }
    return collections;
  }
}
