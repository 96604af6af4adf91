package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.model.ChangeToken;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.ExpiryPolicy;
import io.twofold.model.ExpiryStatus;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.StoreName;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionError;
import io.twofold.model.Value;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.Interceptor;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulator.Host;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Rows and documents are deleted on time, and never early (R80 to R86). */
final class RecordExpiryTest extends RestorableCluster {
  private static final String NAME = "shifts";
  private static final String COLUMN = "ended_at";
  private static final long PERIOD_MS = 20_000;
  private static final long MAX_DELAY_MS = 10_000;
  private static final long YEAR_MS = Duration.ofDays(365).toMillis();

  @ParameterizedTest
  @EnumSource
  void deletesOnlyExpiredRecordsAndShowsThemInTheFeed(StoreKind kind) {
    startWithPolicy(kind);
    commit(IntStream.range(0, 1_200).mapToObj(this::createPut).toArray(Operation[]::new));
    world.runFor(PERIOD_MS - 1_000);
    assertThat(countRecords(1_200)).isEqualTo(1_200);
    commit(createPut(0));
    String cursor = call(new Request.EnableFeed(null)).findFeedPage().cursor();

    world.runFor(MAX_DELAY_MS);

    assertThat(countRecords(1_200)).isEqualTo(countRecords(1)).isOne();
    assertThat(call(new Request.ReadFeed(cursor, 100)).findFeedPage().transactions())
        .allMatch(transaction -> transaction.id().startsWith(ExpiryPolicy.ID_PREFIX))
        .flatMap(FeedTransaction::operations)
        .hasSize(1_199);
    assertThat(getStatus().deletedCount()).isEqualTo(1_199);
    assertThat(getStatus().sweptUntilMs()).isBetween(getTimeMs() - MAX_DELAY_MS, getTimeMs());
  }

  @ParameterizedTest
  @EnumSource
  void writeBetweenScanAndDeletionKeepsTheRecord(StoreKind kind) {
    startWithPolicy(kind);
    Interceptor batch = holdDeletionOfOneRecord();
    commit(createPut(0));
    batch.release();
    world.runFor(1_000);
    assertThat(countRecords(1)).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void noDeletionCommitsAfterItsPolicyWasChanged(StoreKind kind) {
    startWithPolicy(kind);
    Interceptor batch = holdDeletionOfOneRecord();
    setPeriod(YEAR_MS);
    batch.release();
    world.runFor(1_000);
    assertThat(countRecords(1)).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void recordThatIsLockedMostOfTheTimeExpiresInTime(StoreKind kind) {
    startWithPolicy(kind);
    commit(createPut(0));
    long deadlineMs = getTimeMs() + PERIOD_MS + MAX_DELAY_MS;
    while (getTimeMs() < deadlineMs) {
      String handle = beginWith(createId(), createGet(0));
      world.runFor(150);
      call(createCommit(handle));
      world.runFor(30);
    }
    assertThat(countRecords(1)).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void lockedRecordDelaysNoOther(StoreKind kind) {
    startWithPolicy(kind);
    commit(IntStream.range(0, 40).mapToObj(this::createPut).toArray(Operation[]::new));
    String handle = beginWith(ID, createGet(0));
    world.runFor(PERIOD_MS + MAX_DELAY_MS);
    assertThat(countRecords(40)).isOne();

    assertThat(call(createCommit(handle)).status()).isEqualTo(Status.COMMITTED);
    world.runFor(MAX_DELAY_MS);
    assertThat(countRecords(40)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"ROWS,row_store_servers=1", "DOCUMENTS,document_store_servers=1"})
  void continuesAfterAnOutageOfItsDatabase(StoreKind kind, String setting) {
    startWithPolicy(kind, setting);
    commit(IntStream.range(0, 8).mapToObj(this::createPut).toArray(Operation[]::new));
    Runnable repair =
        kind == StoreKind.ROWS
            ? cluster.listRowDatabases().getFirst().failCalls(100)
            : cluster.getDocumentDatabase().failCalls(100);
    world.runFor(PERIOD_MS);
    repair.run();
    world.runFor(MAX_DELAY_MS);
    assertThat(countRecords(8)).isZero();
  }

  @Test
  void clocksThatAllJumpAheadDeleteNothing() {
    startWithPolicy(StoreKind.ROWS);
    commit(createPut(0));
    setAllClockOffsets(YEAR_MS);
    restartNodes(Role.ROW);
    world.runFor(PERIOD_MS / 3);
    assertThat(countRecords(1)).isOne();

    setAllClockOffsets(0);
    world.runFor(PERIOD_MS);
    assertThat(countRecords(1)).isZero();
  }

  @Test
  void rowPolicyIsRefusedWhileAllClocksHaveJustJumpedAhead() {
    startCluster(StoreKind.ROWS);
    createStores();
    commit(createPut(0));
    setAllClockOffsets(YEAR_MS);
    world.runFor(3_000);
    SchemaChange change = SchemaChange.SetExpiry.ofTable(NAME, COLUMN, Duration.ofDays(1));

    assertThatThrownBy(() -> waitFor(getService().changeSchema(change)))
        .hasMessageContaining("jumped ahead");

    setAllClockOffsets(0);
    world.runFor(1_000);
    cluster.changeSchema(change);
    world.runFor(MAX_DELAY_MS);
    assertThat(countRecords(1)).isOne();
  }

  @Test
  void rowPolicyDeletesNoFreshRowAfterAllClocksWereAheadFor11Minutes() {
    startNodeWithRowAndFastClock();
    world.runFor(Duration.ofMinutes(11).toMillis());

    cluster.changeSchema(SchemaChange.SetExpiry.ofTable(NAME, COLUMN, Duration.ofDays(1)));
    world.runFor(MAX_DELAY_MS);
    cluster.changeSchema(new SchemaChange.PauseExpiry());
    cluster.changeSchema(new SchemaChange.ResumeExpiry());
    world.runFor(MAX_DELAY_MS);

    assertThat(countRecords(1)).isOne();
    assertThat(cluster.sumGauge("twofold.expiry.overdue.seconds")).isPositive();
    // Resuming a policy that runs is the operator's statement that the clocks are right.
    cluster.changeSchema(new SchemaChange.ResumeExpiry());
    world.runFor(MAX_DELAY_MS);
    assertThat(countRecords(1)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "transfer6-10: clocks that are ahead at a start look like downtime",
      withExceptions = MultipleFailuresError.class)
  void rowPolicyDeletesNoFreshRowAfterAStartUnderFastClocks() {
    startNodeWithRowAndFastClock();
    restartNodes(Role.ROW);
    cluster.waitUntilHealthy();

    cluster.changeSchema(SchemaChange.SetExpiry.ofTable(NAME, COLUMN, Duration.ofDays(1)));
    world.runFor(MAX_DELAY_MS);

    long rowCount = countRecords(1);
    assertAll(() -> assertThat(rowCount).isOne());
  }

  @Test
  void clientCannotUseTheIdOfADeletion() {
    startCluster(StoreKind.ROWS);
    String id = ExpiryPolicy.ID_PREFIX + "row-0/0123456789abcdef@" + getTimeMs();

    assertThat(waitFor(submit(id, first.increment())).status()).isEqualTo(Status.INVALID);
    assertThat(call(new Request.Begin(id, 1_000, null)).error().message()).contains("reserved");
    assertThat(call(new Request.GetOutcome(id)).status()).isEqualTo(Status.UNDECIDED);
  }

  @Test
  void oneOfTwoRestoredPoliciesAcceptsThePresentTimeWhenItIsResumed() throws IOException {
    startWithPolicy(StoreKind.ROWS);
    cluster.changeSchema(
        new SchemaChange.CreateTable(
            new TableSchema(
                "other",
                List.of(COLUMN),
                List.of(),
                List.of(Column.of(COLUMN, ColumnType.TIMESTAMP)))));
    cluster.changeSchema(SchemaChange.SetExpiry.ofTable("other", COLUMN, Duration.ZERO));
    world.runFor(60_000);
    commit(createPut(0));
    takeBackup("backup");
    restoreWholeCluster();
    world.runFor(1_000);

    setPeriod(0);
    restartNodes(Role.ROW);
    world.runFor(MAX_DELAY_MS);

    assertThat(countRecords(1)).isZero();
  }

  @Test
  void policyOfAnotherCollectionSetWhileAllClocksAreAheadDeletesNothing() {
    startWithPolicy(StoreKind.DOCUMENTS);
    cluster.changeSchema(new SchemaChange.CreateCollection("other"));
    setPeriod(YEAR_MS / 2);
    commit(createPut(0));
    world.runFor(500);
    setAllClockOffsets(YEAR_MS);
    world.runFor(500);
    cluster.changeSchema(
        new SchemaChange.SetExpiry(
            StoreName.ofCollection("other"), null, Duration.ofMillis(PERIOD_MS), false));
    world.runFor(MAX_DELAY_MS);
    assertThat(countRecords(1)).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "a write time in the future is not corrected when the clocks are",
      withExceptions = MultipleFailuresError.class)
  void documentWrittenWhileAllClocksAreAheadExpiresOnTime() {
    startWithPolicy(StoreKind.DOCUMENTS);
    setAllClockOffsets(YEAR_MS);
    world.runFor(1_000);
    commit(createPut(0));
    setAllClockOffsets(0);

    world.runFor(2 * PERIOD_MS + MAX_DELAY_MS);

    long documentCount = countRecords(1);
    assertAll(() -> assertThat(documentCount).isZero());
  }

  @Test
  void documentWrittenWhileAllClocksAreBehindIsKept() {
    startWithPolicy(StoreKind.DOCUMENTS);
    world.runFor(500);
    setAllClockOffsets(-YEAR_MS);
    world.runFor(1_000);
    commit(createPut(0));
    setAllClockOffsets(0);
    world.runFor(PERIOD_MS - 2_000);
    assertThat(countRecords(1)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"document_store_servers=0", "document_store_servers=1"})
  void documentWrittenAfterARestartWithSlowClocksGetsTheWholePeriodOfALaterPolicy(String setting) {
    startCluster(StoreKind.DOCUMENTS, setting);
    createStores();
    commit(createPut(0));
    setAllClockOffsets(-YEAR_MS);
    restartNodes(Role.DOCUMENT);
    commit(createPut(1));
    world.runFor(1_000);
    setAllClockOffsets(0);
    restartNodes(Role.DOCUMENT);
    world.runFor(1_000);
    setPeriod(PERIOD_MS);
    world.runFor(PERIOD_MS / 2);
    assertThat(countRecords(2)).isEqualTo(2);

    world.runFor(PERIOD_MS / 2 + MAX_DELAY_MS);
    assertThat(countRecords(2)).isZero();
  }

  @Test
  void policySetWhileAllClocksAreAheadDeletesNoDocumentEarly() {
    startCluster(StoreKind.DOCUMENTS);
    createStores();
    commit(createPut(0));
    setAllClockOffsets(YEAR_MS);
    world.runFor(1_000);
    setPeriod(PERIOD_MS);
    world.runFor(PERIOD_MS - 3_000);
    assertThat(countRecords(1)).isOne();

    world.runFor(MAX_DELAY_MS);
    assertThat(countRecords(1)).isZero();
  }

  @Test
  void documentWrittenByLeadersWithSlowClocksIsKeptByALaterPolicy() {
    startWithPolicy(StoreKind.DOCUMENTS);
    cluster.changeSchema(new SchemaChange.RemoveExpiry(StoreName.ofCollection(NAME)));
    cluster.hosts().stream()
        .filter(host -> host.config().canHold(Role.DOCUMENT))
        .forEach(host -> host.machine().setWallClockOffsetMs(-YEAR_MS));
    world.runFor(1_000);
    commit(createPut(0));
    setPeriod(PERIOD_MS);
    world.runFor(MAX_DELAY_MS);
    assertThat(countRecords(1)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"ROWS,row_store_servers=1", "DOCUMENTS,document_store_servers=1"})
  void expiresTheRecordsOfAnExternalDatabase(StoreKind kind, String setting) {
    startWithPolicy(kind, setting);
    commit(createPut(1));
    Interceptor batch = holdDeletionOfOneRecord();
    commit(createPut(0));
    batch.release();
    world.runFor(MAX_DELAY_MS);
    assertThat(countRecords(2)).isEqualTo(countRecords(1)).isOne();
  }

  @Test
  void restoredClusterKeepsWriteTimesAndDeletesNothingUntilResumed() throws IOException {
    startWithPolicy(StoreKind.DOCUMENTS);
    commit(createPut(1));
    world.runFor(PERIOD_MS - 2_000);
    commit(createPut(0));
    takeBackup("backup");
    restoreWholeCluster();
    world.runFor(MAX_DELAY_MS);
    assertThat(countRecords(2)).isEqualTo(2);
    assertThat(getStatus().policy().isPaused()).isTrue();

    cluster.changeSchema(new SchemaChange.ResumeExpiry());
    world.runFor(1_000);
    assertThat(countRecords(2)).isEqualTo(countRecords(1)).isOne();
  }

  @Test
  void delayedPolicyFollowsNeitherARemovalNorAReplacedCollection() {
    startWithPolicy(StoreKind.DOCUMENTS);
    SchemaChange removal = new SchemaChange.RemoveExpiry(StoreName.ofCollection(NAME));
    SchemaChange delayed = SchemaChange.SetExpiry.ofCollection(NAME, Duration.ofSeconds(1));
    for (SchemaChange later :
        List.of(
            removal,
            removal,
            new SchemaChange.PauseExpiry(),
            new SchemaChange.DropCollection(NAME))) {
      ChangeToken token = waitFor(getService().issueChangeToken());
      cluster.changeSchema(later);
      cluster.changeSchema(new SchemaChange.CreateCollection(NAME));
      assertThatThrownBy(() -> waitFor(getService().changeSchema(delayed, token)))
          .hasMessageContaining("was not applied");
    }
  }

  @ParameterizedTest
  @CsvSource({"3600000,false", "3600000,true", "15000,false"})
  void slowClocksExpireNoResultsEarly(long errorMs, boolean restarts) {
    startCluster(StoreKind.DOCUMENTS, "outcome_retention=20s");
    cluster.changeSchema(new SchemaChange.CreateCollection(NAME));
    world.runFor(25_000);
    setAllClockOffsets(-errorMs);
    if (restarts) {
      restartNodes(Role.COORDINATOR);
    }
    world.runFor(2_000);
    Request commit =
        createOneShot(ID, 1_000, new Operation.DocumentPut(NAME, "0", "1"), createGet(0));
    Request abort =
        createOneShot("abort", 1_000, new Operation.DocumentAppend(NAME, "0", "", "1", false));
    List<Result> results = call(commit).results();
    TransactionError error = call(abort).error();
    world.runFor(3_000);
    setAllClockOffsets(0);

    world.runFor(16_000);
    assertThat(call(commit).results()).isNotEmpty().isEqualTo(results);
    assertThat(call(abort).error()).isEqualTo(error);

    world.runFor(10_000);
    assertThat(call(commit).resultsOmitted()).isTrue();
    assertThat(call(abort).error()).isEqualTo(error.toExpired()).isNotEqualTo(error);
  }

  @Test
  void idWithoutATimeLosesItsResultsButKeepsItsOutcome() throws IOException {
    startCluster(StoreKind.DOCUMENTS, "outcome_retention=5s");
    cluster.changeSchema(new SchemaChange.CreateCollection(NAME));
    Request request =
        createOneShot(ID, 1_000, new Operation.DocumentPut(NAME, "0", "\"secret\""), createGet(0));
    List<Result> results = call(request).results();
    world.runFor(4_000);
    assertThat(call(request).results()).isEqualTo(results);

    world.runFor(6_000);

    Reply resend = call(request);
    assertThat(resend.isCommitted() && resend.duplicate() && resend.resultsOmitted()).isTrue();
    assertThat(call(createOneShot(ID, 1_000, createPut(0))).status()).isEqualTo(Status.ID_CONFLICT);
    takeBackup("backup");
    assertThat(
            Files.readString(
                directory.resolve("backup/" + COORDINATOR + ".data"), StandardCharsets.ISO_8859_1))
        .contains(ID)
        .doesNotContain("secret");
  }

  @Test
  void abortOfAnIdWithoutATimeLosesTheValuesInItsMessage() {
    startCluster(StoreKind.ROWS, "outcome_retention=5s");
    createStores();
    commit(createPut(0));
    Operation check =
        new Operation.RowCheck(
            NAME, createRowKey(0), null, Map.of(COLUMN, Value.NULL), Map.of(), Map.of());
    Request request = createOneShot(ID, 1_000, check, createPut(1));
    assertThat(call(request).error().message()).contains(COLUMN);

    world.runFor(10_000);

    assertThat(call(request).error())
        .isEqualTo(
            new TransactionError(
                ErrorCode.CHECK_FAILED, "the details are older than outcome_retention", 0));
  }

  private void startNodeWithRowAndFastClock() {
    nodeRoles = List.of(List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT));
    replicationFactor = 1;
    startCluster(StoreKind.ROWS);
    createStores();
    commit(createPut(0));
    setAllClockOffsets(YEAR_MS);
  }

  private void startWithPolicy(StoreKind kind, String... settings) {
    startCluster(kind, settings);
    createStores();
    setPeriod(PERIOD_MS);
  }

  private void createStores() {
    List<Column> columns =
        List.of(
            Column.of("id", ColumnType.INT64),
            Column.of(COLUMN, ColumnType.TIMESTAMP).withNullable());
    cluster.changeSchema(
        new SchemaChange.CreateTable(new TableSchema(NAME, List.of("id"), List.of(), columns)));
    cluster.changeSchema(new SchemaChange.CreateCollection(NAME));
  }

  private void setPeriod(long periodMs) {
    Duration period = Duration.ofMillis(periodMs);
    cluster.changeSchema(
        store.role == Role.ROW
            ? SchemaChange.SetExpiry.ofTable(NAME, COLUMN, period)
            : SchemaChange.SetExpiry.ofCollection(NAME, period));
  }

  /** Holds the transaction that deletes record 0, on its way from the store to the coordinator. */
  private Interceptor holdDeletionOfOneRecord() {
    commit(createPut(0));
    List<Integer> gatewayIds = cluster.listGateways().stream().map(Host::id).toList();
    Interceptor batch =
        network.hold(
            envelope ->
                envelope.address() == Endpoint.FIRST_GATEWAY_NODE_ADDRESS
                    && !gatewayIds.contains(envelope.senderNodeId()));
    waitUntilCaptured(PERIOD_MS + MAX_DELAY_MS, batch);
    return batch;
  }

  private void setAllClockOffsets(long offsetMs) {
    cluster.hosts().forEach(host -> host.machine().setWallClockOffsetMs(offsetMs));
  }

  private ExpiryStatus getStatus() {
    return waitFor(getService().getStatus()).expiry().getFirst();
  }

  /** Counts the records with the keys from 0 to below {@code endKey}. */
  private long countRecords(int endKey) {
    return commit(IntStream.range(0, endKey).mapToObj(this::createGet).toArray(Operation[]::new))
        .results()
        .stream()
        .filter(result -> !result.equals(Result.NONE))
        .count();
  }

  private Operation createPut(int key) {
    return store.role == Role.ROW
        ? new Operation.RowPut(
            NAME, createRowKey(key), Map.of(COLUMN, Value.of(Instant.ofEpochMilli(getTimeMs()))))
        : new Operation.DocumentPut(NAME, Integer.toString(key), "{}");
  }

  private Operation createGet(int key) {
    return store.role == Role.ROW
        ? new Operation.RowGet(NAME, createRowKey(key), false)
        : new Operation.DocumentGet(NAME, Integer.toString(key), "", false);
  }

  private static Map<String, Value> createRowKey(int key) {
    return Map.of("id", Value.of(key));
  }

  private long getTimeMs() {
    return SimulatedWorld.START_WALL_CLOCK_MS + world.nowMs();
  }
}
