package io.twofold.mongodb;

import io.twofold.document.json.EditException;
import io.twofold.model.ErrorCode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.bson.types.Decimal128;
import org.jspecify.annotations.Nullable;

/** What a collection's compound, geospatial, text, hashed and unique indexes ask of a document. */
final class StructureRules {
  static final StructureRules NONE = new StructureRules(List.of(), List.of());

  /** See {@link IndexDefinition#getSafeArrayCount}. */
  private record DryRunIndex(
      String name, List<String> orderedPaths, List<String> paths, int safeArrayCount) {}

  /** The keys of one document must fit the server's cache, as those of a wildcard index must. */
  private static final long MAX_REPEATED_BYTES = 32 << 20;

  private final List<DryRunIndex> dryRunIndexes = new ArrayList<>();
  private final List<IndexDefinition> uniqueIndexes;
  private final List<IndexCoverage> coverages = new ArrayList<>();
  private final Set<String> languageFields = new HashSet<>();
  private final boolean dependsOnId;

  /** {@code uniqueIndexes} are those that a detachment makes unique again. */
  StructureRules(List<IndexDefinition> indexes, List<IndexDefinition> uniqueIndexes) {
    this.uniqueIndexes = uniqueIndexes;
    this.dependsOnId = indexes.stream().anyMatch(IndexDefinition::hasDryRunFilterOnId);
    for (IndexDefinition index : indexes) {
      if (index.needsDryRuns()) {
        dryRunIndexes.add(
            new DryRunIndex(
                index.getName(),
                index.listKeyPaths(),
                index.listDataPaths(),
                index.getSafeArrayCount()));
        Stream.ofNullable(index.findLanguageField()).forEach(languageFields::add);
      }
      if (index.needsDryRuns() || uniqueIndexes.contains(index)) {
        Stream.concat(index.listDataPaths().stream(), index.listFilterPaths().stream())
            .forEach(path -> coverages.add(new IndexCoverage(path, new BsonDocument())));
      }
    }
  }

  /** Returns whether a dry run under another _id could have another result. */
  boolean dependsOnId() {
    return dependsOnId;
  }

  /** Returns whether an append leaves a valid document valid, whatever else that holds. */
  boolean ignoresAppend(MongoPatch.Push push) {
    if (coverages.isEmpty()) {
      return true;
    }
    List<String> path = splitPath(push.field());
    return !(push.createsDocument() && !uniqueIndexes.isEmpty())
        && path.stream().noneMatch(languageFields::contains)
        && coverages.stream().noneMatch(coverage -> coverage.coversPath(path));
  }

  /** Returns whether the rules apply to the result of a patch that has been validated. */
  boolean appliesTo(MongoPatch patch) {
    return !coverages.isEmpty() && patch instanceof MongoPatch.Replacement;
  }

  /** Returns whether only the server can tell that its indexes accept a body. */
  boolean needsDryRun(MongoPatch.Replacement body) {
    if (dryRunIndexes.isEmpty() || body.storedSize() == 0) {
      return false;
    }
    RawBsonDocument fields = new RawBsonDocument(body.fields());
    return dryRunIndexes.stream()
        .anyMatch(
            index ->
                index.paths.stream()
                        .filter(path -> findValue(fields, path) instanceof BsonArray)
                        .count()
                    > index.safeArrayCount);
  }

  /**
   * Throws {@link EditException} unless Twofold's unique indexes cover a body. MongoDB counts a
   * missing value and each element of an array, so it could not make its index unique again (R194).
   */
  void requireUniqueScalars(MongoPatch.Replacement body) {
    if (uniqueIndexes.isEmpty() || body.storedSize() == 0) {
      return;
    }
    RawBsonDocument fields = new RawBsonDocument(body.fields());
    for (IndexDefinition index : uniqueIndexes) {
      Set<String> paths = index.getKey().keySet();
      if (index.isSparse() && paths.stream().allMatch(path -> findValue(fields, path) == null)) {
        continue;
      }
      for (String path : paths) {
        BsonValue value = findValue(fields, path);
        if (value == null || !isScalar(value)) {
          throw new EditException(
              ErrorCode.TYPE_MISMATCH,
              "MongoDB's unique index %s needs a string, finite number, boolean, $oid, $date or $binary at %s, and no number that two BSON types spell differently"
                  .formatted(index.getName(), path));
        }
      }
    }
  }

  /**
   * Throws {@link EditException} if a compound index would repeat too much: the key of each array
   * element has the values of the index's other paths.
   */
  void requireBoundedKeys(MongoPatch.Replacement body) {
    for (DryRunIndex index : dryRunIndexes) {
      RawBsonDocument fields = new RawBsonDocument(body.fields());
      long scalarBytes = 0;
      List<String> arrayPaths = new ArrayList<>();
      for (String path : index.orderedPaths) {
        BsonValue value = findValue(fields, path);
        if (value instanceof BsonArray) {
          arrayPaths.add(path);
        } else if (value != null) {
          scalarBytes += RecordFormat.toBytes(new BsonDocument("", value)).length;
        }
      }
      // Each element takes at least three bytes.
      if (scalarBytes * body.storedSize() / 3 <= MAX_REPEATED_BYTES) {
        continue;
      }
      long keyCount =
          arrayPaths.stream().mapToLong(path -> countKeys(fields, splitPath(path))).max().orElse(0);
      if (scalarBytes * keyCount > MAX_REPEATED_BYTES) {
        throw new EditException(
            ErrorCode.TOO_LARGE,
            "MongoDB's compound index %s would repeat %d bytes in each of %d keys, the limit is %d in total"
                .formatted(index.name, scalarBytes, keyCount, MAX_REPEATED_BYTES));
      }
    }
  }

  private static long countKeys(@Nullable BsonValue value, List<String> names) {
    if (value instanceof BsonArray elements) {
      long count = 0;
      for (BsonValue element : elements) {
        count += element.isDocument() ? countKeys(element, names) : 1;
      }
      return count;
    }
    return value instanceof BsonDocument members && !names.isEmpty()
        ? countKeys(members.get(names.getFirst()), names.subList(1, names.size()))
        : 1;
  }

  /** Returns whether Twofold's indexes have an entry for {@code value} that can conflict. */
  static boolean isScalar(BsonValue value) {
    return switch (value.getBsonType()) {
      case STRING, INT32, INT64, BOOLEAN, OBJECT_ID, DATE_TIME, BINARY -> true;
      case DOUBLE -> isComparableDouble(value.asDouble().getValue());
      case DECIMAL128 -> isComparableDecimal(value.asDecimal128().getValue());
      default -> false;
    };
  }

  /**
   * MongoDB compares a double by its exact value, and Twofold by its shortest text. Where those
   * differ, this excludes a double that may equal a long, and {@link #isComparableDecimal} a
   * decimal that equals any other double.
   */
  private static boolean isComparableDouble(double number) {
    return Double.isFinite(number) && (!isWithinLongs(number) || hasExactText(number));
  }

  private static boolean isComparableDecimal(Decimal128 decimal) {
    if (!decimal.isFinite()) {
      return false;
    }
    // Unlike bigDecimalValue, this accepts a negative zero.
    BigDecimal number = new BigDecimal(decimal.toString());
    double nearest = number.doubleValue();
    return !isComparableDouble(nearest)
        || hasExactText(nearest)
        || new BigDecimal(nearest).compareTo(number) != 0;
  }

  private static boolean isWithinLongs(double number) {
    return Math.abs(number) >= 0x1p53 && Math.abs(number) <= 0x1p63;
  }

  private static boolean hasExactText(double number) {
    return BigDecimal.valueOf(number).compareTo(new BigDecimal(number)) == 0;
  }

  /** Returns the value at a dotted path, or the first array on the way there, or null. */
  static @Nullable BsonValue findValue(BsonDocument fields, String path) {
    BsonValue value = fields;
    for (String name : splitPath(path)) {
      if (value instanceof BsonArray) {
        break;
      }
      value = value instanceof BsonDocument members ? members.get(name) : null;
    }
    return value;
  }

  private static List<String> splitPath(String path) {
    return List.of(path.split("\\.", -1));
  }
}
