package io.twofold.server.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.server.access.Session;
import io.twofold.server.json.JsonOutput;
import io.twofold.server.json.ReplyJson;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** An HTTP response whose body is not encoded yet, so that the I/O thread does that work. */
record Response(
    int statusCode, String contentType, Consumer<ByteBuf> body, Map<String, String> headers) {
  Response(int statusCode, String contentType, Consumer<ByteBuf> body) {
    this(
        statusCode,
        contentType,
        body,
        statusCode == 401 ? Map.of("www-authenticate", "Bearer realm=\"twofold\"") : Map.of());
  }

  Response withHeaders(Map<String, String> addedHeaders) {
    Map<String, String> allHeaders = new HashMap<>(headers);
    allHeaders.putAll(addedHeaders);
    return new Response(statusCode, contentType, body, allHeaders);
  }

  static Response ofWrongMethod(String path, Set<String> methods) {
    String allowed = String.join(", ", methods).replace("GET", "GET, HEAD");
    Response refusal = ofInvalid(405, path + " allows only " + allowed);
    return new Response(405, refusal.contentType, refusal.body, Map.of("allow", allowed));
  }

  static Response ofJson(int statusCode, JsonOutput json) {
    return new Response(
        statusCode, "application/json", buffer -> json.writeLine(new ByteBufOutputStream(buffer)));
  }

  static Response ofReply(Reply reply) {
    return ofJson(findStatusCode(reply), ReplyJson.encodeReply(reply));
  }

  /** Answers a query for an outcome, which has succeeded whatever that outcome is. */
  static Response ofOutcome(Reply reply) {
    boolean isOutcome = reply.status() == Status.ABORTED || reply.status() == Status.EXPIRED;
    return isOutcome ? ofJson(200, ReplyJson.encodeReply(reply)) : ofReply(reply);
  }

  static Response ofFailure(Throwable failure) {
    TwofoldException cause = Session.toTwofoldException(failure);
    return ofReply(Reply.ofError(null, cause.getStatus(), cause.getError()));
  }

  static Response ofInvalid(int statusCode, String message) {
    return ofJson(
        statusCode,
        ReplyJson.encodeReply(
            Reply.ofError(
                null, Status.INVALID, new TransactionError(ErrorCode.MALFORMED, message))));
  }

  private static int findStatusCode(Reply reply) {
    return switch (reply.status()) {
      case COMMITTED, ACTIVE, UNDECIDED -> 200;
      case ABORTED -> 409;
      case RETRY -> 503;
      case UNKNOWN -> 504;
      case ID_CONFLICT -> 422;
      case EXPIRED -> 410;
      case INVALID ->
          switch (requireNonNull(reply.error()).code()) {
            case UNAUTHENTICATED -> 401;
            case PERMISSION_DENIED -> 403;
            case HISTORY_CHANGED -> 412;
            default -> 400;
          };
    };
  }
}
