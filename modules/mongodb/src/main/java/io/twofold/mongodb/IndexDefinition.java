package io.twofold.mongodb;

import io.twofold.mongodb.bson.BsonToJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonNumber;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** One index of a MongoDB collection, as {@code listIndexes} describes it. */
record IndexDefinition(BsonDocument description) {
  private static final BsonString HASHED = new BsonString("hashed");
  private static final BsonString TEXT = new BsonString("text");
  private static final String FILTER = "partialFilterExpression";

  /** These stand for the indexed text in a text index's key. */
  private static final Set<String> TEXT_KEY_FIELDS = Set.of("_fts", "_ftsx");

  private static final String ID_INDEX_NAME = "_id_";

  /** The format of MongoDB 3.4 and later. Version 1 rejects decimals. */
  private static final int SUPPORTED_VERSION = 2;

  /** The options whose effect on a write is known. */
  private static final Set<String> KNOWN_OPTIONS =
      Set.of(
          """
        2dsphereIndexVersion background bits coarsestIndexedLevel collation default_language dropDups
        expireAfterSeconds finestIndexedLevel hidden key language_override max min name ns
        partialFilterExpression prepareUnique sparse storageEngine textIndexVersion unique v weights
        wildcardProjection
        """
              .strip()
              .split("\\s+", -1));

  static List<IndexDefinition> listAll(MongoConnection connection, String collectionName) {
    return connection
        .database()
        .getCollection(collectionName)
        .listIndexes(BsonDocument.class)
        .map(IndexDefinition::new)
        .into(new ArrayList<>());
  }

  String getName() {
    return description.getString("name").getValue();
  }

  BsonDocument getKey() {
    return description.getDocument("key");
  }

  boolean hasCollation() {
    return description.containsKey("collation");
  }

  boolean isSparse() {
    return hasFlag("sparse");
  }

  /** Without a collation, an index that includes the _id is unique whatever a document holds. */
  boolean isUnique() {
    return (hasFlag("unique") || hasFlag("prepareUnique"))
        && (hasCollation() || !getKey().containsKey(RecordFormat.ID));
  }

  /** Returns the paths of the key as JSON Pointers. */
  List<String> listPointers() {
    return getKey().keySet().stream()
        .map(
            path ->
                Stream.of(path.split("\\.", -1))
                    .map(name -> "/" + name.replace("~", "~0").replace("/", "~1"))
                    .collect(Collectors.joining()))
        .toList();
  }

  /** Returns whether the structure of a document can make this index reject it. */
  boolean needsDryRuns() {
    return hasSpecialType()
        || hasNumericPath()
        || listDataPaths().size() > 1
        || findUnknownOption() != null;
  }

  /**
   * Returns how many of the key's paths may lead to or through an array in a document that this
   * index certainly accepts, or -1 if it also restricts other values.
   */
  int getSafeArrayCount() {
    if (findUnknownOption() != null
        || !getKey().values().stream().allMatch(type -> type.isNumber() || type.equals(HASHED))) {
      return -1;
    }
    return hasSpecialType() || hasNumericPath() || isWildcard() ? 0 : 1;
  }

  /** Returns the paths of the key and of any indexed text, except the _id. */
  List<String> listDataPaths() {
    boolean isText = getKey().containsValue(TEXT);
    return Stream.concat(
            getKey().keySet().stream().filter(path -> !isText || !TEXT_KEY_FIELDS.contains(path)),
            description.getDocument("weights", new BsonDocument()).keySet().stream())
        .filter(path -> !path.equals(RecordFormat.ID))
        .toList();
  }

  /**
   * Returns the paths whose values the keys hold, if they are all in ascending or descending order.
   */
  List<String> listKeyPaths() {
    return hasSpecialType() ? List.of() : List.copyOf(getKey().keySet());
  }

  /** Returns the paths that decide whether a partial index has a document. */
  List<String> listFilterPaths() {
    return streamFilterPaths(description.getDocument(FILTER, new BsonDocument())).toList();
  }

  boolean hasDryRunFilterOnId() {
    return (needsDryRuns() || hasCollation()) && listFilterPaths().contains(RecordFormat.ID);
  }

  /** Returns the name with which an object at any depth chooses its language, or null. */
  @Nullable String findLanguageField() {
    return description.get("language_override") instanceof BsonString name ? name.getValue() : null;
  }

  /** Returns why no collection with this index can be managed, and the remedy, or null. */
  @Nullable String findRefusal(String collectionName) {
    String removal =
        "db.getCollection(%s).dropIndex(%s)"
            .formatted(quoteString(collectionName), quoteString(getName()));
    if (description.containsKey("expireAfterSeconds")) {
      return "is a TTL index, which deletes documents without their locks: run %s, and then `twofold collection set-expiry`"
          .formatted(removal);
    }
    String unknownOption = findUnknownOption();
    if (unknownOption != null) {
      return "has the option %s, which may reject a committed document: run %s, and create it again without that"
          .formatted(unknownOption, removal);
    }

    String problem = isUnique() ? findUniquenessProblem() : null;
    return problem == null
        ? null
        : "is unique and %s, which Twofold cannot enforce: run %s, and create it again without that"
            .formatted(problem, removal);
  }

  /** The index of the _id cannot be dropped, and holds every key type in each version. */
  private @Nullable String findUnknownOption() {
    if (getName().equals(ID_INDEX_NAME)) {
      return null;
    }
    int version = description.getNumber("v").intValue();
    return version != SUPPORTED_VERSION
        ? "v: " + version
        : description.keySet().stream()
            .filter(option -> !KNOWN_OPTIONS.contains(option))
            .findFirst()
            .orElse(null);
  }

  private @Nullable String findUniquenessProblem() {
    if (description.containsKey(FILTER)) {
      return "partial";
    }
    if (hasCollation()) {
      return "has a collation";
    }
    if (hasSpecialType() || hasNumericPath()) {
      return "has the key " + getKey().toJson();
    }
    return hasFlag("unique") ? null : "only has prepareUnique";
  }

  private boolean hasSpecialType() {
    return !getKey().values().stream().allMatch(BsonValue::isNumber);
  }

  /** Such a path is ambiguous in an array whose elements have a member of that name. */
  private boolean hasNumericPath() {
    return getKey().keySet().stream().anyMatch(path -> path.matches(".*\\.[0-9]+(\\..*)?"));
  }

  private boolean isWildcard() {
    return getKey().keySet().stream().anyMatch(path -> path.endsWith(IndexCoverage.WILDCARD));
  }

  boolean hasFlag(String option) {
    BsonValue value = description.get(option, BsonBoolean.FALSE);
    return value instanceof BsonNumber number
        ? number.doubleValue() != 0
        : !value.equals(BsonBoolean.FALSE);
  }

  private static Stream<String> streamFilterPaths(BsonDocument filter) {
    return filter.entrySet().stream()
        .flatMap(
            entry ->
                entry.getKey().startsWith("$") && entry.getValue() instanceof BsonArray operands
                    ? operands.stream().flatMap(operand -> streamFilterPaths(operand.asDocument()))
                    : Stream.of(entry.getKey()));
  }

  private static String quoteString(String text) {
    return BsonToJson.format(new BsonString(text));
  }
}
