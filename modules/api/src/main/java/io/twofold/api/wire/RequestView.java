package io.twofold.api.wire;

import io.twofold.api.Requests;
import io.twofold.api.TraceParents;
import io.twofold.api.v1.Proto;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Priority;
import io.twofold.model.Request;
import io.twofold.model.TwofoldException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@code Request} in place, and each of its operations on demand. Malformed input throws an
 * INVALID {@link TwofoldException}.
 *
 * <p>The views store numbers where they can. They are old objects, for which the collector's
 * barrier makes storing a reference cost several times as much.
 */
public final class RequestView {
  /** In the order of the fields of {@code Request}. */
  public enum Kind {
    TRANSACT,
    BEGIN,
    EXECUTE,
    COMMIT,
    ROLLBACK,
    RESOLVE,
    GET_OUTCOME,
    ABANDON,
    OPEN_SNAPSHOT,
    CLOSE_SNAPSHOT,
    /** Any request about the change feed. */
    FEED
  }

  /** Bounds what a thread's view keeps reachable. */
  private static final int MAX_REUSED_BYTES = 16 << 10;

  private static final int MAX_DECODED_BYTES = 256;

  private static final int TEMPLATED_FIELD_MASK =
      1 << RequestWire.ID
          | 1 << RequestWire.OPERATIONS
          | 1 << RequestWire.TIMEOUT_MS
          | 1 << RequestWire.TRACE_PARENT
          | 1 << RequestWire.PRIORITY;

  private static final Kind[] KINDS = Kind.values();
  private static final KnownFields REQUEST_FIELDS = new KnownFields(Proto.Request.getDescriptor());
  private static final KnownFields OPERATION_FIELDS =
      new KnownFields(Proto.Operation.getDescriptor());
  private static final ThreadLocal<RequestView> VIEWS = ThreadLocal.withInitial(RequestView::new);

  private final WireReader reader = new WireReader();
  private final OperationReader operationReader = new OperationReader(reader, OPERATION_FIELDS);
  private final TemplateViews templateViews = new TemplateViews(reader, operationReader);
  private @Nullable RequestTemplate template;
  private final TextView id = new TextView(reader);
  private int kindIndex;
  private int timeoutMs;
  private boolean isBackground;
  private @Nullable String handle;
  private int step;
  private int leaseMs;
  private @Nullable String fingerprint;
  private @Nullable String snapshot;
  private @Nullable String traceParent;
  private @Nullable Request feedRequest;

  /** The position of each operation's tag. */
  private int[] operationStarts = new int[8];

  private int operationCount;

  private RequestView() {}

  /** Returns a view that is valid until the thread opens another. */
  public static RequestView open(byte[] bytes) {
    return open(bytes, null);
  }

  /** With a {@code template}, {@code bytes} are a {@code TemplatedRequest}. */
  public static RequestView open(byte[] bytes, @Nullable RequestTemplate template) {
    RequestView view = bytes.length <= MAX_REUSED_BYTES ? VIEWS.get() : new RequestView();
    try {
      view.template = template;
      view.read(bytes);
      return view;
    } catch (IOException e) {
      throw WireReader.malformed(e);
    }
  }

  /**
   * Returns the handle of an Execute or a Commit, even if {@link #open} rejects its other fields.
   */
  public static @Nullable String findStepHandle(byte[] bytes) {
    WireReader reader = new WireReader().wrap(bytes, 0, bytes.length);
    try {
      int kindField = reader.nextField();
      if (kindField == Proto.Request.EXECUTE_FIELD_NUMBER
          || kindField == Proto.Request.COMMIT_FIELD_NUMBER) {
        reader.beginMessage();
        for (int field; (field = reader.nextField()) != 0; reader.skipField()) {
          if (field == RequestWire.HANDLE) {
            return reader.readToken();
          }
        }
      }
      return null;
    } catch (IOException e) {
      throw WireReader.malformed(e);
    }
  }

  public Kind kind() {
    return KINDS[kindIndex];
  }

  /** Returns whether the request is about a snapshot or the feed, and so needs no coordinator. */
  public boolean isAboutSnapshotOrFeed() {
    return kindIndex >= Kind.OPEN_SNAPSHOT.ordinal()
        || (kind() == Kind.TRANSACT && snapshot != null);
  }

  public TextView id() {
    return id;
  }

  public int timeoutMs() {
    return timeoutMs;
  }

  public Priority priority() {
    return isBackground ? Priority.BACKGROUND : Priority.NORMAL;
  }

  public String handle() {
    return handle == null ? "" : handle;
  }

  public int step() {
    return step;
  }

  public int leaseMs() {
    return leaseMs;
  }

  public @Nullable String fingerprint() {
    return fingerprint;
  }

  /** Returns null unless the request is sampled. */
  public @Nullable String traceParent() {
    return traceParent;
  }

  public int getByteCount() {
    return reader.getBytes().length + (template == null ? 0 : template.getByteCount());
  }

  public int getOperationCount() {
    return operationCount;
  }

  public OperationView readOperation(int index) {
    int start = operationStarts[Objects.checkIndex(index, operationCount)];
    try {
      if (template != null) {
        return templateViews.readOperation(template, index, start);
      }
      reader.seek(start);
      reader.nextField();
      return operationReader.read();
    } catch (IOException e) {
      throw WireReader.malformed(e);
    } catch (TwofoldException e) {
      throw e.withOperationIndex(index);
    }
  }

  /**
   * Writes the operation that was read last as {@link FeedWire#encodeOperations} does, with each
   * value as it was converted and without its rules.
   */
  public void copyOperation(int index, OperationView operation, WireWriter writer) {
    if (operation.hasRules()
        || (operation instanceof RowOperationView row && row.isChangedByConversion())) {
      RequestWire.writeOperations(writer, List.of(operation.toPlainOperation()));
    } else if (template != null) {
      expandOperation(template, index, writer);
    } else {
      int start = operationStarts[index];
      writer.writeFields(reader.getBytes(), start, reader.getPosition() - start);
    }
  }

  private void expandOperation(RequestTemplate source, int index, WireWriter writer) {
    try {
      reader.seek(operationStarts[index]);
      reader.nextField();
      source.expandOperation(index, reader, writer);
    } catch (IOException e) {
      throw WireReader.malformed(e);
    }
  }

  /** Returns the CRC-32C of the operations' wire bytes. Outcomes store it. */
  public int computeOperationsChecksum() {
    CRC32C checksum = new CRC32C();
    try {
      for (int index = 0; index < operationCount; index++) {
        int start = operationStarts[index];
        reader.seek(start);
        reader.nextField();
        reader.skipMessage();
        checksum.update(reader.getBytes(), start, reader.getPosition() - start);
      }
    } catch (IOException e) {
      throw WireReader.malformed(e);
    }
    return (int) checksum.getValue();
  }

  public Request toRequest() {
    List<Operation> operations = decodeOperations();
    return switch (kind()) {
      case TRANSACT ->
          Requests.createTransaction(
              id.toOptionalString(), snapshot, operations, timeoutMs, priority());
      case BEGIN -> new Request.Begin(id.toOptionalString(), leaseMs, fingerprint);
      case EXECUTE -> new Request.Execute(handle(), step, operations, timeoutMs);
      case COMMIT -> new Request.Commit(handle(), step, operations, timeoutMs);
      case ROLLBACK -> new Request.Rollback(handle());
      case RESOLVE -> new Request.Resolve(id.toString());
      case GET_OUTCOME -> new Request.GetOutcome(id.toString());
      case ABANDON -> new Request.Abandon(handle());
      case OPEN_SNAPSHOT -> new Request.OpenSnapshot(leaseMs);
      case CLOSE_SNAPSHOT -> new Request.CloseSnapshot(snapshot == null ? "" : snapshot);
      case FEED -> Objects.requireNonNull(feedRequest);
    };
  }

  /** Checks every operation, and keeps their objects only for a small request. */
  private List<Operation> decodeOperations() {
    boolean isSmall = template != null || getByteCount() <= MAX_DECODED_BYTES;
    List<Operation> operations = new ArrayList<>();
    for (int index = 0; index < operationCount; index++) {
      Operation operation = readOperation(index).toOperation();
      if (isSmall) {
        operations.add(operation);
      }
    }
    return isSmall
        ? operations
        : new EncodedOperations(reader.getBytes(), Arrays.copyOf(operationStarts, operationCount));
  }

  private void read(byte[] bytes) throws IOException {
    id.clear();
    timeoutMs = 0;
    isBackground = false;
    handle = null;
    step = 0;
    leaseMs = 0;
    fingerprint = null;
    snapshot = null;
    traceParent = null;
    operationCount = 0;
    reader.wrap(bytes, 0, bytes.length);
    int field = reader.readKind("Request");
    if (field > Proto.Request.READ_FEED_FIELD_NUMBER) {
      throw reader.createUnknownFieldException("Request");
    }
    kindIndex = Math.min(field, KINDS.length) - 1;
    Kind kind = kind();
    int limit = reader.beginMessage();
    if (template != null) {
      requireTemplateFields(
          template, field == Proto.TemplatedRequest.TRANSACT_FIELD_NUMBER ? readFields() : -1);
    } else if (kind == Kind.FEED) {
      feedRequest = FeedWire.readRequest(reader, field);
    } else {
      REQUEST_FIELDS.requireFields(field, readFields());
    }
    reader.endKind(limit, "Request");
  }

  private void requireTemplateFields(RequestTemplate source, int fieldMask) {
    if ((fieldMask & ~TEMPLATED_FIELD_MASK) != 0) {
      throw WireReader.malformed("TemplatedRequest has an unknown field");
    }
    if (operationCount != source.getOperationCount()) {
      throw WireReader.malformed(
          "the request has Arguments for %d operations, and its template has %d"
              .formatted(operationCount, source.getOperationCount()));
    }
  }

  /** Returns a bit for the number of each field that was present. */
  private int readFields() throws IOException {
    int fieldMask = 0;
    int start = reader.getPosition();
    for (int field; (field = reader.nextField()) != 0; start = reader.getPosition()) {
      switch (field) {
        case RequestWire.ID -> id.read();
        case RequestWire.OPERATIONS -> skipOperation(start);
        case RequestWire.TIMEOUT_MS -> timeoutMs = reader.readInt();
        case RequestWire.PRIORITY -> isBackground = readIsBackground();
        case RequestWire.HANDLE -> handle = reader.readToken();
        case RequestWire.STEP -> step = reader.readInt();
        case RequestWire.LEASE_MS -> leaseMs = reader.readInt();
        case RequestWire.FINGERPRINT -> fingerprint = reader.readString();
        case RequestWire.SNAPSHOT -> snapshot = reader.readToken();
        case RequestWire.TRACE_PARENT ->
            traceParent = TraceParents.selectSampled(reader.readString());
        default -> throw reader.createUnknownFieldException("the request");
      }
      fieldMask |= 1 << field;
    }
    return fieldMask;
  }

  private boolean readIsBackground() throws IOException {
    long number = reader.readLong();
    if (number != Proto.Priority.NORMAL_VALUE && number != Proto.Priority.BACKGROUND_VALUE) {
      throw WireReader.malformed("priority has the unknown number " + number);
    }
    return number == Proto.Priority.BACKGROUND_VALUE;
  }

  private void skipOperation(int start) throws IOException {
    if (operationCount == Limits.MAX_OPERATIONS) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE, "a request has more than " + Limits.MAX_OPERATIONS + " operations");
    }
    if (operationCount == operationStarts.length) {
      operationStarts = Arrays.copyOf(operationStarts, 2 * operationCount);
    }
    operationStarts[operationCount++] = start;
    reader.skipMessage();
  }
}
