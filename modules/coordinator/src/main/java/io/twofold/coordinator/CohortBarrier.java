package io.twofold.coordinator;

import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.runtime.EventLoop;
import java.util.function.ObjIntConsumer;

/**
 * Decides a whole cohort at once. After a short adaptive timeout it excludes the members that lack
 * a vote, which abort and run again alone.
 */
final class CohortBarrier {
  private static final int MIN_TIMEOUT_MS = 10;
  private static final int MAX_TIMEOUT_MS = 70;
  private static final double DELAY_WEIGHT = 1 / 32.0;
  private static final TransactionError EXCLUSION =
      new TransactionError(ErrorCode.LOCK_LOST, "a shard did not vote in time for the cohort");

  private final EventLoop loop;
  private final CohortTable cohorts;
  private final ObjIntConsumer<Cohort> votedMemberSink;
  private final Runnable decider;

  /** The moving average of the time from a member's start to its last vote. */
  private double voteDelayMs;

  CohortBarrier(
      EventLoop loop,
      CohortTable cohorts,
      ObjIntConsumer<Cohort> votedMemberSink,
      Runnable decider) {
    this.loop = loop;
    this.cohorts = cohorts;
    this.votedMemberSink = votedMemberSink;
    this.decider = decider;
  }

  void onCohortOpened(Cohort cohort) {
    cohort.hasBarrier = true;
    long timeoutMs = Math.clamp(Math.round(2 * voteDelayMs), MIN_TIMEOUT_MS, MAX_TIMEOUT_MS);
    loop.schedule(timeoutMs, () -> endCohort(cohort));
  }

  void onMemberVoted(Cohort cohort) {
    voteDelayMs += DELAY_WEIGHT * (loop.nowMs() - cohort.sentAtMs - voteDelayMs) / cohort.size();
    cohort.votedCount++;
    endCohortIfVoted(cohort);
  }

  void onMemberPromoted(Cohort cohort, int member, Attempt attempt) {
    if (cohort.hasBarrier && cohort.hasAllVotes(member)) {
      cohort.votedCount--;
      loop.execute(
          () -> {
            if (attempt.isExecuting()) {
              attempt.advanceIfAnswered();
            }
          });
    }
    endCohortIfVoted(cohort);
  }

  private void endCohortIfVoted(Cohort cohort) {
    if (cohort.hasBarrier && cohort.votedCount == cohort.getRemainingCount()) {
      loop.execute(() -> endCohort(cohort));
    }
  }

  private void endCohort(Cohort cohort) {
    if (!cohort.hasBarrier) {
      return;
    }
    cohort.hasBarrier = false;
    for (int member = 0; member < cohort.size(); member++) {
      if (cohort.hasMember(member) && cohort.hasAllVotes(member)) {
        votedMemberSink.accept(cohort, member);
      }
    }
    decider.run();
    for (int member = 0; member < cohort.size(); member++) {
      if (cohort.hasMember(member)) {
        voteDelayMs +=
            DELAY_WEIGHT * (loop.nowMs() - cohort.sentAtMs - voteDelayMs) / cohort.size();
        cohorts.promoteMember(cohort, member).transaction.onRefused(EXCLUSION);
      }
    }
  }
}
