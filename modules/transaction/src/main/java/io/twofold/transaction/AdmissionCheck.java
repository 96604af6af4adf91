package io.twofold.transaction;

import io.twofold.model.ErrorCode;
import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.ShardRouter;
import io.twofold.transaction.ParticipantRequest.Execute;
import io.twofold.transaction.ParticipantRequest.Mode;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an Execute runs, before any state is built for it. The errors of overload are
 * built once, since they are frequent exactly when time is short.
 */
final class AdmissionCheck {
  final TransactionError congestionError;
  private final ShardId shard;
  private final ClusterContext context;
  private final ShardRouter router;
  private final Participant<?> participant;
  private final BranchTable<?> branches;
  private final int maxAttemptCount;
  private final TransactionError attemptLimitError;
  private final TransactionError expiryError;
  private @Nullable TransactionError drainError;

  // The results of checkShard.
  private @Nullable TransactionError shardError;
  private boolean isCongested;
  private @Nullable ShardId fullShard;

  AdmissionCheck(
      ShardId shard, ClusterContext context, Participant<?> participant, BranchTable<?> branches) {
    this.shard = shard;
    this.context = context;
    this.router = context.router();
    this.participant = participant;
    this.branches = branches;
    this.maxAttemptCount = context.settings().get(TransactionSettings.PARTICIPANT_ATTEMPT_LIMIT);
    this.attemptLimitError =
        new TransactionError(
            ErrorCode.OVERLOADED, "shard " + shard + " has too many open transactions");
    this.expiryError =
        new TransactionError(
            ErrorCode.OVERLOADED, "the timeout passed in the queue of shard " + shard);
    this.congestionError =
        new TransactionError(
            ErrorCode.OVERLOADED, "the log or storage of shard " + shard + " is congested");
  }

  /** Refuses every request with {@code error}, unless that is null. */
  void setDrainError(@Nullable TransactionError error) {
    drainError = error;
  }

  /** Checks the conditions that are the same for all members of {@code message}. */
  void checkShard(Execute message) {
    shardError = drainError;
    if (shardError == null && context.getShardMap().isSplitAfter(shard, message.catalogVersion())) {
      // A check of the keys would let a scan omit the new shard (R60).
      shardError =
          new TransactionError(
              ErrorCode.LOCK_LOST, "the slot range of shard " + shard + " has changed");
    }
    isCongested = participant.isCongested();
    // The coordinator cannot check its own shard, because it does not interpret commands.
    ShardId writtenShard = router.isFull(shard) ? shard : message.getCoordinator();
    fullShard = router.isFull(writtenShard) ? writtenShard : null;
  }

  /**
   * Returns why {@code request} is refused, or null. It is a member of the message of the last
   * {@link #checkShard}. {@code branch} is null for a new attempt.
   */
  @Nullable TransactionError findRefusal(
      @Nullable Branch branch, Execute request, int remainingMs) {
    if (remainingMs < -Execute.GRACE_MS) {
      return expiryError;
    }
    if (!branches.hasLocks(request, branch, request.lockToken())) {
      return branches.lockLostError;
    }
    if (branch != null && branch.isPrepared) {
      return new TransactionError(
          ErrorCode.LOCK_LOST, "the transaction is already prepared on shard " + shard);
    }
    if (shardError != null) {
      return shardError;
    }
    int attemptLimit = request.isPreemptible() ? maxAttemptCount / 2 : maxAttemptCount;
    if (branch == null && branches.size() >= attemptLimit) {
      return attemptLimitError;
    }
    if (request.mode() == Mode.PREPARE && isCongested) {
      return congestionError;
    }
    if (fullShard != null && addsData(request)) {
      return new TransactionError(
          ErrorCode.OVERLOADED,
          "the disks of shard " + fullShard + " are full: delete or drop data, or add space");
    }
    return null;
  }

  private boolean addsData(Execute request) {
    CommandCursor commands = new CommandCursor().wrap(request.commands());
    while (commands.hasCommand() && !participant.addsData(commands.bytes())) {
      commands.advance();
    }
    return commands.hasCommand();
  }
}
