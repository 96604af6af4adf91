package io.twofold.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.mongodb.bson.BinaryBsonSource;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * An index's {@code partialFilterExpression}, which is empty if it has none. Whatever it cannot
 * evaluate exactly counts as a match.
 */
record PartialFilter(BsonDocument expression, boolean hasCollation) {
  /** A double holds each integer of a smaller magnitude. */
  private static final double MAX_EXACT_NUMBER = 0x1p53;

  /** Returns false only if the index omits a record with {@code fields}. */
  boolean mayMatch(RawBsonDocument fields) {
    return mayMatchAll(expression, fields);
  }

  /** Returns whether a change of the top-level field {@code name} can affect {@link #mayMatch}. */
  boolean readsField(String name) {
    return streamPaths(expression)
        .anyMatch(path -> path.equals(name) || path.startsWith(name + '.'));
  }

  private static Stream<String> streamPaths(BsonDocument clauses) {
    return clauses.entrySet().stream()
        .flatMap(
            clause ->
                clause.getKey().equals("$and") || clause.getKey().equals("$or")
                    ? streamOperands(clause.getValue()).flatMap(PartialFilter::streamPaths)
                    : Stream.of(clause.getKey()));
  }

  private static Stream<BsonDocument> streamOperands(BsonValue operands) {
    return operands.asArray().stream().map(BsonValue::asDocument);
  }

  private boolean mayMatchAll(BsonDocument clauses, RawBsonDocument fields) {
    return clauses.entrySet().stream()
        .allMatch(
            clause ->
                switch (clause.getKey()) {
                  case "$and" ->
                      streamOperands(clause.getValue()).allMatch(each -> mayMatchAll(each, fields));
                  case "$or" ->
                      streamOperands(clause.getValue()).anyMatch(each -> mayMatchAll(each, fields));
                  default -> mayMatchPath(clause.getKey(), clause.getValue(), fields);
                });
  }

  private boolean mayMatchPath(String path, BsonValue condition, RawBsonDocument fields) {
    String[] names = path.split("\\.", -1);
    // The fields lack the key and the metadata.
    if (!RecordFormat.isFieldName(names[0])) {
      return true;
    }
    BsonValue value = fields;
    for (String name : names) {
      value =
          value instanceof RawBsonDocument object
              ? BinaryBsonSource.findMember(object, name)
              : null;
      if (value != null && value.isArray()) {
        return true;
      }
    }
    if (!(condition instanceof BsonDocument operators)) {
      return mayMatchOperator("$eq", condition, value);
    }
    // An object with other names, such as a DBRef, is the operand of an equality.
    if (operators.containsKey("$ref")
        || !operators.keySet().stream().allMatch(name -> name.startsWith("$"))) {
      return true;
    }
    for (Map.Entry<String, BsonValue> operator : operators.entrySet()) {
      if (!mayMatchOperator(operator.getKey(), operator.getValue(), value)) {
        return false;
      }
    }
    return true;
  }

  /** A null {@code value} is a missing one. */
  private boolean mayMatchOperator(String operator, BsonValue operand, @Nullable BsonValue value) {
    return switch (operator) {
      case "$exists" -> value != null || !BsonBoolean.TRUE.equals(operand);
      case "$type" -> value != null;
      case "$in" ->
          operand.asArray().stream().anyMatch(each -> mayMatchOperator("$eq", each, value));
      case "$eq" -> mayHaveOrder(value, operand, order -> order == 0);
      case "$gt" -> mayHaveOrder(value, operand, order -> order > 0);
      case "$gte" -> mayHaveOrder(value, operand, order -> order >= 0);
      case "$lt" -> mayHaveOrder(value, operand, order -> order < 0);
      case "$lte" -> mayHaveOrder(value, operand, order -> order <= 0);
      default -> true;
    };
  }

  private boolean mayHaveOrder(
      @Nullable BsonValue value, BsonValue operand, IntPredicate isExpected) {
    if (value == null) {
      return !operand.isNumber()
          && !operand.isString()
          && !operand.isBoolean()
          && !operand.isDateTime();
    }
    return compareValues(value, operand).stream().allMatch(isExpected);
  }

  private OptionalInt compareValues(BsonValue left, BsonValue right) {
    if (isExactNumber(left) && isExactNumber(right)) {
      // Adding zero turns -0.0 into 0.0.
      return OptionalInt.of(
          Double.compare(
              left.asNumber().doubleValue() + 0.0, right.asNumber().doubleValue() + 0.0));
    } else if (left.isBoolean() && right.isBoolean()) {
      return OptionalInt.of(left.asBoolean().compareTo(right.asBoolean()));
    } else if (left.isDateTime() && right.isDateTime()) {
      return OptionalInt.of(left.asDateTime().compareTo(right.asDateTime()));
    } else if (left.isString() && right.isString() && !hasCollation) {
      return OptionalInt.of(
          Arrays.compareUnsigned(
              left.asString().getValue().getBytes(UTF_8),
              right.asString().getValue().getBytes(UTF_8)));
    }
    return OptionalInt.empty();
  }

  private static boolean isExactNumber(BsonValue value) {
    return (value.isInt32() || value.isInt64() || value.isDouble())
        && Math.abs(value.asNumber().doubleValue()) < MAX_EXACT_NUMBER;
  }
}
