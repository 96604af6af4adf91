package io.twofold.api.wire;

import static io.twofold.api.v1.Proto.Request.ABANDON_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Request.BEGIN_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Request.CLOSE_SNAPSHOT_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Request.COMMIT_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Request.EXECUTE_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Request.GET_OUTCOME_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Request.OPEN_SNAPSHOT_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Request.RESOLVE_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Request.ROLLBACK_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Request.TRANSACT_FIELD_NUMBER;

import com.google.protobuf.WireFormat;
import io.twofold.api.Requests;
import io.twofold.api.v1.Proto;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The message {@code Request}. The messages of its kinds number their fields alike. */
public final class RequestWire {
  private static final int ID = 1;
  private static final int OPERATIONS = 2;
  private static final int TIMEOUT_MS = 3;
  private static final int HANDLE = 4;
  private static final int STEP = 5;
  private static final int LEASE_MS = 6;
  private static final int FINGERPRINT = 7;
  private static final int SNAPSHOT = 8;

  private static final ThreadLocal<WireWriter> WRITERS =
      ThreadLocal.withInitial(() -> new WireWriter(512, 4096));

  private RequestWire() {}

  /** Encodes a request, or throws an INVALID {@link TwofoldException}. */
  public static byte[] encode(Request request) {
    WireWriter writer = WRITERS.get();
    try {
      write(writer, request);
      return writer.toByteArray();
    } finally {
      writer.clear();
    }
  }

  private static void write(WireWriter writer, Request request) {
    int start;
    if (request instanceof Request.OneShot oneShot) {
      start = writer.beginMessage(TRANSACT_FIELD_NUMBER);
      writeOperations(writer, oneShot.operations());
    } else if (request instanceof Request.Begin begin) {
      start = writer.beginMessage(BEGIN_FIELD_NUMBER);
      writer.writeUnlessZero(LEASE_MS, begin.leaseMs());
      writer.writeString(FINGERPRINT, begin.fingerprint());
    } else if (request instanceof Request.Execute execute) {
      start = writer.beginMessage(EXECUTE_FIELD_NUMBER);
      writer.writeUnlessZero(STEP, execute.step());
      writeOperations(writer, execute.operations());
    } else if (request instanceof Request.Commit commit) {
      start = writer.beginMessage(COMMIT_FIELD_NUMBER);
      writer.writeUnlessZero(STEP, commit.step());
      writeOperations(writer, commit.operations());
    } else if (request instanceof Request.Rollback) {
      start = writer.beginMessage(ROLLBACK_FIELD_NUMBER);
    } else if (request instanceof Request.Abandon) {
      start = writer.beginMessage(ABANDON_FIELD_NUMBER);
    } else if (request instanceof Request.ReadSnapshot read) {
      start = writer.beginMessage(TRANSACT_FIELD_NUMBER);
      writer.writeString(SNAPSHOT, read.snapshot());
      writeOperations(writer, read.operations());
    } else if (request instanceof Request.OpenSnapshot open) {
      start = writer.beginMessage(OPEN_SNAPSHOT_FIELD_NUMBER);
      writer.writeUnlessZero(LEASE_MS, open.leaseMs());
    } else if (request instanceof Request.FeedRequest feed) {
      start = FeedWire.beginRequest(writer, feed);
    } else if (request instanceof Request.CloseSnapshot close) {
      start = writer.beginMessage(CLOSE_SNAPSHOT_FIELD_NUMBER);
      writer.writeString(SNAPSHOT, close.snapshot());
    } else {
      start =
          writer.beginMessage(
              request instanceof Request.Resolve ? RESOLVE_FIELD_NUMBER : GET_OUTCOME_FIELD_NUMBER);
    }
    writer.writeString(ID, Requests.getId(request));
    writer.writeString(HANDLE, Requests.getHandle(request));
    writer.writeUnlessZero(TIMEOUT_MS, Requests.getTimeoutMs(request));
    writer.endMessage(start);
  }

  /** Returns an encoded transaction or step with another {@code timeout_ms}. */
  public static byte[] replaceTimeout(byte[] encodedRequest, int timeoutMs) {
    return WireReader.decode(
        encodedRequest,
        reader -> {
          WireWriter writer = new WireWriter(encodedRequest.length + 32);
          int start = writer.beginMessage(reader.nextField());
          int length = reader.skipMessage();
          writer.writeFields(encodedRequest, encodedRequest.length - length, length);
          // The last value of a repeated scalar field counts.
          writer.writeVarint(TIMEOUT_MS, timeoutMs);
          writer.endMessage(start);
          return writer.toByteArray();
        });
  }

  /** Returns {@link Requests#startsTransaction} for an encoded request, from its first byte. */
  public static boolean startsTransaction(byte[] bytes, int offset, int length) {
    return length == 0 || WireFormat.getTagFieldNumber(bytes[offset] & 0x7F) <= BEGIN_FIELD_NUMBER;
  }

  /** Decodes a request, or throws an INVALID {@link TwofoldException}. */
  public static Request decode(byte[] bytes, int offset, int length) {
    return WireReader.decode(bytes, offset, length, RequestWire::readRequest);
  }

  /** Returns the generated message, for a unary call. */
  public static Proto.Request toProto(Request request) {
    return WireReader.parseOwnBytes(Proto.Request.parser(), encode(request));
  }

  static void writeOperations(WireWriter writer, List<Operation> operations) {
    for (Operation operation : operations) {
      int start = writer.beginMessage(OPERATIONS);
      if (operation instanceof Operation.RowOperation row) {
        RowOperationWire.write(writer, row);
      } else {
        DocumentOperationWire.write(writer, (Operation.DocumentOperation) operation);
      }
      writer.endMessage(start);
    }
  }

  private static Request readRequest(WireReader reader) throws IOException {
    int kind = beginKind(reader, "Request");
    int limit = reader.beginMessage();
    Request request =
        FeedWire.isRequestKind(kind) ? FeedWire.readRequest(reader, kind) : readKind(reader, kind);
    endKind(reader, limit, "Request");
    return request;
  }

  private static Request readKind(WireReader reader, int kind) throws IOException {
    String id = null;
    List<Operation> operations = new ArrayList<>(4);
    int timeoutMs = 0;
    String handle = "";
    int step = 0;
    int leaseMs = 0;
    String fingerprint = null;
    String snapshot = null;
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case ID -> id = reader.readString();
        case OPERATIONS -> operations.add(readOperation(reader, operations.size()));
        case TIMEOUT_MS -> timeoutMs = reader.readInt();
        case HANDLE -> handle = reader.readString();
        case STEP -> step = reader.readInt();
        case LEASE_MS -> leaseMs = reader.readInt();
        case FINGERPRINT -> fingerprint = reader.readString();
        case SNAPSHOT -> snapshot = reader.readString();
        default -> throw reader.createUnknownFieldException("the request");
      }
    }
    return switch (kind) {
      case TRANSACT_FIELD_NUMBER -> Requests.createTransaction(id, snapshot, operations, timeoutMs);
      case BEGIN_FIELD_NUMBER -> new Request.Begin(id, leaseMs, fingerprint);
      case EXECUTE_FIELD_NUMBER -> new Request.Execute(handle, step, operations, timeoutMs);
      case COMMIT_FIELD_NUMBER -> new Request.Commit(handle, step, operations, timeoutMs);
      case ROLLBACK_FIELD_NUMBER -> new Request.Rollback(handle);
      case ABANDON_FIELD_NUMBER -> new Request.Abandon(handle);
      case OPEN_SNAPSHOT_FIELD_NUMBER -> new Request.OpenSnapshot(leaseMs);
      case CLOSE_SNAPSHOT_FIELD_NUMBER ->
          new Request.CloseSnapshot(snapshot == null ? "" : snapshot);
      case RESOLVE_FIELD_NUMBER -> new Request.Resolve(id == null ? "" : id);
      case GET_OUTCOME_FIELD_NUMBER -> new Request.GetOutcome(id == null ? "" : id);
      default -> throw WireReader.malformed("Request has the unknown field " + kind);
    };
  }

  static Operation readOperation(WireReader reader, int index) throws IOException {
    if (index == Limits.MAX_OPERATIONS) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE, "a request has more than " + Limits.MAX_OPERATIONS + " operations");
    }
    try {
      int outerLimit = reader.beginMessage();
      int kind = beginKind(reader, "Operation");
      int limit = reader.beginMessage();
      Operation operation =
          kind <= Proto.Operation.ROW_CHECK_FIELD_NUMBER
              ? RowOperationWire.read(reader, kind)
              : DocumentOperationWire.read(reader, kind);
      endKind(reader, limit, "Operation");
      reader.endMessage(outerLimit);
      return operation;
    } catch (TwofoldException e) {
      throw new TwofoldException(
          e.getStatus(), new TransactionError(e.getError().code(), e.getError().message(), index));
    }
  }

  private static int beginKind(WireReader reader, String messageName) throws IOException {
    int kind = reader.nextField();
    if (kind == 0) {
      throw WireReader.malformed(messageName + " has no kind");
    }
    return kind;
  }

  private static void endKind(WireReader reader, int limit, String messageName) throws IOException {
    reader.endMessage(limit);
    if (reader.nextField() != 0) {
      throw WireReader.malformed(messageName + " has more than one kind");
    }
  }
}
