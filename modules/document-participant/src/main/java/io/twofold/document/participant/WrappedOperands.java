package io.twofold.document.participant;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.document.json.ValueMapping;
import io.twofold.document.store.index.WrappedScalar;
import io.twofold.model.ErrorCode;
import io.twofold.model.Value;
import io.twofold.transaction.expression.EvaluationException;
import io.twofold.transaction.expression.Operands;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The numbers and dates of Extended JSON that one expression has read as operands. Its result keeps
 * their BSON type, since plain JSON would make a decimal a double, and a date a string.
 */
final class WrappedOperands {
  /** Exceeds the longest wrapper of a number or a date that MongoDB stores. */
  private static final int MAX_WRAPPER_BYTES = 512;

  private static final int MAX_DECIMAL_DIGITS = 34;
  private static final long MIN_TIME_MS = Instant.parse("0001-01-01T00:00:00Z").toEpochMilli();
  private static final long MAX_TIME_MS = Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();

  private final ValueMapping mapping;
  private final IdentityHashMap<Value, byte[]> wrappersByOperand = new IdentityHashMap<>();
  private boolean hasDecimal;
  private boolean hasDate;

  WrappedOperands(ValueMapping mapping) {
    this.mapping = mapping;
  }

  /** Returns the value that an object denotes, or null if it is no such wrapper. */
  @Nullable Value readWrapper(byte[] object) {
    // An escape in the name marks an ordinary object that has the form of a wrapper.
    String text = object.length > MAX_WRAPPER_BYTES ? "" : new String(object, UTF_8);
    Value operand =
        text.startsWith("{\"$number") || text.startsWith("{\"$date")
            ? parseWrapper(object, text.startsWith("{\"$numberD"))
            : null;
    if (operand != null) {
      wrappersByOperand.put(operand, object);
      hasDecimal |= text.startsWith("{\"$numberDecimal");
      hasDate |= operand instanceof Value.Timestamp;
    }
    return operand;
  }

  /** Returns the wrapper of an expression's result, or null if that is plain JSON. */
  byte @Nullable [] encodeResult(Value result) throws EvaluationException {
    if (result instanceof Value.Int64) {
      return wrappersByOperand.get(result);
    }
    byte[] copied =
        wrappersByOperand.entrySet().stream()
            .filter(entry -> entry.getKey().equals(result))
            .map(Map.Entry::getValue)
            .min(Arrays::compare)
            .orElse(null);
    if (copied != null) {
      return copied;
    }
    return switch (result) {
      // MongoDB would store the wrapper of a longer decimal as an object, and not refuse it.
      case Value.Decimal decimal
          when hasDecimal
              && decimal.value().stripTrailingZeros().precision() <= MAX_DECIMAL_DIGITS ->
          encodeDecimal(decimal);
      case Value.Timestamp(Instant time) when hasDate -> encodeDate(time);
      default -> null;
    };
  }

  /**
   * MongoDB reads 12.50 back without its wrapper, which hides its type from the next expression, so
   * such a result loses its trailing zeros.
   */
  private byte[] encodeDecimal(Value.Decimal decimal) {
    byte[] wrapper = wrapDecimal(decimal.format());
    BigDecimal value = decimal.value();
    if (value.scale() <= 0 || value.precision() > MAX_DECIMAL_DIGITS || keepsWrapper(wrapper)) {
      return wrapper;
    }
    byte[] shortened =
        wrapDecimal(
            value
                .setScale(Math.max(0, value.stripTrailingZeros().scale()), RoundingMode.UNNECESSARY)
                .toString());
    return keepsWrapper(shortened) ? shortened : wrapper;
  }

  private static byte[] wrapDecimal(String text) {
    return "{\"$numberDecimal\":\"%s\"}".formatted(text).getBytes(UTF_8);
  }

  private boolean keepsWrapper(byte[] wrapper) {
    return mapping.normalizeIfStorable(wrapper)[0] == '{';
  }

  private byte[] encodeDate(Instant time) throws EvaluationException {
    byte[] wrapper = "{\"$date\":\"%s\"}".formatted(time).getBytes(UTF_8);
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
            ? WrappedScalar.parseObject(stored)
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
