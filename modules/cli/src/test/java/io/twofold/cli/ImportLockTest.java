package io.twofold.cli;

import static io.twofold.cli.ImportedOutcomeTest.createTable;
import static io.twofold.cli.ImportedOutcomeTest.exportCluster;
import static io.twofold.cli.ImportedOutcomeTest.exportInFormat3;
import static io.twofold.cli.ImportedOutcomeTest.getStatus;
import static io.twofold.cli.ImportedOutcomeTest.readAmount;
import static io.twofold.cli.ImportedOutcomeTest.readImportedAmounts;
import static io.twofold.cli.ImportedOutcomeTest.runImport;
import static io.twofold.cli.ImportedOutcomeTest.sendBatch;
import static io.twofold.cli.ImportedOutcomeTest.sendOutcomes;
import static io.twofold.cli.ImportedOutcomeTest.startCluster;
import static io.twofold.cli.ImportedOutcomeTest.submit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.cli.transfer.LegacyFileImport;
import io.twofold.client.Operations;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.StoreImport;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.process.Waiting;
import io.twofold.snapshot.cut.DriverRequest;
import io.twofold.snapshot.cut.OutcomeBatch;
import io.twofold.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** An export's import locks its tables and collections, and checks what they hold. */
@Timeout(120)
class ImportLockTest {
  private static final Map<String, Value> KEY = Map.of("id", Value.of(1));
  private static final Operation ADD =
      new Operation.RowAdd("stock", KEY, Map.of("amount", Value.of(1)));
  private static final Operation PUT_DOCUMENT = new Operation.DocumentPut("trips", "a", "1");

  @TempDir Path directory;
  private EmbeddedCluster source;
  private EmbeddedCluster target;
  private Path export;

  @BeforeEach
  void startClusters() throws IOException {
    source = startCluster(directory.resolve("source"));
    target = startCluster(directory.resolve("target"));
    createTable(source, "stock", "amount");
    changeSchema(source, new SchemaChange.CreateCollection("trips"));
    source.commit("setup", createPut(1), PUT_DOCUMENT);
    export = exportSource("first");
  }

  @AfterEach
  void stopClusters() throws IOException {
    source.close();
    target.close();
  }

  @Test
  void writeDuringAnImportIsRefusedAndAppliesAfterIt() {
    String handle = lockDocument();
    CompletableFuture<CommandRun> importRun = startImport(export, "--replace");

    Reply reply = target.submit("deposit", ADD).join();
    assertThat(reply.status()).isEqualTo(Status.RETRY);
    assertThat(reply.error().message()).contains("table stock", "import");
    String stepHandle = submit(target, new Request.Begin("step", 60_000, null)).handle();
    assertThat(submit(target, new Request.Commit(stepHandle, 1, List.of(ADD), 0)).status())
        .isEqualTo(Status.UNKNOWN);
    changeSchema(target, new SchemaChange.CreateCollection("other"));
    target.commit("unrelated", new Operation.DocumentPut("other", "a", "1"));
    // The import would overwrite this commit at once.
    assertThat(submit(target, new Request.Commit(handle, 0, List.of(), 0)).status())
        .isEqualTo(Status.RETRY);
    importRun.join().assertSuccess();

    assertThat(target.commit("deposit", ADD).duplicate()).isFalse();
    runImport(target, export, "--replace").assertSuccess();
    assertThat(readAmount(target)).isEqualTo(Value.of(6));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stoppedImportIsUnreadableUntilItHasFinished(boolean usesSnapshot) throws IOException {
    changeSchema(target, new SchemaChange.CreateCollection("other"));
    runImport(target, copyWithRepeatedDocument()).assertFailure("trips.jsonl, line 2");
    Operation getRow = new Operation.RowGet("stock", KEY, false);
    Operation getDocument = Operations.getDocument("trips", "a", "");

    for (Operation get : List.of(getRow, getDocument)) {
      Reply reply = readTarget(usesSnapshot, get);
      assertThat(reply.status()).isEqualTo(Status.RETRY);
      assertThat(reply.error().message()).contains("unfinished import");
    }
    assertThat(target.submit("read", getRow).join().status()).isEqualTo(Status.RETRY);
    assertThat(target.submit("setup", getRow).join().status()).isEqualTo(Status.UNKNOWN);
    assertThat(readTarget(usesSnapshot, Operations.getDocument("other", "a", "")).error()).isNull();

    runImport(target, export, "--replace").assertSuccess();
    assertThat(readTarget(usesSnapshot, getRow, getDocument).results())
        .isEqualTo(source.commit(null, getRow, getDocument).results());
  }

  @Test
  @ExpectedToFail(
      value = "the feed has each batch as a transaction",
      withExceptions = MultipleFailuresError.class)
  void feedShowsNoPartOfAnExportedTransaction() throws IOException {
    try (TwofoldClient client = TwofoldClient.connect(List.of(target.getGrpcAddress()))) {
      String cursor = client.getFeed().enable();
      runImport(target, copyWithRepeatedDocument()).assertFailure("trips.jsonl, line 2");

      List<Operation> writes = new ArrayList<>();
      for (FeedTransaction transaction : client.getFeed().read(cursor, 100).transactions()) {
        writes.addAll(transaction.operations());
      }

      assertSoftly(softly -> softly.assertThat(writes).isEmpty());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void exportOfAnUnfinishedImportShowsNoPartOfATransaction(boolean hasOutcomes) throws IOException {
    Path stopped = copyWithRepeatedDocument();
    if (!hasOutcomes) {
      Directories.deleteRecursively(stopped.resolve("outcomes"));
    }
    changeSchema(target, new SchemaChange.CreateCollection("other"));
    runImport(target, stopped).assertFailure("trips.jsonl, line 2");
    Path partial = exportCluster(target, directory.resolve("partial"));
    Operation getRow = new Operation.RowGet("stock", KEY, false);
    Operation getDocument = Operations.getDocument("trips", "a", "");
    try (EmbeddedCluster cluster = startCluster(directory.resolve("third"))) {
      for (int runIndex = 0; runIndex < 2; runIndex++) {
        runImport(cluster, partial).assertSuccess();

        assertThat(cluster.submit(null, getRow).join().status()).isEqualTo(Status.RETRY);
        assertThat(cluster.submit("deposit", ADD).join().status()).isEqualTo(Status.RETRY);
        cluster.commit(null, Operations.getDocument("other", "a", ""));
      }

      runImport(cluster, hasOutcomes ? export : copyWithoutOutcomes(), "--replace").assertSuccess();
      assertThat(cluster.commit(null, getRow, getDocument).results())
          .isEqualTo(source.commit(null, getRow, getDocument).results());

      runImport(cluster, partial).assertFailure("Nothing was imported");
      cluster.commit("deposit", ADD);
    }
  }

  @Test
  void laterExportEndsTheLockThatAnExportCarries() throws IOException {
    try (EmbeddedCluster cluster = startCluster(directory.resolve("stopped"))) {
      changeSchema(cluster, new SchemaChange.CreateCollection("other"));
      cluster.commit("own", new Operation.DocumentPut("other", "a", "1"));
      runImport(cluster, copyWithRepeatedDocument()).assertFailure("trips.jsonl, line 2");
      runImport(target, exportCluster(cluster, directory.resolve("partial"))).assertSuccess();
      runImport(target, export, "--replace").assertFailure("lacks id \"own\"");
      assertThat(target.submit("deposit", ADD).join().status()).isEqualTo(Status.RETRY);
      runImport(cluster, export, "--replace", "--run-id=intact").assertSuccess();

      runImport(target, exportCluster(cluster, directory.resolve("whole")), "--replace")
          .assertSuccess();
    }
    assertThat(readAmount(target)).isEqualTo(Value.of(5));
    assertThat(getStatus(target, "setup")).isEqualTo(Status.COMMITTED);
  }

  @Test
  void emptiedCopyEndsTheLockThatAnExportCarries() throws IOException {
    try (EmbeddedCluster cluster = startCluster(directory.resolve("stopped"))) {
      runImport(cluster, copyWithRepeatedDocument()).assertFailure("trips.jsonl, line 2");
      runImport(target, exportCluster(cluster, directory.resolve("partial"))).assertSuccess();
    }
    assertThat(target.submit("deposit", ADD).join().status()).isEqualTo(Status.RETRY);

    importEmptiedCopy();

    assertThat(readAmount(target)).isEqualTo(Value.of(5));
  }

  private Reply readTarget(boolean usesSnapshot, Operation... operations) {
    if (!usesSnapshot) {
      return target.submit(null, operations).join();
    }
    String handle = submit(target, new Request.OpenSnapshot(0)).handle();
    return submit(target, new Request.ReadSnapshot(handle, List.of(operations), 0));
  }

  @Test
  void unfinishedImportResumesAfterEachColumnChangeThatItAllows() {
    String handle = lockDocument();
    CompletableFuture<CommandRun> blockedRun = startImport(export);

    changeSchema(target, new SchemaChange.SetBounds("stock", "amount", Value.of(0), null));
    changeSchema(
        target,
        new SchemaChange.AddColumn("stock", Column.of("added", ColumnType.INT64).withNullable()));
    for (SchemaChange change :
        List.of(
            new SchemaChange.DropColumn("stock", "amount"),
            new SchemaChange.RenameColumn("stock", "amount", "count"))) {
      assertThatThrownBy(() -> changeSchema(target, change)).hasMessageContaining("import");
    }
    long version = getCatalogVersion();
    CompletableFuture<CommandRun> rerun = startImport(export);
    assertThat(
            Waiting.waitUntil(
                Duration.ofMinutes(1), () -> rerun.isDone() || getCatalogVersion() >= version + 2))
        .as("the rerun has locked the stores and begun to write")
        .isTrue();
    submit(target, new Request.Rollback(handle));

    // The run that finishes first interrupts the other one.
    assertThat(List.of(blockedRun.join(), rerun.join()))
        .anyMatch(run -> run.exitStatus() == 0)
        .allMatch(run -> run.exitStatus() == 0 || run.errorOutput().contains("another import"));
    assertThat(getStatus(target, "setup")).isEqualTo(Status.COMMITTED);
    target.commit("deposit", ADD);
  }

  @Test
  void resumedImportOfAnEarlierReleaseAlsoTakesTheLock() throws IOException {
    Directories.deleteRecursively(export.resolve("outcomes"));
    // Earlier releases gave an export's file the batch ids of a single file.
    createTable(target, "stock", "amount");
    runImport(target, export.resolve("tables/stock.jsonl"), "--table", "stock", "--replace")
        .assertSuccess();
    target.commit("deposit", ADD);
    String handle = lockDocument();
    long version = getCatalogVersion();

    CompletableFuture<CommandRun> importRun = startImport(export, "--replace");

    assertThat(Waiting.waitUntil(Duration.ofSeconds(50), () -> getCatalogVersion() > version))
        .isTrue();
    assertThat(target.submit("second-deposit", ADD).join().status()).isEqualTo(Status.RETRY);
    submit(target, new Request.Rollback(handle));
    importRun.join().assertSuccess();
    runImport(target, export, "--replace").assertSuccess();
    assertThat(readAmount(target)).isEqualTo(Value.of(6));
  }

  @Test
  void refusedImportWritesNothingAndLeavesNoLock() {
    changeSchema(target, new SchemaChange.CreateCollection("trips"));
    target.commit("own", PUT_DOCUMENT);

    runImport(target, export).assertFailure("--replace");

    assertThat(getStatus(target, "setup")).isEqualTo(Status.UNDECIDED);
    assertThat(target.getService().getCatalog().join().tables()).isEmpty();
    target.commit("later", PUT_DOCUMENT);
  }

  @Test
  void failedImportHoldsItsLockUntilAnotherTakesOverAndIsThenCheckedAgain() throws IOException {
    Directories.deleteRecursively(export.resolve("outcomes"));
    Path documents = export.resolve("collections/trips.jsonl");
    Files.writeString(documents, Files.readString(documents).repeat(2));
    runImport(target, export).assertFailure("trips.jsonl, line 2");
    assertThat(target.submit("deposit", ADD).join().status()).isEqualTo(Status.RETRY);

    Path intact = exportSource("intact");
    runImport(target, intact).assertFailure("unfinished import", "--replace");
    runImport(target, intact, "--replace").assertSuccess();

    runImport(target, export).assertFailure("Nothing was imported");
    target.commit("deposit", ADD);
    assertThat(target.submit("twofold-import/1/late-batch", createPut(1)).join().status())
        .isEqualTo(Status.RETRY);
  }

  @Test
  void laterExportWhoseDeleteHasExpiredHereIsRefused() {
    long idTimeMs = System.currentTimeMillis() - Duration.ofDays(2).toMillis();
    source.commit("delete@" + idTimeMs, new Operation.RowDelete("stock", KEY));
    runImport(target, export).assertSuccess();
    try (TwofoldClient client = TwofoldClient.connect(List.of(target.getGrpcAddress()))) {
      sendBatch(client, new OutcomeBatch(null, idTimeMs + 1, List.of()));
    }

    runImport(target, exportSource("second"), "--replace").assertFailure("--keep-extra-keys");
  }

  @Test
  void laterExportThatSharesNoKeyWithADataOnlyImportIsRefused() throws IOException {
    Directories.deleteRecursively(export.resolve("outcomes"));
    runImport(target, export).assertSuccess();
    source.commit(
        "move",
        new Operation.RowDelete("stock", KEY),
        new Operation.DocumentDelete("trips", "a"),
        createPut(2));
    Path second = exportSource("second");

    runImport(target, second).assertFailure("--keep-extra-keys");
    runImport(target, second, "--keep-extra-keys").assertSuccess();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void earlierExportDoesNotUndoTheUpdatesOfALaterOne(boolean hasBackupTime) throws IOException {
    Path earlier = hasBackupTime ? export : exportInFormat3(source, directory.resolve("legacy"));
    source.commit("deposit", ADD);
    Path later = exportSource("second");
    runImport(target, later).assertSuccess();

    runImport(target, earlier, "--replace").assertFailure("later export");

    assertThat(readAmount(target)).isEqualTo(Value.of(6));
    runImport(target, later, "--replace", "--run-id", "again").assertSuccess();
    runImport(target, exportSource("unchanged"), "--replace").assertSuccess();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void earlierExportWithAnIdenticalFileIsRefusedAfterALegacyImport(boolean replaces)
      throws IOException {
    Path earlier = exportInFormat3(source, directory.resolve("earlier"));
    source.commit("deposit", ADD);
    Path later = exportInFormat3(source, directory.resolve("later"));
    importWithLegacyBatchIds(later, "--replace=" + replaces);

    runImport(target, earlier).assertFailure("Nothing was imported");
    target.commit("own", ADD);
    runImport(target, earlier, "--replace").assertFailure("later export");
    runImport(target, later, "--replace=" + replaces).assertSuccess();

    assertThat(readAmount(target)).isEqualTo(Value.of(7));
  }

  @Test
  void legacyImportCanBeReloadedUnderANewRunId() throws IOException {
    Path legacy = exportInFormat3(source, directory.resolve("legacy"));
    importWithLegacyBatchIds(legacy, "--replace=false");
    target.commit("own", ADD);

    runImport(target, legacy, "--replace", "--run-id", "second").assertSuccess();

    assertThat(readAmount(target)).isEqualTo(Value.of(5));
  }

  @Test
  void legacyImportResumesOnlyIfTheKeysOfItsRemainingBatchesAreAbsent() throws IOException {
    source.commit(
        "fill",
        IntStream.rangeClosed(2, 251).mapToObj(id -> createPut(id)).toArray(Operation[]::new));
    Path data = exportWithoutOutcomes("large");
    createTable(target, "stock", "amount");
    target.commit("obstacle", createPut(251));
    runImport(target, data.resolve("tables/stock.jsonl"), "--table", "stock")
        .assertFailure("line 251");

    runImport(target, data).assertFailure("id=251", "Nothing was imported");

    target.commit("own", ADD, new Operation.RowDelete("stock", Map.of("id", Value.of(251))));
    runImport(target, data).assertSuccess();
    assertThat(readAmount(target)).isEqualTo(Value.of(6));
  }

  @Test
  void rerunAfterAnotherRunIdOverwritesNoCommit() {
    List<String> runIds = List.of("", "second", "third");
    for (String runId : runIds) {
      runImport(target, export, "--replace", "--run-id", runId).assertSuccess();
      target.commit("deposit-" + runId, ADD);
      assertThat(readAmount(target)).isEqualTo(Value.of(6));
    }

    for (String runId : runIds) {
      runImport(target, export, "--replace", "--run-id", runId).assertSuccess();
      assertThat(readAmount(target)).as("run id '%s'", runId).isEqualTo(Value.of(6));
    }
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void outcomesAreAddedToTheirDataWithoutOverwritingACommit(boolean isLegacy, boolean replaces)
      throws IOException {
    String option = "--replace=" + replaces;
    Path data = copyWithoutOutcomes();
    if (isLegacy) {
      importWithLegacyBatchIds(data, option);
    } else {
      runImport(target, data, option).assertSuccess();
    }
    target.commit("deposit", ADD, createPut(2));
    runImport(target, export, option).assertFailure("--keep-extra-keys");
    target.commit("cleanup", new Operation.RowDelete("stock", Map.of("id", Value.of(2))));

    for (Path input : List.of(export, data, export)) {
      runImport(target, input, option).assertSuccess();
      assertThat(readAmount(target)).isEqualTo(Value.of(6));
      assertThat(getStatus(target, "setup")).isEqualTo(Status.COMMITTED);
    }
    target.commit("later", ADD, PUT_DOCUMENT);
  }

  @Test
  void dropEndsTheLockOfAStoreThatTheImportHadNotCreated() {
    long version = getCatalogVersion();
    StoreImport locked = StoreImport.NONE.withCheckVersion(version + 1);
    DriverRequest request =
        new DriverRequest.SetImports(
            version, Map.of("table stock", locked, "collection trips", locked));
    try (TwofoldClient client = TwofoldClient.connect(List.of(target.getGrpcAddress()))) {
      client.await(client.exchangeBackupMessage(request.toBytes()));
    }

    changeSchema(target, new SchemaChange.DropTable("stock"));
    changeSchema(target, new SchemaChange.DropCollection("trips"));

    assertThatThrownBy(() -> changeSchema(target, new SchemaChange.DropTable("stock")))
        .hasMessageContaining("unknown table");
    createStores();
    target.commit("own", createPut(1), PUT_DOCUMENT);
  }

  @Test
  void emptiedCopyDoesNotChangeWhichExportIsTheLatest() throws IOException {
    source.commit("deposit", ADD);
    Path later = exportSource("second");
    runImport(target, later).assertSuccess();
    importEmptiedCopy();
    target.commit("own", ADD);

    runImport(target, export, "--replace").assertFailure("later export");
    runImport(target, later).assertSuccess();
    runImport(target, later, "--replace").assertFailure("--run-id");
    assertThat(readAmount(target)).isEqualTo(Value.of(7));

    runImport(target, later, "--replace", "--run-id", "second").assertSuccess();
    assertThat(readAmount(target)).isEqualTo(Value.of(6));
  }

  @Test
  void keyWithAnExtendedYearIsComparedWithTheExport() {
    List<Column> columns = List.of(Column.of("time", ColumnType.TIMESTAMP));
    changeSchema(
        source,
        new SchemaChange.CreateTable(
            new TableSchema("events", List.of("time"), List.of(), columns)));
    Value time = Value.of("+12345-01-01T00:00:00Z[extended-year]");
    source.commit("event", new Operation.RowPut("events", Map.of("time", time), Map.of()));
    Path second = exportSource("second");

    runImport(source, second, "--replace").assertSuccess();
    runImport(source, second).assertFailure("+12345", "already exists");
  }

  @Test
  void rerunAfterAnUnrelatedExportOverwritesNoCommit() throws IOException {
    Path unrelated = exportUnrelatedCluster();
    Path later = exportSource("second");
    runImport(target, later, "--replace", "--keep-extra-keys").assertSuccess();
    runImport(target, unrelated, "--replace", "--keep-extra-keys").assertSuccess();
    target.commit("own", ADD, new Operation.DocumentPut("trips", "a", "2"));

    CommandRun run = runImport(target, later, "--replace", "--keep-extra-keys");

    assertThat(readAmount(target)).isEqualTo(Value.of(6));
    run.assertSuccess();
  }

  @Test
  void earlierExportDoesNotUndoALaterOneAfterLegacyImportsOfBoth() throws IOException {
    Path earlier = exportInFormat3(source, directory.resolve("earlier"));
    source.commit("deposit", ADD);
    Path later = exportInFormat3(source, directory.resolve("later"));
    importWithLegacyBatchIds(earlier, "--replace=false");
    importWithLegacyBatchIds(later, "--replace=true");
    assertThat(readAmount(target)).isEqualTo(Value.of(6));

    CommandRun run = runImport(target, earlier, "--replace");

    assertThat(readAmount(target)).isEqualTo(Value.of(6));
    run.assertFailure("later export");
  }

  @Test
  void earlierExportDoesNotUndoALaterOneAfterAnOlderUnrelatedExport() throws IOException {
    Path unrelated = exportUnrelatedCluster();
    // A store that the unrelated export lacks would keep the backup time of the later export.
    changeSchema(source, new SchemaChange.DropCollection("trips"));
    Path earlier = exportSource("earlier");
    source.commit("deposit", ADD);
    runImport(target, exportSource("later")).assertSuccess();
    runImport(target, earlier, "--replace", "--keep-extra-keys").assertFailure("later export");
    runImport(target, unrelated, "--keep-extra-keys").assertSuccess();

    CommandRun run = runImport(target, earlier, "--replace", "--keep-extra-keys");

    assertThat(readAmount(target)).isEqualTo(Value.of(6));
    run.assertFailure("later export");
  }

  @Test
  void laterExportIsImportedAfterANewerUnrelatedExport() throws IOException {
    source.commit("deposit", ADD);
    Path later = exportSource("later");
    runImport(target, export).assertSuccess();
    runImport(target, exportUnrelatedCluster(), "--keep-extra-keys").assertSuccess();

    runImport(target, later, "--replace", "--keep-extra-keys").assertSuccess();

    assertThat(readAmount(target)).isEqualTo(Value.of(6));
  }

  @Test
  void stoppedMergeThatIsRefusedFinishesAfterTheImportOfItsFiles() throws IOException {
    runImport(target, exportUnrelatedCluster()).assertSuccess();
    Path documents = export.resolve("collections/trips.jsonl");
    Files.writeString(documents, Files.readString(documents).repeat(2));
    Path counts = export.resolve("outcomes/line-counts.txt");
    Files.writeString(counts, Files.readString(counts).replace("1 collections", "2 collections"));
    runImport(target, export, "--keep-extra-keys").assertFailure("trips.jsonl, line 2");
    runImport(target, export, "--replace", "--keep-extra-keys").assertFailure("unrelated");

    importEmptiedCopy();
    runImport(
            target,
            export.resolve("tables/stock.jsonl"),
            "--table=stock",
            "--replace",
            "--run-id=2")
        .assertSuccess();
    runImport(target, documents, "--collection=trips", "--replace", "--run-id=2").assertSuccess();
    runImport(target, export, "--replace", "--keep-extra-keys", "--run-id=2").assertSuccess();

    assertThat(getStatus(target, "setup")).isEqualTo(Status.COMMITTED);
    target.commit("own", ADD, PUT_DOCUMENT);
  }

  @Test
  void rerunsOfTwoLegacyImportsWriteNothing() throws IOException {
    Path earlier = exportInFormat3(source, directory.resolve("earlier"));
    source.commit("deposit", ADD);
    Path later = exportInFormat3(source, directory.resolve("later"));
    importWithLegacyBatchIds(earlier, "--replace");
    importWithLegacyBatchIds(later, "--replace");
    target.commit("own", ADD);

    for (Path input : List.of(earlier, later)) {
      runImport(target, input, "--replace").assertSuccess();
      assertThat(readAmount(target)).isEqualTo(Value.of(7));
    }
  }

  @Test
  void earlierBackupThatIsExportedAgainDoesNotUndoALegacyImport() throws IOException {
    source.commit("deposit", ADD);
    importWithLegacyBatchIds(
        exportInFormat3(source, directory.resolve("later")), "--replace=false");

    for (Path input : List.of(export, copyWithoutOutcomes())) {
      CommandRun run = runImport(target, input, "--replace", "--keep-extra-keys", "--run-id", "2");
      assertThat(readAmount(target)).isEqualTo(Value.of(6));
      run.assertFailure("Nothing was imported");
    }
  }

  @Test
  void legacyBatchesThatAnotherImportOverwroteDoNotCountAsWritten() throws IOException {
    importWithLegacyBatchIds(copyWithoutOutcomes(), "--replace");
    source.commit("deposit", ADD);
    Path second = exportWithoutOutcomes("second");
    importWithLegacyBatchIds(second, "--replace");
    source.commit("refund", createPut(1));
    Path third = exportSource("third");

    CommandRun run = runImport(target, third, "--replace");

    assertThat(getStatus(target, "refund")).isEqualTo(Status.UNDECIDED);
    run.assertFailure("--run-id");
    runImport(target, third, "--replace", "--run-id", "second").assertSuccess();
    assertThat(readAmount(target)).isEqualTo(Value.of(5));
  }

  @Test
  void earlierExportDoesNotUndoTheCommitsOfItsOwnCluster() {
    source.commit("deposit", ADD);

    CommandRun run = runImport(source, export, "--replace");

    assertThat(readAmount(source)).isEqualTo(Value.of(6));
    run.assertFailure("id=1", "--run-id");
  }

  @Test
  void earlierExportDoesNotUndoTheDeletesOfALaterOne() {
    source.commit(
        "delete",
        new Operation.RowDelete("stock", KEY),
        new Operation.DocumentDelete("trips", "a"));
    runImport(target, exportSource("later")).assertSuccess();

    runImport(target, export).assertFailure("later export");
  }

  @Test
  void usedRunIdOverwritesNoCommit() throws IOException {
    runImport(target, export, "--run-id=migration").assertSuccess();
    target.commit("own", ADD);

    runImport(target, export, "--replace", "--run-id=migration");

    assertSoftly(softly -> softly.assertThat(readAmount(target)).isEqualTo(Value.of(6)));
  }

  @Test
  void runIdOfALegacyImportIsNotNew() throws IOException {
    importWithLegacyBatchIds(export, "--run-id=migration");
    target.commit("own", ADD);

    CommandRun run = runImport(target, export, "--replace", "--run-id=migration");

    assertThat(readAmount(target)).isEqualTo(Value.of(6));
    run.assertFailure("id=1", "--run-id");
    runImport(target, export, "--replace", "--run-id=migration", "--run-id-unused")
        .assertFailure("id=1", "--run-id");
    runImport(target, export, "--replace", "--run-id=reset", "--run-id-unused").assertSuccess();
    assertThat(readAmount(target)).isEqualTo(Value.of(5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void runIdOfALegacyImportOfOtherFilesIsNotNew(boolean repeatsFiles) throws IOException {
    importWithLegacyBatchIds(export, "--run-id=migration");
    if (repeatsFiles) {
      runImport(target, export.resolve("tables/stock.jsonl"), "--table=stock", "--run-id=migration")
          .assertSuccess();
      runImport(
              target,
              export.resolve("collections/trips.jsonl"),
              "--collection=trips",
              "--run-id=migration")
          .assertSuccess();
    }
    target.commit("own", ADD);
    importAmount(source, 9);
    Path file = Files.writeString(directory.resolve("trips.jsonl"), "{\"key\":\"a\",\"value\":2}");
    runImport(source, file, "--collection=trips", "--replace").assertSuccess();
    Path second = exportSource("second");

    CommandRun run = runImport(target, second, "--replace", "--run-id=migration");

    assertThat(readAmount(target)).isEqualTo(Value.of(6));
    run.assertFailure("--run-id-unused");
    runImport(target, second, "--replace", "--run-id=reset", "--run-id-unused").assertSuccess();
    assertThat(readAmount(target)).isEqualTo(Value.of(9));
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void usedRunIdIsNotNewForASecondExportOfTheSameCommits(boolean replaces, boolean isSuperseded) {
    runImport(target, export, "--replace=" + replaces, "--run-id=migration").assertSuccess();
    if (isSuperseded) {
      runImport(target, export, "--replace", "--run-id=other").assertSuccess();
    }
    target.commit("own", ADD);
    Path second = exportSource("second");

    CommandRun run = runImport(target, second, "--replace", "--run-id=migration");

    assertThat(readAmount(target)).isEqualTo(Value.of(6));
    run.assertFailure("id=1", "--run-id");
    runImport(target, second, "--replace", "--run-id=reset").assertSuccess();
    assertThat(readAmount(target)).isEqualTo(Value.of(5));
  }

  @Test
  void exportWithoutCommitsDoesNotUndoTheDeletesOfALaterOne() throws IOException {
    Path earlier;
    try (EmbeddedCluster cluster = startCluster(directory.resolve("loaded"))) {
      runImport(cluster, copyWithoutOutcomes()).assertSuccess();
      earlier = exportCluster(cluster, directory.resolve("earlier"));
      cluster.commit(
          "delete",
          new Operation.RowDelete("stock", KEY),
          new Operation.DocumentDelete("trips", "a"));
      runImport(target, exportCluster(cluster, directory.resolve("later"))).assertSuccess();
    }

    runImport(target, earlier);

    Reply read = target.submit(null, new Operation.RowGet("stock", KEY, false)).join();
    assertSoftly(
        softly -> softly.assertThat(read.results().getFirst()).isNotInstanceOf(Result.Row.class));
  }

  @Test
  void earlierExportDoesNotUndoAFileImportOfALaterOne() throws IOException {
    importAmount(source, 6);
    runImport(target, exportSource("later")).assertSuccess();

    runImport(target, export, "--replace");

    assertSoftly(softly -> softly.assertThat(readAmount(target)).isEqualTo(Value.of(6)));
  }

  @Test
  void newExportWhoseFilesWereAllImportedIsWrittenOrRefused() throws IOException {
    importWithLegacyBatchIds(copyWithoutOutcomes(), "--replace");
    source.commit("deposit", ADD, new Operation.DocumentPut("trips", "a", "2"));
    Path second = exportWithoutOutcomes("second");
    importWithLegacyBatchIds(second, "--replace");
    source.commit("refund", createPut(1));
    Path third = exportWithoutOutcomes("third");

    Value expected = Value.of(runImport(target, third, "--replace").exitStatus() == 0 ? 5 : 6);

    assertSoftly(softly -> softly.assertThat(readAmount(target)).isEqualTo(expected));
  }

  @Test
  void newExportWhoseFilesWereImportedInReverseOrderIsRefused() throws IOException {
    importWithLegacyBatchIds(copyWithoutOutcomes(), "--replace");
    source.commit("deposit", ADD, new Operation.DocumentPut("trips", "a", "2"));
    importWithLegacyBatchIds(exportWithoutOutcomes("second"), "--replace");
    source.commit("revert", PUT_DOCUMENT);

    runImport(target, exportWithoutOutcomes("third"), "--replace").assertFailure("--run-id");
  }

  @Test
  void rerunOfALegacyImportSucceedsAfterAFileImport() throws IOException {
    Path data = copyWithoutOutcomes();
    importWithLegacyBatchIds(data, "--replace");
    importAmount(target, 6);

    runImport(target, data, "--replace").assertSuccess();

    assertThat(readAmount(target)).isEqualTo(Value.of(6));
  }

  @Test
  void earlierExportDoesNotUndoAFileImportOfItsOwnCluster() throws IOException {
    importAmount(source, 6);

    runImport(source, export, "--replace").assertFailure("id=1", "--run-id");

    assertThat(readAmount(source)).isEqualTo(Value.of(6));
    runImport(source, export, "--replace", "--run-id=reset").assertSuccess();
    assertThat(readAmount(source)).isEqualTo(Value.of(5));
  }

  @Test
  void earlierExportDoesNotUndoAFileImportOfALegacyImport() throws IOException {
    Path earlier = exportInFormat3(source, directory.resolve("earlier"));
    importAmount(source, 6);
    importWithLegacyBatchIds(exportInFormat3(source, directory.resolve("later")), "--replace");

    runImport(target, earlier, "--replace").assertFailure("--run-id");

    assertThat(readAmount(target)).isEqualTo(Value.of(6));
  }

  @Test
  void runIdOfTheLatestImportIsNotNew() throws IOException {
    importAmount(source, 6);
    runImport(target, exportSource("later"), "--run-id=migration").assertSuccess();

    runImport(target, export, "--replace", "--run-id=migration").assertFailure("--run-id");

    assertThat(readAmount(target)).isEqualTo(Value.of(6));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reloadDoesNotUndoACommitBelowTheWatermarkOfTheExport(boolean isPending) throws IOException {
    long idTimeMs = System.currentTimeMillis() - Duration.ofDays(2).toMillis();
    if (isPending) {
      runImport(target, copyWithRepeatedDocument()).assertFailure("trips.jsonl, line 2");
      importEmptiedCopy();
    } else {
      runImport(target, export).assertSuccess();
    }
    target.commit("own@" + idTimeMs, ADD);
    try (TwofoldClient client = TwofoldClient.connect(List.of(source.getGrpcAddress()))) {
      sendBatch(client, new OutcomeBatch(null, idTimeMs + 1, List.of()));
    }

    runImport(target, exportSource("unchanged"), "--replace").assertFailure("--run-id");

    assertThat(readAmount(target)).isEqualTo(Value.of(6));
  }

  @Test
  void exportDoesNotUndoAnotherClustersImportedCommitBelowItsWatermark() throws IOException {
    long idTimeMs = System.currentTimeMillis() - Duration.ofDays(2).toMillis();
    try (EmbeddedCluster cluster = startCluster(directory.resolve("other-source"))) {
      createTable(cluster, "stock", "amount");
      cluster.commit("other@" + idTimeMs, createPut(1), ADD);
      runImport(target, exportCluster(cluster, directory.resolve("other"))).assertSuccess();
    }
    try (TwofoldClient client = TwofoldClient.connect(List.of(source.getGrpcAddress()))) {
      sendBatch(client, new OutcomeBatch(null, idTimeMs + 1, List.of()));
    }
    runImport(target, export, "--replace").assertFailure("other@", "--keep-extra-keys");
    Path second = exportSource("second");

    CommandRun run = runImport(target, second, "--replace");

    assertThat(readAmount(target)).isEqualTo(Value.of(6));
    run.assertFailure("other@", "--keep-extra-keys");
  }

  @Test
  void laterExportWhoseOwnCommitHasExpiredIsImportedAndReloadedWithKeepExtraKeys()
      throws IOException {
    long idTimeMs = System.currentTimeMillis() - Duration.ofDays(2).toMillis();
    source.commit("old@" + idTimeMs, ADD);
    runImport(target, exportSource("second")).assertSuccess();
    source.commit("new", ADD);
    Path later = exportWithWatermark(idTimeMs + 1);

    runImport(target, later, "--replace").assertFailure("old@", "--keep-extra-keys");
    runImport(target, later, "--replace", "--keep-extra-keys").assertSuccess();

    assertThat(readAmount(target)).isEqualTo(Value.of(7));
    target.commit("own", ADD);
    runImport(target, later, "--replace", "--keep-extra-keys", "--run-id=reset").assertSuccess();
    assertThat(readAmount(target)).isEqualTo(Value.of(7));
  }

  @Test
  void laterExportMayLackACommitThatHasExpiredInBothClusters() throws IOException {
    long idTimeMs = System.currentTimeMillis() - Duration.ofDays(30).toMillis();
    String id = "old@" + idTimeMs;
    source.commit(id, ADD);
    runImport(target, exportSource("second")).assertSuccess();
    source.commit("new", ADD);
    CommandRun.run("cluster", "set", "outcome_retention=1d", "--connect", target.getGrpcAddress())
        .assertSuccess();
    assertThat(
            Waiting.waitUntil(Duration.ofMinutes(1), () -> getStatus(target, id) == Status.EXPIRED))
        .isTrue();

    runImport(target, exportWithWatermark(idTimeMs + 1), "--replace").assertSuccess();

    assertThat(readAmount(target)).isEqualTo(Value.of(7));
  }

  @Test
  void runIdOfAnExportWhoseFilesWereImportedAloneIsNotNew() throws IOException {
    importAmount(source, 9);
    Path file = Files.writeString(directory.resolve("trips.jsonl"), "{\"key\":\"a\",\"value\":2}");
    runImport(source, file, "--collection=trips", "--replace").assertSuccess();
    Path later = exportSource("second");
    Path header = later.resolve("outcomes/source.json");
    Files.writeString(
        header, Files.readString(header).replace("\"format_version\":4", "\"format_version\":3"));
    runImport(target, later).assertSuccess();
    String runId = "--run-id=recovery";
    runImport(target, later.resolve("tables/stock.jsonl"), "--table=stock", "--replace", runId)
        .assertSuccess();
    runImport(
            target,
            later.resolve("collections/trips.jsonl"),
            "--collection=trips",
            "--replace",
            runId)
        .assertSuccess();
    runImport(target, later, "--replace", runId).assertSuccess();
    target.commit("own", ADD);

    CommandRun run = runImport(target, export, "--replace", runId);

    assertThat(readAmount(target)).isEqualTo(Value.of(10));
    run.assertFailure("--run-id");
    runImport(target, later, "--replace", runId).assertSuccess();
    assertThat(readAmount(target)).isEqualTo(Value.of(10));
    runImport(target, export, "--replace", "--run-id=reset").assertSuccess();
    assertThat(readAmount(target)).isEqualTo(Value.of(5));
  }

  @Test
  void idWithTheTextOfAnErrorDoesNotPassTheLock() throws IOException {
    runImport(target, copyWithRepeatedDocument()).assertFailure("trips.jsonl, line 2");
    String id = submit(target, new Request.GetOutcome("setup")).error().message();

    assertThat(target.submit(id, ADD).join().status()).isEqualTo(Status.RETRY);
  }

  @Test
  void reservedIdOfAClientDoesNotPassTheLock() throws IOException {
    runImport(target, copyWithRepeatedDocument()).assertFailure("trips.jsonl, line 2");
    String batchIdPrefix =
        target.getService().getCatalog().join().getImport("table stock").getBatchIdPrefix();
    try (TwofoldClient client =
        TwofoldClient.builder(List.of(target.getGrpcAddress())).resend(false).connect()) {
      Operation getRow = new Operation.RowGet("stock", KEY, false);

      Reply read = client.call(new Request.OneShot(StoreImport.INTERNAL_READ_ID, List.of(getRow)));
      Reply write = client.call(new Request.OneShot(batchIdPrefix + "deposit", List.of(ADD)));

      assertThat(List.of(read.status(), write.status())).containsOnly(Status.RETRY);
      assertThat(List.of(read, write))
          .allMatch(reply -> reply.error().message().contains("unfinished import"));
    }
  }

  @Test
  void replaceTakesOverAStoppedImportOfTheSameExportWithoutCommits() throws IOException {
    Path intact;
    try (EmbeddedCluster cluster = startCluster(directory.resolve("loaded"))) {
      runImport(cluster, copyWithoutOutcomes()).assertSuccess();
      intact = exportCluster(cluster, directory.resolve("second"));
    }
    export = intact;
    Path stopped = copyWithRepeatedDocument();
    runImport(target, stopped).assertFailure("trips.jsonl, line 2");
    // Other data files may be those of an earlier export.
    runImport(target, intact, "--replace").assertFailure("--run-id");

    runImport(target, stopped, "--replace").assertSuccess();

    target.commit("own", ADD, PUT_DOCUMENT);
    runImport(target, stopped, "--replace").assertSuccess();
    assertThat(readAmount(target)).isEqualTo(Value.of(6));
  }

  @Test
  void exportWithoutCommitsFillsEmptyStoresOfAClusterWithCommits() throws IOException {
    createStores();
    changeSchema(target, new SchemaChange.CreateCollection("other"));
    target.commit("own", new Operation.DocumentPut("other", "a", "1"));
    try (EmbeddedCluster cluster = startCluster(directory.resolve("loaded"))) {
      runImport(cluster, copyWithoutOutcomes()).assertSuccess();

      runImport(target, exportCluster(cluster, directory.resolve("second"))).assertSuccess();
    }
    assertThat(readAmount(target)).isEqualTo(Value.of(5));
  }

  @Test
  void reloadOfEqualRecordsNeedsNoRunId() {
    List<Column> columns = new ArrayList<>(List.of(Column.of("id", ColumnType.INT64)));
    Map<String, Value> values = new HashMap<>();
    Map.of(
            ColumnType.TIMESTAMP, Value.of("2026-01-02T03:04:05.678Z"),
            ColumnType.DATE, Value.of("2026-01-02"),
            ColumnType.UUID, Value.of("123e4567-e89b-12d3-a456-426614174000"),
            ColumnType.BYTES, Value.of(new byte[] {1, -1}),
            ColumnType.FLOAT64, Value.of(2.0),
            ColumnType.STRING, Value.of("\"é\n"))
        .forEach(
            (type, value) -> {
              columns.add(Column.of("c" + type.ordinal(), type).withNullable());
              values.put("c" + type.ordinal(), value);
            });
    changeSchema(
        source,
        new SchemaChange.CreateTable(new TableSchema("typed", List.of("id"), List.of(), columns)));
    source.commit(
        "typed",
        new Operation.RowPut("typed", KEY, values),
        new Operation.RowPut("typed", Map.of("id", Value.of(2)), Map.of()),
        new Operation.DocumentPut("trips", "b", "{ \"a\": [1.50, \"\\u00e9\"] }"));
    runImport(target, exportSource("second")).assertSuccess();
    changeSchema(
        target,
        new SchemaChange.AddColumn("stock", Column.of("added", ColumnType.INT64).withNullable()));
    changeSchema(target, new SchemaChange.CreateCollection("other"));
    target.commit("own", new Operation.DocumentPut("other", "a", "1"));

    runImport(target, exportSource("unchanged"), "--replace").assertSuccess();
  }

  private void importAmount(EmbeddedCluster cluster, int amount) throws IOException {
    Path file =
        Files.writeString(directory.resolve("stock.jsonl"), "{\"id\":1,\"amount\":" + amount + "}");
    runImport(cluster, file, "--table=stock", "--replace").assertSuccess();
  }

  /** Exports {@link #source} as if its ids below {@code watermarkMs} had expired. */
  private Path exportWithWatermark(long watermarkMs) throws IOException {
    Path result = exportSource("expired");
    Path header = result.resolve("outcomes/source.json");
    String field = "\"expired_before_ms\":";
    Files.writeString(
        header, Files.readString(header).replaceFirst(field + "-?[0-9]+", field + watermarkMs));
    return result;
  }

  private Path exportWithoutOutcomes(String name) throws IOException {
    Path data = exportSource(name);
    Directories.deleteRecursively(data.resolve("outcomes"));
    return data;
  }

  /** Without {@code --replace}, its import stops after the table and before the collection. */
  private Path copyWithRepeatedDocument() throws IOException {
    Path copy = directory.resolve("repeated");
    Directories.copyRecursively(export, copy);
    Path documents = copy.resolve("collections/trips.jsonl");
    Files.writeString(documents, Files.readString(documents).repeat(2));
    Path counts = copy.resolve("outcomes/line-counts.txt");
    Files.writeString(counts, Files.readString(counts).replace("1 collections", "2 collections"));
    return copy;
  }

  /** Exports a cluster that has only {@code stock}, and no key or commit of {@link #source}. */
  private Path exportUnrelatedCluster() throws IOException {
    try (EmbeddedCluster cluster = startCluster(directory.resolve("unrelated-source"))) {
      createTable(cluster, "stock", "amount");
      cluster.commit("unrelated", createPut(2));
      return exportCluster(cluster, directory.resolve("unrelated"));
    }
  }

  /** Imports as earlier releases did, which gave an export's file the ids of a single file. */
  private void importWithLegacyBatchIds(Path input, String option) throws IOException {
    if (target.getService().getCatalog().join().tables().isEmpty()) {
      createStores();
    }
    try (TwofoldClient client = TwofoldClient.connect(List.of(target.getGrpcAddress()))) {
      LegacyFileImport.importFiles(client, input, option);
      if (Files.exists(input.resolve("outcomes"))) {
        sendOutcomes(client, input.resolveSibling("backup"));
      }
    }
  }

  private void importEmptiedCopy() throws IOException {
    Path emptied = copyWithoutOutcomes();
    Files.writeString(emptied.resolve("tables/stock.jsonl"), "");
    Files.writeString(emptied.resolve("collections/trips.jsonl"), "");
    runImport(target, emptied, "--replace", "--keep-extra-keys").assertSuccess();
  }

  private void createStores() {
    createTable(target, "stock", "amount");
    changeSchema(target, new SchemaChange.CreateCollection("trips"));
  }

  private Path copyWithoutOutcomes() throws IOException {
    Path copy = directory.resolve("copy");
    Directories.copyRecursively(export, copy);
    Directories.deleteRecursively(copy.resolve("outcomes"));
    return copy;
  }

  /** Returns the handle of a transaction that blocks the import after its table. */
  private String lockDocument() {
    changeSchema(target, new SchemaChange.CreateCollection("trips"));
    String handle = submit(target, new Request.Begin("holder", 60_000, null)).handle();
    assertThat(submit(target, new Request.Execute(handle, 1, List.of(PUT_DOCUMENT), 0)).error())
        .isNull();
    return handle;
  }

  /** Returns once the target has the export's row. */
  private CompletableFuture<CommandRun> startImport(Object... arguments) {
    CompletableFuture<CommandRun> run =
        CompletableFuture.supplyAsync(
            () -> runImport(target, arguments), Thread.ofPlatform().daemon()::start);
    assertThat(
            Waiting.waitUntil(
                Duration.ofMinutes(1),
                () ->
                    target.getService().getCatalog().join().tables().containsKey("stock")
                        && !readImportedAmounts(target).isEmpty()))
        .isTrue();
    return run;
  }

  private long getCatalogVersion() {
    return target.getService().getCatalog().join().version();
  }

  private Path exportSource(String name) {
    return exportCluster(source, directory.resolve(name));
  }

  private static void changeSchema(EmbeddedCluster cluster, SchemaChange change) {
    cluster.getService().changeSchema(change).join();
  }

  private static Operation createPut(int id) {
    return new Operation.RowPut("stock", Map.of("id", Value.of(id)), Map.of("amount", Value.of(5)));
  }
}
