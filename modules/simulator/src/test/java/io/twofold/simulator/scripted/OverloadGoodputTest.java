package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Envelope;
import io.twofold.simulator.Host;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog of callers that retry should not lower the commit rate of a slow cluster. */
final class OverloadGoodputTest extends ScriptedCluster {
  private static final int TIMEOUT_MS = 5_000;
  private static final int BASELINE_CALLER_COUNT = 200;
  private static final int BACKLOG_CALLER_COUNT = 4_000;
  private static final int BURST_SIZE = 500;
  private static final int RETRY_DELAY_MS = 500;
  private static final int MESSAGE_SERVICE_TIME_MS = 5;

  private final Set<String> openIds = new LinkedHashSet<>();
  private int commitCount;
  private int messagesPerServiceTime = 1;
  private int messageDelayMs;
  private int callIntervalMs;
  private boolean areMessagesLost;

  @Test
  void slowParticipantsKeepTheirGoodput() {
    startCluster(StoreKind.DOCUMENTS);
    limitMessageRate(Endpoint.PARTICIPANT);

    checkGoodputUnderBacklog();
  }

  @Test
  void slowStoresOfTheCoordinatorPlacementKeepTheirGoodput() {
    startCluster(StoreKind.DOCUMENTS_AT_COORDINATOR);
    limitMessageRate(Endpoint.DOCUMENT_STORE);

    checkGoodputUnderBacklog();
  }

  @Test
  void slowParticipantsOnADatabaseKeepTheirGoodput() {
    startCluster(StoreKind.DOCUMENTS, "document_store_servers=1");
    limitMessageRate(Endpoint.PARTICIPANT);

    checkGoodputUnderBacklog();
  }

  @Test
  void goodputFollowsACapacityThatFallsTwentyfold() {
    startCluster(StoreKind.DOCUMENTS);
    limitMessageRate(Endpoint.PARTICIPANT);
    startCallers(BASELINE_CALLER_COUNT);
    world.runFor(TIMEOUT_MS);
    int capacityCount = countCommitsFor(2 * TIMEOUT_MS);
    messagesPerServiceTime = 20;
    startCallers(BACKLOG_CALLER_COUNT);
    world.runFor(TIMEOUT_MS);

    messagesPerServiceTime = 1;
    world.runFor(2 * TIMEOUT_MS);

    assertThat(countCommitsFor(2 * TIMEOUT_MS)).isGreaterThan(capacityCount * 9 / 10);
  }

  @Test
  void burstCommitsRightAfterRequestsHaveTimedOut() {
    startCluster(StoreKind.ROWS);
    network.drop(
        Messages.matchEndpoint(Endpoint.PARTICIPANT, first.shard()).and(_ -> areMessagesLost));
    areMessagesLost = true;
    assertThat(submitBurst(first.increment())).noneMatch(Reply::isCommitted);
    world.runFor(1_000);
    areMessagesLost = false;

    assertThat(submitBurst(first.increment())).allMatch(Reply::isCommitted);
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

  /**
   * Each id has a copy in some queue, and a resolve through a follower is forwarded behind those.
   */
  @ParameterizedTest
  @ValueSource(ints = {500, 10_000})
  void resolvesAfterAPowerLossOfAllNodesTakeASecondWhateverTheBacklog(int callerCount) {
    startCluster(StoreKind.DOCUMENTS);
    limitMessageRate(Endpoint.PARTICIPANT);
    startCallers(callerCount);
    world.runFor(TIMEOUT_MS);
    cluster.hosts().forEach(host -> host.machine().restart(CrashMode.POWER_LOSS));
    world.runFor(300);
    world.runUntil(
        "the coordinator shard has a leader",
        30_000,
        () -> cluster.findLeader(getGateway(), COORDINATOR).isPresent());
    assertThat(openIds).hasSizeGreaterThan(callerCount / 2);

    Host gateway = findFollowerGateway();
    List<CompletableFuture<Reply>> replies =
        List.copyOf(openIds).stream().map(id -> resolveUntilFinal(gateway, id)).toList();
    world.runFor(1_000);

    assertThat(replies)
        .extracting(reply -> reply.isDone() ? reply.join().status() : Status.UNKNOWN)
        .isSubsetOf(Status.COMMITTED, Status.ABORTED);
  }

  @Test
  void congestedShardsLimitNoTransactionOnOtherShards() {
    startCluster(StoreKind.DOCUMENTS);
    Tally row = createTallyInOtherStore();
    congestDocumentShards();

    assertThat(submitBurst(row.increment())).allMatch(Reply::isCommitted);
  }

  @Test
  void backlogCommitsOnceTheParticipantsAreFastAgain() {
    startCluster(StoreKind.DOCUMENTS);
    congestDocumentShards();

    messagesPerServiceTime = Integer.MAX_VALUE;
    callIntervalMs = LONG_TIMEOUT_MS;
    world.runFor(3 * RETRY_DELAY_MS);

    assertThat(openIds).isEmpty();
    waitUntilNothingIsPrepared();
  }

  @Test
  void requestThatExpiredInAQueueDoesNotRun() {
    startCluster(StoreKind.ROWS);
    submitBurst(first.increment());
    messageDelayMs = 2_000;
    delayMessages(Messages.matchRequests(ParticipantRequest.Execute.class, first.shard()));
    List<Envelope> votes = new ArrayList<>();
    network.drop(
        Messages.matchResponses(ParticipantResponse.Executed.class, first.shard()).and(votes::add));

    assertThat(waitFor(submit(createOneShot(ID, 500, first.increment()))).status())
        .isEqualTo(Status.RETRY);
    world.runFor(2L * messageDelayMs);

    assertThat(votes).isEmpty();
  }

  /** The delay makes each LOCK_TIMEOUT arrive after the coordinator's own timeout. */
  @Test
  void waitersOfOneKeyLimitNoOtherTransactionOnTheirShard() {
    startCluster(StoreKind.ROWS);
    Tally otherRow = createTally(first.shard());
    beginWith(ID, first.readForUpdate());
    messageDelayMs = 150;
    delayMessages(Messages.matchResponses(ParticipantResponse.Refused.class, first.shard()));
    CompletableFuture<Reply> firstWaiter =
        submit(createOneShot(createId(), TIMEOUT_MS, first.read()));
    for (int index = 0; index < 700; index++) {
      world.runFor(10);
      submit(createOneShot(createId(), TIMEOUT_MS, first.read()));
    }
    assertThat(waitFor(firstWaiter).error().code()).isEqualTo(ErrorCode.UNAVAILABLE);

    assertThat(submitBurst(otherRow.increment())).allMatch(Reply::isCommitted);
  }

  /** A delay of only the Execute requests models a database with a high latency. */
  @Test
  void participantsWithAHighLatencyRegainTheirGoodputAfterAnOutage() {
    startCluster(StoreKind.DOCUMENTS);
    cluster.waitUntilSettled();
    messageDelayMs = 1_400;
    for (ShardId shard : List.of(first.shard(), second.shard())) {
      network.drop(Messages.matchEndpoint(Endpoint.PARTICIPANT, shard).and(_ -> areMessagesLost));
      delayMessages(
          Messages.matchRequests(ParticipantRequest.Execute.class, shard)
              .and(_ -> !areMessagesLost));
    }
    startCallers(BASELINE_CALLER_COUNT);
    world.runFor(TIMEOUT_MS);
    int baselineCount = countCommitsFor(2 * TIMEOUT_MS);

    areMessagesLost = true;
    world.runFor(2 * TIMEOUT_MS);
    checkRefusedForCongestion(submitBurst(first.read()));
    areMessagesLost = false;
    world.runFor(messageDelayMs);

    assertThat(countCommitsFor(2 * TIMEOUT_MS)).isGreaterThan(baselineCount * 9 / 10);
  }

  /** The follower refuses a request until it has heard of the leader. */
  private CompletableFuture<Reply> resolveUntilFinal(Host gateway, String id) {
    return gateway
        .node()
        .transactions()
        .submit(new Request.Resolve(id))
        .thenCompose(
            reply ->
                reply.status() == Status.RETRY
                    ? CompletableFuture.completedFuture(id)
                        .thenComposeAsync(
                            _ -> resolveUntilFinal(gateway, id), task -> world.schedule(100, task))
                    : CompletableFuture.completedFuture(reply));
  }

  private void congestDocumentShards() {
    limitMessageRate(Endpoint.PARTICIPANT);
    startCallers(BACKLOG_CALLER_COUNT);
    world.runFor(3 * TIMEOUT_MS);
    checkRefusedForCongestion(submitBurst(first.read()));
  }

  private static void checkRefusedForCongestion(List<Reply> replies) {
    assertThat(replies)
        .anyMatch(
            reply ->
                reply.status() == Status.RETRY
                    && reply.error().message().contains("waited for a slow shard"));
  }

  private List<Reply> submitBurst(Operation operation) {
    List<CompletableFuture<Reply>> replies =
        Stream.generate(() -> submit(createOneShot(createId(), TIMEOUT_MS, operation)))
            .limit(BURST_SIZE)
            .toList();
    return replies.stream().map(this::waitFor).toList();
  }

  private void delayMessages(Predicate<Envelope> filter) {
    network.drop(
        filter.and(
            envelope -> {
              world.schedule(messageDelayMs, () -> network.deliver(envelope));
              return true;
            }));
  }

  private void checkGoodputUnderBacklog() {
    startCallers(BASELINE_CALLER_COUNT);
    world.runFor(TIMEOUT_MS);
    int baselineCount = countCommitsFor(2 * TIMEOUT_MS);
    assertThat(baselineCount).isGreaterThan(BASELINE_CALLER_COUNT);

    startCallers(BACKLOG_CALLER_COUNT);
    world.runFor(2 * TIMEOUT_MS);
    int overloadCount = countCommitsFor(2 * TIMEOUT_MS);

    assertThat(overloadCount).isGreaterThan(baselineCount * 9 / 10);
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
                world.schedule(callIntervalMs, () -> sendUntilCommitted(createId()));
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
      network.drop(filter.and(envelope -> queue.addAll(repeatForEachMember(endpoint, envelope))));
      deliverRepeatedly(queue);
    }
  }

  /** A batch takes the service time of each of its members. */
  private static List<Envelope> repeatForEachMember(Endpoint endpoint, Envelope envelope) {
    int memberCount = 1;
    if (endpoint == Endpoint.PARTICIPANT
        && ParticipantRequest.decode(envelope.openReader())
            instanceof ParticipantRequest.Execute member) {
      while (member.advance()) {
        memberCount++;
      }
    }
    return Collections.nCopies(memberCount, envelope);
  }

  /** Delivers a batch with the last of its entries in {@code queue}. */
  @SuppressWarnings("ReferenceEquality") // A resent message may equal its original.
  private void deliverRepeatedly(ArrayDeque<Envelope> queue) {
    for (int count = 0; count < messagesPerServiceTime && !queue.isEmpty(); count++) {
      Envelope envelope = queue.remove();
      if (queue.peek() != envelope) {
        network.deliver(envelope);
      }
    }
    world.schedule(MESSAGE_SERVICE_TIME_MS, () -> deliverRepeatedly(queue));
  }
}
