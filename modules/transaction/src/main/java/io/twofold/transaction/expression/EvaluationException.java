package io.twofold.transaction.expression;

import io.twofold.model.ErrorCode;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An expression has no value for the stored data, which aborts its transaction. */
public final class EvaluationException extends Exception {
  private final ErrorCode code;

  /** Creates an exception without a stack trace, because it is an ordinary result. */
  public EvaluationException(ErrorCode code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  static EvaluationException ofOperandTypes(String operator, Object... operands) {
    String types =
        Stream.of(operands).map(Operands::describeType).collect(Collectors.joining(" and "));
    return new EvaluationException(
        ErrorCode.TYPE_MISMATCH, "'" + operator + "' does not apply to " + types);
  }

  static EvaluationException ofOverflow(String type) {
    return new EvaluationException(ErrorCode.BOUND_VIOLATED, type + " overflow");
  }

  public ErrorCode getCode() {
    return code;
  }
}
