package io.twofold.coordinator;

import io.twofold.model.ErrorCode;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.replication.ReplicatedStore;
import org.jspecify.annotations.Nullable;

/** Starts the transaction of a call whose id has no outcome, unless the shard is overloaded. */
final class TransactionStarter {
  final CoordinatorReply timeoutRefusal;
  private final Coordinator coordinator;
  private final ReplicatedStore store;
  private final int maxRunningTransactions;
  private final CoordinatorReply fullRefusal;
  private final CoordinatorReply diskRefusal;

  TransactionStarter(Coordinator coordinator, ReplicatedStore store, int maxRunningTransactions) {
    this.coordinator = coordinator;
    this.store = store;
    this.maxRunningTransactions = maxRunningTransactions;
    fullRefusal = createRefusal("shard " + store.shard() + " has reached max_running_transactions");
    diskRefusal =
        createRefusal("the disk of shard " + store.shard() + " is full or cannot keep up");
    timeoutRefusal = createRefusal("the timeout passed in the queue of shard " + store.shard());
  }

  /** {@code running} is the transaction that holds the call's id, or the original of a read. */
  void startTransaction(Call call, @Nullable Transaction running) {
    if (running != null) {
      if (running.isCommitting()) {
        running.defer(call);
        return;
      }
      running.refuse(
          new TransactionError(
              ErrorCode.LOCK_LOST, "a later request with the same id superseded this attempt"));
    }
    CoordinatorReply refusal = findRefusal(call);
    if (refusal != null) {
      call.reply(refusal);
    } else if (call.getRequest() instanceof CoordinatorRequest.Begin begin) {
      new InteractiveTransaction(coordinator, call, begin).answerBegin(call);
    } else if (!coordinator.cohortRunner.tryStart(
        call, (CoordinatorRequest.OneShot) call.getRequest())) {
      coordinator.writeGroups.start(new OneShotTransaction(coordinator, call));
    }
  }

  /** Returns why a call may not start a transaction, or null if it may. */
  private @Nullable CoordinatorReply findRefusal(Call call) {
    boolean isPreemptible = call.getRequest().isPreemptible();
    int limit = isPreemptible ? maxRunningTransactions / 2 : maxRunningTransactions;
    int runningCount = coordinator.table.size() + coordinator.cohortRunner.waves.getMemberCount();
    int freeCount = limit - runningCount;
    if (freeCount <= 0) {
      return fullRefusal;
    }
    if (call.key != null && store.isCongested()) {
      return diskRefusal;
    }
    if (coordinator.loop.nowMs() >= call.deadlineMs) {
      return timeoutRefusal;
    }
    ShardId lagging =
        coordinator.credits.findShardOverShare(call.getRequest().work(), runningCount, freeCount);
    return lagging == null
        ? null
        : createRefusal("shard " + lagging + " has used its share of max_running_transactions");
  }

  private static CoordinatorReply createRefusal(String message) {
    return CoordinatorReply.ofError(Status.RETRY, ErrorCode.OVERLOADED, message);
  }
}
