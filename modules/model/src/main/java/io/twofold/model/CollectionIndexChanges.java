package io.twofold.model;

import java.util.regex.Pattern;

/** The effects of changes on the indexes of a collection. Errors are INVALID. */
public final class CollectionIndexChanges {
  private static final Pattern MEMBER_PATH = Pattern.compile("/(?:[^~]++|~[01])*+");
  private static final int MAX_PATH_LENGTH = 256;

  private CollectionIndexChanges() {}

  /** Returns the next version, in which the constraint of an index is in {@code phase}. */
  public static Catalog changePhase(
      Catalog catalog, String collectionName, String indexName, TableIndexes.Phase phase) {
    long newVersion = catalog.version() + 1;
    return catalog.withCollection(
        newVersion, setPhase(catalog.getCollection(collectionName), indexName, phase, newVersion));
  }

  /** Returns the changed collection of the version after {@code catalog}. */
  static Catalog.DocumentCollection applyChange(
      Catalog catalog, SchemaChange.CollectionIndexChange change) {
    StoreName store = StoreName.ofCollection(change.collection());
    catalog.imports().requireUnlocked(store);
    Catalog.DocumentCollection collection = catalog.getCollection(change.collection());
    long newVersion = catalog.version() + 1;
    if (change instanceof SchemaChange.AdoptCollectionIndex adopt) {
      return setPhase(
          addIndex(collection, adopt.definition(), newVersion),
          change.name(),
          TableIndexes.Phase.VALID,
          newVersion);
    }
    return change instanceof SchemaChange.AddCollectionIndex add
        ? addIndex(collection, add, newVersion)
        : collection.withIndexes(collection.indexes().dropIndex(store, change.name(), newVersion));
  }

  private static Catalog.DocumentCollection addIndex(
      Catalog.DocumentCollection collection, SchemaChange.AddCollectionIndex add, long newVersion) {
    add.paths().forEach(CollectionIndexChanges::requireValidPath);
    TableIndexes.Index index =
        new TableIndexes.Index(
            collection.indexes().nextId(),
            add.name(),
            add.paths(),
            add.isUnique(),
            null,
            TableIndexes.Phase.BUILDING);
    return collection.withIndexes(
        collection
            .indexes()
            .addIndex(StoreName.ofCollection(collection.name()), index, newVersion));
  }

  /** The start of enforcement ends the attempts that ask for no probe (R164). */
  private static Catalog.DocumentCollection setPhase(
      Catalog.DocumentCollection collection,
      String name,
      TableIndexes.Phase phase,
      long newVersion) {
    TableIndexes.Index index = collection.getIndex(name);
    Catalog.DocumentCollection changed =
        collection.withIndexes(collection.indexes().replaceIndex(index, index.withPhase(phase)));
    return index.phase() == TableIndexes.Phase.BUILDING
        ? changed.withAlteredVersion(newVersion)
        : changed;
  }

  private static void requireValidPath(String path) {
    if (path.length() > MAX_PATH_LENGTH) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE, "an indexed path has more than " + MAX_PATH_LENGTH + " characters");
    }
    Limits.requireWellFormed(path, "path");
    if (!MEMBER_PATH.matcher(path).matches()) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "path '%s' must be a JSON Pointer that starts with '/', such as /driver/id"
              .formatted(path));
    }
  }
}
