package io.twofold.replication.external;

import io.twofold.model.ShardId;
import io.twofold.runtime.EventLoop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether a shard's database answers, as its leader sees it. */
public final class DatabaseHealth {
  private static final Logger LOG = LoggerFactory.getLogger(DatabaseHealth.class);

  private static final long NO_CALL = Long.MAX_VALUE;

  private final EventLoop loop;
  private final ShardId shard;
  private final String databaseName;
  private @Nullable String lastFailure;
  private @Nullable String loggedProblem;
  private long callStartMs = NO_CALL;

  public DatabaseHealth(EventLoop loop, ShardId shard, String databaseName) {
    this.loop = loop;
    this.shard = shard;
    this.databaseName = databaseName;
  }

  /** Returns why the database cannot be used, or null. */
  public @Nullable String findProblem() {
    return isCallSlow() ? DatabaseMonitor.SLOW_CALL : lastFailure;
  }

  /** Returns the problem of the latest call that has ended, or null. */
  public @Nullable String getLastFailure() {
    return lastFailure;
  }

  public boolean isCallSlow() {
    return lastFailure == null && callStartMs < loop.nowMs() - DatabaseMonitor.SLOW_CALL_MS;
  }

  /** {@code startMs} is the start of the oldest running call. */
  public void recordCallStart(long startMs) {
    callStartMs = startMs;
  }

  public void recordCallEnd() {
    callStartMs = NO_CALL;
  }

  public void recordSuccess() {
    lastFailure = null;
  }

  public void recordFailure(String problem) {
    lastFailure = problem;
    logProblem(problem);
  }

  String getDatabaseName() {
    return databaseName;
  }

  /** Logs the shard's present problem, or its end, unless it is unchanged. */
  void logProblem(@Nullable String problem) {
    if (problem != null && !problem.equals(loggedProblem)) {
      LOG.warn("shard {} cannot use {}: {}", shard, databaseName, problem);
    } else if (problem == null && loggedProblem != null) {
      LOG.info("shard {} can use {} again", shard, databaseName);
    }
    loggedProblem = problem;
  }
}
