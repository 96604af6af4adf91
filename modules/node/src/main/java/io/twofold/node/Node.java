package io.twofold.node;

import io.twofold.api.wire.FeedWire;
import io.twofold.archive.ArchiveSettings;
import io.twofold.archive.ClusterArchive;
import io.twofold.archive.upload.NodeUploader;
import io.twofold.coordinator.CoordinatorSettings;
import io.twofold.coordinator.feed.FeedShards;
import io.twofold.coordinator.gateway.CallService;
import io.twofold.coordinator.gateway.Gateway;
import io.twofold.coordinator.gateway.OperationCodec;
import io.twofold.coordinator.trace.Tracer;
import io.twofold.document.external.DocumentDatabases;
import io.twofold.document.external.DocumentFences;
import io.twofold.document.json.ValueMapping;
import io.twofold.document.participant.DocumentBinder;
import io.twofold.document.participant.DocumentServices;
import io.twofold.document.participant.DocumentSettings;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterService;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.ServedHistory;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.Status;
import io.twofold.node.cold.ClusterColdTier;
import io.twofold.node.expiry.ExpiryService;
import io.twofold.node.imports.ImportService;
import io.twofold.node.leadership.NodeWaits;
import io.twofold.node.split.ShardSplitter;
import io.twofold.objectstore.ObjectStore;
import io.twofold.raft.RaftSettings;
import io.twofold.raft.log.LogSettings;
import io.twofold.raft.log.Redundancy;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.EarlyMessages;
import io.twofold.replication.Endpoint;
import io.twofold.replication.LeaderService;
import io.twofold.replication.ReplicaHost;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ReplicationSettings;
import io.twofold.replication.ShardExpiry;
import io.twofold.replication.external.ExternalStore;
import io.twofold.replication.external.FenceAccess;
import io.twofold.rowstore.RowBinder;
import io.twofold.rowstore.RowStore;
import io.twofold.rowstore.external.ExternalRowSettings;
import io.twofold.rowstore.external.ExternalRows;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.Setting;
import io.twofold.runtime.system.RuntimeSettings;
import io.twofold.snapshot.SnapshotService;
import io.twofold.snapshot.cut.BackupDriver;
import io.twofold.snapshot.cut.BackupSettings;
import io.twofold.snapshot.cut.CutScheduler;
import io.twofold.snapshot.cut.Salvage;
import io.twofold.snapshot.cut.ViewClient;
import io.twofold.snapshot.view.ShardViews;
import io.twofold.snapshot.view.ViewResources;
import io.twofold.storage.StorageEngine;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.Topology;
import io.twofold.topology.TopologySettings;
import io.twofold.topology.health.RelayingRuntime;
import io.twofold.topology.identity.ClusterIdentity;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.RequiredVersion;
import io.twofold.topology.metadata.SharedSettings;
import io.twofold.topology.placement.ShardCreations;
import io.twofold.topology.recovery.Epoch;
import io.twofold.transaction.PreparedAttemptGauge;
import io.twofold.transaction.TransactionSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One running node. */
public final class Node implements AutoCloseable {
  /** Every setting that a node's modules read. */
  public static final List<Setting<?>> SETTINGS =
      Stream.of(
              RuntimeSettings.ALL,
              LogSettings.ALL,
              RaftSettings.ALL,
              TopologySettings.ALL,
              CoordinatorSettings.ALL,
              TransactionSettings.ALL,
              DocumentSettings.ALL,
              ExternalRowSettings.ALL,
              BackupSettings.ALL,
              ArchiveSettings.ALL,
              ReplicationSettings.ALL)
          .flatMap(List::stream)
          .toList();

  /** The settings that all nodes must share. Each node may have its own value of any other. */
  public static final SharedSettings SHARED_SETTINGS =
      new SharedSettings(
          List.of(
              DocumentSettings.PLACEMENT,
              TopologySettings.ROW_STORE_SERVERS,
              TopologySettings.DOCUMENT_STORE_SERVERS),
          List.of(CoordinatorSettings.OUTCOME_RETENTION, CoordinatorSettings.FEED_RETENTION));

  private static final int MAX_VIEW_COUNT = 64;

  /** A view of external rows holds a connection to their database. */
  private static final int MAX_DATABASE_VIEW_COUNT = 2;

  private static final int MACHINE_POLL_INTERVAL_MS = 100;
  private static final int BUSY_CPU_PERCENT = 90;

  private final Topology topology;
  private final ClusterContext context;
  private final RowStore rowStore;
  private final @Nullable ExternalRows externalRows;
  private final @Nullable DocumentDatabases externalDocuments;
  private final ExternalStores externalStores;
  private final ShardCreations shardCreations;
  private final Gateway gateway;
  private final ExpiryService expiry;
  private final CatalogPublisher catalogPublisher;
  private final SchemaChanger schemaChanger;
  private final SnapshotService snapshotService;
  private final FeedService feedService;
  private final ImportService importService;
  private final ViewResources viewResources;
  private final ClusterArchive archive;
  private final ClusterColdTier coldTier;
  private final ClusterService clusterService;
  private final DocumentServices documentServices;
  private final ShardSplitter splitter;
  private final ReplicaHost replicaHost;
  private final LocalReplicas replicas;
  private final NodeRecovery recovery;
  private final EventLoop firstLoop;

  private Node(
      RelayingRuntime runtime,
      StorageEngine engine,
      ExternalDatabases databases,
      ObjectStore.Factory archiveStores,
      ClusterConfig config)
      throws IOException {
    ShardCounts shardCounts = config.shardCounts();
    topology = new Topology(runtime, config, SHARED_SETTINGS, getParticipantHosts(config));
    shardCreations = new ShardCreations(topology);
    ToIntFunction<InternalLimit> limits = runtime.loops().getFirst()::getLimit;
    context =
        new ClusterContext(
            config.createFoundingMap(),
            topology.getRouter(),
            () -> topology.getMetadata().catalog(),
            config.settings(),
            runtime.meters(),
            runtime.getMemoryPlan(config.settings()),
            this::openExpiry);
    rowStore = new RowStore(context);
    externalRows =
        databases.rows().isEmpty()
            ? null
            : new ExternalRows(
                runtime,
                context,
                databases.rows(),
                topology::getFoundingId,
                topology.getHealth().getDatabaseMonitor());
    Map<Role, ExternalStore> storesByRole = new EnumMap<>(Role.class);
    Map<Role, FenceAccess> fencesByRole = new EnumMap<>(Role.class);
    if (externalRows != null) {
      fencesByRole.put(Role.ROW, externalRows.getFences());
      storesByRole.put(Role.ROW, externalRows);
    }
    externalDocuments =
        databases.documents() == null ? null : databases.documents().apply(topology::getFoundingId);
    if (externalDocuments != null) {
      externalDocuments.setShardMapSource(context::getShardMap);
      topology.getHealth().setDatabaseWarningSource(externalDocuments::listWarnings);
      storesByRole.put(Role.DOCUMENT, externalDocuments);
      fencesByRole.put(Role.DOCUMENT, new DocumentFences(externalDocuments, context.catalog()));
    }
    externalStores = new ExternalStores(storesByRole);
    topology.getHealth().setDatabaseProber(externalStores::probeDatabase);
    int rowPageBytes = limits.applyAsInt(RowBinder.MAX_PAGE_BYTES);
    RowBinder rowBinder = new RowBinder(shardCounts, rowPageBytes);
    int documentPageBytes = limits.applyAsInt(DocumentBinder.MAX_PAGE_BYTES);
    ValueMapping documentMapping =
        externalDocuments == null ? ValueMapping.VERBATIM : externalDocuments.getValueMapping();
    DocumentBinder documentBinder =
        new DocumentBinder(
            shardCounts, externalDocuments == null, documentPageBytes, documentMapping);
    Supplier<CompletableFuture<Catalog>> catalogFetcher =
        () -> topology.fetchMetadata().thenApply(ClusterMetadata::catalog);
    gateway =
        new Gateway(
            runtime.loops(),
            runtime.createWorker("result-decoder", 2),
            context,
            new OperationCodec(rowBinder, documentBinder),
            catalogFetcher,
            this::serveSnapshotOrFeed);
    expiry = new ExpiryService(topology, context, gateway);
    firstLoop = runtime.loops().getFirst();
    Executor snapshotWorker = runtime.createWorker("snapshot-reader", 2);
    ViewClient viewClient = new ViewClient(firstLoop, this::isMember);
    CutScheduler cutScheduler = new CutScheduler(firstLoop, context, viewClient, catalogFetcher);
    snapshotService =
        new SnapshotService(
            firstLoop,
            context,
            viewClient,
            cutScheduler,
            // A binder caches the layouts of one catalog, and a snapshot has its own catalog.
            new OperationCodec(
                new RowBinder(shardCounts, rowPageBytes),
                new DocumentBinder(shardCounts, true, documentPageBytes, documentMapping)),
            snapshotWorker);
    Executor feedWorker = runtime.createWorker("feed-reader", 2);
    int feedPageBytes = limits.applyAsInt(FeedShards.MAX_PAGE_BYTES);
    // All rounds of one feed call use one shard map (R60).
    Supplier<FeedShards> feedShards =
        () -> {
          ShardMap shardMap = context.getShardMap();
          return new FeedShards(
              shardMap,
              (shard, request) -> gateway.deliver(shardMap, shard, request),
              FeedWire::encodeSchemaChange,
              FeedWire::decodeContent,
              feedWorker,
              context.budgets().replies(),
              feedPageBytes);
        };
    catalogPublisher = new CatalogPublisher(topology, gateway, feedShards);
    if (externalDocuments != null) {
      externalDocuments.setAcceptancePublisher(catalogPublisher::publishAttachment);
    }
    feedService = new FeedService(firstLoop, topology, feedShards, catalogPublisher);
    BackupDriver backupDriver =
        new BackupDriver(
            firstLoop,
            viewClient,
            topology::getFoundingId,
            cutScheduler,
            () ->
                Optional.of(topology.getEpoch())
                    .filter(Epoch::isSalvaged)
                    .map(epoch -> new Salvage(config.clusterId(), epoch.losses())),
            () ->
                Math.max(
                    firstLoop.getClusterVersion(),
                    RequiredVersion.getValue(topology.getMetadata().state())));
    schemaChanger =
        new SchemaChanger(
            topology,
            gateway,
            catalogPublisher,
            externalStores,
            new FlushChecker(firstLoop, context),
            new PendingBounds(topology, gateway, catalogPublisher),
            new RunningChecks(
                new CheckProgress(firstLoop, () -> topology.getMetadata().listCurrentMemberIds())),
            firstLoop);
    importService =
        new ImportService(
            topology,
            gateway,
            catalogPublisher,
            snapshotService,
            PendingIndexes.createSettler(schemaChanger),
            schemaChanger::readAgreedTimeMs,
            limits);
    archive =
        new ClusterArchive(
            runtime, topology, config.settings(), viewClient, cutScheduler, archiveStores, engine);
    coldTier =
        new ClusterColdTier(
            runtime,
            topology,
            context,
            viewClient,
            archiveStores,
            archive.getConnection(),
            catalogPublisher::publishCatalog);
    clusterService =
        new NodeClusterService(
            new ClusterInspector(runtime.loops().getLast(), context, topology),
            context.foundingMap(),
            topology,
            schemaChanger,
            backupDriver,
            importService,
            archive,
            coldTier,
            rowBinder,
            documentBinder);
    documentServices =
        new DocumentServices(context, runtime.createWorker("document-parser", 2), coldTier);
    replicaHost = ReplicaHost.open(runtime, engine, config.settings(), this::getRedundancy);
    splitter = new ShardSplitter(topology, context, fencesByRole, replicaHost::measureSharedBytes);
    NodeUploader uploader =
        new NodeUploader(
            runtime,
            config.settings(),
            topology::getMetadata,
            archive.getConnection(),
            replicaHost::getLogBytes);
    replicaHost.setReplicaListener(
        replica -> {
          uploader.addReplica(replica);
          splitter.addReplica(replica);
        });
    viewResources =
        new ViewResources(
            snapshotWorker, replicaHost::isShortOfSpace, context.budgets(), runtime.meters());
    replicas =
        new LocalReplicas(
            runtime, replicaHost, topology, this::createService, viewResources::hasOpenViews);
    recovery = new NodeRecovery(runtime.nodeId(), replicas, fencesByRole, archive);
  }

  /** Recovers the node's log, which blocks, and starts its replicas in the background. */
  public static Node start(
      NodeRuntime runtime,
      StorageEngine engine,
      ExternalDatabases databases,
      ObjectStore.Factory archiveStores,
      ClusterConfig config,
      MachineLoad load)
      throws IOException {
    return start(runtime, engine, databases, archiveStores, config, load, List.of());
  }

  /**
   * Starts a node whose first heartbeat already has {@code credentialWarnings}, which a
   * finalization checks.
   */
  public static Node start(
      NodeRuntime runtime,
      StorageEngine engine,
      ExternalDatabases databases,
      ObjectStore.Factory archiveStores,
      ClusterConfig config,
      MachineLoad load,
      List<String> credentialWarnings)
      throws IOException {
    Node node = new Node(new RelayingRuntime(runtime), engine, databases, archiveStores, config);
    node.setCredentialWarnings(credentialWarnings);
    PreparedAttemptGauge.registerEmptySeries(runtime.meters());
    node.topology.start(node.replicas, node.recovery);
    node.archive.getStartupCheck().start();
    node.firstLoop.execute(() -> node.watchMachine(load));
    return node;
  }

  public CallService transactions() {
    return gateway;
  }

  /** See {@link Gateway#setTracer}. */
  public void setTracer(Tracer tracer) {
    gateway.setTracer(tracer);
  }

  Topology getTopology() {
    return topology;
  }

  /** See {@link Topology#countToleratedFailures}. Thread-safe. */
  public long countToleratedFailures() {
    return topology.countToleratedFailures();
  }

  public MemoryPlan budgets() {
    return context.budgets();
  }

  public ServedHistory getServedHistory() {
    return topology.getServedHistory();
  }

  /** Is empty until the cluster is founded. Thread-safe. */
  Optional<String> findFoundingId() {
    return Optional.of(topology.getFoundingId()).filter(id -> !id.equals(ClusterIdentity.NONE));
  }

  boolean isFormerMember(int nodeId) {
    return topology.getEpoch().expelledIds().contains(nodeId)
        || topology.getMetadata().listRemovedNodeIds().contains(nodeId);
  }

  /** See {@link io.twofold.topology.identity.ReplicaBootstrap#setCopyCheck}. */
  void setCopyCheck(Supplier<@Nullable String> check) {
    topology.getBootstrap().setCopyCheck(check);
  }

  public ClusterService cluster() {
    return clusterService;
  }

  /** Sets what the cluster's status shows about this node's tokens and certificate. */
  public void setCredentialWarnings(List<String> warnings) {
    topology.getHealth().setCredentialWarnings(warnings);
  }

  /**
   * Prepares a graceful stop: hands every leadership to another node, and accepts none back. The
   * future may never complete if a successor stays behind, so the caller needs a timeout.
   */
  public CompletableFuture<?> handOverLeadership() {
    topology.getHealth().announceStop();
    return CompletableFuture.supplyAsync(replicas::handOverLeadership, firstLoop)
        .thenCompose(handover -> handover);
  }

  /** Closes the node's storage. Its event loops must have stopped. */
  @Override
  public void close() {
    replicaHost.close();
    externalStores.close();
    archive.close();
    coldTier.close();
  }

  private ShardExpiry openExpiry(ReplicatedStore store) {
    return expiry.openShard(store);
  }

  private Redundancy getRedundancy() {
    return topology.getMetadata().hasUnreplicatedShard()
        ? Redundancy.ONLY_COPY
        : Redundancy.REPLICATED;
  }

  private boolean isMember(int nodeId) {
    return topology.getMetadata().hasMember(nodeId);
  }

  private void watchMachine(MachineLoad load) {
    topology.getHealth().setWaitSource(new NodeWaits(load, replicaHost.getSyncLatency()));
    firstLoop.scheduleRepeating(
        MACHINE_POLL_INTERVAL_MS,
        () -> {
          topology.getHealth().setShortOfSpace(replicaHost.isShortOfSpace());
          topology.getHealth().setLoad(load.isWarmingUp(), load.cpuPercent());
          replicaHost.pollPressure(
              topology.getHealth().getLatency().isSlow(firstLoop.nodeId()),
              load.cpuPercent() >= BUSY_CPU_PERCENT,
              firstLoop.nowMs());
        });
  }

  /** Returns everything that runs on a shard's leader. */
  private LeaderService createService(ShardId shard, EventLoop loop) {
    ShardViews views =
        new ShardViews(
            loop,
            shard,
            context,
            viewResources,
            externalRows == null ? MAX_VIEW_COUNT : MAX_DATABASE_VIEW_COUNT,
            gateway::findLocalLeader);
    List<LeaderService> services = new ArrayList<>();
    if (shard.role() != Role.METADATA) {
      services.add(store -> EarlyMessages.holdMessages(store, getTransactionEndpoint(shard)));
    }
    switch (shard.role()) {
      case ROW ->
          services.add(externalRows == null ? rowStore : externalRows.createService(loop, views));
      case DOCUMENT ->
          services.add(
              externalDocuments == null
                  ? documentServices.forDocumentShard(loop, views)
                  : documentServices.forExternalShard(
                      loop,
                      externalDocuments,
                      topology.getHealth().getDatabaseMonitor(),
                      context.settings().get(ExternalRowSettings.REPLAY_WINDOW),
                      views));
      case METADATA -> {
        services.add(topology.createMetadataService());
        services.add(new PendingBounds(topology, gateway, catalogPublisher).createService(loop));
        services.add(PendingIndexes.createService(schemaChanger));
        services.add(catalogPublisher.createService());
        services.add(importService.createService());
        services.add(new Detacher(schemaChanger).createService());
        services.add(ComparedTypeRecorder.createService(schemaChanger));
        services.add(archive.getLeaderService());
        services.add(coldTier::startDrivers);
      }
      case COORDINATOR -> {
        services.add(
            gateway.createCoordinatorService(
                loop,
                new ClusterRetentionPolicy(topology, CoordinatorSettings.OUTCOME_RETENTION),
                new ClusterRetentionPolicy(topology, CoordinatorSettings.FEED_RETENTION),
                coordinator -> coordinator.refuseClients(topology::findLossError)));
        services.add(documentServices.forCoordinatorShard());
      }
    }
    // A view of the replica's own storage would omit the data that an external database holds.
    if (shard.role() != Role.DOCUMENT && !externalStores.storesByRole().containsKey(shard.role())) {
      services.add(views);
    }
    services.add(topology.getHealth()::announceLeadership);
    LeaderService unguarded = store -> services.forEach(service -> service.start(store));
    LeaderService all =
        shard.role() == Role.COORDINATOR
            ? archive.getStartupCheck().guardService(unguarded)
            : unguarded;
    return shard.role() == Role.METADATA
        ? topology.guardMetadataService(all)
        : store -> {
          if (topology.getEpoch().isSalvaged()) {
            recovery.startSalvagedShard(store, splitter.guardService(all));
          } else {
            shardCreations.startOnceRecorded(store, splitter.guardService(all));
          }
        };
  }

  private Endpoint getTransactionEndpoint(ShardId shard) {
    if (shard.role() == Role.COORDINATOR) {
      return Endpoint.COORDINATOR;
    }
    return shard.role() == Role.ROW
            || context.settings().get(DocumentSettings.PLACEMENT)
                == DocumentSettings.ParticipantHost.STORE
        ? Endpoint.PARTICIPANT
        : Endpoint.DOCUMENT_STORE;
  }

  private static UnaryOperator<ShardId> getParticipantHosts(ClusterConfig config) {
    if (config.settings().get(DocumentSettings.PLACEMENT)
        == DocumentSettings.ParticipantHost.STORE) {
      return UnaryOperator.identity();
    }
    ShardMap foundingMap = config.createFoundingMap();
    return shard ->
        shard.role() == Role.DOCUMENT ? DocumentServices.getHostShard(shard, foundingMap) : shard;
  }

  private CompletableFuture<Reply> serveSnapshotOrFeed(
      Request request, byte[] encodedRequest, boolean isFromNode) {
    Optional<Reply> refusal = findLossRefusal();
    if (refusal.isPresent()) {
      return CompletableFuture.completedFuture(refusal.get());
    }
    CompletableFuture<Reply> reply;
    if (request instanceof Request.FeedRequest feedRequest) {
      reply = feedService.submit(feedRequest);
    } else if (isFromNode) {
      reply = snapshotService.submitForNode((Request.SnapshotRequest) request);
    } else {
      reply = snapshotService.submit((Request.SnapshotRequest) request, encodedRequest);
    }
    // The request may have waited for the coordinators while the loss was found.
    return reply.thenApply(answer -> findLossRefusal().orElse(answer));
  }

  private Optional<Reply> findLossRefusal() {
    return archive
        .getStartupCheck()
        .findError()
        .map(error -> Reply.ofError(null, Status.RETRY, error));
  }
}
