package io.twofold.server.http;

import io.twofold.model.SchemaChange;
import io.twofold.server.access.Session;
import io.twofold.server.json.AttachmentJson;
import io.twofold.server.json.JsonFields;
import io.twofold.server.json.SchemaJson;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The calls that plan, alter and revert attachments of several tables, and draw from sequences. */
final class AttachmentRoutes {
  private AttachmentRoutes() {}

  static CompletableFuture<Response> planAttachment(HttpCall call) {
    return call.openSession()
        .planAttachment(AttachmentJson.readTableNames(call.parseBody()))
        .thenApply(plan -> Response.ofJson(200, AttachmentJson.encodePlan(plan)));
  }

  static CompletableFuture<Response> alterAndAttachTables(HttpCall call) {
    return call.changeSchema(
            new SchemaChange.AlterAndAttachTables(AttachmentJson.readTableNames(call.parseBody())))
        .thenApply(catalog -> Response.ofJson(200, SchemaJson.encodeTables(catalog)));
  }

  static CompletableFuture<Response> detachTables(HttpCall call) {
    List<String> names = AttachmentJson.readTableNames(call.parseBody());
    return call.changeSchema(new SchemaChange.DetachTables(names))
        .thenApply(_ -> Response.ofJson(200, AttachmentJson.encodeTableNames(names)));
  }

  static CompletableFuture<Response> fetchNextValues(HttpCall call) {
    Session session = call.openSession();
    JsonFields fields = call.parseBody().asObject().allowOnly("column", "count");
    int count = fields.find("count").isPresent() ? fields.getIntOrZero("count") : 1;
    return session
        .fetchNextValues(call.name(), fields.getString("column"), count)
        .thenApply(values -> Response.ofJson(200, AttachmentJson.encodeValues(values)));
  }
}
