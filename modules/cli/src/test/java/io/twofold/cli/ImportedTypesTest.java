package io.twofold.cli;

import static io.twofold.cli.ImportFixtures.KEY;
import static io.twofold.cli.ImportFixtures.changeSchema;
import static io.twofold.cli.ImportFixtures.runImport;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.databases.PostgresServer;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ImportStep;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.StoreName;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Only a table that an import creates gets the compared types of the export. */
@Timeout(120)
@EnabledIf("io.twofold.databases.PostgresServer#isInstalled")
class ImportedTypesTest {
  private static final SchemaChange CREATION =
      new SchemaChange.CreateTable(
          new TableSchema(
              "t",
              List.of("id"),
              List.of(),
              List.of(Column.of("id", ColumnType.INT64), Column.of("total", ColumnType.STRING))));

  enum EarlierRun {
    NONE,
    STOPPED,
    ABORTED,
    ABORTED_TWICE
  }

  @TempDir static Path sharedDirectory;
  private static Path export;
  private static String exportDigest;

  @TempDir Path directory;
  private EmbeddedCluster target;

  @BeforeAll
  static void exportNumericColumn() throws IOException, SQLException {
    try (PostgresServer server = PostgresServer.start(sharedDirectory.resolve("server"));
        Connection connection = PostgresCommandsTest.connect(URI.create(server.getUrl()));
        Statement statement = connection.createStatement();
        EmbeddedCluster source =
            PostgresCommandsTest.startEmbeddedCluster(server, sharedDirectory)) {
      statement.execute("CREATE TABLE t (id int8 PRIMARY KEY, total numeric(24, 2) NOT NULL)");
      CommandRun.run("table", "attach", "t", "--connect", source.getGrpcAddress()).assertSuccess();
      export = ImportFixtures.exportCluster(source, sharedDirectory);
      runImport(source, export).assertSuccess();
      exportDigest =
          source.getService().getCatalog().join().imports().listRecords().getFirst().exportDigest();
    }
  }

  @BeforeEach
  void startTarget() throws IOException {
    target = ImportFixtures.startCluster(directory.resolve("target"));
  }

  @AfterEach
  void stopTarget() throws IOException {
    target.close();
  }

  @ParameterizedTest
  @EnumSource
  void existingTableKeepsItsStrings(EarlierRun earlierRun) {
    changeSchema(target, CREATION);
    simulateRun(earlierRun);

    assertThat(importAndPut("007")).isEqualTo(Value.of("007"));
  }

  @ParameterizedTest
  @EnumSource
  void createdTableGetsTheTypeOfTheExport(EarlierRun earlierRun) {
    simulateRun(earlierRun);

    assertThat(importAndPut("007")).isEqualTo(Value.of("7.00"));
  }

  @Test
  void tableThatIsRecreatedAfterAnAbortKeepsItsStrings() {
    simulateRun(EarlierRun.ABORTED);
    changeSchema(target, new SchemaChange.DropTable("t"));
    changeSchema(target, CREATION);

    assertThat(importAndPut("007")).isEqualTo(Value.of("007"));
  }

  /** Sends the steps of an import up to the creation of its table. */
  private void simulateRun(EarlierRun run) {
    if (run == EarlierRun.NONE) {
      return;
    }
    if (run == EarlierRun.ABORTED_TWICE) {
      simulateRun(EarlierRun.ABORTED);
    }
    ImportStep begin =
        new ImportStep.Begin(
            target.getService().getCatalog().join().version(),
            exportDigest,
            List.of(StoreName.ofTable("t")),
            0);
    target.getService().runImportStep(begin).join();
    changeSchema(target, CREATION);
    if (run != EarlierRun.STOPPED) {
      runImport(target, "--abort").assertSuccess();
    }
  }

  /** Returns the value that a put of {@code text} stores after the import. */
  private Value importAndPut(String text) {
    runImport(target, export).assertSuccess();
    target.commit("put", new Operation.RowPut("t", KEY, Map.of("total", Value.of(text))));
    Result row = target.commit(null, new Operation.RowGet("t", KEY, false)).results().getFirst();
    return ((Result.Row) row).columns().get("total");
  }
}
