package io.twofold.mongodb;

import static java.util.Objects.requireNonNull;

import com.mongodb.MongoCommandException;
import com.mongodb.ReadConcern;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoCursor;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.DeleteOptions;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Projections;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import io.twofold.document.external.StoredDocument;
import io.twofold.document.json.JsonValidator;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.TwofoldException;
import io.twofold.mongodb.Registration.ManagedCollection;
import io.twofold.mongodb.bson.BsonMapping;
import io.twofold.mongodb.bson.BsonToJson;
import io.twofold.mongodb.bson.PlainBson;
import io.twofold.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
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

  /** The JSON text of plain BSON is less than eight times as large. */
  private static final int MAX_UNMEASURED_SIZE = Limits.MAX_DOCUMENT_BYTES / 8;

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

  private static final Bson HAS_INVALID_KEY_LENGTH =
      BsonDocument.parse(
          "{_id: {$type: 'string'}, $expr: {$or: [{$eq: ['$_id', '']}, {$gt: [{$bsonSize: {k: '$_id'}}, "
              + (Limits.MAX_KEY_BYTES
                  + RecordFormat.toBytes(new BsonDocument("k", new BsonString(""))).length)
              + "]}]}}");

  private static final Bson IS_TOO_LARGE =
      BsonDocument.parse(
          "{$expr: {$gt: [{$bsonSize: '$$ROOT'}, " + RecordFormat.MAX_BODY_SIZE + "]}}");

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
    addGuard(collection.name(), description);
    return new ManagedCollection(
        collection.id(),
        collection.name(),
        getUuid(description),
        connection.readClusterTime().getValue(),
        false);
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

  /** Opens a collection to other writers. Does nothing if it has been dropped or replaced. */
  void removeGuardAndMetadata(String name, BsonBinary uuid) {
    BsonDocument description = findDescription(name);
    if (description == null || !uuid.equals(description.getDocument("info").get("uuid"))) {
      return;
    }
    if (GUARD
        .getDocument("validator")
        .equals(description.getDocument("options").get("validator"))) {
      // These stand for the documents that release 0.2.0 has deleted.
      getCollection(name)
          .deleteMany(Filters.exists(RecordFormat.ABSENT_PATH), new DeleteOptions().hint(ID_INDEX));
      runDurably(
          new BsonDocument("collMod", new BsonString(name))
              .append("collectionUUID", uuid)
              .append("validator", new BsonDocument()));
    }
    // The validator of a later attachment rejects this update, should it be delayed.
    getCollection(name)
        .updateMany(
            Filters.exists(RecordFormat.METADATA),
            Updates.unset(RecordFormat.METADATA),
            new UpdateOptions().hint(ID_INDEX));
  }

  /**
   * Throws if a collection has been dropped, or replaced, as {@code mongorestore} does. Sets each
   * missing validator, and returns by id the problems of those that have another.
   */
  Map<Integer, String> requireIntact(List<ManagedCollection> collections) {
    Map<Integer, String> problems = new HashMap<>();
    for (ManagedCollection collection : collections) {
      BsonDocument description = findDescription(collection.name());
      if (description == null || !getUuid(description).equals(collection.uuid())) {
        throw TwofoldException.unavailable(
            "it has lost collection " + collection.name() + ", which was dropped or replaced");
      }
      if (hasGuard(description)
          || new DetachedCollections(connection).containsCollection(collection)) {
        continue;
      }
      if (hasForeignValidator(description)) {
        problems.put(
            collection.id(),
            "another validator has replaced the guard of collection %1$s; run db.runCommand({collMod: '%1$s', validator: {}})"
                .formatted(collection.name()));
      } else {
        addGuard(collection.name(), description);
      }
    }
    return problems;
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
    requireNoViolation(name, listDefinitionViolations(name, description));
  }

  /**
   * Throws, naming every violation, unless an existing collection can enter the catalog. Returns
   * its UUID.
   */
  BsonBinary requireAttachable(String name) {
    BsonDocument description = findDescription(name);
    if (description == null) {
      throw TwofoldException.invalid(ErrorCode.UNKNOWN_COLLECTION, "it has no collection " + name);
    }
    List<String> violations = listDefinitionViolations(name, description);
    addDocumentViolation(
        violations,
        name,
        Filters.not(Filters.type(RecordFormat.ID, BsonType.STRING)),
        "has an _id that is not a string");
    // A detachment keeps the fields with which a body or a reserved name is stored.
    String reservedNames =
        new DetachedCollections(connection).wasDetached(name, getUuid(description))
            ? "^_twofold(?!_value$|:)"
            : "^_twofold";
    addDocumentViolation(
        violations,
        name,
        createFieldNameFilter(reservedNames),
        "has a field that starts with _twofold");
    addDocumentViolation(
        violations,
        name,
        HAS_INVALID_KEY_LENGTH,
        "has an _id that is empty or exceeds " + Limits.MAX_KEY_BYTES + " bytes");
    addDocumentViolation(
        violations, name, IS_TOO_LARGE, "exceeds " + RecordFormat.MAX_BODY_SIZE + " bytes");
    requireNoViolation(name, violations);
    requireRepresentable(name);
    return getUuid(description);
  }

  /** Throws unless each document has a JSON text within the limits, which converts back to it. */
  private void requireRepresentable(String name) {
    try (MongoCursor<RawBsonDocument> records =
        getCollection(name).find(RawBsonDocument.class).cursor()) {
      while (records.hasNext()) {
        RawBsonDocument record = records.next();
        String validationError = findDocumentValidationError(record);
        if (validationError != null) {
          String id = BsonToJson.format(record.getString(RecordFormat.ID));
          requireNoViolation(name, List.of("document %.200s: %s".formatted(id, validationError)));
        }
      }
    }
  }

  private static @Nullable String findDocumentValidationError(RawBsonDocument record) {
    if (RecordFormat.getSize(record) <= MAX_UNMEASURED_SIZE && PlainBson.isPlain(record)) {
      return null;
    }
    try {
      StoredDocument document = ReadLimiter.decodeRecord(record);
      byte[] text = requireNonNull(document.text());
      JsonValidator.validate(text, 0, text.length, 0, new ByteWriter(0));
      return document.isEditable() && !BsonMapping.hasObjectInWrapperForm(text)
          ? null
          : "a value would change its type in Extended JSON, as an object with only $date does";
    } catch (RuntimeException e) {
      return String.valueOf(e.getMessage());
    }
  }

  private List<String> listDefinitionViolations(String name, BsonDocument description) {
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
    for (BsonDocument index : getCollection(name).listIndexes(BsonDocument.class)) {
      String validationError = findIndexValidationError(index);
      if (validationError != null) {
        violations.add("index " + index.getString("name").getValue() + " " + validationError);
      }
    }
    return violations;
  }

  /** Returns how an index could reject a commit (R9) or delete a document, or null. */
  private static @Nullable String findIndexValidationError(BsonDocument index) {
    BsonDocument key = index.getDocument("key");
    if (Stream.of("unique", "prepareUnique")
        .anyMatch(option -> !index.get(option, BsonBoolean.FALSE).equals(BsonBoolean.FALSE))) {
      return "is unique, so it could reject a commit";
    }
    if (index.containsKey("expireAfterSeconds")) {
      return "is a TTL index, which deletes documents";
    }
    if (!key.values().stream().allMatch(BsonValue::isNumber)) {
      return "has the key " + key.toJson() + ", a type that rejects some values";
    }
    if (key.keySet().stream().anyMatch(field -> field.matches(".*\\.[0-9]+(\\..*)?"))) {
      return "has a numeric path, which rejects an array whose elements have a member of that name";
    }
    return key.keySet().stream().filter(field -> !field.equals(RecordFormat.ID)).count() > 1
        ? "is compound, so it rejects a document with arrays in two of its fields"
        : null;
  }

  private void addDocumentViolation(
      List<String> violations, String name, Bson filter, String predicate) {
    BsonValue id = findId(name, filter);
    if (id != null) {
      violations.add(
          "document %.200s (%s) %s".formatted(BsonToJson.format(id), id.getBsonType(), predicate));
    }
  }

  private static void requireNoViolation(String name, List<String> violations) {
    if (!violations.isEmpty()) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "cannot manage collection " + name + ": " + String.join("; ", violations));
    }
  }

  /** Matches a document with a top-level name that matches {@code pattern}. */
  private static Bson createFieldNameFilter(String pattern) {
    return BsonDocument.parse(
        """
        {$expr: {$anyElementTrue: {$map: {
          input: {$objectToArray: "$$ROOT"},
          in: {$regexMatch: {input: "$$this.k", regex: "%s"}}}}}}
        """
            .formatted(pattern));
  }

  private static BsonBinary getUuid(BsonDocument description) {
    return description.getDocument("info").getBinary("uuid");
  }

  private @Nullable BsonValue findId(String name, Bson filter) {
    BsonDocument document =
        getCollection(name)
            .withReadConcern(ReadConcern.LOCAL)
            .find(filter)
            .hint(ID_INDEX)
            .projection(Projections.include(RecordFormat.ID))
            .first();
    return document == null ? null : document.get(RecordFormat.ID);
  }

  private @Nullable BsonDocument findDescription(String name) {
    return connection
        .database()
        .listCollections(BsonDocument.class)
        .filter(Filters.eq("name", name))
        .first();
  }

  private MongoCollection<BsonDocument> getCollection(String name) {
    return database.getCollection(name, BsonDocument.class);
  }
}
