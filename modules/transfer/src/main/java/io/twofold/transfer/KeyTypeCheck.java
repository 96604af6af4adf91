package io.twofold.transfer;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Refuses a file in which ids of different types become one key, as MongoDB's {@code "1"} and
 * {@code 1} do. Only a file with several types is read again, and only the keys of its rarer types
 * are held in memory.
 */
final class KeyTypeCheck {
  private record Occurrence(long lineNumber, String idType) {}

  private final Map<String, Long> countsByIdType = new HashMap<>();

  void countRecord(InputRecord input) {
    countsByIdType.merge(input.idType(), 1L, Long::sum);
  }

  /** Follows {@link #countRecord} for each record of {@code file}. */
  void requireDistinctKeys(InputFile file, ImportTarget target) {
    if (countsByIdType.size() <= 1) {
      return;
    }
    String commonType =
        Collections.max(countsByIdType.entrySet(), Map.Entry.comparingByValue()).getKey();
    Map<Object, Occurrence> rareKeys = new HashMap<>();
    Consumer<InputRecord> check =
        input -> {
          Object key = target.getKey(input.operation());
          Occurrence other = rareKeys.get(key);
          if (other != null && !other.idType.equals(input.idType())) {
            throw FieldParser.createError(
                "this _id of type %s and that of type %s on line %d become the same key; change one"
                    .formatted(input.idType(), other.idType, other.lineNumber));
          }
          if (!input.idType().equals(commonType)) {
            rareKeys.putIfAbsent(key, new Occurrence(input.lineNumber(), input.idType()));
          }
        };
    file.readRecords(check);
    // The second pass finds a key whose common type precedes its rare one.
    file.readRecords(check);
  }
}
