package io.twofold.node.split;

import static java.util.Objects.requireNonNull;

import io.twofold.raft.Inheritance;
import io.twofold.replication.LocalReplica;
import io.twofold.replication.ReplicaForks;
import io.twofold.runtime.EventLoop;
import io.twofold.storage.Database;
import io.twofold.topology.Topology;
import io.twofold.topology.health.Heartbeat;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.split.SplitAttempt;

/**
 * Takes a replica of a shard that a split makes to its inherited state (R61, R64). The replica has
 * an ordinary start, but takes part in no term until its node knows that the split has committed.
 */
final class ChildReplica {
  /** After this time a fork is unlikely to follow, and the leader's snapshot is under way. */
  private static final int FAST_POLL_DURATION_MS = 2_000;

  private final LocalReplica replica;
  private final ReplicaForks forks;
  private final EventLoop loop;
  private final Topology topology;
  private int installCount;
  private boolean isStopped;
  private volatile boolean isCreated;
  private volatile long headroomBytes;

  ChildReplica(LocalReplica replica, Topology topology) {
    this.replica = replica;
    this.forks = replica.getForks();
    this.loop = replica.getLoop();
    this.topology = topology;
  }

  void start() {
    replica.onStop(() -> isStopped = true);
    forks.setInheritance(Inheritance.UNDECIDED);
    pollMetadata();
  }

  /** Returns whether the replica has durably passed its first probe (R21). Thread-safe. */
  boolean isCreated() {
    return isCreated;
  }

  /** Returns the disk space that the node can spare. Thread-safe. */
  long getHeadroomBytes() {
    return headroomBytes;
  }

  /** Thread-safe. */
  Database getDatabase() {
    return replica.getDatabase();
  }

  private void pollMetadata() {
    if (isStopped) {
      return;
    }
    ClusterMetadata metadata = topology.getMetadata();
    SplitAttempt attempt = metadata.state().splits().attempt();
    if (!hasState() && !metadata.placement().containsKey(replica.getShard())) {
      headroomBytes = replica.getLog().getHeadroomBytes();
      if (!isCreated && replica.getRaftStatus().stallReason() == null) {
        replica.getLog().whenSynced(() -> isCreated = true);
      }
      loop.schedule(ShardSplitter.POLL_INTERVAL_MS, this::pollMetadata);
    } else if (!hasState() && attempt != null && attempt.child().equals(replica.getShard())) {
      forks.installFork(
          attempt.id(), requireNonNull(attempt.sealPosition()), () -> onInstallEnded(attempt));
    } else {
      forks.setInheritance(Inheritance.COMMITTED);
    }
  }

  private void onInstallEnded(SplitAttempt attempt) {
    forks.setInheritance(Inheritance.COMMITTED);
    if (!hasState()) {
      // The parent's replica may not have applied the seal yet.
      boolean isRecent = ++installCount < FAST_POLL_DURATION_MS / ShardSplitter.POLL_INTERVAL_MS;
      loop.schedule(
          isRecent ? ShardSplitter.POLL_INTERVAL_MS : Heartbeat.INTERVAL_MS, this::pollMetadata);
    } else if (attempt.voters().getFirst() == loop.nodeId()) {
      campaignUntil(loop.nowMs() + FAST_POLL_DURATION_MS);
    }
  }

  /** A voter ignores the requests that arrive before its node knows of the commit. */
  private void campaignUntil(long deadlineMs) {
    if (loop.nowMs() < deadlineMs && forks.tryCampaignForFirstTerm()) {
      loop.schedule(ShardSplitter.POLL_INTERVAL_MS, () -> campaignUntil(deadlineMs));
    }
  }

  private boolean hasState() {
    return replica.getLog().getLastIndex() > 0;
  }
}
