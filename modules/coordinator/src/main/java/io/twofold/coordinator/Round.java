package io.twofold.coordinator;

import io.twofold.model.ShardId;
import io.twofold.transaction.ParticipantRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One request to each of several participants, resent until it is answered.
 *
 * <p>The owner numbers its participants and rebuilds a request to resend it, so a round keeps no
 * message, and a response touches little memory.
 */
final class Round {
  static final int NOT_AWAITED = -1;

  /** The age below which a round needs no resend, so that a tick need not visit it. */
  static final int MIN_RESEND_AGE_MS = 75;

  private static final int FIRST_RESEND_DELAY_MS = 200;
  private static final int MAX_RESEND_DELAY_MS = 1_600;

  private final ParticipantLinks links;
  private final @Nullable ShardId[] awaited;
  private int awaitedCount;
  private long sentAtMs;
  private int resendDelayMs = FIRST_RESEND_DELAY_MS;

  Round(ParticipantLinks links, int participantCount) {
    this.links = links;
    this.awaited = new ShardId[participantCount];
    this.sentAtMs = links.nowMs();
  }

  void send(int index, ShardId participant, ParticipantRequest request) {
    awaited[index] = participant;
    awaitedCount++;
    links.send(participant, request);
  }

  /** Stops awaiting a participant, and returns its index or {@link #NOT_AWAITED}. */
  int markAnswered(ShardId participant) {
    for (int index = 0; index < awaited.length; index++) {
      if (participant.equals(awaited[index])) {
        awaited[index] = null;
        awaitedCount--;
        return index;
      }
    }
    return NOT_AWAITED;
  }

  boolean isAnswered() {
    return awaitedCount == 0;
  }

  List<ShardId> listAwaited() {
    List<ShardId> participants = new ArrayList<>(awaitedCount);
    for (ShardId participant : awaited) {
      if (participant != null) {
        participants.add(participant);
      }
    }
    return participants;
  }

  /** Resends at once to a new leader, and otherwise with exponential backoff. */
  void resendIfDue(IntFunction<ParticipantRequest> requests) {
    boolean hasNewLeader = false;
    for (ShardId participant : awaited) {
      hasNewLeader |= participant != null && links.hasLeaderChangedSince(participant, sentAtMs);
    }
    if (!hasNewLeader && links.nowMs() - sentAtMs < resendDelayMs) {
      return;
    }
    // A new leader is announced just before it has recovered and serves.
    resendDelayMs =
        hasNewLeader ? Coordinator.TICK_MS : Math.min(2 * resendDelayMs, MAX_RESEND_DELAY_MS);
    sentAtMs = links.nowMs();
    for (int index = 0; index < awaited.length; index++) {
      ShardId participant = awaited[index];
      if (participant != null) {
        links.resend(participant, requests.apply(index));
      }
    }
  }
}
