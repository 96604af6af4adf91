package io.twofold.coordinator;

import io.twofold.model.Inspection;
import io.twofold.model.ShardId;
import io.twofold.runtime.SequenceRing;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantResponse;
import io.twofold.transaction.PreparedAttemptGauge;
import io.twofold.transaction.inspection.InspectionOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Phase two: resends each durable commit until all of its participants acknowledge it (R4).
 *
 * <p>The commits for one participant are numbered, and it acknowledges ranges of numbers. The
 * streams of different participants are independent, so one that is unreachable delays no other.
 */
final class CommitDelivery {
  /** Delivery numbers start with the term, so an acknowledgement to another leader matches none. */
  private static final int TERM_SHIFT = 44;

  /** A commit that some participant has not acknowledged. */
  private static final class Delivery {
    final CommitRecord commit;
    final long recordHandle;
    final long startTimeMs;
    int awaitedCount;

    Delivery(CommitRecord commit, long recordHandle, long startTimeMs) {
      this.commit = commit;
      this.recordHandle = recordHandle;
      this.startTimeMs = startTimeMs;
      this.awaitedCount = commit.getVoteCount();
    }
  }

  /** The deliveries that one participant has not acknowledged. */
  private final class CommitStream {
    final ShardId participant;
    final SequenceRing<Delivery> deliveries = new SequenceRing<>(term << TERM_SHIFT);

    /** The timer of the oldest delivery, once that is old enough to need one. */
    private @Nullable ResendTimer resendTimer;

    /** The newest delivery that {@link #resendTimer} covers. */
    private long lastTimedNumber;

    /**
     * The numbers of deliveries by attempt. Inquiries fill it, and a tick discards it once it is
     * mostly stale.
     */
    private @Nullable Map<AttemptId, Long> numbersByAttempt;

    private long firstUnindexedNumber;

    CommitStream(ShardId participant) {
      this.participant = participant;
    }

    ParticipantRequest createRequest(Delivery delivery, long number) {
      return ParticipantRequest.Commit.create(
          delivery.commit.getAttempt(),
          delivery.commit.getVoteToken(participant),
          number,
          delivery.commit.stamp);
    }

    @Nullable ParticipantRequest findRequest(AttemptId attempt) {
      if (numbersByAttempt == null) {
        numbersByAttempt = new HashMap<>();
        firstUnindexedNumber = deliveries.getFirstNumber();
      }
      for (; firstUnindexedNumber != deliveries.getNextNumber(); firstUnindexedNumber++) {
        Delivery delivery = deliveries.find(firstUnindexedNumber);
        if (delivery != null) {
          numbersByAttempt.put(delivery.commit.getAttempt(), firstUnindexedNumber);
        }
      }
      long number = numbersByAttempt.getOrDefault(attempt, deliveries.getNextNumber());
      Delivery delivery = deliveries.find(number);
      return delivery == null ? null : createRequest(delivery, number);
    }

    void onTick() {
      if (numbersByAttempt != null
          && (deliveries.getFirstNumber() - firstUnindexedNumber >= 0
              || numbersByAttempt.size() > 2 * deliveries.size())) {
        numbersByAttempt = null;
      }
      long latestStartTimeMs = links.nowMs() - ResendTimer.MIN_AGE_MS;
      if (deliveries.isEmpty() || deliveries.getFirst().startTimeMs > latestStartTimeMs) {
        return;
      }
      if (resendTimer == null || deliveries.getFirstNumber() - lastTimedNumber > 0) {
        lastTimedNumber = deliveries.getFirstNumber();
        resendTimer = new ResendTimer(deliveries.getFirst().startTimeMs);
      }
      boolean hasNewLeader = links.hasLeaderChangedSince(participant, resendTimer.getSentAtMs());
      if (resendTimer.restartIfDue(links, List.of(participant))) {
        deliveries.forEach(
            (delivery, number) -> {
              if (delivery.startTimeMs <= latestStartTimeMs
                  && (hasNewLeader || links.hasResendBudget())) {
                links.resend(participant, createRequest(delivery, number));
                lastTimedNumber = number;
              }
            });
      }
    }
  }

  private final long term;
  private final DecisionLog decisionLog;
  private final ParticipantLinks links;
  private final PreparedAttemptGauge preparedGauge;
  private final List<CommitStream> streams = new ArrayList<>();
  private final @Nullable CommitStream[] streamsByShardCode;

  CommitDelivery(
      long term,
      DecisionLog decisionLog,
      ParticipantLinks links,
      PreparedAttemptGauge preparedGauge) {
    this.term = term;
    this.decisionLog = decisionLog;
    this.links = links;
    this.preparedGauge = preparedGauge;
    this.streamsByShardCode = new CommitStream[links.getShardCodeCount()];
  }

  /** Sends a durable commit that has votes, and later removes its record from the log. */
  void start(CommitRecord commit, long recordHandle) {
    Delivery delivery = new Delivery(commit, recordHandle, links.nowMs());
    preparedGauge.add(1);
    commit.forEachVote(
        (participant, token) -> {
          long number = getStream(participant).deliveries.add(delivery);
          links.send(
              participant,
              ParticipantRequest.Commit.create(commit.getAttempt(), token, number, commit.stamp));
        });
  }

  void onAcknowledged(ParticipantResponse.Committed acknowledgement) {
    SequenceRing<Delivery> deliveries = getStream(acknowledgement.participant()).deliveries;
    for (int offset = 0; offset < acknowledgement.count(); offset++) {
      Delivery delivery = deliveries.remove(acknowledgement.deliveryNumber() + offset);
      if (delivery != null && --delivery.awaitedCount == 0) {
        preparedGauge.add(-1);
        decisionLog.forgetCommit(delivery.recordHandle);
      }
    }
  }

  /** Returns what a participant must do with an attempt that has ended: abort is presumed (R3). */
  ParticipantRequest getDecision(AttemptId attempt, ShardId participant) {
    ParticipantRequest commit = getStream(participant).findRequest(attempt);
    return commit != null ? commit : new ParticipantRequest.Abort(attempt);
  }

  void onTick() {
    // In rotation, so that an unreachable participant cannot take the whole resend budget.
    Collections.rotate(streams, 1);
    streams.forEach(CommitStream::onTick);
  }

  /** Describes the oldest deliveries, oldest first. */
  Stream<Inspection.OpenTransaction> describeDeliveries() {
    Map<Delivery, List<String>> awaitedShards = new LinkedHashMap<>();
    for (CommitStream stream : streams) {
      String shardName = stream.participant.toString();
      stream.deliveries.asCollection().stream()
          .limit(InspectionOrder.MAX_ENTRIES + 1)
          .forEach(
              delivery ->
                  awaitedShards.computeIfAbsent(delivery, _ -> new ArrayList<>()).add(shardName));
    }
    return awaitedShards.entrySet().stream()
        .sorted(Comparator.comparingLong(entry -> entry.getKey().startTimeMs))
        .map(
            entry ->
                new Inspection.OpenTransaction(
                    entry.getKey().commit.getAttempt().toString(),
                    null,
                    Inspection.State.COMMITTING,
                    links.nowMs() - entry.getKey().startTimeMs,
                    entry.getValue()));
  }

  private CommitStream getStream(ShardId participant) {
    CommitStream stream = streamsByShardCode[participant.code()];
    if (stream == null) {
      stream = new CommitStream(participant);
      streamsByShardCode[participant.code()] = stream;
      streams.add(stream);
    }
    return stream;
  }
}
