package io.twofold.mongodb;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoCursor;
import com.mongodb.client.model.BulkWriteOptions;
import com.mongodb.client.model.DeleteOptions;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Projections;
import com.mongodb.client.model.UpdateOneModel;
import com.mongodb.client.model.Updates;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.bson.BsonBinary;
import org.bson.BsonDocument;

/**
 * Opens one collection to other writers. Each step can be repeated, and does nothing if the
 * collection has been dropped or replaced. A node may pause between any two commands while the
 * collection is attached again: it then changes no document, and {@link
 * MongoCollections#requireIntact} undoes its one change of the definition.
 *
 * @param isUnmanaged reads linearizably whether no cluster manages the collection
 */
record CollectionHandBack(
    MongoConnection connection,
    String name,
    int collectionId,
    BsonBinary uuid,
    BooleanSupplier isUnmanaged) {
  private static final int BATCH_COUNT = 1_000;

  /** Returns false if the collection has been attached again meanwhile. */
  boolean tryRunAllSteps() {
    if (getCollections().findDescription(name, uuid) == null) {
      return true;
    }
    // These stand for the documents that release 0.2.0 has deleted. No later one writes them.
    getCollection()
        .deleteMany(
            Filters.exists(RecordFormat.ABSENT_PATH),
            new DeleteOptions().hint(MongoCollections.ID_INDEX));
    restoreDefinition();
    return tryRemoveMetadata();
  }

  /** Makes the suspended indexes unique, and removes the guard. */
  void restoreDefinition() {
    if (getCollections().findDescription(name, uuid) == null) {
      return;
    }
    new UniqueIndexes(connection, name, uuid).restoreIndexes(collectionId, isUnmanaged);
    if (getCollections().isGuarded(name, uuid) && isUnmanaged.getAsBoolean()) {
      getCollections().removeGuard(name, uuid);
    }
  }

  /**
   * Removes each {@code _twofold} by a compare-and-set. A value that was read before a moment
   * without a registration is not that of a later attachment, since versions never repeat (R7).
   */
  private boolean tryRemoveMetadata() {
    try (MongoCursor<BsonDocument> records =
        getCollection()
            .find(Filters.exists(RecordFormat.METADATA))
            .hint(MongoCollections.ID_INDEX)
            .projection(Projections.include(RecordFormat.METADATA))
            .batchSize(BATCH_COUNT)
            .cursor()) {
      while (records.hasNext()) {
        List<UpdateOneModel<BsonDocument>> updates = new ArrayList<>();
        while (updates.size() < BATCH_COUNT && records.hasNext()) {
          updates.add(new UpdateOneModel<>(records.next(), Updates.unset(RecordFormat.METADATA)));
        }
        if (!isUnmanaged.getAsBoolean()) {
          return false;
        }
        // The owner may have put its own validator back.
        getCollection().bulkWrite(updates, new BulkWriteOptions().bypassDocumentValidation(true));
      }
      return true;
    }
  }

  private MongoCollection<BsonDocument> getCollection() {
    return getCollections().getCollection(name);
  }

  private MongoCollections getCollections() {
    return new MongoCollections(connection, connection.getDatabaseForScans());
  }
}
