package io.twofold.transaction.expression;

import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * An expression as a command carries it: its source, and for each variable either a constant or a
 * slot of the participant's {@link Scope}. The encoding is fingerprinted (R15) and must not change.
 */
public final class BoundExpression {
  private static final ColumnType[] TYPES = ColumnType.values();

  /** What a variable stands for. */
  public sealed interface Binding {}

  public record Constant(Value value) implements Binding {}

  public record Slot(int number) implements Binding {}

  final Expression expression;
  final List<Binding> bindings;

  private BoundExpression(Expression expression, List<Binding> bindings) {
    this.expression = expression;
    this.bindings = bindings;
  }

  /**
   * Parses and encodes an expression, or throws an INVALID {@link TwofoldException}. A parameter
   * hides a stored name, so that adding a column changes the meaning of no request.
   *
   * @param resolver binds each variable that is not in {@code parameters}, or throws
   */
  public static void encodeSource(
      String source,
      Map<String, Value> parameters,
      Function<String, Binding> resolver,
      ByteWriter writer) {
    List<String> variables = Expression.compileSource(source).variables();
    writer.writeString(source).writeVarint(variables.size());
    for (String name : variables) {
      Value parameter = parameters.get(name);
      switch (parameter == null ? resolver.apply(name) : new Constant(parameter)) {
        case Slot(int number) -> writer.writeBoolean(true).writeVarint(number);
        case Constant(Value value) -> encodeConstant(value, writer.writeBoolean(false));
      }
    }
  }

  private static void requireInRange(String name, Value parameter) {
    try {
      Arithmetic.requireInRange(parameter);
    } catch (EvaluationException _) {
      throw TwofoldException.invalid(
          ErrorCode.TYPE_MISMATCH,
          "parameter %s is %s, expected a finite number with at most %d significant digits, %d after the point and %d before it"
              .formatted(
                  name,
                  parameter.describe(),
                  Decimals.MAX_PRECISION,
                  Decimals.MAX_SCALE,
                  Decimals.MAX_SCALE + Decimals.MAX_PRECISION));
    }
  }

  /**
   * Returns the variables that {@code source} orders or adds without a conversion, for which a
   * string behaves differently from the value that it stands for.
   */
  public static Set<String> listOrderedVariables(String source) {
    return Expression.compileSource(source).listOrderedVariables();
  }

  /**
   * Throws an INVALID {@link TwofoldException} if {@code source} uses a parameter that is out of
   * range, or has a subtraction that spells a name. Release 0.6.0 accepted both.
   */
  public static void validateSource(
      String source, Map<String, Value> parameters, Predicate<String> isColumn) {
    Expression expression = Expression.compileSource(source);
    for (String name : expression.variables()) {
      requireInRange(name, parameters.getOrDefault(name, Value.NULL));
    }
    for (String name : expression.hyphenatedNames()) {
      if (parameters.containsKey(name) || isColumn.test(name)) {
        throw TwofoldException.invalid(
            ErrorCode.MALFORMED,
            "%1$s is ambiguous in %2$s; write `%1$s` for that name, or put spaces around a minus"
                .formatted(name, Expression.describeSource(source)));
      }
    }
  }

  public static boolean hasQuotedName(String source) {
    return Expression.compileSource(source).hasQuotedName();
  }

  public static BoundExpression decode(ByteReader reader) {
    return new BoundExpression(
        Expression.compileSource(reader.readString()),
        reader.<Binding>readList(
            input ->
                input.readBoolean()
                    ? new Slot(input.readVarintAsInt())
                    : new Constant(decodeConstant(input))));
  }

  /** Names the expression in an error message. */
  public String describeSource() {
    return Expression.describeSource(expression.source());
  }

  private static void encodeConstant(Value value, ByteWriter writer) {
    writer.writeOptional(Operands.findType(value), (type, output) -> output.writeEnum(type));
    switch (value) {
      case Value.Null _ -> {}
      case Value.Int64(long number) -> writer.writeSignedVarint(number);
      case Value.Float64(double number) -> writer.writeLong(Double.doubleToLongBits(number));
      case Value.Text(String text) -> writer.writeString(text);
      case Value.Bool(boolean flag) -> writer.writeBoolean(flag);
      case Value.Bytes(byte[] bytes) -> writer.writeBytes(bytes);
      case Value.Timestamp(Instant time) ->
          writer.writeSignedVarint(time.getEpochSecond()).writeVarint(time.getNano());
      case Value.Decimal(BigDecimal number) ->
          writer.writeBytes(number.unscaledValue().toByteArray()).writeInt(number.scale());
      case Value.Date(LocalDate date) -> writer.writeSignedVarint(date.toEpochDay());
      case Value.Uuid(UUID uuid) ->
          writer.writeLong(uuid.getMostSignificantBits()).writeLong(uuid.getLeastSignificantBits());
    }
  }

  private static Value decodeConstant(ByteReader reader) {
    if (!reader.readBoolean()) {
      return Value.NULL;
    }
    return switch (reader.readEnum(TYPES)) {
      case INT64 -> Value.of(reader.readSignedVarint());
      case FLOAT64 -> Value.of(Double.longBitsToDouble(reader.readLong()));
      case STRING -> Value.of(reader.readString());
      case BOOL -> Value.of(reader.readBoolean());
      case BYTES -> Value.of(reader.readBytes());
      case TIMESTAMP ->
          Value.of(Instant.ofEpochSecond(reader.readSignedVarint(), reader.readVarint()));
      case DECIMAL ->
          Value.of(new BigDecimal(new BigInteger(reader.readBytes()), reader.readInt()));
      case DATE -> Value.of(LocalDate.ofEpochDay(reader.readSignedVarint()));
      case UUID -> Value.of(new UUID(reader.readLong(), reader.readLong()));
    };
  }
}
