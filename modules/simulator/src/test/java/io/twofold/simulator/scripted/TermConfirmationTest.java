package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.Status;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantResponse;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A step's two confirmations overlap, and that of the term still follows its reads (R105). */
final class TermConfirmationTest extends ScriptedCluster {
  private static final int LATENCY_MS = 10;

  @ParameterizedTest
  @CsvSource({"false,4", "true,6"})
  void termConfirmationAddsNoRoundTrip(boolean readsTwoShards, int expectedHopCount) {
    startCluster(StoreKind.ROWS);
    String handle = call(new Request.Begin(ID, LONG_TIMEOUT_MS, null)).handle();
    network.setLatencyUs(LATENCY_MS * 1_000, LATENCY_MS * 1_000);
    Request step =
        createStep(handle, 1, first.readForUpdate(), readsTwoShards ? second.read() : first.read());
    long startMs = world.nowMs();

    assertThat(callGateway(getLeader(COORDINATOR), step).status()).isEqualTo(Status.ACTIVE);
    assertThat((world.nowMs() - startMs) / LATENCY_MS).isEqualTo(expectedHopCount);
  }

  @Test
  void confirmationAfterAnotherExecutionDoesNotCount() {
    startCluster(StoreKind.ROWS);
    Host leader = getLeader(COORDINATOR);
    String handle = call(new Request.Begin(ID, LONG_TIMEOUT_MS, null)).handle();
    Interceptor executes =
        network.hold(Messages.matchRequests(ParticipantRequest.Execute.class, first.shard()));
    CompletableFuture<Reply> reply =
        leader.node().transactions().submit(createStep(handle, 1, first.read()));
    waitUntilCaptured(executes);
    AttemptId attempt =
        ParticipantRequest.decode(executes.messages().getFirst().openReader()).attempt();
    long otherLockToken = -1;
    getLeader(first.shard())
        .machine()
        .loop()
        .send(
            leader.id(),
            Endpoint.COORDINATOR.getAddress(COORDINATOR),
            new ParticipantResponse.Confirming(attempt, first.shard(), 1, otherLockToken));
    world.runFor(20);

    Interceptor replication =
        network.hold(
            Messages.matchSender(leader)
                .and(
                    envelope ->
                        cluster.hosts().stream()
                            .anyMatch(
                                host ->
                                    host.id() == envelope.receiverNodeId()
                                        && host.id() != leader.id()
                                        && host.config().canHold(Role.COORDINATOR))));
    executes.release();
    world.runFor(50);

    assertThat(reply).isNotDone();
    replication.release();
    assertThat(waitFor(reply).status()).isEqualTo(Status.ACTIVE);
  }
}
