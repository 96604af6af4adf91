package io.twofold.topology;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ClusterStatus;
import io.twofold.model.ErrorCode;
import io.twofold.model.NodeState;
import io.twofold.model.ServedHistory;
import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.raft.Expulsion;
import io.twofold.raft.LogPosition;
import io.twofold.raft.RollbackCheck;
import io.twofold.replication.Endpoint;
import io.twofold.replication.LeaderService;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardRouter;
import io.twofold.replication.external.DatabaseMonitor;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.UrgentHandler;
import io.twofold.topology.health.CommitProbe;
import io.twofold.topology.health.DatabaseProbes;
import io.twofold.topology.health.DatabaseReachability;
import io.twofold.topology.health.DatabaseReports;
import io.twofold.topology.health.Heartbeat;
import io.twofold.topology.health.LeaderDirectory;
import io.twofold.topology.health.LinkMonitor;
import io.twofold.topology.health.NodeWarningLog;
import io.twofold.topology.health.PeerDirectory;
import io.twofold.topology.health.RelayingRuntime;
import io.twofold.topology.identity.AddressCheck;
import io.twofold.topology.identity.ClusterIdentity;
import io.twofold.topology.identity.CommitWatermarks;
import io.twofold.topology.identity.MetadataSurvey;
import io.twofold.topology.identity.NodeIdentity;
import io.twofold.topology.identity.OlderCopyDetector;
import io.twofold.topology.identity.RollbackDetector;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.Member;
import io.twofold.topology.metadata.MetadataClient;
import io.twofold.topology.metadata.MetadataCopy;
import io.twofold.topology.metadata.MetadataExchange;
import io.twofold.topology.metadata.MetadataFile;
import io.twofold.topology.metadata.MetadataMaintenance;
import io.twofold.topology.metadata.MetadataService;
import io.twofold.topology.metadata.SharedSettings;
import io.twofold.topology.recovery.Epoch;
import io.twofold.topology.recovery.RecoverableReplicas;
import io.twofold.topology.recovery.RecoveryDriver;
import io.twofold.topology.recovery.RecoveryMember;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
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

  private static final int HEARTBEAT_ADDRESS = Endpoint.FIRST_NODE_ADDRESS;
  private static final int METADATA_REQUEST_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 1;
  private static final int METADATA_COPY_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 2;
  private static final int METADATA_RESPONSE_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 3;

  private static final int SURVEY_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 6;
  private static final int SURVEY_RESPONSE_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 7;
  public static final int LINK_REPORT_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 16;
  private static final int WATERMARK_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 40;

  private final NodeRuntime runtime;
  private final ClusterConfig config;
  private final EventLoop loop;
  private final LeaderDirectory directory;
  private final MetadataCopy copy;
  private final MetadataClient client;
  private final MetadataExchange exchange;
  private final Set<CommitProbe> localLeaderships = new LinkedHashSet<>();
  private final Map<ShardId, Heartbeat.Warning> localWarnings = new ConcurrentSkipListMap<>();
  private final Set<ShardId> shardsThatNeedFullNode = new ConcurrentSkipListSet<>();
  private final PeerDirectory peers = new PeerDirectory();
  private final DatabaseReports databaseReports;
  private final DatabaseReachability databaseReachability;
  private final LinkMonitor links;
  private final MetadataMaintenance maintenance;
  private final RecoveryMember recoveryMember;
  private final RecoveryDriver recoveryDriver;
  private final MetadataSurvey survey;
  private final CommitWatermarks watermarks;
  private final OlderCopyDetector olderCopyDetector;
  private final RollbackDetector rollbackDetector;
  private final SharedSettings sharedSettings;
  private final NodeIdentity identity;
  private final AddressCheck addressCheck;
  private final Administration administration;
  private @Nullable Listener listener;
  private long incarnation;

  private boolean isStopping;
  private boolean isWarmingUp;
  private int cpuPercent;
  private boolean hasRequestedMetadata;
  private boolean isHeartbeatQueued;

  private volatile boolean isMetadataCurrent;
  private volatile boolean isShortOfSpace;
  private volatile List<String> credentialWarnings = List.of();
  private volatile Function<ShardId, CompletableFuture<?>> databaseProber =
      _ -> new CompletableFuture<>();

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
    directory = new LeaderDirectory(config.shardCounts(), participantHosts);
    databaseReports =
        new DatabaseReports(runtime.meters(), () -> loop.execute(this::queueHeartbeat));
    links = runtime.getLinks();
    databaseReachability =
        new DatabaseReachability(
            runtime.nodeId(),
            config.settings(),
            peers,
            shard -> getMetadata().getReplicas(shard),
            new DatabaseProbes(shard -> databaseProber.apply(shard)));
    client =
        new MetadataClient(
            loop, directory, METADATA_RESPONSE_ADDRESS, this::getMetadata, this::adoptIfNewer);
    exchange =
        new MetadataExchange(
            loop, METADATA_REQUEST_ADDRESS, METADATA_COPY_ADDRESS, this::getMetadata);
    this.sharedSettings = sharedSettings;
    ClusterMetadata storedMetadata = MetadataFile.load(runtime.disk());
    identity = new NodeIdentity(runtime, config, sharedSettings, peers, storedMetadata);

    watermarks = new CommitWatermarks(runtime, WATERMARK_ADDRESS);
    survey =
        new MetadataSurvey(
            loop,
            config,
            SURVEY_ADDRESS,
            SURVEY_RESPONSE_ADDRESS,
            watermarks,
            nodeId -> getEpoch().expelledIds().contains(nodeId),
            this::adoptIfNewer);
    olderCopyDetector = new OlderCopyDetector(runtime.nodeId(), watermarks);
    rollbackDetector =
        new RollbackDetector(runtime.nodeId(), survey, olderCopyDetector, this::getMetadata);
    copy =
        new MetadataCopy(
            runtime,
            Objects.requireNonNullElseGet(
                storedMetadata, () -> ClusterMetadata.createInitial(config)),
            this::notifyListener);
    maintenance = new MetadataMaintenance(loop, config, peers, directory, client, identity);
    addressCheck = new AddressCheck(config, runtime.nodeId());
    addressCheck.requireSameAddresses(storedMetadata);
    recoveryMember =
        new RecoveryMember(
            runtime, identity, peers, directory, olderCopyDetector, this::getMetadata);
    recoveryDriver = new RecoveryDriver(loop, config, identity, peers, this::getMetadata);
    administration = new Administration(loop, this, peers, recoveryDriver, sharedSettings);
  }

  /** Starts the heartbeats. {@code listener} gets the current metadata and each newer version. */
  public void start(Listener listener, RecoverableReplicas replicas) {
    loop.execute(
        () -> {
          this.listener = listener;
          incarnation = loop.random().nextLong();
          recoveryDriver.start(replicas);
          recoveryMember.start(replicas);
          watermarks.listen(nodeId -> !isRemoved(nodeId));
          survey.listen(
              () ->
                  new MetadataSurvey.Answer(
                      listener.hasMetadataReplica(),
                      (isMetadataCurrent || !rollbackDetector.isAwaitingContact())
                          && !identity.isRemoved(),
                      getMetadata()));
          config.nodes().forEach(this::setAddress);
          loop.register(
              HEARTBEAT_ADDRESS,
              new UrgentHandler(
                  (senderNodeId, reader) -> onHeartbeat(senderNodeId, Heartbeat.decode(reader))));
          exchange.listen(this::adoptIfNewer);
          loop.scheduleRepeating(Heartbeat.INTERVAL_MS, this::onHeartbeatInterval);
          NodeWarningLog warningLog = new NodeWarningLog();
          loop.scheduleRepeating(
              NodeWarningLog.POLL_INTERVAL_MS,
              () -> warningLog.onPoll(createStatusBuilder().describeNodes()));
          publishMetadata();
          confirmMetadata();
        });
  }

  public ShardRouter getRouter() {
    return directory;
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
   * Returns whether {@link #getMetadata} is no older than any version from before the node's start.
   */
  public boolean isMetadataCurrent() {
    return isMetadataCurrent;
  }

  /**
   * Returns the check for this node's replica of {@code shard}, which runs on {@code replicaLoop}.
   */
  public RollbackCheck createRollbackCheck(ShardId shard, EventLoop replicaLoop) {
    olderCopyDetector.onReplicaStarting(shard);
    return new RollbackCheck() {
      @Override
      public Expulsion getExpulsion() {
        return getEpoch().getExpulsion(shard, runtime.nodeId());
      }

      @Override
      public void onOpened(StoredReplica replica) {
        olderCopyDetector.recordReplica(shard, replica);
      }

      @Override
      public @Nullable String findWaitReason(StoredReplica replica) {
        String stopReason = findStopReason();
        return stopReason != null
            ? stopReason
            : rollbackDetector.findWaitReason(shard, replica, isMetadataCurrent);
      }

      @Override
      public @Nullable String findJoinWaitReason() {
        return olderCopyDetector.findJoinWaitReason(shard, isMetadataCurrent, getMetadata());
      }

      @Override
      public void onUnreplicatedCommit(LogPosition position) {
        olderCopyDetector.onLocalCommit(shard);
        watermarks.announcePosition(shard, position, replicaLoop, getMetadata());
      }
    };
  }

  /** Returns why this node's replicas must stop, according to its peers, or null. */
  public @Nullable String findStopReason() {
    if (identity.isRemoved()) {
      return "this node was removed from the cluster";
    }
    return getEpoch().isSalvaged() ? null : olderCopyDetector.getStopReason();
  }

  /** Reports the term and commit index of a shard's only voter, for {@link #findStopReason}. */
  public void checkLeaderPosition(ShardId shard, LogPosition position) {
    olderCopyDetector.checkLeaderPosition(shard, position);
  }

  /** Returns the newest metadata that this node has seen, which may be stale. */
  public ClusterMetadata getMetadata() {
    return copy.getMetadata();
  }

  /** Returns whether a restart would begin with {@link #getMetadata}. Called on the first loop. */
  public boolean isMetadataStored() {
    return copy.isStored();
  }

  /** Returns whether a new replica of the metadata shard is safe. Called on the first loop. */
  public boolean mayCreateMetadataReplica() {
    return isMetadataCurrent
        || (identity.getClusterIdentity().isFounded() && findSurveyStallReason() == null);
  }

  /**
   * Returns whether a replica may found {@code shard} (R21). In a restored cluster, one without a
   * checkpoint has lost the backup's data.
   */
  public boolean mayFound(ShardId shard, boolean hasCheckpoint) {
    return mayBeNew(shard) && (hasCheckpoint || !identity.getClusterIdentity().isRestored());
  }

  /** Returns whether {@code shard} had never served when this node started (R21). */
  private boolean mayBeNew(ShardId shard) {
    return shard.equals(ShardId.METADATA)
        ? getMetadata().version() == 0
            && identity.getClusterIdentity().clusterVersion() == ProductVersions.NO_CLUSTER
        : isMetadataCurrent && !getMetadata().state().createdShards().contains(shard);
  }

  /** Returns whether the founding and the creation of {@code shard} are recorded. */
  public boolean mayServe(ShardId shard) {
    ClusterIdentity clusterIdentity = identity.getClusterIdentity();
    return clusterIdentity.hasFoundingId()
        && clusterIdentity.clusterVersion() != ProductVersions.NO_CLUSTER
        && getMetadata().state().createdShards().contains(shard);
  }

  /** Returns the cluster's founding id, which is final before any shard with user data serves. */
  public String getFoundingId() {
    return identity.getClusterIdentity().foundingId();
  }

  public ServedHistory getServedHistory() {
    return identity.getClusterIdentity().toServedHistory(config.clusterId());
  }

  /** Returns metadata that has every change completed before this call. */
  public CompletableFuture<ClusterMetadata> fetchMetadata() {
    return client.fetchMetadata();
  }

  /** Changes the metadata atomically. {@code change} may run repeatedly and may throw. */
  public CompletableFuture<ClusterMetadata> updateMetadata(UnaryOperator<ClusterMetadata> change) {
    return client.update(change);
  }

  public LeaderService createMetadataService() {

    return store ->
        MetadataService.start(
            store,
            ClusterMetadata.createInitial(config),
            getEpoch().isSalvaged() ? getMetadata() : null,
            stored -> loop.execute(() -> adoptIfNewer(stored)));
  }

  /** Announces this node as the shard's leader for as long as {@code store} is open. */
  public void announceLeadership(ReplicatedStore store) {
    CommitProbe probe = new CommitProbe(store, () -> isShortOfSpace);
    probe.scheduleProbe();
    loop.execute(
        () -> {
          localLeaderships.add(probe);
          queueHeartbeat();
        });
    store.onClose(() -> loop.execute(() -> localLeaderships.remove(probe)));
  }

  /** Returns a Unix time in milliseconds that no minority of wrong clocks can put ahead. */
  public long getClusterTimeMs() {
    return peers.computeMedianWallClockMs(getMetadata().listCurrentMemberIds());
  }

  public boolean isReachable(int nodeId) {
    return peers.isReachable(nodeId);
  }

  public LinkMonitor getLinks() {
    return links;
  }

  /** Returns whether a node is reachable, unimpaired, is not stopping and has disk space. */
  public boolean canLead(int nodeId) {
    Heartbeat heartbeat = peers.findHeartbeat(nodeId);
    return heartbeat != null && !heartbeat.declinesLeadership() && !links.isImpaired(nodeId);
  }

  /** Returns whether a node reports a problem of a shard; for a follower, that it cannot vote. */
  public boolean hasWarning(int nodeId, ShardId shard) {
    Heartbeat heartbeat = peers.findHeartbeat(nodeId);
    return heartbeat != null
        && heartbeat.warnings().stream().anyMatch(warning -> warning.shard().equals(shard));
  }

  /** Returns how many shards a node leads, according to its last heartbeat. */
  public int countLeaderships(int nodeId) {
    Heartbeat heartbeat = peers.findHeartbeat(nodeId);
    return heartbeat == null ? 0 : heartbeat.leaderships().size();
  }

  /** Returns whether a node has said that its JIT compiler is busy. */
  public boolean isWarmingUp(int nodeId) {
    return peers.isWarmingUp(nodeId);
  }

  /** Returns the utilization of a node's machine, or 0 if the node is unreachable. */
  public int getCpuPercent(int nodeId) {
    Heartbeat heartbeat = peers.findHeartbeat(nodeId);
    return heartbeat == null ? 0 : heartbeat.cpuPercent();
  }

  /** Sets what this node reports about its processors. Called on the first loop. */
  public void setLoad(boolean isWarmingUp, int cpuPercent) {
    this.isWarmingUp = isWarmingUp;
    this.cpuPercent = cpuPercent;
  }

  /** Tells the other nodes not to hand leadership to this one. */
  public void announceStop() {
    loop.execute(
        () -> {
          isStopping = true;
          queueHeartbeat();
        });
  }

  /** Sets whether this node lacks disk space. While it does, no leadership is handed to it. */
  public void setShortOfSpace(boolean isShortOfSpace) {
    this.isShortOfSpace = isShortOfSpace;
  }

  public boolean isFull(int nodeId) {
    return peers.isFull(nodeId);
  }

  /**
   * Sets whether a shard that this node leads commits only with a full node, and so is full (R28).
   */
  public void setNeedsFullNode(ShardId shard, boolean needsFullNode) {
    if (needsFullNode) {
      shardsThatNeedFullNode.add(shard);
    } else {
      shardsThatNeedFullNode.remove(shard);
    }
  }

  /** Returns false if this node's leaders refuse work that those of another node would accept. */
  public boolean isLeaderEligible() {
    return !isShortOfSpace && !databaseReachability.isCutOff();
  }

  /** Sets the call that succeeds if this node reaches the database with a given first shard. */
  public void setDatabaseProber(Function<ShardId, CompletableFuture<?>> prober) {
    databaseProber = prober;
  }

  public DatabaseMonitor getDatabaseMonitor() {
    return databaseReports;
  }

  /** Sets what this node reports about its tokens and certificate in every node's status. */
  public void setCredentialWarnings(List<String> warnings) {
    credentialWarnings = List.copyOf(warnings);
  }

  /** Sets or clears what this node reports about a shard in every node's status. */
  public void setWarning(ShardId shard, @Nullable String text) {
    if (text == null) {
      localWarnings.remove(shard);
    } else {
      localWarnings.put(shard, new Heartbeat.Warning(shard, text));
    }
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

  private StatusBuilder createStatusBuilder() {
    return new StatusBuilder(getMetadata(), peers, directory, identity);
  }

  private List<String> listNodeWarnings() {
    List<String> warnings = new ArrayList<>(credentialWarnings);
    recoveryMember.findWarning().ifPresent(warnings::add);
    if (isShortOfSpace) {
      warnings.add("its disk is full: delete or drop data, or add space");
    }
    if (getMetadata().state().hasFoundingId()) {
      warnings.addAll(sharedSettings.listContradictions(config.settings(), getMetadata().state()));
    }
    return warnings;
  }

  private @Nullable String findSurveyStallReason() {
    return survey.getStallReason(
        getMetadata(), mayBeNew(ShardId.METADATA), identity.isOriginalDirectory());
  }

  private boolean isRemoved(int nodeId) {
    return getMetadata().listRemovedNodeIds().contains(nodeId)
        || recoveryMember.refusesNode(nodeId);
  }

  /** Reads the metadata shard until that succeeds. No later version can predate this start. */
  private void confirmMetadata() {
    fetchMetadata()
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure == null) {
                isMetadataCurrent = true;
                // Outside the future, which would swallow an exception.
                loop.execute(this::publishMetadata);
              } else {
                confirmMetadata();
              }
            },
            loop);
  }

  private void surveyIfReplicaIsMissing() {
    Listener replicas = requireNonNull(listener);
    if (isMetadataCurrent
        || replicas.hasMetadataReplica()
        || !identity.getClusterIdentity().isFounded()) {
      return;
    }
    if (getMetadata().getPlacement(ShardId.METADATA).getHolders().contains(runtime.nodeId())) {
      survey.sendRound(getMetadata());
      setWarning(ShardId.METADATA, findSurveyStallReason());
      replicas.onMetadata(getMetadata(), false);
    }
  }

  private void onHeartbeatInterval() {
    peers.onHeartbeatInterval();
    hasRequestedMetadata = false;
    directory.onHeartbeatInterval();
    localLeaderships.forEach(CommitProbe::onHeartbeatInterval);
    directory.setFullShards(peers.hasFullNode() ? getStatus().listFullShards() : List.of());
    links.onHeartbeatInterval();
    databaseReachability.onHeartbeatInterval(loop.nowMs(), databaseReports.listReports());
    queueHeartbeat();
    identity.advanceClusterIdentity(getMetadata().state());
    identity.exchangeRemovedNodes(getMetadata());
    rollbackDetector.onHeartbeatInterval();
    watermarks.onHeartbeatInterval(getMetadata());
    recoveryMember.onHeartbeatInterval();
    maintenance.updateIfLeader(getMetadata());
    surveyIfReplicaIsMissing();
  }

  private void queueHeartbeat() {
    if (!isHeartbeatQueued) {
      isHeartbeatQueued = true;
      loop.runAtIterationEnd(this::sendHeartbeat);
    }
  }

  private void sendHeartbeat() {
    isHeartbeatQueued = false;
    Heartbeat heartbeat =
        new Heartbeat(
            incarnation,
            loop.wallClockMs(),
            getMetadata().version(),
            isStopping || !isLeaderEligible(),
            isShortOfSpace,
            isWarmingUp,
            cpuPercent,
            localLeaderships.stream()
                .map(probe -> probe.describeLeadership(shardsThatNeedFullNode))
                .toList(),
            List.copyOf(localWarnings.values()),
            listNodeWarnings(),
            databaseReports.listReports(),
            databaseReachability.getReachableDatabases());
    boolean contactsRemovedNodes = shouldContactRemovedNodes();
    for (Member member : getMetadata().members()) {
      // A removed node that still runs must learn that it was removed.
      boolean listening =
          member.state() != NodeState.REMOVED
              || (contactsRemovedNodes && !getMetadata().isAddressInUse(member.node()))
              || peers.isReachable(member.id());
      if (listening && member.id() != runtime.nodeId()) {
        loop.send(member.id(), HEARTBEAT_ADDRESS, heartbeat);
      }
    }

    onHeartbeat(runtime.nodeId(), heartbeat);
  }

  /** Removed nodes that return on old disk images could be all voters that a shard once had. */
  private boolean shouldContactRemovedNodes() {
    return (!getEpoch().expelledIds().isEmpty()
            || getMetadata().listRemovedNodeIds().size() >= getMetadata().getMinReplicaCount())
        && (getMetadata().getReplicas(ShardId.METADATA).contains(runtime.nodeId())
            || directory.getLiveLeaderNodeId(ShardId.METADATA) == ShardRouter.NO_LEADER);
  }

  private void onHeartbeat(int senderNodeId, Heartbeat heartbeat) {
    peers.onHeartbeat(senderNodeId, heartbeat);
    if (isRemoved(senderNodeId)) {
      // On an old disk image, its terms and metadata versions may belong to a divergent history.
      return;
    }
    for (Heartbeat.Leadership leadership : heartbeat.leaderships()) {
      directory.onAnnouncement(senderNodeId, leadership);
    }
    if (heartbeat.metadataVersion() > getMetadata().version() && !hasRequestedMetadata) {
      hasRequestedMetadata = true;
      exchange.requestCopy(senderNodeId);
    }
  }

  private void adoptIfNewer(ClusterMetadata candidate) {
    if (candidate.version() > getMetadata().version()
        && !addressCheck.haltIfOwnAddressDiffers(candidate, loop)) {
      hasRequestedMetadata = false;
      identity.advanceClusterIdentity(candidate.state());
      copy.adoptMetadata(candidate);
      publishMetadata();
    }
  }

  private void publishMetadata() {
    if (!requireNonNull(listener).hasMetadataReplica()) {
      // The survey's warning is outdated. A replica reports its own.
      setWarning(ShardId.METADATA, null);
    }
    for (Member member : getMetadata().members()) {
      setAddress(member.node());
      peers.addNode(member.id());
    }
    links.setMembers(
        getMetadata().members().stream()
            .filter(member -> member.state() != NodeState.REMOVED)
            .map(Member::node)
            .toList());
    runtime.setRevokedCertificates(getMetadata().listRemovedNodeNames());
    notifyListener();
    queueHeartbeat();
  }

  private void setAddress(NodeConfig node) {
    runtime.setPeerAddress(node.id(), node.host(), node.peerPort());
  }

  private void notifyListener() {
    requireNonNull(listener).onMetadata(getMetadata(), isMetadataCurrent);
  }
}
