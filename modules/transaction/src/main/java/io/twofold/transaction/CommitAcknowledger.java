package io.twofold.transaction;

import io.twofold.model.ShardId;
import io.twofold.replication.Dependencies;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Acknowledges durable commits to their coordinators (R4). No lock and no client waits for that, so
 * it collects ranges of delivery numbers for a while, and awaits the durability of all at once. The
 * first commit after an idle period does not wait.
 */
public final class CommitAcknowledger {
  public static final int DELAY_MS = 20;

  /** Consecutive commits from one coordinator. */
  private static final class Range {
    final int nodeId;
    final AttemptId firstAttempt;
    final long firstNumber;
    int count = 1;

    Range(Branch first) {
      this.nodeId = first.coordinatorNodeId;
      this.firstAttempt = first.attempt();
      this.firstNumber = first.deliveryNumber;
    }
  }

  private final EventLoop loop;
  private final ShardId shard;
  private final ReplicatedStore host;
  private final Dependencies dependencies;
  private @Nullable Range[] lastRangesByCoordinator;
  private List<Range> ranges = new ArrayList<>();
  private boolean isBatchScheduled;

  CommitAcknowledger(
      EventLoop loop, ShardId shard, int coordinatorShardCount, ReplicatedStore host) {
    this.dependencies = host.getDependencies();
    this.loop = loop;
    this.shard = shard;
    this.host = host;
    this.lastRangesByCoordinator = new Range[coordinatorShardCount];
  }

  void add(Branch branch) {
    if (branch.coordinatorShard() >= lastRangesByCoordinator.length) {
      lastRangesByCoordinator =
          Arrays.copyOf(lastRangesByCoordinator, branch.coordinatorShard() + 1);
    }
    Range range = lastRangesByCoordinator[branch.coordinatorShard()];
    if (range != null
        && range.firstNumber + range.count == branch.deliveryNumber
        && range.nodeId == branch.coordinatorNodeId) {
      range.count++;
      return;
    }
    if (!isBatchScheduled) {
      isBatchScheduled = true;
      loop.execute(this::closeBatch);
    }
    range = new Range(branch);
    ranges.add(range);
    lastRangesByCoordinator[branch.coordinatorShard()] = range;
  }

  private void closeBatch() {
    if (ranges.isEmpty()) {
      isBatchScheduled = false;
      return;
    }
    // The shards of a loop share one wake-up.
    loop.schedule(DELAY_MS - Math.floorMod(loop.nowMs(), DELAY_MS), this::closeBatch);
    List<Range> batch = ranges;
    ranges = new ArrayList<>();
    Arrays.fill(lastRangesByCoordinator, null);
    host.whenDurableDeferred(() -> batch.forEach(this::sendRange));
  }

  private void sendRange(Range range) {
    loop.send(
        range.nodeId,
        Endpoint.COORDINATOR.getAddress(range.firstAttempt.getCoordinator()),
        new ParticipantResponse.Committed(
            range.firstAttempt,
            shard,
            range.firstNumber,
            range.count,
            dependencies.getTerm(shard.code()),
            dependencies.getIndex(shard.code())));
  }
}
