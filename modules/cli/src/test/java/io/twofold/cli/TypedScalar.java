package io.twofold.cli;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Random;
import org.bson.BsonDateTime;
import org.bson.BsonDecimal128;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonValue;
import org.bson.types.Decimal128;

/**
 * A random scalar in one of its spellings.
 *
 * @param normalized the text that a collection in MongoDB returns
 * @param stored the value that MongoDB's driver returns
 */
record TypedScalar(String written, String normalized, BsonValue stored) {
  /** Values that are read as written, and whose type the driver's own parser determines. */
  private static final List<String> FIXED_SPELLINGS =
      List.of(
          "null",
          "true",
          "{'$oid':'65a1b2c3d4e5f60718293a4b'}",
          "{'$binary':{'base64':'AP8=','subType':'80'}}",
          "{'$binary':{'base64':'AP8=','subType':'02'}}",
          "{'$timestamp':{'t':0,'i':0}}",
          "{'$timestamp':{'t':4294967295,'i':7}}",
          "{'$regularExpression':{'pattern':'^a(','options':'im'}}",
          "{'$code':'f()'}",
          "{'$code':'f()','$scope':{'x':{'$numberLong':'1'}}}",
          "{'$symbol':'s'}",
          "{'$dbPointer':{'$ref':'a.b','$id':{'$oid':'65a1b2c3d4e5f60718293a4b'}}}",
          "{'$minKey':1}",
          "{'$maxKey':1}",
          "{'$undefined':true}",
          "{'$numberDouble':'NaN'}",
          "{'$numberDouble':'-Infinity'}",
          "{'$numberDecimal':'NaN'}",
          "{'$numberDecimal':'Infinity'}",
          "{'$numberDecimal':'7'}",
          "{'$date':{'$numberLong':'-9223372036854775808'}}");

  static TypedScalar generate(Random random) {
    return switch (random.nextInt(8)) {
      case 0 -> generateInteger(random);
      case 1 -> generateDouble(random);
      case 2, 3 -> generateDecimal(random);
      case 4, 5 -> generateDate(random);
      default -> {
        String text = pick(random, FIXED_SPELLINGS).replace('\'', '"');
        yield new TypedScalar(text, text, BsonDocument.parse("{v:" + text + "}").get("v"));
      }
    };
  }

  private static TypedScalar generateInteger(Random random) {
    long value = random.nextLong() >> random.nextInt(Long.SIZE);
    String plain = Long.toString(value);
    String wrapped = wrap("$numberLong", plain);
    if (value != (int) value) {
      return new TypedScalar(pick(random, List.of(plain, wrapped)), plain, new BsonInt64(value));
    }
    return random.nextBoolean()
        ? new TypedScalar(wrapped, wrapped, new BsonInt64(value))
        : new TypedScalar(
            pick(random, List.of(plain, wrap("$numberInt", plain))),
            plain,
            new BsonInt32((int) value));
  }

  private static TypedScalar generateDouble(Random random) {
    double value =
        pick(
            random,
            List.of(
                -0.0,
                random.nextInt(-9999, 9999) / 100.0,
                random.nextDouble(1, 9) * 1e300,
                random.nextDouble() * 1e-300));
    String plain = Double.toString(value);
    List<String> spellings =
        List.of(plain, plain.replace('E', 'e'), wrap("$numberDouble", plain.replace("E3", "E+3")));
    return new TypedScalar(pick(random, spellings), plain, new BsonDouble(value));
  }

  private static TypedScalar generateDecimal(Random random) {
    BigDecimal value =
        random.nextBoolean()
            ? BigDecimal.valueOf(random.nextInt(-9999, 9999), 2)
            : new BigDecimal(
                new BigInteger(112, random).setBit(111), pick(random, List.of(-6111, 0, 20, 6176)));
    String plain = value.toString();
    String wrapped = wrap("$numberDecimal", plain);
    BsonValue stored = new BsonDecimal128(new Decimal128(value));
    return plain.equals(Double.toString(value.doubleValue()))
        ? new TypedScalar(wrapped, wrapped, stored)
        : new TypedScalar(pick(random, List.of(plain, wrapped)), plain, stored);
  }

  private static TypedScalar generateDate(Random random) {
    long stepMs = pick(random, List.of(1, 10, 100, 1000));
    long timeMs = random.nextLong(-1L << 40, 1L << 42) / stepMs * stepMs;
    Instant time = Instant.ofEpochMilli(timeMs);
    String canonical = "{\"$date\":" + wrap("$numberLong", Long.toString(timeMs)) + "}";
    String pattern = pick(random, List.of("SSSXXX", "SSSxx", "SSSSSSxxx", "SSSX"));
    ZoneOffset offset = ZoneOffset.ofTotalSeconds(1800 * random.nextInt(-2, 3));
    List<String> spellings =
        List.of(
            canonical,
            "{\"$date\":" + timeMs + "}",
            wrap("$date", DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time.atOffset(offset))),
            wrap(
                "$date",
                DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss." + pattern)
                    .format(time.atOffset(offset))));
    return new TypedScalar(
        pick(random, spellings),
        timeMs < 0 ? canonical : wrap("$date", time.toString()),
        new BsonDateTime(timeMs));
  }

  private static String wrap(String typeName, String text) {
    return "{\"" + typeName + "\":\"" + text + "\"}";
  }

  private static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
