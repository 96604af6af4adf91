package io.twofold.cli;

import static io.twofold.cli.CommandRun.run;
import static io.twofold.model.ColumnType.INT64;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.backup.Backup;
import io.twofold.client.Snapshot;
import io.twofold.client.TwofoldClient;
import io.twofold.model.ClusterService;
import io.twofold.model.Column;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Waiting;
import io.twofold.snapshot.cut.DriverRequest;
import io.twofold.snapshot.cut.OutcomeBatch;
import io.twofold.storage.Directories;
import io.twofold.transfer.ImportSnapshots;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The source creates {@code stock} before {@code accounts}, so an import swaps their ids. */
@Timeout(120)
class ImportedOutcomeTest {
  private static final Map<String, Value> KEY = Map.of("id", Value.of(1));
  private static final Operation[] ADD_AND_GET = {
    new Operation.RowAdd("wide", KEY, Map.of("first", Value.of(1))),
    new Operation.RowGet("wide", KEY, false)
  };

  @TempDir static Path sharedDirectory;
  private static Path export;
  private static Reply addReply;
  private static Request.Commit commit;
  private static Reply commitReply;
  @TempDir Path directory;

  @BeforeAll
  static void exportSource() throws IOException {
    try (EmbeddedCluster cluster = startCluster(sharedDirectory.resolve("source"))) {
      createTable(cluster, "stock", "amount");
      createTable(cluster, "accounts", "amount");
      createTable(cluster, "wide", "first", "secret", "last");
      cluster.commit(
          "load",
          new Operation.RowPut(
              "wide",
              KEY,
              Map.of("first", Value.of(1), "secret", Value.of(2), "last", Value.of(3))));
      cluster.getService().changeSchema(new SchemaChange.DropColumn("wide", "secret")).join();
      cluster.commit("put", createPut("stock"));
      addReply = cluster.commit("add", ADD_AND_GET);
      String handle = submit(cluster, new Request.Begin("steps", 0, "two steps")).handle();
      commit = new Request.Commit(handle, 1, List.of(ADD_AND_GET), 0);
      commitReply = submit(cluster, commit);
      export = exportCluster(cluster, sharedDirectory);
    }
  }

  @Test
  void resendHasItsResultsWhateverTheColumnsOfThisCluster() throws IOException {
    try (EmbeddedCluster cluster = startCluster(directory)) {
      run("import", "--connect", cluster.getGrpcAddress(), export).assertSuccess();
      assertResendsAreDuplicates(cluster);

      Column added = Column.of("added", INT64).withNullable();
      cluster.getService().changeSchema(new SchemaChange.AddColumn("wide", added)).join();
      assertResendsAreDuplicates(cluster);
    }
  }

  @Test
  void idReusedOnAnotherTableIsAConflict() throws IOException {
    try (EmbeddedCluster cluster = startCluster(directory)) {
      run("import", "--connect", cluster.getGrpcAddress(), export).assertSuccess();
      cluster.commit("new", createPut("stock"));

      for (String id : List.of("put", "new")) {
        Reply reply = cluster.submit(id, createPut("accounts")).join();
        assertThat(reply.status()).as(id).isEqualTo(Status.ID_CONFLICT);
        assertThat(reply.outcome()).isEqualTo(Status.COMMITTED);
        assertThat(cluster.commit(id, createPut("stock")).duplicate()).isTrue();
      }
      assertThat(submit(cluster, new Request.Begin("steps", 0, "other steps")).status())
          .isEqualTo(Status.ID_CONFLICT);
    }
  }

  @Test
  void committedIdIsUnknownUntilItsImportHasFinished() throws IOException {
    Path halfExport;
    try (EmbeddedCluster cluster = startCluster(directory.resolve("first"))) {
      runFailingImport(cluster);
      assertAddIsUnknown(cluster);
      halfExport = exportCluster(cluster, directory);
    }
    assertThat(halfExport.resolve("outcomes/ids.jsonl"))
        .content()
        .contains("\"id\":\"add\",\"status\":\"UNKNOWN\"");
    try (EmbeddedCluster cluster = startCluster(directory.resolve("second"))) {
      run("import", "--connect", cluster.getGrpcAddress(), halfExport).assertSuccess();
      assertAddIsUnknown(cluster);

      run("import", "--connect", cluster.getGrpcAddress(), export, "--replace").assertSuccess();
      assertResendsAreDuplicates(cluster);

      // A later import that fails takes no outcome back.
      run("import", "--connect", cluster.getGrpcAddress(), export).assertFailure("--replace");
      assertResendsAreDuplicates(cluster);
    }
  }

  @Test
  void outcomeWithoutARecordedOriginMatchesUnlessItsTableIdsAreAmbiguous() throws IOException {
    Path data = directory.resolve("data");
    Directories.copyRecursively(export, data);
    Directories.deleteRecursively(data.resolve("outcomes"));
    try (EmbeddedCluster cluster = startCluster(directory.resolve("target"));
        TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()))) {
      run("import", "--connect", cluster.getGrpcAddress(), data).assertSuccess();
      sendOutcomes(client, sharedDirectory.resolve("backup"));

      assertResendsAreDuplicates(cluster);
      assertThat(cluster.commit("put", createPut("stock")).duplicate()).isTrue();
      assertThat(cluster.submit("put", createPut("accounts")).join().status())
          .isEqualTo(Status.ID_CONFLICT);

      sendBatch(client, new OutcomeBatch(client.await(client.getCatalog()), 0, List.of()));
      assertThat(cluster.submit("put", createPut("accounts")).join().status())
          .isEqualTo(Status.ID_CONFLICT);
      Reply reply = cluster.commit("add", ADD_AND_GET);
      assertThat(reply.duplicate()).isTrue();
      assertThat(reply.resultsOmitted()).isTrue();
    }
  }

  @Test
  void attemptThatAnImportEndedDoesNotGetTheImportedCommit() throws IOException {
    try (EmbeddedCluster cluster = startCluster(directory)) {
      // One of these attempts has the same name as the imported one.
      List<String> handles =
          Stream.generate(
                  () -> submit(cluster, new Request.Begin("steps", 60_000, "other work")).handle())
              .limit(10)
              .toList();
      run("import", "--connect", cluster.getGrpcAddress(), export).assertSuccess();

      assertThat(handles)
          .map(handle -> submit(cluster, new Request.Commit(handle, 0, List.of(), 0)).status())
          .containsOnly(Status.RETRY);
    }
  }

  @Test
  void resentCommitHasItsOutcomeUnderAnotherShardCount() throws IOException {
    ShardCounts shardCounts = new ShardCounts(5, 1, 1);
    assertThat(shardCounts.locateId("steps").index()).isNotZero();
    try (EmbeddedCluster cluster =
        new EmbeddedCluster(
            EmbeddedCluster.writeConfig(directory, shardCounts, Settings.DEFAULTS), true)) {
      assertThat(submit(cluster, new Request.Rollback(commit.handle())).status())
          .isEqualTo(Status.INVALID);
      run("import", "--connect", cluster.getGrpcAddress(), export).assertSuccess();

      assertThat(submit(cluster, commit).results()).hasSize(2).isEqualTo(commitReply.results());
    }
  }

  @Test
  void exportWithOutcomesNeedsTheDataFileOfEachTable() throws IOException {
    Path copy = directory.resolve("copy");
    Directories.copyRecursively(export, copy);
    Files.delete(copy.resolve("tables/wide.jsonl"));
    try (EmbeddedCluster cluster = startCluster(directory.resolve("target"));
        TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()))) {
      run("import", "--connect", cluster.getGrpcAddress(), copy)
          .assertFailure("wide.jsonl is missing");
      assertThat(client.getOutcome("add").status()).isEqualTo(Status.UNDECIDED);
    }
  }

  @Test
  void exportWithAFileThatIsTruncatedAfterALineIsRefused() throws IOException {
    try (EmbeddedCluster cluster = startCluster(directory.resolve("target"));
        TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()))) {
      for (String name : List.of("tables/wide.jsonl", "outcomes/ids.jsonl")) {
        Path copy = directory.resolve("copy-" + Path.of(name).getFileName());
        Directories.copyRecursively(export, copy);
        List<String> lines = Files.readAllLines(copy.resolve(name));
        Files.write(copy.resolve(name), lines.subList(0, lines.size() - 1));

        run("import", "--connect", cluster.getGrpcAddress(), copy)
            .assertFailure(
                "%s has %d lines, expected %d".formatted(name, lines.size() - 1, lines.size()));
        assertThat(client.getOutcome("add").status()).isEqualTo(Status.UNDECIDED);
      }
    }
  }

  @Test
  void exportWithoutItsLineCountsIsRefused() throws IOException {
    Path copy = directory.resolve("copy");
    Directories.copyRecursively(export, copy);
    Files.writeString(copy.resolve("tables/wide.jsonl"), "");
    Path countsFile = Files.writeString(copy.resolve("outcomes/line-counts.txt"), "");
    try (EmbeddedCluster cluster = startCluster(directory.resolve("target"))) {
      run("import", "--connect", cluster.getGrpcAddress(), copy)
          .assertFailure("line-counts.txt has no count of", "wide.jsonl");
      Files.delete(countsFile);
      run("import", "--connect", cluster.getGrpcAddress(), copy)
          .assertFailure("line-counts.txt is missing");
      assertThat(getStatus(cluster, "add")).isEqualTo(Status.UNDECIDED);
    }
  }

  @Test
  void fileThatAnEarlierExportAlsoHadIsImportedAgain() throws IOException {
    Operation get = new Operation.RowGet("stock", KEY, false);
    try (EmbeddedCluster source = startCluster(directory.resolve("source"));
        EmbeddedCluster target = startCluster(directory.resolve("target"))) {
      createTable(source, "stock", "amount");
      for (int index = 0; index < 3; index++) {
        source.commit(
            "put-" + index,
            new Operation.RowPut("stock", KEY, Map.of("amount", Value.of(index % 2))));
        Path latest = exportCluster(source, directory.resolve("copy-" + index));
        run("import", "--connect", target.getGrpcAddress(), latest, "--replace").assertSuccess();
        assertThat(target.commit(null, get).results())
            .isEqualTo(source.commit(null, get).results());
      }
    }
  }

  @Test
  void importedWatermarkExpiresOnlyIdsWithoutAnOutcome() throws IOException {
    long idTimeMs = System.currentTimeMillis() - TimeUnit.DAYS.toMillis(2);
    Path secondExport;
    try (EmbeddedCluster cluster = startCluster(directory.resolve("first"));
        TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()))) {
      createTable(cluster, "stock", "amount");
      cluster.commit("own@" + idTimeMs, createPut("stock"));
      sendBatch(client, new OutcomeBatch(null, idTimeMs + TimeUnit.DAYS.toMillis(1), List.of()));
      assertOnlyUnseenIdIsExpired(cluster, idTimeMs);
      secondExport = exportCluster(cluster, directory);
    }
    try (EmbeddedCluster cluster = startCluster(directory.resolve("second"))) {
      run("import", "--connect", cluster.getGrpcAddress(), secondExport).assertSuccess();
      assertOnlyUnseenIdIsExpired(cluster, idTimeMs);
    }
  }

  @Test
  void importOfAnEarlierReleaseResumesOnlyForTheSameExport() throws IOException {
    try (EmbeddedCluster source = startCluster(directory.resolve("source"));
        EmbeddedCluster target = startCluster(directory.resolve("target"));
        TwofoldClient client = TwofoldClient.connect(List.of(target.getGrpcAddress()))) {
      createTable(source, "stock", "amount");
      source.commit("first", createPut("stock"));
      Path first = exportInFormat3(source, directory.resolve("first"));
      // Earlier releases gave an export's file the batch ids of a single file.
      createTable(target, "stock", "amount");
      sendOutcomes(client, directory.resolve("first/backup"));
      runImport(target, first.resolve("tables/stock.jsonl"), "--table", "stock", "--replace")
          .assertSuccess();
      target.commit("later", new Operation.RowAdd("stock", KEY, Map.of("amount", Value.of(50))));

      runImport(target, first, "--replace").assertSuccess();
      assertThat(readAmount(target)).isEqualTo(Value.of(55));

      source.commit("second", createPut("stock"));
      Path second = exportInFormat3(source, directory.resolve("second"));
      runImport(target, second, "--replace").assertSuccess();
      assertThat(readAmount(target)).isEqualTo(Value.of(5));
    }
  }

  @Test
  void exportWhoseCommitIsAbortedHereIsRefusedBeforeAnyChange() throws IOException {
    try (EmbeddedCluster cluster = startCluster(directory)) {
      assertThat(submit(cluster, new Request.Resolve("add")).status()).isEqualTo(Status.ABORTED);

      runImport(cluster, export).assertFailure("\"add\"", "ABORTED");

      assertThat(cluster.getService().getCatalog().join().tables()).isEmpty();
      assertThat(getStatus(cluster, "put")).isEqualTo(Status.UNDECIDED);
    }
  }

  @Test
  void tablesAreNotCreatedBeforeTheIdsAreReserved() throws IOException {
    Path copy = directory.resolve("copy");
    Directories.copyRecursively(export, copy);
    Files.writeString(copy.resolve("tables/wide.jsonl"), "malformed\n");
    try (EmbeddedCluster cluster = startCluster(directory.resolve("target"))) {
      runImport(cluster, copy).assertFailure("wide.jsonl, line 1");
      assertThat(cluster.submit("add", ADD_AND_GET).join().status()).isEqualTo(Status.INVALID);

      runImport(cluster, export).assertSuccess();
      assertResendsAreDuplicates(cluster);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void laterExportIsRefusedWhileAKeyThatItDeletedExists(boolean isRow) throws IOException {
    Operation delete =
        isRow ? new Operation.RowDelete("stock", KEY) : new Operation.DocumentDelete("trips", "a");
    try (EmbeddedCluster source = startCluster(directory.resolve("source"));
        EmbeddedCluster target = startCluster(directory.resolve("target"))) {
      createTable(source, "stock", "amount");
      source.getService().changeSchema(new SchemaChange.CreateCollection("trips")).join();
      Operation[] puts = {createPut("stock"), new Operation.DocumentPut("trips", "a", "1")};
      source.commit("put", puts);
      runImport(target, exportCluster(source, directory.resolve("first"))).assertSuccess();
      source.commit("delete", delete);
      Path second = exportCluster(source, directory.resolve("second"));

      runImport(target, second, "--replace")
          .assertFailure(isRow ? "stock.jsonl" : "trips.jsonl", "--keep-extra-keys");
      assertThat(getStatus(target, "delete")).isEqualTo(Status.UNDECIDED);

      target.commit("cleanup", delete);
      runImport(target, second, "--replace").assertSuccess();
      assertThat(getStatus(target, "delete")).isEqualTo(Status.COMMITTED);

      target.commit("own", puts);
      runImport(target, second, "--replace").assertSuccess();
      source.commit("other", new Operation.DocumentPut("trips", "b", "1"));
      Path third = exportCluster(source, directory.resolve("third"));
      runImport(target, third, "--replace", "--keep-extra-keys").assertSuccess();
    }
  }

  @Test
  void stoppedImportResumesAfterAColumnIsAdded() throws IOException {
    try (EmbeddedCluster cluster = startCluster(directory)) {
      stopImportWithATemporaryBound(cluster);
      assertAddIsUnknown(cluster);
      Column added = Column.of("added", INT64).withNullable();
      cluster.getService().changeSchema(new SchemaChange.AddColumn("wide", added)).join();

      // A run that did not resume would be refused at this row.
      assertThat(readImportedAmounts(cluster)).containsExactly(Value.of(5));
      runImport(cluster, export).assertSuccess();
      assertResendsAreDuplicates(cluster);
      cluster.commit("new", ADD_AND_GET);
    }
  }

  @Test
  void idThatIsCommittedInBothClustersKeepsItsOutcome() throws IOException {
    try (EmbeddedCluster cluster = startCluster(directory)) {
      createTable(cluster, "accounts", "amount");
      createTable(cluster, "stock", "amount");
      cluster.commit("put", createPut("stock"));

      runImport(cluster, export, "--replace").assertSuccess();

      assertThat(cluster.commit("put", createPut("stock")).duplicate()).isTrue();
      assertResendsAreDuplicates(cluster);
    }
  }

  @Test
  void laterExportIsRefusedWhileAKeyOfADataOnlyImportExists() throws IOException {
    try (EmbeddedCluster source = startCluster(directory.resolve("source"));
        EmbeddedCluster target = startCluster(directory.resolve("target"))) {
      createTable(source, "stock", "amount");
      source.commit("put", createPut("stock"));
      Path first = exportCluster(source, directory.resolve("first"));
      Directories.deleteRecursively(first.resolve("outcomes"));
      runImport(target, first).assertSuccess();
      source.commit("delete", new Operation.RowDelete("stock", KEY));

      runImport(target, exportCluster(source, directory.resolve("second")), "--replace")
          .assertFailure("stock.jsonl", "--keep-extra-keys");
      assertThat(getStatus(target, "delete")).isEqualTo(Status.UNDECIDED);
    }
  }

  @Test
  void rerunWithOtherOptionsIgnoresLegacyBatchesOfAnotherExport() throws IOException {
    try (EmbeddedCluster source = startCluster(directory.resolve("source"));
        EmbeddedCluster target = startCluster(directory.resolve("target"))) {
      createTable(source, "stock", "amount");
      source.commit("earlier", createPut("stock"));
      exportCluster(source, directory.resolve("earlier"));
      try (TwofoldClient client = TwofoldClient.connect(List.of(target.getGrpcAddress()))) {
        sendOutcomes(client, directory.resolve("earlier/backup"));
      }
      source.commit("put", createPut("stock"));
      Path legacyExport = exportInFormat3(source, directory.resolve("legacy"));
      // Commits the batch id that an earlier release gave an equal file of another export.
      createTable(target, "stock", "amount");
      runImport(target, legacyExport.resolve("tables/stock.jsonl"), "--table", "stock", "--replace")
          .assertSuccess();
      target.commit("later", new Operation.RowAdd("stock", KEY, Map.of("amount", Value.of(50))));

      runImport(target, legacyExport).assertFailure("--replace");
      runImport(target, legacyExport, "--replace").assertSuccess();

      assertThat(readAmount(target)).isEqualTo(Value.of(5));
    }
  }

  /** Stops an import after it has reserved the ids, by a line that repeats a key. */
  private void runFailingImport(EmbeddedCluster cluster) throws IOException {
    Path copy = directory.resolve("damaged");
    Directories.copyRecursively(export, copy);
    Path rows = copy.resolve("tables/stock.jsonl");
    Files.writeString(rows, Files.readString(rows).repeat(2));
    Path counts = copy.resolve("outcomes/line-counts.txt");
    Files.writeString(counts, Files.readString(counts).replace("1 tables/stock", "2 tables/stock"));
    runImport(cluster, copy).assertFailure("stock.jsonl, line 2", "--replace");
  }

  /** Fails the import of the intact export at {@code wide}, after it has written {@code stock}. */
  private static void stopImportWithATemporaryBound(EmbeddedCluster cluster) {
    ClusterService service = cluster.getService();
    createTable(cluster, "stock", "amount");
    String handle = submit(cluster, new Request.Begin("holder", 60_000, null)).handle();
    Request lockRow = new Request.Execute(handle, 1, List.of(createPut("stock")), 0);
    assertThat(submit(cluster, lockRow).error()).isNull();
    CompletableFuture<CommandRun> blockedRun =
        CompletableFuture.supplyAsync(
            () -> runImport(cluster, export), Thread.ofPlatform().daemon()::start);
    assertThat(
            Waiting.waitUntil(
                Duration.ofMinutes(1),
                () -> service.getCatalog().join().tables().containsKey("wide")))
        .isTrue();
    service.changeSchema(new SchemaChange.SetBounds("wide", "last", null, Value.of(0))).join();
    submit(cluster, new Request.Rollback(handle));
    blockedRun.join().assertFailure("wide.jsonl, line 1");
    service.changeSchema(new SchemaChange.SetBounds("wide", "last", null, Value.of(3))).join();
  }

  static CommandRun runImport(EmbeddedCluster cluster, Object... arguments) {
    return run(
        Stream.concat(
                Stream.of("import", "--connect", cluster.getGrpcAddress()), Stream.of(arguments))
            .toArray());
  }

  static Value readAmount(EmbeddedCluster cluster) {
    Reply reply = cluster.commit(null, new Operation.RowGet("stock", KEY, false));
    return ((Result.Row) reply.results().getFirst()).columns().get("amount");
  }

  /** Reads {@code stock} even if its import has not finished. */
  static List<Value> readImportedAmounts(EmbeddedCluster cluster) {
    try (TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()));
        Snapshot snapshot = ImportSnapshots.openSnapshot(client)) {
      return snapshot.streamRows("stock").map(row -> row.get("amount")).toList();
    }
  }

  static Path exportInFormat3(EmbeddedCluster cluster, Path directory) throws IOException {
    Path exported = exportCluster(cluster, directory);
    Path header = exported.resolve("outcomes/source.json");
    Files.writeString(
        header,
        Files.readString(header).replaceFirst("\"format_version\":\\d+", "\"format_version\":3"));
    return exported;
  }

  static void sendOutcomes(TwofoldClient client, Path backupDirectory) throws IOException {
    Backup backup = Backup.open(backupDirectory);
    List<OutcomeBatch.Entry> entries = new ArrayList<>();
    backup.readOutcomes((id, outcome) -> entries.add(new OutcomeBatch.Entry(id, outcome)));
    sendBatch(client, new OutcomeBatch(backup.getManifest().catalog(), 0, entries));
  }

  private static void assertOnlyUnseenIdIsExpired(EmbeddedCluster cluster, long idTimeMs) {
    assertThat(cluster.submit("unseen@" + (idTimeMs + 1), createPut("stock")).join().status())
        .isEqualTo(Status.EXPIRED);
    assertThat(getStatus(cluster, "own@" + idTimeMs)).isEqualTo(Status.COMMITTED);
    assertThat(cluster.commit("own@" + idTimeMs, createPut("stock")).duplicate()).isTrue();
  }

  static Status getStatus(EmbeddedCluster cluster, String id) {
    return submit(cluster, new Request.GetOutcome(id)).status();
  }

  /** Sends outcomes as the command line of release 0.2.0 does. */
  static void sendBatch(TwofoldClient client, OutcomeBatch batch) {
    client.await(client.exchangeBackupMessage(new DriverRequest.ImportOutcomes(batch).toBytes()));
  }

  private static void assertAddIsUnknown(EmbeddedCluster cluster) {
    for (Request request :
        List.of(
            new Request.OneShot("add", List.of(ADD_AND_GET)),
            new Request.GetOutcome("add"),
            new Request.Resolve("add"))) {
      Reply reply = submit(cluster, request);
      assertThat(reply.status()).as("%s", request).isEqualTo(Status.UNKNOWN);
      assertThat(reply.error().message()).contains("import");
    }
  }

  private static void assertResendsAreDuplicates(EmbeddedCluster cluster) {
    Reply reply = submit(cluster, new Request.OneShot("add", List.of(ADD_AND_GET)));
    assertThat(reply.duplicate()).isTrue();
    assertThat(reply.results()).isEqualTo(addReply.results());
    assertThat(((Result.Row) reply.results().get(1)).columns()).containsEntry("last", Value.of(3));
    assertThat(submit(cluster, commit).results()).hasSize(2).isEqualTo(commitReply.results());
    assertThat(submit(cluster, new Request.Begin("steps", 0, "two steps")).status())
        .isEqualTo(Status.COMMITTED);
  }

  static Reply submit(EmbeddedCluster cluster, Request request) {
    return cluster.submit(request).orTimeout(30, TimeUnit.SECONDS).join();
  }

  static EmbeddedCluster startCluster(Path directory) throws IOException {
    return new EmbeddedCluster(
        EmbeddedCluster.writeConfig(directory, new ShardCounts(1, 1, 1), Settings.DEFAULTS), true);
  }

  static Path exportCluster(EmbeddedCluster cluster, Path directory) {
    Path backup = directory.resolve("backup");
    run("backup", "--connect", cluster.getGrpcAddress(), "--output", backup).assertSuccess();
    run("export", "--backup", backup, "--output", directory.resolve("export")).assertSuccess();
    return directory.resolve("export");
  }

  static void createTable(EmbeddedCluster cluster, String name, String... columnNames) {
    List<Column> columns =
        Stream.concat(Stream.of("id"), Stream.of(columnNames))
            .map(columnName -> Column.of(columnName, INT64))
            .toList();
    TableSchema schema = new TableSchema(name, List.of("id"), List.of(), columns);
    cluster.getService().changeSchema(new SchemaChange.CreateTable(schema)).join();
  }

  private static Operation createPut(String table) {
    return new Operation.RowPut(table, KEY, Map.of("amount", Value.of(5)));
  }
}
