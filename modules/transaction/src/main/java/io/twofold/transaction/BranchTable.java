package io.twofold.transaction;

import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.EventLoop;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one participant, and what becomes of them when a coordinator is replaced or
 * silent (R5): unprepared ones are dropped, and the coordinator is asked about the others.
 */
final class BranchTable<A extends Branch> {
  private static final long SWEEP_INTERVAL_MS = 25;
  private static final long INQUIRY_INTERVAL_MS = 250;

  final TransactionError lockLostError;
  private final EventLoop loop;
  private final ShardRouter router;
  private final Inquirer inquirer;

  private final BranchIndex<A> branches;

  /** The branches from this number on are in the order of their next inquiries. */
  private long firstUnvisitedNumber;

  /** The numbers of the others, in that order. They keep them, which their commits name. */
  private final LongArrayFIFOQueue visitedNumbers = new LongArrayFIFOQueue();

  /** For each coordinator shard, those of its highest known term. */
  private SeenSequences[] seenSequences = {};

  /** The highest known term of each coordinator shard. */
  private long[] coordinatorTerms = {};

  private boolean hasNewCoordinatorTerm;
  private boolean isSweepScheduled;

  BranchTable(EventLoop loop, ShardId shard, long hostTerm, ClusterContext context) {
    this.loop = loop;
    this.lockLostError =
        new TransactionError(
            ErrorCode.LOCK_LOST, "shard " + shard + " no longer holds the transaction's locks");
    this.router = context.router();
    this.inquirer = new Inquirer(loop, shard, context);
    this.branches = new BranchIndex<>(LockToken.getFirst(hostTerm));
    this.firstUnvisitedNumber = LockToken.getFirst(hostTerm);
    setCoordinatorCount(context.getShardMap().getShardCount(Role.COORDINATOR));
  }

  @Nullable A find(AttemptRef attempt) {
    return find(attempt.coordinatorShard(), attempt.term(), attempt.sequence());
  }

  private @Nullable A find(int coordinator, long term, long sequence) {
    addCoordinator(coordinator);
    boolean isNew =
        term == coordinatorTerms[coordinator]
            && seenSequences[coordinator].isKnownToBeNew(sequence);
    return isNew ? null : branches.findById(new AttemptId(coordinator, term, sequence));
  }

  /** Takes note of a request's term and finds its attempt, faster if that has {@code lockToken}. */
  @Nullable A findRequested(AttemptRef request, long lockToken) {
    // This much is inlined into each caller, where the accessors need no virtual call.
    return findRequested(request.coordinatorShard(), request.term(), request.sequence(), lockToken);
  }

  private @Nullable A findRequested(int coordinator, long term, long sequence, long lockToken) {
    // An idle table runs no sweep, so its terms may be stale.
    if (!isSweepScheduled) {
      observeAnnouncedTerms();
    }
    addCoordinator(coordinator);
    observeTerm(coordinator, term);
    A branch = findByLockToken(lockToken);
    boolean isRequested =
        branch != null
            && branch.sequence() == sequence
            && branch.coordinatorShard() == coordinator
            && branch.term() == term;
    return isRequested ? branch : find(coordinator, term, sequence);
  }

  /** Returns the attempt that probably has {@code lockToken}, without reading it. */
  @Nullable A findByLockToken(long lockToken) {
    return branches.findByNumber(lockToken);
  }

  int size() {
    return branches.size();
  }

  Collection<A> getAll() {
    return branches.getAll();
  }

  /** Adds an attempt and gives it its lock token. */
  void add(A branch) {
    branch.arrivalTimeMs = loop.nowMs();
    branch.nextInquiryTimeMs = loop.nowMs() + INQUIRY_INTERVAL_MS;
    observeSequence(branch);
    branches.add(branch);
    branch.lockToken = branch.number;
    scheduleSweep();
  }

  void remove(Branch branch) {
    branches.remove(branch);
  }

  /** Asks at once about an attempt that another instance prepared. */
  void inquireAboutAdopted(A branch) {
    if (isFenced(branch)) {
      inquirer.addInDoubt(branch);
    } else {
      inquirer.inquire(branch);
    }
  }

  /** A split can add a coordinator shard before this node has the new shard map. */
  private void addCoordinator(int coordinator) {
    if (coordinator >= coordinatorTerms.length) {
      setCoordinatorCount(coordinator + 1);
      observeAnnouncedTerms();
    }
  }

  private void setCoordinatorCount(int count) {
    int oldCount = coordinatorTerms.length;
    coordinatorTerms = Arrays.copyOf(coordinatorTerms, count);
    seenSequences = Arrays.copyOf(seenSequences, count);
    for (int index = oldCount; index < count; index++) {
      seenSequences[index] = new SeenSequences();
    }
  }

  private void observeAnnouncedTerms() {
    for (int index = 0; index < coordinatorTerms.length; index++) {
      ShardId coordinator = ShardId.of(Role.COORDINATOR, index);
      observeTerm(index, router.getLeaderTerm(Endpoint.COORDINATOR, coordinator));
    }
  }

  private void observeSequence(Branch branch) {
    int coordinator = branch.coordinatorShard();
    if (branch.term() == coordinatorTerms[coordinator]) {
      seenSequences[coordinator].add(branch.sequence());
    }
  }

  private void observeTerm(int coordinatorShard, long term) {
    if (term > coordinatorTerms[coordinatorShard]) {
      coordinatorTerms[coordinatorShard] = term;
      seenSequences[coordinatorShard] = new SeenSequences();
      getAll().forEach(this::observeSequence);
      hasNewCoordinatorTerm = true;
    }
  }

  /** Returns whether the leader that started an attempt is known to be replaced. */
  private boolean isFenced(AttemptRef id) {
    return id.term() < coordinatorTerms[id.coordinatorShard()];
  }

  /** Returns whether an attempt has the locks that its coordinator relies on (R5, R11). */
  boolean hasLocks(AttemptRef attempt, @Nullable Branch branch, long lockToken) {
    return lockToken == (branch == null ? LockToken.NONE : branch.lockToken) && !isFenced(attempt);
  }

  private void scheduleSweep() {
    if (!isSweepScheduled) {
      isSweepScheduled = true;
      loop.schedule(
          SWEEP_INTERVAL_MS - Math.floorMod(loop.nowMs(), SWEEP_INTERVAL_MS), this::sweepBranches);
    }
  }

  /** Visits the attempts that are fenced or due for an inquiry, and no others. */
  private void sweepBranches() {
    isSweepScheduled = false;
    observeAnnouncedTerms();
    if (hasNewCoordinatorTerm) {
      hasNewCoordinatorTerm = false;
      fenceBranches();
    }
    List<A> lingeringAttempts = new ArrayList<>();
    for (A due; (due = takeDueBranch()) != null; ) {
      onLingering(due, lingeringAttempts);
    }
    inquirer.onSweep(lingeringAttempts);
    if (branches.size() > 0) {
      scheduleSweep();
    }
  }

  private @Nullable A takeDueBranch() {
    while (!visitedNumbers.isEmpty() && branches.findByNumber(visitedNumbers.firstLong()) == null) {
      visitedNumbers.dequeueLong();
    }
    A visited = visitedNumbers.isEmpty() ? null : branches.findByNumber(visitedNumbers.firstLong());
    if (visited != null && visited.nextInquiryTimeMs <= loop.nowMs()) {
      visitedNumbers.dequeueLong();
      return visited;
    }
    A unvisited = branches.findFirstFrom(firstUnvisitedNumber);
    if (unvisited == null) {
      return null;
    }
    boolean isDue = unvisited.nextInquiryTimeMs <= loop.nowMs();
    firstUnvisitedNumber = unvisited.number + (isDue ? 1 : 0);
    return isDue ? unvisited : null;
  }

  private void fenceBranches() {
    for (A branch : List.copyOf(getAll())) {
      if (isFenced(branch)) {
        if (branch.isPrepared) {
          inquirer.addInDoubt(branch);
        } else {
          branch.refuse(lockLostError);
        }
      }
    }
  }

  private void onLingering(A branch, List<A> attemptsToAskAbout) {
    branch.nextInquiryTimeMs = loop.nowMs() + INQUIRY_INTERVAL_MS;
    if (branches.isFarBehind(branch)) {
      branches.renumber(branch);
    } else {
      visitedNumbers.enqueue(branch.number);
    }
    if (branch.mustYieldMemory()
        || (!branch.isPrepared
            && router.getAvailability(branch.getCoordinator())
                == ShardRouter.Availability.UNAVAILABLE)) {
      branch.refuse(lockLostError);
    } else if (branch.isActive() && !isWaitingForFirstLock(branch)) {
      attemptsToAskAbout.add(branch);
    }
  }

  /** Such an attempt blocks nobody, and a long queue of them would flood its coordinators. */
  private static boolean isWaitingForFirstLock(Branch branch) {
    return branch.isBusy() && !branch.isPrepared && branch.getHoldCount() == 0;
  }
}
