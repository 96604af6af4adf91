package io.twofold.document.participant;

import java.math.BigDecimal;
import io.twofold.transaction.expression.EvaluationException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import static java.nio.charset.StandardCharsets.UTF_8;
import io.twofold.model.Value;
import io.twofold.document.json.ValueMapping;
import io.twofold.document.store.index.WrappedScalar;

/** Reads the numbers and dates of Extended JSON as operands of expressions. */
final class WrappedOperands {
  /** Exceeds the longest wrapper of a number or a date that MongoDB stores. */
  private static final int MAX_WRAPPER_BYTES = 512;

  private static final long MIN_TIME_MS = Instant.parse("0001-01-01T00:00:00Z").toEpochMilli();
  private static final long MAX_TIME_MS = Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();

  private WrappedOperands() {}

  /** Returns a new instance of the value that an object denotes, or null if it is no operand. */
  static @Nullable Value parseWrapper(byte[] object, ValueMapping mapping) throws EvaluationException {
    // An escape in the name marks an ordinary object that has the form of a wrapper.
    String text = object.length > MAX_WRAPPER_BYTES ? "" : new String(object, UTF_8);
    if (!text.startsWith("{\"$number") && !text.startsWith("{\"$date")) {
      return null;
    }
    byte[] stored = mapping.normalizeIfStorable(object);
    WrappedScalar scalar =
        stored[0] == '{'
            ? WrappedScalar.parseObject(stored)
            : new WrappedScalar(WrappedScalar.Type.NUMBER, new String(stored, UTF_8));
    if (scalar == null) {
      return null;
    }
    BigDecimal number =
        switch (DocumentScope.parseNumber(scalar.text())) {
          case Value.Int64(long integer) -> BigDecimal.valueOf(integer);
          case Value other -> ((Value.Decimal) other).value();
        };
    if (text.startsWith("{\"$numberD")) {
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
