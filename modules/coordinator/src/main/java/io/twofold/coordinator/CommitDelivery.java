package io.twofold.coordinator;

import io.twofold.model.Inspection;
import io.twofold.model.ShardId;
import io.twofold.runtime.Invariants;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.PreparedAttemptGauge;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Phase two: resends each durable commit until all of its participants acknowledge it (R4). */
final class CommitDelivery {
  private record Delivery(CommitRecord commit, long term, long startTimeMs, Round round) {
    ParticipantRequest createRequest(int voteIndex) {
      return new ParticipantRequest.Commit(commit.attempt(), commit.votes().get(voteIndex).token());
    }
  }

  private final DecisionLog decisionLog;
  private final ParticipantLinks links;
  private final PreparedAttemptGauge preparedGauge;

  /** Oldest first. */
  private final Long2ObjectLinkedOpenHashMap<Delivery> deliveries =
      new Long2ObjectLinkedOpenHashMap<>();

  CommitDelivery(
      DecisionLog decisionLog, ParticipantLinks links, PreparedAttemptGauge preparedGauge) {
    this.decisionLog = decisionLog;
    this.links = links;
    this.preparedGauge = preparedGauge;
  }

  void start(CommitRecord commit) {
    List<CommitRecord.Vote> votes = commit.votes();
    if (votes.isEmpty()) {
      return;
    }
    Delivery delivery =
        new Delivery(
            commit, commit.attempt().term(), links.nowMs(), new Round(links, votes.size()));
    Invariants.check(
        deliveries.put(toKey(commit.attempt()), delivery) == null,
        "open commits have distinct keys");
    preparedGauge.add(1);
    for (int index = 0; index < votes.size(); index++) {
      delivery.round.send(index, votes.get(index).participant(), delivery.createRequest(index));
    }
  }

  void onAcknowledged(AttemptId attempt, ShardId participant) {
    Delivery delivery = findDelivery(attempt);
    if (delivery != null
        && delivery.round.markAnswered(participant) != Round.NOT_AWAITED
        && delivery.round.isAnswered()) {
      deliveries.remove(toKey(attempt));
      preparedGauge.add(-1);
      decisionLog.forgetCommit(attempt);
    }
  }

  /** Returns what a participant must do with an attempt that has ended: abort is presumed (R3). */
  ParticipantRequest getDecision(AttemptId attempt, ShardId participant) {
    Delivery delivery = findDelivery(attempt);
    if (delivery != null) {
      for (CommitRecord.Vote vote : delivery.commit.votes()) {
        if (vote.participant().equals(participant)) {
          return new ParticipantRequest.Commit(attempt, vote.token());
        }
      }
    }
    return new ParticipantRequest.Abort(attempt);
  }

  void onTick() {
    for (Delivery delivery : deliveries.values()) {
      if (links.nowMs() - delivery.startTimeMs < Round.MIN_RESEND_AGE_MS) {
        break;
      }
      delivery.round.resendIfDue(delivery::createRequest);
    }
  }

  Stream<Inspection.OpenTransaction> describeDeliveries() {
    return deliveries.values().stream().map(this::describe);
  }

  private Inspection.OpenTransaction describe(Delivery delivery) {
    return new Inspection.OpenTransaction(
        delivery.commit.attempt().toString(),
        null,
        Inspection.State.COMMITTING,
        links.nowMs() - delivery.startTimeMs,
        delivery.round.listAwaited().stream().map(ShardId::toString).toList());
  }

  private @Nullable Delivery findDelivery(AttemptId attempt) {
    Delivery delivery = deliveries.get(toKey(attempt));
    return delivery != null && delivery.term == attempt.term() ? delivery : null;
  }

  /** Packs an attempt id, so that a lookup follows no pointer to a key. */
  private static long toKey(AttemptId attempt) {
    return (attempt.term() << 44) + attempt.sequence();
  }
}
