package io.twofold.mongodb;

import com.mongodb.MongoCommandException;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import io.twofold.model.TableIndexes;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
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
 * collectionId, names}} in {@link Registration#COLLECTION} list them, also after a detachment.
 * Every method can be repeated.
 */
record UniqueIndexes(MongoConnection connection, String collectionName, BsonBinary uuid) {
  private static final Logger LOG = LoggerFactory.getLogger(UniqueIndexes.class);
  private static final String PREFIX = "unique/";
  private static final String NAMES = "names";
  private static final int CANNOT_CONVERT_TO_UNIQUE = 359;

  /** Returns the names of the collections that may have a suspended index. */
  static Set<String> listCollectionNames(MongoConnection connection) {
    return new CollectionMarkers(Registration.getCollection(connection))
        .listMarkers(PREFIX, Filters.empty()).stream()
            .map(marker -> CollectionMarkers.getName(PREFIX, marker).split("/", 2)[0])
            .collect(Collectors.toSet());
  }

  /** Suspends each unique index that has an equivalent among {@code enforced}. */
  void suspendIndexes(int collectionId, TableIndexes enforced) {
    List<IndexDefinition> indexes = IndexDefinition.listAll(connection, collectionName);
    // Another node records an index before it suspends that, so this read must come second.
    List<IndexDefinition> recorded = selectSuspended(indexes);
    List<IndexDefinition> selected =
        indexes.stream()
            .filter(index -> index.isUnique() || recorded.contains(index))
            .filter(
                index ->
                    enforced.definitions().stream()
                        .anyMatch(
                            each -> each.isUnique() && each.columns().equals(index.listPointers())))
            .toList();
    if (selected.isEmpty() && recorded.isEmpty()) {
      return;
    }
    if (new CollectionMarkers(getMarkers())
        .tryUpdateBelow(
            getMarkerId(),
            collectionId + 1,
            Updates.combine(
                Updates.set(CollectionMarkers.COLLECTION_ID, collectionId),
                Updates.set(NAMES, selected.stream().map(IndexDefinition::getName).toList())))) {
      selected.forEach(this::suspendIndex);
    }
  }

  /** Undoes a delayed command of an earlier detachment. Returns whether that had arrived. */
  boolean suspendAgain(BooleanSupplier isManaged) {
    List<IndexDefinition> restored =
        selectSuspended(IndexDefinition.listAll(connection, collectionName)).stream()
            .filter(IndexDefinition::isUnique)
            .toList();
    if (restored.isEmpty() || !isManaged.getAsBoolean()) {
      return false;
    }
    restored.forEach(this::suspendIndex);
    return true;
  }

  private void suspendIndex(IndexDefinition index) {
    if (index.hasFlag("unique")) {
      setFlag(index, "forceNonUnique", true);
    } else if (index.hasFlag("prepareUnique")) {
      setFlag(index, "prepareUnique", false);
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
  void restoreIndexes(int collectionId, BooleanSupplier isUnmanaged) {
    for (IndexDefinition index :
        selectSuspended(IndexDefinition.listAll(connection, collectionName))) {
      if (!index.hasFlag("unique") && isUnmanaged.getAsBoolean()) {
        restoreIndex(collectionId, index);
      }
    }
  }

  private void restoreIndex(int collectionId, IndexDefinition index) {
    setFlag(index, "prepareUnique", true);
    try {
      setFlag(index, "unique", true);
    } catch (MongoCommandException e) {
      if (e.getErrorCode() != CANNOT_CONVERT_TO_UNIQUE) {
        throw e;
      }
      setFlag(index, "prepareUnique", false);
      getMarkers()
          .updateOne(
              Filters.and(
                  createFilter(),
                  Filters.not(Filters.gt(CollectionMarkers.COLLECTION_ID, collectionId))),
              Updates.pull(NAMES, index.getName()));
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
    return new BsonDocument(RecordFormat.ID, new BsonString(getMarkerId()));
  }

  private String getMarkerId() {
    return PREFIX + collectionName + "/" + uuid.asUuid();
  }

  private MongoCollection<BsonDocument> getMarkers() {
    return Registration.getCollection(connection);
  }
}
