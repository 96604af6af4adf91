package io.twofold.client;

import static io.twofold.client.FakeNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client never commits less than its caller asked for (R25), and aborts no id by itself. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TransactionRunnerTest {
  private static final Operation VALID = Operations.putDocument("c", "k", "1");
  private static final Operation MALFORMED = Operations.putDocument("c", "k", "{");

  private FakeNode node;
  private TwofoldClient client;

  @BeforeEach
  void connect() throws IOException {
    node = new FakeNode();
    node.script =
        request ->
            listOperations(request).contains(MALFORMED)
                ? FakeNode.fail(Status.INVALID, ErrorCode.MALFORMED)
                : FakeNode.succeed(request);
    client = node.createClientBuilder().timeout(Duration.ofMinutes(5)).connect();
  }

  @AfterEach
  void disconnect() {
    client.close();
    node.close();
  }

  @Test
  void commitsWhenTheBodyReturns() {
    assertThat(client.runInTransaction("id", transaction -> transaction.execute(VALID)).status())
        .isEqualTo(Status.COMMITTED);
    assertThat(node.listReceivedKinds()).containsExactly("Begin", "Execute", "Commit");
  }

  @Test
  void stepThatRanWithoutItsResultsCannotCommit() {
    node.script =
        request ->
            request instanceof Request.Execute
                ? CompletableFuture.completedFuture(
                    new Reply("id", Status.ACTIVE, List.of(), null, false, true, null, null))
                : FakeNode.succeed(request);

    Reply reply =
        client.runInTransaction(
            "id",
            transaction -> {
              assertThatThrownBy(() -> transaction.execute(VALID))
                  .isInstanceOf(TwofoldException.class);
              assertThatThrownBy(() -> transaction.execute(VALID))
                  .hasMessageContaining("has ended without a write")
                  .isInstanceOf(TwofoldException.class);
              transaction.commit(VALID);
            });

    assertThat(reply.status()).isEqualTo(Status.INVALID);
    assertThat(node.listReceivedKinds()).containsExactly("Begin", "Execute", "Abandon");
  }

  @Test
  void invalidCommitIsNotFollowedByAnEmptyOne() {
    Reply reply =
        client.runInTransaction(
            "id",
            transaction -> {
              transaction.execute(VALID);
              transaction.commit(MALFORMED);
            });
    assertThat(reply.status()).isEqualTo(Status.INVALID);
    assertThat(node.listReceivedKinds()).containsExactly("Begin", "Execute", "Commit", "Abandon");
  }

  @Test
  void commitThatTheClientCannotEncodeIsNotFollowedByAnEmptyOne() {
    Reply reply =
        client.runInTransaction(
            "id", transaction -> transaction.commit(Operations.putDocument("c", "\ud800", "1")));
    assertThat(reply.status()).isEqualTo(Status.INVALID);
    assertThat(node.listReceivedKinds()).containsExactly("Begin", "Abandon");
  }

  @Test
  void invalidStepThatTheBodyCatchesPreventsTheImplicitCommit() {
    Reply reply =
        client.runInTransaction(
            "id",
            transaction -> {
              assertThatThrownBy(() -> transaction.execute(MALFORMED))
                  .isInstanceOf(TwofoldException.class);
              transaction.execute(VALID);
            });
    assertThat(reply.status()).isEqualTo(Status.INVALID);
    assertThat(node.listReceivedKinds()).containsExactly("Begin", "Execute", "Execute", "Abandon");
  }

  @Test
  void stepThatThrowsBeforeItIsSentPreventsTheImplicitCommit() {
    Reply reply =
        client.runInTransaction(
            "id",
            transaction ->
                assertThatThrownBy(() -> transaction.execute(VALID, null))
                    .isInstanceOf(NullPointerException.class));
    assertThat(reply.status()).isEqualTo(Status.INVALID);
    assertThat(node.listReceivedKinds()).containsExactly("Begin", "Abandon");
  }

  @Test
  void bodyCanCommitExplicitlyAfterAnInvalidCommit() {
    Reply reply =
        client.runInTransaction(
            "id",
            transaction -> {
              transaction.commit(MALFORMED);
              transaction.commit(VALID);
            });
    assertThat(reply.status()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void exceptionOfTheBodyLeavesTheIdOpen() {
    assertThatThrownBy(
            () ->
                client.runInTransaction(
                    "id",
                    transaction -> {
                      throw new ArithmeticException();
                    }))
        .isInstanceOf(ArithmeticException.class);
    assertThat(node.listReceivedKinds()).containsExactly("Begin", "Abandon");
  }

  @Test
  void closeLeavesTheIdOpen() {
    client.begin(new Request.Begin("id", 0, null)).close();
    assertThat(node.listReceivedKinds()).containsExactly("Begin", "Abandon");
  }

  @Test
  void bodyThatClosesItsTransactionDoesNotRunAgain() {
    Reply reply =
        client.runInTransaction(
            "id",
            transaction -> {
              if (node.received.size() == 1) {
                transaction.close();
              }
            });

    assertThat(reply.status()).isEqualTo(Status.RETRY);
    assertThat(node.listReceivedKinds()).containsExactly("Begin", "Abandon");
  }

  @Test
  void invalidStepThatTheBodyDoesNotCatchIsReturned() {
    Reply reply = client.runInTransaction("id", transaction -> transaction.execute(MALFORMED));

    assertThat(reply.status()).isEqualTo(Status.INVALID);
    assertThat(node.listReceivedKinds()).containsExactly("Begin", "Execute", "Abandon");
  }

  @Test
  void explicitRollbackIsFinal() {
    assertThat(client.runInTransaction("id", Transaction::rollback).status())
        .isEqualTo(Status.ABORTED);
    assertThat(node.listReceivedKinds()).containsExactly("Begin", "Rollback");
  }

  @Test
  void bodyThatReturnsEarlyOnAnInterruptIsNotCommitted() {
    Reply reply = client.runInTransaction("id", transaction -> Thread.currentThread().interrupt());
    assertThat(Thread.interrupted()).isTrue();
    assertThat(reply.status()).isEqualTo(Status.RETRY);
    waitUntil(() -> node.received.size() == 2);
    assertThat(node.listReceivedKinds()).containsExactly("Begin", "Abandon");
  }

  @Test
  void closedClientDoesNotRetry() {
    Reply reply = client.runInTransaction("id", transaction -> client.close());
    assertThat(reply.status()).isEqualTo(Status.RETRY);
    assertThat(reply.error().message()).isEqualTo("the client is closed");
  }

  private static List<Operation> listOperations(Request request) {
    if (request instanceof Request.Execute execute) {
      return execute.operations();
    }
    return request instanceof Request.Commit commit ? commit.operations() : List.of();
  }
}
