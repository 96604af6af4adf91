package io.twofold.server.http;

import io.twofold.model.Catalog;
import io.twofold.model.SchemaChange;
import io.twofold.model.StoreName;
import io.twofold.server.json.SchemaJson;
import java.util.concurrent.CompletableFuture;

/** The calls that change and show the secondary indexes of tables, or of collections. */
record IndexRoutes(boolean isTable) {
  CompletableFuture<Response> listIndexes(HttpCall call) {
    return respondWithIndexes(call, call.openSession().getCatalog());
  }

  CompletableFuture<Response> addIndex(HttpCall call) {
    SchemaChange addition =
        isTable
            ? SchemaJson.readIndex(call.name(), call.parseBody())
            : SchemaJson.readCollectionIndex(call.name(), call.parseBody());
    return respondWithIndexes(call, call.changeSchema(addition));
  }

  CompletableFuture<Response> dropIndex(HttpCall call) {
    return respondWithIndexes(
        call, call.changeSchema(getStore(call).createIndexDrop(call.getLastSegment())));
  }

  private CompletableFuture<Response> respondWithIndexes(
      HttpCall call, CompletableFuture<Catalog> result) {
    return result.thenApply(
        catalog -> Response.ofJson(200, SchemaJson.encodeIndexes(catalog, getStore(call))));
  }

  private StoreName getStore(HttpCall call) {
    return new StoreName(isTable, call.name());
  }
}
