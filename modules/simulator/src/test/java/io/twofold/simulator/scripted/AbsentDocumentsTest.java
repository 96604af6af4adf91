package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchRequests;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.model.ClusterService;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.simulation.Interceptor;
import io.twofold.transaction.ParticipantRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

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

  /** The deletions make the store forget them, which changes the version of every absent key. */
  @ParameterizedTest
  @EnumSource(names = {"DOCUMENTS", "DOCUMENTS_AT_COORDINATOR"})
  void deletionsOfOtherDocumentsFailNoInsertion(StoreKind kind) {
    Reply reply = call(createCommit(beginBeforeDeletions(kind, Tally::insert)));

    assertThat(reply.isCommitted()).as("%s", reply).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void deletionsOfOtherDocumentsFailNoReadOfAnAbsentOne(int serverCount) {
    String handle =
        beginBeforeDeletions(
            StoreKind.DOCUMENTS, Tally::read, "document_store_servers=" + serverCount);
    // An external store forgets the deletions only at their flush.
    world.runFor(1_000);

    Reply reply = call(createCommit(handle));

    assertThat(reply.isCommitted()).as("%s", reply).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "a store does not know which absent documents a remote participant has read",
      withExceptions = MultipleFailuresError.class)
  void deletionsFailNoReadOfAnAbsentDocumentAtACoordinator() {
    Reply reply =
        call(createCommit(beginBeforeDeletions(StoreKind.DOCUMENTS_AT_COORDINATOR, Tally::read)));

    assertAll(() -> assertThat(reply.isCommitted()).as("%s", reply).isTrue());
  }

  /** The absent version changes between the read and the validation. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"{\"left\":[1]} | COMMITTED", "{\"left\":[1],\"right\":[2]} | ABORTED"})
  void insertionIsValidatedAfterDeletionsOfOtherDocuments(String body, Status expected) {
    world.setLimits(
        limit -> limit.name().equals("absent_version_count") ? 1 : limit.defaultValue());
    startCluster(StoreKind.DOCUMENTS, "document_store_servers=1");
    Tally absent = findAbsentTally(first.shard());
    Operation[] deletions = {
      createTally(first.shard()).delete(), createTally(first.shard()).delete()
    };
    String writer = beginWith(ID, absent.read());
    commit(deletions);
    world.runFor(1_000);
    Operation put = new Operation.DocumentPut(StoreKind.COLLECTION, "" + absent.key(), body);

    Reply reply = call(createCommit(writer, put));
    if (expected == Status.ABORTED && reply.status() == Status.RETRY) {
      // A rejection is a read, which only the absent version confirms.
      reply = waitFor(submit(ID, put));
    }
    world.runFor(1_000);

    assertThat(reply.status()).as("%s", reply).isEqualTo(expected);
  }

  @Test
  void prepareOfAnInsertionEndsAfterItsCollectionIsDropped() {
    String handle =
        beginBeforeDeletions(StoreKind.DOCUMENTS, Tally::insert, "document_store_servers=1");
    world.runFor(1_000);
    Interceptor prepares =
        network.hold(matchRequests(ParticipantRequest.Execute.class, first.shard()));
    Interceptor aborts = network.hold(matchRequests(ParticipantRequest.Abort.class, first.shard()));
    CompletableFuture<Reply> reply = submit(createCommit(handle));
    waitUntilCaptured(prepares);
    ClusterService service = getGateway().node().cluster();
    var _ =
        service.changeSchema(
            new SchemaChange.DropCollection(StoreKind.COLLECTION),
            waitFor(service.issueChangeToken()));
    world.runFor(500);
    long conflictCount = world.getCounter("twofold.document.version.conflicts");

    prepares.release();
    world.runFor(200);

    assertThat(world.getCounter("twofold.document.version.conflicts")).isGreaterThan(conflictCount);
    aborts.release();
    assertThat(waitFor(reply).isCommitted()).isFalse();
  }

  private String beginBeforeDeletions(
      StoreKind kind, Function<Tally, Operation> absentAccess, String... overrides) {
    world.setLimits(
        limit -> limit.name().equals("absent_version_count") ? 1 : limit.defaultValue());
    startCluster(kind, overrides);
    Operation[] deletions = {
      createTally(first.shard()).delete(), createTally(first.shard()).delete()
    };
    String handle =
        beginWith(ID, absentAccess.apply(findAbsentTally(first.shard())), first.increment());
    commit(deletions);
    return handle;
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
