package io.twofold.topology.restart;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ShardId;
import io.twofold.raft.ReplicaStatus;
import io.twofold.replication.LeaderService;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.NodeRuntime;
import io.twofold.topology.health.HeartbeatExchange;
import io.twofold.topology.health.LeaderDirectory;
import io.twofold.topology.health.PeerDirectory;
import io.twofold.topology.identity.NodeIdentity;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.recovery.RecoverableReplicas;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Connects a node's replicas to the restart epochs. Thread-safe, unless a method says otherwise.
 */
public final class RestartEpochs {
  private final Supplier<ClusterMetadata> metadata;
  private final Map<ShardId, ReplicaStatus> statuses = new ConcurrentSkipListMap<>();
  private final RestartMember member;
  private final EpochRequests requests;
  private final PositionSurvey survey;

  /** That of this node's latest term as the metadata shard's leader. */
  private volatile @Nullable EpochCommitter committer;

  public RestartEpochs(
      NodeRuntime runtime,
      NodeIdentity identity,
      PeerDirectory peers,
      LeaderDirectory leaders,
      Supplier<ClusterMetadata> metadata)
      throws IOException {
    this.metadata = metadata;
    EventLoop loop = runtime.loops().getFirst();
    member = new RestartMember(runtime, identity, leaders, metadata);
    requests = new EpochRequests(loop, member, metadata, statuses);
    survey = new PositionSurvey(loop, peers, member, metadata);
  }

  /** Called on the first loop. {@code revocationHandler} must suspend the replicas. */
  public void start(
      RecoverableReplicas replicas, HeartbeatExchange heartbeats, Runnable revocationHandler) {
    IntPredicate isTrusted = heartbeats::isTrusted;
    member.start(replicas, heartbeats::isAdmitted, revocationHandler);
    requests.listen(isTrusted);
    survey.listen(replicas, isTrusted);
  }

  /** Called on the first loop. */
  public void onHeartbeatInterval() {
    member.onHeartbeatInterval();
    requests.onHeartbeatInterval();
    survey.onHeartbeatInterval();
  }

  public RestartMember getMember() {
    return member;
  }

  public PositionSurvey getSurvey() {
    return survey;
  }

  EpochRequests getRequests() {
    return requests;
  }

  public void onStatusChanged(ShardId shard, ReplicaStatus status) {
    if (!status.equals(statuses.put(shard, status))
        && status instanceof ReplicaStatus.AwaitingEpoch) {
      requests.queueRequests();
    }
  }

  /** Returns the status of this node's replica of {@code shard}, or null if none has opened. */
  public @Nullable ReplicaStatus findStatus(ShardId shard) {
    return statuses.get(shard);
  }

  public boolean isAnyProbeWaived() {
    return statuses.containsValue(new ReplicaStatus.Active(true));
  }

  /**
   * Starts {@code service} on the metadata shard's leader, once the shard needs no epoch itself.
   */
  public LeaderService guardMetadataService(LeaderService service) {
    return store -> {
      EpochCommitter started =
          new EpochCommitter(store, this, metadata, () -> service.start(store));
      committer = started;
      started.start();
    };
  }

  /** See {@link EpochCommitter#blocksMetadataChanges}. Called on the metadata replica's loop. */
  public boolean blocksMetadataChanges() {
    return requireNonNull(committer).blocksMetadataChanges();
  }

  /** Returns why this node, which leads the metadata shard, refuses a requested epoch. */
  public Optional<String> findRefusal() {
    return Optional.ofNullable(committer).map(EpochCommitter::findRefusal);
  }
}
