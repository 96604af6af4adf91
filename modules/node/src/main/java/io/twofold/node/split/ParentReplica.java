package io.twofold.node.split;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ShardId;
import io.twofold.raft.LogPosition;
import io.twofold.raft.RaftFormats;
import io.twofold.replication.Endpoint;
import io.twofold.replication.LocalReplica;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.RpcServer;
import io.twofold.runtime.system.ConnectionLimit;
import io.twofold.storage.state.MirrorWriter;
import io.twofold.topology.Topology;
import io.twofold.topology.health.Heartbeat;
import io.twofold.topology.split.SplitAttempt;
import io.twofold.topology.split.SplitQueue;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Keeps the mirror of one replica during a split of its shard, and reports on it to the leader. */
final class ParentReplica {
  /** The mirror writes once it lacks this much, so the write during the pause is small. */
  private static final long WRITE_BYTES = 1 << 20;

  /** A mirror is ready while it lacks at most this many such writes. */
  private static final int MAX_LAG_FACTOR = 3;

  /** An idle replica has about 12 open files, and the replicas may use half of the limit. */
  private static final int FILE_LIMIT_PER_REPLICA = 24;

  private static final int SIMULATED_REPLICA_LIMIT = 4_096;

  private static final InternalLimit MAX_REPLICA_COUNT =
      new InternalLimit(
          "node_replica_count",
          SIMULATED_REPLICA_LIMIT,
          SIMULATED_REPLICA_LIMIT,
          plan ->
              (int)
                  Math.min(
                      plan.getMaxReplicaCount(),
                      ConnectionLimit.MAX_OPEN_FILE_COUNT / FILE_LIMIT_PER_REPLICA));

  private final IntSupplier replicaCount;
  private final LocalReplica replica;
  private final Topology topology;
  private final Function<ShardId, @Nullable ChildReplica> children;
  private final SplitSpace space;
  private @Nullable MirrorWriter mirror;
  private long mirrorAttemptId;

  ParentReplica(
      LocalReplica replica,
      Topology topology,
      Function<ShardId, @Nullable ChildReplica> children,
      SplitSpace space,
      IntSupplier replicaCount) {
    this.replicaCount = replicaCount;
    this.space = space;
    this.replica = replica;
    this.topology = topology;
    this.children = children;
  }

  void start() {
    Cancellable registration =
        RpcServer.register(
            replica.getLoop(),
            Endpoint.FORK.getAddress(replica.getShard()),
            (request, responder) ->
                responder.accept(advanceFork(request.readVarint(), request.readBoolean())));
    replica.onStop(registration::cancel);
  }

  private ForkReport advanceFork(long attemptId, boolean isSealed) {
    SplitQueue queue = topology.getMetadata().state().splits();
    // After a decided attempt, the files may lack ranges that entries above its seal delete.
    if (!topology.isMetadataCurrent() || !queue.isUndecided(attemptId)) {
      return ForkReport.PREPARING;
    }
    if (mirror != null && mirrorAttemptId == attemptId) {
      return describeMirror(mirror, isSealed);
    }
    return isSealed
        ? new ForkReport(ForkReport.State.FAILED, LogPosition.ORIGIN, "the replica has restarted")
        : startMirror(requireNonNull(queue.attempt()));
  }

  private ForkReport startMirror(SplitAttempt attempt) {
    ChildReplica child = children.apply(attempt.child());
    if (child == null || !child.isCreated()) {
      return ForkReport.PREPARING;
    }
    int maxReplicaCount = replica.getLoop().getLimit(MAX_REPLICA_COUNT);
    if (replicaCount.getAsInt() > maxReplicaCount) {
      return new ForkReport(
          ForkReport.State.REFUSED,
          LogPosition.ORIGIN,
          "the heap and the limit on open files allow %d replicas; raise them, or add nodes"
              .formatted(maxReplicaCount));
    }
    ForkReport obstacle =
        space.findObstacle(
            attempt.id(), replica.getDatabase().getUsage().sizeBytes(), child.getHeadroomBytes());
    if (obstacle != null) {
      return obstacle;
    }
    MirrorWriter started = replica.getForks().tryStartMirror(attempt.toSeal(), child.getDatabase());
    if (started != null) {
      mirror = started;
      mirrorAttemptId = attempt.id();
      cancelOnceEnded(started, attempt.id());
    }
    return ForkReport.PREPARING;
  }

  private ForkReport describeMirror(MirrorWriter writer, boolean isSealed) {
    String failure = writer.getFailure();
    if (failure != null) {
      return new ForkReport(ForkReport.State.FAILED, LogPosition.ORIGIN, failure);
    }
    if (writer.getForkMetadata() != null) {
      return new ForkReport(
          ForkReport.State.FORKED,
          RaftFormats.decodeCheckpointPosition(writer.getForkMetadata()),
          "");
    }

    return !isSealed
            && writer.isLinked()
            && replica.getForks().advanceMirror(WRITE_BYTES) <= MAX_LAG_FACTOR * WRITE_BYTES
        ? ForkReport.READY
        : ForkReport.PREPARING;
  }

  /** A lagging replica may still fork after the commit, which saves it a snapshot. */
  private void cancelOnceEnded(MirrorWriter writer, long attemptId) {
    SplitAttempt attempt = topology.getMetadata().state().splits().attempt();
    if (attempt != null && attempt.id() == attemptId) {
      replica.getLoop().schedule(Heartbeat.INTERVAL_MS, () -> cancelOnceEnded(writer, attemptId));
    } else {
      writer.cancel("the attempt has ended");
    }
  }
}
