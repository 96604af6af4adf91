package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A resend of committed work gets the outcome and never INVALID, even if it cannot be compared. */
final class UncomparableResendTest extends ScriptedCluster {
  @Test
  void earlyStepsOfALongTransactionReportTheCommit() {
    startCluster(StoreKind.ROWS);
    String handle = beginWith(ID, first.increment());
    for (int step = 2; step <= 1_001; step++) {
      call(createStep(handle, step, first.increment()));
    }
    call(createCommit(handle));

    assertThat(call(createStep(handle, 2, first.increment())).isCommitted()).isTrue();
    assertReportsCommit(call(createStep(handle, 2, first.delete())));
    assertReportsCommit(call(createStep(handle, 1, first.increment())));
  }

  @Test
  void stepWhoseColumnWasRenamedReportsTheCommit() {
    startCluster(StoreKind.ROWS);
    String handle = beginWith(ID, first.increment());
    call(createCommit(handle));
    cluster.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "count", "total"));

    assertReportsCommit(call(createStep(handle, 1, first.increment())));
    assertThat(call(createStep(handle, 2, first.increment())).status()).isEqualTo(Status.INVALID);
  }

  @Test
  @ExpectedToFail(
      value = "a fingerprint can be computed only with the catalog of the first request",
      withExceptions = MultipleFailuresError.class)
  void requestWhoseColumnWasRenamedIsADuplicate() {
    startCluster(StoreKind.ROWS);
    assertThat(waitFor(submit(ID, first.increment())).isCommitted()).isTrue();
    cluster.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "count", "total"));

    Reply resend = waitFor(submit(ID, first.increment()));

    assertAll(() -> assertThat(resend.status()).isEqualTo(Status.COMMITTED));
  }

  @Test
  void stepWhoseCollectionWasRecreatedReportsTheCommit() {
    startCluster(StoreKind.DOCUMENTS);
    String handle = beginWith(ID, first.increment());
    call(createCommit(handle));
    cluster.changeSchema(new SchemaChange.DropCollection(StoreKind.COLLECTION));
    cluster.changeSchema(new SchemaChange.CreateCollection(StoreKind.COLLECTION));

    assertReportsCommit(call(createStep(handle, 1, first.increment())));
    assertThat(call(createStep(handle, 2, first.increment())).status()).isEqualTo(Status.INVALID);
  }

  @Test
  void requestWithACursorOfARecreatedCollectionReportsTheCommit() {
    startCluster(StoreKind.DOCUMENTS);
    Result.Documents page = (Result.Documents) commit(createScan(null)).results().getFirst();
    assertThat(page.cursor()).isNotNull();
    Operation[] operations = {createScan(page.cursor()), createTallyInOtherStore().increment()};
    waitFor(submit(ID, operations));
    cluster.changeSchema(store.getDrop());
    cluster.changeSchema(store.getCreation());

    assertReportsCommit(waitFor(submit(ID, operations)));
    assertThat(waitFor(submit(createId(), operations)).status()).isEqualTo(Status.INVALID);
  }

  @Test
  void requestThatIsTooLargeForTheFeedReportsTheCommitOfItsId() {
    startCluster(StoreKind.DOCUMENTS);
    waitFor(submit(ID, first.increment()));
    call(new Request.EnableFeed(null));
    String json = '"' + "x".repeat(Limits.MAX_FEED_TRANSACTION_BYTES / 2) + '"';
    List<Operation> puts =
        Collections.nCopies(2, new Operation.DocumentPut(StoreKind.COLLECTION, "large", json));

    assertReportsCommit(call(new Request.OneShot(ID, puts)));
    assertThat(call(new Request.OneShot(createId(), puts)).error().code())
        .isEqualTo(ErrorCode.TOO_LARGE);
  }

  private static Operation createScan(String cursor) {
    return new Operation.DocumentScan(StoreKind.COLLECTION, "", "", "", "", 1, cursor);
  }

  private static void assertReportsCommit(Reply reply) {
    assertThat(reply.status()).isEqualTo(Status.ID_CONFLICT);
    assertThat(reply.outcome()).isEqualTo(Status.COMMITTED);
  }
}
