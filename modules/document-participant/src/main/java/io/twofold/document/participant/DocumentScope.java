package io.twofold.document.participant;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.twofold.document.json.JsonScanner;
import io.twofold.document.json.JsonTree;
import io.twofold.document.json.StringDecoder;
import io.twofold.document.json.ValueMapping;
import io.twofold.document.json.WrappedScalar;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Value;
import io.twofold.transaction.expression.EvaluationException;
import io.twofold.transaction.expression.Operands;
import io.twofold.transaction.expression.Scope;
import io.twofold.transaction.expression.Structure;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A document as the variable {@code document} of expressions, which is null if it is absent. */
final class DocumentScope implements Scope {
  static final String VARIABLE_NAME = "document";

  private final JsonTree body;
  private final ValueMapping mapping;

  private final WrappedOperands wrappers;

  private record JsonStructure(byte[] text, ValueMapping mapping) implements Structure {
    @Override
    public boolean isArray() {
      return text[0] == '[';
    }

    @Override
    public int countChildren() {
      return JsonScanner.countChildren(text);
    }

    @Override
    public int getByteCount() {
      return text.length;
    }

    @Override
    public boolean hasSameContent(Structure other) {
      return mapping.areEqual(text, ((JsonStructure) other).text);
    }
  }

  DocumentScope(byte @Nullable [] text, ValueMapping mapping) {
    this.body = new JsonTree(text);
    this.mapping = mapping;
    this.wrappers = new WrappedOperands(mapping);
  }

  @Override
  public @Nullable Object readOperand(int slot, List<Value> path) throws EvaluationException {
    String pointer = findPointer(path);
    byte[] text = pointer == null ? null : body.read(pointer);
    if (text == null) {
      return path.isEmpty() ? Value.NULL : null;
    }
    return switch (text[0]) {
      case '{' -> readObject(text);
      case '[' -> new JsonStructure(text, mapping);
      case '"' -> Value.of(StringDecoder.decodeString(text, 0));
      case 't', 'f' -> Value.of(text[0] == 't');
      case 'n' -> Value.NULL;
      default -> parseNumber(new String(text, UTF_8));
    };
  }

  /** Returns null if {@code path} applies a name to an array, or an index to anything else. */
  private @Nullable String findPointer(List<Value> path) {
    String pointer = "";
    for (Value selector : path) {
      if (body.isArray(pointer) != (selector instanceof Value.Int64)) {
        return null;
      }
      pointer +=
          selector instanceof Value.Text(String name)
              ? "/" + name.replace("~", "~0").replace("/", "~1")
              : "/" + ((Value.Int64) selector).value();
    }
    return pointer;
  }

  /** Lets the stored type of the value at {@code path} decide that of the result. */
  void addResultOperand(List<Value> path) {
    Stream.ofNullable(findPointer(path))
        .flatMap(this::streamSmallValue)
        .forEach(wrappers::addResultOperand);
  }

  /** Follows {@link #addResultOperand}, with the JSON Pointer at which the result is stored. */
  void setResultPointer(String pointer) {
    streamSmallValue(pointer).forEach(wrappers::addReplacedValue);
  }

  /** Is empty if the value is absent, or too large for a number or a date. */
  private Stream<byte[]> streamSmallValue(String pointer) {
    return body.measure(pointer) <= WrappedScalar.MAX_NUMBER_OR_DATE_BYTES
        ? Stream.ofNullable(body.read(pointer))
        : Stream.empty();
  }

  /** A number or date in a wrapper of Extended JSON is a scalar, as it is in an index. */
  private Object readObject(byte[] text) {
    Value scalar = wrappers.readWrapper(text);
    return scalar != null ? scalar : new JsonStructure(text, mapping);
  }

  /** Returns the compact JSON text of an expression's result. */
  byte[] encodeOperand(Object operand) throws EvaluationException {
    if (operand instanceof JsonStructure structure) {
      return structure.text;
    }
    byte[] wrapper = wrappers.encodeResult((Value) operand);
    if (wrapper != null) {
      return wrapper;
    }
    String json =
        switch ((Value) operand) {
          case Value.Null _ -> "null";
          case Value.Bool(boolean flag) -> Boolean.toString(flag);
          case Value.Int64(long number) -> Long.toString(number);
          case Value.Float64(double number) -> Double.toString(number);
          case Value.Decimal decimal -> wrappers.formatPlainDecimal(decimal);
          case Value.Text(String text) -> quoteText(text);
          case Value.Bytes(byte[] bytes) -> quoteText(Base64.getEncoder().encodeToString(bytes));
          case Value.Timestamp(Instant time) -> quoteText(time.toString());
          case Value.Date(LocalDate date) -> quoteText(date.toString());
          case Value.Uuid(UUID uuid) -> quoteText(uuid.toString());
        };
    return json.getBytes(UTF_8);
  }

  private static String quoteText(String text) throws EvaluationException {
    if (!Limits.isWellFormed(text)) {
      throw new EvaluationException(
          ErrorCode.TYPE_MISMATCH, "the result has an unpaired surrogate");
    }
    return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
  }

  private static Value parseNumber(String text) throws EvaluationException {
    Value number = Operands.parseNumber(text);
    if (number == null) {
      throw new EvaluationException(ErrorCode.BOUND_VIOLATED, "a stored number is out of range");
    }
    return number;
  }
}
