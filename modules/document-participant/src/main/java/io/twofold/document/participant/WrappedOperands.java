package io.twofold.document.participant;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.document.json.ValueMapping;
import io.twofold.document.json.ValueMapping.FractionType;
import io.twofold.document.json.WrappedScalar;
import io.twofold.model.ErrorCode;
import io.twofold.model.Value;
import io.twofold.transaction.expression.EvaluationException;
import io.twofold.transaction.expression.Operands;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the numbers and dates of Extended JSON as operands, and gives one expression's result the
 * widest stored type of its operands. In plain JSON, the result's spelling would decide its type.
 */
final class WrappedOperands {
  private static final String LONG = "$numberLong";
  private static final String DOUBLE = "$numberDouble";
  private static final String DECIMAL = "$numberDecimal";
  private static final String DATE = "$date";
  private static final int MAX_DECIMAL_DIGITS = 34;
  private static final long MIN_TIME_MS = Instant.parse("0001-01-01T00:00:00Z").toEpochMilli();
  private static final long MAX_TIME_MS = Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();

  private final ValueMapping mapping;
  private final List<Wrapper> resultWrappers = new ArrayList<>();

  /** The types in the store of the result's operands that have no wrapper. */
  private final Set<FractionType> plainTypes = EnumSet.noneOf(FractionType.class);

  /** Whether such an operand is an integer past 32 bits, which MongoDB holds as a long. */
  private boolean hasPlainLong;

  private record Wrapper(String text, Value value) {
    boolean hasName(String name) {
      return text.startsWith("{\"" + name + "\"");
    }
  }

  WrappedOperands(ValueMapping mapping) {
    this.mapping = mapping;
  }

  /** Returns the value that an object denotes, or null if it is no such wrapper. */
  @Nullable Value readWrapper(byte[] object) {
    // An escape in the name marks an ordinary object that has the form of a wrapper.
    String text =
        object.length > WrappedScalar.MAX_NUMBER_OR_DATE_BYTES ? "" : new String(object, UTF_8);
    return text.startsWith("{\"$number") || text.startsWith("{\"$date")
        ? parseWrapper(object, text.startsWith("{\"$numberD"))
        : null;
  }

  /** Records the compact text of a value that can be a part of the result. */
  void addResultOperand(byte[] operand) {
    String text = new String(operand, UTF_8);
    Value wrapped = readWrapper(operand);
    if (wrapped != null) {
      resultWrappers.add(new Wrapper(text, wrapped));
    } else if (operand[0] == '-' || Character.isDigit(operand[0])) {
      Stream.ofNullable(mapping.findFractionType(text)).forEach(plainTypes::add);
      hasPlainLong |=
          Operands.parseNumber(text) instanceof Value.Int64(long number) && number != (int) number;
    }
  }

  /**
   * Records the value that the result replaces, after the operands. The result of a plain long is
   * plain, for programs that know no wrappers, unless its path has had the wrapper already.
   */
  void addReplacedValue(byte[] replaced) {
    if (hasPlainLong && new String(replaced, UTF_8).startsWith("{\"" + LONG + '"')) {
      addResultOperand(replaced);
    }
  }

  /** Returns the wrapper of an expression's result, or null if that is plain JSON. */
  byte @Nullable [] encodeResult(Value result) throws EvaluationException {
    String name = findWrapperName(result);
    if (name == null) {
      return null;
    }
    Optional<String> copied =
        resultWrappers.stream()
            .filter(wrapper -> wrapper.hasName(name) && wrapper.value.equals(result))
            .map(Wrapper::text)
            .min(Comparator.naturalOrder());
    if (copied.isPresent()) {
      return copied.get().getBytes(UTF_8);
    }
    return switch (result) {
      case Value.Int64(long number) when name.equals(LONG) -> wrapText(LONG, Long.toString(number));
      case Value.Decimal(BigDecimal number) when name.equals(DOUBLE) -> findDoubleWrapper(number);
      // MongoDB would store the wrapper of a longer decimal as an object, and not refuse it.
      case Value.Decimal decimal
          when decimal.value().stripTrailingZeros().precision() <= MAX_DECIMAL_DIGITS ->
          encodeDecimal(decimal);
      case Value.Timestamp(Instant time) -> encodeDate(time);
      default -> null;
    };
  }

  private @Nullable String findWrapperName(Value result) {
    List<String> widestFirst =
        switch (result) {
          case Value.Int64 _ -> List.of(LONG, "$numberInt");
          case Value.Decimal _ when plainTypes.contains(FractionType.DECIMAL) -> List.of(DECIMAL);
          case Value.Decimal _ -> List.of(DECIMAL, DOUBLE);
          case Value.Timestamp _ -> List.of(DATE);
          default -> List.of();
        };
    return widestFirst.stream()
        .filter(name -> resultWrappers.stream().anyMatch(wrapper -> wrapper.hasName(name)))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns a JSON number that is not read back as an int64, whose division would truncate. Its
   * trailing zeros select the operands' type in the store: 12.5 is a double, and 12.50 a decimal.
   */
  String formatPlainDecimal(Value.Decimal decimal) {
    BigDecimal number = decimal.value();
    String digits = decimal.format();
    String text = Operands.parseNumber(digits) instanceof Value.Int64 ? digits + ".0" : digits;
    if (plainTypes.contains(FractionType.DECIMAL)) {
      BigDecimal padded =
          number.setScale(Math.max(1, number.scale()) + 1, RoundingMode.UNNECESSARY);
      return Stream.of(text, number.toString(), padded.toString())
          .filter(candidate -> mapping.findFractionType(candidate) == FractionType.DECIMAL)
          .findFirst()
          .orElse(text);
    }
    byte[] wrapper = plainTypes.isEmpty() ? null : findDoubleWrapper(number);
    return wrapper == null ? text : new String(mapping.normalize(wrapper), UTF_8);
  }

  /** Returns null unless {@code number} is the shortest decimal of a double. */
  private static byte @Nullable [] findDoubleWrapper(BigDecimal number) {
    double binary = number.doubleValue();
    return Double.isFinite(binary) && BigDecimal.valueOf(binary).compareTo(number) == 0
        ? wrapText(DOUBLE, Double.toString(binary))
        : null;
  }

  /**
   * MongoDB reads 12.50 back without its wrapper, which hides its type from the next expression, so
   * such a result loses its trailing zeros.
   */
  private byte[] encodeDecimal(Value.Decimal decimal) {
    byte[] wrapper = wrapText(DECIMAL, decimal.format());
    BigDecimal value = decimal.value();
    if (value.scale() <= 0 || value.precision() > MAX_DECIMAL_DIGITS || keepsWrapper(wrapper)) {
      return wrapper;
    }
    byte[] shortened =
        wrapText(
            DECIMAL,
            value
                .setScale(Math.max(0, value.stripTrailingZeros().scale()), RoundingMode.UNNECESSARY)
                .toString());
    return keepsWrapper(shortened) ? shortened : wrapper;
  }

  private static byte[] wrapText(String name, String text) {
    return "{\"%s\":\"%s\"}".formatted(name, text).getBytes(UTF_8);
  }

  private boolean keepsWrapper(byte[] wrapper) {
    return mapping.normalizeIfStorable(wrapper)[0] == '{';
  }

  private byte[] encodeDate(Instant time) throws EvaluationException {
    byte[] wrapper = wrapText(DATE, time.toString());
    if (parseWrapper(wrapper, false) == null) {
      throw new EvaluationException(
          ErrorCode.TYPE_MISMATCH,
          "the result is %s, but a $date has whole milliseconds in the years 1 to 9999"
              .formatted(time));
    }
    return wrapper;
  }

  /** Returns a new instance, or null if the wrapper is malformed or its value is out of range. */
  private @Nullable Value parseWrapper(byte[] object, boolean isDecimal) {
    byte[] stored = mapping.normalizeIfStorable(object);
    WrappedScalar scalar =
        stored[0] == '{'
            ? WrappedScalar.parseStrictly(stored)
            : new WrappedScalar(WrappedScalar.Type.NUMBER, new String(stored, UTF_8));
    Value parsed = scalar == null ? null : Operands.parseNumber(scalar.text());
    if (scalar == null || parsed == null) {
      return null;
    }
    BigDecimal number =
        parsed instanceof Value.Int64(long whole)
            ? BigDecimal.valueOf(whole)
            : ((Value.Decimal) parsed).value();
    if (isDecimal) {
      return new Value.Decimal(number);
    }
    long integer = number.longValue();
    if (BigDecimal.valueOf(integer).compareTo(number) != 0) {
      return null;
    }
    if (scalar.type() == WrappedScalar.Type.NUMBER) {
      return new Value.Int64(integer);
    }
    return integer >= MIN_TIME_MS && integer <= MAX_TIME_MS
        ? new Value.Timestamp(Instant.ofEpochMilli(integer))
        : null;
  }
}
