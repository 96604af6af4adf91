package io.twofold.mongodb;

import static io.twofold.document.external.DocumentDatabase.NO_RECORD;

import io.twofold.document.external.DocumentDatabase.Write;
import io.twofold.mongodb.Registration.ManagedCollection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * Builds an ordered {@code bulkWrite} command that bypasses validators. The driver's own API cannot
 * name a collection's UUID.
 */
final class BulkWrite {
  private final String databaseName;
  private final Map<String, BsonInt32> namespaceIndexes = new HashMap<>();
  private final BsonArray namespaces = new BsonArray();
  private final BsonArray operations = new BsonArray();

  BulkWrite(String databaseName) {
    this.databaseName = databaseName;
  }

  /**
   * Adds an operation, which fails if {@code managed} has been dropped or replaced. The caller
   * compares the version, since a filter on more than the _id would double the server's work.
   */
  void addWrite(ManagedCollection managed, Write write) {
    BsonValue id = DocumentIds.toStoredId(managed.keyType(), write.key());
    BsonDocument metadata = RecordFormat.encodeMetadata(write.version(), write.writeTimeMs());
    if (write.expectedVersion() == NO_RECORD) {
      MongoPatch.Replacement body = (MongoPatch.Replacement) write.patch();
      boolean isLong = body != null && body.hasLongId() && id.isInt32();
      addInsert(managed, isLong ? new BsonInt64(id.asInt32().longValue()) : id, metadata, body);
    } else if (write.version() == NO_RECORD) {
      addDelete(managed, id);
    } else {
      addOperation("update", managed)
          .append("filter", new BsonDocument(RecordFormat.ID, id))
          .put(
              "updateMods",
              write.patch() == null
                  ? RecordFormat.encodeVersionUpdate(write.version())
                  : encodeUpdate(id, metadata, (MongoPatch) write.patch()));
    }
  }

  void addInsert(
      ManagedCollection managed,
      BsonValue id,
      BsonDocument metadata,
      MongoPatch.@Nullable Replacement body) {
    addOperation("insert", managed).put("document", createRecord(id, metadata, body));
  }

  void addDelete(ManagedCollection managed, BsonValue id) {
    addOperation("delete", managed).put("filter", new BsonDocument(RecordFormat.ID, id));
  }

  void addUpdate(String collection, BsonDocument filter, BsonValue update) {
    addOperation("update", collection).append("filter", filter).put("updateMods", update);
  }

  BsonDocument toCommand() {
    return new BsonDocument("bulkWrite", new BsonInt32(1))
        .append("ops", operations)
        .append("nsInfo", namespaces)
        .append("ordered", BsonBoolean.TRUE)
        // The server would replace a top-level timestamp of zero with the current one.
        .append("bypassEmptyTsReplacement", BsonBoolean.TRUE)
        .append("cursor", new BsonDocument("batchSize", new BsonInt32(operations.size())))
        .append("bypassDocumentValidation", BsonBoolean.TRUE);
  }

  private static BsonValue encodeUpdate(BsonValue id, BsonDocument metadata, MongoPatch patch) {
    if (patch instanceof MongoPatch.Replacement replacement) {
      // Without an _id, the stored one stays an int or a long.
      BsonDocument record = createRecord(id.isNumber() ? null : id, metadata, replacement);
      // A plain replacement may not have names that start with '$'.
      return new BsonArray(
          List.of(new BsonDocument("$replaceWith", new BsonDocument("$literal", record))));
    }
    BsonDocument update =
        new BsonDocument("$set", new BsonDocument(RecordFormat.METADATA, metadata));
    if (patch instanceof MongoPatch.Push push) {
      update.put("$push", new BsonDocument(push.field(), push.each()));
    }
    return update;
  }

  private static BsonDocument createRecord(
      @Nullable BsonValue id, BsonDocument metadata, MongoPatch.@Nullable Replacement body) {
    byte[] fields = body != null ? body.fields() : RecordFormat.toBytes(new BsonDocument());
    return RecordFormat.encodeRecord(id, metadata, fields);
  }

  private BsonDocument addOperation(String kind, ManagedCollection managed) {
    BsonDocument operation = addOperation(kind, managed.name());
    namespaces
        .get(operation.getInt32(kind).getValue())
        .asDocument()
        .put("collectionUUID", managed.uuid());
    return operation;
  }

  private BsonDocument addOperation(String kind, String collection) {
    BsonDocument operation =
        new BsonDocument(kind, namespaceIndexes.computeIfAbsent(collection, this::addNamespace));
    operations.add(operation);
    return operation;
  }

  private BsonInt32 addNamespace(String collection) {
    namespaces.add(new BsonDocument("ns", new BsonString(databaseName + "." + collection)));
    return new BsonInt32(namespaces.size() - 1);
  }
}
