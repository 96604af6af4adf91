package io.twofold.node;

import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.TransactionService;
import io.twofold.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Paces the scans by which the metadata shard's leader finishes changes. The node that got a change
 * may still be scanning too, and an external database has few snapshots. So these run one at a
 * time, and only while they leave a snapshot for applications. One round runs at a time.
 */
final class BackgroundChecks {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundChecks.class);
  private static final int DEFERRAL_MS = 15_000;

  /** Also the interval at which a constraint that stays violated is checked again. */
  private static final int MAX_DEFERRAL_MS = 600_000;

  private final TransactionService transactions;
  private final EventLoop loop;
  private Map<Object, Schedule> schedules = Map.of();

  /** From {@code forcedTimeMs} on, a check may take the last snapshot. */
  private record Schedule(long nextTimeMs, long forcedTimeMs) {}

  BackgroundChecks(TransactionService transactions, EventLoop loop) {
    this.transactions = transactions;
    this.loop = loop;
  }

  /** Runs those of all pending {@code checks} that are due. A key stands for its check. */
  synchronized CompletableFuture<?> runRound(Map<?, Supplier<CompletableFuture<?>>> checks) {
    Map<Object, Schedule> earlier = schedules;
    schedules = new HashMap<>();
    CompletableFuture<?> round = CompletableFuture.allOf();
    for (Map.Entry<?, Supplier<CompletableFuture<?>>> check : checks.entrySet()) {
      Schedule schedule = earlier.getOrDefault(check.getKey(), createSchedule(0));
      schedules.put(check.getKey(), schedule);
      if (schedule.nextTimeMs <= loop.readClockMs()) {
        round = round.thenCompose(_ -> runCheck(check.getKey(), schedule, check.getValue()));
      }
    }
    return round;
  }

  private CompletableFuture<?> runCheck(
      Object key, Schedule schedule, Supplier<CompletableFuture<?>> check) {
    return (loop.readClockMs() >= schedule.forcedTimeMs
            ? CompletableFuture.completedFuture(true)
            : canOpenSnapshots(2))
        .thenCompose(
            isAdmitted -> {
              if (isAdmitted) {
                return check.get().thenAccept(_ -> {});
              }
              setSchedule(
                  key, new Schedule(loop.readClockMs() + DEFERRAL_MS, schedule.forcedTimeMs));
              return CompletableFuture.allOf();
            })
        .exceptionally(
            failure -> {
              if (BoundsCheck.isViolation(failure)) {
                LOG.warn("{}", Objects.requireNonNull(failure.getCause()).getMessage());
                setSchedule(key, createSchedule(MAX_DEFERRAL_MS));
              }
              return null;
            });
  }

  /** Opens {@code count} snapshots and closes them. Only their limit makes the result false. */
  private CompletableFuture<Boolean> canOpenSnapshots(int count) {
    if (count == 0) {
      return CompletableFuture.completedFuture(true);
    }
    return transactions
        .submit(new Request.OpenSnapshot(SnapshotScan.LEASE_MS))
        .thenCompose(
            reply -> {
              String snapshot = reply.handle();
              return snapshot == null
                  ? CompletableFuture.completedFuture(!isOverloaded(reply))
                  : canOpenSnapshots(count - 1)
                      .thenCompose(
                          result ->
                              transactions
                                  .submit(new Request.CloseSnapshot(snapshot))
                                  .thenApply(_ -> result));
            });
  }

  private static boolean isOverloaded(Reply reply) {
    return reply.error() != null && reply.error().code() == ErrorCode.OVERLOADED;
  }

  private Schedule createSchedule(long delayMs) {
    long nextTimeMs = loop.readClockMs() + delayMs;
    return new Schedule(nextTimeMs, nextTimeMs + MAX_DEFERRAL_MS);
  }

  private synchronized void setSchedule(Object key, Schedule schedule) {
    schedules.put(key, schedule);
  }
}
