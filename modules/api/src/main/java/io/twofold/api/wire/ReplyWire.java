package io.twofold.api.wire;

import static io.twofold.api.v1.Proto.Reply.COMMIT_TIME_MS_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Reply.DUPLICATE_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Reply.ERROR_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Reply.HANDLE_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Reply.ID_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Reply.OUTCOME_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Reply.RESULTS_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Reply.RESULTS_OMITTED_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Reply.RUNNING_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Reply.STATUS_FIELD_NUMBER;

import io.twofold.api.v1.Proto;
import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.Value;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The message {@code Reply}. A status's number is its ordinal plus one. */
public final class ReplyWire {
  private static final Status[] STATUSES = Status.values();
  private static final Map<String, ErrorCode> CODES_BY_NAME =
      Stream.of(ErrorCode.values()).collect(Collectors.toMap(ErrorCode::name, code -> code));

  /** The results of so many writes, at that index. */
  private static final List<List<Result>> EMPTY_RESULTS =
      IntStream.rangeClosed(0, RequestTemplate.MAX_OPERATIONS)
          .mapToObj(count -> Collections.nCopies(count, Result.NONE))
          .toList();

  private ReplyWire() {}

  public static byte[] encode(Reply reply) {
    WireWriter writer = new WireWriter(128);
    write(writer, reply);
    return writer.toByteArray();
  }

  public static Reply decode(byte[] bytes) {
    return WireReader.decode(bytes, reader -> read(reader, null));
  }

  /** Returns the generated message, for a unary call. */
  public static Proto.Reply toProto(Reply reply) {
    return WireReader.parseOwnBytes(Proto.Reply.parser(), encode(reply));
  }

  public static Reply fromProto(Proto.Reply proto) {
    return decode(proto.toByteArray());
  }

  static void write(WireWriter writer, Reply reply) {
    writer.writeString(ID_FIELD_NUMBER, reply.id());
    writer.writeVarint(STATUS_FIELD_NUMBER, reply.status().ordinal() + 1L);
    for (Result result : reply.results()) {
      int start = writer.beginMessage(RESULTS_FIELD_NUMBER);
      writeResult(writer, result);
      writer.endMessage(start);
    }
    if (reply.error() != null) {
      writer.writeBytes(ERROR_FIELD_NUMBER, toProto(reply.error()).toByteArray());
    }
    writer.writeFlag(DUPLICATE_FIELD_NUMBER, reply.duplicate());
    writer.writeFlag(RESULTS_OMITTED_FIELD_NUMBER, reply.resultsOmitted());
    writer.writeString(HANDLE_FIELD_NUMBER, reply.handle());
    writer.writeUnlessZero(
        OUTCOME_FIELD_NUMBER, reply.outcome() == null ? 0 : reply.outcome().ordinal() + 1);
    if (reply.commitTime() != null) {
      writer.writeVarint(COMMIT_TIME_MS_FIELD_NUMBER, reply.commitTime().toEpochMilli());
    }
    writer.writeFlag(RUNNING_FIELD_NUMBER, reply.running());
  }

  /** Writes the first reply to a commit whose operations have no results. */
  static void writeCommit(WireWriter writer, @Nullable String id, int operationCount) {
    writer.writeString(ID_FIELD_NUMBER, id);
    writer.writeVarint(STATUS_FIELD_NUMBER, Status.COMMITTED.ordinal() + 1L);
    for (int index = 0; index < operationCount; index++) {
      writer.endMessage(writer.beginMessage(RESULTS_FIELD_NUMBER));
    }
  }

  /** Returns the reply that {@link #writeCommit} writes for a templated request. */
  static Reply createCommitReply(@Nullable String id, int operationCount) {
    return new Reply(
        id, Status.COMMITTED, EMPTY_RESULTS.get(operationCount), null, false, false, null, null);
  }

  /** Reads a reply. Its id, if it has one, is taken to be {@code requestId} unless that is null. */
  static Reply read(WireReader reader, @Nullable String requestId) throws IOException {
    String id = null;
    Status status = Status.UNKNOWN;
    List<Result> results = List.of();
    TransactionError error = null;
    boolean duplicate = false;
    boolean resultsOmitted = false;
    String handle = null;
    Status outcome = null;
    Instant commitTime = null;
    boolean running = false;
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case ID_FIELD_NUMBER -> id = readId(reader, requestId);
        case STATUS_FIELD_NUMBER -> status = readStatus(reader);
        case RESULTS_FIELD_NUMBER -> results = addResult(results, readResult(reader));
        case ERROR_FIELD_NUMBER -> error = readError(reader);
        case DUPLICATE_FIELD_NUMBER -> duplicate = reader.readBoolean();
        case RESULTS_OMITTED_FIELD_NUMBER -> resultsOmitted = reader.readBoolean();
        case HANDLE_FIELD_NUMBER -> handle = reader.readString();
        case OUTCOME_FIELD_NUMBER -> outcome = readStatus(reader);
        case COMMIT_TIME_MS_FIELD_NUMBER -> commitTime = Instant.ofEpochMilli(reader.readLong());
        case RUNNING_FIELD_NUMBER -> running = reader.readBoolean();
        default -> reader.skipField();
      }
    }
    return new Reply(
        id,
        status,
        results,
        error,
        duplicate,
        resultsOmitted,
        handle,
        outcome,
        commitTime,
        running);
  }

  private static String readId(WireReader reader, @Nullable String requestId) throws IOException {
    if (requestId == null) {
      return reader.readString();
    }
    reader.skipMessage();
    return requestId;
  }

  /** Returns {@code results} with one more, in a shared list while they are few and all empty. */
  private static List<Result> addResult(List<Result> results, Result result) {
    if (!(results instanceof ArrayList)) {
      if (Result.NONE.equals(result) && results.size() + 1 < EMPTY_RESULTS.size()) {
        return EMPTY_RESULTS.get(results.size() + 1);
      }
      results = new ArrayList<>(results);
    }
    results.add(result);
    return results;
  }

  private static void writeResult(WireWriter writer, Result result) {
    if (result instanceof Result.Row row) {
      writeRow(writer, Proto.Result.ROW_FIELD_NUMBER, row.columns());
    } else if (result instanceof Result.Document document) {
      writer.writeString(Proto.Result.DOCUMENT_JSON_FIELD_NUMBER, document.json());
    } else if (result instanceof Result.Rows page) {
      int start = writer.beginMessage(Proto.Result.PAGE_FIELD_NUMBER);
      page.rows().forEach(row -> writeRow(writer, Proto.Page.ROWS_FIELD_NUMBER, row));
      writer.writeString(Proto.Page.CURSOR_FIELD_NUMBER, page.cursor());
      writer.endMessage(start);
    } else if (result instanceof Result.Documents page) {
      DocumentPageWire.write(writer, page);
    } else if (result instanceof Result.Feed page) {
      FeedWire.writePage(writer, page);
    }
  }

  private static void writeRow(WireWriter writer, int field, Map<String, Value> columns) {
    int start = writer.beginMessage(field);
    ValueWire.writeColumns(writer, Proto.Row.COLUMNS_FIELD_NUMBER, columns);
    writer.endMessage(start);
  }

  private static Result readResult(WireReader reader) throws IOException {
    Result result = Result.NONE;
    int limit = reader.beginMessage();
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case Proto.Result.ROW_FIELD_NUMBER -> result = new Result.Row(readRow(reader));
        case Proto.Result.PAGE_FIELD_NUMBER -> result = readPage(reader);
        case Proto.Result.DOCUMENT_PAGE_FIELD_NUMBER -> result = DocumentPageWire.read(reader);
        case Proto.Result.FEED_PAGE_FIELD_NUMBER -> result = FeedWire.readPage(reader);
        case Proto.Result.DOCUMENT_JSON_FIELD_NUMBER ->
            result = new Result.Document(reader.readString());
        default -> reader.skipField();
      }
    }
    reader.endMessage(limit);
    return result;
  }

  private static Result readPage(WireReader reader) throws IOException {
    List<Map<String, Value>> rows = new ArrayList<>();
    String cursor = null;
    int limit = reader.beginMessage();
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case Proto.Page.ROWS_FIELD_NUMBER -> rows.add(readRow(reader));
        case Proto.Page.CURSOR_FIELD_NUMBER -> cursor = reader.readString();
        default -> reader.skipField();
      }
    }
    reader.endMessage(limit);
    return new Result.Rows(rows, cursor);
  }

  private static Map<String, Value> readRow(WireReader reader) throws IOException {
    Map<String, Value> columns = Map.of();
    int limit = reader.beginMessage();
    for (int field; (field = reader.nextField()) != 0; ) {
      if (field == Proto.Row.COLUMNS_FIELD_NUMBER) {
        columns = ValueWire.readColumn(reader, columns);
      } else {
        reader.skipField();
      }
    }
    reader.endMessage(limit);
    return columns;
  }

  private static Proto.Error toProto(TransactionError error) {
    Proto.Error.Builder proto =
        Proto.Error.newBuilder().setCode(error.code().name()).setMessage(error.message());
    if (error.operationIndex() != TransactionError.NO_OPERATION) {
      proto.setOperationIndex(error.operationIndex());
    }
    return proto.build();
  }

  private static TransactionError readError(WireReader reader) throws IOException {
    String code = "";
    String message = "";
    int operationIndex = TransactionError.NO_OPERATION;
    int limit = reader.beginMessage();
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case Proto.Error.CODE_FIELD_NUMBER -> code = reader.readName();
        case Proto.Error.MESSAGE_FIELD_NUMBER -> message = reader.readString();
        case Proto.Error.OPERATION_INDEX_FIELD_NUMBER -> operationIndex = reader.readInt();
        default -> reader.skipField();
      }
    }
    reader.endMessage(limit);
    ErrorCode knownCode = CODES_BY_NAME.get(code);
    return knownCode != null
        ? new TransactionError(knownCode, message, operationIndex)
        : new TransactionError(ErrorCode.UNRECOGNIZED, code + ": " + message, operationIndex);
  }

  /** A status of a later release claims nothing to this one. */
  private static Status readStatus(WireReader reader) throws IOException {
    int index = reader.readInt() - 1;
    return index >= 0 && index < STATUSES.length ? STATUSES[index] : Status.UNKNOWN;
  }
}
