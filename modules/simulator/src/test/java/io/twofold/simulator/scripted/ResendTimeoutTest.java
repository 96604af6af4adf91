package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TransactionService;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.Interceptor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resend has its own timeout. */
final class ResendTimeoutTest extends ScriptedCluster {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestIsAnsweredWithinItsTimeoutWhileAWriteOfItsIdWaitsForALock(boolean isRead) {
    startCluster(StoreKind.ROWS);

    assertResendTimesOut(
        createOneShot(ID, LONG_TIMEOUT_MS, first.increment()),
        createOneShot(ID, SHORT_TIMEOUT_MS, isRead ? second.read() : first.increment()),
        Status.COMMITTED);
  }

  @Test
  void repeatedStepIsAnsweredWithinItsTimeoutAndItsAttemptContinues() {
    startCluster(StoreKind.ROWS);
    String handle = beginWith(ID, second.read());

    assertResendTimesOut(
        createStep(handle, 2, first.increment()),
        new Request.Execute(handle, 2, List.of(first.increment()), SHORT_TIMEOUT_MS),
        Status.ACTIVE);
  }

  @Test
  void readWithoutAnIdGetsRetryIfItsCopyTimesOutFirst() {
    startCluster(StoreKind.ROWS);
    beginWith(createId(), first.readForUpdate());
    Interceptor original =
        network.hold(
            Messages.matchReceiver(getLeader(COORDINATOR))
                .and(envelope -> envelope.address() == Endpoint.FIRST_GATEWAY_NODE_ADDRESS));
    CompletableFuture<Reply> reply =
        findFollowerGateway()
            .node()
            .transactions()
            .submit(createOneShot(null, 1_000, first.read()));
    world.runFor(300);

    original.release();

    assertThat(waitFor(reply).status()).isEqualTo(Status.RETRY);
  }

  private void assertResendTimesOut(Request original, Request resend, Status expectedStatus) {
    String holder = beginWith(createId(), first.readForUpdate());
    TransactionService leader = getLeader(COORDINATOR).node().transactions();
    CompletableFuture<Reply> originalReply = leader.submit(original);
    world.runFor(100);

    CompletableFuture<Reply> resendReply = leader.submit(resend);
    world.runFor(SHORT_TIMEOUT_MS + 50);

    assertThat(originalReply).isNotDone();
    assertThat(resendReply).isCompletedWithValueMatching(reply -> reply.status() == Status.UNKNOWN);
    call(new Request.Rollback(holder));
    assertThat(waitFor(originalReply).status()).isEqualTo(expectedStatus);
  }
}
