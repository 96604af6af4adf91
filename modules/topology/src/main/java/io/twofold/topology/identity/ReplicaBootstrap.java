package io.twofold.topology.identity;

import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.raft.Expulsion;
import io.twofold.raft.LogPosition;
import io.twofold.raft.RollbackCheck;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.NodeRuntime;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.ProductVersions;
import io.twofold.topology.health.PeerDirectory;
import io.twofold.topology.metadata.MetadataCache;
import io.twofold.topology.recovery.RecoverableReplicas;
import io.twofold.topology.recovery.ReplicaReport;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
  private static final int WATERMARK_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 40;

  private final int nodeId;
  private final NodeIdentity identity;
  private final MetadataCache cache;
  private final MetadataSurvey survey;
  private final CommitWatermarks watermarks;
  private final OlderCopyDetector olderCopyDetector;
  private final RollbackDetector rollbackDetector;
  private final DependencySurvey dependencySurvey;
  private final CoordinatorLoss coordinatorLoss;
  private CompletableFuture<List<ReplicaReport>> reportRead =
      CompletableFuture.completedFuture(List.of());
  private volatile Supplier<@Nullable String> copyCheck = () -> null;

  public ReplicaBootstrap(
      NodeRuntime runtime,
      ClusterConfig config,
      NodeIdentity identity,
      PeerDirectory peers,
      MetadataCache cache)
      throws IOException {
    this.nodeId = runtime.nodeId();
    this.identity = identity;
    this.cache = cache;
    dependencySurvey = new DependencySurvey(runtime.loops().getFirst(), peers);
    coordinatorLoss =
        new CoordinatorLoss(runtime, () -> cache.getMetadata().listCurrentMemberIds());
    watermarks = new CommitWatermarks(runtime, WATERMARK_ADDRESS);
    survey =
        new MetadataSurvey(
            runtime.loops().getFirst(),
            config,
            SURVEY_ADDRESS,
            SURVEY_RESPONSE_ADDRESS,
            watermarks,
            peerId -> identity.getEpoch().expelledIds().contains(peerId),
            cache::adoptIfNewer);
    olderCopyDetector = new OlderCopyDetector(nodeId, watermarks);
    rollbackDetector = new RollbackDetector(nodeId, survey, olderCopyDetector, cache::getMetadata);
  }

  /** Answers the surveys of peers, and takes the watermarks of those that are trusted. */
  public void start(
      IntPredicate isTrusted, BooleanSupplier hasMetadataReplica, RecoverableReplicas replicas) {
    watermarks.listen(isTrusted);
    coordinatorLoss.listen(isTrusted);
    survey.listen(
        () ->
            new MetadataSurvey.Answer(
                hasMetadataReplica.getAsBoolean(),
                (cache.isCurrent() || !rollbackDetector.isAwaitingContact())
                    && !identity.isRemoved(),
                cache.getMetadata()),
        () ->
            readReports(replicas)
                .thenAccept(
                    reports ->
                        watermarks.mergeDependencies(
                            RecordedPositions.of(reports).toBytes(), cache.getMetadata())));
    dependencySurvey.listen(() -> readReports(replicas));
  }

  /**
   * While {@code check} returns a reason, another process may run as this node, and no replica
   * resumes without a recovered majority: copies could elect a peer that their originals have left
   * behind.
   */
  public void setCopyCheck(Supplier<@Nullable String> check) {
    copyCheck = check;
  }

  /** Returns the reason of {@link #setCopyCheck}, or null. Thread-safe. */
  public @Nullable String findCopySuspicion() {
    return copyCheck.get();
  }

  public void onHeartbeatInterval() {
    rollbackDetector.onHeartbeatInterval();
    dependencySurvey.onHeartbeatInterval();
    watermarks.onHeartbeatInterval(cache.getMetadata());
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

  public CoordinatorLoss getCoordinatorLoss() {
    return coordinatorLoss;
  }

  public OlderCopyDetector getOlderCopyDetector() {
    return olderCopyDetector;
  }

  /**
   * Returns the check for this node's replica of {@code shard}, which runs on {@code replicaLoop}.
   */
  public RollbackCheck createRollbackCheck(ShardId shard, EventLoop replicaLoop) {
    olderCopyDetector.onReplicaStarting(shard);
    return new RollbackCheck() {
      private long surveyStartMs;

      @Override
      public Expulsion getExpulsion() {
        return identity.getEpoch().getExpulsion(shard, nodeId);
      }

      @Override
      public void onOpened(StoredReplica replica) {
        olderCopyDetector.recordReplica(shard, replica);
        onResumed();
      }

      @Override
      public void onResumed() {
        surveyStartMs = dependencySurvey.getOldestValidTimeMs();
      }

      @Override
      public Evidence collectEvidence() {
        return dependencySurvey.collectEvidence(
            shard, surveyStartMs, cache.getMetadata(), cache.isCurrent());
      }

      @Override
      public void onCommitLost(LogPosition position) {
        olderCopyDetector.recordLostPosition(shard, position);
        if (shard.role() == Role.COORDINATOR) {
          coordinatorLoss.onLocalLoss(shard);
        }
      }

      @Override
      public boolean isSalvaged() {
        return identity.getEpoch().isSalvaged();
      }

      @Override
      public @Nullable String findWaitReason(StoredReplica replica) {
        String stopReason = findStopReason();
        return stopReason != null
            ? stopReason
            : rollbackDetector.findWaitReason(shard, replica, cache.isCurrent());
      }

      @Override
      public @Nullable String findFloorWaitReason(LogPosition newest, boolean isRecent) {
        if (isRecent
            && shard.role() == Role.COORDINATOR
            && dependencySurvey.hasRecordedTermAfter(shard, newest.term())) {
          coordinatorLoss.onUnknownTerm(shard);
        }
        String reason =
            dependencySurvey.findWaitReason(shard, newest, surveyStartMs, cache.getMetadata());
        return reason == null ? findCopySuspicion() : reason;
      }

      @Override
      public @Nullable String findJoinWaitReason() {
        return olderCopyDetector.findJoinWaitReason(shard, cache.isCurrent(), cache.getMetadata());
      }

      @Override
      public void onUnreplicatedCommit(LogPosition position) {
        olderCopyDetector.onLocalCommit(shard);
        watermarks.announcePosition(shard, position, replicaLoop, cache.getMetadata());
      }
    };
  }

  /** Returns why this node's replicas must stop, according to its peers, or null. */
  public @Nullable String findStopReason() {
    if (identity.isRemoved()) {
      return "this node was removed from the cluster";
    }
    return identity.getEpoch().isSalvaged() ? null : olderCopyDetector.getStopReason();
  }

  /** Reports the term and commit index of a shard's only voter, for {@link #findStopReason}. */
  public void checkLeaderPosition(ShardId shard, LogPosition position) {
    olderCopyDetector.checkLeaderPosition(shard, position);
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

  /** Reads the positions in this node's logs (R39). Concurrent surveys share a read. */
  private CompletableFuture<List<ReplicaReport>> readReports(RecoverableReplicas replicas) {
    if (reportRead.isDone()) {
      reportRead = replicas.describeReplicas();
    }
    return reportRead;
  }
}
