package io.twofold.mongodb;

import io.twofold.document.json.EditException;
import io.twofold.model.ErrorCode;
import io.twofold.mongodb.Registration.ManagedCollection;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/** The indexes of one collection that are supported, but cannot hold every document (R9). */
record IndexRestrictions(List<Index> indexes, StructureRules structure) {
  static final IndexRestrictions NONE = new IndexRestrictions(List.of(), StructureRules.NONE);

  /**
   * A collation key grows with its string's decomposition (NFKD), and the server limits its size.
   * This allows as much decomposed text as a document can hold.
   */
  private static final long MAX_DECOMPOSED_BYTES = 16 << 20;

  /** The largest growth of UTF-8 in NFKD, which is that of U+FDFA. */
  private static final long MAX_DECOMPOSITION_FACTOR = 11;

  /** Each key of a wildcard index repeats a value's path, and all must fit the server's cache. */
  private static final long MAX_PATH_BYTES = 32 << 20;

  /** A smaller body is within {@link #MAX_PATH_BYTES}, since each value takes at least 3 bytes. */
  private static final int MIN_MEASURED_SIZE = 16 << 10;

  /** {@code filterPaths} is empty unless the index is partial. */
  record Index(
      String name,
      IndexCoverage coverage,
      boolean isWildcard,
      boolean hasCollation,
      List<String> filterPaths) {
    /** A symbol is valid in a document that the filter omits, which only the server can tell. */
    boolean mayOmitSymbol() {
      return hasCollation && !filterPaths.isEmpty();
    }
  }

  static IndexRestrictions read(MongoConnection connection, ManagedCollection collection) {
    List<Index> indexes = new ArrayList<>();
    List<IndexDefinition> definitions = IndexDefinition.listAll(connection, collection.name());
    for (IndexDefinition index : definitions) {
      for (String path : index.getKey().keySet()) {
        indexes.add(
            new Index(
                index.getName(),
                new IndexCoverage(
                    path,
                    index.description().getDocument("wildcardProjection", new BsonDocument())),
                path.endsWith(IndexCoverage.WILDCARD),
                index.hasCollation(),
                index.listFilterPaths()));
      }
    }
    indexes.removeIf(index -> !index.isWildcard && !index.hasCollation);
    List<IndexDefinition> suspended =
        new UniqueIndexes(connection, collection.name(), collection.uuid())
            .selectSuspended(definitions);
    return new IndexRestrictions(indexes, new StructureRules(definitions, suspended));
  }

  /**
   * Throws {@link EditException} if an index cannot hold the result of {@code patch}. Returns false
   * if only a patch with the whole body can show that.
   */
  boolean tryValidate(MongoPatch patch) {
    if (patch instanceof MongoPatch.Push push) {
      return structure.ignoresAppend(push)
          && indexes.stream()
              .noneMatch(
                  index ->
                      (index.isWildcard && push.storedSize() >= MIN_MEASURED_SIZE)
                          || (index.hasCollation && mayViolateCollation(push, index)));
    }
    structure.requireUniqueScalars((MongoPatch.Replacement) patch);
    structure.requireBoundedKeys((MongoPatch.Replacement) patch);
    if (!indexes.isEmpty()) {
      RawBsonDocument fields = new RawBsonDocument(((MongoPatch.Replacement) patch).fields());
      indexes.forEach(
          index -> requireIndexable(summarizeKeys(fields, index), index, index.mayOmitSymbol()));
    }
    return true;
  }

  /** Returns whether only the server can tell that its indexes accept a validated patch. */
  boolean needsDryRun(MongoPatch patch) {
    return patch instanceof MongoPatch.Replacement body
        && (structure.needsDryRun(body) || hasOmissibleSymbol(body));
  }

  /**
   * Returns whether a body that consists of parts of a validated patch's result could be invalid.
   */
  boolean restrictsStructure(MongoPatch patch) {
    return structure.appliesTo(patch)
        || (patch instanceof MongoPatch.Replacement body && hasOmissibleSymbol(body));
  }

  private boolean hasOmissibleSymbol(MongoPatch.Replacement body) {
    return indexes.stream()
        .filter(Index::mayOmitSymbol)
        .anyMatch(
            index ->
                IndexKeySummary.summarizeFields(
                        new RawBsonDocument(body.fields()), index.coverage::coversPath, false)
                    .hasSymbol());
  }

  /**
   * Returns how many of {@code values}, from the first on, each index could hold together with
   * {@code body}. All their paths count as covered, since they have array indexes as names.
   */
  int countIndexableValues(MongoPatch.Replacement body, List<MongoPatch.Replacement> values) {
    int count = values.size();
    for (Index index : indexes) {
      IndexKeySummary keys = summarizeKeys(new RawBsonDocument(body.fields()), index);
      for (int valueIndex = 0; valueIndex < count; valueIndex++) {
        RawBsonDocument fields = new RawBsonDocument(values.get(valueIndex).fields());
        keys.addSummary(IndexKeySummary.summarizeFields(fields, _ -> true, index.hasCollation));
        try {
          requireIndexable(keys, index, false);
        } catch (EditException _) {
          count = valueIndex;
        }
      }
    }
    return count;
  }

  private static boolean mayViolateCollation(MongoPatch.Push push, Index index) {
    String field = getFirstToken(push.field());
    // The append may move a document that has a symbol into a partial index.
    if (index.filterPaths.stream().anyMatch(path -> getFirstToken(path).equals(field))) {
      return true;
    }
    return index.coverage.coversPath(List.of(field))
        && (push.storedSize() * MAX_DECOMPOSITION_FACTOR > MAX_DECOMPOSED_BYTES
            || IndexKeySummary.summarizeFields(push.each(), _ -> true, false).hasSymbol());
  }

  private static IndexKeySummary summarizeKeys(RawBsonDocument fields, Index index) {
    return IndexKeySummary.summarizeFields(fields, index.coverage::coversPath, index.hasCollation);
  }

  private static void requireIndexable(IndexKeySummary keys, Index index, boolean allowsSymbol) {
    if (keys.getDecomposedBytes() > MAX_DECOMPOSED_BYTES) {
      throw new EditException(
          ErrorCode.TOO_LARGE,
          "MongoDB's index %s has a collation, and its strings would take %d bytes in Unicode form NFKD, the limit is %d"
              .formatted(index.name, keys.getDecomposedBytes(), MAX_DECOMPOSED_BYTES));
    }
    if (index.hasCollation && keys.hasSymbol() && !allowsSymbol) {
      throw new EditException(
          ErrorCode.TYPE_MISMATCH,
          "MongoDB's index %s has a collation, and cannot hold a $symbol".formatted(index.name));
    }
    long pathBytes = index.isWildcard ? keys.getTotalPathBytes() : 0;
    if (pathBytes > MAX_PATH_BYTES) {
      throw new EditException(
          ErrorCode.TOO_LARGE,
          "the paths of its values would take %d bytes in MongoDB's wildcard index %s, the limit is %d"
              .formatted(pathBytes, index.name, MAX_PATH_BYTES));
    }
  }

  private static String getFirstToken(String path) {
    return path.split("\\.", 2)[0];
  }
}
