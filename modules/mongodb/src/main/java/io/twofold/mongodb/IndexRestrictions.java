package io.twofold.mongodb;

import io.twofold.document.json.EditException;
import io.twofold.model.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/** The indexes of one collection that are supported, but cannot hold every document (R9). */
record IndexRestrictions(List<Index> indexes) {
  static final IndexRestrictions NONE = new IndexRestrictions(List.of());

  private static final String WILDCARD = "$**";

  /** Each key of a wildcard index repeats a value's path, and all must fit the server's cache. */
  private static final long MAX_PATH_BYTES = 32 << 20;

  /** A smaller body is within {@link #MAX_PATH_BYTES}, since each value takes at least 3 bytes. */
  private static final int MIN_MEASURED_SIZE = 16 << 10;

  /** An index that covers at most the top-level {@code field}, or all if that is the wildcard. */
  record Index(String name, String field, boolean isWildcard, boolean hasCollation) {
    boolean covers(String topLevelName) {
      return field.equals(WILDCARD) || field.equals(getFirstToken(topLevelName));
    }
  }

  static IndexRestrictions read(MongoConnection connection, String collectionName) {
    List<Index> indexes = new ArrayList<>();
    for (BsonDocument index :
        connection.database().getCollection(collectionName).listIndexes(BsonDocument.class)) {
      for (String path : index.getDocument("key").keySet()) {
        indexes.add(
            new Index(
                index.getString("name").getValue(),
                getFirstToken(path),
                path.endsWith(WILDCARD),
                index.containsKey("collation")));
      }
    }
    indexes.removeIf(index -> !index.isWildcard && !index.hasCollation);
    return new IndexRestrictions(indexes);
  }

  /**
   * Throws {@link EditException} if an index cannot hold the result of {@code patch}. Returns false
   * if only a patch with the whole body can show that.
   */
  boolean tryValidate(MongoPatch patch) {
    if (patch instanceof MongoPatch.Push push) {
      return indexes.stream()
          .noneMatch(
              index ->
                  (index.isWildcard && push.storedSize() >= MIN_MEASURED_SIZE)
                      || (index.hasCollation
                          && IndexKeySummary.summarizeFields(push.each(), _ -> true).hasSymbol()));
    }
    if (!indexes.isEmpty()) {
      RawBsonDocument fields = new RawBsonDocument(((MongoPatch.Replacement) patch).fields());
      indexes.forEach(index -> requireIndexable(fields, index));
    }
    return true;
  }

  private static void requireIndexable(RawBsonDocument fields, Index index) {
    IndexKeySummary keys = IndexKeySummary.summarizeFields(fields, index::covers);
    if (index.hasCollation && keys.hasSymbol()) {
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
