package io.twofold.node.cold;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.archive.ArchiveConfig;
import io.twofold.archive.ArchiveConnection;
import io.twofold.archive.ArchiveTarget;
import io.twofold.archive.BlockingTask;
import io.twofold.archive.LocationWorkers;
import io.twofold.document.cold.ColdConnection;
import io.twofold.document.cold.ColdLocation;
import io.twofold.document.cold.ColdReader;
import io.twofold.document.cold.ColdSource;
import io.twofold.document.cold.Pin;
import io.twofold.document.participant.ColdTier;
import io.twofold.document.participant.DocumentSettings;
import io.twofold.document.store.ColdHeads;
import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.ColdService;
import io.twofold.model.ColdStatus;
import io.twofold.model.ErrorCode;
import io.twofold.model.Tiering;
import io.twofold.model.TwofoldException;
import io.twofold.objectstore.ObjectStore;
import io.twofold.objectstore.StoreUrl;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.FeatureGate;
import io.twofold.replication.LeaderService;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Feature;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.Setting;
import io.twofold.runtime.Settings;
import io.twofold.snapshot.cut.ViewClient;
import io.twofold.topology.Topology;
import io.twofold.topology.TopologySettings;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.ColdSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's {@link ColdService}, and its part in the reads, moves and deletions. */
public final class ClusterColdTier implements ColdService, ColdTier, AutoCloseable {
  private static final long MAX_PERIOD_MS = Duration.ofDays(36_500).toMillis();
  private static final int UNPIN_TIMEOUT_MS = 8_000;

  private final Topology topology;
  private final EventLoop loop;
  private final ColdContext context;
  private final ColdReader reader;
  private final LocationCheck locationCheck;
  private final ColdStatusReader statusReader;
  private final Executor commandWorker;
  private final Executor driverWorker;
  private final ArchiveConnection archives;
  private final Function<Catalog, CompletableFuture<?>> publisher;

  /**
   * Creates the service. {@code client} runs on the first loop, and {@code publisher} puts a
   * changed catalog into effect.
   */
  public ClusterColdTier(
      NodeRuntime runtime,
      Topology topology,
      ClusterContext cluster,
      ViewClient client,
      ObjectStore.Factory stores,
      ArchiveConnection archives,
      Function<Catalog, CompletableFuture<?>> publisher) {
    this.topology = topology;
    this.archives = archives;
    this.publisher = publisher;
    loop = runtime.loops().getFirst();
    MeterRegistry meters = runtime.meters();
    ColdConnection connection = new ColdConnection(stores, cluster.catalog());
    reader =
        new ColdReader(
            loop, runtime.createWorker("cold-reader", ColdReader.THREAD_COUNT), connection, meters);
    context =
        new ColdContext(
            topology,
            cluster,
            connection,
            new LeaderReports(loop, topology.getRouter(), client),
            runtime.createWorker("cold-mover", SegmentTransfers.CONCURRENT_COUNT),
            new AtomicInteger(),
            Counter.builder("twofold.cold.moved.documents").register(meters),
            Counter.builder("twofold.cold.failed.transfers").register(meters));
    commandWorker = runtime.createWorker("cold-command", 2);
    driverWorker = runtime.createWorker("cold-driver", 1);
    locationCheck =
        new LocationCheck(
            loop,
            topology,
            client,
            stores,
            new LocationWorkers(() -> runtime.createWorker("cold-check", 1)));
    statusReader = new ColdStatusReader(context, loop, commandWorker);
  }

  @Override
  public ColdSource getSource() {
    return reader;
  }

  @Override
  public void startMover(ReplicatedStore host, ColdHeads heads, Predicate<byte[]> isLocked) {
    new ColdMover(context, host, heads, isLocked).start();
  }

  /** Is the {@link LeaderService} of the metadata shard. */
  public void startDrivers(ReplicatedStore store) {
    GenerationClock.start(context, store);
    PinDriver.start(context, archives, driverWorker, store);
  }

  @Override
  public CompletableFuture<ColdStatus> startColdTier(String url) {
    return runChange(
        () ->
            topology
                .fetchMetadata()
                .thenComposeAsync(metadata -> recordStart(metadata, StoreUrl.parse(url)), loop));
  }

  private CompletableFuture<ClusterMetadata> recordStart(ClusterMetadata metadata, StoreUrl url) {
    FeatureGate.requireEnabled(Feature.COLD_TIER, metadata.state().clusterVersion());
    Settings settings = context.cluster().settings();
    if (settings.get(TopologySettings.DOCUMENT_STORE_SERVERS) > 0) {
      throw createRefusal("documents in MongoDB cannot move to a cold tier");
    }
    if (settings.get(DocumentSettings.PLACEMENT) != DocumentSettings.ParticipantHost.STORE) {
      throw createRefusal("a cold tier needs document_participant_placement=store");
    }
    if (isStartedAt(metadata, url)) {
      return CompletableFuture.completedFuture(metadata);
    }
    return locationCheck
        .checkLocation(url)
        .thenCompose(
            marker -> {
              long generation = Math.max(Math.max(1, marker), topology.getClusterTimeMs() / 1_000);
              Tiering tiering = new Tiering(url.toString(), generation, generation, List.of());
              return topology.updateMetadata(
                  current -> isStartedAt(current, url) ? current : addTiering(current, tiering));
            });
  }

  private static boolean isStartedAt(ClusterMetadata metadata, StoreUrl url) {
    String present = metadata.catalog().tiering().url();
    if (present != null && !present.equals(url.toString())) {
      throw TwofoldException.invalid(
          ErrorCode.ALREADY_EXISTS, "the cold tier is at " + present + ", which never changes");
    }
    return present != null;
  }

  private static ClusterMetadata addTiering(ClusterMetadata metadata, Tiering tiering) {
    ClusterMetadata started = applyTiering(metadata, tiering);
    ArchiveTarget archive = ArchiveConfig.findRunningTarget(metadata);
    return archive == null
        ? started
        : ColdSettings.addUnpinnedArchive(started, archive.archiveId());
  }

  private static ClusterMetadata applyTiering(ClusterMetadata metadata, Tiering tiering) {
    Catalog catalog = metadata.catalog();
    return tiering.equals(catalog.tiering())
        ? metadata
        : metadata.withCatalog(catalog.withTiering(tiering).withVersion(catalog.version() + 1));
  }

  @Override
  public CompletableFuture<ColdStatus> setTiering(
      String collection, String after, @Nullable ChangeToken token) {
    return runChange(
        () ->
            topology
                .getAdministration()
                .applyOnce(
                    token,
                    "set tiering " + collection + " " + after,
                    "the tiering of collection " + collection,
                    metadata -> applyPolicy(metadata, collection, after)));
  }

  private static ClusterMetadata applyPolicy(
      ClusterMetadata metadata, String collection, String after) {
    int collectionId = metadata.catalog().getCollection(collection).id();
    Tiering tiering = metadata.catalog().tiering();
    if (after.equals(NO_TIERING)) {
      return applyTiering(metadata, tiering.withoutPolicy(collectionId));
    }
    long afterMs = parsePeriodMs(after);
    if (tiering.url() == null) {
      throw createRefusal("the cluster has no cold tier; run `twofold cold start` first");
    }
    return applyTiering(metadata, tiering.withPolicy(new Tiering.Policy(collectionId, afterMs)));
  }

  private static long parsePeriodMs(String after) {
    try {
      long afterMs = Setting.parseDurationMs(after);
      if (afterMs <= MAX_PERIOD_MS) {
        return afterMs;
      }
    } catch (IllegalArgumentException | ArithmeticException _) {
      // The error below names the valid values.
    }
    throw createRefusal("after must be a duration from 0s to 36500d, such as 7d, or " + NO_TIERING);
  }

  @Override
  public CompletableFuture<ColdStatus> getColdStatus() {
    return statusReader.readStatus();
  }

  /** Lists before it reads the ledger, which therefore has every own pin among those listed. */
  @Override
  public CompletableFuture<ColdStatus> deletePin(String name) {
    return topology
        .fetchMetadata()
        .thenComposeAsync(metadata -> listNamedPins(metadata, name), loop)
        .thenCompose(
            pins ->
                topology
                    .fetchMetadata()
                    .thenComposeAsync(metadata -> deleteForeignPins(metadata, pins), loop))
        .thenCompose(_ -> getColdStatus());
  }

  private CompletableFuture<List<Pin>> listNamedPins(ClusterMetadata metadata, String name) {
    if (metadata.catalog().tiering().url() == null) {
      throw createRefusal("the cluster has no cold tier");
    }
    return runCommand(
        () ->
            openLocation().listPins().stream()
                .filter(pin -> pin.name().equals(name) || pin.getHolder().equals(name))
                .toList());
  }

  private CompletableFuture<List<Pin>> deleteForeignPins(ClusterMetadata metadata, List<Pin> pins) {
    PinLedger ledger = PinLedger.read(metadata);
    List<Pin> foreignPins = pins.stream().filter(pin -> !ledger.hasPin(pin)).toList();
    if (foreignPins.isEmpty()) {
      throw createRefusal(
          pins.isEmpty()
              ? "the location has no pin or holder of that name; see the foreign_pins of the cold status"
              : "that pin is this cluster's own, which deletes it when it is due");
    }
    return runCommand(
        () -> {
          openLocation().deletePins(foreignPins);
          return foreignPins;
        });
  }

  private ColdLocation openLocation() throws IOException {
    return new ColdLocation(context.connection().getStore());
  }

  private <T> CompletableFuture<T> runCommand(BlockingTask<T> task) {
    return LocationCheck.addTimeout(
        loop, BlockingTask.submit(commandWorker, loop, task), UNPIN_TIMEOUT_MS);
  }

  @Override
  public void close() {
    context.connection().close();
  }

  private CompletableFuture<ColdStatus> runChange(
      Supplier<CompletableFuture<ClusterMetadata>> change) {
    return topology
        .getAdministration()
        .runUnlessSalvaged(change)
        .thenCompose(metadata -> publisher.apply(metadata.catalog()))
        .thenCompose(_ -> getColdStatus());
  }

  private static TwofoldException createRefusal(String message) {
    return TwofoldException.invalid(ErrorCode.MALFORMED, message);
  }
}
