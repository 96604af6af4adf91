package io.twofold.transaction;

import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.SequenceRing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one participant, and what becomes of them when a coordinator is replaced or
 * silent (R5): unprepared ones are dropped, and the coordinator is asked about the others.
 */
final class AttemptTable<A extends Attempt> {
  private static final long SWEEP_INTERVAL_MS = 25;
  private static final long INQUIRY_INTERVAL_MS = 250;

  private final EventLoop loop;
  private final ShardId shard;
  private final ShardRouter router;
  private final Inquirer inquirer;

  /** In the order of their next inquiries. An attempt's first number is its lock token. */
  private final SequenceRing<A> attempts;

  /**
   * The attempts with numbers below {@link #firstUnindexedNumber}. Most requests name a new attempt
   * or carry its lock token, so most attempts end before anything looks for an id.
   */
  private final Map<AttemptId, A> attemptsById = new HashMap<>();

  private long firstUnindexedNumber;

  /**
   * For each coordinator shard, the highest sequence number that was added of its highest known
   * term.
   */
  private final long[] highestSequences;

  /** The highest known term of each coordinator shard. */
  private final long[] coordinatorTerms;

  private boolean hasNewCoordinatorTerm;
  private boolean isSweepScheduled;

  AttemptTable(EventLoop loop, ShardId shard, long hostTerm, ClusterContext context) {
    this.loop = loop;
    this.shard = shard;
    this.router = context.router();
    this.inquirer = new Inquirer(loop, shard, context);
    this.coordinatorTerms = new long[context.shardCounts().coordinator()];
    this.highestSequences = new long[coordinatorTerms.length];
    this.firstUnindexedNumber = LockToken.getFirst(hostTerm);
    this.attempts = new SequenceRing<>(firstUnindexedNumber);
  }

  @Nullable A find(AttemptId id) {
    int coordinator = id.coordinatorShard();
    if (id.term() == coordinatorTerms[coordinator]
        && id.sequence() > highestSequences[coordinator]) {
      return null;
    }
    indexAttempts();
    return attemptsById.get(id);
  }

  /** Like {@link #find(AttemptId)}, but faster if the attempt has {@code lockToken}. */
  @Nullable A find(AttemptId id, long lockToken) {
    A attempt = guess(lockToken);
    return attempt != null && attempt.getId().equals(id) ? attempt : find(id);
  }

  /** Returns the attempt that probably has {@code lockToken}, or null. */
  @Nullable A guess(long lockToken) {
    return attempts.find(lockToken);
  }

  private void indexAttempts() {
    firstUnindexedNumber += Math.max(0, attempts.getFirstNumber() - firstUnindexedNumber);
    for (; firstUnindexedNumber != attempts.getNextNumber(); firstUnindexedNumber++) {
      A attempt = attempts.find(firstUnindexedNumber);
      if (attempt != null) {
        A previous = attemptsById.put(attempt.getId(), attempt);
        Invariants.check(previous == null || previous.equals(attempt), "an attempt is added once");
      }
    }
  }

  int size() {
    return attempts.size();
  }

  Collection<A> getAll() {
    return attempts.asCollection();
  }

  /** Adds an attempt and gives it its lock token. */
  void add(A attempt) {
    attempt.nextInquiryTimeMs = loop.nowMs() + INQUIRY_INTERVAL_MS;
    observeSequence(attempt.getId());
    attempt.number = attempts.add(attempt);
    attempt.lockToken = attempt.number;
    scheduleSweep();
  }

  void remove(Attempt attempt) {
    Invariants.check(attempt.equals(attempts.remove(attempt.number)), "an attempt is removed once");
    if (attempt.number - firstUnindexedNumber < 0) {
      attemptsById.remove(attempt.getId());
    }
  }

  void postponeInquiry(A attempt) {
    attempt.nextInquiryTimeMs = loop.nowMs() + INQUIRY_INTERVAL_MS;
    remove(attempt);
    attempt.number = attempts.add(attempt);
  }

  /** Asks at once about an attempt that another instance prepared. */
  void inquireAboutAdopted(A attempt) {
    if (isFenced(attempt.getId())) {
      inquirer.addInDoubt(attempt);
    } else {
      inquirer.inquire(attempt);
    }
  }

  /** Takes note of a request's term. An idle table runs no sweep, so its terms may be stale. */
  void observeRequest(AttemptId id) {
    if (!isSweepScheduled) {
      observeAnnouncedTerms();
    }
    observeTerm(id.coordinatorShard(), id.term());
  }

  private void observeAnnouncedTerms() {
    for (int index = 0; index < coordinatorTerms.length; index++) {
      ShardId coordinator = new ShardId(Role.COORDINATOR, index);
      observeTerm(index, router.getLeaderTerm(Endpoint.COORDINATOR, coordinator));
    }
  }

  private void observeSequence(AttemptId id) {
    int coordinator = id.coordinatorShard();
    if (id.term() == coordinatorTerms[coordinator]) {
      highestSequences[coordinator] = Math.max(highestSequences[coordinator], id.sequence());
    }
  }

  private void observeTerm(int coordinatorShard, long term) {
    if (term > coordinatorTerms[coordinatorShard]) {
      coordinatorTerms[coordinatorShard] = term;
      highestSequences[coordinatorShard] = 0;
      getAll().forEach(attempt -> observeSequence(attempt.getId()));
      hasNewCoordinatorTerm = true;
    }
  }

  /** Returns whether the leader that started an attempt is known to be replaced. */
  boolean isFenced(AttemptId id) {
    return id.term() < coordinatorTerms[id.coordinatorShard()];
  }

  TransactionError createLockLostError() {
    return new TransactionError(
        ErrorCode.LOCK_LOST, "shard " + shard + " no longer holds the transaction's locks");
  }

  private void scheduleSweep() {
    if (!isSweepScheduled) {
      isSweepScheduled = true;
      loop.schedule(
          SWEEP_INTERVAL_MS - Math.floorMod(loop.nowMs(), SWEEP_INTERVAL_MS), this::sweepAttempts);
    }
  }

  /** Visits the attempts that are fenced or due for an inquiry, and no others. */
  private void sweepAttempts() {
    isSweepScheduled = false;
    observeAnnouncedTerms();
    if (hasNewCoordinatorTerm) {
      hasNewCoordinatorTerm = false;
      fenceAttempts();
    }
    List<A> lingeringAttempts = new ArrayList<>();
    while (!attempts.isEmpty() && attempts.getFirst().nextInquiryTimeMs <= loop.nowMs()) {
      onLingering(attempts.getFirst(), lingeringAttempts);
    }
    inquirer.onSweep(lingeringAttempts);
    if (!attempts.isEmpty()) {
      scheduleSweep();
    }
  }

  private void fenceAttempts() {
    for (A attempt : List.copyOf(getAll())) {
      if (isFenced(attempt.getId())) {
        if (attempt.isPrepared) {
          inquirer.addInDoubt(attempt);
        } else {
          attempt.refuse(createLockLostError());
        }
      }
    }
  }

  private void onLingering(A attempt, List<A> attemptsToAskAbout) {
    postponeInquiry(attempt);
    if (!attempt.isPrepared
        && router.getAvailability(attempt.getId().getCoordinator())
            == ShardRouter.Availability.UNAVAILABLE) {
      attempt.refuse(createLockLostError());
    } else if (attempt.isActive() && !isWaitingForFirstLock(attempt)) {
      attemptsToAskAbout.add(attempt);
    }
  }

  /** Such an attempt blocks nobody, and a long queue of them would flood its coordinators. */
  private static boolean isWaitingForFirstLock(Attempt attempt) {
    return attempt.isBusy && !attempt.isPrepared && attempt.getHolds().isEmpty();
  }
}
