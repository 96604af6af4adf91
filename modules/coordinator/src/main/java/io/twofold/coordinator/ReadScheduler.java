package io.twofold.coordinator;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;

/**
 * Lets a few one-shot reads among many writes send their Confirms with the next cohort, and confirm
 * the coordinator's term with its wave (R205). The log entries of the writes then prove every
 * leadership. At once, each of those exchanges would wake the nodes again (journal/cohorts.md).
 */
final class ReadScheduler {
  /** With fewer writes in a tick of the coordinator, the next cohort may be far off. */
  private static final InternalLimit MIN_WRITE_COUNT =
      new InternalLimit("read_deferral_write_count", 64, 1);

  /** More frequent reads share frames with each other, and their longer locks would add up. */
  private static final InternalLimit MIN_WRITES_PER_READ =
      new InternalLimit("writes_per_deferred_read", 8, 0);

  /** How late the calls of a gateway's tick may arrive. */
  private static final int TICK_SLACK_MS = 2;

  /** How much later than a participant's Confirmed the votes of its cohort may be complete. */
  private static final int MAX_WAVE_DELAY_MS = 3;

  private final EventLoop loop;
  private final ReplicatedStore store;
  private final Waves waves;
  private final DeferredTasks cohortTasks;
  private final DeferredTasks waveTasks;
  private final Counter deferralCounter;

  /** Both count the starts since {@link #onTick}. */
  private int writeCount;

  private int readCount;
  private boolean isDeferring;

  ReadScheduler(ReplicatedStore store, Waves waves, int maxTickMs, MeterRegistry meters) {
    this.store = store;
    this.loop = store.loop();
    this.waves = waves;
    this.cohortTasks = new DeferredTasks(loop, maxTickMs + TICK_SLACK_MS);
    this.waveTasks = new DeferredTasks(loop, MAX_WAVE_DELAY_MS);
    this.deferralCounter = Counter.builder("twofold.coordinator.deferred.reads").register(meters);
  }

  /** Counts a read that starts, and returns whether it may be deferred. */
  boolean onReadStarted() {
    readCount++;
    return isDeferring;
  }

  void onMemberStarted() {
    writeCount++;
    cohortTasks.runAll();
  }

  /** Called once a member's commit is in the open wave. */
  void onMemberDecided() {
    waveTasks.runAll();
  }

  void runWithNextCohort(Runnable task) {
    deferralCounter.increment();
    cohortTasks.add(task);
  }

  /** Like {@link Coordinator#confirmTerm}, by the replication of a wave if one comes soon. */
  void confirmTermWithWave(Runnable onConfirmed) {
    waveTasks.add(
        () -> {
          if (waves.isWaveOpen()) {
            // The wave is sent after this call, so the quorum that commits it confirms the term.
            store.whenDurableDeferred(onConfirmed);
          } else {
            store.confirmTerm(onConfirmed);
          }
        });
    if (waves.isWaveOpen()) {
      waveTasks.runAll();
    }
  }

  void onTick() {
    isDeferring =
        writeCount >= loop.getLimit(MIN_WRITE_COUNT)
            && writeCount >= loop.getLimit(MIN_WRITES_PER_READ) * readCount;
    writeCount = 0;
    readCount = 0;
  }
}
