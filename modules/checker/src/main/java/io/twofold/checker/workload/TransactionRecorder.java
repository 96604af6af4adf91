package io.twofold.checker.workload;

import io.twofold.checker.Access;
import io.twofold.checker.Transaction;
import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns the replies to one transaction's steps into a {@link Transaction} of the history. */
final class TransactionRecorder {
  private final Session session;
  private final @Nullable String id;
  private final long invokedAt;
  private final long firstSendMs;
  private final List<Access> accesses = new ArrayList<>();
  private long lastObservedAt;

  TransactionRecorder(Session session, @Nullable String id) {
    this.session = session;
    this.id = id;
    this.invokedAt = session.advanceTime();
    this.firstSendMs = session.getWallClockMs();
    this.lastObservedAt = invokedAt;
  }

  /** Records a step that succeeded with the results in {@code reply}. */
  void addSuccess(List<Action> actions, Reply reply) {
    lastObservedAt = session.advanceTime();
    accesses.addAll(interpretResults(actions, reply));
  }

  /** Records that everything the transaction will read is fixed by now. */
  void addSnapshotOpening() {
    lastObservedAt = session.advanceTime();
  }

  /** Records reads that must fit the time at which their snapshot was opened. */
  void addSnapshotReads(List<Action> actions, Reply reply) {
    accesses.addAll(interpretResults(actions, reply));
  }

  /** Compares what two replies say about the keys. Their rows may differ by an added column. */
  boolean hasSameResults(List<Action> actions, Reply first, Reply second) {
    return hasExpiredResults(first)
        || hasExpiredResults(second)
        || interpretResults(actions, first).equals(interpretResults(actions, second));
  }

  private boolean hasExpiredResults(Reply reply) {
    return reply.isCommitted() && reply.resultsOmitted() && mayResultsHaveExpired();
  }

  boolean mayResultsHaveExpired() {
    return session.mayResultsHaveExpired(firstSendMs);
  }

  private List<Access> interpretResults(List<Action> actions, Reply reply) {
    List<Access> stepAccesses = new ArrayList<>();
    try {
      for (int i = 0; i < actions.size(); i++) {
        Action action = actions.get(i);
        Function<Result, List<Access>> reader = action.reader();
        if (hasExpiredResults(reply)) {
          action.writes().stream()
              .filter(Access.RegisterWrite.class::isInstance)
              .forEach(
                  write -> stepAccesses.add(new Access.RegisterRead(write.key(), Access.UNKNOWN)));
        } else if (reader != null) {
          stepAccesses.addAll(reader.apply(reply.results().get(i)));
        }
        stepAccesses.addAll(action.implied());
        stepAccesses.addAll(action.writes());
      }
      return stepAccesses;
    } catch (RuntimeException e) {
      session.reportReply("malformed results (" + e + ")", Action.toOperations(actions), reply);
      return List.of();
    }
  }

  /** Records a step that has no results. */
  void addFailure(List<Action> actions) {
    actions.forEach(action -> accesses.addAll(action.writes()));
  }

  /** Records what {@code reply} reveals, if it says that one of {@code actions} was rejected. */
  void addRejection(List<Action> actions, Reply reply) {
    TransactionError error = reply.error();
    if (reply.status() != Status.ABORTED
        || error == null
        || error.code() == ErrorCode.RESOLVED
        || error.code() == ErrorCode.ROLLED_BACK) {
      return;
    }
    int index = error.operationIndex();
    Action.Rejection rejection =
        index >= 0 && index < actions.size() ? actions.get(index).rejection() : null;
    if (rejection != null && rejection.code() == error.code()) {
      lastObservedAt = session.advanceTime();
      accesses.add(rejection.claim());
    } else {
      session.reportReply("impossible rejection", Action.toOperations(actions), reply);
    }
  }

  void finish(Transaction.Outcome outcome) {
    long completedAt =
        switch (outcome) {
          case COMMITTED -> id == null ? lastObservedAt : session.getCommitTime(id);
          case FAILED -> lastObservedAt;
          case INDETERMINATE -> session.advanceTime();
        };
    session
        .history()
        .transactions()
        .add(new Transaction(id, outcome, invokedAt, completedAt, accesses));
  }
}
