package io.twofold.mongodb;

import com.mongodb.MongoCommandException;
import com.mongodb.ReadConcern;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Projections;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.mongodb.Registration.ManagedCollection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/**
 * Creates, inspects and drops the collections of one database. Every method can be repeated.
 *
 * @param database has the timeout for work that grows with a collection
 */
record MongoCollections(MongoConnection connection, MongoDatabase database) {
  static final String INTENT_INDEX = "twofold_intents";

  /** A server with {@code notablescan} refuses a query that uses no index. */
  static final BsonDocument ID_INDEX = BsonDocument.parse("{_id: 1}");

  private static final int NAMESPACE_EXISTS = 48;
  private static final int COLLECTION_UUID_MISMATCH = 361;

  /** The options that reject each insert, update and replacement that does not bypass them. */
  private static final BsonDocument GUARD =
      BsonDocument.parse(
          "{validator: {$expr: false}, validationLevel: 'strict', validationAction: 'error'}");

  /** The collection options that reject, reorder or delete nothing. */
  private static final Set<String> HARMLESS_OPTIONS =
      Set.of(
          "storageEngine",
          "indexOptionDefaults",
          "changeStreamPreAndPostImages",
          "validationLevel",
          "validationAction");

  /** Creates a collection unless it exists, and closes it to other writers. */
  ManagedCollection create(Catalog.DocumentCollection collection) {
    try {
      runDurably(new BsonDocument("create", new BsonString(collection.name())));
    } catch (MongoCommandException e) {
      if (e.getErrorCode() != NAMESPACE_EXISTS) {
        throw e;
      }
    }
    BsonDocument description = findDescription(collection.name());
    if (description == null) {
      throw TwofoldException.unavailable("collection " + collection.name() + " was just dropped");
    }
    DetachedCollections detached = new DetachedCollections(connection);
    if (!detached.containsCollection(collection.name(), collection.id())) {
      detached.endRepair(collection.name(), collection.id());
      new GuardMarkers(connection)
          .addMarker(
              new GuardMarkers.Marker(collection.name(), collection.id(), getUuid(description)));
      addGuard(collection.name(), description);
      new UniqueIndexes(connection, collection.name(), getUuid(description))
          .suspendIndexes(collection.id(), collection.indexes());
      repairIfDetached(collection.name(), collection.id());
    }
    return new ManagedCollection(
        collection.id(),
        collection.name(),
        getUuid(description),
        connection.readClusterTime().getValue(),
        false,
        collection.keyType());
  }

  /** This node may have paused before its last command, for longer than the others repair. */
  private void repairIfDetached(String name, int id) {
    DetachedCollections detached = new DetachedCollections(connection);
    if (detached.extendRepair(name, id)) {
      detached.repairDetachment(name);
    }
  }

  /** Sets the validator, but never replaces one of the user's. */
  private void addGuard(String name, BsonDocument description) {
    if (hasGuard(description)) {
      return;
    }

    requireNoViolation(
        name,
        hasForeignValidator(description) ? List.of("it has the option validator") : List.of());
    BsonDocument command =
        new BsonDocument("collMod", new BsonString(name))
            .append("collectionUUID", getUuid(description));
    command.putAll(GUARD);
    runDurably(command);
  }

  private static boolean hasForeignValidator(BsonDocument description) {
    return !isHarmless(
        "validator", description.getDocument("options").get("validator", new BsonDocument()));
  }

  private static boolean hasGuard(BsonDocument description) {
    return description.getDocument("options").entrySet().containsAll(GUARD.entrySet());
  }

  private static boolean isHarmless(String option, BsonValue value) {
    return HARMLESS_OPTIONS.contains(option)
        || value.equals(new BsonDocument())
        || value.equals(GUARD.get(option));
  }

  private void runDurably(BsonDocument command) {
    MongoConnection.requireDurable(
        connection.runCommand(
            command.append("writeConcern", MongoConnection.WRITE_CONCERN.asDocument())));
  }

  /** Creates the index of release 0.2.0, but never the collection. */
  void createIntentIndex(ManagedCollection collection) {
    BsonDocument index =
        new BsonDocument("name", new BsonString(INTENT_INDEX))
            .append("key", new BsonDocument(RecordFormat.SHARD_PATH, new BsonInt32(1)))
            .append("sparse", BsonBoolean.TRUE);
    runDurably(
        new BsonDocument("createIndexes", new BsonString(collection.name()))
            .append("collectionUUID", collection.uuid())
            .append("indexes", new BsonArray(List.of(index))));
  }

  /** Drops a collection, but never a later one of the same name, however long this is delayed. */
  void drop(ManagedCollection collection) {
    if (findDescription(collection.name(), collection.uuid()) == null) {
      // A view of that name would fail the command with another error.
      return;
    }
    try {
      runDurably(
          new BsonDocument("drop", new BsonString(collection.name()))
              .append("collectionUUID", collection.uuid()));
    } catch (MongoCommandException e) {
      if (e.getErrorCode() != COLLECTION_UUID_MISMATCH) {
        throw e;
      }
    }
  }

  /** Returns whether a collection has the guard's validator, and has not been replaced. */
  boolean isGuarded(String name, BsonBinary uuid) {
    BsonDocument description = findDescription(name, uuid);
    return description != null
        && GUARD
            .getDocument("validator")
            .equals(description.getDocument("options").get("validator"));
  }

  void removeGuard(String name, BsonBinary uuid) {
    BsonDocument command =
        new BsonDocument("collMod", new BsonString(name))
            .append("collectionUUID", uuid)
            .append("validator", new BsonDocument());
    command.putAll(
        new AttachmentMarkers(() -> Registration.getCollection(connection))
            .readOptions(name, uuid));
    runDurably(command);
  }

  /** Returns the options of a collection without a validator that the guard replaces. */
  static BsonDocument selectValidationOptions(BsonDocument description) {
    BsonDocument options = description.getDocument("options").clone();
    options.keySet().retainAll(Set.of("validationLevel", "validationAction"));
    return options;
  }

  /**
   * The problems of registered collections, by id.
   *
   * @param losses of those that have been dropped or replaced
   * @param guardProblems of those that have another validator
   */
  record Damage(Map<Integer, String> losses, Map<Integer, String> guardProblems) {
    static final Damage NONE = new Damage(Map.of(), Map.of());
  }

  /**
   * Sets each missing validator, and suspends each index that has become unique again. Throws if
   * every collection is lost, as in a copy by {@code mongodump}, whose fences must not be raised.
   */
  Damage requireIntact(List<ManagedCollection> collections) {
    Map<Integer, String> losses = new TreeMap<>();
    Map<Integer, String> problems = new HashMap<>();
    DetachedCollections detached = new DetachedCollections(connection);
    Set<String> namesWithUniqueIndexes = UniqueIndexes.listCollectionNames(connection);
    for (ManagedCollection collection : collections) {
      BsonDocument description = findDescription(collection.name(), collection.uuid());
      if (description == null) {
        losses.put(
            collection.id(),
            "it has lost collection " + collection.name() + ", which was dropped or replaced");
        continue;
      }
      BooleanSupplier isManaged =
          () -> !detached.containsCollection(collection.name(), collection.id());
      if (namesWithUniqueIndexes.contains(collection.name())
          && new UniqueIndexes(connection, collection.name(), collection.uuid())
              .suspendAgain(isManaged)) {
        repairIfDetached(collection.name(), collection.id());
      }
      if (hasGuard(description) || !isManaged.getAsBoolean()) {
        continue;
      }
      if (hasForeignValidator(description)) {
        problems.put(
            collection.id(),
            "another validator has replaced the guard of collection %1$s; run db.runCommand({collMod: '%1$s', validator: {}})"
                .formatted(collection.name()));
      } else {
        addGuard(collection.name(), description);
        repairIfDetached(collection.name(), collection.id());
      }
    }
    if (!losses.isEmpty() && losses.size() == collections.size()) {
      throw TwofoldException.unavailable(losses.values().iterator().next());
    }
    return new Damage(losses, problems);
  }

  /** Returns the _id of any document, even if that is not majority-committed yet, or null. */
  @Nullable BsonValue findAnyId(String name) {
    return findId(name, Filters.exists(RecordFormat.ABSENT_PATH, false));
  }

  /** Throws unless a new collection can have {@code name}. */
  void requireUnused(String name) {
    BsonDocument description = findDescription(name);
    if (description == null) {
      return;
    }
    if (findAnyId(name) != null) {
      throw TwofoldException.invalid(
          ErrorCode.ALREADY_EXISTS,
          "collection %s already holds documents; take it over with `collection attach %s`"
              .formatted(name, name));
    }
    List<String> violations = listOptionViolations(name, description);
    for (IndexDefinition index : IndexDefinition.listAll(connection, name)) {
      String refusal = index.findRefusal(name);
      if (refusal == null && (index.isUnique() || index.needsDryRuns())) {
        refusal = "rejects some documents: run `twofold collection attach %s`".formatted(name);
      }
      if (refusal != null) {
        violations.add("index " + index.getName() + " " + refusal);
      }
    }
    requireNoViolation(name, violations);
  }

  static List<String> listOptionViolations(String name, BsonDocument description) {
    String type = description.getString("type").getValue();
    requireNoViolation(name, type.equals("collection") ? List.of() : List.of("it is a " + type));
    List<String> violations = new ArrayList<>();
    description
        .getDocument("options")
        .forEach(
            (option, value) -> {
              if (!isHarmless(option, value)) {
                violations.add("it has the option " + option);
              }
            });
    return violations;
  }

  static void requireNoViolation(String name, List<String> violations) {
    if (!violations.isEmpty()) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "cannot manage collection " + name + ": " + String.join("; ", violations));
    }
  }

  static BsonBinary getUuid(BsonDocument description) {
    return description.getDocument("info").getBinary("uuid");
  }

  @Nullable BsonValue findId(String name, Bson filter) {
    BsonDocument document =
        getCollection(name)
            .withReadConcern(ReadConcern.LOCAL)
            .find(filter)
            .hint(ID_INDEX)
            .projection(Projections.include(RecordFormat.ID))
            .first();
    return document == null ? null : document.get(RecordFormat.ID);
  }

  /** Returns null if the collection has been dropped or replaced. */
  @Nullable BsonDocument findDescription(String name, BsonBinary uuid) {
    BsonDocument description = findDescription(name);
    return description != null && uuid.equals(description.getDocument("info").get("uuid"))
        ? description
        : null;
  }

  @Nullable BsonDocument findDescription(String name) {
    return connection
        .database()
        .listCollections(BsonDocument.class)
        .filter(Filters.eq("name", name))
        .first();
  }

  MongoCollection<BsonDocument> getCollection(String name) {
    return database.getCollection(name, BsonDocument.class);
  }
}
