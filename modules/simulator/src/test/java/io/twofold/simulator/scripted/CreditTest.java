package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.Envelope;
import io.twofold.simulation.Interceptor;
import io.twofold.transaction.ParticipantRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A transaction that lacks credit waits without locks, and so delays no other (R70, R73). */
final class CreditTest extends ScriptedCluster {
  private static final int PROMPT_REPLY_MS = 50;

  @Test
  void flushLagWithholdsTheCreditOfWritersUntilTheDatabaseCatchesUp() {
    startCluster(StoreKind.DOCUMENTS, "document_store_servers=1");
    Tally row = createTallyInOtherStore();
    cluster.getDocumentDatabase().setWriteDurationMs(1_800);
    commitDocuments("a", 8_000);
    world.runFor(3_300);
    // The flushes since the lag passed its limit have made room for fewer than these.
    commitDocuments("b", 4_000);
    List<Envelope> prepares = new ArrayList<>();
    network.drop(
        Messages.matchRequests(ParticipantRequest.Execute.class, first.shard())
            .and(envelope -> !prepares.add(envelope)));

    CompletableFuture<Reply> writer = submit(ID, row.increment(), first.increment());
    world.runFor(200);

    assertThat(writer).isNotDone();
    assertThat(prepares).as("only the prepare that was refused").hasSize(1);
    assertCommitsPromptly(row.readForUpdate(), first.read());
    cluster.getDocumentDatabase().setWriteDurationMs(0);
    assertThat(waitFor(writer).status()).isEqualTo(Status.COMMITTED);
    assertThat(readCounts(row, first)).containsExactly(1L, 1L);
  }

  private void commitDocuments(String keyPrefix, int count) {
    commit(
        IntStream.range(0, count)
            .mapToObj(
                index -> new Operation.DocumentPut(StoreKind.COLLECTION, keyPrefix + index, "{}"))
            .toArray(Operation[]::new));
  }

  @Test
  void waitersForAFullWindowLockNothingOnOtherShards() {
    startCluster(StoreKind.DOCUMENTS, "admission_window=8");
    Tally row = createTallyInOtherStore();
    Interceptor requests = holdRequestsOfFirstShard();
    List<CompletableFuture<Reply>> replies =
        Stream.generate(() -> submit(createId(), first.read())).limit(500).toList();
    world.runFor(PROMPT_REPLY_MS);

    assertWriterWaitsWithoutLocks(row, requests);
    assertThat(replies.stream().map(this::waitFor)).allMatch(Reply::isCommitted);
  }

  @Test
  void waitersForASilentShardLockNothingOnOtherShards() {
    startCluster(StoreKind.DOCUMENTS);
    Tally row = createTallyInOtherStore();
    Interceptor requests = holdRequestsOfFirstShard();
    submit(createId(), first.read());
    world.runFor(2_500);

    assertWriterWaitsWithoutLocks(row, requests);
  }

  private Interceptor holdRequestsOfFirstShard() {
    return network.hold(Messages.matchEndpoint(Endpoint.PARTICIPANT, first.shard()));
  }

  private void assertWriterWaitsWithoutLocks(Tally row, Interceptor requests) {
    CompletableFuture<Reply> writer = submit(ID, row.increment(), first.increment());
    world.runFor(PROMPT_REPLY_MS);

    assertCommitsPromptly(row.readForUpdate(), second.increment());
    assertThat(writer).isNotDone();
    requests.release();
    assertThat(waitFor(writer).status()).isEqualTo(Status.COMMITTED);
  }

  private void assertCommitsPromptly(Operation... operations) {
    CompletableFuture<Reply> reply = submit(createId(), operations);
    world.runFor(PROMPT_REPLY_MS);
    assertThat(reply).isCompletedWithValueMatching(Reply::isCommitted);
  }
}
