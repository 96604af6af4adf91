package io.twofold.document.participant;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.document.json.ValueMapping;
import io.twofold.document.store.index.WrappedScalar;
import io.twofold.model.Value;
import io.twofold.transaction.expression.Operands;
import java.math.BigDecimal;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Reads the numbers and dates of Extended JSON as operands of expressions. */
final class WrappedOperands {
  /** Exceeds the longest wrapper of a number or a date that MongoDB stores. */
  private static final int MAX_WRAPPER_BYTES = 512;

  private static final long MIN_TIME_MS = Instant.parse("0001-01-01T00:00:00Z").toEpochMilli();
  private static final long MAX_TIME_MS = Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();

  private WrappedOperands() {}

  /** Returns a new instance of the value that an object denotes, or null if it is no operand. */
  static @Nullable Value parseWrapper(byte[] object, ValueMapping mapping) {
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
    Value parsed = scalar == null ? null : Operands.parseNumber(scalar.text());
    if (scalar == null || parsed == null) {
      return null;
    }
    BigDecimal number =
        parsed instanceof Value.Int64(long whole)
            ? BigDecimal.valueOf(whole)
            : ((Value.Decimal) parsed).value();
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
