package io.twofold.postgres;

import io.twofold.model.Column;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Translates the CHECK constraints that Twofold can enforce itself: constant bounds of numbers. */
final class CheckConstraints {
  /** A comparison such as {@code (stock >= '-5'::integer)}, as {@code pg_get_expr} prints it. */
  private static final Pattern BOUND =
      Pattern.compile(
          "\\(+\"?(?<column>[\\w-]+)\"? (?<operator>[<>]=?) \\(*'?(?<number>-?\\d+(?:\\.\\d+)?)'?"
              + "(?:::(?:integer|bigint|numeric))?(?:\\)::(?:numeric|double precision))?\\)+");

  private CheckConstraints() {}

  /** Narrows the bounds in {@code storedColumns} if they then imply {@code expression}. */
  static boolean applyAsBounds(String expression, Map<String, Column> storedColumns) {
    Map<String, Column> columns = new HashMap<>(storedColumns);
    for (String comparison : expression.split(" AND ", -1)) {
      Matcher bound = BOUND.matcher(comparison);
      Column column = bound.matches() ? columns.get(bound.group("column")) : null;
      if (column == null) {
        return false;
      }
      try {
        columns.put(
            column.name(),
            applyBound(column, bound.group("operator"), new BigDecimal(bound.group("number"))));
      } catch (ArithmeticException | NumberFormatException | TwofoldException _) {
        return false;
      }
    }
    storedColumns.putAll(columns);
    return true;
  }

  private static Column applyBound(Column column, String operator, BigDecimal number) {
    boolean isLower = operator.startsWith(">");
    int step = operator.endsWith("=") ? 0 : isLower ? 1 : -1;
    if (column.traits().isReal()
        && (step != 0 || new BigDecimal(number.floatValue()).compareTo(number) != 0)) {
      throw new ArithmeticException("rounding to real could cross the bound " + number);
    }
    Value limit =
        switch (column.type()) {
          case INT64 -> Value.of(Math.addExact(number.longValueExact(), step));
          case DECIMAL ->
              Value.of(
                  number
                      .setScale(column.scale(), RoundingMode.UNNECESSARY)
                      .add(BigDecimal.valueOf(step, column.scale())));
          case FLOAT64 ->
              Value.of(
                  step == 0
                      ? number.doubleValue()
                      : Math.nextAfter(number.doubleValue(), step * Double.MAX_VALUE));
          default -> throw new ArithmeticException("column " + column.name() + " is not a number");
        };
    Column bounded = isLower ? column.withMin(limit) : column.withMax(limit);
    return column.isWithinBounds(limit) ? bounded : column;
  }
}
