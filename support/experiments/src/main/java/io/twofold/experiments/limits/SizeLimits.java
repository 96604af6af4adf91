package io.twofold.experiments.limits;

import static io.twofold.client.Operations.columns;
import static io.twofold.client.Operations.getDocument;
import static io.twofold.client.Operations.getRow;
import static io.twofold.client.Operations.putDocument;
import static io.twofold.client.Operations.putRow;
import static io.twofold.client.Operations.updateRow;

import io.twofold.client.TwofoldClient;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The documented size limits, each with requests of a given distance from it. */
final class SizeLimits {
  static final String TABLE = "items";
  static final String COLLECTION = "trips";
  private static final int TIMEOUT_MS = 15_000;

  /** Just over half a heap region, so that each row occupies a whole one. */
  private static final int STORED_ROW_BYTES = 520 << 10;

  private static final int STORED_ROW_COUNT = Limits.MAX_REQUEST_BYTES / STORED_ROW_BYTES;
  private static final int STORED_PARTITION_COUNT = 6;
  private static final int WIDE_COLUMN_COUNT = 999;

  /** With the document {@code half}, this many wide rows are the last to fit 63 MiB. */
  private static final int WIDE_ROW_COUNT = 1_131;

  /** Builds the operations of one client, {@code excess} bytes or items above the limit. */
  interface Builder {
    List<Operation> createOperations(Protocol protocol, int clientIndex, int excess);
  }

  /** A limit, and the answer above it. At and below it, a request commits. */
  record Limit(String name, String refusal, Builder builder) {
    byte[] encodeRequest(Protocol protocol, int clientIndex, int excess) {
      return protocol.encodeRequest(
          createRequest(builder.createOperations(protocol, clientIndex, excess)));
    }
  }

  static final Limit REQUEST =
      new Limit("request", "INVALID/TOO_LARGE", SizeLimits::createLargestRequest);
  static final Limit WRITTEN_ROWS =
      new Limit(
          "written-rows",
          "ABORTED/TOO_LARGE",
          (_, client, excess) ->
              listOperations(
                  STORED_ROW_COUNT + excess,
                  index ->
                      updateRow(
                          TABLE,
                          createKey(client % STORED_PARTITION_COUNT, index),
                          columns("count", client))));
  static final Limit DOCUMENT =
      new Limit(
          "document",
          "INVALID/TOO_LARGE",
          (_, client, excess) ->
              List.of(putText("put" + client % 6, Limits.MAX_DOCUMENT_BYTES + excess)));
  static final List<Limit> ALL =
      List.of(
          new Limit(
              "key",
              "INVALID/TOO_LARGE",
              (_, _, excess) -> List.of(putText("k".repeat(Limits.MAX_KEY_BYTES + excess), 10))),
          new Limit(
              "nesting",
              "INVALID/TOO_LARGE",
              (_, client, excess) -> {
                int depth = Limits.MAX_NESTING_DEPTH + excess;
                return List.of(
                    putDocument(COLLECTION, "n" + client, "[".repeat(depth) + "]".repeat(depth)));
              }),
          new Limit(
              "operations",
              "INVALID/TOO_LARGE",
              (_, client, excess) ->
                  listOperations(
                      Limits.MAX_OPERATIONS + excess, index -> putText(client + "/" + index, 10))),
          new Limit(
              "row",
              "INVALID/TOO_LARGE",
              (_, client, excess) ->
                  List.of(putTextRow(-1 - client, 0, Limits.MAX_ROW_BYTES + excess))),
          DOCUMENT,
          REQUEST,
          WRITTEN_ROWS,
          new Limit(
              "document-results",
              "ABORTED/TOO_LARGE",
              (_, _, excess) ->
                  Stream.of("full", "nearly-full", "tail" + (excess + 1))
                      .map(key -> getDocument(COLLECTION, key, ""))
                      .toList()),
          new Limit(
              "row-results",
              "ABORTED/TOO_LARGE",
              (_, _, excess) ->
                  listOperations(
                      STORED_ROW_COUNT + excess,
                      index -> getRow(TABLE, createKey(index % STORED_PARTITION_COUNT, index)))),
          new Limit(
              "reply",
              "ABORTED/TOO_LARGE",
              (_, _, excess) ->
                  listOperations(
                      1 + WIDE_ROW_COUNT + excess,
                      index ->
                          index == 0
                              ? getDocument(COLLECTION, "half", "")
                              : getRow("wide", columns("id", 1)))));

  private SizeLimits() {}

  /** Creates the stores and the data that the requests read or update. */
  static void loadData(TwofoldClient client) {
    client.createCollection(COLLECTION);
    client.createTable(
        new TableSchema(
            TABLE,
            List.of("partition"),
            List.of("index"),
            List.of(
                Column.of("partition", ColumnType.INT64),
                Column.of("index", ColumnType.INT64),
                Column.of("count", ColumnType.INT64).withNullable(),
                Column.of("text", ColumnType.STRING))));
    List<Column> wideColumns = new ArrayList<>(List.of(Column.of("id", ColumnType.INT64)));
    Map<String, UUID> wideValues = new HashMap<>();
    for (int index = 0; index < WIDE_COLUMN_COUNT; index++) {
      wideColumns.add(Column.of("c%03d".formatted(index), ColumnType.UUID));
      wideValues.put(wideColumns.getLast().name(), new UUID(-1, index));
    }
    client.createTable(new TableSchema("wide", List.of("id"), List.of(), wideColumns));
    List<Operation> writes = new ArrayList<>();
    Collections.addAll(
        writes,
        putRow("wide", columns("id", 1), columns(wideValues)),
        putText("full", Limits.MAX_DOCUMENT_BYTES),
        putText("nearly-full", Limits.MAX_DOCUMENT_BYTES - 3),
        putText("half", Limits.MAX_DOCUMENT_BYTES / 2),
        putText("small", 30_000),
        putText("tail0", 2),
        putText("tail1", 3),
        putText("tail2", 4));
    for (int partition = 0; partition < STORED_PARTITION_COUNT; partition++) {
      for (int index = 0; index <= STORED_ROW_COUNT; index++) {
        writes.add(putTextRow(partition, index, STORED_ROW_BYTES));
      }
    }
    writes.forEach(write -> commitWrite(client, write));
  }

  static void commitWrite(TwofoldClient client, Operation write) {
    Reply reply = client.call(createRequest(List.of(write)));
    if (!reply.isCommitted()) {
      throw new IllegalStateException("loading the data failed: " + reply.error());
    }
  }

  static Request.OneShot createRequest(List<Operation> operations) {
    String id = operations.getFirst().isWrite() ? UUID.randomUUID().toString() : null;
    return new Request.OneShot(id, operations, TIMEOUT_MS);
  }

  static Map<String, Value> createKey(long partition, long index) {
    return columns("partition", partition, "index", index);
  }

  static List<Operation> listOperations(int count, IntFunction<Operation> operations) {
    return IntStream.range(0, count).mapToObj(operations).toList();
  }

  /** Puts a document whose JSON has {@code byteCount}. */
  static Operation putText(String key, int byteCount) {
    return putDocument(COLLECTION, key, '"' + "x".repeat(byteCount - 2) + '"');
  }

  /** All rows are in one partition, so they are one message, prepare record and log entry. */
  private static List<Operation> createLargestRequest(Protocol protocol, int client, int excess) {
    int partition = 100 + client % 6;
    int rowCount = Limits.MAX_REQUEST_BYTES / Limits.MAX_ROW_BYTES - 1;
    List<Operation> operations =
        new ArrayList<>(
            listOperations(rowCount, index -> putTextRow(partition, index, Limits.MAX_ROW_BYTES)));
    int paddingBytes = Limits.MAX_ROW_BYTES / 2;
    operations.add(putTextRow(partition, rowCount, paddingBytes));
    paddingBytes +=
        Limits.MAX_REQUEST_BYTES + excess - protocol.measureRequest(createRequest(operations));
    operations.set(rowCount, putTextRow(partition, rowCount, paddingBytes));
    return operations;
  }

  private static Operation putTextRow(int partition, int index, int byteCount) {
    return putRow(TABLE, createKey(partition, index), columns("text", "x".repeat(byteCount)));
  }
}
