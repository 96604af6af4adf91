package io.twofold.cli;

import static io.twofold.client.Operations.columns;
import static io.twofold.client.Operations.getDocument;
import static io.twofold.client.Operations.scanRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Operation.RowDelete;
import io.twofold.model.Operation.RowGet;
import io.twofold.model.Operation.RowPut;
import io.twofold.model.Operation.RowUpdate;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HexFormat;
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
  private String name = "store" + storeCount++;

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

  @Test
  void mongoexportOfAManagedCollectionLoadsItsDocumentsAsWritten() throws IOException {
    String lines =
        """
        {"_id":"managed-object","_twofold":{"version":2},"_twofold:_id":1,"a":2}
        {"_id":"managed-array","_twofold":{"version":2},"_twofold_value":[1]}
        """;

    runImport("--collection", Files.writeString(directory.resolve("managed.json"), lines))
        .assertSuccess();

    assertDocument("managed-object", "{'_id':1,'a':2}");
    assertDocument("managed-array", "[1]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a.csv   | --json             | id,at,/1,2027-01-07T10:00:00+0000,
          a.csv   | --json             | id,at/1,2027-01-07 11:00:00 +01,,
          a.csv   | --json             | "id";at/1;2027-01-07T10:00:00Z
          a.csv   | --json             | id\tat/1\t2027-01-07T10:00:00Z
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
  @ValueSource(strings = {"code/FR//", "code,country/FR,France/,"})
  void emptyRowIsSkippedBesideANullMark(String lines) throws IOException {
    name += "_countries";
    List<Column> columns =
        List.of(
            Column.of("code", ColumnType.STRING),
            Column.of("country", ColumnType.STRING).withNullable());
    cluster.client.createTable(new TableSchema(name, List.of("code"), List.of(), columns));

    runImport("--table", writeLines("a.csv", lines), "--null=NA", "--empty-rows=skip")
        .assertSuccess();

    assertThat(scanTable()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void rowOfQuotedEmptyStringsIsKeptBesideANullMark(String lineEnd) throws IOException {
    name += "_countries";
    List<Column> columns =
        List.of(Column.of("code", ColumnType.STRING), Column.of("country", ColumnType.STRING));
    cluster.client.createTable(new TableSchema(name, List.of("code"), List.of(), columns));
    // The first row exceeds the parser's buffer. An imported empty row would repeat the key "".
    String lines = "code,country/FR,\"%s\"/,/\"\",\"\"/,/".formatted("\uD83D\uDE00/".repeat(5_000));

    runImport(
            "--table",
            writeLines("a.csv", lines.replace("/", lineEnd)),
            "--null=NA",
            "--empty-rows=skip")
        .assertSuccess();

    assertThat(scanTable())
        .hasSize(2)
        .contains(Map.of("code", Value.of(""), "country", Value.of("")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "NA,Namibia,15 | code",
        "FR,NA,20 | country",
        "FR,France,NA | tax",
        "NA,NA,NA | code"
      })
  void nullMarkInANotNullColumnIsRefused(String line, String column) throws IOException {
    name += "_countries";
    List<Column> columns =
        List.of(
            Column.of("code", ColumnType.STRING),
            Column.of("country", ColumnType.STRING),
            Column.of("tax", ColumnType.INT64).withDefault(Value.of(19)));
    cluster.client.createTable(new TableSchema(name, List.of("code"), List.of(), columns));

    runImport("--table", writeLines("a.csv", "code,country,tax/" + line), "--null=NA")
        .assertFailure("line 2", "column " + column + " cannot be null");

    assertThat(scanTable()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"code/FR//", "code,country/FR,France/,"})
  void rowThatCopyWritesForEmptyStringsIsRefusedUnlessItIsKept(String lines) throws IOException {
    name += "_countries";
    List<Column> columns =
        List.of(
            Column.of("code", ColumnType.STRING),
            Column.of("country", ColumnType.STRING).withNullable());
    cluster.client.createTable(new TableSchema(name, List.of("code"), List.of(), columns));
    Path file = writeLines("a.csv", lines);

    runImport("--table", file, "--null=NA").assertFailure("line 3", "--empty-rows keep");
    assertThat(scanTable()).isEmpty();

    runImport("--table", file, "--null=NA", "--empty-rows=keep").assertSuccess();
    assertThat(scanTable()).hasSize(2);
  }

  /** {@code COPY (FORMAT csv, NULL 'NA')} writes the empty string without quotes. */
  @Test
  void emptyStringOfCopyIsKeptBesideANullMark() throws IOException {
    assertThat(importEmptyCurrencyBesideANullMark()).isEqualTo(Value.of(""));
  }

  private Value importEmptyCurrencyBesideANullMark() throws IOException {
    name += "_charges";
    List<Column> columns =
        List.of(
            Column.of("id", ColumnType.INT64),
            Column.of("currency", ColumnType.STRING).withDefault(Value.of("EUR")));
    cluster.client.createTable(new TableSchema(name, List.of("id"), List.of(), columns));
    runImport("--table", writeLines("a.csv", "id,currency/1,"), "--null=NA").assertSuccess();
    return scanTable().getFirst().get("currency");
  }

  @Test
  void surplusNullMarkIsAField() throws IOException {
    name += "_people";
    List<Column> columns =
        List.of(
            Column.of("name", ColumnType.STRING),
            Column.of("city", ColumnType.STRING).withNullable());
    cluster.client.createTable(new TableSchema(name, List.of("name"), List.of(), columns));

    runImport("--table", writeLines("a.csv", "name,city/Smith,John,NA"), "--null=NA")
        .assertFailure("line 2", "the row has 3 fields");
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
          a.tsv  | --json          | id\tnme/1\ta                 | unknown column 'nme'
          a.csv  | --json          | id,data/1,00FF/2,0a1b       | line 2: column data has '00FF'
          a.csv  | --json          | id,data/1,0x00FF            | --bytes hex
          a.csv  | --json          | id,data/1,NULL/2,NULL/3,AB  | --bytes hex
          a.tsv  | --json          | id\tdata/1\t00FF             | --bytes hex
          a.csv  | --bytes=hex     | id,data/1,AP8=              | expects hexadecimal
          a.csv  | --json          | id,at/1,+12345-01-01T00:00:00Z | years 0000 to 9999
          a.csv  | --json          | id,day/1,+12345-01-01       | expects date
          a.json | --json          | {"id":1,"at":"-0001-01-01T00:00:00Z"} | years 0000 to 9999
          a.csv  | --json          | id,ratio/1,1e-400           | too small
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a.csv   | --bytes=hex    | id,data/1,0000Ff/2,0x00         | 0000ff
          a.csv   | --bytes=base64 | id,data/1,AAAA                  | 000000
          a.csv   | --json         | id,data/1,AAAA/2,AP8=/3,Zm9v    | 000000
          a.jsonl | --json         | {"id":1,"data":"AAAA"}          | 000000
          """)
  void bytesAreReadInTheEncodingThatIsGivenOrEvident(
      String file, String option, String lines, String expectedHex) throws IOException {
    runImport("--table", writeLines(file, lines), option).assertSuccess();

    assertThat(scanTable().getFirst())
        .containsEntry("data", Value.of(HexFormat.of().parseHex(expectedHex)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a.tsv | code\ttitle/a\tb             | line 1: unknown column 'title'
          a.tsv | Part no.\tTitle/a\tb         | line 1: the line may be a header or a row
          a.tsv | code\tlabel/a\tb/code\tlabel | line 3: the line repeats the header
          a.tsv | code\tlabel/\t/code\tb       | line 2: a line of empty fields reads differently
          a.csv | code,label/a,b/code,label    | line 3: the line repeats the header
          """)
  void headerIsNotImportedAsARowOfStrings(String file, String lines, String expectedText)
      throws IOException {
    List<Column> columns =
        List.of(Column.of("code", ColumnType.STRING), Column.of("label", ColumnType.STRING));
    name += "_strings";
    cluster.client.createTable(new TableSchema(name, List.of("code"), List.of(), columns));
    Path path = writeLines(file, lines);

    runImport("--table", path).assertFailure(expectedText);
    assertThat(scanTable()).isEmpty();

    runImport("--table", path, "--no-header", "--replace").assertSuccess();
    assertThat(scanTable()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'_id':'1'}/{'_id':2}/{'_id':1}",
        "{'_id':1}/{'_id':2}/{'_id':'1'}",
        "{'_id':{'$oid':'65a1b2c3d4e5f60718293a4b'}}/{'_id':2}/{'_id':'65a1b2c3d4e5f60718293a4b'}"
      })
  void idsOfDifferentTypesMustNotShareAKey(String lines) throws IOException {
    runImport("--collection", writeLines("a.json", lines.replace('\'', '"')), "--replace")
        .assertFailure("line 1", "line 3", "the same key");

    assertThat(cluster.client.read(getDocument(name, "2", ""))).containsExactly(Result.NONE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'$date':'2021-06-30T20:00:00.000-0700'}             | 2021-07-01T03:00:00Z
          {'$date':'2021-07-01T05:00:00+02'}                   | 2021-07-01T03:00:00Z
          {'$date':1625108400000}                              | 2021-07-01T03:00:00Z
          {'$binary':'AP8=','$type':'00'}                      | AP8=
          {'$binary':'8j5FZ+ibEtOkVkJmFBdAAA==','$type':'4'}   | f23e4567-e89b-12d3-a456-426614174000
          {'$uuid':'f23e4567-e89b-12d3-a456-426614174000'}     | f23e4567-e89b-12d3-a456-426614174000
          """)
  void wrapperIsConvertedInAFileWhoseIdIsNotFirst(String wrapper, String expected)
      throws IOException {
    String line = "\uFEFF{'Value':" + wrapper + ",'_id':'a'}";

    runImport("--collection", writeLines("a.json", line.replace('\'', '"'))).assertSuccess();

    assertDocument("a", "{'Value':'" + expected + "'}");
  }

  @ParameterizedTest
  @CsvSource({"trim, a b", "keep, ' a b'"})
  void spaceAfterEachSeparatorNeedsAnOption(String mode, String expected) throws IOException {
    Path file = writeLines("a.csv", "id, name/1, a b");
    runImport("--table", file).assertFailure("line 2", "--spaces trim");

    runImport("--table", file, "--spaces=" + mode).assertSuccess();

    assertThat(scanTable().getFirst()).containsEntry("name", Value.of(expected));
  }

  @Test
  void idThatRepeatsWithItsTypeIsReplaced() throws IOException {
    String lines = "{'_id':1,'n':1}/{'_id':'a'}/{'_id':{'$numberLong':'1'},'n':2}";
    runImport("--collection", writeLines("a.json", lines.replace('\'', '"')), "--replace")
        .assertSuccess();

    assertDocument("1", "{'n':2}");
  }

  @Test
  void extendedYearOfAnExportImportsAndIsFoundButIsNotWrittenAgain() throws IOException {
    String time = "+10000-01-01T07:59:59Z";
    String table = name + "_times";
    Path export = directory.resolve(name);
    Files.createDirectories(export.resolve("collections"));
    String schema =
        """
        {"name": "%s", "partition_key": ["at"], "columns": [{"name": "at", "type": "timestamp"},
          {"name": "until", "type": "timestamp", "default": "%s"}]}"""
            .formatted(table, time);
    Files.writeString(
        Files.createDirectory(export.resolve("schemas")).resolve(table + ".json"), schema);
    Files.writeString(
        Files.createDirectory(export.resolve("tables")).resolve(table + ".jsonl"),
        "{\"at\":\"%s\",\"until\":\"%1$s\"}".formatted(time));

    CommandRun.run("import", "--connect", cluster.getGrpcAddress(), export).assertSuccess();

    Map<String, Value> key = columns("at", time);
    Result.Row row = (Result.Row) cluster.client.read(new RowGet(table, key, false)).getFirst();
    assertThat(row.columns().values()).containsOnly(Value.of(Instant.parse(time)));
    Map<String, Value> validTime = columns("until", Instant.EPOCH);
    assertThat(transact(new RowPut(table, key, validTime))).isEqualTo(Status.INVALID);
    assertThat(transact(new RowUpdate(table, key, columns("until", time))))
        .isEqualTo(Status.INVALID);
    assertThat(transact(new RowUpdate(table, key, validTime))).isEqualTo(Status.COMMITTED);
    assertThat(transact(new RowDelete(table, key))).isEqualTo(Status.COMMITTED);
    assertThatThrownBy(() -> Column.of("at", ColumnType.TIMESTAMP).withDefault(Value.of(time)))
        .hasMessageContaining("years 0000 to 9999");
  }

  private static Status transact(Operation operation) {
    return cluster.client.transact(UUID.randomUUID().toString(), operation).status();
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
