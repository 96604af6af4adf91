package io.twofold.experiments.limits;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.api.v1.Proto;
import io.twofold.api.wire.RequestWire;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.server.json.FeedJson;
import io.twofold.server.json.ReplyJson;
import java.io.ByteArrayOutputStream;

/** A way to send a one-shot transaction. */
enum Protocol {
  HTTP,
  UNARY,
  STREAM;

  /** Returns the HTTP body, the {@code TransactRequest} or the {@code RequestBatch}. */
  byte[] encodeRequest(Request.OneShot request) {
    return switch (this) {
      case HTTP -> encodeJson(request);
      case UNARY -> RequestWire.toProto(request).getTransact().toByteArray();
      case STREAM ->
          Proto.RequestBatch.newBuilder()
              .addRequests(
                  Proto.TaggedRequest.newBuilder().setRequest(RequestWire.toProto(request)))
              .build()
              .toByteArray();
    };
  }

  /** Returns the size to which the limit of a request applies. */
  int measureRequest(Request.OneShot request) {
    return (this == STREAM ? UNARY : this).encodeRequest(request).length;
  }

  private static byte[] encodeJson(Request.OneShot request) {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    writeText(
        body,
        "{%s'timeout_ms':%d,",
        request.id() == null ? "" : "'id':'" + request.id() + "',",
        request.timeoutMs());
    String separator = "'operations':[";
    for (Operation operation : request.operations()) {
      writeText(body, "%s", separator);
      separator = ",";
      switch (operation) {
        case Operation.DocumentGet get ->
            writeText(
                body,
                "{'op':'document.get','collection':'%s','key':'%s'}",
                get.collection(),
                get.key());
        case Operation.RowGet get -> {
          writeText(body, "{'op':'row.get','table':'%s','key':", get.table());
          ReplyJson.encodeRow(get.key()).writeLine(body);
          writeText(body, "}");
        }
        default -> FeedJson.encodeWrite(operation).writeLine(body);
      }
    }
    writeText(body, "]}");
    return body.toByteArray();
  }

  /** Single quotes stand for double ones. */
  @SuppressWarnings("AnnotateFormatMethod")
  private static void writeText(ByteArrayOutputStream body, String format, Object... arguments) {
    body.writeBytes(format.formatted(arguments).replace('\'', '"').getBytes(UTF_8));
  }
}
