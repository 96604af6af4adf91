package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.databases.PostgresServer;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.Settings;
import io.twofold.transfer.TraitOmissions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;
import org.opentest4j.MultipleFailuresError;

/** Imports into attached tables. All tests share one database and one cluster. */
@Timeout(120)
@EnabledIf("io.twofold.databases.PostgresServer#isInstalled")
class AttachedImportTest {
  private static final String VERSION_TRIGGER =
      """
      CREATE OR REPLACE FUNCTION check_version() RETURNS trigger LANGUAGE plpgsql AS
        $$BEGIN IF NEW.version <> OLD.version + 1 THEN RAISE 'version must increase by 1'; END IF; RETURN NEW; END$$;
      CREATE TRIGGER check_version BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION check_version()
      """;

  @TempDir static Path sharedDirectory;
  private static PostgresServer server;
  private static Connection connection;
  private static EmbeddedCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws IOException, SQLException {
    server = PostgresServer.start(sharedDirectory.resolve("server"));
    connection = PostgresCommandsTest.connect(URI.create(server.getUrl()));
    cluster = PostgresCommandsTest.startEmbeddedCluster(server, sharedDirectory);
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    cluster.close();
    connection.close();
    server.close();
  }

  @AfterEach
  void dropTable() throws SQLException {
    ImportFixtures.runImport(cluster, "--abort").assertSuccess();
    CommandRun.run("table", "detach", "t", "--connect", cluster.getGrpcAddress()).assertSuccess();
    runSql("DROP TABLE t");
  }

  @Test
  void exportKeepsItsValuesInATableWithATriggerAndAGeneratedColumn() throws SQLException {
    attachTable(
        """
        CREATE TABLE t (id int8 PRIMARY KEY, author text, next int8 GENERATED ALWAYS AS (id + 1) STORED);
        INSERT INTO t VALUES (1, 'source');
        CREATE FUNCTION set_author() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.author := 'trigger'; RETURN NEW; END$$;
        CREATE TRIGGER set_author BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION set_author()
        """);
    Path export = ImportFixtures.exportCluster(cluster, directory);
    cluster.commit("delete-exported", new Operation.RowDelete("t", ImportFixtures.KEY));

    ImportFixtures.runImport(cluster, export).assertSuccess();
    cluster.commit(
        "insert-later", new Operation.RowInsert("t", Map.of("id", Value.of(2)), Map.of()));

    assertThat(listValues("author"))
        .containsExactlyInAnyOrder(Value.of("source"), Value.of("trigger"));
    assertThat(listValues("next")).containsExactlyInAnyOrder(Value.of(2), Value.of(3));
  }

  @Test
  void indexWhoseRowFitsOnlyWithItsSortKeyIsImported() throws SQLException {
    importIndexThatNeedsItsSortKeys();
  }

  /** The publication is an import's last change of the catalog. */
  @Test
  @ExpectedToFail(
      value = "stores9-3: the columns get their compared types only with the publication",
      withExceptions = MultipleFailuresError.class)
  void indexWhoseRowFitsOnlyWithItsSortKeyPrecedesThePublication() throws SQLException {
    importIndexThatNeedsItsSortKeys();

    Catalog catalog = cluster.getService().getCatalog().join();

    assertAll(
        () -> assertThat(catalog.getTable("t").indexes().version()).isLessThan(catalog.version()));
  }

  private void importIndexThatNeedsItsSortKeys() throws SQLException {
    attachTable(
        "CREATE TABLE t (id int8 PRIMARY KEY, url text, price numeric(38, 18)); INSERT INTO t VALUES (1, repeat('a', 1005), 5)");
    cluster
        .getService()
        .changeSchema(new SchemaChange.AddIndex("t", "by_url", List.of("url", "price")))
        .join();
    Path export = ImportFixtures.exportCluster(cluster, directory);
    dropTable();

    ImportFixtures.runImport(cluster, export).assertSuccess();
  }

  @Test
  void importedTableKeepsTheComparisonsAndConstantDefaultsOfItsTypes() throws SQLException {
    attachTable("CREATE TABLE t (id int8 PRIMARY KEY, total numeric(20, 2) DEFAULT 9)");
    Path export = ImportFixtures.exportCluster(cluster, directory);
    dropTable();

    ImportFixtures.runImport(cluster, export).assertSuccess();
    cluster.commit("insert-default", new Operation.RowInsert("t", ImportFixtures.KEY, Map.of()));

    cluster.commit(
        "check-spelling",
        new Operation.RowCheck(
            "t", ImportFixtures.KEY, true, Map.of("total", Value.of("9")), Map.of(), Map.of()));
    assertThat(listValues("total")).containsExactly(Value.of("9.00"));
  }

  @Test
  void attachedTextColumnGetsNoTypeOfTheExport() throws SQLException {
    attachTable("CREATE TABLE t (id int8 PRIMARY KEY, total numeric(20, 2))");
    Path export = ImportFixtures.exportCluster(cluster, directory);
    dropTable();
    attachTable("CREATE TABLE t (id int8 PRIMARY KEY, total text)");

    ImportFixtures.runImport(cluster, export).assertSuccess();
    cluster.commit(
        "put-text",
        new Operation.RowPut("t", ImportFixtures.KEY, Map.of("total", Value.of("007"))));

    assertThat(listValues("total")).containsExactly(Value.of("007"));
  }

  @Test
  void generatedAddressOfAnEarlierExportIsImported() throws SQLException {
    attachTable(
        "CREATE TABLE t (id int8 PRIMARY KEY, address inet, gateway text); INSERT INTO t VALUES (1, '10.0.0.1', '10.0.0.2/32')");
    Path export = ImportFixtures.exportCluster(cluster, directory);
    dropTable();
    attachTable(
        "CREATE TABLE t (id int8 PRIMARY KEY, address inet, gateway inet GENERATED ALWAYS AS (address + 1) STORED)");

    ImportFixtures.runImport(cluster, export).assertSuccess();

    assertThat(listValues("gateway")).containsExactly(Value.of("10.0.0.2"));
  }

  @Test
  void refusedImportMovesNoSequence() throws SQLException {
    attachTable("CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t VALUES (2147483647)");
    Path export = ImportFixtures.exportCluster(cluster, directory);

    ImportFixtures.runImport(cluster, export).assertFailure("Nothing was imported");

    assertThat(cluster.getService().fetchNextValues("t", "id", 1).join()).containsExactly(1L);
  }

  @Test
  @StdIo
  void importThatCannotMoveASequenceReportsItsLock(StdErr errors) throws IOException, SQLException {
    String definition = "CREATE TABLE t (id serial PRIMARY KEY)";
    attachTable(definition + "; INSERT INTO t VALUES (7)");
    Path export = ImportFixtures.exportCluster(cluster, directory);
    runSql("CREATE ROLE restricted LOGIN PASSWORD 'test'");
    runSql("CREATE DATABASE restricted OWNER restricted");
    URI url =
        URI.create(
            "postgresql://restricted:test@%s/restricted"
                .formatted(server.getUrl().replaceAll(".*@|/[^/]*$", "")));

    try (Connection owner = PostgresCommandsTest.connect(url);
        Statement statement = owner.createStatement();
        EmbeddedCluster target =
            PostgresCommandsTest.startEmbeddedCluster(url.toString(), directory)) {
      statement.execute(definition);
      CommandRun.run("table", "attach", "t", "--connect", target.getGrpcAddress()).assertSuccess();
      statement.execute("REVOKE UPDATE ON SEQUENCE t_id_seq FROM restricted");

      ImportFixtures.runImport(target, export).assertFailure("permission denied for sequence");
    }

    assertThat(errors.capturedString()).contains("may be locked", "import --abort");
  }

  /** Release 0.6.0 records no default for a type that is held as text. */
  @Test
  void exportWithoutTheDefaultOfATextHeldColumnIsImported() throws SQLException {
    attachTable(
        "CREATE TABLE t (id int8 PRIMARY KEY, tags jsonb NOT NULL, count int8); INSERT INTO t VALUES (1, '[]')");
    Path export = ImportFixtures.exportCluster(cluster, directory);
    dropTable();
    attachTable("CREATE TABLE t (id int8 PRIMARY KEY, tags jsonb NOT NULL, count int8 DEFAULT 1)");
    ImportFixtures.runImport(cluster, export).assertFailure("different definition");
    dropTable();
    attachTable(
        "CREATE TABLE t (id int8 PRIMARY KEY, tags jsonb NOT NULL DEFAULT '{}', count int8)");

    ImportFixtures.runImport(cluster, export).assertSuccess();

    assertThat(listValues("tags")).containsExactly(Value.of("[]"));
  }

  /** The deferred trigger lets the change pass its rehearsal, and then fails its commits. */
  @Test
  @StdIo
  void backupWaitsForAPendingChange(StdErr errors) throws SQLException {
    attachTable("CREATE TABLE t (id int8 PRIMARY KEY, note text); INSERT INTO t VALUES (1, 'a')");
    runSql(
        """
        CREATE TABLE ddl_log (id int8);
        CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO public.ddl_log VALUES (1); END$$;
        CREATE FUNCTION reject_ddl() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'not now'; END$$;
        CREATE CONSTRAINT TRIGGER reject_ddl AFTER INSERT ON ddl_log INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION reject_ddl();
        CREATE EVENT TRIGGER log_ddl ON ddl_command_end WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION log_ddl()
        """);
    CompletableFuture<CommandRun> backup;
    try {
      ImportFixtures.changeSchema(cluster, new SchemaChange.RenameColumn("t", "note", "text"));
      backup =
          CompletableFuture.supplyAsync(
              () ->
                  CommandRun.run(
                      "backup",
                      "--connect",
                      cluster.getGrpcAddress(),
                      "--output",
                      directory.resolve("backup"),
                      "--json"));
      while (!backup.isDone() && !errors.capturedString().contains("table t is pending")) {
        LockSupport.parkNanos(10_000_000);
      }
    } finally {
      runSql("DROP EVENT TRIGGER log_ddl");
    }

    assertThat(backup.join().assertSuccess()).containsPattern("rows\\W+1");
    assertThat(errors.capturedString()).contains("table t is pending");
  }

  @Test
  void adviceForAnAdoptedForeignKeyLetsTheImportSucceed() throws SQLException {
    String definition = "CREATE TABLE t (id int8 PRIMARY KEY, parent int8 REFERENCES t)";
    attachTable(definition + "; INSERT INTO t VALUES (1, 2), (2, 1)");
    Path export = ImportFixtures.exportCluster(cluster, directory);
    dropTable();
    attachTable(definition);

    ImportFixtures.runImport(cluster, export).assertFailure("drop its constraint in PostgreSQL");
    runTableCommand("detach t");
    attachTable("ALTER TABLE t DROP CONSTRAINT t_parent_fkey");
    ImportFixtures.runImport(cluster, export).assertSuccess();
    runTableCommand("detach t");
    attachTable("ALTER TABLE t ADD FOREIGN KEY (parent) REFERENCES t");

    assertThat(listValues("id")).hasSize(2);
    assertThat(cluster.getService().getCatalog().join().getTable("t").indexes().hasForeignKey())
        .isTrue();
  }

  @Test
  void copyNamesAUniqueIndexThatItCannotCheck() throws SQLException {
    attachTable("CREATE TABLE t (id int8 PRIMARY KEY, period timetz, due time)");
    runTableCommand("add-index t by_period period --unique");
    runTableCommand("add-index t by_due due --unique");
    Catalog catalog = cluster.getService().getCatalog().join();

    assertThat(String.join("\n", TraitOmissions.listOmissions(catalog, Catalog.EMPTY)))
        .contains("by_period")
        .doesNotContain("by_due");
    assertThat(TraitOmissions.listOmissions(catalog, catalog)).isEmpty();
  }

  @Test
  void exportIsNotPublishedIfTheTableGeneratesOtherValues() throws SQLException {
    attachTable("CREATE TABLE t (id int8 PRIMARY KEY, next int8); INSERT INTO t VALUES (1, 7)");
    Path export = ImportFixtures.exportCluster(cluster, directory);
    dropTable();
    attachTable(
        "CREATE TABLE t (id int8 PRIMARY KEY, next int8 GENERATED ALWAYS AS (id + 1) STORED)");

    ImportFixtures.runImport(cluster, export)
        .assertFailure("line 1", "generates another value", "next");
  }

  @Test
  void copyOutputOmitsGeneratedColumnsAndPadsCharacters() throws IOException, SQLException {
    attachTable(
        "CREATE TABLE t (id int8 PRIMARY KEY, next int8 GENERATED ALWAYS AS (id + 1) STORED, code char(4))");

    importFile("rows.copy", "1\tab  \n").assertSuccess();
    importFile("rows.csv", "id,next,code\n2,3,c   \n").assertSuccess();

    assertThat(listValues("code")).containsExactlyInAnyOrder(Value.of("ab"), Value.of("c"));
    assertThat(listValues("next")).containsExactlyInAnyOrder(Value.of(2), Value.of(3));
  }

  @Test
  void emptyFieldTakesTheComputedDefault() throws IOException, SQLException {
    attachTable(
        "CREATE TABLE t (id int8 PRIMARY KEY, token text NOT NULL DEFAULT gen_random_uuid()::text, time timestamptz NOT NULL DEFAULT now(), tags jsonb NOT NULL DEFAULT '{}')");

    importFile("rows.csv", "id,token,time,tags\n1,,,\n").assertSuccess();

    assertThat(((Value.Text) listValues("token").getFirst()).value()).hasSize(36);
    assertThat(listValues("tags")).containsExactly(Value.of("{}"));
  }

  @Test
  void nullMarkLeavesAComputedColumnToPostgresql() throws IOException, SQLException {
    attachTable("CREATE TABLE t (id int8 PRIMARY KEY, time timestamptz NOT NULL DEFAULT now())");
    Path file = Files.writeString(directory.resolve("rows.csv"), "id,time\n1,NULL\n");

    ImportFixtures.runImport(cluster, "--table", "t", "--null=NULL", file).assertSuccess();

    assertThat(listValues("time")).singleElement().isInstanceOf(Value.Timestamp.class);
  }

  @Test
  void nullMarkLeavesATextHeldColumnToItsTrigger() throws IOException, SQLException {
    attachTable(
        """
        CREATE TABLE t (id int8 PRIMARY KEY, details jsonb NOT NULL);
        CREATE OR REPLACE FUNCTION set_details() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.details = to_jsonb(NEW.id); RETURN NEW; END';
        CREATE TRIGGER set_details BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION set_details()
        """);
    Path file = Files.writeString(directory.resolve("rows.csv"), "id,details\n1,NULL\n");

    ImportFixtures.runImport(cluster, "--table", "t", "--null=NULL", file).assertSuccess();

    assertThat(listValues("details")).containsExactly(Value.of("1"));
  }

  @Test
  void changedDefaultIsKeptAndIsNoValueForTheNullMark() throws IOException, SQLException {
    attachTable(
        "CREATE TABLE t (id int8 PRIMARY KEY, total int8 NOT NULL DEFAULT 1, time timestamptz(0))");
    attachTable("ALTER TABLE t ALTER total SET DEFAULT 2");
    Path file = Files.writeString(directory.resolve("marked.csv"), "id,total\n1,NULL\n");

    importFile("rows.csv", "id,total\n2,\n").assertSuccess();
    ImportFixtures.runImport(cluster, "--table", "t", "--null=NULL", file)
        .assertFailure("line 2", "column total cannot be null");

    assertThat(listValues("total")).containsExactly(Value.of(2));
    assertThat(
            CommandRun.run("table", "describe", "t", "--connect", cluster.getGrpcAddress())
                .assertSuccess())
        .contains("formerly 1");
    assertThat(
            TraitOmissions.listOmissions(cluster.getService().getCatalog().join(), Catalog.EMPTY))
        .noneMatch(line -> line.contains("column total"))
        .anyMatch(line -> line.matches(".*column time: .*rounding of its fractional seconds"));
  }

  @Test
  void exportWithChangedDefaultsImportsIntoATableWithThePresentOnes() throws SQLException {
    attachTable("CREATE TABLE t (id int8 PRIMARY KEY, total int8 DEFAULT 1, note text)");
    runSql("ALTER TABLE t ALTER total SET DEFAULT 2, ALTER note SET DEFAULT 'none'");
    attachTable("SELECT 1");
    cluster.commit("put-defaults", new Operation.RowPut("t", ImportFixtures.KEY, Map.of()));
    Path export = ImportFixtures.exportCluster(cluster, directory);
    dropTable();
    attachTable(
        "CREATE TABLE t (id int8 PRIMARY KEY, total int8 DEFAULT 2, note text DEFAULT 'none')");

    ImportFixtures.runImport(cluster, export).assertSuccess();

    assertThat(listValues("total")).containsExactly(Value.of(2));
  }

  @Test
  void importThatCannotResumeAfterAReplacedColumnAdvisesAnotherFile() throws IOException {
    Column total = Column.of("total", ColumnType.INT64).withDefault(Value.of(1));
    List<Column> columns = List.of(Column.of("id", ColumnType.INT64), total);
    ImportFixtures.changeSchema(
        cluster,
        new SchemaChange.CreateTable(new TableSchema("t", List.of("id"), List.of(), columns)));
    importFile("rows.csv", "id,total\n1,\n").assertSuccess();
    ImportFixtures.changeSchema(cluster, new SchemaChange.DropColumn("t", "total"));
    ImportFixtures.changeSchema(
        cluster, new SchemaChange.AddColumn("t", total.withDefault(Value.of(2))));

    importFile("rows.csv", "id,total\n1,\n")
        .assertFailure("cannot resume", "only the missing records");

    importFile("missing.csv", "id,total\n2,\n").assertSuccess();
    assertThat(listValues("id")).hasSize(2);
  }

  @Test
  void importResumesAfterAChangedDefault() throws IOException, SQLException {
    attachTable("CREATE TABLE t (id int8 PRIMARY KEY, total int8 NOT NULL DEFAULT 1)");
    importFile("rows.csv", "id,total\n1,\n").assertSuccess();
    attachTable("ALTER TABLE t ALTER total SET DEFAULT 2");

    importFile("rows.csv", "id,total\n1,\n").assertSuccess();
  }

  @Test
  void nullMarkIsNotTheDefaultOfATextHeldColumn() throws IOException, SQLException {
    attachTable("CREATE TABLE t (id int8 PRIMARY KEY, total numeric(20, 2) NOT NULL DEFAULT 0)");
    Path file = Files.writeString(directory.resolve("rows.csv"), "id,total\n1,NULL\n");

    ImportFixtures.runImport(cluster, "--table", "t", "--null=NULL", file)
        .assertFailure("line 2", "column total cannot be null");
  }

  @Test
  void fileWithOneInvalidValueWritesNothingAndItsCorrectionIsImportedOnce()
      throws IOException, SQLException {
    attachTable("CREATE TABLE t (id int8 PRIMARY KEY, tags jsonb)");
    String validLines =
        IntStream.range(0, 300)
            .mapToObj("%d,{}\n"::formatted)
            .collect(Collectors.joining("", "id,tags\n", ""));

    importFile("rows.csv", validLines + "300,{\n").assertFailure("line 302", "json");
    assertThat(listValues("id")).isEmpty();

    importFile("rows.csv", validLines + "300,[]\n").assertSuccess();
    assertThat(importFile("rows.csv", validLines + "300,[]\n").assertSuccess())
        .containsPattern("skipped\\W+301");
    assertThat(listValues("id")).hasSize(301);
  }

  @Test
  @StdIo
  void exportRestoreAndImportNameTheDefinitionsThatTheyOmit(StdErr errors)
      throws IOException, SQLException {
    attachTable(
        "CREATE TABLE t (id int8 PRIMARY KEY, total int8, refund int8, time timestamptz DEFAULT now(), CHECK (refund <= total))");
    String[] omissions = {
      "table t, column refund: any CHECK constraint", "table t, column time: its computed default"
    };
    Path export = ImportFixtures.exportCluster(cluster, directory);
    Path backup = export.resolveSibling("backup");
    Path configFile =
        EmbeddedCluster.writeConfig(
            directory.resolve("restored"), new ShardCounts(1, 1, 1), Settings.DEFAULTS);
    Catalog catalog = cluster.getService().getCatalog().join();

    assertThat(
            CommandRun.run("export", "--backup", backup, "--output", directory.resolve("second"))
                .errorOutput())
        .contains(omissions);
    assertThat(
            CommandRun.run(
                    "restore",
                    "--backup",
                    backup,
                    "--config",
                    configFile,
                    "--name",
                    EmbeddedCluster.NODE_NAME)
                .errorOutput())
        .contains(omissions);
    try (EmbeddedCluster target = ImportFixtures.startCluster(directory.resolve("target"))) {
      ImportFixtures.runImport(target, export).assertSuccess();
      assertThat(errors.capturedString()).contains(omissions);
    }
    assertThat(TraitOmissions.listOmissions(catalog, catalog)).isEmpty();
  }

  @Test
  void replacementAcceptsALineThatDependsOnAnEarlierBatch() throws IOException, SQLException {
    importVersions("1,3").assertSuccess();

    assertThat(listValues("version")).hasSize(301).containsOnlyOnce(Value.of(3));
  }

  @Test
  void replacementWithAnInvalidLineOfAnUnrepeatedKeyWritesNothing()
      throws IOException, SQLException {
    importVersions("999,-1").assertFailure("line 303", "written nothing");

    assertThat(listValues("version")).containsExactly(Value.of(1));
  }

  @Test
  void replacementWithAnInvalidLineOfARepeatedKeyWritesNothing() throws IOException, SQLException {
    importVersions("1,2").assertFailure("line 303");

    assertThat(listValues("version")).containsExactly(Value.of(1));
  }

  @Test
  void keyThatALaterBatchRepeatsWritesNothing() throws IOException, SQLException {
    attachTable("CREATE TABLE t (id int8 PRIMARY KEY, version int8 CHECK (version % 100 <> -1))");
    String text =
        IntStream.range(1, 302)
            .mapToObj("%d,1\n"::formatted)
            .collect(Collectors.joining("", "id,version\n", "1,2\n"));

    importFile("rows.csv", text).assertFailure("line 303", "written nothing");

    assertThat(listValues("version")).isEmpty();
  }

  @Test
  void replacementChecksEveryLineOfAKeyThatSpansSeveralSteps() throws IOException, SQLException {
    String versions =
        IntStream.rangeClosed(3, 600).mapToObj("1,%d\n"::formatted).collect(Collectors.joining());

    importVersions(versions + "1,600").assertFailure("line 901", "written nothing");

    assertThat(listValues("version")).containsExactly(Value.of(1));
  }

  @Test
  void linesOfOneKeyMayExceedATransaction() throws IOException, SQLException {
    attachTable("CREATE TABLE t (id int8 PRIMARY KEY, version int8, note text, tags jsonb)");

    importLargeVersions("{").assertFailure("line 42", "written nothing");

    assertThat(listValues("version")).isEmpty();
  }

  /** The lines have fewer characters than one pass holds, but more bytes than a transaction. */
  @Test
  void lineAfterTheFirstFullTransactionOfItsKeyIsChecked() throws IOException, SQLException {
    attachTable("CREATE TABLE t (id int8 PRIMARY KEY, note text, tags jsonb)");

    replaceRows(
            "id,note,tags\n" + "1,%s,{}\n".formatted("€".repeat(300_000)).repeat(40) + "1,x,{\n")
        .assertFailure("line 42", "written nothing");

    assertThat(listValues("id")).isEmpty();
  }

  @Test
  void linesOfOneKeyThatDependOnEachOtherMayExceedATransaction() throws IOException, SQLException {
    attachTable(
        "CREATE TABLE t (id int8 PRIMARY KEY, version int8, note text, tags jsonb); INSERT INTO t VALUES (1, 0);"
            + VERSION_TRIGGER);

    importLargeVersions("[]").assertSuccess();

    assertThat(listValues("version")).containsExactly(Value.of(41));
  }

  @Test
  void onlyTheFirstLineOfAKeyThatExceedsATransactionIsAnInsertion()
      throws IOException, SQLException {
    attachTable(
        """
        CREATE TABLE t (id int8 PRIMARY KEY, version int8, note text, tags jsonb);
        CREATE OR REPLACE FUNCTION check_first() RETURNS trigger LANGUAGE plpgsql AS
          $$BEGIN IF NEW.version <> 1 THEN RAISE 'version must be 1'; END IF; RETURN NEW; END$$;
        CREATE TRIGGER check_first BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION check_first()
        """);

    importLargeVersions("[]").assertSuccess();

    assertThat(listValues("version")).containsExactly(Value.of(41));
  }

  @Test
  void detachmentNamesTheIndexesAndThePolicyThatEnd() throws SQLException {
    attachTable("CREATE TABLE t (id int8 PRIMARY KEY, serial text, seen timestamptz)");
    runTableCommand("add-index t by_serial serial --unique");
    runTableCommand("set-expiry t --column seen --after 90d");

    assertThat(runTableCommand("detach t"))
        .contains("by_serial (serial), unique", "expire after 90d from seen");

    runTableCommand("attach t");
    assertThat(runTableCommand("detach t")).isEqualTo("Detached table t");
    runTableCommand("attach t");
  }

  private static String runTableCommand(String arguments) {
    String command = "table %s --connect %s".formatted(arguments, cluster.getGrpcAddress());
    return CommandRun.run((Object[]) command.split(" ")).assertSuccess();
  }

  /** Imports version 2 of row 1 in the first batch, and {@code lastLine} in the second. */
  private CommandRun importVersions(String lastLine) throws IOException, SQLException {
    attachTable(
        "CREATE TABLE t (id int8 PRIMARY KEY, version int8 CHECK (version % 100 <> -1)); INSERT INTO t VALUES (1, 1);"
            + VERSION_TRIGGER);
    String text =
        IntStream.range(2, 302)
            .mapToObj("%d,1\n"::formatted)
            .collect(Collectors.joining("", "id,version\n1,2\n", lastLine + "\n"));
    return replaceRows(text);
  }

  /** Imports 36 MB in versions 1 to 40 of row 1, and then version 41 with {@code lastTags}. */
  private CommandRun importLargeVersions(String lastTags) throws IOException {
    return replaceRows(
        IntStream.rangeClosed(1, 40)
            .mapToObj(version -> "1,%d,%s,{}\n".formatted(version, "x".repeat(900_000)))
            .collect(
                Collectors.joining("", "id,version,note,tags\n", "1,41,x," + lastTags + "\n")));
  }

  private CommandRun replaceRows(String text) throws IOException {
    return ImportFixtures.runImport(
        cluster,
        "--table",
        "t",
        "--replace",
        Files.writeString(directory.resolve("rows.csv"), text));
  }

  private CommandRun importFile(String name, String text) throws IOException {
    return ImportFixtures.runImport(
        cluster, "--table", "t", Files.writeString(directory.resolve(name), text));
  }

  private static List<Value> listValues(String columnName) {
    Operation scan = new Operation.RowScan("t", Map.of(), Map.of(), Map.of(), 1_000, null);
    return ((Result.Rows) cluster.commit(null, scan).results().getFirst())
        .rows().stream().map(row -> row.get(columnName)).toList();
  }

  private static void attachTable(String definition) throws SQLException {
    runSql(definition);
    CommandRun.run("table", "attach", "t", "--alter", "--connect", cluster.getGrpcAddress())
        .assertSuccess();
  }

  private static void runSql(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
