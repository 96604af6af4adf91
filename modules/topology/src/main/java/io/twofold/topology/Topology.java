package io.twofold.topology;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ClusterStatus;
import io.twofold.model.ErrorCode;
import io.twofold.model.NodeState;
import io.twofold.model.Role;
import io.twofold.model.ServedHistory;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.TransactionError;
import io.twofold.replication.Endpoint;
import io.twofold.replication.LeaderService;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.NodeRuntime;
import io.twofold.topology.health.ClockJumpDetector;
import io.twofold.topology.health.Heartbeat;
import io.twofold.topology.health.HeartbeatExchange;
import io.twofold.topology.health.LeaderDirectory;
import io.twofold.topology.health.NodeHealth;
import io.twofold.topology.health.NodeWarningLog;
import io.twofold.topology.health.PeerDirectory;
import io.twofold.topology.health.RelayingRuntime;
import io.twofold.topology.identity.AddressCheck;
import io.twofold.topology.identity.NodeIdentity;
import io.twofold.topology.identity.ReplicaBootstrap;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.Member;
import io.twofold.topology.metadata.MetadataCache;
import io.twofold.topology.metadata.MetadataClient;
import io.twofold.topology.metadata.MetadataFile;
import io.twofold.topology.metadata.MetadataMaintenance;
import io.twofold.topology.metadata.MetadataService;
import io.twofold.topology.metadata.SharedSettings;
import io.twofold.topology.migration.StoredCoordinatorLoss;
import io.twofold.topology.recovery.Epoch;
import io.twofold.topology.recovery.RecoverableReplicas;
import io.twofold.topology.recovery.RecoveryDriver;
import io.twofold.topology.recovery.RecoveryMember;
import io.twofold.topology.restart.RestartEpochs;
import io.twofold.topology.split.SplitRequests;
import io.twofold.topology.upgrade.Finalizer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A node's view of the cluster, kept current by heartbeats between all nodes.
 *
 * <p>Heartbeats announce leaders, which is also how participants learn of a coordinator's new term
 * (R5). Metadata spreads from any node that has a newer version. Public methods are thread-safe.
 */
public final class Topology {
  /** The node's replicas. Called on the first loop. */
  public interface Listener {
    /** {@code current} says that the version is no older than any from before the node's start. */
    void onMetadata(ClusterMetadata metadata, boolean current);

    boolean hasMetadataReplica();
  }

  public static final int LINK_REPORT_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 16;

  private final NodeRuntime runtime;
  private final ClusterConfig config;
  private final EventLoop loop;
  private final ClockJumpDetector clockJumps = new ClockJumpDetector();
  private final LeaderDirectory directory;
  private final MetadataCache cache;
  private final NodeHealth health;
  private final HeartbeatExchange heartbeats;
  private final ReplicaBootstrap bootstrap;
  private final RestartEpochs restartEpochs;
  private final StoredCoordinatorLoss storedLoss;

  private final PeerDirectory peers = new PeerDirectory();

  private final MetadataMaintenance maintenance;
  private final Finalizer finalizer;
  private final RecoveryMember recoveryMember;
  private final RecoveryDriver recoveryDriver;

  private final SharedSettings sharedSettings;
  private final NodeIdentity identity;
  private final AddressCheck addressCheck;
  private final Administration administration;
  private @Nullable Listener listener;

  /** {@code participantHosts} maps a store shard to the shard whose leader runs its participant. */
  public Topology(
      RelayingRuntime runtime,
      ClusterConfig config,
      SharedSettings sharedSettings,
      UnaryOperator<ShardId> participantHosts)
      throws IOException {
    this.runtime = runtime;
    this.config = config;
    loop = runtime.loops().getFirst();
    ShardMap foundingMap = config.createFoundingMap();
    directory = new LeaderDirectory(foundingMap, participantHosts);

    this.sharedSettings = sharedSettings;
    ClusterMetadata storedMetadata = MetadataFile.load(runtime.disk());
    identity = new NodeIdentity(runtime, config, sharedSettings, peers, storedMetadata);

    cache =
        new MetadataCache(
            runtime,
            directory,
            Objects.requireNonNullElseGet(
                storedMetadata, () -> ClusterMetadata.createInitial(config)),
            new MetadataObserver());
    health =
        new NodeHealth(
            runtime,
            config.settings(),
            foundingMap,
            peers,
            this::getMetadata,
            identity::getMaxClusterVersion,
            this::queueHeartbeat);
    restartEpochs = new RestartEpochs(runtime, identity, peers, directory, this::getMetadata);
    storedLoss = new StoredCoordinatorLoss(runtime);
    bootstrap = new ReplicaBootstrap(runtime, config, identity, restartEpochs, cache);
    maintenance =
        new MetadataMaintenance(loop, config, peers, directory, cache.getClient(), identity);
    finalizer = new Finalizer(runtime, identity, cache.getClient());
    addressCheck = new AddressCheck(config, runtime.nodeId());
    addressCheck.requireSameAddresses(storedMetadata);
    recoveryMember =
        new RecoveryMember(
            runtime,
            identity,
            peers,
            directory,
            restartEpochs.getMember(),
            bootstrap::lacksStart,
            this::getMetadata);
    heartbeats =
        new HeartbeatExchange(
            loop,
            peers,
            directory,
            cache,
            this::createHeartbeat,
            recoveryMember::refusesNode,
            () -> getEpoch().isSalvaged(),
            restartEpochs.getMember());
    recoveryDriver = new RecoveryDriver(loop, config, identity, peers, this::getMetadata);
    ShardId documentHost = participantHosts.apply(ShardId.of(Role.DOCUMENT, 0));
    administration =
        new Administration(
            loop,
            this,
            peers,
            recoveryDriver,
            sharedSettings,
            new SplitRequests(config, documentHost.role() == Role.COORDINATOR));
    identity.startPresenting();
  }

  /** Starts the heartbeats. {@code listener} gets the current metadata and each newer version. */
  public void start(Listener listener, RecoverableReplicas replicas) {
    loop.execute(
        () -> {
          this.listener = listener;
          heartbeats.start();
          recoveryDriver.start(replicas);
          recoveryMember.start(replicas);
          restartEpochs.start(replicas, heartbeats, this::stopAfterRevocation);
          bootstrap.start(heartbeats::isTrusted, listener::hasMetadataReplica);
          config.nodes().forEach(this::setAddress);

          loop.scheduleRepeating(Heartbeat.INTERVAL_MS, this::onHeartbeatInterval);
          NodeWarningLog warningLog = new NodeWarningLog();
          loop.scheduleRepeating(
              NodeWarningLog.POLL_INTERVAL_MS,
              () -> warningLog.onPoll(createStatusBuilder().describeNodes()));
          cache.start();
        });
  }

  private void stopAfterRevocation() {
    recoveryMember.updateSuspension();
    directory.forgetLeaders();
  }

  public ShardRouter getRouter() {
    return directory;
  }

  public NodeHealth getHealth() {
    return health;
  }

  public ReplicaBootstrap getBootstrap() {
    return bootstrap;
  }

  Finalizer getFinalizer() {
    return finalizer;
  }

  public Epoch getEpoch() {
    return identity.getEpoch();
  }

  /** Returns why the cluster serves only backups, if it does. */
  public Optional<TransactionError> findSalvageError() {
    return getEpoch().isSalvaged()
        ? Optional.of(new TransactionError(ErrorCode.UNAVAILABLE, ClusterStatus.SALVAGE_WARNING))
        : Optional.empty();
  }

  /**
   * Returns why the cluster answers no transaction, if it is known to lack commits. Thread-safe.
   */
  public Optional<TransactionError> findLossError() {
    String value = getMetadata().state().settings().overrides().get(ClusterStatus.LOSS_KEY);
    return Boolean.parseBoolean(value)
        ? Optional.of(new TransactionError(ErrorCode.UNAVAILABLE, ClusterStatus.LOSS_WARNING))
        : findSalvageError()
            .or(
                () ->
                    findLossWarning()
                        .map(text -> new TransactionError(ErrorCode.UNAVAILABLE, text)));
  }

  private Optional<String> findLossWarning() {
    return restartEpochs
        .getMember()
        .findWarning()
        .or(storedLoss::findWarning)
        .filter(_ -> !getEpoch().isSalvaged());
  }

  /**
   * Returns whether {@link #getMetadata} is no older than any version from before the node's start.
   */
  public boolean isMetadataCurrent() {
    return cache.isCurrent();
  }

  /** Returns the newest metadata that this node has seen, which may be stale. */
  public ClusterMetadata getMetadata() {
    return cache.getMetadata();
  }

  /** Returns whether a restart would begin with {@link #getMetadata}. Called on the first loop. */
  public boolean isMetadataStored() {
    return cache.isStored();
  }

  /** Returns the cluster's founding id, which is final before any shard with user data serves. */
  public String getFoundingId() {
    return identity.getClusterIdentity().foundingId();
  }

  public ServedHistory getServedHistory() {
    ClusterMetadata metadata = getMetadata();
    boolean isRemoved =
        identity.isRemoved() || metadata.listRemovedNodeIds().contains(runtime.nodeId());
    return identity
        .getClusterIdentity()
        .toServedHistory(config.clusterId(), metadata.members().size(), isRemoved);
  }

  /** Returns metadata that has every change completed before this call. */
  public CompletableFuture<ClusterMetadata> fetchMetadata() {
    return cache.getClient().fetchMetadata();
  }

  /** Changes the metadata atomically. {@code change} may run repeatedly and may throw. */
  public CompletableFuture<ClusterMetadata> updateMetadata(UnaryOperator<ClusterMetadata> change) {
    return cache.getClient().update(change);
  }

  /** See {@link MetadataClient#updateInBatch}. */
  CompletableFuture<ClusterMetadata> updateMetadataInBatch(UnaryOperator<ClusterMetadata> change) {
    return cache.getClient().updateInBatch(change);
  }

  public LeaderService createMetadataService() {

    return store ->
        MetadataService.start(
            store,
            ClusterMetadata.createInitial(config),
            getEpoch().isSalvaged() ? getMetadata() : null,
            directory::getKnownTerm,
            stored -> loop.execute(() -> cache.adoptIfNewer(stored)),
            restartEpochs::blocksMetadataChanges);
  }

  /** See {@link RestartEpochs#guardMetadataService}. */
  public LeaderService guardMetadataService(LeaderService service) {
    return restartEpochs.guardMetadataService(service);
  }

  /** Returns a Unix time in milliseconds that no minority of wrong clocks can put ahead. */
  public long getClusterTimeMs() {
    return peers.computeMedianWallClockMs(getMetadata().listCurrentMemberIds());
  }

  /** Returns a Unix time in milliseconds that no minority of wrong clocks can put behind. */
  public long getLatestClusterTimeMs() {
    return peers.computeUpperMedianWallClockMs(getMetadata().listCurrentMemberIds());
  }

  /** Returns by how much most clocks have jumped ahead in the last minutes, or 0. */
  public long measureClockJumpMs() {
    return getClusterTimeMs() == 0
        ? 0
        : clockJumps.measureJumpMs(getLatestClusterTimeMs(), loop.nowMs());
  }

  /** See {@link ClockJumpDetector#getUnslewedMs}. */
  public long getUnslewedClockJumpMs() {
    return clockJumps.getUnslewedMs();
  }

  /** Returns the reachable leader of {@code shard}, or {@link ShardRouter#NO_LEADER}. */
  public int getLiveLeaderNodeId(ShardId shard) {
    return directory.getLiveLeaderNodeId(shard);
  }

  public Administration getAdministration() {
    return administration;
  }

  public ClusterStatus getStatus() {
    return createStatusBuilder().describeCluster(config);
  }

  public ClusterStatus.ShardStatus getShardStatus(ShardId shard) {
    return createStatusBuilder().describeShard(shard);
  }

  /**
   * Returns how many more nodes the weakest shard can lose. Is negative while one lacks a quorum.
   */
  public long countToleratedFailures() {
    return createStatusBuilder().countToleratedFailures();
  }

  private StatusBuilder createStatusBuilder() {
    return new StatusBuilder(getMetadata(), peers, directory, health.getLatency(), identity);
  }

  private Heartbeat createHeartbeat(long incarnation) {
    List<String> warnings = new ArrayList<>();
    recoveryMember.findWarning().ifPresent(warnings::add);
    recoveryDriver.findWarning().ifPresent(warnings::add);
    findLossWarning().ifPresent(warnings::add);
    if (getLiveLeaderNodeId(ShardId.METADATA) == runtime.nodeId()) {
      restartEpochs.findRefusal().ifPresent(warnings::add);
    }
    addressCheck.findIgnoredEntry(getMetadata()).ifPresent(warnings::add);
    if (getMetadata().state().hasFoundingId()) {
      warnings.addAll(sharedSettings.listContradictions(config.settings(), getMetadata().state()));
    }
    return health.createHeartbeat(incarnation, getMetadata().version(), warnings);
  }

  private void queueHeartbeat() {
    heartbeats.queueHeartbeat();
  }

  private void onHeartbeatInterval() {
    peers.onHeartbeatInterval();
    measureClockJumpMs();
    cache.onHeartbeatInterval();
    directory.onHeartbeatInterval(peers.isInMinority(getMetadata().members()));
    directory.setFullShards(peers.hasFullNode() ? getStatus().listFullShards() : List.of());
    health.onHeartbeatInterval();
    directory.setZoneRoundTripMs(health.getLinks().getMaxBaselineMs());
    queueHeartbeat();
    identity.advanceClusterIdentity(getMetadata().state());
    identity.exchangeRemovedNodes(getMetadata());
    bootstrap.onHeartbeatInterval();
    restartEpochs.onHeartbeatInterval();
    storedLoss.onHeartbeatInterval(shard -> getLiveLeaderNodeId(shard) != ShardRouter.NO_LEADER);
    recoveryMember.onHeartbeatInterval();
    maintenance.updateIfLeader(getMetadata());
    if (directory.getLiveLeaderNodeId(ShardId.METADATA) == runtime.nodeId()) {
      finalizer.commitIfConfirmed(getMetadata());
    }
    if (!requireNonNull(listener).hasMetadataReplica() && bootstrap.trySurveyPeers()) {
      health.setWarning(ShardId.METADATA, bootstrap.findSurveyStallReason());
      listener.onMetadata(getMetadata(), false);
    }
  }

  private final class MetadataObserver implements MetadataCache.Observer {
    @Override
    public boolean prepareAdoption(ClusterMetadata newer) {
      if ((isFromOldDisks(newer) && !getEpoch().isSalvaged())
          || addressCheck.haltIfOwnAddressDiffers(newer, loop)
          || identity.haltIfUnsupported(newer.state())) {
        return false;
      }
      identity.advanceClusterIdentity(newer.state());
      return true;
    }

    /** Such a version would delete replicas that may hold the only copies of commits. */
    private boolean isFromOldDisks(ClusterMetadata newer) {
      ClusterMetadata known = getMetadata();
      return newer.lacksMemberOf(known)
          || (newer.removesReplicaOf(known, runtime.nodeId())
              && newer.changeLog().lacksChangeOf(known.changeLog()));
    }

    @Override
    public void onChanged() {
      if (!requireNonNull(listener).hasMetadataReplica()) {
        // The survey's warning is outdated. A replica reports its own.
        health.setWarning(ShardId.METADATA, null);
      }
      for (Member member : getMetadata().members()) {
        setAddress(member.node());
        peers.addNode(member.id());
      }
      health.setMembers(
          getMetadata().members().stream()
              .filter(member -> member.state() != NodeState.REMOVED)
              .map(Member::node)
              .toList());
      getMetadata().placement().keySet().forEach(directory::addShard);
      runtime.setRevokedCertificates(getMetadata().listRemovedNodeNames());
      listener.onMetadata(getMetadata(), cache.isCurrent());
      queueHeartbeat();
    }

    @Override
    public void onStored() {
      requireNonNull(listener).onMetadata(getMetadata(), cache.isCurrent());
    }
  }

  private void setAddress(NodeConfig node) {
    runtime.setPeerAddress(node.id(), node.host(), node.peerPort());
  }
}
