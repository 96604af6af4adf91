package io.twofold.transaction;

import io.micrometer.core.instrument.Counter;
import io.twofold.model.ShardId;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Asks coordinators what has become of attempts (R5).
 *
 * <p>Inquiries go unanswered mostly because a coordinator is overloaded, so their rate must not
 * grow with the number of waiting attempts. A sweep repeats a few, and more only as answers arrive.
 */
final class Inquirer {
  private static final InternalLimit INQUIRIES_PER_SWEEP =
      new InternalLimit("inquiries_per_sweep", 16, 1);
  private static final int INQUIRIES_PER_ANSWER = 2;

  private final EventLoop loop;
  private final ShardId shard;
  private final ShardRouter router;
  private final Counter inquiryCounter;

  /** Prepared attempts of replaced coordinators, the one asked about longest ago first. */
  private final SequencedSet<Branch> inDoubtAttempts = new LinkedHashSet<>();

  Inquirer(EventLoop loop, ShardId shard, ClusterContext context) {
    this.loop = loop;
    this.shard = shard;
    this.router = context.router();
    this.inquiryCounter = context.meters().counter("twofold.participant.inquiries");
  }

  /** Asks at once about an attempt whose coordinator was replaced, and then until it ends. */
  void addInDoubt(Branch branch) {
    if (branch.isActive() && inDoubtAttempts.add(branch)) {
      inquire(branch);
    }
  }

  /** Repeats inquiries about in-doubt attempts, and asks about a sample of the lingering ones. */
  void onSweep(List<? extends Branch> lingeringAttempts) {
    int previousCount = inDoubtAttempts.size();
    inDoubtAttempts.removeIf(branch -> !branch.isActive());
    int budget =
        loop.getLimit(INQUIRIES_PER_SWEEP)
            + INQUIRIES_PER_ANSWER * (previousCount - inDoubtAttempts.size());
    for (int count = Math.min(budget, inDoubtAttempts.size()); count > 0; count--) {
      inDoubtAttempts.addLast(inDoubtAttempts.getFirst());
      inquire(inDoubtAttempts.getLast());
    }
    int lingeringCount = lingeringAttempts.size();
    int offset =
        lingeringCount > loop.getLimit(INQUIRIES_PER_SWEEP)
            ? loop.random().nextInt(lingeringCount)
            : 0;
    for (int index = 0;
        index < Math.min(lingeringCount, loop.getLimit(INQUIRIES_PER_SWEEP));
        index++) {
      inquire(lingeringAttempts.get((offset + index) % lingeringCount));
    }
  }

  void inquire(Branch branch) {
    inquiryCounter.increment();
    AttemptId id = branch.attempt();
    router.send(
        loop,
        Endpoint.COORDINATOR,
        id.getCoordinator(),
        new ParticipantResponse.Inquire(id, shard, branch.otherVoters));
  }
}
