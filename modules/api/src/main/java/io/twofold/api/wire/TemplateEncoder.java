package io.twofold.api.wire;

import io.twofold.api.v1.Proto;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a one-shot transaction as a {@code TemplatedRequest}, if its shape has been seen before.
 *
 * <p>The ordinary encoders of operations write to this writer. It passes their arguments on, and
 * only records everything else as a {@link RequestShape}, by which the template is found.
 */
public final class TemplateEncoder extends WireWriter {
  /** A request with a longer value is abandoned before that is copied. */
  private static final int MAX_ARGUMENT_LENGTH = 4 << 10;

  /** Leaves room for a timeout and a trace context that are appended later. */
  private static final int MAX_REQUEST_BYTES = RequestTemplate.MAX_REQUEST_BYTES - 256;

  private static final ThreadLocal<TemplateEncoder> ENCODERS =
      ThreadLocal.withInitial(TemplateEncoder::new);

  /** A {@code TemplatedRequest} and its template. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record Encoding(RequestTemplate template, byte[] request) {}

  private final WireWriter request = new WireWriter(512, MAX_REQUEST_BYTES);
  private final RequestShape shape = new RequestShape();

  private TemplateEncoder() {
    super(0);
  }

  /** Returns null if the transaction needs {@link RequestWire#encode}, which reports any error. */
  public static @Nullable Encoding tryEncode(Request.OneShot transaction) {
    return tryEncode(transaction, true);
  }

  /** Without {@code skipsRareShapes}, the result does not depend on earlier calls. */
  public static @Nullable Encoding tryEncode(Request.OneShot transaction, boolean skipsRareShapes) {
    if (transaction.operations().size() > RequestTemplate.MAX_OPERATIONS) {
      return null;
    }
    TemplateEncoder encoder = ENCODERS.get();
    try {
      return encoder.encode(transaction, skipsRareShapes);
    } catch (TwofoldException invalid) {
      return null;
    } finally {
      encoder.request.clear();
      encoder.shape.clear();
    }
  }

  private @Nullable Encoding encode(Request.OneShot transaction, boolean skipsRareShapes) {
    int requestStart = request.beginMessage(Proto.TemplatedRequest.TRANSACT_FIELD_NUMBER);
    List<Operation> operations = transaction.operations();
    for (Operation operation : operations) {
      if (operation instanceof Operation.RowScan || operation instanceof Operation.DocumentScan) {
        return null;
      }
      int start = request.beginMessage(RequestWire.OPERATIONS);
      RequestWire.writeOperation(this, operation);
      request.endMessage(start);
      if (shape.isAbandoned() || request.size() > MAX_REQUEST_BYTES) {
        return null;
      }
    }
    request.writeString(RequestWire.ID, transaction.id());
    request.writeUnlessZero(RequestWire.TIMEOUT_MS, transaction.timeoutMs());
    request.writeUnlessZero(RequestWire.PRIORITY, transaction.priority().ordinal());
    request.endMessage(requestStart);
    RequestTemplate template =
        request.size() > MAX_REQUEST_BYTES ? null : shape.findTemplate(skipsRareShapes);
    return template == null ? null : new Encoding(template, request.toByteArray());
  }

  @Override
  int beginMessage(int field) {
    shape.addMessageStart(field);
    return 0;
  }

  @Override
  void endMessage(int start) {
    shape.addMessageEnd();
  }

  @Override
  void writeVarint(int field, long value) {
    shape.addNumber(field, Math.toIntExact(value));
  }

  @Override
  void writeString(int field, @Nullable String text) {
    if (text != null) {
      shape.addName(field, text);
    }
  }

  @Override
  void writeTextArgument(int field, @Nullable String text) {
    if (text != null && admitArgument(text.length())) {
      shape.addPlaceholder(field);
      request.writeString(RequestTemplate.ARGUMENT, text);
    }
  }

  @Override
  void writeColumn(int field, String name, Value value) {
    int length =
        value instanceof Value.Text text
            ? text.value().length()
            : value instanceof Value.Bytes bytes ? bytes.value().length : 0;
    if (admitArgument(length)) {
      shape.addColumn(field, name);
      ValueWire.writeValue(request, RequestTemplate.ARGUMENT, value);
    }
  }

  private boolean admitArgument(int length) {
    if (length > MAX_ARGUMENT_LENGTH || request.size() > MAX_REQUEST_BYTES) {
      shape.abandon();
    }
    return !shape.isAbandoned();
  }
}
