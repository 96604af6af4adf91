package io.twofold.transaction;

import io.micrometer.core.instrument.Counter;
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
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one participant, and what becomes of them when a coordinator is replaced or
 * silent (R5): unprepared ones are dropped, and the coordinator is asked about the others.
 */
final class AttemptTable<A extends Attempt> {
  private static final long SWEEP_INTERVAL_MS = 25;
  private static final long INQUIRY_INTERVAL_MS = 250;

  /** Sparse, because following a collision chain costs a cache miss for each attempt in it. */
  private static final float LOAD_FACTOR = 0.25f;

  private final EventLoop loop;
  private final ShardId shard;
  private final ShardRouter router;
  private final Counter inquiryCounter;

  private final Map<AttemptId, A> attempts = new HashMap<>(16, LOAD_FACTOR);

  /** The same attempts, in the order of their next inquiries. */
  private final SequenceRing<A> inquiryQueue = new SequenceRing<>(0);

  /** Prepared attempts of replaced coordinators. They block others, so every sweep inquires. */
  private final Set<A> inDoubtAttempts = new LinkedHashSet<>();

  /** The highest known term of each coordinator shard. */
  private final long[] coordinatorTerms;

  private boolean hasNewCoordinatorTerm;
  private boolean isSweepScheduled;

  AttemptTable(EventLoop loop, ShardId shard, ClusterContext context) {
    this.loop = loop;
    this.shard = shard;
    this.router = context.router();
    this.inquiryCounter = context.meters().counter("twofold.participant.inquiries");
    this.coordinatorTerms = new long[context.shardCounts().coordinator()];
  }

  @Nullable A find(AttemptId id) {
    return attempts.get(id);
  }

  int size() {
    return attempts.size();
  }

  Collection<A> getAll() {
    return inquiryQueue.asCollection();
  }

  void add(A attempt) {
    attempt.nextInquiryTimeMs = loop.nowMs() + INQUIRY_INTERVAL_MS;
    Invariants.check(attempts.put(attempt.getId(), attempt) == null, "an attempt is added once");
    attempt.inquiryNumber = inquiryQueue.add(attempt);
    scheduleSweep();
  }

  void remove(Attempt attempt) {
    Invariants.check(attempts.remove(attempt.getId(), attempt), "an attempt is removed once");
    inquiryQueue.remove(attempt.inquiryNumber);
  }

  void postponeInquiry(A attempt) {
    attempt.nextInquiryTimeMs = loop.nowMs() + INQUIRY_INTERVAL_MS;
    inquiryQueue.remove(attempt.inquiryNumber);
    attempt.inquiryNumber = inquiryQueue.add(attempt);
  }

  /** Asks at once about an attempt that another instance prepared. */
  void inquireAboutAdopted(A attempt) {
    inquire(attempt);
    if (isFenced(attempt.getId())) {
      inDoubtAttempts.add(attempt);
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

  private void observeTerm(int coordinatorShard, long term) {
    if (term > coordinatorTerms[coordinatorShard]) {
      coordinatorTerms[coordinatorShard] = term;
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
    inDoubtAttempts.removeIf(attempt -> !attempt.isActive());
    inDoubtAttempts.forEach(this::inquire);
    while (!attempts.isEmpty() && inquiryQueue.getFirst().nextInquiryTimeMs <= loop.nowMs()) {
      onLingering(inquiryQueue.getFirst());
    }
    if (!attempts.isEmpty()) {
      scheduleSweep();
    }
  }

  private void fenceAttempts() {
    for (A attempt : List.copyOf(getAll())) {
      if (isFenced(attempt.getId())) {
        if (attempt.isPrepared) {
          inDoubtAttempts.add(attempt);
        } else {
          attempt.refuse(createLockLostError());
        }
      }
    }
  }

  private void onLingering(A attempt) {
    postponeInquiry(attempt);
    if (!attempt.isPrepared
        && router.getAvailability(attempt.getId().getCoordinator())
            == ShardRouter.Availability.UNAVAILABLE) {
      attempt.refuse(createLockLostError());
    } else if (attempt.isActive() && !isWaitingForFirstLock(attempt)) {
      inquire(attempt);
    }
  }

  /** Such an attempt blocks nobody, and a long queue of them would flood its coordinators. */
  private static boolean isWaitingForFirstLock(Attempt attempt) {
    return attempt.isBusy && !attempt.isPrepared && attempt.getHolds().isEmpty();
  }

  private void inquire(A attempt) {
    inquiryCounter.increment();
    AttemptId id = attempt.getId();
    router.send(
        loop,
        Endpoint.COORDINATOR,
        id.getCoordinator(),
        new ParticipantResponse.Inquire(id, shard));
  }
}
