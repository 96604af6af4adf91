package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.model.ClusterChange;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.Value;
import io.twofold.runtime.Feature;
import io.twofold.runtime.PeerIdentity;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.Host;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A resend of committed work gets the outcome and never INVALID, even if it cannot be compared. */
final class UncomparableResendTest extends ScriptedCluster {
  private static final SchemaChange COUNT_ADDITION =
      new SchemaChange.AddColumn(
          StoreKind.TABLE, Column.of("count", ColumnType.INT64).withDefault(Value.of(0)));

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

    assertDuplicate(call(createStep(handle, 1, first.increment())));
    assertReportsCommit(call(createStep(handle, 1, first.add(2))));
    assertThat(call(createStep(handle, 2, first.increment())).status()).isEqualTo(Status.INVALID);
  }

  @Test
  void requestWhoseColumnWasRenamedIsADuplicate() {
    startCluster(StoreKind.ROWS);
    assertThat(waitFor(submit(ID, first.increment())).isCommitted()).isTrue();
    cluster.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "count", "total"));

    Reply resend = waitFor(submit(ID, first.increment()));

    assertDuplicate(resend);
    assertThat(resend.results()).containsExactly(Result.NONE);
    assertReportsCommit(waitFor(submit(ID, first.add(2))));
    assertThat(waitFor(submit(createId(), first.increment())).status()).isEqualTo(Status.INVALID);
  }

  @Test
  void requestIsADuplicateAfterSeveralChangesAndARestart() {
    startCluster(StoreKind.ROWS);
    cluster.changeSchema(new SchemaChange.AddIndex(StoreKind.TABLE, "by_count", List.of("count")));
    Operation lookup =
        new Operation.RowScan(
                StoreKind.TABLE, Map.of("count", Value.of(0)), Map.of(), Map.of(), 0, null)
            .withIndex("by_count");
    Operation[] operations = {lookup, first.increment(), createTallyInOtherStore().increment()};
    assertThat(waitFor(submit(ID, operations)).isCommitted()).isTrue();

    for (SchemaChange change :
        List.of(
            new SchemaChange.DropIndex(StoreKind.TABLE, "by_count"),
            new SchemaChange.DropCollection(StoreKind.COLLECTION),
            new SchemaChange.DropColumn(StoreKind.TABLE, "count"),
            new SchemaChange.DropTable(StoreKind.TABLE),
            new SchemaChange.CreateTable(Tally.SCHEMA),
            new SchemaChange.CreateCollection(StoreKind.COLLECTION),
            new SchemaChange.AddIndex(StoreKind.TABLE, "by_count", List.of("count")))) {
      cluster.changeSchema(change);
      Reply resend = waitFor(submit(ID, operations));
      assertDuplicate(resend);
      assertThat(resend.resultsOmitted()).isTrue();
    }
    restartNodes(Role.COORDINATOR);

    assertDuplicate(waitFor(submit(ID, operations)));
    assertReportsCommit(waitFor(submit(ID, lookup, first.increment())));
    assertReportsCommit(waitFor(submit(ID, lookup)));
    assertThat(readCounts(first)).containsExactly(-1L);
  }

  /** Under the first definition, the second request means what the first one did under a later. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestThatNamesTheSuccessorOfARenamedColumnIsAConflict(boolean isTableRecreated) {
    startCluster(StoreKind.ROWS);
    cluster.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "count", "total"));
    Operation add =
        new Operation.RowAdd(
            StoreKind.TABLE, Map.of("key", Value.of(first.key())), Map.of("total", Value.of(1)));
    assertThat(waitFor(submit(ID, add)).isCommitted()).isTrue();

    if (isTableRecreated) {
      cluster.changeSchema(store.getDrop());
      cluster.changeSchema(store.getCreation());
    } else {
      cluster.changeSchema(
          new SchemaChange.AddColumn(
              StoreKind.TABLE, Column.of("count", ColumnType.INT64).withDefault(Value.of(0))));
    }

    assertReportsCommit(waitFor(submit(ID, first.increment())));
    assertDuplicate(waitFor(submit(ID, add)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nameThatIsReusedAfterARenameBeforeTheFinalizationIsAConflict(boolean isTableRecreated) {
    bootCluster(StoreKind.ROWS);
    installRelease(Feature.FORMER_DEFINITIONS.getVersion() - 1);
    createTallies();
    commitUnderAnEarlierName();
    upgradeAndFinalize();

    cluster.changeSchema(
        isTableRecreated ? store.getDrop() : new SchemaChange.DropColumn(StoreKind.TABLE, "count"));
    assertDuplicate(waitFor(submit(ID, first.increment())));
    cluster.changeSchema(isTableRecreated ? store.getCreation() : COUNT_ADDITION);

    assertReportsCommit(waitFor(submit(ID, first.increment())));
  }

  @Test
  void requestFromBeforeTheFinalizationIsADuplicateAfterItsCollectionWasRecreated() {
    bootCluster(StoreKind.ROWS);
    installRelease(Feature.FORMER_DEFINITIONS.getVersion() - 1);
    createTallies();
    cluster.changeSchema(new SchemaChange.CreateCollection("notes"));
    Operation put = new Operation.DocumentPut("notes", "key", "{}");
    assertThat(waitFor(submit(ID, first.increment(), put)).isCommitted()).isTrue();
    upgradeAndFinalize();
    cluster.changeSchema(new SchemaChange.DropCollection("notes"));
    cluster.changeSchema(new SchemaChange.CreateCollection("notes"));

    assertDuplicate(waitFor(submit(ID, first.increment(), put)));
  }

  @Test
  @ExpectedToFail(
      value = "tools9-1: no catalog shows that no rename preceded the finalization",
      withExceptions = MultipleFailuresError.class)
  void requestFromBeforeTheFinalizationIsADuplicateAfterItsTableWasRecreated() {
    bootCluster(StoreKind.ROWS);
    installRelease(Feature.FORMER_DEFINITIONS.getVersion() - 1);
    createTallies();
    assertThat(waitFor(submit(ID, first.increment())).isCommitted()).isTrue();
    upgradeAndFinalize();
    cluster.changeSchema(store.getDrop());
    cluster.changeSchema(store.getCreation());

    Reply resend = waitFor(submit(ID, first.increment()));

    assertThat(resend.isCommitted() || resend.outcome() == Status.COMMITTED).isTrue();
    assertAll(() -> assertDuplicate(resend));
  }

  @Test
  void nameThatIsReusedAfterItsRenameHasLeftTheCatalogIsAConflict() {
    startCluster(StoreKind.ROWS);
    commitUnderAnEarlierName();
    for (int index = 0; index < 256; index++) {
      cluster.changeSchema(new SchemaChange.CreateCollection("temporary"));
      cluster.changeSchema(new SchemaChange.DropCollection("temporary"));
    }
    cluster.changeSchema(new SchemaChange.DropColumn(StoreKind.TABLE, "count"));
    cluster.changeSchema(COUNT_ADDITION);

    Reply reply = waitFor(submit(ID, first.increment()));

    assertReportsCommit(reply);
  }

  @Test
  @ExpectedToFail(
      value = "repairs8-2: an outcome does not say under which definitions it was decided",
      withExceptions = MultipleFailuresError.class)
  void requestWhoseColumnNameWasReusedIsADuplicate() {
    startCluster(StoreKind.ROWS);
    assertThat(waitFor(submit(ID, first.increment())).isCommitted()).isTrue();
    cluster.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "count", "total"));
    cluster.changeSchema(
        new SchemaChange.AddColumn(
            StoreKind.TABLE, Column.of("count", ColumnType.INT64).withDefault(Value.of(0))));

    Reply resend = waitFor(submit(ID, first.increment()));

    assertAll(() -> assertThat(resend.status()).isEqualTo(Status.COMMITTED));
  }

  @Test
  void stepThatIsResentThroughANodeOfTheFormerClusterVersionGetsNoConflict() {
    startCluster(StoreKind.ROWS);
    String handle = beginWith(ID, first.increment());
    call(createCommit(handle));
    Host lagging = findFollowerGateway();
    PeerIdentity current =
        getLeader(COORDINATOR).machine().runtime().getPeerIdentities().get(lagging.id());
    Map<String, String> attributes = new HashMap<>(current.attributes());
    attributes.put(
        PeerIdentity.CLUSTER_VERSION_KEY,
        Integer.toString(Feature.STRONG_FINGERPRINTS.getVersion() - 1));
    lagging.machine().runtime().setIdentity(new PeerIdentity(current.requirements(), attributes));

    assertThat(callGateway(lagging, createStep(handle, 1, first.increment())).status())
        .isEqualTo(Status.UNKNOWN);

    assertDuplicate(callGateway(getLeader(COORDINATOR), createStep(handle, 1, first.increment())));
  }

  @Test
  void abortedRequestRepeatsItsAbortAfterADrop() {
    startCluster(StoreKind.ROWS);
    assertThat(waitFor(submit(ID, first.add(-1))).status()).isEqualTo(Status.ABORTED);
    cluster.changeSchema(store.getDrop());

    assertThat(waitFor(submit(ID, first.add(-1))).error().code())
        .isEqualTo(ErrorCode.BOUND_VIOLATED);
  }

  @Test
  void stepWhoseCollectionWasRecreatedReportsTheCommit() {
    startCluster(StoreKind.DOCUMENTS);
    String handle = beginWith(ID, first.increment());
    call(createCommit(handle));
    cluster.changeSchema(new SchemaChange.DropCollection(StoreKind.COLLECTION));
    cluster.changeSchema(new SchemaChange.CreateCollection(StoreKind.COLLECTION));

    assertDuplicate(call(createStep(handle, 1, first.increment())));
    assertReportsCommit(call(createStep(handle, 1, first.delete())));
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

    assertDuplicate(waitFor(submit(ID, operations)));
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

  /** Commits an addition to {@code count} under {@link #ID}, while it is called {@code total}. */
  private void commitUnderAnEarlierName() {
    cluster.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "count", "total"));
    Operation add =
        new Operation.RowAdd(
            StoreKind.TABLE, Map.of("key", Value.of(first.key())), Map.of("total", Value.of(1)));
    assertThat(waitFor(submit(ID, add)).isCommitted()).isTrue();
    cluster.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "total", "count"));
  }

  private void upgradeAndFinalize() {
    installRelease(Feature.FORMER_DEFINITIONS.getVersion());
    waitFor(getGateway().node().cluster().changeCluster(new ClusterChange.Finalize()));
    world.runFor(2_000);
  }

  private void installRelease(int maxClusterVersion) {
    for (Host host : cluster.hosts()) {
      host.machine().installRelease(maxClusterVersion);
      host.machine().restart(CrashMode.PROCESS_KILL);
    }
    world.runFor(300);
    cluster.waitUntilHealthy();
  }

  private static Operation createScan(String cursor) {
    return new Operation.DocumentScan(StoreKind.COLLECTION, "", "", "", "", 1, cursor);
  }

  private static void assertDuplicate(Reply reply) {
    assertThat(reply.status()).as("%s", reply).isEqualTo(Status.COMMITTED);
    assertThat(reply.duplicate()).isTrue();
  }

  private static void assertReportsCommit(Reply reply) {
    assertThat(reply.status()).isEqualTo(Status.ID_CONFLICT);
    assertThat(reply.outcome()).isEqualTo(Status.COMMITTED);
  }
}
