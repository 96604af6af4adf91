package io.twofold.mongodb;

import com.mongodb.MongoException;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import io.twofold.model.Catalog;
import io.twofold.model.TwofoldException;
import io.twofold.mongodb.Registration.ManagedCollection;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/**
 * The documents {@code {_id: "detached/NAME", collectionId, uuid, isFinished, repairTime}} in
 * {@link Registration#COLLECTION}. A shard leader writes one in place of dropping a collection. Any
 * node then finishes the detachment, which takes time in proportion to the collection's size.
 *
 * <p>MongoDB cannot make a {@code collMod} conditional, so a delayed one of the attachment can
 * arrive afterwards. For {@link #REPAIR_PERIOD} after {@code repairTime}, its effect is undone.
 */
record DetachedCollections(MongoConnection connection) {
  private static final String PREFIX = "detached/";
  private static final String COLLECTION_ID = CollectionMarkers.COLLECTION_ID;
  private static final String UUID = "uuid";
  private static final String IS_FINISHED = "isFinished";
  private static final String REPAIR_TIME = "repairTime";

  /**
   * As long as Linux retransmits a request. A paused sender restarts it with {@link #extendRepair}.
   */
  private static final Duration REPAIR_PERIOD = Duration.ofMinutes(15);

  private static final Bson IS_UNFINISHED = Filters.eq(IS_FINISHED, false);
  private static final Bson IS_REPAIRABLE =
      BsonDocument.parse(
          "{$expr: {$gt: ['$%s', {$subtract: ['$$NOW', %d]}]}}"
              .formatted(REPAIR_TIME, REPAIR_PERIOD.toMillis()));

  /** Stands for the id of a collection that release 0.6.0 has guarded, but never registered. */
  private static final int UNKNOWN_ID = 0;

  /** Does nothing if it is repeated, however late. */
  void addCollection(ManagedCollection collection) {
    getMarkers()
        .tryUpdateBelow(
            PREFIX + collection.name(),
            collection.id(),
            Updates.combine(
                Updates.set(COLLECTION_ID, collection.id()),
                Updates.set(UUID, collection.uuid()),
                Updates.set(IS_FINISHED, false),
                Updates.unset(REPAIR_TIME)));
  }

  /**
   * Returns whether the collection with {@code id} is detached, though an outdated catalog has it.
   */
  boolean containsCollection(String name, int id) {
    return hasMarker(name, Filters.gte(COLLECTION_ID, id));
  }

  /** Returns whether this cluster has managed a collection before. */
  boolean wasDetached(String name, BsonBinary uuid) {
    return hasMarker(name, Filters.eq(UUID, uuid));
  }

  /**
   * Follows a {@code collMod} for the collection with {@code id}. Returns whether that is detached.
   */
  boolean extendRepair(String name, int id) {
    return containsCollection(name, id)
        && updateMarker(name, Filters.gte(COLLECTION_ID, id), Updates.currentDate(REPAIR_TIME));
  }

  /** Precedes the guard of a new collection, which the repair of an earlier one would remove. */
  void endRepair(String name, int newId) {
    updateMarker(name, Filters.lt(COLLECTION_ID, newId), Updates.unset(REPAIR_TIME));
  }

  /** Hands back all that has left {@code catalog}. A failure delays no other collection. */
  void finishDetachments(Catalog catalog) {
    addUnregistered(catalog.collections().keySet(), catalog.nextId());
    processMarkers(Filters.or(IS_UNFINISHED, IS_REPAIRABLE));
  }

  /** Hands back all that is not registered. The cluster must have ended. */
  void finishAllDetachments() {
    addUnregistered(Set.of(), Integer.MAX_VALUE);
    processMarkers(Filters.or(IS_UNFINISHED, IS_REPAIRABLE));
  }

  /** Hands back the collection {@code name}, if its detachment is unfinished. */
  void finishDetachment(String name) {
    processMarkers(Filters.and(Filters.eq(PREFIX + name), IS_UNFINISHED));
  }

  /** Undoes the delayed commands for the collection {@code name}. */
  void repairDetachment(String name) {
    processMarkers(
        Filters.and(Filters.eq(PREFIX + name), Filters.eq(IS_FINISHED, true), IS_REPAIRABLE));
  }

  /** Returns false if {@link #tryRepairDetachments} would certainly do nothing. */
  boolean mayNeedRepair(Catalog catalog) {
    Bson hasLeftCatalog =
        Filters.and(
            Filters.regex(
                RecordFormat.ID,
                "^(%s|%s)".formatted(GuardMarkers.PREFIX, AttachmentMarkers.PREFIX)),
            Filters.nin(
                RecordFormat.ID,
                catalog.collections().keySet().stream()
                    .flatMap(
                        name ->
                            Stream.of(GuardMarkers.PREFIX + name, AttachmentMarkers.PREFIX + name))
                    .toList()));
    return getCollection().find(hasLeftCatalog).hint(MongoCollections.ID_INDEX).first() != null
        || !getMarkers().listMarkers(PREFIX, IS_REPAIRABLE).isEmpty();
  }

  /** Undoes delayed commands. Returns false if it must be called again. */
  boolean tryRepairDetachments(Catalog catalog) {
    addUnregistered(catalog.collections().keySet(), catalog.nextId());
    return processMarkers(Filters.and(Filters.eq(IS_FINISHED, true), IS_REPAIRABLE));
  }

  /** Adds each collection that has left a catalog between its guard and its registration. */
  private void addUnregistered(Set<String> catalogNames, int nextId) {
    List<GuardMarkers.Marker> guarded = new GuardMarkers(connection).listMarkers();
    Map<String, BsonBinary> attached =
        new AttachmentMarkers(() -> Registration.getCollection(connection)).mapUuids();
    Registration current = Registration.read(connection);
    if (current == null) {
      return;
    }
    Set<String> managedNames = new HashSet<>(catalogNames);
    current.collections().forEach(collection -> managedNames.add(collection.name()));
    for (GuardMarkers.Marker marker : guarded) {
      attached.remove(marker.name());
      if (marker.collectionId() < nextId && !managedNames.contains(marker.name())) {
        addFinished(marker.name(), marker.collectionId(), marker.uuid());
        new GuardMarkers(connection).removeMarker(marker);
      }
    }
    MongoCollections collections = new MongoCollections(connection, connection.database());
    attached.forEach(
        (name, uuid) -> {
          if (!managedNames.contains(name) && collections.isGuarded(name, uuid)) {
            addFinished(name, UNKNOWN_ID, uuid);
          }
        });
  }

  /** No shard has written a collection that was never registered, so it needs only the repair. */
  private void addFinished(String name, int id, BsonBinary uuid) {
    getMarkers()
        .tryUpdateBelow(
            PREFIX + name,
            id,
            Updates.combine(
                Updates.set(COLLECTION_ID, id), Updates.set(UUID, uuid), createFinish()));
  }

  private static Bson createFinish() {
    return Updates.combine(Updates.set(IS_FINISHED, true), Updates.currentDate(REPAIR_TIME));
  }

  /** Returns false if one of the matching collections is still registered. */
  private boolean processMarkers(Bson condition) {
    boolean isComplete = true;
    TwofoldException firstFailure = null;
    for (BsonDocument marker : getMarkers().listMarkers(PREFIX, condition)) {
      String name = CollectionMarkers.getName(PREFIX, marker);
      try {
        isComplete &= tryHandBack(name, marker);
      } catch (MongoException e) {
        connection.reconnectIfLoggedOut(e);
        firstFailure =
            firstFailure != null
                ? firstFailure
                : TwofoldException.unavailable(
                    "cannot hand back collection " + name + ": " + connection.describeFailure(e));
      }
    }
    if (firstFailure != null) {
      throw firstFailure;
    }
    return isComplete;
  }

  private boolean tryHandBack(String name, BsonDocument marker) {
    int id = marker.getNumber(COLLECTION_ID).intValue();
    CollectionHandBack handBack =
        new CollectionHandBack(
            connection, name, id, marker.getBinary(UUID), () -> findRegisteredId(name) == null);
    Integer registeredId = findRegisteredId(name);
    if (registeredId != null) {
      return registeredId > id;
    }
    if (marker.getBoolean(IS_FINISHED).getValue()) {
      handBack.restoreDefinition();
    } else if (handBack.tryRunAllSteps()) {
      updateMarker(name, Filters.and(Filters.eq(COLLECTION_ID, id), IS_UNFINISHED), createFinish());
    }
    return true;
  }

  private @Nullable Integer findRegisteredId(String name) {
    Registration current = Registration.read(connection);
    if (current == null) {
      throw TwofoldException.unavailable("it has lost its registration");
    }
    return current.collections().stream()
        .filter(each -> each.name().equals(name))
        .map(ManagedCollection::id)
        .findAny()
        .orElse(null);
  }

  private boolean updateMarker(String name, Bson condition, Bson update) {
    return getCollection()
            .updateOne(Filters.and(Filters.eq(PREFIX + name), condition), update)
            .getMatchedCount()
        > 0;
  }

  private boolean hasMarker(String name, Bson condition) {
    return getCollection().find(Filters.and(Filters.eq(PREFIX + name), condition)).first() != null;
  }

  private CollectionMarkers getMarkers() {
    return new CollectionMarkers(getCollection());
  }

  private MongoCollection<BsonDocument> getCollection() {
    return Registration.getCollection(connection);
  }
}
