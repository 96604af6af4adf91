package io.twofold.cli;

import static io.twofold.cli.CommandRun.run;
import static io.twofold.cli.ImportFixtures.KEY;
import static io.twofold.cli.ImportFixtures.changeSchema;
import static io.twofold.cli.ImportFixtures.createTable;
import static io.twofold.cli.ImportFixtures.exportCluster;
import static io.twofold.cli.ImportFixtures.getStatus;
import static io.twofold.cli.ImportFixtures.runImport;
import static io.twofold.cli.ImportFixtures.startCluster;
import static io.twofold.cli.ImportFixtures.submit;
import static io.twofold.model.ColumnType.INT64;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.backup.Backup;
import io.twofold.client.TwofoldClient;
import io.twofold.coordinator.outcome.Retention;
import io.twofold.localcluster.LocalCluster;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterChange;
import io.twofold.model.Column;
import io.twofold.model.ImportStep;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardMap;
import io.twofold.model.Status;
import io.twofold.model.TimeRange;
import io.twofold.model.TimeRanges;
import io.twofold.model.Value;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Checksums;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Waiting;
import io.twofold.storage.Directories;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The source creates {@code stock} before {@code accounts}, so an import swaps their ids. */
@Timeout(120)
class ImportedOutcomeTest {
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
      cluster.commit("zero", createUpdate(Value.of(-0.0)));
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

      // Release 0.6.0 bound the JSON parameter -0.0 as a float64, and this one binds a decimal.
      assertThat(
              cluster
                  .submit("zero", createUpdate(Value.of(new BigDecimal("0.0"))))
                  .join()
                  .duplicate())
          .isTrue();
      cluster.getService().changeSchema(new SchemaChange.DropTable("stock")).join();
      assertThat(cluster.submit("put", createPut("stock")).join().duplicate()).isTrue();
    }
  }

  @Test
  void resendWhoseColumnWasDroppedBeforeTheExportIsADuplicate() throws IOException {
    try (EmbeddedCluster cluster = startCluster(directory)) {
      run("import", "--connect", cluster.getGrpcAddress(), export).assertSuccess();

      Reply resend =
          cluster
              .submit(
                  "load",
                  new Operation.RowPut(
                      "wide",
                      KEY,
                      Map.of("first", Value.of(1), "secret", Value.of(2), "last", Value.of(3))))
              .join();

      assertThat(resend.status()).isEqualTo(Status.COMMITTED);
      assertThat(resend.duplicate()).isTrue();
    }
  }

  @Test
  void nameThatTheSourceRenamedAndThisClusterReusedIsAConflict() throws IOException {
    assertThat(resendAfterRenames(false)).isEqualTo(Status.ID_CONFLICT);
  }

  @Test
  void nameThatBothClustersRenamedAndThisOneReusedIsAConflict() throws IOException {
    assertThat(resendAfterRenames(true)).isEqualTo(Status.ID_CONFLICT);
  }

  @Test
  void nameThatIsRenamedAndReusedAlongAChainOfImportsIsAConflict() throws IOException {
    Column amount = Column.of("amount", INT64).withNullable();
    Operation otherPut = new Operation.RowPut("stock", KEY, Map.of("other", Value.of(5)));
    Operation keptPut = new Operation.RowPut("stock", KEY, Map.of("kept", Value.of(5)));
    Path changedExport;
    try (EmbeddedCluster source = startCluster(directory.resolve("source"))) {
      createTable(source, "stock");
      for (String name : List.of("other", "kept")) {
        changeSchema(source, new SchemaChange.AddColumn("stock", amount.withName(name)));
      }
      source.commit("put", otherPut);
      source.commit("kept", keptPut);
      changeSchema(source, new SchemaChange.RenameColumn("stock", "other", "amount"));
      changedExport = exportCluster(source, directory.resolve("first"));
    }
    try (EmbeddedCluster cluster = startCluster(directory.resolve("target"))) {
      runImport(cluster, changedExport).assertSuccess();
      assertThat(cluster.commit("put", createPut("stock")).duplicate()).isTrue();
      changeSchema(cluster, new SchemaChange.RenameColumn("stock", "amount", "former"));
      changedExport = exportCluster(cluster, directory.resolve("second"));
    }
    try (EmbeddedCluster cluster = startCluster(directory.resolve("next"))) {
      runImport(cluster, changedExport).assertSuccess();
      changeSchema(cluster, new SchemaChange.AddColumn("stock", amount));

      assertThat(cluster.submit("put", createPut("stock")).join().status())
          .isEqualTo(Status.ID_CONFLICT);
      assertThat(cluster.commit("put", otherPut).duplicate()).isTrue();
      assertThat(cluster.commit("kept", keptPut).duplicate()).isTrue();
    }
  }

  @Test
  void nameOfARenamedColumnThatIsDroppedAndReusedIsAConflict() throws IOException {
    try (EmbeddedCluster cluster = startCluster(directory)) {
      createTable(cluster, "stock", "other");
      cluster.commit("put", new Operation.RowPut("stock", KEY, Map.of("other", Value.of(5))));
      changeSchema(cluster, new SchemaChange.RenameColumn("stock", "other", "amount"));
      changeSchema(cluster, new SchemaChange.DropTable("stock"));
      createTable(cluster, "stock", "amount");

      assertThat(cluster.submit("put", createPut("stock")).join().status())
          .isEqualTo(Status.ID_CONFLICT);
    }
  }

  @Test
  void nameThatTheSourceReusedAfterARenameBeforeItsFinalizationIsAConflict() throws IOException {
    Path copy = directory.resolve("source");
    Directories.copyRecursively(Path.of("src/test/fixtures/0.6.0/cluster"), copy);
    Path changedExport;
    try (EmbeddedCluster source =
        new EmbeddedCluster(copy.resolve(LocalCluster.CONFIG_FILE_NAME), false)) {
      createTable(source, "renamed", "other");
      source.commit("put", new Operation.RowPut("renamed", KEY, Map.of("other", Value.of(5))));
      changeSchema(source, new SchemaChange.RenameColumn("renamed", "other", "amount"));
      source.getService().changeCluster(new ClusterChange.Finalize()).join();
      changeSchema(source, new SchemaChange.DropTable("renamed"));
      createTable(source, "renamed", "amount");
      changedExport = exportCluster(source, directory);
    }
    try (EmbeddedCluster cluster = startCluster(directory.resolve("target"))) {
      runImport(cluster, changedExport).assertSuccess();

      assertThat(cluster.submit("put", createPut("renamed")).join().status())
          .isEqualTo(Status.ID_CONFLICT);
    }
  }

  @Test
  void nameThatTheSourceRenamedBeforeItsFinalizationAndThisClusterReusedIsAConflict()
      throws IOException {
    Path copy = directory.resolve("source");
    Directories.copyRecursively(Path.of("src/test/fixtures/0.6.0/cluster"), copy);
    Path changedExport;
    try (EmbeddedCluster source =
        new EmbeddedCluster(copy.resolve(LocalCluster.CONFIG_FILE_NAME), false)) {
      createTable(source, "renamed", "other");
      source.commit("put", new Operation.RowPut("renamed", KEY, Map.of("other", Value.of(5))));
      changeSchema(source, new SchemaChange.RenameColumn("renamed", "other", "amount"));
      changedExport = exportCluster(source, directory);
    }
    try (EmbeddedCluster cluster = startCluster(directory.resolve("target"))) {
      runImport(cluster, changedExport).assertSuccess();
      changeSchema(cluster, new SchemaChange.DropTable("renamed"));
      createTable(cluster, "renamed", "amount");

      assertThat(cluster.submit("put", createPut("renamed")).join().status())
          .isEqualTo(Status.ID_CONFLICT);
    }
  }

  /** Returns the status of a put of a new column {@code amount}, under the id of another put. */
  private Status resendAfterRenames(boolean isRenamedTwice) throws IOException {
    Path changedExport;
    try (EmbeddedCluster source = startCluster(directory.resolve("source"))) {
      createTable(source, "stock", isRenamedTwice ? "other" : "amount");
      if (!isRenamedTwice) {
        changeSchema(source, new SchemaChange.RenameColumn("stock", "amount", "other"));
      }
      source.commit("put", new Operation.RowPut("stock", KEY, Map.of("other", Value.of(1))));
      if (isRenamedTwice) {
        changeSchema(source, new SchemaChange.RenameColumn("stock", "other", "amount"));
      }
      changedExport = exportCluster(source, directory);
    }
    try (EmbeddedCluster cluster = startCluster(directory.resolve("target"))) {
      run("import", "--connect", cluster.getGrpcAddress(), changedExport).assertSuccess();
      if (isRenamedTwice) {
        changeSchema(cluster, new SchemaChange.RenameColumn("stock", "amount", "former"));
      }
      changeSchema(
          cluster, new SchemaChange.AddColumn("stock", Column.of("amount", INT64).withNullable()));
      return cluster
          .submit("put", new Operation.RowPut("stock", KEY, Map.of("amount", Value.of(1))))
          .join()
          .status();
    }
  }

  /** The source has dropped {@code gone}, and has given {@code stock} a new {@code amount}. */
  @Test
  void formerDefinitionsOfAnExportMatchOnlyItsOwnRequests() throws IOException {
    Operation[] readingPut = {createPut("stock"), new Operation.RowGet("stock", KEY, false)};
    Path changedExport;
    try (EmbeddedCluster source = startCluster(directory.resolve("source"))) {
      createTable(source, "gone", "amount");
      createTable(source, "stock", "amount");
      source.commit("put-gone", createPut("gone"));
      source.commit("put-stock", readingPut);
      changeSchema(source, new SchemaChange.DropTable("gone"));
      changeSchema(source, new SchemaChange.DropColumn("stock", "amount"));
      changeSchema(
          source, new SchemaChange.AddColumn("stock", Column.of("amount", INT64).withNullable()));
      changedExport = exportCluster(source, directory.resolve("first"));
    }
    try (EmbeddedCluster cluster = startCluster(directory.resolve("target"))) {
      // This table has the id and the columns that gone had in the source.
      createTable(cluster, "own", "amount");
      cluster.commit("put-own", createPut("own"));
      run("import", "--connect", cluster.getGrpcAddress(), changedExport).assertSuccess();
      assertOnlyOwnRequestsMatch(cluster, readingPut);
      changedExport = exportCluster(cluster, directory.resolve("second"));
    }
    try (EmbeddedCluster cluster = startCluster(directory.resolve("next"))) {
      run("import", "--connect", cluster.getGrpcAddress(), changedExport).assertSuccess();
      assertOnlyOwnRequestsMatch(cluster, readingPut);
    }
  }

  private static void assertOnlyOwnRequestsMatch(EmbeddedCluster cluster, Operation[] readingPut) {
    assertThat(cluster.commit("put-gone", createPut("gone")).duplicate()).isTrue();
    assertThat(cluster.commit("put-stock", readingPut).resultsOmitted()).isTrue();
    Operation otherPut = new Operation.RowPut("gone", KEY, Map.of("amount", Value.of(-1)));
    assertThat(
            List.of(
                cluster.submit("put-own", createPut("gone")),
                cluster.submit("put-gone", createPut("own")),
                cluster.submit("put-gone", otherPut)))
        .map(reply -> reply.join().status())
        .containsOnly(Status.ID_CONFLICT);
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
  void outcomeWithoutARecordedOriginMatchesUnlessItsTableIdsAreAmbiguous() throws IOException {
    Path data = directory.resolve("data");
    Directories.copyRecursively(export, data);
    Directories.deleteRecursively(data.resolve("outcomes"));
    try (EmbeddedCluster cluster = startCluster(directory.resolve("target"));
        TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()))) {
      run("import", "--connect", cluster.getGrpcAddress(), data).assertSuccess();
      Backup backup = Backup.open(sharedDirectory.resolve("backup"));
      List<ImportStep.StoredOutcome> outcomes = new ArrayList<>();
      // Release 0.2.0 recorded no origin, which reads as the catalog id 0.
      backup.readOutcomes(
          (id, outcome) ->
              outcomes.add(
                  new ImportStep.StoredOutcome(
                      id,
                      new ByteWriter()
                          .writeRaw(outcome)
                          .writeLong(0)
                          .writeBoolean(false)
                          .toByteArray())));
      importOutcomes(client, backup.getManifest().catalog(), 0, outcomes);

      assertResendsAreDuplicates(cluster);
      assertThat(cluster.commit("put", createPut("stock")).duplicate()).isTrue();
      assertThat(cluster.submit("put", createPut("accounts")).join().status())
          .isEqualTo(Status.ID_CONFLICT);

      importOutcomes(client, client.await(client.getCatalog()), 0, List.of());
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
    assertThat(ShardMap.createFounding(shardCounts).locateId("steps").index()).isNotZero();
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
  void importedWatermarkExpiresOnlyIdsWithoutAnOutcome() throws IOException {
    long idTimeMs = System.currentTimeMillis() - TimeUnit.DAYS.toMillis(2);
    Path secondExport;
    try (EmbeddedCluster cluster = startCluster(directory.resolve("first"));
        TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()))) {
      createTable(cluster, "stock", "amount");
      cluster.commit("own@" + idTimeMs, createPut("stock"));
      importOutcomes(client, null, idTimeMs + TimeUnit.DAYS.toMillis(1), List.of());
      assertOnlyUnseenIdIsExpired(cluster, idTimeMs);
      secondExport = exportCluster(cluster, directory);
    }
    try (EmbeddedCluster cluster = startCluster(directory.resolve("second"))) {
      run("import", "--connect", cluster.getGrpcAddress(), secondExport).assertSuccess();
      assertOnlyUnseenIdIsExpired(cluster, idTimeMs);
    }
  }

  @Test
  void idTimesThatStayedExpiredAfterALoweringAreExpiredAfterAnImport() throws IOException {
    long idTimeMs = System.currentTimeMillis();
    String id = "wrong-clock@" + idTimeMs;
    Path backup = copyBackupWithExpiredTimes(new TimeRange(idTimeMs, idTimeMs + 1_000));
    Path loweredExport;
    try (EmbeddedCluster source =
        ImportFixtures.restoreCluster(backup, directory.resolve("source"))) {
      assertThat(source.submit(id, createPut("stock")).join().status()).isEqualTo(Status.EXPIRED);
      loweredExport = exportCluster(source, directory);
    }

    try (EmbeddedCluster target = startCluster(directory.resolve("target"))) {
      runImport(target, loweredExport).assertSuccess();

      assertThat(target.submit(id, createPut("stock")).join().status()).isEqualTo(Status.EXPIRED);
      target.commit("before@" + (idTimeMs - 1), createPut("stock"));
      target.commit("after@" + (idTimeMs + 1_000), createPut("stock"));
    }
  }

  @Test
  void restoredClusterAppliesUnusedIdTimesAfterAStatementUnderFastClocks() throws IOException {
    long nowMs = System.currentTimeMillis();
    TimeRange times = new TimeRange(nowMs, nowMs + 3_600_000);
    Path backup = copyBackupWithExpiredTimes(times);
    try (EmbeddedCluster cluster =
        ImportFixtures.restoreCluster(backup, directory.resolve("source"))) {
      String id = "released@" + (times.untilMs() - 1);
      assertThat(cluster.submit(id, createPut("stock")).join().status()).isEqualTo(Status.EXPIRED);

      cluster
          .getService()
          .changeCluster(new ClusterChange.SetSetting("unused_id_times", times.toString()))
          .join();

      assertThat(
              Waiting.waitUntil(
                  Duration.ofSeconds(10),
                  () -> cluster.submit(id, createPut("stock")).join().isCommitted()))
          .isTrue();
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

  @Test
  void idThatIsCommittedInBothClustersKeepsItsOutcome() throws IOException {
    try (EmbeddedCluster cluster = startCluster(directory)) {
      createTable(cluster, "accounts", "amount");
      createTable(cluster, "stock", "amount");
      cluster.commit("put", createPut("stock"));

      cluster.commit("delete", new Operation.RowDelete("stock", KEY));
      runImport(cluster, export).assertSuccess();

      assertThat(cluster.commit("put", createPut("stock")).duplicate()).isTrue();
      assertResendsAreDuplicates(cluster);
    }
  }

  /** Edits the manifest, since only wrong clocks put an embedded cluster's watermark ahead. */
  private Path copyBackupWithExpiredTimes(TimeRange expiredTimes) throws IOException {
    Path backup = directory.resolve("lowered-backup");
    Directories.copyRecursively(sharedDirectory.resolve("backup"), backup);
    Retention.State stored = Backup.open(backup).getManifest().retention();
    Retention.State lowered =
        new Retention.State(
            0,
            0,
            0,
            List.of(),
            new Retention.Lowering(Long.MAX_VALUE, TimeRanges.of(expiredTimes)));
    String manifest = Files.readString(backup.resolve("manifest"), ISO_8859_1);
    byte[] contents =
        manifest
            .substring(0, manifest.length() - Integer.BYTES)
            .replace(encodeManifestField(stored), encodeManifestField(lowered))
            .getBytes(ISO_8859_1);
    Files.write(
        backup.resolve("manifest"),
        new ByteWriter()
            .writeRaw(contents)
            .writeInt(Checksums.computeCrc(contents, 0, contents.length))
            .toByteArray());
    return backup;
  }

  private static String encodeManifestField(Retention.State retention) {
    return new String(new ByteWriter().writeBytes(retention.toBytes()).toByteArray(), ISO_8859_1);
  }

  private static void assertOnlyUnseenIdIsExpired(EmbeddedCluster cluster, long idTimeMs) {
    assertThat(cluster.submit("unseen@" + (idTimeMs + 1), createPut("stock")).join().status())
        .isEqualTo(Status.EXPIRED);
    assertThat(getStatus(cluster, "own@" + idTimeMs)).isEqualTo(Status.COMMITTED);
    assertThat(cluster.commit("own@" + idTimeMs, createPut("stock")).duplicate()).isTrue();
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

  private static Operation createUpdate(Value zero) {
    return new Operation.RowExpressionUpdate(
        "stock", KEY, Map.of("amount", Value.of(5)), Map.of(), Map.of("p", zero), "p == 0");
  }

  private static Operation createPut(String table) {
    return new Operation.RowPut(table, KEY, Map.of("amount", Value.of(5)));
  }

  private static void importOutcomes(
      TwofoldClient client,
      Catalog source,
      long watermarkMs,
      List<ImportStep.StoredOutcome> outcomes) {
    long version = client.await(client.getCatalog()).version();
    long token =
        client
            .await(
                client.runImportStep(
                    new ImportStep.Begin(version, "export-" + version, List.of(), watermarkMs)))
            .token();
    client.await(client.runImportStep(new ImportStep.ReserveIds(token, outcomes)));
    client.await(client.runImportStep(new ImportStep.Publish(token, source)));
  }
}
