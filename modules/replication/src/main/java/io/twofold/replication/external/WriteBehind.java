package io.twofold.replication.external;

import io.twofold.model.ClusterStatus.DatabaseState;
import io.twofold.model.ClusterStatus.DatabaseState.Delay;
import io.twofold.replication.ReplicatedStore;
import org.jspecify.annotations.Nullable;

/**
 * One leader's write-behind to an external database: its start, the time of each flush, the
 * backpressure and the reported state. An {@link Adapter} has the formats and makes the calls.
 */
public final class WriteBehind {
  /** The part that is specific to rows or to documents. */
  public interface Adapter {
    /** Starts to write what is due. Calls {@link #requestFlush} for what must wait. */
    void startFlush();

    /** Runs periodic work, just before the state is reported. */
    void pollDatabase();

    /** Returns whether this leader has found the database's fence intact. */
    boolean isVerified();

    /** Returns whether nothing awaits a flush, and no earlier write can still take effect. */
    boolean isFlushed();

    @Nullable Problem findProblem();

    /** Returns null if the database has every commit that {@code check} asks about. */
    @Nullable String findFlushProblem(FlushCheck check);
  }

  /** {@code delay} is {@link Delay#NONE} unless the problem ends by itself. */
  public record Problem(String message, boolean isServing, Delay delay) {}

  /**
   * The parameters of a store.
   *
   * @param minFlushDelayMs for how long a write on an idle shard waits for others to share its
   *     batch
   * @param minBacklogCount how many unflushed writes the shard admits, whatever their lag
   * @param restoreMessage the problem to report while restored records are loaded
   */
  public record Options(
      long minFlushDelayMs, long pollIntervalMs, int minBacklogCount, String restoreMessage) {}

  private enum Phase {
    STARTING,
    RESTORING,
    READY
  }

  private final ReplicatedStore log;
  private final Options options;
  private final Adapter adapter;
  private final WriteBuffer buffer;
  private final FenceRange fence;
  private final DatabaseHealth health;
  private final FlushTimer flushTimer;
  private final BacklogLimit backlogLimit;

  private DatabaseMonitor monitor = (_, _) -> {};
  private Phase phase = Phase.STARTING;

  public WriteBehind(
      ReplicatedStore log,
      Options options,
      Adapter adapter,
      WriteBuffer buffer,
      FenceRange fence,
      DatabaseHealth health) {
    this.log = log;
    this.options = options;
    this.adapter = adapter;
    this.buffer = buffer;
    this.fence = fence;
    this.health = health;
    this.flushTimer = new FlushTimer(log.loop(), options.minFlushDelayMs(), this::flushNow);
    this.backlogLimit = new BacklogLimit(options.minBacklogCount());
  }

  /** Starts to poll the adapter and to report, until the leadership ends. */
  public void start(DatabaseMonitor stateMonitor) {
    monitor = stateMonitor;
    log.onClose(() -> monitor.report(log.shard(), null));
    FlushCheck.registerHandler(
        log,
        fence::getMin,
        check -> {
          requestPromptFlush();
          return adapter.findFlushProblem(check);
        });
    log.setDrainFlusher(
        () -> {
          if (adapter.isFlushed()) {
            return true;
          }
          flushNow();
          return false;
        });
    log.loop().scheduleRepeating(options.pollIntervalMs(), this::pollAdapter);
    pollAdapter();
  }

  /** Moves any restored records to the database, and then runs {@code onReady}. */
  public void loadRestoredRecords(RestoreLoader loader, Runnable onReady) {
    loader.start(
        () -> setPhase(Phase.RESTORING),
        () -> {
          setPhase(Phase.READY);
          onReady.run();
        });
  }

  public boolean isReady() {
    return phase == Phase.READY;
  }

  /** Counts a new write, and schedules its flush. {@code isBatchFull} starts that at once. */
  public void recordWrite(boolean isBatchFull) {
    flushTimer.recordWrite();
    if (isBatchFull) {
      flushTimer.scheduleWithin(0);
    } else if (backlogLimit.isActive()) {
      // Writers may wait for this flush, and a busy database forms large batches by itself.
      requestPromptFlush();
    }
  }

  /** Reports the end of a batch, at whose rate an overloaded shard then admits writes evenly. */
  public void recordBatch(int writeCount) {
    backlogLimit.recordBatch(writeCount, log.loop().nowMs());
  }

  /** Makes sure that a flush starts within a delay that depends on the load. */
  public void requestFlush() {
    flushTimer.scheduleByLoad();
  }

  /** Makes sure that a flush starts as soon as on an idle shard. */
  public void requestPromptFlush() {
    flushTimer.scheduleWithin(options.minFlushDelayMs());
  }

  public void flushNow() {
    flushTimer.cancel();
    adapter.startFlush();
  }

  /** Returns, in constant time, whether the shard should prepare no further write for now. */
  public boolean isCongested() {
    return backlogLimit.isExceededBy(buffer.getAdmittedCount(), log.loop().nowMs())
        || buffer.isFull()
        || log.isCongested();
  }

  /** Returns why the shard does not serve yet, apart from any problem. */
  public Delay getStartDelay() {
    return switch (phase) {
      case STARTING -> Delay.LEADER_START;
      case RESTORING -> Delay.RESTORE;
      case READY -> adapter.isVerified() ? Delay.NONE : Delay.LEADER_START;
    };
  }

  public void reportState() {
    WriteBuffer.Backlog backlog = buffer.measureBacklog();
    Problem problem = adapter.findProblem();
    health.logProblem(problem == null ? null : problem.message());
    // The writes of one blocked table age without limit, and must not stop those of the others.
    if (problem == null || problem.delay() == Delay.SLOW_CALL) {
      backlogLimit.update(backlog, buffer.getAdmittedCount(), log.loop().nowMs());
    } else {
      backlogLimit.reset(backlog);
    }
    problem = problem != null ? problem : findStartProblem();
    monitor.report(
        log.shard(),
        new DatabaseState(
            health.getDatabaseName(),
            problem == null ? null : problem.message(),
            problem == null || problem.isServing(),
            backlog.writeCount(),
            backlog.lagMs(),
            problem == null ? Delay.NONE : problem.delay()));
  }

  private @Nullable Problem findStartProblem() {
    Delay delay = getStartDelay();
    String message = delay == Delay.RESTORE ? options.restoreMessage() : DatabaseMonitor.STARTING;
    return delay == Delay.NONE ? null : new Problem(message, false, delay);
  }

  private void pollAdapter() {
    adapter.pollDatabase();
    reportState();
  }

  private void setPhase(Phase newPhase) {
    if (phase != newPhase) {
      phase = newPhase;
      reportState();
    }
  }
}
