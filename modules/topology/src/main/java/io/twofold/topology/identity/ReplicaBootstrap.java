package io.twofold.topology.identity;

import io.twofold.model.ShardId;
import io.twofold.raft.EpochCut;
import io.twofold.raft.Expulsion;
import io.twofold.raft.LogPosition;
import io.twofold.raft.ReplicaStatus;
import io.twofold.raft.RollbackCheck;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.NodeRuntime;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.ProductVersions;
import io.twofold.topology.metadata.MetadataCache;
import io.twofold.topology.restart.PositionSurvey;
import io.twofold.topology.restart.RestartEpochs;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this node may create a replica, and whether a starting one may be outdated (R18,
 * R21). Its checks are thread-safe; all else runs on the first loop.
 */
public final class ReplicaBootstrap {
  private static final int SURVEY_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 6;
  private static final int SURVEY_RESPONSE_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 7;

  private final int nodeId;
  private final NodeIdentity identity;
  private final MetadataCache cache;
  private final MetadataSurvey survey;

  private final RollbackDetector rollbackDetector;

  private final StartHistory startHistory;
  private final RestartEpochs epochs;
  private final OnlyReplicas onlyReplicas;

  private volatile Supplier<@Nullable String> copyCheck = () -> null;

  public ReplicaBootstrap(
      NodeRuntime runtime,
      ClusterConfig config,
      NodeIdentity identity,
      RestartEpochs epochs,
      MetadataCache cache)
      throws IOException {
    this.nodeId = runtime.nodeId();
    this.identity = identity;
    this.cache = cache;
    this.epochs = epochs;
    onlyReplicas = new OnlyReplicas(nodeId, epochs);
    startHistory =
        new StartHistory(runtime, identity, () -> cache.getMetadata().listCurrentMemberIds());

    survey =
        new MetadataSurvey(
            runtime.loops().getFirst(),
            config,
            SURVEY_ADDRESS,
            SURVEY_RESPONSE_ADDRESS,
            peerId -> identity.getEpoch().expelledIds().contains(peerId),
            cache::adoptIfNewer);

    rollbackDetector = new RollbackDetector(nodeId, survey, cache::getMetadata);
  }

  /** Answers the surveys of peers, and remembers the starts of those that are trusted. */
  public void start(IntPredicate isTrusted, BooleanSupplier hasMetadataReplica) {
    startHistory.listen(isTrusted);
    survey.listen(
        () -> epochs.getMember().findRevocation().isEmpty(),
        () ->
            new MetadataSurvey.Answer(
                hasMetadataReplica.getAsBoolean(),
                (cache.isCurrent() || !rollbackDetector.isAwaitingContact())
                    && !identity.isRemoved(),
                cache.getMetadata()),
        epochs.getSurvey()::readReports);
  }

  /**
   * While {@code check} returns a reason, another process may run as this node, and no replica
   * resumes without a recovered majority: copies could elect a peer that their originals have left
   * behind.
   */
  public void setCopyCheck(Supplier<@Nullable String> check) {
    copyCheck = check;
  }

  /** Returns why another directory may have later commits of this node, or null. Thread-safe. */
  public @Nullable String findCopySuspicion() {
    return startHistory.lacksStart() ? startHistory.findWaitReason() : copyCheck.get();
  }

  /** Returns whether a peer has recorded a start of this node that the directory lacks (R300). */
  public boolean lacksStart() {
    return startHistory.findWaitReason() != null;
  }

  public void onHeartbeatInterval() {
    startHistory.onHeartbeatInterval(arePlacedReplicasActive(), epochs.isAnyProbeWaived());
    rollbackDetector.onHeartbeatInterval();
  }

  private boolean arePlacedReplicasActive() {
    return cache.isCurrent()
        && cache.getMetadata().placement().entrySet().stream()
            .filter(entry -> entry.getValue().replicas().contains(nodeId))
            .allMatch(entry -> epochs.findStatus(entry.getKey()) instanceof ReplicaStatus.Active);
  }

  /**
   * Surveys the peers if this node, which has no replica of the metadata shard, may need one.
   * Returns whether it has.
   */
  public boolean trySurveyPeers() {
    boolean isNeeded =
        !cache.isCurrent()
            && identity.getClusterIdentity().isFounded()
            && cache.getMetadata().getPlacement(ShardId.METADATA).getHolders().contains(nodeId);
    if (isNeeded) {
      survey.sendRound(cache.getMetadata());
    }
    return isNeeded;
  }

  /** Returns the check for this node's replica of {@code shard}. */
  public RollbackCheck createRollbackCheck(ShardId shard) {
    return new ShardCheck(shard);
  }

  /** Returns why this node's replicas must stop, according to its peers, or null. */
  public @Nullable String findStopReason() {
    return identity.isRemoved() ? "this node was removed from the cluster" : null;
  }

  /** Returns whether a new replica of the metadata shard is safe. Called on the first loop. */
  public boolean mayCreateMetadataReplica() {
    return cache.isCurrent()
        || (identity.getClusterIdentity().isFounded() && findSurveyStallReason() == null);
  }

  /**
   * Returns whether a replica may found {@code shard} (R21). In a restored cluster, one without a
   * checkpoint has lost the backup's data.
   */
  public boolean mayFound(ShardId shard, boolean hasCheckpoint) {
    boolean isUndecidedChild = !cache.getMetadata().placement().containsKey(shard);
    return mayBeNew(shard)
        && (hasCheckpoint || isUndecidedChild || !identity.getClusterIdentity().isRestored());
  }

  /** Returns whether the founding and the creation of {@code shard} are recorded. */
  public boolean mayServe(ShardId shard) {
    ClusterIdentity clusterIdentity = identity.getClusterIdentity();
    return clusterIdentity.hasFoundingId()
        && clusterIdentity.clusterVersion() != ProductVersions.NO_CLUSTER
        && cache.getMetadata().state().createdShards().contains(shard);
  }

  /** Returns why no replica of the metadata shard may be created yet, or null. */
  public @Nullable String findSurveyStallReason() {
    return survey.getStallReason(
        cache.getMetadata(), mayBeNew(ShardId.METADATA), identity.isOriginalDirectory());
  }

  /** Returns whether {@code shard} had never served when this node started (R21). */
  private boolean mayBeNew(ShardId shard) {
    return shard.equals(ShardId.METADATA)
        ? cache.getMetadata().version() == 0
            && identity.getClusterIdentity().clusterVersion() == ProductVersions.NO_CLUSTER
        : cache.isCurrent() && !cache.getMetadata().state().createdShards().contains(shard);
  }

  private final class ShardCheck implements RollbackCheck {
    private final ShardId shard;
    private final PositionSurvey positions = epochs.getSurvey();
    private long surveyStartMs;
    private boolean isOnlyVoter;

    ShardCheck(ShardId shard) {
      this.shard = shard;
    }

    @Override
    public Expulsion getExpulsion() {
      return identity.getEpoch().getExpulsion(shard, nodeId);
    }

    @Override
    public boolean isSalvaged() {
      return identity.getEpoch().isSalvaged();
    }

    @Override
    public void onOpened(StoredReplica replica) {
      onlyReplicas.recordReplica(shard, replica);
    }

    @Override
    public void onStatusChanged(ReplicaStatus status) {
      if (status instanceof ReplicaStatus.Probing
          && !(epochs.findStatus(shard) instanceof ReplicaStatus.AwaitingEpoch)) {
        surveyStartMs = positions.getUptimeMs();
      }
      epochs.onStatusChanged(shard, status);
    }

    @Override
    public boolean refutesSyncMarker() {
      return startHistory.lacksStart();
    }

    @Override
    public @Nullable EpochCut findLatestCut() {
      return epochs.getMember().findLatestCut(shard);
    }

    @Override
    public boolean storesEpochs() {
      return shard.equals(ShardId.METADATA);
    }

    @Override
    public @Nullable String findWaitReason(StoredReplica replica) {
      isOnlyVoter = replica.isOnlyVoter();
      onlyReplicas.recordReplica(shard, replica);
      String stopReason = findStopReason();
      return stopReason != null
          ? stopReason
          : rollbackDetector.findWaitReason(shard, replica, cache.isCurrent());
    }

    @Override
    public @Nullable String findResumeWaitReason(LogPosition newest, boolean awaitsAllMembers) {
      List<Integer> awaitedIds = positions.listAwaitedNodeIds(surveyStartMs, awaitsAllMembers);
      return Optional.ofNullable(positions.findLoss(shard, newest))
          .or(() -> Optional.ofNullable(startHistory.findWaitReason()))
          .or(
              () ->
                  Optional.of(awaitedIds)
                      .filter(ids -> !ids.isEmpty())
                      .map(
                          "waiting for nodes %s to confirm that this disk has lost nothing"
                              ::formatted))
          .or(() -> Optional.ofNullable(storesEpochs() ? positions.findMetadataLoss() : null))
          .or(
              () ->
                  Optional.ofNullable(
                      isOnlyVoter ? onlyReplicas.findLoss(cache.getMetadata()) : null))
          .orElseGet(copyCheck);
    }

    @Override
    public void onLogsCompared(List<LogPosition> logEnds) {
      epochs.getMember().compareLogsWithCuts(shard, logEnds);
    }

    @Override
    public @Nullable List<LogPosition> listAllRecordedPositions() {
      return positions.listAwaitedNodeIds(surveyStartMs, true).isEmpty()
          ? positions.listRecordedPositions(shard)
          : null;
    }

    @Override
    public @Nullable String findJoinWaitReason() {
      return onlyReplicas.findJoinWaitReason(shard, cache.isCurrent(), cache.getMetadata());
    }
  }
}
