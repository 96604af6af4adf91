package io.twofold.mongodb;

import static java.util.Objects.requireNonNull;

import com.mongodb.client.MongoCursor;
import io.twofold.document.external.CollectionAttachment;
import io.twofold.document.external.StoredDocument;
import io.twofold.document.json.JsonValidator;
import io.twofold.model.ErrorCode;
import io.twofold.model.KeyType;
import io.twofold.model.Limits;
import io.twofold.model.SchemaChange;
import io.twofold.model.TwofoldException;
import io.twofold.mongodb.bson.BsonMapping;
import io.twofold.mongodb.bson.BsonToJson;
import io.twofold.mongodb.bson.PlainBson;
import io.twofold.runtime.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/** One inspection of an existing collection, with all its documents. Changes nothing. */
final class AttachmentCheck {
  /** The JSON text of plain BSON is less than eight times as large. */
  private static final int MAX_UNMEASURED_SIZE = Limits.MAX_DOCUMENT_BYTES / 8;

  private static final Bson HAS_INVALID_KEY_LENGTH =
      BsonDocument.parse(
          "{_id: {$type: 'string'}, $expr: {$or: [{$eq: ['$_id', '']}, {$gt: [{$bsonSize: {k: '$_id'}}, "
              + (Limits.MAX_KEY_BYTES
                  + RecordFormat.toBytes(new BsonDocument("k", new BsonString(""))).length)
              + "]}]}}");

  private static final Bson IS_TOO_LARGE =
      BsonDocument.parse(
          "{$expr: {$gt: [{$bsonSize: '$$ROOT'}, " + RecordFormat.MAX_BODY_SIZE + "]}}");

  /** Leaves room for the tags in an entry of 1,024 bytes. */
  private static final int MAX_UNIQUE_VALUE_BYTES = 960;

  private static final int MAX_INDEX_NAME_LENGTH = 60;

  private final MongoCollections collections;
  private final String name;
  private final BsonDocument description;
  private final List<String> violations = new ArrayList<>();

  AttachmentCheck(MongoCollections collections, String name) {
    this.collections = collections;
    this.name = name;
    BsonDocument found = collections.findDescription(name);
    if (found == null) {
      throw TwofoldException.invalid(ErrorCode.UNKNOWN_COLLECTION, "it has no collection " + name);
    }
    this.description = found;
  }

  BsonBinary getUuid() {
    return MongoCollections.getUuid(description);
  }

  BsonDocument getValidationOptions() {
    return MongoCollections.selectValidationOptions(description);
  }

  /**
   * Throws, naming every violation, unless the collection can enter the catalog.
   *
   * @param expectedKeyType null for that of the documents, or else for strings
   * @param mayAlter whether unique indexes may be suspended
   */
  CollectionAttachment requireAttachable(@Nullable KeyType expectedKeyType, boolean mayAlter) {
    List<IndexDefinition> indexes = checkDefinition(mayAlter);
    KeyType keyType = checkIds(expectedKeyType);
    // A detachment keeps the fields with which a body or a reserved name is stored.
    String reservedNames =
        new DetachedCollections(collections.connection()).wasDetached(name, getUuid())
            ? "^_twofold(?!_value$|:)"
            : "^_twofold";
    addDocumentViolation(
        createFieldNameFilter(reservedNames), "has a field that starts with _twofold");
    addDocumentViolation(IS_TOO_LARGE, "exceeds " + RecordFormat.MAX_BODY_SIZE + " bytes");
    MongoCollections.requireNoViolation(name, violations);
    List<IndexDefinition> uniqueIndexes =
        indexes.stream().filter(IndexDefinition::isUnique).toList();
    requireRepresentable(uniqueIndexes);
    return new CollectionAttachment(
        keyType,
        convertIndexes(uniqueIndexes),
        indexes.stream().anyMatch(IndexDefinition::needsDryRuns));
  }

  /** Is {@link #requireAttachable} for the options and indexes alone, and reads no document. */
  void requireSupportedDefinition() {
    checkDefinition(true);
    MongoCollections.requireNoViolation(name, violations);
  }

  /** Returns the indexes. */
  private List<IndexDefinition> checkDefinition(boolean mayAlter) {
    violations.addAll(MongoCollections.listOptionViolations(name, description));
    List<IndexDefinition> indexes = IndexDefinition.listAll(collections.connection(), name);
    indexes.forEach(index -> checkIndex(index, mayAlter));
    return indexes;
  }

  private void checkIndex(IndexDefinition index, boolean mayAlter) {
    String refusal = index.findRefusal(name);
    if (refusal == null && index.isUnique() && !mayAlter) {
      refusal =
          "is unique, so it could reject a flush: run `twofold collection attach %s --alter`, after which Twofold enforces it until the detachment"
              .formatted(name);
    }
    if (refusal != null) {
      violations.add("index " + index.getName() + " " + refusal);
    }
  }

  /** With two types, the string "7" and the integer 7 would have the same key. */
  private KeyType checkIds(@Nullable KeyType expected) {
    BsonValue firstId = collections.findId(name, new BsonDocument());
    KeyType found = firstId == null ? null : DocumentIds.findKeyType(firstId);
    if (expected == null && found == KeyType.INTEGER && hasOnlyLongIds()) {
      found = KeyType.LONG;
    }
    KeyType keyType = expected != null ? expected : found != null ? found : KeyType.STRING;
    String typeNames =
        switch (keyType) {
          case STRING -> "['string']";
          case OBJECT_ID -> "['objectId']";
          case INTEGER -> "['int', 'long']";
          case LONG -> "['long']";
        };
    String filter = "{_id: {$not: {$type: " + typeNames + "}}}";
    addDocumentViolation(
        BsonDocument.parse(filter),
        "has an _id outside key_type %s, and all must be strings, ObjectIds or integers alike: insert each result of db.getCollection('%s').find(%s) with another _id, and delete it"
            .formatted(keyType.getLabel(), name, filter));
    if (keyType == KeyType.STRING) {
      addDocumentViolation(
          HAS_INVALID_KEY_LENGTH,
          "has an _id that is empty or exceeds " + Limits.MAX_KEY_BYTES + " bytes");
    }
    return keyType;
  }

  /** Returns whether no id is an int, although some would fit one. */
  private boolean hasOnlyLongIds() {
    String smallIds = "{_id: {$gte: %d, $lte: %d}}".formatted(Integer.MIN_VALUE, Integer.MAX_VALUE);
    return collections.findId(name, BsonDocument.parse(smallIds)) != null
        && collections.findId(name, BsonDocument.parse("{_id: {$type: 'int'}}")) == null;
  }

  /** MongoDB allows any character in an index's name. */
  private List<SchemaChange.AddCollectionIndex> convertIndexes(List<IndexDefinition> indexes) {
    List<SchemaChange.AddCollectionIndex> converted = new ArrayList<>();
    List<String> usedNames = new ArrayList<>();
    for (IndexDefinition index : indexes) {
      String base =
          index.getName().replaceAll("[^A-Za-z0-9_-]", "_").replaceFirst("^(?![A-Za-z_])", "_");
      base = base.substring(0, Math.min(base.length(), MAX_INDEX_NAME_LENGTH));
      String indexName = base;
      for (int number = usedNames.size(); usedNames.contains(indexName); number++) {
        indexName = base + "_" + number;
      }
      usedNames.add(indexName);
      converted.add(
          new SchemaChange.AddCollectionIndex(name, indexName, index.listPointers(), true));
    }
    return converted;
  }

  /** Throws unless each document has a JSON text within the limits, which converts back to it. */
  private void requireRepresentable(List<IndexDefinition> uniqueIndexes) {
    try (MongoCursor<RawBsonDocument> records =
        collections.getCollection(name).find(RawBsonDocument.class).cursor()) {
      while (records.hasNext()) {
        RawBsonDocument record = records.next();
        String problem = findDocumentValidationError(record);
        for (IndexDefinition index : uniqueIndexes) {
          problem = problem != null ? problem : findUniqueValueError(record, index);
        }
        if (problem != null) {
          String id = BsonToJson.format(requireNonNull(record.get(RecordFormat.ID)));
          MongoCollections.requireNoViolation(
              name, List.of("document %.200s: %s".formatted(id, problem)));
        }
      }
    }
  }

  /** A null or missing value can stay, since no later write has one. */
  private static @Nullable String findUniqueValueError(
      RawBsonDocument record, IndexDefinition index) {
    long byteCount = 0;
    for (String path : index.getKey().keySet()) {
      BsonValue value = StructureRules.findValue(record, path);
      if (value != null && !value.isNull()) {
        if (!StructureRules.isScalar(value)) {
          return "the unique index %s has a value of type %s at %s, which Twofold does not index: change it, or drop the index"
              .formatted(index.getName(), value.getBsonType(), path);
        }
        byteCount += BsonToJson.format(value).getBytes(StandardCharsets.UTF_8).length;
      }
    }
    return byteCount <= MAX_UNIQUE_VALUE_BYTES
        ? null
        : "its values in the unique index %s have %d bytes, the limit is %d"
            .formatted(index.getName(), byteCount, MAX_UNIQUE_VALUE_BYTES);
  }

  private static @Nullable String findDocumentValidationError(RawBsonDocument record) {
    if (!RecordFormat.isCanonical(record)) {
      return "it has a field beside _twofold_value, or a _twofold:NAME that stands for no reserved name or has NAME beside it: move or remove that field";
    }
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

  private void addDocumentViolation(Bson filter, String predicate) {
    BsonValue id = collections.findId(name, filter);
    if (id != null) {
      violations.add(
          "document %.200s (%s) %s".formatted(BsonToJson.format(id), id.getBsonType(), predicate));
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
}
