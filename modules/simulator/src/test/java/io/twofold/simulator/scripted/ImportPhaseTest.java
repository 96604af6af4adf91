package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.backup.Backup;
import io.twofold.backup.BackupWriter;
import io.twofold.coordinator.gateway.Gateway;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterService;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ExpiryChanges;
import io.twofold.model.ImportRecord;
import io.twofold.model.ImportRecord.Phase;
import io.twofold.model.ImportStep;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.StoreName;
import io.twofold.model.TableIndexes;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.Invariants;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.transaction.ParticipantRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * An import's phase waits for a coordinator shard that still commits under the one before (R55).
 */
final class ImportPhaseTest extends ScriptedCluster {
  private static final String NAME = "imported";
  private static final ShardId LAGGING_SHARD = new ShardId(Role.COORDINATOR, 1);
  private static final ImportStep BEGIN =
      new ImportStep.Begin(0, "export", List.of(StoreName.ofCollection(NAME)), 0);
  private static final Operation IMPORTED_PUT = new Operation.DocumentPut(NAME, "k", "1");
  private static final Operation CLIENT_PUT = new Operation.DocumentPut(NAME, "k", "2");
  private static final Result CLIENT_VALUE = new Result.Document("2");
  private static final int LAG_MS = 2_000;

  private Host laggingLeader;

  @BeforeEach
  void startThreeCoordinatorShards() {
    coordinatorShardCount = 3;
    startCluster(StoreKind.DOCUMENTS);
    cluster.waitUntilSettled();
    cluster.changeSchema(new SchemaChange.CreateCollection(NAME));
    laggingLeader = getLeader(LAGGING_SHARD);
    assertThat(laggingLeader)
        .isNotIn(getGateway(), getLeader(COORDINATOR), getLeader(ShardId.METADATA));
  }

  @Test
  void writeThatPassesAnOutdatedNodeRefusesTheImport() {
    Interceptor lag = holdCatalogChanges();
    CompletableFuture<ImportStep.Response> begin = startStep(getGateway(), BEGIN);
    world.runFor(LAG_MS);

    assertThat(
            callGateway(laggingLeader, createOneShot(createIdOn(LAGGING_SHARD), 500, CLIENT_PUT))
                .error())
        .isNull();
    lag.release();

    world.runUntil("the step ends", 5_000, begin::isDone);
    assertThat(fetchRecord().phase()).isEqualTo(Phase.ABORTED);
    assertThat(readDocument()).isEqualTo(CLIENT_VALUE);
  }

  /** The first step leaves the stores that release 0.4.0 recorded for such an import. */
  @Test
  void importThatLockedOnlySomeStoresOfItsExportResumes() {
    long token = runStep(BEGIN).token();
    List<StoreName> stores = List.of(StoreName.ofCollection(NAME), StoreName.ofCollection("other"));

    assertThat(runStep(new ImportStep.Begin(token, "export", stores, 0)).token()).isEqualTo(token);

    assertThat(fetchRecord().stores()).isEqualTo(stores);
  }

  @Test
  void resumedImportLocksNoStoreThatClientsMayHaveWritten() {
    long token = runStep(BEGIN).token();
    cluster.changeSchema(new SchemaChange.CreateCollection("other"));
    List<StoreName> stores = List.of(StoreName.ofCollection(NAME), StoreName.ofCollection("other"));

    assertThatThrownBy(() -> runStep(new ImportStep.Begin(token, "export", stores, 0)))
        .hasMessageContaining("does not lock collection other");

    assertThat(fetchRecord().stores()).containsExactly(StoreName.ofCollection(NAME));
  }

  @Test
  void lateBatchOverwritesNoWriteThatFollowsThePublication() {
    long token = runStep(BEGIN).token();
    ImportStep lateBatch =
        new ImportStep.WriteBatch(token, findLaggingBatchName(), List.of(IMPORTED_PUT));
    Interceptor lag = holdCatalogChanges();
    var _ = startStep(getGateway(), new ImportStep.Publish(token, null));

    assertClientWriteSurvives(lag, () -> startStep(laggingLeader, lateBatch), Phase.PUBLISHED);
  }

  @Test
  @ExpectedToFail(
      value = "operator8-4: the decision to publish adds the policy, and records no origin for it",
      withExceptions = AssertionError.class)
  void backupBeforeThePublicationHasNoPolicyOfTheExport(@TempDir Path directory)
      throws IOException {
    StoreName store = StoreName.ofCollection(NAME);
    Catalog source =
        ExpiryChanges.applyChange(
            waitFor(getGateway().node().cluster().getCatalog()),
            new SchemaChange.SetExpiry(store, null, Duration.ofDays(1), true),
            () -> 1);
    long token = runStep(BEGIN).token();
    network.hold(
        Messages.matchReceiver(laggingLeader)
            .and(envelope -> envelope.address() == Endpoint.FIRST_GATEWAY_NODE_ADDRESS));
    var _ = startStep(getGateway(), new ImportStep.Publish(token, source));
    world.runFor(500);

    BackupWriter.takeBackup(
        message -> waitFor(getGateway().node().cluster().exchangeBackupMessage(message)),
        directory,
        Runnable::run,
        (_, _) -> () -> {},
        (_, _) -> {});

    Invariants.check(fetchRecord().phase() == Phase.PUBLISHING, "the publication is held");
    assertThat(Backup.open(directory).getManifest().catalog().expiryPolicies()).isEmpty();
  }

  @Test
  void lateBatchDoesNotSurviveAnAbort() {
    long token = runStep(BEGIN).token();
    ImportStep lateBatch =
        new ImportStep.WriteBatch(token, findLaggingBatchName(), List.of(IMPORTED_PUT));
    Interceptor lag = holdCatalogChanges();
    var _ = startStep(getGateway(), new ImportStep.Abort(token));
    world.runFor(LAG_MS);

    waitFor(startStep(laggingLeader, lateBatch));
    lag.release();

    waitForPhase(Phase.ABORTED);
    assertThat(readDocument()).isEqualTo(Result.NONE);
  }

  @Test
  void lateDeletionRemovesNoWriteThatFollowsTheAbort() {
    long token = runStep(BEGIN).token();
    runStep(new ImportStep.WriteBatch(token, "f".repeat(32) + "/1", List.of(IMPORTED_PUT)));
    runStep(new ImportStep.Abort(token));
    ImportRecord aborting = fetchRecord();
    Request.OneShot lateDeletion =
        new Request.OneShot(
            aborting.formatBatchId(findLaggingBatchName(), 0),
            List.of(new Operation.DocumentDelete(NAME, "k")));
    ShardId shard =
        waitFor(getGateway().node().cluster().locate(new ClusterService.Target.Document(NAME, "k")))
            .shard();
    waitUntilCaptured(
        5_000, network.record(Messages.matchRequests(ParticipantRequest.Execute.class, shard)));
    Gateway gateway = (Gateway) laggingLeader.node().transactions();

    assertClientWriteSurvives(
        holdCatalogChanges(),
        () -> gateway.submitImportBatch(lateDeletion, Map.of(), aborting),
        Phase.ABORTED);
  }

  @Test
  void delayedBeginTakesNoLockAfterAnAbort() {
    runStep(new ImportStep.Abort(runStep(BEGIN).token()));
    waitForPhase(Phase.ABORTED);

    assertThatThrownBy(() -> runStep(BEGIN)).hasMessageContaining("an import ended");
    assertThat(readDocument()).isEqualTo(Result.NONE);
  }

  @Test
  void abortDropsTheForeignKeyThatWouldKeepAParentRow() {
    List<StoreName> tables = List.of(StoreName.ofTable("parents"), StoreName.ofTable("children"));
    long token = runStep(new ImportStep.Begin(0, "export", tables, 0)).token();
    for (StoreName table : tables) {
      List<Column> columns = List.of(Column.of("id", ColumnType.INT64));
      cluster.changeSchema(
          new SchemaChange.CreateTable(
              new TableSchema(table.name(), List.of("id"), List.of(), columns)));
      Operation put = new Operation.RowPut(table.name(), Map.of("id", Value.of(1)), Map.of());
      String batchName = "0".repeat(32) + "/" + tables.indexOf(table);
      runStep(new ImportStep.WriteBatch(token, batchName, List.of(put)));
    }
    ImportStep addition =
        new ImportStep.AddIndex(
            token, new SchemaChange.AddIndex("children", "link", List.of("id"), false, "parents"));
    runStep(addition);
    assertThat(fetchIndexes("children").definitions())
        .extracting(TableIndexes.Index::phase)
        .containsExactly(TableIndexes.Phase.VALID);

    runStep(new ImportStep.Abort(token));

    waitForPhase(Phase.ABORTED);
    assertThatThrownBy(() -> runStep(addition)).hasMessageContaining("was aborted");
    assertThat(fetchIndexes("children").hasForeignKey()).isFalse();
    assertThat(fetchIndexes("parents").hasForeignKey()).isFalse();
  }

  private TableIndexes fetchIndexes(String table) {
    return waitFor(getGateway().node().cluster().getCatalog()).getTable(table).indexes();
  }

  private void assertClientWriteSurvives(
      Interceptor lag, Supplier<CompletableFuture<?>> lateWriter, Phase finalPhase) {
    Request write = createOneShot(createIdOn(COORDINATOR), 500, CLIENT_PUT);
    world.runFor(LAG_MS);
    call(write);
    waitFor(lateWriter.get());
    lag.release();

    waitForPhase(finalPhase);
    assertThat(call(write).error()).isNull();
    assertThat(readDocument()).isEqualTo(CLIENT_VALUE);
  }

  /** Holds the catalogs and the forwarded requests that are sent to {@link #laggingLeader}. */
  private Interceptor holdCatalogChanges() {
    return network.hold(
        Messages.matchReceiver(laggingLeader)
            .and(
                envelope ->
                    envelope.address() == CatalogPropagationTest.METADATA_COPY_ADDRESS
                        || envelope.address() == Endpoint.FIRST_GATEWAY_NODE_ADDRESS));
  }

  private String findLaggingBatchName() {
    ImportRecord record = fetchRecord();
    return IntStream.range(0, 100)
        .mapToObj(position -> "0".repeat(32) + "/" + position)
        .filter(
            name ->
                cluster
                    .config()
                    .createFoundingMap()
                    .locateId(record.formatBatchId(name, 0))
                    .equals(LAGGING_SHARD))
        .findFirst()
        .orElseThrow();
  }

  private void waitForPhase(Phase expected) {
    cluster.waitUntil("the import is " + expected, 10_000, () -> fetchRecord().phase() == expected);
  }

  private ImportRecord fetchRecord() {
    return waitFor(getGateway().node().cluster().getCatalog()).imports().listRecords().getLast();
  }

  private Result readDocument() {
    return commit(new Operation.DocumentGet(NAME, "k", "", false)).results().getFirst();
  }

  private ImportStep.Response runStep(ImportStep step) {
    return waitFor(startStep(getGateway(), step));
  }

  private static CompletableFuture<ImportStep.Response> startStep(Host host, ImportStep step) {
    return host.node().cluster().runImportStep(step);
  }
}
