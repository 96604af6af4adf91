package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Interactive transactions lock one row faster than its lock changes hands. */
final class HotKeyOverloadTest extends ScriptedCluster {
  private static final int TIMEOUT_MS = 5_000;
  private static final int LOAD_DURATION_MS = 8_000;

  private long maxCommitLatencyMs;
  private int commitCount;
  private int commitCountDuringLoad;

  @Test
  void transactionsBelowTheCapacityCommitWithinASecond() {
    runLoad(/* intervalMs= */ 100);

    assertThat(commitCount).isEqualTo(LOAD_DURATION_MS / 100);
    assertThat(maxCommitLatencyMs).isLessThan(1_000);
  }

  @Test
  @ExpectedToFail(
      value = "the excess is not refused, so every transaction waits behind it",
      withExceptions = MultipleFailuresError.class)
  void transactionsThatCommitAboveTheCapacityTakeUnderASecond() {
    runLoad(/* intervalMs= */ 10);

    assertThat(commitCount).isGreaterThan(LOAD_DURATION_MS / 100);
    assertAll(() -> assertThat(maxCommitLatencyMs).isLessThan(1_000));
  }

  /** The lock changes hands about 19 times a second, which an interval of 50 ms just exceeds. */
  @ParameterizedTest
  @ValueSource(ints = {50, 10, 2})
  void overloadLowersNoThroughput(int intervalMs) {
    runLoad(intervalMs);

    assertThat(commitCountDuringLoad).isGreaterThanOrEqualTo(19 * LOAD_DURATION_MS / 1_000);
  }

  private void runLoad(int intervalMs) {
    startCluster(StoreKind.ROWS);
    network.setLatencyUs(5_000, 5_000);
    for (int elapsedMs = 0; elapsedMs < LOAD_DURATION_MS; elapsedMs += intervalMs) {
      long startMs = world.nowMs();
      var _ =
          submit(new Request.Begin(createId(), LONG_TIMEOUT_MS, null))
              .thenCompose(begun -> lockAndIncrement(begun.handle()))
              .thenAccept(reply -> recordReply(reply, world.nowMs() - startMs));
      world.runFor(intervalMs);
    }
    commitCountDuringLoad = commitCount;
    world.runFor(2 * TIMEOUT_MS);
  }

  private CompletableFuture<Reply> lockAndIncrement(String handle) {
    List<Operation> lockingRead = List.of(first.readForUpdate());
    return submit(new Request.Execute(handle, 1, lockingRead, TIMEOUT_MS))
        .thenCompose(
            reply ->
                reply.status() == Status.ACTIVE
                    ? submit(createCommit(handle, first.increment()))
                    : CompletableFuture.completedFuture(reply));
  }

  private void recordReply(Reply reply, long latencyMs) {
    if (reply.isCommitted()) {
      commitCount++;
      maxCommitLatencyMs = Math.max(maxCommitLatencyMs, latencyMs);
    }
  }
}
