package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class ImportCommandTest {
  @TempDir static Path directory;
  private static EmbeddedCluster cluster;
  private static int tableCount;
  private String table;

  @BeforeAll
  static void startCluster() throws IOException {
    ShardCounts shardCounts = new ShardCounts(1, 2, 1);
    cluster =
        new EmbeddedCluster(
            EmbeddedCluster.writeConfig(directory, shardCounts, Settings.DEFAULTS), true);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void createTable() {
    table = "depots" + tableCount++;
    List<Column> columns =
        List.of(
            Column.of("id", ColumnType.INT64),
            Column.of("stock", ColumnType.INT64).withDefault(Value.of(5)).withMin(Value.of(0)),
            Column.of("name", ColumnType.STRING).withNullable());
    TableSchema schema = new TableSchema(table, List.of("id"), List.of(), columns);
    cluster.getService().changeSchema(new SchemaChange.CreateTable(schema)).join();
  }

  @Test
  void csvFromASpreadsheetKeepsNullEmptyAndQuotedFieldsApart() throws IOException {
    String text =
        "\uFEFFName;ID;stock\r\n;1;\r\n\"\";2; 7\r\n;;\r\n  \r\n\"a;\"\"b\"\"\nc\";3;0\r\n";

    importText("depots.CSV", text, "--delimiter", ";").assertSuccess();

    assertThat(readRow(1)).containsEntry("name", Value.NULL).containsEntry("stock", Value.of(5));
    assertThat(readRow(2)).containsEntry("name", Value.of("")).containsEntry("stock", Value.of(7));
    assertThat(readRow(3)).containsEntry("name", Value.of("a;\"b\"\nc"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a.csv   | id,stock/1,1/2,1.5                   | line 3: column stock expects int64
          a.csv   | id,stock/1,1//2,-1                   | line 4: value -1 is outside the bounds
          a.csv   | id,name/1,"two/lines"/2              | line 4: the row has 1 fields
          a.csv   | id,name/1,a/2,"open                  | line 3:
          a.csv   | id,stock/1,1/99999999999999999999,1  | line 3: value 99999999999999999999 of
          a.csv   | id:stock/1:1                         | line 1: unknown column 'id:stock'
          a.csv   | id,id/1,1                            | line 1: the header names column id twice
          a.jsonl | {"id":1}/{"id":2,"stok":1}           | line 2: unknown column 'stok'
          a.csv   | /                                    | line 2: the file is empty
          a.jsonl | {"id":1}//{"id":2                    | line 3: the line is not valid JSON
          a.jsonl | {"id":1}/{"stock":2}                 | line 2: table
          """)
  void badInputNamesItsLineAndWritesNothing(String fileName, String lines, String expectedText)
      throws IOException {
    importText(fileName, lines.replace('/', '\n')).assertFailure(fileName + ", " + expectedText);

    assertThat(readRow(1)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"a.csv|,", "a.copy|;"})
  void byteOrderMarkOfAConcatenatedFileIsRefused(String fileName, String delimiter)
      throws IOException {
    String text = "\uFEFFa,1\n\uFEFFb,2\n".replace(",", delimiter);

    importText(fileName, text, "--columns", "name,id", "--delimiter", delimiter)
        .assertFailure("line 2: the line starts with a byte order mark");
    assertThat(readRow(1)).isEmpty();
  }

  @Test
  void copyFieldThatMayBeInEscapeFormatNeedsAnExplicitEncoding() throws IOException {
    Column column = Column.of("data", ColumnType.BYTES).withNullable();
    cluster.getService().changeSchema(new SchemaChange.AddColumn(table, column)).join();

    importText("a.copy", "1\ttest\n", "--columns", "id,data")
        .assertFailure("line 1:", "bytea_output");
    assertThat(readRow(1)).isEmpty();
    importText("a.copy", "1\ttest\n", "--columns", "id,data", "--bytes", "base64").assertSuccess();
  }

  @Test
  void repeatedImportResumesAndOverwritesNoLaterChange() throws IOException {
    String text =
        "id\n" + IntStream.range(0, 600).mapToObj(id -> id + "\n").collect(Collectors.joining());
    cluster.commit(table + "-conflict", new Operation.RowPut(table, toKey(550), Map.of()));
    importText("a.csv", text)
        .assertFailure("line 552:", "before line 502 are imported", "--replace");
    cluster.commit(
        table + "-repair",
        new Operation.RowDelete(table, toKey(550)),
        new Operation.RowAdd(table, toKey(1), Map.of("stock", Value.of(1))));

    assertThat(importText("a.csv", text, "--json").assertSuccess())
        .isEqualTo("{\"imported\":100,\"skipped\":500}");

    assertThat(readRow(1)).containsEntry("stock", Value.of(6));
    assertThat(readRow(599)).isNotEmpty();
  }

  @Test
  void arrayOnOneLineIsImportedInSeveralBatchesAndResumes() throws IOException {
    String text =
        IntStream.range(0, 600)
            .mapToObj(id -> "{\"_id\":" + id + "}")
            .collect(Collectors.joining(",", "[", "]"));

    assertThat(importText("a.json", text, "--json").assertSuccess())
        .isEqualTo("{\"imported\":600,\"skipped\":0}");
    assertThat(readRow(599)).isNotEmpty();
    assertThat(importText("a.json", text, "--json").assertSuccess())
        .isEqualTo("{\"imported\":0,\"skipped\":600}");
  }

  @Test
  void lastRecordOfAKeyWinsWithReplace() throws IOException {
    String text =
        "id,stock\n"
            + IntStream.range(0, 3000)
                .mapToObj(i -> i % 300 + "," + i + "\n")
                .collect(Collectors.joining());

    importText("a.csv", text, "--replace").assertSuccess();

    assertThat(IntStream.range(0, 300))
        .allMatch(id -> readRow(id).get("stock").asLong() == 2700 + id);
  }

  private CommandRun importText(String fileName, String text, String... options)
      throws IOException {
    Path file = Files.writeString(directory.resolve(fileName), text);
    Stream<Object> arguments =
        Stream.of("import", "--connect", cluster.getGrpcAddress(), "--table", table, file);
    return CommandRun.run(Stream.concat(arguments, Stream.of(options)).toArray());
  }

  private Map<String, Value> readRow(int id) {
    Reply reply = cluster.commit(null, new Operation.RowGet(table, toKey(id), false));
    return reply.results().getFirst() instanceof Result.Row row ? row.columns() : Map.of();
  }

  private static Map<String, Value> toKey(int id) {
    return Map.of("id", Value.of(id));
  }
}
