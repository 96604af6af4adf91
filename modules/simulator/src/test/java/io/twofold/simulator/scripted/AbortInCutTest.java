package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.simulation.Interceptor;
import io.twofold.snapshot.cut.ShardRequest;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * B1: while one coordinator shard's OPEN is delayed, an id aborts on the other shard, and the
 * client goes on with its derived id. A redelivery to the restored backup must apply the event
 * once.
 */
class AbortInCutTest extends RestorableCluster {
  private static final ShardId DELAYED_COORDINATOR = new ShardId(Role.COORDINATOR, 1);

  /** How the client learns that its first id has aborted. */
  enum Report {
    RESOLVE_OF_UNSEEN_ID,
    RESOLVE_OF_OPEN_TRANSACTION,
    REJECTION,
    ROLLBACK,
    OUTCOME_QUERY,
    RESEND,
    ID_CONFLICT
  }

  @ParameterizedTest
  @EnumSource
  void backupWithTheCommitOfADerivedIdHasTheAbortOfTheFirst(Report report) throws IOException {
    coordinatorShardCount = 2;
    startCluster(StoreKind.ROWS);
    String firstId = createIdOn(COORDINATOR);
    String derivedId = createIdOn(DELAYED_COORDINATOR);
    Interceptor delayedOpen =
        network.hold(Messages.matchViewRequests(ShardRequest.Kind.OPEN, DELAYED_COORDINATOR));
    CompletableFuture<Report> held = new CompletableFuture<>();
    pollUntilHeld(delayedOpen, () -> held.complete(report));
    CompletableFuture<Reply> derivedReply =
        held.thenCompose(_ -> abortId(firstId, report))
            .thenCompose(_ -> submit(derivedId, first.increment()));

    takeBackup("backup");
    assertThat(waitFor(derivedReply).status()).isEqualTo(Status.COMMITTED);
    restoreWholeCluster();
    if (!waitFor(submit(firstId, first.increment())).isCommitted()) {
      assertThat(waitFor(submit(derivedId, first.increment())).status())
          .isEqualTo(Status.COMMITTED);
    }

    assertThat(readCounts(first)).containsExactly(1L);
  }

  /** Runs {@code task} once the other shard has its view, and releases the OPEN 50 ms later. */
  private void pollUntilHeld(Interceptor delayedOpen, Runnable task) {
    if (delayedOpen.messages().isEmpty()) {
      world.schedule(1, () -> pollUntilHeld(delayedOpen, task));
    } else {
      world.schedule(10, task);
      world.schedule(60, delayedOpen::release);
    }
  }

  private CompletableFuture<Reply> abortId(String id, Report report) {
    Request begin = new Request.Begin(id, LONG_TIMEOUT_MS, null);
    Request rejected = createOneShot(id, LONG_TIMEOUT_MS, second.add(-1));
    return switch (report) {
      case RESOLVE_OF_UNSEEN_ID -> submit(new Request.Resolve(id));
      case RESOLVE_OF_OPEN_TRANSACTION ->
          submit(begin).thenCompose(_ -> submit(new Request.Resolve(id)));
      case REJECTION -> submit(rejected);
      case ROLLBACK ->
          submit(begin).thenCompose(reply -> submit(new Request.Rollback(reply.handle())));
      case OUTCOME_QUERY -> submitAfterLostReply(rejected, new Request.GetOutcome(id));
      case RESEND -> submitAfterLostReply(rejected, rejected);
      case ID_CONFLICT ->
          submitAfterLostReply(rejected, createOneShot(id, LONG_TIMEOUT_MS, first.increment()));
    };
  }

  private CompletableFuture<Reply> submitAfterLostReply(Request earlier, Request request) {
    var _ = submit(earlier);
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(this::submit, task -> world.schedule(15, task));
  }
}
