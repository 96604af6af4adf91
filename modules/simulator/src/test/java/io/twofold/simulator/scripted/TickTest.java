package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.simulator.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TickTest extends ScriptedCluster {
  private static final int LOAD_DURATION_MS = 1_000;

  private final List<CompletableFuture<Reply>> replies = new ArrayList<>();

  TickTest() {
    world.setLimits(
        limit -> limit.name().equals("tick_rate_per_period_ms") ? 50 : limit.defaultValue());
  }

  @Test
  void transactionsOfAllGatewaysShareTheirSyncs() {
    startCluster(StoreKind.ROWS);
    TickTest unticked = new TickTest();
    unticked.startCluster(StoreKind.ROWS, "max_tick_ms=0");
    assertThat(countSyncsUnderLoad()).isLessThan(0.7 * unticked.countSyncsUnderLoad());
  }

  @Test
  void gatewaysWithDifferentAndJumpingClocksCommitEveryTransaction() {
    startCluster(StoreKind.ROWS);
    for (long offsetMs : new long[] {3, -60_005, 1_001}) {
      for (int index = 0; index < cluster.listGateways().size(); index++) {
        cluster.listGateways().get(index).machine().setWallClockOffsetMs(index * offsetMs);
      }
      runLoad();
    }
    world.runFor(50);
    assertThat(replies).allMatch(reply -> reply.isDone() && reply.join().isCommitted());
    assertThat(readCounts(first)).containsExactly((long) replies.size());
  }

  @Test
  void stepsAndTransactionsWithShortTimeoutsDoNotWaitForATick() {
    startCluster(StoreKind.ROWS, "max_tick_ms=64");
    runLoad();
    Host gateway = getLeader(COORDINATOR);
    List<Request> requests =
        List.of(
            new Request.Begin(createId(), LONG_TIMEOUT_MS, null),
            createOneShot(null, 100, second.read()),
            createOneShot(null, LONG_TIMEOUT_MS, second.read()));
    int[] lateCounts = new int[requests.size()];
    for (int round = 0; round < 8; round++) {
      List<CompletableFuture<Reply>> futures =
          requests.stream().map(gateway.node().transactions()::submit).toList();
      runLoad(6);
      for (int index = 0; index < lateCounts.length; index++) {
        lateCounts[index] += futures.get(index).isDone() ? 0 : 1;
      }
    }
    assertThat(lateCounts[0]).isZero();
    assertThat(lateCounts[1]).isZero();
    assertThat(lateCounts[2]).isPositive();
  }

  private double countSyncsUnderLoad() {
    runLoad();
    double countBefore = countSyncs();
    runLoad();
    return countSyncs() - countBefore;
  }

  private double countSyncs() {
    return cluster.hosts().stream()
        .mapToDouble(host -> host.machine().runtime().meters().counter("twofold.log.syncs").count())
        .sum();
  }

  private void runLoad() {
    runLoad(LOAD_DURATION_MS);
  }

  /** Sends each gateway one transaction in each millisecond. */
  private void runLoad(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      for (Host gateway : cluster.listGateways()) {
        Request request = createOneShot(createId(), LONG_TIMEOUT_MS, first.increment());
        replies.add(gateway.node().transactions().submit(request));
      }
      world.runFor(1);
    }
  }
}
