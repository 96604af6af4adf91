package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Transactions on absent documents progress, although an abort changes absent versions. */
final class AbsentDocumentsTest extends ScriptedCluster {
  private static final int CLIENT_COUNT = 6;
  private static final int TIMEOUT_MS = 500;

  @ParameterizedTest
  @CsvSource({"DOCUMENTS, 1", "DOCUMENTS_AT_COORDINATOR, 1", "DOCUMENTS_AT_COORDINATOR, 48000"})
  void transactionsThatShareAnAbsentDocumentCommit(StoreKind kind, int rememberedCount) {
    world.setLimits(
        limit ->
            limit.name().equals("absent_version_count") ? rememberedCount : limit.defaultValue());
    startCluster(kind);
    Operation sharedDeletion = findAbsentTally(first.shard()).delete();
    List<Operation[]> requests =
        Stream.generate(
                () ->
                    new Operation[] {
                      findAbsentTally(first.shard()).insert(),
                      sharedDeletion,
                      findAbsentTally(first.shard()).insert(),
                      findAbsentTally(first.shard()).insert(),
                      findAbsentTally(first.shard()).insert()
                    })
            .limit(CLIENT_COUNT)
            .toList();
    // Two deletions make the first attempt's read of the shared document stale.
    Operation[] deletions = {
      createTally(first.shard()).delete(), createTally(first.shard()).delete()
    };
    String holder = beginWith(ID, requests.getFirst());
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    requests
        .subList(1, CLIENT_COUNT)
        .forEach(operations -> replies.add(submitUntilFinal(createId(), operations)));
    world.runFor(20);
    commit(deletions);
    call(createCommit(holder));

    world.runFor(10_000);

    assertThat(replies).allMatch(reply -> reply.isDone() && reply.join().isCommitted());
  }

  private CompletableFuture<Reply> submitUntilFinal(String id, Operation[] operations) {
    return submit(createOneShot(id, TIMEOUT_MS, operations))
        .thenCompose(
            reply -> {
              if (reply.status() != Status.RETRY && reply.status() != Status.UNKNOWN) {
                return CompletableFuture.completedFuture(reply);
              }
              CompletableFuture<Boolean> delay = new CompletableFuture<>();
              world.schedule(20, () -> delay.complete(true));
              return delay.thenCompose(_ -> submitUntilFinal(id, operations));
            });
  }
}
