package io.twofold.cli;

import static io.twofold.client.Operations.columns;
import static io.twofold.client.Operations.getDocument;
import static io.twofold.client.Operations.scanRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Result;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports the unedited files that PostgreSQL 15's COPY and mongoexport 100.13 wrote. */
@Timeout(120)
class DatabaseExportImportTest {
  private static final Path FILES = Path.of("src/test/resources/import");

  @TempDir static Path directory;
  private static SingleNodeCluster cluster;
  private static int storeCount;
  private final String name = "store" + storeCount++;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new SingleNodeCluster(directory);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void createStores() {
    Stream<Column> values =
        Stream.of(
            Column.of("name", ColumnType.STRING),
            Column.of("active", ColumnType.BOOL),
            Column.of("at", ColumnType.TIMESTAMP),
            Column.of("day", ColumnType.DATE),
            Column.ofDecimal("amount", 12, 2),
            Column.of("ratio", ColumnType.FLOAT64),
            Column.of("data", ColumnType.BYTES),
            Column.of("ref", ColumnType.UUID));
    List<Column> all =
        Stream.concat(
                Stream.of(Column.of("id", ColumnType.INT64)), values.map(Column::withNullable))
            .toList();
    cluster.client.createTable(new TableSchema(name, List.of("id"), List.of(), all));
    cluster.client.createCollection(name);
  }

  @ParameterizedTest
  @CsvSource({
    "postgres.csv, --json",
    "postgres-force-quote.csv, --json",
    "postgres-no-header.csv, --no-header",
    "postgres.txt, --json",
    "postgres-header.txt, --format=postgres-text"
  })
  void eachFormOfCopyLoadsTheSameRows(String file, String option) {
    runImport("--table", FILES.resolve(file), option).assertSuccess();

    List<Map<String, Value>> rows = scanTable();
    assertThat(rows)
        .extracting(row -> row.get("name"))
        .containsExactly(
            Value.of("tab\there, \"quoted\"\nnext \\ line\r"),
            Value.of("\\N"),
            Value.NULL,
            Value.of(""),
            Value.of(" Zoë 🚚 \b\f\013"),
            Value.of("\\."));
    assertThat(rows.get(0))
        .containsAllEntriesOf(
            columns(
                "active",
                true,
                "at",
                Instant.parse("2027-01-07T10:00:00Z"),
                "day",
                LocalDate.of(2027, 1, 7)))
        .containsAllEntriesOf(
            columns(
                "amount",
                new BigDecimal("1234.50"),
                "data",
                new byte[] {0, -1, 16},
                "ref",
                UUID.fromString("f23e4567-e89b-12d3-a456-426614174000")));
    assertThat(rows.get(1))
        .containsAllEntriesOf(
            columns("active", false, "at", Instant.parse("1850-06-01T01:02:03.123456Z")))
        .containsAllEntriesOf(columns("ratio", 1e300, "data", new byte[0]));
    assertThat(rows.get(2).values()).containsOnly(Value.of(3), Value.NULL);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-canonical", "-array", "-pretty"})
  void eachFormOfMongoexportLoadsTheSameDocuments(String form) {
    runImport("--collection", FILES.resolve("mongoexport" + form + ".json")).assertSuccess();

    assertDocument(
        "65a1b2c3d4e5f60718293a4b",
        "{'at':'2027-01-07T10:00:00.500Z','old':'1969-12-31T23:59:59Z','n':7,"
            + "'big':9007199254740993,'x':2.0,'price':12.50,'route':"
            + "{'_id':'65a1b2c3d4e5f60718293a4c','readings':[{'speed':41.5},null,'Zoë\\n🚚']}}");
    assertDocument("17/9", "{'nan':{'$numberDouble':'NaN'},'data':'AP8=','key':'k','value':{}}");
    assertDocument("42", "{}");
    assertDocument("f23e4567-e89b-12d3-a456-426614174000", "{'empty':[]}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a.csv   | --json             | id,at,/1,2027-01-07T10:00:00+0000,
          a.csv   | --json             | id,at/1,2027-01-07 11:00:00 +01,,
          a.csv   | --time-zone=CET    | id,at/1,2027-01-07 11:00:00
          a.csv   | --null=\\N         | id,at,name/1,2027-01-07 10:00:00 UTC,\\N
          a.tsv   | --json             | at\tid\tname\t/2027-01-07 10:00Z\t1\t\\N/\\.
          a.tsv   | --columns=at,id    | 2027-01-07 10:00Z\t1
          a.txt   | --json             | {"id":1,"at":"2027-01-07T10:00:00+0000"}
          a.json  | --json             | {"_id":{"$numberLong":"1"},"at":{"$date":"2027-01-07T10:00:00Z"}}
          """)
  void otherSpellingsLoadTheSameRow(String file, String option, String lines) throws IOException {
    runImport("--table", writeLines(file, lines), option).assertSuccess();

    assertThat(scanTable())
        .singleElement()
        .satisfies(
            row ->
                assertThat(row)
                    .containsAllEntriesOf(
                        columns(
                            "id", 1, "at", Instant.parse("2027-01-07T10:00:00Z"), "name", null)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a.csv  | --json          | id,name/1,a/2,\\N/3,b       | line 3: \\N may mean null
          a.tsv  | --format=csv    | id\tname/1\t\\N             | --format postgres-text
          a.tsv  | --json          | id\tname/1\tC:\\temp        | reads differently
          a.tsv  | --json          | 1\ta                        | has 2 fields, expected 9
          a.tsv  | --json          | id\tname\tactiv/1\ta\tt     | unknown column 'activ'
          a.csv  | --json          | id,at/1,2027-01-07 10:00:00 | --time-zone
          a.csv  | --time-zone=CET | id,at/1,2027-10-31 02:30:00 | occurs 2 times
          a.csv  | --json          | id,at/1,infinity            | RFC 3339
          a.csv  | --json          | id,amount/1,0.001           | 2 after
          a.csv  | --json          | id,name/1,a,b               | the row has 3 fields
          a.json | --json          | {"_id":1}/{"_id":2          | line 2: the file is not valid JSON
          """)
  void ambiguousInputNamesItsCause(String file, String option, String lines, String expectedText)
      throws IOException {
    runImport("--table", writeLines(file, lines), option).assertFailure(expectedText);

    assertThat(scanTable()).isEmpty();
  }

  @Test
  void exportedTimestampThatOnlyTheFirstReleaseAcceptedStillImports() throws IOException {
    String time = "+10000-01-01T07:59:59Z";
    runImport("--table", writeLines("a.jsonl", "{\"id\":1,\"at\":\"" + time + "\"}"))
        .assertSuccess();

    assertThat(scanTable().getFirst().get("at").asInstant()).hasToString(time);
  }

  private static Path writeLines(String file, String lines) throws IOException {
    return Files.writeString(directory.resolve(file), lines.replace('/', '\n'));
  }

  private CommandRun runImport(String targetOption, Path file, String... options) {
    Stream<Object> arguments =
        Stream.of("import", "--connect", cluster.getGrpcAddress(), targetOption, name, file);
    return CommandRun.run(Stream.concat(arguments, Stream.of(options)).toArray());
  }

  private List<Map<String, Value>> scanTable() {
    return ((Result.Rows) cluster.client.read(scanRows(name, Map.of(), 0, null)).getFirst()).rows();
  }

  private void assertDocument(String key, String expectedJson) {
    assertThat(cluster.client.read(getDocument(name, key, "")))
        .containsExactly(new Result.Document(expectedJson.replace('\'', '"')));
  }
}
