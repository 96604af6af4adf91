package io.twofold.server.http;

import io.twofold.model.ColdStatus;
import io.twofold.server.json.ColdJson;
import io.twofold.server.json.RecordJson;
import java.util.concurrent.CompletableFuture;

/** The HTTP calls of the cold tier. */
final class ColdRoutes {
  private ColdRoutes() {}

  static CompletableFuture<Response> getStatus(HttpCall call) {
    return call.openSession().getColdStatus().thenApply(ColdRoutes::toResponse);
  }

  static CompletableFuture<Response> startColdTier(HttpCall call) {
    return call.openSession()
        .startColdTier(readField(call, "url"))
        .thenApply(ColdRoutes::toResponse);
  }

  static CompletableFuture<Response> setTiering(HttpCall call) {
    return call.openSession()
        .setTiering(call.name(), readField(call, "after"), call.findChangeToken())
        .thenApply(ColdRoutes::toResponse);
  }

  static CompletableFuture<Response> deletePin(HttpCall call) {
    return call.openSession()
        .deleteColdPin(readField(call, "name"))
        .thenApply(ColdRoutes::toResponse);
  }

  private static String readField(HttpCall call, String name) {
    return call.parseBody().asObject().allowOnly(name).getString(name);
  }

  private static Response toResponse(ColdStatus status) {
    return Response.ofJson(200, RecordJson.encode(ColdJson.listFields(status)));
  }
}
