package io.twofold.document.external;

import io.twofold.model.ShardId;
import io.twofold.replication.external.DatabaseMonitor;
import io.twofold.runtime.EventLoop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether a shard's database answers, as its leader sees it. */
final class DatabaseHealth {
  private static final Logger LOG = LoggerFactory.getLogger(DatabaseHealth.class);

  private static final long NO_CALL = Long.MAX_VALUE;

  private final EventLoop loop;
  private final ShardId shard;
  private final String databaseName;
  private @Nullable String lastFailure;
  private long callStartMs = NO_CALL;

  DatabaseHealth(EventLoop loop, ShardId shard, String databaseName) {
    this.loop = loop;
    this.shard = shard;
    this.databaseName = databaseName;
  }

  /** Returns why the database cannot be used, or null. */
  @Nullable String findProblem() {
    return isCallSlow() ? DatabaseMonitor.SLOW_CALL : lastFailure;
  }

  boolean isCallSlow() {
    return lastFailure == null && callStartMs < loop.nowMs() - DatabaseMonitor.SLOW_CALL_MS;
  }

  void recordCallStart() {
    callStartMs = loop.nowMs();
  }

  void recordCallEnd() {
    callStartMs = NO_CALL;
  }

  void recordSuccess() {
    if (lastFailure != null) {
      LOG.info("shard {} uses {} again", shard, databaseName);
    }
    lastFailure = null;
  }

  void recordFailure(String problem) {
    if (!problem.equals(lastFailure)) {
      LOG.warn("shard {} cannot use {}: {}", shard, databaseName, problem);
    }
    lastFailure = problem;
  }
}
