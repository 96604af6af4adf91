package io.twofold.coordinator;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Times the stages of a sample of the transactions. */
final class StageTimers {
  /** The stages in order. The two kinds of vote are awaited at the same time. */
  enum Stage {
    /** From the request's arrival at the shard to its requests for votes. */
    ADMISSION,
    /** From the request to a row shard to its vote. */
    ROW_VOTE,
    DOCUMENT_VOTE,
    /** From the proposal of the decision to the commit point. */
    DECISION
  }

  private static final int SAMPLE_INTERVAL = 256;

  private final Map<Stage, Timer> timers = new EnumMap<>(Stage.class);

  StageTimers(MeterRegistry meters) {
    Duration[] bucketBounds =
        IntStream.of(1, 2, 3, 5, 7, 10, 15, 20, 30, 50, 100, 200, 1000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);
    for (Stage stage : Stage.values()) {
      timers.put(
          stage,
          Timer.builder("twofold.stage.duration")
              .tag("stage", stage.name().toLowerCase(Locale.ROOT))
              .serviceLevelObjectives(bucketBounds)
              .register(meters));
    }
  }

  private static boolean isSampled(long attemptSequence) {
    return attemptSequence % SAMPLE_INTERVAL == 1;
  }

  static Stage getVoteStage(ShardId participant) {
    return participant.role() == Role.ROW ? Stage.ROW_VOTE : Stage.DOCUMENT_VOTE;
  }

  void recordIfSampled(long attemptSequence, Stage stage, long durationMs) {
    if (isSampled(attemptSequence)) {
      requireNonNull(timers.get(stage)).record(durationMs, TimeUnit.MILLISECONDS);
    }
  }
}
