package io.twofold.transaction.deadlock;

import io.twofold.model.ShardId;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.EventLoop;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.ParticipantResponse;
import java.util.LinkedHashMap;

/** Sends wounds, and remembers recent victims until their aborts have had time to take effect. */
final class Victims {
  /** A victim that still conflicts after this time is wounded again: the message may be lost. */
  private static final long RETENTION_MS = 100;

  private final EventLoop loop;
  private final ShardRouter router;
  private final LinkedHashMap<AttemptId, Long> woundTimesMs = new LinkedHashMap<>();

  Victims(EventLoop loop, ClusterContext context) {
    this.loop = loop;
    this.router = context.router();
  }

  boolean contains(AttemptId attempt) {
    return woundTimesMs.containsKey(attempt);
  }

  void wound(AttemptId attempt, ShardId participant, String message) {
    woundTimesMs.putLast(attempt, loop.nowMs());
    router.send(
        loop,
        Endpoint.COORDINATOR,
        attempt.getCoordinator(),
        new ParticipantResponse.Wound(attempt, participant, message));
  }

  void removeExpired() {
    while (!woundTimesMs.isEmpty()
        && loop.nowMs() - woundTimesMs.firstEntry().getValue() >= RETENTION_MS) {
      woundTimesMs.pollFirstEntry();
    }
  }
}
