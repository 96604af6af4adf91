package io.twofold.server.http;

import io.twofold.model.Catalog;
import io.twofold.model.SchemaChange;
import io.twofold.server.json.SchemaJson;
import java.util.concurrent.CompletableFuture;

/** The calls that change and show the secondary indexes of a table. */
final class IndexRoutes {
  private IndexRoutes() {}

  static CompletableFuture<Response> listIndexes(HttpCall call) {
    return respondWithIndexes(call, call.openSession().getCatalog());
  }

  static CompletableFuture<Response> addIndex(HttpCall call) {
    return respondWithIndexes(
        call, call.changeSchema(SchemaJson.readIndex(call.name(), call.parseBody())));
  }

  static CompletableFuture<Response> dropIndex(HttpCall call) {
    return respondWithIndexes(
        call, call.changeSchema(new SchemaChange.DropIndex(call.name(), call.getLastSegment())));
  }

  private static CompletableFuture<Response> respondWithIndexes(
      HttpCall call, CompletableFuture<Catalog> result) {
    return result.thenApply(
        catalog -> Response.ofJson(200, SchemaJson.encodeIndexes(catalog.getTable(call.name()))));
  }
}
