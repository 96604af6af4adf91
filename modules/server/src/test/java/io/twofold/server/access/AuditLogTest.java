package io.twofold.server.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AuditLogTest {
  private final Queue<Runnable> pendingWrites = new ArrayDeque<>();
  private int runCount;

  @Test
  void callRunsAfterItsEntryAndRepliesAfterItsResult() {
    CompletableFuture<Integer> result = startCall(Duration.ofDays(1));
    assertThat(runCount).isZero();

    pendingWrites.remove().run();
    assertThat(runCount).isOne();
    assertThat(result).isNotDone();

    pendingWrites.remove().run();
    assertThat(result).isCompletedWithValue(1);
  }

  @Test
  void callWhoseEntryIsNotWrittenIsRefusedAndNeverRuns() {
    CompletableFuture<Integer> result = startCall(Duration.ZERO);

    assertThatThrownBy(result::join).hasMessageContaining("could not write its audit log");
    assertThat(pendingWrites).hasSize(2).allSatisfy(Runnable::run);
    assertThat(runCount).isZero();
  }

  private CompletableFuture<Integer> startCall(Duration writeTimeout) {
    return new AuditLog(Instant::now, writeTimeout, pendingWrites::add, Runnable::run)
        .runCall(
            new AuditLog.Origin(null, "address"),
            "create_table",
            "",
            () -> CompletableFuture.completedFuture(++runCount));
  }
}
