package io.twofold.transaction;

import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Acknowledges durable commits to their coordinators (R4). No lock and no client waits for that, so
 * it collects consecutive delivery numbers for a while and sends them as one range.
 */
public final class CommitAcknowledger {
  public static final int DELAY_MS = 20;

  /** The unsent acknowledgements for one coordinator shard. */
  private static final class Range {
    final int nodeId;
    final ParticipantRequest.Commit first;
    long nextNumber;

    Range(int nodeId, ParticipantRequest.Commit first) {
      this.nodeId = nodeId;
      this.first = first;
      this.nextNumber = first.deliveryNumber() + 1;
    }
  }

  private final EventLoop loop;
  private final ShardId shard;
  private final @Nullable Range[] rangesByCoordinator;
  private boolean isFlushScheduled;

  CommitAcknowledger(EventLoop loop, ShardId shard, int coordinatorShardCount) {
    this.loop = loop;
    this.shard = shard;
    this.rangesByCoordinator = new Range[coordinatorShardCount];
  }

  /** Returns the task that acknowledges {@code commit} to the node that sent it. */
  Runnable createTask(int nodeId, ParticipantRequest.Commit commit) {
    // The task holds what it usually needs, because the commit will have left the CPU cache.
    int coordinatorShard = commit.attempt().coordinatorShard();
    long number = commit.deliveryNumber();
    return () -> {
      Range range = rangesByCoordinator[coordinatorShard];
      if (range != null && range.nextNumber == number && range.nodeId == nodeId) {
        range.nextNumber++;
      } else {
        sendRange(coordinatorShard);
        rangesByCoordinator[coordinatorShard] = new Range(nodeId, commit);
        scheduleFlush();
      }
    };
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.schedule(
          DELAY_MS,
          () -> {
            isFlushScheduled = false;
            for (int index = 0; index < rangesByCoordinator.length; index++) {
              sendRange(index);
            }
          });
    }
  }

  private void sendRange(int coordinatorShard) {
    Range range = rangesByCoordinator[coordinatorShard];
    if (range != null) {
      rangesByCoordinator[coordinatorShard] = null;
      AttemptId attempt = range.first.attempt();
      long firstNumber = range.first.deliveryNumber();
      loop.send(
          range.nodeId,
          Endpoint.COORDINATOR.getAddress(attempt.getCoordinator()),
          new ParticipantResponse.Committed(
              attempt, shard, firstNumber, (int) (range.nextNumber - firstNumber)));
    }
  }
}
