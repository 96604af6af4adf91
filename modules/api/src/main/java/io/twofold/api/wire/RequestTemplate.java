package io.twofold.api.wire;

import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.api.v1.Proto;
import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The message {@code Template}: the operations of one-shot transactions without their values, keys
 * and JSON texts. Immutable, and equal to any other with the same bytes.
 *
 * <p>A {@code TemplatedRequest} means exactly the {@code Request} that {@link #expand} returns.
 */
public final class RequestTemplate {
  public static final int MAX_BYTES = 4 << 10;
  public static final int MAX_OPERATIONS = 64;
  public static final int MAX_COUNT_PER_BATCH = 256;

  /** The limit of a {@code TemplatedRequest}. A larger one would save little. */
  public static final int MAX_REQUEST_BYTES = 16 << 10;

  /** The field of {@code Arguments}. */
  static final int ARGUMENT = Proto.Arguments.VALUES_FIELD_NUMBER;

  final byte[] bytes;

  /** The position of each operation's tag. */
  private final int[] operationStarts;

  private final int hash;

  /** Throws an INVALID {@link TwofoldException} unless {@code bytes} are a list of operations. */
  public RequestTemplate(byte[] bytes) {
    this.bytes = bytes;
    this.hash = Hashing.xxh3_64().hashBytesToInt(bytes);
    this.operationStarts = WireReader.decode(bytes, RequestTemplate::listOperationStarts);
  }

  private static int[] listOperationStarts(WireReader reader) throws IOException {
    int[] starts = new int[MAX_OPERATIONS];
    int count = 0;
    for (int start = 0, field; (field = reader.nextField()) != 0; start = reader.getPosition()) {
      if (field != RequestWire.OPERATIONS) {
        throw reader.createUnknownFieldException("Template");
      }
      if (count == MAX_OPERATIONS || reader.getBytes().length > MAX_BYTES) {
        throw TwofoldException.invalid(
            ErrorCode.TOO_LARGE,
            "a template exceeds " + MAX_OPERATIONS + " operations or " + MAX_BYTES + " bytes");
      }
      starts[count++] = start;
      reader.skipMessage();
    }
    return Arrays.copyOf(starts, count);
  }

  public int getByteCount() {
    return bytes.length;
  }

  public int getOperationCount() {
    return operationStarts.length;
  }

  /** Has {@code reader} read the tag of an operation of this template. */
  WireReader openOperation(WireReader reader, int index) throws IOException {
    reader.wrap(bytes, operationStarts[index], bytes.length - operationStarts[index]).nextField();
    return reader;
  }

  /** Returns the {@code Request} that a valid {@code TemplatedRequest} stands for. */
  public byte[] expand(byte[] templatedRequest) {
    return WireReader.decode(
        templatedRequest,
        request -> {
          WireWriter writer = new WireWriter(bytes.length + templatedRequest.length);
          int requestStart = writer.beginMessage(request.nextField());
          request.beginMessage();
          int index = 0;
          for (int start = request.getPosition(), field;
              (field = request.nextField()) != 0;
              start = request.getPosition()) {
            if (field == RequestWire.OPERATIONS) {
              expandOperation(index++, request, writer);
            } else {
              copyField(request, start, writer);
            }
          }
          writer.endMessage(requestStart);
          return writer.toByteArray();
        });
  }

  /** Writes an operation with the {@code Arguments} whose tag {@code request} has just read. */
  void expandOperation(int index, WireReader request, WireWriter writer) throws IOException {
    int requestLimit = request.beginMessage();
    WireReader template = openOperation(new WireReader(), index);
    template.beginMessage();
    int kind = template.nextField();
    boolean isRow = kind < Proto.Operation.DOCUMENT_GET_FIELD_NUMBER;
    template.beginMessage();
    int operationStart = writer.beginMessage(RequestWire.OPERATIONS);
    int kindStart = writer.beginMessage(kind);
    for (int start = template.getPosition(), field;
        (field = template.nextField()) != 0;
        start = template.getPosition()) {
      if (field == ExpressionFields.PARAMETERS || (isRow && RowOperationWire.hasColumns(field))) {
        expandColumn(template, field, request, writer);
      } else if (!isRow
          && (field == DocumentOperationWire.KEY || field == DocumentOperationWire.JSON)) {
        copyArgument(template, field, request, writer);
      } else {
        copyField(template, start, writer);
      }
    }
    writer.endMessage(kindStart);
    writer.endMessage(operationStart);
    request.endMessage(requestLimit);
  }

  private static void expandColumn(
      WireReader template, int columnField, WireReader request, WireWriter writer)
      throws IOException {
    int limit = template.beginMessage();
    int columnStart = writer.beginMessage(columnField);
    for (int start = template.getPosition(), field;
        (field = template.nextField()) != 0;
        start = template.getPosition()) {
      if (field == Proto.Field.VALUE_FIELD_NUMBER) {
        copyArgument(template, field, request, writer);
      } else {
        copyField(template, start, writer);
      }
    }
    writer.endMessage(columnStart);
    template.endMessage(limit);
  }

  private static void copyArgument(
      WireReader template, int field, WireReader request, WireWriter writer) throws IOException {
    template.skipMessage();
    request.nextField();
    int length = request.skipMessage();
    writer.beginMessage(field, length);
    writer.writeFields(request.getBytes(), request.getPosition() - length, length);
  }

  private static void copyField(WireReader reader, int start, WireWriter writer)
      throws IOException {
    reader.skipField();
    writer.writeFields(reader.getBytes(), start, reader.getPosition() - start);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RequestTemplate template && Arrays.equals(bytes, template.bytes);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
