package io.twofold.coordinator;

import io.micrometer.core.instrument.Counter;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Message;
import io.twofold.transaction.ParticipantRequest;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Sends requests to participants, and notices when their leaders change. */
public final class ParticipantLinks {
  /**
   * Bounds the resends that only a timeout justifies, which an overload would otherwise multiply.
   */
  private static final InternalLimit TIMEOUT_RESENDS_PER_TICK =
      new InternalLimit("resends_per_tick", 24, 2);

  private static final byte[] NO_BYTES = {};

  /** The message that carries every step. Each {@link #send} clears its commands. */
  final ParticipantRequest.Execute execute = new ParticipantRequest.Execute();

  final ExecuteBatcher batcher;
  private final EventLoop loop;
  private final ShardRouter router;
  private final Counter resendCounter;
  private final ClusterContext context;
  private List<ShardId> participants = List.of();

  /** By shard code. */
  private long[] leaderTerms = {};

  private long[] leaderChangeTimesMs = {};

  /** The latest tick at which a participant had a new leader, or none. */
  private long unstableAtMs = Long.MIN_VALUE;

  private int resendBudget;

  ParticipantLinks(EventLoop loop, ClusterContext context, int coordinatorShard, long term) {
    this.batcher = new ExecuteBatcher(loop, coordinatorShard, term, this::sendUnordered);
    this.loop = loop;
    this.router = context.router();
    this.resendCounter = context.meters().counter("twofold.coordinator.resends");
    this.context = context;
    addNewParticipants();
  }

  private void addNewParticipants() {
    ShardMap shardMap = context.getShardMap();
    if (shardMap.countParticipants() == participants.size()) {
      return;
    }
    List<ShardId> known = participants;
    participants =
        Stream.of(Role.ROW, Role.DOCUMENT)
            .flatMap(role -> shardMap.listShards(role).stream())
            .toList();
    int codeCount = participants.stream().mapToInt(ShardId::code).max().orElseThrow() + 1;
    leaderTerms = Arrays.copyOf(leaderTerms, codeCount);
    leaderChangeTimesMs = Arrays.copyOf(leaderChangeTimesMs, codeCount);
    if (known.isEmpty()) {
      Arrays.fill(leaderChangeTimesMs, Long.MIN_VALUE);
      participants.forEach(
          shard -> leaderTerms[shard.code()] = router.getLeaderTerm(Endpoint.PARTICIPANT, shard));
    }
  }

  public List<ShardId> getParticipants() {
    return participants;
  }

  public long nowMs() {
    return loop.nowMs();
  }

  /** Sends a message that may overtake the participant's open batch. */
  public void sendUnordered(Message message, int shardCode) {
    router.send(loop, Endpoint.PARTICIPANT, ShardId.fromCode(shardCode), message);
  }

  public void send(int shardCode, Message request) {
    batcher.flushShard(shardCode);
    sendUnordered(request, shardCode);
    // Otherwise the reused message would retain the request's array, outside every budget.
    execute.commands().wrap(NO_BYTES);
  }

  public void resend(int shardCode, Message request) {
    resendCounter.increment();
    resendBudget--;
    send(shardCode, request);
  }

  /** See {@link EventLoop#scaleTimeout}. */
  public long scaleTimeoutMs(int shardCode, long timeoutMs) {
    return loop.scaleTimeout(
        router.getLeaderNodeId(Endpoint.PARTICIPANT, ShardId.fromCode(shardCode)), timeoutMs);
  }

  public long getZoneRoundTripMs() {
    return router.getZoneRoundTripMs();
  }

  public boolean hasResendBudget() {
    return resendBudget > 0;
  }

  public ShardRouter.Availability getAvailability(int shardCode) {
    return router.getAvailability(ShardId.fromCode(shardCode));
  }

  public boolean hasLeaderChangedSince(int shardCode, long timeMs) {
    return shardCode < leaderChangeTimesMs.length && leaderChangeTimesMs[shardCode] >= timeMs;
  }

  /** Returns whether every tick since {@code timeMs} has found each participant's former leader. */
  boolean areLeadersStableSince(long timeMs) {
    return unstableAtMs < timeMs;
  }

  void refillResendBudget() {
    resendBudget = loop.getLimit(TIMEOUT_RESENDS_PER_TICK);
  }

  void onTick() {
    addNewParticipants();
    refillResendBudget();
    for (ShardId participant : participants) {
      long term = router.getLeaderTerm(Endpoint.PARTICIPANT, participant);
      if (term != leaderTerms[participant.code()]) {
        leaderTerms[participant.code()] = term;
        leaderChangeTimesMs[participant.code()] = loop.nowMs();
        unstableAtMs = loop.nowMs();
      } else if (router.getAvailability(participant) != ShardRouter.Availability.AVAILABLE) {
        unstableAtMs = loop.nowMs();
      }
    }
  }
}
