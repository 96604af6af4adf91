package io.twofold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.TextFormat;
import io.twofold.api.v1.Proto;
import io.twofold.api.wire.ReplyWire;
import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.RequestWire;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ProtosTest {
  private static final Map<String, Value> KEY = Map.of("id", Value.of(Long.MIN_VALUE));
  private static final Map<String, Value> VALUES =
      Map.of(
          "a",
          Value.NULL,
          "b",
          Value.of(-0.0),
          "c",
          Value.of("\uD83D\uDE9A"),
          "d",
          Value.of(true),
          "e",
          Value.of(new byte[] {0, -1}),
          "f",
          Value.of(Instant.ofEpochSecond(-5, 7)));
  private static final List<Operation> OPERATIONS =
      List.of(
          new Operation.RowGet("t", KEY, true),
          new Operation.RowScan("t", KEY, VALUES, Map.of(), 7, "cursor"),
          new Operation.RowScan("t", Map.of(), Map.of(), KEY, 0, null),
          new Operation.RowScan("t", KEY, Map.of(), Map.of(), 0, null)
              .withFilter(new Operation.RowFilter(true, VALUES, KEY, KEY))
              .withIndex("i"),
          new Operation.DocumentScan(
              "c", "", "", "", "/a", 0, null, new Operation.DocumentFilter("/b", false, "[1]", 0)),
          new Operation.DocumentScan("c", "", "", "", "", 0, null)
              .withIndex(
                  new Operation.DocumentIndexRange(
                      "i", Map.of("/a", "1"), Map.of("/b", "2"), Map.of("/b", "3"))),
          new Operation.RowInsert("t", KEY, VALUES),
          new Operation.RowPut("t", KEY, VALUES),
          new Operation.RowUpdate("t", KEY, VALUES),
          new Operation.RowAdd("t", KEY, VALUES),
          new Operation.RowDelete("t", KEY),
          new Operation.RowCheck("t", KEY, false, VALUES, KEY, Map.of()),
          new Operation.RowCheck("t", KEY, null, Map.of(), Map.of(), KEY),
          new Operation.DocumentGet("c", "k", "/p", true),
          new Operation.DocumentInsert("c", "k", "1.10"),
          new Operation.DocumentPut("c", "k", "{}"),
          new Operation.DocumentSet("c", "k", "/p", "1", true),
          new Operation.DocumentAppend("c", "k", "/p", "2", false),
          new Operation.DocumentUnset("c", "k", "/p"),
          new Operation.DocumentDelete("c", "k"),
          new Operation.DocumentCheck("c", "k", "", false, "null", 0),
          new Operation.DocumentCheck("c", "k", "/p", null, null, null));

  @Test
  void everyRequestSurvivesTheWire() throws IOException {
    for (Request request :
        List.of(
            new Request.OneShot("id", OPERATIONS, 5),
            new Request.OneShot(null, List.of()),
            new Request.OneShot("", List.of()),
            new Request.Begin("id", 9, "work"),
            new Request.Begin(null, 0, null),
            new Request.Execute("h", 1, OPERATIONS, 2),
            new Request.Commit("h", 2, OPERATIONS, 0),
            new Request.Rollback("h"),
            new Request.Abandon("h"),
            new Request.Resolve("id"),
            new Request.GetOutcome("id"))) {
      assertThat(decode(parseKnownFields(Proto.Request.parser(), RequestWire.encode(request))))
          .isEqualTo(request);
    }
  }

  @Test
  void everyReplySurvivesTheWire() throws IOException {
    List<Result> results =
        List.of(
            Result.NONE,
            new Result.Row(VALUES),
            new Result.Rows(List.of(KEY, VALUES), "next"),
            new Result.Rows(List.of(), null),
            new Result.Document("null"));
    for (Reply reply :
        List.of(
            new Reply("id", Status.COMMITTED, results, null, true, true, "h", Status.ABORTED),
            Reply.ofError(
                null, Status.ABORTED, new TransactionError(ErrorCode.NOT_FOUND, "row", 0)),
            Reply.ofError("id", Status.RETRY, new TransactionError(ErrorCode.DEADLOCK, "cycle")))) {
      assertThat(
              ReplyWire.decode(
                  parseKnownFields(Proto.Reply.parser(), ReplyWire.encode(reply)).toByteArray()))
          .isEqualTo(reply);
    }
  }

  @Test
  void statusNumbersMatchTheModel() {
    for (Status status : Status.values()) {
      assertThat(Proto.Reply.Status.forNumber(status.ordinal() + 1).name())
          .isEqualTo(status.name());
    }
  }

  @Test
  void catalogAndSchemaChangesSurviveTheWire() {
    Column stock =
        Column.of("stock", ColumnType.INT64)
            .withMin(Value.of(0))
            .withMax(Value.of(9))
            .withDefault(Value.of(1));
    Catalog catalog = Catalog.EMPTY;
    for (SchemaChange change :
        List.of(
            new SchemaChange.CreateCollection("old"),
            new SchemaChange.CreateCollection("trips"),
            new SchemaChange.DropCollection("old"),
            new SchemaChange.AttachCollection("trips"),
            new SchemaChange.DetachCollection("trips"),
            new SchemaChange.AttachAllTables(true),
            new SchemaChange.CreateTable(
                new TableSchema(
                    "t", List.of("id"), List.of(), List.of(Column.of("id", ColumnType.BYTES)))),
            new SchemaChange.AttachTable("t"),
            new SchemaChange.AddColumn("t", stock),
            new SchemaChange.DetachTable("t"))) {
      assertThat(SchemaProtos.fromProto(SchemaProtos.toProto(change))).isEqualTo(change);
      catalog = catalog.apply(change);
    }
    catalog = catalog.withDetached(catalog.getTable("t").id(), List.of(3L, 4L));
    assertThat(SchemaProtos.fromProto(SchemaProtos.toProto(catalog))).isEqualTo(catalog);
  }

  @Test
  void unpairedSurrogateIsRefusedInsteadOfReplaced() {
    Request request =
        new Request.OneShot("id", List.of(new Operation.DocumentDelete("c", "\uD83D")));
    assertThatThrownBy(() -> RequestWire.encode(request))
        .hasMessageContaining("unpaired surrogate");
  }

  @Test
  void operationWithoutKindIsReportedWithItsIndex() {
    Proto.Request.Builder request =
        RequestWire.toProto(new Request.OneShot("id", OPERATIONS.subList(0, 2))).toBuilder();
    request.getTransactBuilder().addOperationsBuilder();
    TwofoldException failure =
        catchThrowableOfType(TwofoldException.class, () -> decode(request.build()));
    assertThat(failure.getError().operationIndex()).isEqualTo(2);
  }

  /** A round trip cannot show two fields of one type that are swapped in both directions. */
  @Test
  void fieldsHaveTheMeaningThatTheProtoFileGivesThem() throws IOException {
    String text =
        """
        commit { handle: "h" step: 2 timeout_ms: 3
          operations { row_scan { table: "t" from { name: "a" } to { name: "b" } limit: 4 cursor: "c" } }
          operations { row_check { key { name: "k" } values { name: "v" } min { name: "a" } max { name: "b" } exists: false } }
          operations { document_set { collection: "c" key: "k" path: "/p" json: "1" create: true } }
          operations { document_get { for_update: true } }
          operations { document_get { collection: "c" key: "k" slice { start: -1 count: 0 } } }
          operations { document_check { exists: true length: 0 } } }
        """;
    Map<String, Value> lower = Map.of("a", Value.NULL);
    Map<String, Value> upper = Map.of("b", Value.NULL);
    List<Operation> expected =
        List.of(
            new Operation.RowScan("t", Map.of(), lower, upper, 4, "c"),
            new Operation.RowCheck(
                "", Map.of("k", Value.NULL), false, Map.of("v", Value.NULL), lower, upper),
            new Operation.DocumentSet("c", "k", "/p", "1", true),
            new Operation.DocumentGet("", "", "", true),
            new Operation.DocumentGet("c", "k", "", false, new Operation.ArraySlice(-1, 0)),
            new Operation.DocumentCheck("", "", "", true, null, 0));
    assertThat(decode(TextFormat.parse(text, Proto.Request.class)))
        .isEqualTo(new Request.Commit("h", 2, expected, 3));
  }

  @Test
  void nestedLengthsAreRightAroundEachVarintBoundary() {
    for (int boundary : List.of(1 << 7, 1 << 9, 1 << 14, 1 << 21)) {
      for (int length = boundary - 24; length <= boundary; length++) {
        String json = "1".repeat(length);
        Proto.Request request =
            RequestWire.toProto(
                new Request.OneShot("id", List.of(new Operation.DocumentPut("c", "k", json))));
        assertThat(request.getTransact().getOperations(0).getDocumentPut().getJson())
            .isEqualTo(json);
      }
    }
  }

  @Test
  void invalidUtf8IsRefusedAtEveryPositionOfAString() {
    String text = "x".repeat(19);
    byte[] original =
        RequestWire.encode(
            new Request.OneShot(
                text, List.of(new Operation.DocumentSet(text, text, text, text, true))));
    int corruptedCount = 0;
    for (int index = 0; index < original.length; index++) {
      if (original[index] == 'x') {
        byte[] bytes = original.clone();
        bytes[index] = (byte) 0xC3;
        assertThatThrownBy(() -> RequestView.open(bytes).toRequest())
            .hasMessageContaining("invalid UTF-8");
        corruptedCount++;
      }
    }
    assertThat(corruptedCount).isEqualTo(5 * text.length());
  }

  @Test
  void corruptedRequestIsDecodedOrRefusedAsInvalid() {
    byte[] original = RequestWire.encode(new Request.OneShot("id", OPERATIONS, 5));
    SplittableRandom random = new SplittableRandom(1);
    int refusalCount = 0;
    for (int i = 0; i < 5000; i++) {
      byte[] bytes = original.clone();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        int length = random.nextInt(8) == 0 ? random.nextInt(bytes.length) : bytes.length;
        RequestView.open(Arrays.copyOf(bytes, length)).toRequest();
      } catch (TwofoldException e) {
        assertThat(e.getStatus()).isEqualTo(Status.INVALID);
        refusalCount++;
      }
    }
    assertThat(refusalCount).isPositive();
  }

  private static <T extends Message> T parseKnownFields(Parser<T> parser, byte[] bytes)
      throws IOException {
    return DiscardUnknownFieldsParser.wrap(parser).parseFrom(bytes);
  }

  private static Request decode(Proto.Request request) {
    return RequestView.open(request.toByteArray()).toRequest();
  }
}
