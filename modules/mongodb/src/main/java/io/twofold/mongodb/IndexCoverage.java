package io.twofold.mongodb;

import io.twofold.document.json.JsonPointers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonNumber;
import org.bson.BsonValue;

/** The paths below which an index has keys. A path is a list of names, without array indexes. */
final class IndexCoverage {
  static final String WILDCARD = "$**";

  /** Is empty if the index includes all that is not in {@link #excludedPaths}. */
  private final List<List<String>> includedPaths = new ArrayList<>();

  private final List<List<String>> excludedPaths = new ArrayList<>();

  IndexCoverage(String keyPath, BsonDocument wildcardProjection) {
    if (keyPath.equals(WILDCARD)) {
      wildcardProjection.forEach(this::addProjection);
    } else {
      includedPaths.add(splitPath(keyPath));
    }
  }

  /**
   * Returns whether the value at {@code path}, or a part of it, may have a key. A numeric token of
   * {@code path} may be a name or an array index.
   */
  boolean coversPath(List<String> path) {
    return (includedPaths.isEmpty()
            || includedPaths.stream().anyMatch(included -> overlapsPath(path, included)))
        && excludedPaths.stream().noneMatch(excluded -> hasPrefix(path, excluded));
  }

  private void addProjection(String path, BsonValue value) {
    if (value instanceof BsonDocument members) {
      members.forEach((name, member) -> addProjection(path + '.' + name, member));
    } else if (!path.equals(RecordFormat.ID)) {
      // MongoDB allows _id with either value in both kinds of projection.
      boolean isExcluded =
          value.equals(BsonBoolean.FALSE)
              || (value instanceof BsonNumber number && number.doubleValue() == 0);
      (isExcluded ? excludedPaths : includedPaths).add(splitPath(path));
    }
  }

  private static List<String> splitPath(String path) {
    return Arrays.stream(path.split("\\.", -1)).takeWhile(name -> !name.equals(WILDCARD)).toList();
  }

  /** Returns whether one path is a prefix of the other, once array indexes are omitted. */
  private static boolean overlapsPath(List<String> tokens, List<String> included) {
    // Bit N is set if the tokens so far can stand for the first N names of the included path.
    BitSet matchedCounts = new BitSet();
    matchedCounts.set(0);
    for (String token : tokens) {
      if (matchedCounts.get(included.size())) {
        return true;
      }
      BitSet nextCounts = new BitSet();
      matchedCounts.stream()
          .filter(count -> included.get(count).equals(token))
          .forEach(count -> nextCounts.set(count + 1));
      if (JsonPointers.isIndex(token)) {
        nextCounts.or(matchedCounts);
      }
      matchedCounts = nextCounts;
    }
    return !matchedCounts.isEmpty();
  }

  private static boolean hasPrefix(List<String> names, List<String> prefix) {
    return names.size() >= prefix.size() && names.subList(0, prefix.size()).equals(prefix);
  }
}
