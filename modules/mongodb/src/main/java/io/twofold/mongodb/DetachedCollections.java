package io.twofold.mongodb;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.ReplaceOptions;
import com.mongodb.client.model.Updates;
import io.twofold.mongodb.Registration.ManagedCollection;
import java.util.ArrayList;
import java.util.UUID;
import org.bson.BsonBinary;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.conversions.Bson;

/**
 * The documents {@code {_id: "detached/NAME", collectionId, uuid, isFinished}} in {@link
 * Registration#COLLECTION}. A shard leader writes one in place of dropping a collection. Any node
 * then finishes the detachment, which takes time in proportion to the collection's size.
 */
record DetachedCollections(MongoConnection connection) {
  private static final String PREFIX = "detached/";
  private static final String COLLECTION_ID = "collectionId";
  private static final String UUID = "uuid";
  private static final String IS_FINISHED = "isFinished";

  void addCollection(ManagedCollection collection) {
    BsonDocument marker =
        new BsonDocument(COLLECTION_ID, new BsonInt32(collection.id()))
            .append(UUID, collection.uuid())
            .append(IS_FINISHED, BsonBoolean.FALSE);
    getMarkers()
        .replaceOne(
            Filters.eq(PREFIX + collection.name()), marker, new ReplaceOptions().upsert(true));
  }

  /** Returns whether {@code collection} is detached, though an outdated registration lists it. */
  boolean containsCollection(ManagedCollection collection) {
    return hasMarker(collection.name(), Filters.gte(COLLECTION_ID, collection.id()));
  }

  /** Returns whether this cluster has managed a collection before. */
  boolean wasDetached(String name, BsonBinary uuid) {
    return hasMarker(name, Filters.eq(UUID, uuid));
  }

  /** Hands back each unfinished collection that is not registered. */
  void finishDetachments() {
    MongoCollections collections =
        new MongoCollections(connection, connection.getDatabaseForScans());
    Bson isUnfinished =
        Filters.and(Filters.regex(RecordFormat.ID, "^" + PREFIX), Filters.eq(IS_FINISHED, false));
    for (BsonDocument marker : getMarkers().find(isUnfinished).into(new ArrayList<>())) {
      String name = marker.getString(RecordFormat.ID).getValue().substring(PREFIX.length());
      Registration current = Registration.read(connection);
      if (current != null
          && current.collections().stream().noneMatch(each -> each.name().equals(name))) {
        collections.removeGuardAndMetadata(name, marker.getBinary(UUID));
        getMarkers().updateOne(marker, Updates.set(IS_FINISHED, true));
      }
    }
  }

  private boolean hasMarker(String name, Bson condition) {
    return getMarkers().find(Filters.and(Filters.eq(PREFIX + name), condition)).first() != null;
  }

  private MongoCollection<BsonDocument> getMarkers() {
    return Registration.getCollection(connection);
  }
}
