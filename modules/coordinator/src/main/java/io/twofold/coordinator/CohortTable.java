package io.twofold.coordinator;

import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The cohorts of a coordinator shard, whose members it finds by sequence and by id. */
final class CohortTable {
  private static final InternalLimit MAX_COHORT_SIZE = new InternalLimit("cohort_size", 512, 1);

  /** The result of {@link #findSequence} for an id that no member has. */
  static final long NO_SEQUENCE = 0;

  /** Creates the {@link OneShotTransaction} of a member that has just left its cohort. */
  interface Promoter {
    Attempt createAttempt(Call call, Cohort cohort, int member);
  }

  private record IdKey(byte @Nullable [] key, int keyHash) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof IdKey id && Arrays.equals(key, id.key);
    }

    @Override
    public int hashCode() {
      return keyHash;
    }
  }

  private final Promoter promoter;
  private final int maxCohortSize;

  /** By ascending sequence. Those without members are removed on the next tick. */
  private final List<Cohort> cohorts = new ArrayList<>();

  /**
   * The members below {@link #firstUnindexedSequence}. A lookup first adds the others, so a leader
   * that sees only new ids builds no index.
   */
  private final Object2LongOpenHashMap<IdKey> sequencesById = new Object2LongOpenHashMap<>();

  private long firstUnindexedSequence;
  private long nextSequence;
  private int memberCount;
  private @Nullable Cohort newest;

  /** The members of one message are mostly of one cohort. */
  private @Nullable Cohort lastFound;

  CohortTable(EventLoop loop, long firstSequence, Promoter promoter) {
    this.promoter = promoter;
    this.maxCohortSize = loop.getLimit(MAX_COHORT_SIZE);
    this.nextSequence = firstSequence;
  }

  int getMemberCount() {
    return memberCount;
  }

  /** Returns the cohort for a member that is sent at {@code nowMs}, or {@code wallClockMs}. */
  Cohort openCohort(long nowMs, long wallClockMs) {
    if (newest == null
        || newest.sentAtMs != nowMs
        || newest.size() >= maxCohortSize
        || newest.getRemainingCount() == 0
        || newest.participants.getVoteCount() > 0) {
      newest = new Cohort(nextSequence, nowMs, wallClockMs, newest);
      cohorts.add(newest);
    }
    return newest;
  }

  /** Adds a member to the result of {@link #openCohort}, and returns its index. */
  int addMember(Cohort cohort, Call call, long startTimeMs, boolean leadsKeys) {
    cohort.addMember(call, startTimeMs, leadsKeys);
    memberCount++;
    nextSequence++;
    return cohort.size() - 1;
  }

  /** Returns the cohort that still has a member with {@code sequence}, or null. */
  @Nullable Cohort findCohort(long sequence) {
    Cohort cohort = lastFound;
    if (cohort == null || !isInRange(cohort, sequence)) {
      int index = findFirstEndingAfter(sequence);
      if (index == cohorts.size() || !isInRange(cohorts.get(index), sequence)) {
        return null;
      }
      cohort = cohorts.get(index);
      lastFound = cohort;
    }
    return cohort.hasMember((int) (sequence - cohort.firstSequence)) ? cohort : null;
  }

  /** Returns the sequence of the member that holds an id, or {@link #NO_SEQUENCE}. */
  long findSequence(byte[] key, int keyHash) {
    for (int index = findFirstEndingAfter(firstUnindexedSequence);
        index < cohorts.size();
        index++) {
      Cohort cohort = cohorts.get(index);
      int member = (int) Math.max(0, firstUnindexedSequence - cohort.firstSequence);
      for (; member < cohort.size(); member++) {
        if (cohort.hasMember(member)) {
          Call call = cohort.getCall(member);
          sequencesById.put(new IdKey(call.key, call.keyHash), cohort.getSequence(member));
        }
      }
    }
    firstUnindexedSequence = nextSequence;
    return sequencesById.getLong(new IdKey(key, keyHash));
  }

  /** Takes a member out of its cohort, which releases its id. */
  Call removeMember(Cohort cohort, int member) {
    Call call = cohort.removeMember(member);
    memberCount--;
    if (cohort.getSequence(member) < firstUnindexedSequence) {
      sequencesById.removeLong(new IdKey(call.key, call.keyHash));
    }
    return call;
  }

  /** Replaces a member by an attempt in the same state (R201). Returns null if there is none. */
  @Nullable Attempt promoteMember(long sequence) {
    Cohort cohort = findCohort(sequence);
    return cohort == null ? null : promoteMember(cohort, (int) (sequence - cohort.firstSequence));
  }

  Attempt promoteMember(Cohort cohort, int member) {
    return promoter.createAttempt(removeMember(cohort, member), cohort, member);
  }

  /** Promotes all members of the matching cohorts, and forgets the cohorts without members. */
  void promoteCohorts(Predicate<Cohort> filter) {
    for (Cohort cohort : cohorts) {
      if (cohort.getRemainingCount() > 0 && filter.test(cohort)) {
        for (int member = 0; member < cohort.size(); member++) {
          if (cohort.hasMember(member)) {
            promoteMember(cohort, member);
          }
        }
      }
    }
    cohorts.removeIf(cohort -> cohort.getRemainingCount() == 0);
  }

  private static boolean isInRange(Cohort cohort, long sequence) {
    return sequence >= cohort.firstSequence && sequence < cohort.getSequence(cohort.size());
  }

  /** Returns the index of the first cohort with {@code sequence} or a later one. */
  private int findFirstEndingAfter(long sequence) {
    int low = 0;
    int high = cohorts.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      Cohort cohort = cohorts.get(middle);
      if (sequence < cohort.getSequence(cohort.size())) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
