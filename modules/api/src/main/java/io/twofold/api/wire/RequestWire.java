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
import io.twofold.model.Operation;
import io.twofold.model.Priority;
import io.twofold.model.Request;
import io.twofold.model.TwofoldException;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** The message {@code Request}. The messages of its kinds number their fields alike. */
public final class RequestWire {
  static final int ID = 1;
  static final int OPERATIONS = 2;
  static final int TIMEOUT_MS = 3;
  static final int HANDLE = 4;
  static final int STEP = 5;
  static final int LEASE_MS = 6;
  static final int FINGERPRINT = 7;
  static final int SNAPSHOT = 8;
  static final int TRACE_PARENT = 9;
  static final int PRIORITY = 10;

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
    writer.writeUnlessZero(PRIORITY, Requests.getPriority(request).ordinal());
    writer.endMessage(start);
  }

  /** Returns an encoded transaction or step with another {@code timeout_ms}. */
  public static byte[] replaceTimeout(byte[] encodedRequest, int timeoutMs) {
    // The last value of a repeated scalar field counts.
    return appendField(encodedRequest, writer -> writer.writeVarint(TIMEOUT_MS, timeoutMs));
  }

  /** Returns an encoded transaction with {@code priority}. */
  public static byte[] addPriority(byte[] encodedRequest, Priority priority) {
    return appendField(encodedRequest, writer -> writer.writeVarint(PRIORITY, priority.ordinal()));
  }

  /**
   * Returns a copy with {@code traceParent}, or the request itself if its kind has no such field.
   */
  public static byte[] addTraceParent(byte[] encodedRequest, String traceParent) {
    return WireFormat.getTagFieldNumber(encodedRequest[0] & 0x7F)
            > Proto.Request.COMMIT_FIELD_NUMBER
        ? encodedRequest
        : appendField(encodedRequest, writer -> writer.writeString(TRACE_PARENT, traceParent));
  }

  private static byte[] appendField(byte[] encodedRequest, Consumer<WireWriter> fieldWriter) {
    return WireReader.decode(
        encodedRequest,
        reader -> {
          WireWriter writer = new WireWriter(encodedRequest.length + 32);
          int start = writer.beginMessage(reader.nextField());
          int length = reader.skipMessage();
          writer.writeFields(encodedRequest, encodedRequest.length - length, length);
          fieldWriter.accept(writer);
          writer.endMessage(start);
          return writer.toByteArray();
        });
  }

  /** Returns {@link Requests#startsTransaction} for an encoded request, from its first byte. */
  public static boolean startsTransaction(byte[] bytes, int offset, int length) {
    return length == 0 || WireFormat.getTagFieldNumber(bytes[offset] & 0x7F) <= BEGIN_FIELD_NUMBER;
  }

  /** Returns false only for an encoded request that is not about the change feed. */
  public static boolean mayBeFeedRequest(byte[] bytes) {
    return bytes.length > 0
        && FeedWire.isRequestKind(WireFormat.getTagFieldNumber(bytes[0] & 0x7F));
  }

  /** Returns the generated message, for a unary call. */
  public static Proto.Request toProto(Request request) {
    return WireReader.parseOwnBytes(Proto.Request.parser(), encode(request));
  }

  static void writeOperations(WireWriter writer, List<Operation> operations) {
    Iterator<Operation> iterator = operations.iterator();
    for (int index = 0; iterator.hasNext(); index++) {
      Operation operation = iterator.next();
      try {
        writeOperation(writer, operation);
      } catch (TwofoldException e) {
        throw e.withOperationIndex(index);
      }
    }
  }

  static void writeOperation(WireWriter writer, Operation operation) {
    int start = writer.beginMessage(OPERATIONS);
    if (operation instanceof Operation.RowOperation row) {
      RowOperationWire.write(writer, row);
    } else {
      DocumentOperationWire.write(writer, (Operation.DocumentOperation) operation);
    }
    writer.endMessage(start);
  }
}
