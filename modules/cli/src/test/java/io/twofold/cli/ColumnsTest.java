package io.twofold.cli;

import static io.twofold.client.Operations.addToRow;
import static io.twofold.client.Operations.columns;
import static io.twofold.client.Operations.getRow;
import static io.twofold.client.Operations.insertRow;
import static io.twofold.client.Operations.scanRows;
import static io.twofold.client.Operations.updateRow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twofold.client.Operations;
import io.twofold.client.Transaction;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.Value;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.util.ArrayList;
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

/** Column types and column changes, through the Java client, HTTP and the command line. */
@Timeout(120)
class ColumnsTest {
  private static final UUID ACCOUNT = UUID.fromString("f23e4567-e89b-12d3-a456-426614174000");
  private static final Map<String, Value> KEY = createKey(LocalDate.of(2027, 1, 7));

  @TempDir static Path directory;
  private static SingleNodeCluster cluster;
  private static int nameCount;
  private String table;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new SingleNodeCluster(directory);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void createTable() throws Exception {
    table = "ledger" + nameCount++;
    String schema =
        """
        {'name': '%s', 'partition_key': ['account'], 'clustering_key': ['day'], 'columns': [
          {'name': 'note', 'type': 'string', 'default': 'none'},
          {'name': 'account', 'type': 'uuid'},
          {'name': 'day', 'type': 'date', 'min': '1900-01-01'},
          {'name': 'amount', 'type': 'decimal', 'precision': 18, 'scale': 2, 'min': 0},
          {'name': 'at', 'type': 'timestamp', 'nullable': true},
          {'name': 'count', 'type': 'int64', 'default': 0}]}
        """
            .formatted(table);
    assertThat(cluster.post("/v1/tables", schema).text())
        .contains("\"precision\":18,\"scale\":2,\"min\":\"0.00\"");
    commit(insertRow(table, KEY, columns("amount", new BigDecimal("10.5"), "note", "first")));
  }

  @Test
  void jsonNumberOfEighteenDigitsStaysExact() throws Exception {
    postOperation("row.update", ", 'values': {'amount': 9999999999999999.88}");
    postOperation("row.add", ", 'deltas': {'amount': '0.1'}");

    assertThat(postOperation("row.get", "").at("/results/0").toString())
        .contains(
            "\"account\":\""
                + ACCOUNT
                + "\",\"day\":\"2027-01-07\",\"amount\":\"9999999999999999.98\"");
    assertThat(
            postOperation("row.add", ", 'deltas': {'amount': 0.02}").at("/error/message").asText())
        .contains("adding 0.02", "day=2027-01-07", "would overflow decimal(18,2)");
    assertThat(transact(getRow(table, KEY), add("0.02")).error().message())
        .contains("would overflow decimal(18,2)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'amount': 1.005                   | 16 digits before the point and 2 after), got 1.005
          'amount': 1e16                    | expects decimal(18,2)
          'amount': 1e999999999             | got 1E+999999999
          'amount': '1e-999999999'          | expects decimal(18,2)
          'amount': '1,5'                   | got "1,5"
          'count': 1.0                      | without a point or quotes), got 1.0
          'at': '9999-12-31T23:59:59-08:00' | UTC years 0000 to 9999
          'at': '0000-01-01T00:00:00+01:00' | UTC years 0000 to 9999
          'day': '2027-02-30'               | such as "2027-01-07"
          'account': '1-2-3-4-5'            | expects uuid
          """)
  void valueThatDoesNotFitIsRefusedWithTheExpectedFormat(String field, String expectedText)
      throws Exception {
    JsonNode error = postOperation("row.update", ", 'values': {" + field + "}").get("error");

    assertThat(error.get("code").asText()).isEqualTo("TYPE_MISMATCH");
    assertThat(error.get("message").asText()).contains(expectedText);
  }

  @Test
  void decimalAddsRunConcurrentlyAndRespectTheBound() {
    Transaction open = cluster.client.begin(new Request.Begin(table, 60_000, null));
    open.execute(add("-4.25"));
    commit(add("-6.25"));
    assertThat(open.commit().isCommitted()).isTrue();

    assertThat(readRow().get("amount").asDecimal()).isEqualTo(new BigDecimal("0.00"));
    assertThat(transact(add("-0.01")).error().message()).endsWith("below its min 0.00");
  }

  @Test
  void javaValuesComeBackTypedAndDatesInOrder() {
    ZonedDateTime time = ZonedDateTime.parse("2027-01-07T10:00:00.5+01:00[Europe/Paris]");
    LocalDate early = LocalDate.of(1969, 12, 31);
    commit(insertRow(table, createKey(early), columns("amount", 3, "at", time)));

    List<Map<String, Value>> rows =
        ((Result.Rows) cluster.client.read(scanRows(table, Map.of(), 0, null)).getFirst()).rows();

    assertThat(rows).hasSize(2);
    assertThat(rows.getFirst().get("day").asDate()).isEqualTo(early);
    assertThat(rows.getFirst().get("account").asUuid()).isEqualTo(ACCOUNT);
    assertThat(rows.getFirst().get("at").asInstant()).isEqualTo(time.toInstant());
    assertThat(
            transact(insertRow(table, createKey(LocalDate.of(1899, 1, 1)), columns("amount", 0)))
                .error()
                .message())
        .endsWith("below its min 1900-01-01");
    assertThat(transact(updateRow(table, KEY, columns("amount", 0.5))).error().message())
        .endsWith("got the float64 0.5");
    assertThat(transact(updateRow(table, KEY, columns("at", Instant.MAX))).status())
        .isEqualTo(Status.INVALID);
  }

  @Test
  void reverseScanPagesThroughOwnWrites() throws Exception {
    for (int day = 1; day <= 6; day++) {
      commit(insertRow(table, createKey(LocalDate.of(2027, 1, day)), columns("amount", day)));
    }
    Map<String, Value> partition = columns("account", ACCOUNT);
    List<Integer> days = new ArrayList<>();
    try (Transaction open = cluster.client.begin(new Request.Begin(table, 60_000, null))) {
      open.execute(
          insertRow(table, createKey(LocalDate.of(2027, 1, 9)), columns("amount", 9)),
          new Operation.RowDelete(table, createKey(LocalDate.of(2027, 1, 5))),
          insertRow(table, createKey(LocalDate.of(2026, 12, 31)), columns("amount", 0)));
      String cursor = null;
      do {
        Result.Rows page =
            (Result.Rows)
                open.execute(Operations.scanRowsInReverse(table, partition, 2, cursor)).getFirst();
        page.rows().forEach(row -> days.add(row.get("day").asDate().getDayOfMonth()));
        cursor = page.cursor();
      } while (cursor != null);
    }
    assertThat(days).containsExactly(9, 7, 6, 4, 3, 2, 1, 31);

    String scan = "{'operations': [{'op': 'row.scan', 'table': '" + table + "', 'reverse': true";
    String range =
        ", 'key': {'account': '"
            + ACCOUNT
            + "'}, 'from': {'day': '2027-01-02'}, 'to': {'day': '2027-01-04'}}]}";
    assertThat(cluster.post("/v1/transactions", scan + range).json().findValuesAsText("day"))
        .containsExactly("2027-01-03", "2027-01-02");
    assertThat(cluster.post("/v1/transactions", scan + "}]}").text())
        .contains("needs the key of one partition");
  }

  @Test
  void renamedColumnKeepsItsValuesAndItsOutcomes() throws Exception {
    cluster.client.transact(table, add("1"));
    runTableCommand("rename-column", "amount", "note").assertFailure("already has a column note");
    runTableCommand("rename-column", "amount", "total").assertSuccess();

    assertThat(
            cluster.client.transact(table, addToRow(table, KEY, columns("total", 1))).duplicate())
        .isTrue();
    assertThat(readRow())
        .containsEntry("total", Value.of(new BigDecimal("11.50")))
        .doesNotContainKey("amount");
    assertThat(
            sendToColumn("PATCH", "day" + createTokenQuery(), "{'name': 'date'}")
                .at("/clustering_key/0")
                .asText())
        .isEqualTo("date");
  }

  @Test
  void droppedColumnNeverReappears() throws Exception {
    Operation[] readAndAdd = {getRow(table, KEY), add("1")};
    cluster.client.transact(table, readAndAdd);
    runTableCommand("drop-column", "note").assertFailure("add --yes");
    runTableCommand("drop-column", "day", "--yes")
        .assertFailure("key column day cannot be dropped");
    runTableCommand("drop-column", "note", "--yes").assertSuccess();
    sendToColumn("DELETE", "count" + createTokenQuery(), "");
    assertThat(readRow()).containsOnlyKeys("account", "day", "amount", "at");

    runTableCommand("add-column", "note", "decimal(3,1)", "--default", "7").assertSuccess();
    commit(addToRow(table, KEY, columns("note", "0.5", "amount", 1)));

    assertThat(readRow())
        .containsAllEntriesOf(
            columns("note", new BigDecimal("7.5"), "amount", new BigDecimal("12.50")));
    Result.Row repeated =
        (Result.Row) cluster.client.transact(table, readAndAdd).results().getFirst();
    assertThat(repeated.columns())
        .doesNotContainKey("note")
        .containsEntry("amount", Value.of(new BigDecimal("10.50")));
  }

  @Test
  void boundChangesUnlessARowViolatesIt() throws Exception {
    runTableCommand("set-bounds", "amount", "--max", "10")
        .assertFailure("day=2027-01-07", "is 10.50, outside the new bounds");
    commit(add("1"));
    runTableCommand("set-bounds", "amount", "--max", "11.5").assertSuccess();
    assertThat(transact(add("0.01")).error().code()).isEqualTo(ErrorCode.BOUND_VIOLATED);
    assertThat(transact(add("-12")).error().code()).isEqualTo(ErrorCode.BOUND_VIOLATED);

    sendToColumn("PATCH", "amount" + createTokenQuery(), "{'min': null}");
    runTableCommand("set-bounds", "amount", "--max", "none").assertSuccess();
    commit(add("-12"));
    commit(add("100"));
  }

  @Test
  void httpChangeWithATokenAppliesOnce() throws Exception {
    String query = createTokenQuery();
    sendToColumn("DELETE", "note" + query, "");
    runTableCommand("add-column", "note", "bool", "--default", "true").assertSuccess();

    assertThat(sendToColumn("DELETE", "note" + query, "").has("error")).isFalse();
    assertThat(readRow()).containsEntry("note", Value.of(true));
  }

  @Test
  void destructiveHttpChangeWithoutATokenIsRefused() throws Exception {
    Map<String, Value> row = readRow();

    assertThat(
            List.of(
                cluster.send("DELETE", "/v1/tables/" + table, new byte[0]).json(),
                cluster.send("DELETE", "/v1/collections/" + table, new byte[0]).json(),
                cluster.post("/v1/feed/disable", "{}").json(),
                sendToColumn("DELETE", "note", ""),
                sendToColumn("PATCH", "note", "{'name': 'text'}"),
                sendToColumn("PATCH", "amount", "{'min': null}")))
        .allMatch(reply -> reply.at("/error/message").asText().contains("needs a change_token"));
    assertThat(readRow()).isEqualTo(row);
  }

  @Test
  void fullRowThatGainedADefaultCanBeWrittenAgain() {
    commit(updateRow(table, KEY, columns("note", "n".repeat(Limits.MAX_ROW_BYTES - 100))));
    runTableCommand("add-column", "extra", "string", "--default", "d".repeat(1000)).assertSuccess();
    Map<String, Value> row = readRow();

    commit(new Operation.RowDelete(table, KEY), insertRow(table, KEY, row));

    assertThat(readRow().equals(row)).isTrue();
    assertThat(transact(updateRow(table, KEY, columns("extra", "e".repeat(1000)))).error().code())
        .isEqualTo(ErrorCode.TOO_LARGE);
  }

  private static Map<String, Value> createKey(LocalDate day) {
    return columns("account", ACCOUNT, "day", day);
  }

  private Operation add(String amount) {
    return addToRow(table, KEY, columns("amount", new BigDecimal(amount)));
  }

  private static Reply transact(Operation... operations) {
    return cluster.client.transact("id" + nameCount++, operations);
  }

  private static void commit(Operation... operations) {
    assertThat(transact(operations).error()).isNull();
  }

  private Map<String, Value> readRow() {
    return ((Result.Row) cluster.client.read(getRow(table, KEY)).getFirst()).columns();
  }

  private JsonNode postOperation(String op, String otherFields) throws Exception {
    String body =
        "{'id': 'id%d', 'operations': [{'op': '%s', 'table': '%s', 'key': {'account': '%S', 'day': '2027-01-07'}%s}]}"
            .formatted(nameCount++, op, table, ACCOUNT, otherFields);
    return cluster.post("/v1/transactions", body).json();
  }

  private static String createTokenQuery() throws Exception {
    return "?change_token="
        + cluster.post("/v1/change-tokens", "").json().get("change_token").asText();
  }

  private JsonNode sendToColumn(String method, String column, String body) throws Exception {
    return cluster
        .send(
            method,
            "/v1/tables/" + table + "/columns/" + column,
            body.replace('\'', '"').getBytes(UTF_8))
        .json();
  }

  private CommandRun runTableCommand(String command, String... arguments) {
    return CommandRun.run(
        Stream.concat(
                Stream.of("table", command, "--connect", cluster.getGrpcAddress(), table),
                Stream.of(arguments))
            .toArray());
  }
}
