package io.twofold.server.http;

import io.twofold.model.ArchiveStatus;
import io.twofold.server.access.Session;
import io.twofold.server.json.ArchiveJson;
import io.twofold.server.json.JsonFields;
import io.twofold.server.json.JsonInput;
import io.twofold.server.json.RecordJson;
import java.util.concurrent.CompletableFuture;

/** The HTTP calls of the archive. */
final class ArchiveRoutes {
  private ArchiveRoutes() {}

  static CompletableFuture<Response> getStatus(HttpCall call) {
    return call.openSession().getArchiveStatus().thenApply(ArchiveRoutes::toResponse);
  }

  static CompletableFuture<Response> startArchive(HttpCall call) {
    Session session = call.openSession();
    JsonFields body = call.parseBody().asObject().allowOnly("url", "retention");
    return session
        .startArchive(
            body.getString("url"), body.getStringOrNull("retention"), call.findChangeToken())
        .thenApply(ArchiveRoutes::toResponse);
  }

  static CompletableFuture<Response> stopArchive(HttpCall call) {
    return call.openSession()
        .stopArchive(call.findChangeToken())
        .thenApply(ArchiveRoutes::toResponse);
  }

  static CompletableFuture<Response> verifyArchive(HttpCall call) {
    Session session = call.openSession();
    JsonInput input =
        call.body().length == 0 ? JsonInput.parse("the request body", "{}") : call.parseBody();
    JsonFields body = input.asObject().allowOnly("verification_id", "deep");
    return session
        .verifyArchive(body.getStringOrNull("verification_id"), body.getBooleanOrFalse("deep"))
        .thenApply(verification -> Response.ofJson(200, RecordJson.encode(verification)));
  }

  private static Response toResponse(ArchiveStatus status) {
    return Response.ofJson(200, ArchiveJson.encodeStatus(status));
  }
}
