package io.twofold.server.http;

import io.twofold.model.SchemaChange;
import io.twofold.model.StoreName;
import io.twofold.server.json.ExpiryJson;
import java.util.concurrent.CompletableFuture;

/** The calls that change and show expiry policies. */
final class ExpiryRoutes {
  private ExpiryRoutes() {}

  static CompletableFuture<Response> getStatus(HttpCall call) {
    return call.openSession()
        .getStatus()
        .thenApply(status -> Response.ofJson(200, ExpiryJson.encodeStatuses(status)));
  }

  static CompletableFuture<Response> setTablePolicy(HttpCall call) {
    return setPolicy(call, StoreName.ofTable(call.name()));
  }

  static CompletableFuture<Response> setCollectionPolicy(HttpCall call) {
    return setPolicy(call, StoreName.ofCollection(call.name()));
  }

  static CompletableFuture<Response> pausePolicies(HttpCall call) {
    return changePolicies(call, new SchemaChange.PauseExpiry());
  }

  static CompletableFuture<Response> resumePolicies(HttpCall call) {
    return changePolicies(call, new SchemaChange.ResumeExpiry());
  }

  private static CompletableFuture<Response> setPolicy(HttpCall call, StoreName store) {
    return call.changeSchema(ExpiryJson.readChange(store, call.parseBody()))
        .thenApply(catalog -> Response.ofJson(200, ExpiryJson.encodePolicy(catalog, store)));
  }

  private static CompletableFuture<Response> changePolicies(HttpCall call, SchemaChange change) {
    return call.changeSchema(change)
        .thenApply(catalog -> Response.ofJson(200, ExpiryJson.encodePolicies(catalog)));
  }
}
