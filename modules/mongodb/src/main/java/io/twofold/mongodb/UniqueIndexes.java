package io.twofold.mongodb;

import com.mongodb.MongoCommandException;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import io.twofold.model.TableIndexes;
import java.util.List;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Suspends the uniqueness of a collection's indexes while Twofold enforces it, since two shards
 * flush a swap of values at different times (R194). The documents {@code {_id: "unique/NAME/UUID",
 * names}} in {@link Registration#COLLECTION} list them. Every method can be repeated.
 */
record UniqueIndexes(MongoConnection connection, String collectionName, BsonBinary uuid) {
  private static final Logger LOG = LoggerFactory.getLogger(UniqueIndexes.class);
  private static final String NAMES = "names";
  private static final int CANNOT_CONVERT_TO_UNIQUE = 359;

  /** Suspends each unique index that has an equivalent among {@code enforced}. */
  void suspendIndexes(TableIndexes enforced) {
    for (IndexDefinition index : IndexDefinition.listAll(connection, collectionName)) {
      if (index.isUnique()
          && enforced.definitions().stream()
              .anyMatch(each -> each.isUnique() && each.columns().equals(index.listPointers()))) {
        getMarkers()
            .updateOne(
                createFilter(),
                Updates.addToSet(NAMES, index.getName()),
                new UpdateOptions().upsert(true));
        setFlag(index, "forceNonUnique", true);
      }
    }
  }

  List<IndexDefinition> selectSuspended(List<IndexDefinition> indexes) {
    BsonDocument marker = getMarkers().find(createFilter()).first();
    BsonArray names = marker == null ? new BsonArray() : marker.getArray(NAMES);
    return indexes.stream()
        .filter(index -> names.contains(new BsonString(index.getName())))
        .toList();
  }

  /** Takes time in proportion to the collection's size. */
  void restoreIndexes() {
    for (IndexDefinition index :
        selectSuspended(IndexDefinition.listAll(connection, collectionName))) {
      if (!index.description().containsKey("unique")) {
        restoreIndex(index);
      }
    }
    getMarkers().deleteOne(createFilter());
  }

  private void restoreIndex(IndexDefinition index) {
    setFlag(index, "prepareUnique", true);
    try {
      setFlag(index, "unique", true);
    } catch (MongoCommandException e) {
      if (e.getErrorCode() != CANNOT_CONVERT_TO_UNIQUE) {
        throw e;
      }
      setFlag(index, "prepareUnique", false);
      LOG.warn(
          "index {} of collection {} stays non-unique: duplicates were written after `collection drop-index`, or by another program",
          index.getName(),
          collectionName);
    }
  }

  private void setFlag(IndexDefinition index, String flag, boolean value) {
    BsonDocument command =
        new BsonDocument("collMod", new BsonString(collectionName))
            .append("collectionUUID", uuid)
            .append(
                "index",
                new BsonDocument("name", new BsonString(index.getName()))
                    .append(flag, BsonBoolean.valueOf(value)))
            .append("writeConcern", MongoConnection.WRITE_CONCERN.asDocument());
    // Only the conversion to a unique index reads the collection.
    MongoDatabase database =
        flag.equals("unique") ? connection.getDatabaseForScans() : connection.database();
    MongoConnection.requireDurable(database.runCommand(command, BsonDocument.class));
  }

  private BsonDocument createFilter() {
    return new BsonDocument(
        RecordFormat.ID, new BsonString("unique/" + collectionName + "/" + uuid.asUuid()));
  }

  private MongoCollection<BsonDocument> getMarkers() {
    return Registration.getCollection(connection);
  }
}
