package io.twofold.mongodb;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.ReplaceOptions;
import com.mongodb.client.model.Updates;
import io.twofold.mongodb.Registration.ManagedCollection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.bson.BsonBinary;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.jspecify.annotations.Nullable;

/**
 * The documents {@code {_id: "attached/NAME", uuid, isCreated, options, isRevoked}} in {@link
 * Registration#COLLECTION}. Each names a collection that has passed the checks of an attachment. A
 * catalog does not tell such a collection from a created one, which must start empty.
 */
record AttachmentMarkers(Supplier<MongoCollection<BsonDocument>> metadata) {
  static final String PREFIX = "attached/";
  private static final String UUID = "uuid";

  /** Whether this cluster created the collection, and later detached it. */
  private static final String IS_CREATED = "isCreated";

  /** The owner's options that the guard replaces. */
  private static final String OPTIONS = "options";

  /** Whether the marker no longer lets a new collection keep its documents. */
  private static final String IS_REVOKED = "isRevoked";

  void add(String name, BsonBinary uuid, boolean isCreated, BsonDocument options) {
    metadata
        .get()
        .replaceOne(
            createFilter(name),
            new BsonDocument(UUID, uuid)
                .append(IS_CREATED, BsonBoolean.valueOf(isCreated))
                .append(OPTIONS, options),
            new ReplaceOptions().upsert(true));
  }

  void remove(String name) {
    metadata.get().deleteOne(createFilter(name));
  }

  void revokeExcept(List<String> names) {
    metadata
        .get()
        .updateMany(
            Filters.and(
                Filters.regex(RecordFormat.ID, "^" + PREFIX),
                Filters.nin(RecordFormat.ID, names.stream().map(name -> PREFIX + name).toList())),
            Updates.set(IS_REVOKED, true));
  }

  boolean contains(ManagedCollection collection) {
    BsonDocument marker = findMarker(collection.name(), collection.uuid());
    return marker != null && !marker.containsKey(IS_REVOKED);
  }

  /** Returns whether a collection was attached, and was not created by this cluster before that. */
  boolean hasForeignOrigin(String name, BsonBinary uuid) {
    BsonDocument marker = findMarker(name, uuid);
    return marker != null && !marker.getBoolean(IS_CREATED, BsonBoolean.FALSE).getValue();
  }

  BsonDocument readOptions(String name, BsonBinary uuid) {
    BsonDocument marker = findMarker(name, uuid);
    return marker == null ? new BsonDocument() : marker.getDocument(OPTIONS, new BsonDocument());
  }

  /** Returns the UUID of each marker, by its collection's name. */
  Map<String, BsonBinary> mapUuids() {
    Map<String, BsonBinary> uuids = new HashMap<>();
    new CollectionMarkers(metadata.get())
        .listMarkers(PREFIX, Filters.empty())
        .forEach(
            marker -> uuids.put(CollectionMarkers.getName(PREFIX, marker), marker.getBinary(UUID)));
    return uuids;
  }

  private @Nullable BsonDocument findMarker(String name, BsonBinary uuid) {
    return metadata.get().find(createFilter(name).append(UUID, uuid)).first();
  }

  private static BsonDocument createFilter(String name) {
    return new BsonDocument(RecordFormat.ID, new BsonString(PREFIX + name));
  }
}
