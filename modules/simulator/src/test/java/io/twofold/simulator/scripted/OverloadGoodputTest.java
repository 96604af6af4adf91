package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.Envelope;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A backlog of callers that retry should not lower the commit rate of a slow cluster. */
final class OverloadGoodputTest extends ScriptedCluster {
  private static final int TIMEOUT_MS = 5_000;
  private static final int BASELINE_CALLER_COUNT = 200;
  private static final int BACKLOG_CALLER_COUNT = 4_000;
  private static final int RETRY_DELAY_MS = 500;
  private static final int MESSAGE_SERVICE_TIME_MS = 5;

  private final Set<String> openIds = new LinkedHashSet<>();
  private int commitCount;

  @Test
  @ExpectedToFail(
      value = "entry 17: the admitted transactions time out in the queues of the participants",
      withExceptions = MultipleFailuresError.class)
  void slowParticipantsKeepHalfOfTheirGoodput() {
    startCluster(StoreKind.DOCUMENTS);
    limitMessageRate(Endpoint.PARTICIPANT);

    checkGoodputUnderBacklog();
  }

  @Test
  @ExpectedToFail(
      value = "entry 7: the admitted transactions time out in the queues of the stores",
      withExceptions = MultipleFailuresError.class)
  void slowStoresOfTheCoordinatorPlacementKeepHalfOfTheirGoodput() {
    startCluster(StoreKind.DOCUMENTS_AT_COORDINATOR);
    limitMessageRate(Endpoint.DOCUMENT_STORE);

    checkGoodputUnderBacklog();
  }

  @Test
  @ExpectedToFail(
      value = "entry 22: as entry 17, with an external database",
      withExceptions = MultipleFailuresError.class)
  void slowParticipantsOnADatabaseKeepHalfOfTheirGoodput() {
    startCluster(StoreKind.DOCUMENTS, "document_store_servers=1");
    limitMessageRate(Endpoint.PARTICIPANT);

    checkGoodputUnderBacklog();
  }

  @Test
  void resolvesAfterAnOutageDoNotWaitForTheBacklog() {
    startCluster(StoreKind.DOCUMENTS);
    limitMessageRate(Endpoint.PARTICIPANT);
    startCallers(BACKLOG_CALLER_COUNT);
    world.runFor(TIMEOUT_MS);
    List<String> ids = List.copyOf(openIds);
    assertThat(ids).hasSizeGreaterThan(BACKLOG_CALLER_COUNT / 2);
    restartNodes(Role.COORDINATOR);
    startCallers(BACKLOG_CALLER_COUNT);
    world.runFor(TIMEOUT_MS);

    List<CompletableFuture<Reply>> replies =
        ids.stream().map(id -> submit(new Request.Resolve(id))).toList();
    world.runFor(1_000);

    assertThat(replies)
        .extracting(reply -> reply.isDone() ? reply.join().status() : Status.UNKNOWN)
        .isSubsetOf(Status.COMMITTED, Status.ABORTED);
  }

  private void checkGoodputUnderBacklog() {
    startCallers(BASELINE_CALLER_COUNT);
    world.runFor(TIMEOUT_MS);
    int baselineCount = countCommitsFor(2 * TIMEOUT_MS);
    assertThat(baselineCount).isGreaterThan(BASELINE_CALLER_COUNT);

    startCallers(BACKLOG_CALLER_COUNT);
    world.runFor(2 * TIMEOUT_MS);
    int overloadCount = countCommitsFor(2 * TIMEOUT_MS);

    assertSoftly(softly -> softly.assertThat(overloadCount).isGreaterThan(baselineCount / 2));
  }

  private int countCommitsFor(int durationMs) {
    commitCount = 0;
    world.runFor(durationMs);
    return commitCount;
  }

  private void startCallers(int callerCount) {
    for (int index = 0; index < callerCount; index++) {
      world.schedule(index * TIMEOUT_MS / callerCount, () -> sendUntilCommitted(createId()));
    }
  }

  /** Each transaction has a document of its own, so none waits for another's lock. */
  private void sendUntilCommitted(String id) {
    openIds.add(id);
    Operation put = new Operation.DocumentPut(StoreKind.COLLECTION, id, "{}");
    submit(createOneShot(id, TIMEOUT_MS, put))
        .thenAccept(
            reply -> {
              if (reply.isCommitted()) {
                openIds.remove(id);
                commitCount++;
                world.schedule(0, () -> sendUntilCommitted(createId()));
              } else {
                world.schedule(RETRY_DELAY_MS, () -> sendUntilCommitted(id));
              }
            });
  }

  /** Makes each document shard's {@code endpoint} take its messages from a queue, one at a time. */
  private void limitMessageRate(Endpoint endpoint) {
    cluster.waitUntilSettled();
    for (int index = 0; index < 2; index++) {
      Predicate<Envelope> filter =
          Messages.matchEndpoint(endpoint, ShardId.of(Role.DOCUMENT, index));
      ArrayDeque<Envelope> queue = new ArrayDeque<>();
      network.drop(filter.and(queue::add));
      deliverRepeatedly(queue);
    }
  }

  private void deliverRepeatedly(ArrayDeque<Envelope> queue) {
    if (!queue.isEmpty()) {
      network.deliver(queue.remove());
    }
    world.schedule(MESSAGE_SERVICE_TIME_MS, () -> deliverRepeatedly(queue));
  }
}
