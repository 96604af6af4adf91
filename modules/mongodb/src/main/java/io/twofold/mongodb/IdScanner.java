package io.twofold.mongodb;

import io.twofold.document.store.DocumentKeys;
import io.twofold.model.KeyType;
import io.twofold.runtime.ByteKey;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonObjectId;
import org.bson.BsonString;
import org.bson.types.ObjectId;

/**
 * Lists a collection's keys in the order of their text, as every store does, from the index on
 * {@code _id}. For integers, the two orders agree only among those with the same sign and length.
 */
record IdScanner(KeyType keyType, Finder finder) {
  private static final BigInteger OBJECT_ID_COUNT = BigInteger.ONE.shiftLeft(96);
  private static final BigInteger MAX_LONG = BigInteger.valueOf(Long.MAX_VALUE);

  /** Returns the keys of the first {@code limit} ids that satisfy a condition, in either order. */
  interface Finder {
    List<ByteKey> findKeys(BsonDocument idCondition, boolean isDescending, int limit);
  }

  /** Returns the first keys from {@code fromKey} on, and none only at the collection's end. */
  List<ByteKey> listKeys(ByteKey fromKey, int limit) {
    String fromName = DocumentKeys.getName(fromKey);
    return switch (keyType) {
      case STRING ->
          finder.findKeys(new BsonDocument("$gte", new BsonString(fromName)), false, limit);
      case OBJECT_ID -> listObjectIds(fromName, limit);
      case INTEGER, LONG -> listIntegers(fromName, limit);
    };
  }

  private List<ByteKey> listObjectIds(String fromName, int limit) {
    Function<BigInteger, String> formatter = value -> "%024x".formatted(value);
    BigInteger first = findFirstFrom(fromName, BigInteger.ZERO, OBJECT_ID_COUNT, formatter);
    return first.equals(OBJECT_ID_COUNT)
        ? List.of()
        : finder.findKeys(
            new BsonDocument("$gte", new BsonObjectId(new ObjectId(formatter.apply(first)))),
            false,
            limit);
  }

  /** A minus sign precedes all digits. */
  private List<ByteKey> listIntegers(String fromName, int limit) {
    List<ByteKey> negativeKeys =
        fromName.compareTo("0") < 0 ? listIntegersWithSign(true, fromName, limit) : List.of();
    return negativeKeys.isEmpty() ? listIntegersWithSign(false, fromName, limit) : negativeKeys;
  }

  /** Starts with the longest integers, which are usually densest and so narrow the other ranges. */
  private List<ByteKey> listIntegersWithSign(boolean isNegative, String fromName, int limit) {
    BigInteger magnitudeEnd = MAX_LONG.add(isNegative ? BigInteger.TWO : BigInteger.ONE);
    BigInteger minMagnitude = isNegative ? BigInteger.ONE : BigInteger.ZERO;
    List<ByteKey> extreme =
        finder.findKeys(createRange(isNegative, minMagnitude, magnitudeEnd), !isNegative, 1);
    String sign = isNegative ? "-" : "";
    int maxLength =
        extreme.isEmpty() ? 0 : DocumentKeys.getName(extreme.getFirst()).length() - sign.length();
    Function<BigInteger, String> formatter = magnitude -> sign + magnitude;
    List<ByteKey> keys = new ArrayList<>();
    for (int length = maxLength; length > 0; length--) {
      BigInteger start = length == 1 ? minMagnitude : BigInteger.TEN.pow(length - 1);
      BigInteger end = BigInteger.TEN.pow(length).min(magnitudeEnd);
      start = findFirstFrom(fromName, start, end, formatter);
      if (keys.size() == limit) {
        end = findFirstFrom(DocumentKeys.getName(keys.getLast()), start, end, formatter);
      }
      if (start.compareTo(end) < 0) {
        keys.addAll(finder.findKeys(createRange(isNegative, start, end), isNegative, limit));
        keys.sort(null);
        keys.subList(Math.min(limit, keys.size()), keys.size()).clear();
      }
    }
    return keys;
  }

  /** Matches the integers with a magnitude from {@code start} on and below {@code end}. */
  private static BsonDocument createRange(boolean isNegative, BigInteger start, BigInteger end) {
    BigInteger last = end.subtract(BigInteger.ONE);
    return BsonDocument.parse("{$type: ['int', 'long']}")
        .append("$gte", new BsonInt64((isNegative ? last.negate() : start).longValueExact()))
        .append("$lte", new BsonInt64((isNegative ? start.negate() : last).longValueExact()));
  }

  /** Returns the first value whose text is not below {@code name}, or {@code end} if none is. */
  private static BigInteger findFirstFrom(
      String name, BigInteger start, BigInteger end, Function<BigInteger, String> formatter) {
    while (start.compareTo(end) < 0) {
      BigInteger middle = start.add(end).shiftRight(1);
      if (formatter.apply(middle).compareTo(name) < 0) {
        start = middle.add(BigInteger.ONE);
      } else {
        end = middle;
      }
    }
    return start;
  }
}
