package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The reply to a step describes only the attempt and the operations of that step (R32). */
final class StepReplyTest extends ScriptedCluster {
  @ParameterizedTest
  @ValueSource(longs = {1, -1})
  void stepOfASupersededAttemptDoesNotGetTheOutcomeOfAnother(long otherDelta) {
    startCluster(StoreKind.ROWS);
    String handle = beginWith(ID, first.increment());
    waitFor(submit(ID, second.add(otherDelta)));

    for (Request request :
        List.of(
            createCommit(handle),
            createStep(handle, 2, first.read()),
            createCommit(handle, new Operation.DocumentDelete("unknown", "key")))) {
      Reply reply = call(request);
      assertThat(reply.status()).as("%s", request).isEqualTo(Status.RETRY);
      assertThat(reply.error().code()).isEqualTo(ErrorCode.LOCK_LOST);
    }
  }

  @Test
  void commitWithOtherOperationsOrAnotherNumberConflictsWithItsHandlesCommit() {
    startCluster(StoreKind.ROWS);
    String handle = beginWith(ID);
    List<Operation> operations = List.of(first.increment(), findAbsentTally(first.shard()).read());
    assertThat(call(new Request.Commit(handle, 0, operations, 0)).isCommitted()).isTrue();

    for (Request request :
        List.of(
            createCommit(handle, second.increment(), first.read()),
            new Request.Commit(handle, 3, operations, 0),
            createCommit(handle, new Operation.DocumentDelete("unknown", "key")))) {
      Reply reply = call(request);
      assertThat(reply.status()).as("%s", request).isEqualTo(Status.ID_CONFLICT);
      assertThat(reply.outcome()).isEqualTo(Status.COMMITTED);
    }
    for (int stepNumber : List.of(0, 2)) {
      Reply resend = call(new Request.Commit(handle, stepNumber, operations, 0));
      assertThat(resend.isCommitted()).isTrue();
      assertThat(resend.results()).containsExactly(Result.NONE, Result.NONE);
    }
    assertThat(call(createCommit(handle)).isCommitted()).isTrue();
    assertThat(readCounts(first, second)).containsExactly(1L, 0L);
  }

  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void resentCommitReturnsItsOutcomeAfterItsStoreIsRecreated(StoreKind kind) {
    startCluster(kind);
    Request commit = createCommit(beginWith(ID), first.increment());
    assertThat(call(commit).isCommitted()).isTrue();
    cluster.changeSchema(store.getDrop());
    cluster.changeSchema(store.getCreation());

    assertThat(call(commit).status()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void resendOfTheLatestStepWhoseResultsWereDiscardedEndsTheAttempt() {
    Operation[] operations = startClusterAndCreateLargeStep();
    String handle = beginWith(ID, operations);
    world.runFor(11_000);

    assertThat(call(createStep(handle, 1, second.increment())).status()).isEqualTo(Status.INVALID);
    assertThat(call(createStep(handle, 1, operations)).status()).isEqualTo(Status.RETRY);
    assertThat(call(createCommit(handle)).status()).isEqualTo(Status.RETRY);
    assertThat(readCounts(first)).containsExactly(0L);
  }

  @Test
  void delayedCopyOfAnEarlierStepOmitsDiscardedResultsAndKeepsTheAttempt() {
    Operation[] operations = startClusterAndCreateLargeStep();
    String handle = beginWith(ID, operations);
    call(createStep(handle, 2, second.increment()));

    Reply reply = call(createStep(handle, 1, operations));
    assertThat(reply.status()).isEqualTo(Status.ACTIVE);
    assertThat(reply.resultsOmitted()).isTrue();
    assertThat(call(createCommit(handle)).isCommitted()).isTrue();
    assertThat(readCounts(first, second)).containsExactly(1L, 1L);
  }

  private Operation[] startClusterAndCreateLargeStep() {
    startCluster(StoreKind.ROWS);
    String json = '"' + "x".repeat(Limits.MAX_STORED_RESULT_BYTES) + '"';
    commit(new Operation.DocumentPut(StoreKind.COLLECTION, "large", json));
    return new Operation[] {
      first.increment(), new Operation.DocumentGet(StoreKind.COLLECTION, "large", "", false)
    };
  }
}
