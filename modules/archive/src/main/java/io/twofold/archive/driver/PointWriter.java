package io.twofold.archive.driver;

import static java.util.Objects.requireNonNull;

import io.twofold.archive.ArchiveTarget;
import io.twofold.archive.format.Archive;
import io.twofold.archive.format.Base;
import io.twofold.archive.format.ChainEnd;
import io.twofold.archive.format.PointSearch;
import io.twofold.archive.format.RestorePoint;
import io.twofold.archive.upload.ArchivedIndexes;
import io.twofold.model.ShardId;
import io.twofold.model.Tiering;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.Feature;
import io.twofold.snapshot.cut.LogCut;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.ColdSettings;
import io.twofold.topology.split.SplitOrigin;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Publishes consecutive points, from what it has read in the store until another writer takes a
 * number, or the store loses objects. A deposed leader may run one too, so it overwrites nothing.
 */
final class PointWriter {
  /** Leaves a chain's id the digits for a random number, which tells concurrent writers apart. */
  private static final int CHAIN_IDS_PER_MS = 1_000;

  /**
   * What a writer starts from.
   *
   * @param lastNumber the highest number of a point, readable or not, or 0
   * @param incompleteShards those of which the store has lost an object of {@code latest}
   */
  record StoredState(
      long lastNumber,
      @Nullable RestorePoint earliest,
      @Nullable RestorePoint latest,
      Map<ShardId, ShardBases.Newest> bases,
      Set<ShardId> incompleteShards) {

    static StoredState read(Archive archive, Collection<ShardId> shards) throws IOException {
      PointSearch search = new PointSearch(archive);
      long lastNumber = archive.findLastPointNumber().orElse(0);
      RestorePoint latest = search.findLatestPoint();
      Map<ShardId, ShardBases.Newest> bases = new TreeMap<>();
      for (ShardId shard : shards) {
        bases.put(
            shard,
            ShardBases.Newest.readConfirmed(
                archive.getShard(shard), findState(latest, shard).orElse(null)));
      }
      Set<ShardId> incompleteShards = new TreeSet<>();
      if (latest != null) {
        PointCheck check =
            new PointCheck(archive, search.findLastReadablePoint(latest.number() - 1));
        for (RestorePoint.ShardState state : latest.shards()) {
          if (!check.hasObjects(state)) {
            incompleteShards.add(state.shard());
          }
        }
      }
      return new StoredState(
          lastNumber, search.findEarliestPoint(), latest, bases, incompleteShards);
    }

    long getMaxChainId() {
      return Stream.concat(
              Stream.ofNullable(latest)
                  .flatMap(point -> point.shards().stream())
                  .map(state -> state.end().chainId()),
              bases.values().stream()
                  .flatMap(base -> Stream.ofNullable(base.summary()))
                  .map(Base.Summary::chainId))
          .reduce(0L, Math::max);
    }
  }

  private record ShardProgress(ShardChain chain, ShardBases bases) {
    boolean hasBase() {
      return isBaseOf(bases.getNewestBase(), chain.getEnd());
    }

    /** Returns whether this is a split's child whose chain will start from its parent's (R69). */
    boolean isAtOrigin() {
      return chain.getEnd() == null && chain.getOrigin() != null;
    }
  }

  private final DriverContext context;
  private final ArchiveTarget target;
  private final StoredState stored;
  private final PointLedger ledger;

  /** Whether the ledger has the latest stored point, or that point predates the ledger. */
  private final boolean isRecorded;

  private final long epochId;
  private final Map<ShardId, ShardProgress> shards = new TreeMap<>();
  private long lastNumber;
  private long cutTimeMs;

  /** The monotonic time of the latest cut. */
  private long cutAtMs;

  private long maxChainId;
  private boolean isConfirmed;
  private @Nullable RestorePoint published;
  private boolean isActive = true;

  PointWriter(
      DriverContext context,
      ArchiveTarget target,
      StoredState stored,
      PointLedger ledger,
      PointLedger.Entry recorded) {
    this.ledger = ledger;
    this.isRecorded = recorded.covers(stored.latest);
    this.context = context;
    this.target = target;
    this.stored = stored;
    this.epochId = context.topology().getEpoch().id();

    this.lastNumber = stored.lastNumber;
    this.maxChainId = stored.getMaxChainId();
  }

  boolean isActive() {
    return isActive && epochId == context.topology().getEpoch().id();
  }

  boolean hasDiverged() {
    return shards.values().stream().anyMatch(shard -> shard.chain.hasDiverged());
  }

  /** Returns whether the cluster is known to continue the archived history (B3). */
  boolean isConfirmed() {
    return isConfirmed && isActive() && !hasDiverged();
  }

  long getCutTimeMs() {
    return cutTimeMs;
  }

  long getCutAtMs() {
    return cutAtMs;
  }

  void close() {
    isActive = false;
  }

  /** Returns how many shards hold the next point up because their chain has no base yet. */
  int countShardsWithoutBase() {
    return (int)
        List.copyOf(shards.keySet()).stream()
            .filter(shard -> !getProgress(shard).isAtOrigin())
            .filter(shard -> !getProgress(shard).hasBase() && continueState(shard).isEmpty())
            .count();
  }

  Optional<String> findBaseProblem() {
    return shards.values().stream()
        .flatMap(shard -> Stream.ofNullable(shard.bases.getProblem()))
        .findFirst();
  }

  /** Takes a cut and archives the log up to it. Completes with no point while a base is missing. */
  CompletableFuture<Optional<RestorePoint>> writePoint() {
    Map<ShardId, Base.@Nullable Summary> basesBeforeCut = new TreeMap<>();
    shards.forEach((shard, progress) -> basesBeforeCut.put(shard, progress.bases.getNewestBase()));
    stored.bases.forEach((shard, newest) -> basesBeforeCut.putIfAbsent(shard, newest.summary()));
    ClusterMetadata metadataBeforeCut = context.topology().getMetadata();
    return context
        .cutTaker()
        .get()
        .thenApply(cut -> addColdFloor(cut, metadataBeforeCut))
        .thenCompose(
            cut -> {
              cutTimeMs = Math.max(1, ArchiveDriver.correctTime(context, cut.timeMs()));
              cutAtMs = context.loop().nowMs();
              return confirmChains(cut)
                  .thenCompose(_ -> extendChains(cut))
                  .thenCompose(_ -> publishPoint(cut, basesBeforeCut));
            });
  }

  /** A floor from before the cut bounds the segments that its heads name (R277). */
  private static LogCut addColdFloor(LogCut cut, ClusterMetadata metadataBeforeCut) {
    Tiering tiering = ColdSettings.copyGenerations(metadataBeforeCut, cut.catalog().tiering());
    return new LogCut(
        cut.timeMs(), cut.catalog().withTiering(tiering), cut.foundingCounts(), cut.positions());
  }

  /** B3: no shard uploads before all are known to continue the archived history. */
  private CompletableFuture<?> confirmChains(LogCut cut) {
    return CompletableFuture.allOf(
            cut.positions().stream()
                .map(position -> getProgress(position.shard()).chain.confirmEnd(position))
                .toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () -> {
              if (hasDiverged()) {
                throw TwofoldException.unavailable(ArchiveDriver.DIVERGENCE_PROBLEM);
              }
              if (!isConfirmed) {
                isConfirmed = true;
                shards.forEach(
                    (shard, progress) -> {
                      if (needsNewChain(shard)) {
                        progress.chain.endChain();
                      }
                    });
              }
            });
  }

  /** Positions may repeat after a recovery, and no point can follow a lost object. */
  private boolean needsNewChain(ShardId shard) {
    return (stored.latest != null && stored.latest.epochId() != epochId)
        || stored.incompleteShards.contains(shard);
  }

  private CompletableFuture<?> extendChains(LogCut cut) {
    long newChainId =
        Math.max(cutTimeMs, maxChainId / CHAIN_IDS_PER_MS + 1) * CHAIN_IDS_PER_MS
            + context.loop().random().nextInt(CHAIN_IDS_PER_MS);
    maxChainId = newChainId;
    // All uploads at once would take the nodes' cores and disks from the commits for a moment.
    List<LogCut.ShardPosition> positions =
        cut.positions().stream()
            .sorted(Comparator.comparingInt(position -> position.shard().index()))
            .toList();
    // The replicas must learn of a new chain before they discard the entries after its start.
    boolean isCurrent =
        positions.stream().allMatch(position -> getProgress(position.shard()).hasBase());
    long spreadMs = isCurrent ? context.loop().getLimit(ArchiveDriver.POINT_INTERVAL_MS) / 2 : 0;
    CompletableFuture<?>[] uploads = new CompletableFuture<?>[positions.size()];
    for (int index = 0; index < uploads.length; index++) {
      LogCut.ShardPosition position = positions.get(index);
      CompletableFuture<Boolean> due = new CompletableFuture<>();
      context.loop().schedule(spreadMs * index / uploads.length, () -> due.complete(true));
      uploads[index] =
          due.thenCompose(_ -> getProgress(position.shard()).chain.extendTo(position, newChainId));
    }
    return CompletableFuture.allOf(uploads).whenComplete((_, _) -> onChainsExtended(cut));
  }

  private void onChainsExtended(LogCut cut) {
    if (!isActive() || hasDiverged()) {
      return;
    }
    Map<ShardId, Long> indexes = new TreeMap<>();
    for (LogCut.ShardPosition position : cut.positions()) {
      ShardProgress progress = getProgress(position.shard());
      ChainEnd end = progress.chain.getEnd();
      indexes.put(position.shard(), end == null ? position.position().index() : end.getIndex());
      if (end != null) {
        progress.bases.uploadIfDue(end.chainId(), position, cutTimeMs, published != null);
      }
    }
    for (NodeConfig node : context.topology().getMetadata().listNodes()) {
      if (context.topology().getHealth().isReachable(node.id())) {
        context.loop().send(node.id(), ArchivedIndexes.ADDRESS, new ArchivedIndexes(indexes));
      }
    }
  }

  /** B4: every shard must have a base, and its chain must reach from there to the cut. */
  private CompletableFuture<Optional<RestorePoint>> publishPoint(
      LogCut cut, Map<ShardId, Base.@Nullable Summary> bases) {
    List<RestorePoint.ShardState> states = new ArrayList<>();
    for (LogCut.ShardPosition position : cut.positions()) {
      ChainEnd end = getProgress(position.shard()).chain.getEnd();
      Base.Summary base = bases.get(position.shard());
      Optional<RestorePoint.ShardState> state =
          isBaseOf(base, end)
              ? Optional.of(
                  new RestorePoint.ShardState(
                      position.shard(), requireNonNull(base).number(), null, requireNonNull(end)))
              : continueState(position.shard());
      if (!isActive()
          || hasDiverged()
          || state.isEmpty()
          || !requireNonNull(end).position().equals(position.position())) {
        return CompletableFuture.completedFuture(Optional.empty());
      }
      states.add(state.get());
    }
    RestorePoint latest = getLatestPoint();
    long latestTimeMs = latest == null ? 0 : latest.timeMs();
    boolean isStepBack = cutTimeMs <= latestTimeMs;
    if (isStepBack && latestTimeMs - cutTimeMs <= ArchiveDriver.MAX_CLOCK_OFFSET_MS) {
      // The clocks of two leaders differ a little, and the next cut is late enough.
      return CompletableFuture.completedFuture(Optional.empty());
    }
    long number = lastNumber + 1;
    long runStartNumber = chooseRunStart(latest, isStepBack ? number : 1);
    long timeMs = isStepBack && runStartNumber == 0 ? latestTimeMs + 1 : cutTimeMs;
    RestorePoint previous = published;
    int clusterVersion = getClusterVersion();
    CompletableFuture<?> recorded =
        runStartNumber == 0
            ? CompletableFuture.allOf()
            : ledger.writeEntry(
                target,
                number,
                latestTimeMs,
                context.topology().getMetadata().getReplicas(ShardId.METADATA));
    ArchiveTask<Optional<RestorePoint>> publication =
        archive -> {
          RestorePoint point =
              new RestorePoint(
                  number,
                  timeMs,
                  epochId,
                  archive.putCatalog(
                      cut.catalog(), number, runStartNumber, clusterVersion, previous),
                  cut.foundingCounts(),
                  states,
                  runStartNumber);
          return archive.putPoint(point) ? Optional.of(point) : Optional.empty();
        };
    CompletableFuture<Optional<RestorePoint>> noPoint =
        CompletableFuture.completedFuture(Optional.empty());
    return recorded
        .thenCompose(_ -> checkObjects(latest, states))
        .thenCompose(isComplete -> isComplete ? submitTask(publication) : noPoint)
        // A later loss of these objects takes the point too, which the next round reads back.
        .thenCompose(
            point -> point.isEmpty() ? noPoint : confirmPoint(point.get(), latest, previous))
        .thenApply(
            point -> {
              lastNumber = number;
              published = point.orElse(null);
              isActive &= point.isPresent();
              return point;
            });
  }

  /**
   * Deletes a point whose objects the store has lost since the first check, as if that loss had
   * taken it too. Otherwise a point that cannot be restored would stay for the retention (B4).
   */
  private CompletableFuture<Optional<RestorePoint>> confirmPoint(
      RestorePoint point, @Nullable RestorePoint latest, @Nullable RestorePoint previous) {
    return checkObjects(latest, point.shards())
        .thenCompose(
            hasObjects ->
                submitTask(
                    archive -> {
                      PointCheck check = new PointCheck(archive, previous);
                      if (hasObjects && check.hasCatalog(point)) {
                        return Optional.of(point);
                      }
                      check.deleteIfLast(point);
                      return Optional.empty();
                    }));
  }

  /** Completes with whether the store has what {@code states} add to {@code previous} (B4). */
  private CompletableFuture<Boolean> checkObjects(
      @Nullable RestorePoint previous, List<RestorePoint.ShardState> states) {
    List<CompletableFuture<Boolean>> results = new ArrayList<>();
    results.add(submitTask(archive -> new PointCheck(archive, previous).hasPreviousPoint()));
    for (RestorePoint.ShardState state : states) {
      results.add(submitTask(archive -> new PointCheck(archive, previous).hasObjects(state)));
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> results.stream().allMatch(CompletableFuture::resultNow));
  }

  private interface ArchiveTask<T> {
    T runOn(Archive archive) throws IOException;
  }

  private <T> CompletableFuture<T> submitTask(ArchiveTask<T> task) {
    return context.submitTask(
        target.url(), () -> task.runOn(context.connection().getArchive(target)));
  }

  /** Returns the {@link RestorePoint#runStartNumber} of the point after {@code latest}. */
  private long chooseRunStart(@Nullable RestorePoint latest, long minNumber) {
    if (latest != null && latest.hasRun()) {
      return Math.max(latest.runStartNumber(), minNumber);
    }
    return Feature.ARCHIVE_POINT_RUNS.isEnabledAt(getClusterVersion()) ? minNumber : 0;
  }

  /** Other nodes may write the formats of a version before this one has stored it. */
  private int getClusterVersion() {
    return Math.max(
        context.loop().getClusterVersion(),
        context.topology().getMetadata().state().clusterVersion());
  }

  private ShardProgress getProgress(ShardId shard) {
    return shards.computeIfAbsent(
        shard,
        _ -> {
          ChainEnd end =
              findState(stored.latest, shard).map(RestorePoint.ShardState::end).orElse(null);
          ShardBases.Newest newest = stored.bases.getOrDefault(shard, ShardBases.Newest.NONE);
          return new ShardProgress(
              new ShardChain(
                  context,
                  target,
                  shard,
                  end,
                  end == null ? findNewOrigin(shard) : null,
                  isRecorded,
                  this::isActive),
              new ShardBases(context, target, shard, newest, this::isActive));
        });
  }

  @Nullable RestorePoint getLatestPoint() {
    return published != null ? published : stored.latest;
  }

  /** Returns the origin of a shard that the latest point lacks, if there is such a point. */
  private @Nullable SplitOrigin findNewOrigin(ShardId shard) {
    return getLatestPoint() == null
        ? null
        : context.topology().getMetadata().state().splits().findOrigin(shard).orElse(null);
  }

  /**
   * Returns the state at the end of a shard's chain that uses only the latest point's bases. Those
   * were complete before any later split, unlike the newest ones (R69).
   */
  private Optional<RestorePoint.ShardState> continueState(ShardId shard) {
    ShardChain chain = getProgress(shard).chain;
    ChainEnd end = chain.getEnd();
    SplitOrigin origin = chain.getOrigin();
    if (end == null) {
      return Optional.empty();
    }
    Optional<RestorePoint.ShardState> latest = findState(getLatestPoint(), shard);
    return latest.isPresent() || origin == null
        ? latest
            .filter(state -> state.end().chainId() == end.chainId())
            .map(state -> state.withEnd(end))
        : continueState(origin.parent())
            .map(
                parent ->
                    new RestorePoint.ShardState(
                        shard, 0, new RestorePoint.Fork(parent, origin.position()), end));
  }

  private static boolean isBaseOf(Base.@Nullable Summary base, @Nullable ChainEnd end) {
    return base != null && end != null && base.chainId() == end.chainId();
  }

  static Optional<RestorePoint.ShardState> findState(@Nullable RestorePoint point, ShardId shard) {
    return point == null
        ? Optional.empty()
        : point.shards().stream().filter(state -> state.shard().equals(shard)).findAny();
  }
}
