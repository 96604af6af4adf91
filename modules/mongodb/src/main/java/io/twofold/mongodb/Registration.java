package io.twofold.mongodb;

import com.mongodb.ReadConcern;
import com.mongodb.client.MongoCollection;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.KeyType;
import io.twofold.model.TwofoldException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * The document that ties a database to one cluster, and lists the collections that it manages.
 *
 * @param serverIndex the position of the database's URL among the cluster's
 */
record Registration(
    int formatVersion,
    String clusterId,
    String foundingId,
    int serverIndex,
    long catalogVersion,
    List<ManagedCollection> collections) {
  /** No name in a catalog has a dot. */
  static final String COLLECTION = "twofold.metadata";

  static final BsonDocument FILTER = new BsonDocument(RecordFormat.ID, new BsonString("cluster"));

  /**
   * Version 2 added validators and {@link ForeignWriteDetector}, and ended intents in records.
   * Version 3 added optional fields to {@link ForeignWriteLog}.
   */
  static final int FORMAT_VERSION = 3;

  /** Is absent for strings, which are all that a cluster below version 6 has. */
  private static final String KEY_TYPE = "keyType";

  /**
   * A collection of the catalog.
   *
   * @param uuid tells it from a later collection of the same name
   * @param startTime a cluster time after its creation or attachment, and before any shard's write
   * @param hasIntentIndex whether release 0.2.0 has managed it, and may have left intents in it
   */
  record ManagedCollection(
      int id,
      String name,
      BsonBinary uuid,
      long startTime,
      boolean hasIntentIndex,
      KeyType keyType) {}

  static MongoCollection<BsonDocument> getCollection(MongoConnection connection) {
    return connection.database().getCollection(COLLECTION, BsonDocument.class);
  }

  /** Returns a database's current registration, or null. */
  static @Nullable Registration read(MongoConnection connection) {
    BsonDocument document =
        getCollection(connection).withReadConcern(ReadConcern.LINEARIZABLE).find(FILTER).first();
    return document == null ? null : decode(document);
  }

  ManagedCollection getCollection(String name) {
    return collections.stream().filter(each -> each.name.equals(name)).findFirst().orElseThrow();
  }

  /** Returns whether {@code catalog} requires no collection to be created or dropped. */
  boolean hasApplied(Catalog catalog) {
    return catalogVersion >= catalog.version() || mapNamesById().equals(mapNamesById(catalog));
  }

  /** Throws if neither of this and {@code catalog} can be an earlier version of the other. */
  void requireSameHistory(Catalog catalog) {
    Map<Integer, String> names = mapNamesById(catalog);
    for (ManagedCollection collection : collections) {
      String name = names.get(collection.id);
      boolean isCreatedLater =
          collection.id >= catalog.nextId() && catalogVersion > catalog.version();
      boolean isDropped = collection.id < catalog.nextId() && catalogVersion < catalog.version();
      if (name != null ? !name.equals(collection.name) : !isCreatedLater && !isDropped) {
        throw TwofoldException.unavailable(
            "it is ahead of this node: its collection %s (id %d) is not in catalog version %d"
                .formatted(collection.name, collection.id, catalog.version()));
      }
    }
  }

  private Map<Integer, String> mapNamesById() {
    return collections.stream()
        .collect(Collectors.toMap(ManagedCollection::id, ManagedCollection::name));
  }

  private static Map<Integer, String> mapNamesById(Catalog catalog) {
    return catalog.collections().values().stream()
        .collect(
            Collectors.toMap(Catalog.DocumentCollection::id, Catalog.DocumentCollection::name));
  }

  /** Returns the entries of {@code problemsById} whose collections have not been dropped. */
  Map<Integer, String> selectManaged(Map<Integer, String> problemsById) {
    return problemsById.entrySet().stream()
        .filter(entry -> collections.stream().anyMatch(each -> each.id == entry.getKey()))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /** Returns a filter that matches until this registration is replaced. */
  BsonDocument encodeFilter() {
    BsonDocument filter = encode();
    filter.remove("collections");
    return filter;
  }

  BsonDocument encode() {
    BsonArray entries = new BsonArray();
    for (ManagedCollection collection : collections) {
      BsonDocument entry =
          new BsonDocument("id", new BsonInt32(collection.id))
              .append("name", new BsonString(collection.name))
              .append("uuid", collection.uuid)
              .append("startTime", new BsonTimestamp(collection.startTime))
              .append("hasIntentIndex", BsonBoolean.valueOf(collection.hasIntentIndex));
      if (collection.keyType != KeyType.STRING) {
        entry.append(KEY_TYPE, new BsonString(collection.keyType.getLabel()));
      }
      entries.add(entry);
    }
    return FILTER
        .clone()
        .append("formatVersion", new BsonInt32(formatVersion))
        .append("clusterId", new BsonString(clusterId))
        .append("foundingId", new BsonString(foundingId))
        .append("serverIndex", new BsonInt32(serverIndex))
        .append("catalogVersion", new BsonInt64(catalogVersion))
        .append("collections", entries);
  }

  private static Registration decode(BsonDocument document) {
    int formatVersion = document.getNumber("formatVersion").intValue();
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "its format version is %d, expected 1 to %d".formatted(formatVersion, FORMAT_VERSION));
    }
    return new Registration(
        formatVersion,
        document.getString("clusterId").getValue(),
        document.getString("foundingId").getValue(),
        document.getNumber("serverIndex").intValue(),
        document.getNumber("catalogVersion").longValue(),
        document.getArray("collections").stream()
            .map(BsonValue::asDocument)
            .map(
                entry ->
                    new ManagedCollection(
                        entry.getNumber("id").intValue(),
                        entry.getString("name").getValue(),
                        entry.getBinary("uuid"),
                        entry.getTimestamp("startTime").getValue(),
                        entry.getBoolean("hasIntentIndex", BsonBoolean.TRUE).getValue(),
                        entry.get(KEY_TYPE) instanceof BsonString label
                            ? KeyType.parseLabel(label.getValue())
                            : KeyType.STRING))
            .toList());
  }
}
