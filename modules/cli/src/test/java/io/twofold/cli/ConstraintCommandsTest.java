package io.twofold.cli;

import static io.twofold.cli.CommandRun.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.IndexChanges;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableIndexes;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionError;
import io.twofold.model.Value;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.topology.metadata.CatalogCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Unique indexes and foreign keys through the commands and HTTP, and in an export. */
@Timeout(120)
class ConstraintCommandsTest {
  private static final TableSchema DRIVERS =
      new TableSchema(
          "drivers",
          List.of("id"),
          List.of(),
          List.of(
              Column.of("id", ColumnType.INT64),
              Column.of("licence", ColumnType.STRING),
              Column.of("mentor", ColumnType.INT64)));

  @TempDir Path directory;

  @Test
  void constraintsAreAddedAndSurviveAnExport() throws Exception {
    Path backup = directory.resolve("backup");
    try (SingleNodeCluster source = startCluster("source")) {
      source.client.createTable(DRIVERS);
      assertThat(findErrorCode(source, "load", putDriver(1, "A", 2), putDriver(2, "A", 1)))
          .isNull();
      runOn(source, "table add-index drivers by_licence licence --unique")
          .assertFailure("row (id=1) and row (id=2) both have", "has been dropped");
      runOn(source, "table add-index drivers by_licence licence --references drivers")
          .assertFailure("expected the types of the key of table drivers, [id int64]");
      assertThat(findErrorCode(source, "repair", putDriver(2, "B", 1))).isNull();

      runOn(source, "table add-index drivers by_licence licence --unique").assertSuccess();
      runOn(source, "table add-index drivers by_licence licence")
          .assertFailure("different definition");
      String body = "{'name':'by_mentor','columns':['mentor'],'references':'drivers'}";
      assertThat(source.post("/v1/tables/drivers/indexes", body).text().replace('"', '\''))
          .isEqualToIgnoringWhitespace(
              "{'indexes':[{'name':'by_licence','columns':['licence'],'unique':true},%s]}"
                  .formatted(body));
      runOn(source, "backup --output " + backup).assertSuccess();
    }
    Path export = directory.resolve("export");
    run("export", "--backup", backup, "--output", export).assertSuccess();

    try (SingleNodeCluster copy = startCluster("copy")) {
      runOn(copy, "import " + export).assertSuccess();

      assertThat(runOn(copy, "table list-indexes drivers").assertSuccess())
          .containsPattern("by_licence +licence +unique")
          .containsPattern("by_mentor +mentor +references drivers");
      assertThat(findErrorCode(copy, "duplicate", putDriver(3, "A", 1)))
          .isEqualTo(ErrorCode.ALREADY_EXISTS);
      assertThat(findErrorCode(copy, "orphan", putDriver(3, "C", 4)))
          .isEqualTo(ErrorCode.CHECK_FAILED);
    }
  }

  @Test
  void documentIndexesAreAddedAndSurviveAnExport() throws Exception {
    Path backup = directory.resolve("backup");
    try (SingleNodeCluster source = startCluster("source")) {
      runOn(source, "collection create trips").assertSuccess();
      assertThat(findErrorCode(source, "load", putTrip("a", 1), putTrip("b", 2), putTrip("c", 3)))
          .isNull();
      runOn(source, "collection add-index trips by_driver /driver/id --unique")
          .assertFailure("documents 'a' and 'b' have the same values at /driver/id");
      runOn(source, "collection add-index trips by_driver /driver/id /day").assertSuccess();
      runOn(source, "collection add-index trips unused /other").assertSuccess();
      runOn(source, "collection drop-index trips unused").assertSuccess();
      String body = "{'name':'by_day','paths':['/day'],'unique':true}";
      assertThat(source.post("/v1/collections/trips/indexes", body).text().replace('"', '\''))
          .isEqualToIgnoringWhitespace(
              "{'indexes':[{'name':'by_driver','paths':['/driver/id','/day']},%s]}"
                  .formatted(body));
      runOn(source, "backup --output " + backup).assertSuccess();
    }
    Path export = directory.resolve("export");
    run("export", "--backup", backup, "--output", export).assertSuccess();

    try (SingleNodeCluster copy = startCluster("copy")) {
      runOn(copy, "import " + export).assertSuccess();

      assertThat(runOn(copy, "collection list-indexes trips").assertSuccess())
          .containsPattern("by_day +/day +unique");
      assertThat(findErrorCode(copy, "duplicate", putTrip("d", 3)))
          .isEqualTo(ErrorCode.ALREADY_EXISTS);
      String lookup =
          """
          {'operations': [{'op': 'document.scan', 'collection': 'trips', 'index': 'by_driver', 'path': '/day',
            'key': {'/driver/id': 'x'}, 'from': {'/day': 2}, 'to': {'/day': 3}}]}
          """;
      assertThat(copy.post("/v1/transactions", lookup).text().replace('"', '\''))
          .containsIgnoringWhitespaces("'documents':[{'key':'b','value':2}]");
    }
  }

  @Test
  void violatedConstraintDoesNotKeepAnImportFromAddingTheOthers() throws Exception {
    Path backup = directory.resolve("backup");
    try (SingleNodeCluster source = startCluster("source")) {
      source.client.createTable(DRIVERS);
      runOn(source, "collection create trips").assertSuccess();
      runOn(source, "collection add-index trips by_day /day --unique").assertSuccess();
      Operation[] writes = {putDriver(1, "A", 1), putDriver(2, "A", 1), putTrip("a", 1)};
      assertThat(findErrorCode(source, "load", writes)).isNull();
      runOn(source, "backup --output " + backup).assertSuccess();
    }
    Path export = directory.resolve("export");
    run("export", "--backup", backup, "--output", export).assertSuccess();
    // As in a backup that was taken before the addition was undone.
    editCatalog(
        export,
        catalog ->
            catalog.apply(
                SchemaChange.AddIndex.ofUnique("drivers", "by_licence", List.of("licence"))));

    try (SingleNodeCluster copy = startCluster("copy")) {
      runOn(copy, "import " + export).assertSuccess();

      assertThat(runOn(copy, "table list-indexes drivers").assertSuccess())
          .doesNotContain("by_licence");
      assertThat(findErrorCode(copy, "duplicate", putTrip("b", 1)))
          .isEqualTo(ErrorCode.ALREADY_EXISTS);
    }
    // As in an export whose data was edited, and in one with another program's accepted rows.
    for (var phase : List.of(TableIndexes.Phase.VALID, TableIndexes.Phase.REVALIDATING)) {
      editCatalog(
          export, catalog -> IndexChanges.changePhase(catalog, "drivers", "by_licence", phase));

      try (SingleNodeCluster copy = startCluster("copy-" + phase)) {
        runOn(copy, "import " + export).assertFailure("index by_licence of table drivers");

        assertThat(findErrorCode(copy, "duplicate", putTrip("b", 1)))
            .isEqualTo(ErrorCode.ALREADY_EXISTS);
      }
    }
  }

  private static void editCatalog(Path export, UnaryOperator<Catalog> edit) throws IOException {
    Path file = export.resolve("outcomes/source.json");
    String text = Files.readString(file);
    String encoded = text.replaceFirst("(?s).*\"catalog\":\"([^\"]*)\".*", "$1");
    ByteWriter edited = new ByteWriter();
    CatalogCodec.encode(
        edit.apply(CatalogCodec.decode(new ByteReader(Base64.getDecoder().decode(encoded)))),
        edited);
    Files.writeString(
        file, text.replace(encoded, Base64.getEncoder().encodeToString(edited.toByteArray())));
  }

  private static Operation putTrip(String key, int day) {
    return new Operation.DocumentPut(
        "trips", key, "{\"driver\":{\"id\":\"x\"},\"day\":" + day + "}");
  }

  private SingleNodeCluster startCluster(String name) throws Exception {
    return new SingleNodeCluster(Files.createDirectory(directory.resolve(name)));
  }

  private static CommandRun runOn(SingleNodeCluster cluster, String command) {
    return run((Object[]) (command + " --connect " + cluster.getGrpcAddress()).split(" "));
  }

  private static ErrorCode findErrorCode(
      SingleNodeCluster cluster, String id, Operation... writes) {
    TransactionError error =
        cluster.client.submit(new Request.OneShot(id, List.of(writes))).join().error();
    return error == null ? null : error.code();
  }

  private static Operation putDriver(long id, String licence, long mentor) {
    return new Operation.RowPut(
        "drivers",
        Map.of("id", Value.of(id)),
        Map.of("licence", Value.of(licence), "mentor", Value.of(mentor)));
  }
}
