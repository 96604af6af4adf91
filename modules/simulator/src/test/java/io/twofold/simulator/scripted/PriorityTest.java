package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Priority;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.Envelope;
import io.twofold.transaction.ParticipantRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** One row shard serves a fixed number of bytes of first steps in each millisecond. */
final class PriorityTest extends ScriptedCluster {
  private static final int TIMEOUT_MS = 5_000;
  private static final int BYTES_PER_MS = 150;
  private static final int ORDINARY_INTERVAL_MS = 10;

  private final ArrayDeque<Envelope> queue = new ArrayDeque<>();
  private final List<Long> latenciesMs = new ArrayList<>();
  private int byteCredit;
  private int neighborCommitCount;
  private boolean hasOrdinaryTraffic = true;

  PriorityTest() {
    world.setLimits(
        limit ->
            switch (limit.name()) {
              case "bulk_weight", "bulk_window", "background_window" -> 8;
              default -> limit.defaultValue();
            });
  }

  @Test
  void backgroundTransactionsTakeOnlySpareCapacity() {
    checkNeighbor(2, () -> createIncrements(createId(), 1, Priority.BACKGROUND));
  }

  @Test
  void largeTransactionsYieldWithTheNormalPriority() {
    checkNeighbor(5, () -> createIncrements(createId(), 8, Priority.NORMAL));
  }

  @Test
  void backlogOfOldIdsYieldsWithTheNormalPriority() {
    checkNeighbor(
        5,
        () -> {
          long timeMs = getGateway().machine().runtime().loops().getFirst().wallClockMs();
          return createIncrements(createId() + "@" + (timeMs - 3_600_000), 1, Priority.NORMAL);
        });
  }

  @Test
  void backgroundTransactionsThatWaitForALockStopNoOthers() {
    startCluster(StoreKind.ROWS);
    sendOrdinaryTransactions();
    beginWith(createId(), second.increment(), second.read());
    world.runFor(1_000);
    List<Operation> reads = Collections.nCopies(8, second.read());
    CompletableFuture<Reply> blocked =
        submit(new Request.OneShot(null, reads, LONG_TIMEOUT_MS, Priority.BACKGROUND));

    assertThat(call(createIncrements(createId(), 1, Priority.BACKGROUND)).isCommitted()).isTrue();
    assertThat(blocked).isNotDone();
  }

  @Test
  void refusedTransactionHasNoOutcomeAndItsResendMayHaveAnotherPriority() {
    startCluster(StoreKind.ROWS);
    sendOrdinaryTransactions();
    world.runFor(1_000);
    submit(createIncrements(createId(), 8, Priority.BACKGROUND));
    List<Operation> write = List.of(second.increment());

    Reply refusal = call(new Request.OneShot(ID, write, 1, Priority.BACKGROUND));

    assertThat(refusal.status()).isEqualTo(Status.RETRY);
    assertThat(refusal.error().code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(call(new Request.OneShot(ID, write, 0, Priority.BACKGROUND)).duplicate()).isFalse();
    assertThat(call(new Request.OneShot(ID, write, 0, Priority.NORMAL)).duplicate()).isTrue();
    assertThat(readCounts(second)).containsExactly(1L);
  }

  /** The neighbor keeps 300 transactions in flight. */
  private void checkNeighbor(int maxLatencyFactor, Supplier<Request> neighbor) {
    startCluster(StoreKind.ROWS);
    limitShardRate();
    sendOrdinaryTransactions();
    long aloneMs = measureHighLatencyMs();
    for (int index = 0; index < 300; index++) {
      sendRepeatedly(neighbor);
    }
    assertThat(measureHighLatencyMs()).isLessThanOrEqualTo(maxLatencyFactor * aloneMs);
    int sharedCount = neighborCommitCount;

    hasOrdinaryTraffic = false;
    world.runFor(500);
    assertThat(cluster.sumGauge("twofold.deferred.transactions")).isPositive();
    world.runFor(2_500);
    assertThat(cluster.sumGauge("twofold.deferred.transactions")).isZero();
    neighborCommitCount = 0;
    world.runFor(3_000);
    assertThat(sharedCount).isGreaterThan(neighborCommitCount / 2);
  }

  private Request createIncrements(String id, int count, Priority priority) {
    return new Request.OneShot(
        id, Collections.nCopies(count, first.increment()), TIMEOUT_MS, priority);
  }

  private void sendRepeatedly(Supplier<Request> requests) {
    submit(requests.get())
        .thenAccept(
            reply -> {
              neighborCommitCount += reply.isCommitted() ? 1 : 0;
              world.schedule(0, () -> sendRepeatedly(requests));
            });
  }

  private void sendOrdinaryTransactions() {
    if (hasOrdinaryTraffic) {
      long startMs = world.nowMs();
      submit(createIncrements(createId(), 1, Priority.NORMAL))
          .thenRun(() -> latenciesMs.add(world.nowMs() - startMs));
      world.schedule(ORDINARY_INTERVAL_MS, this::sendOrdinaryTransactions);
    }
  }

  /** Returns the 95th percentile of the ordinary transactions of 3 s. */
  private long measureHighLatencyMs() {
    latenciesMs.clear();
    world.runFor(3_000);
    return latenciesMs.stream().sorted().toList().get(latenciesMs.size() * 95 / 100);
  }

  private void limitShardRate() {
    cluster.waitUntilSettled();
    network.drop(
        Messages.matchEndpoint(Endpoint.PARTICIPANT, first.shard())
            .and(
                envelope ->
                    ParticipantRequest.decode(envelope.openReader())
                            instanceof ParticipantRequest.Execute
                        && queue.add(envelope)));
    deliverRepeatedly();
  }

  private void deliverRepeatedly() {
    byteCredit = Math.min(byteCredit, 0) + BYTES_PER_MS;
    while (byteCredit > 0 && !queue.isEmpty()) {
      byteCredit -= queue.element().payload().length;
      network.deliver(queue.remove());
    }
    world.schedule(1, this::deliverRepeatedly);
  }
}
