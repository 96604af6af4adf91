package io.twofold.transaction.expression;

import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Value;
import io.twofold.transaction.textheld.TextHeldType;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the expressions of one operation. Each node runs at most once, in time linear in the
 * size of its operands, so a limit on the total size of all operands bounds time and memory.
 */
public final class Evaluator {
  /** What a number or any other operand of a fixed size counts. */
  private static final int MIN_OPERAND_BYTES = 64;

  /** Decimal arithmetic takes about as long as copying this much. */
  private static final int DECIMAL_OPERAND_BYTES = 1_024;

  /** Covers parsing. It counts on a cache hit too, which keeps evaluation deterministic. */
  private static final int SOURCE_CHAR_BYTES = 32;

  private final Scope scope;
  private final long maxExaminedBytes;
  private long examinedBytes;

  /** The branch from which each conditional last took a text. Most evaluations have none. */
  private @Nullable IdentityHashMap<Node, Node> textBranchesByConditional;

  public Evaluator(Scope scope, long maxExaminedBytes) {
    this.scope = scope;
    this.maxExaminedBytes = maxExaminedBytes;
  }

  public long getExaminedBytes() {
    return examinedBytes;
  }

  /** Returns a {@link Value}, or a {@link Structure} of the scope. */
  public Object evaluateExpression(BoundExpression bound) throws EvaluationException {
    examinedBytes += (long) SOURCE_CHAR_BYTES * bound.expression.source().length();
    try {
      return evaluateNode(bound.expression.root(), bound);
    } catch (EvaluationException e) {
      throw new EvaluationException(e.getCode(), e.getMessage() + " in " + bound.describeSource());
    }
  }

  /**
   * Passes the path of each stored operand that can be a part of the result to {@code consumer}.
   * That excludes conditions and selectors, and includes both branches of a selection.
   */
  public void visitResultReferences(BoundExpression bound, Consumer<List<Value>> consumer)
      throws EvaluationException {
    visitResultReferences(bound.expression.root(), bound, consumer);
  }

  private void visitResultReferences(
      Node node, BoundExpression bound, Consumer<List<Value>> consumer) throws EvaluationException {
    List<Node> parts =
        switch (node) {
          case Node.Conditional(Node _, Node whenTrue, Node whenFalse) ->
              List.of(whenTrue, whenFalse);
          case Node.Call(Operator operator, List<Node> arguments) ->
              operator.selectResultArguments(arguments);
          default -> List.of();
        };
    for (Node part : parts) {
      visitResultReferences(part, bound, consumer);
    }
    if (node instanceof Node.Reference reference
        && bound.bindings.get(reference.variableIndex()) instanceof BoundExpression.Slot) {
      try {
        consumer.accept(evaluatePath(reference, bound));
      } catch (EvaluationException e) {
        // Any other error is in a skipped branch.
        if (e.getCode() == ErrorCode.TOO_LARGE) {
          throw e;
        }
      }
    }
  }

  /** Throws CHECK_FAILED if {@code condition} is present and false. */
  public void requireCondition(@Nullable BoundExpression condition) throws EvaluationException {
    if (condition != null && !Operands.requireBoolean("condition", evaluateExpression(condition))) {
      throw new EvaluationException(
          ErrorCode.CHECK_FAILED, condition.describeSource() + " is false");
    }
  }

  private Object evaluateNode(Node node, BoundExpression bound) throws EvaluationException {
    Object result =
        switch (node) {
          case Node.Literal(Value value) -> value;
          case Node.Reference reference -> readReference(reference, bound);
          case Node.Call call -> evaluateCall(call, bound);
          case Node.Conditional conditional -> evaluateConditional(conditional, bound);
          case Node.Logical logical -> Value.of(evaluateLogical(logical, bound));
          case Node.Membership membership -> Value.of(evaluateMembership(membership, bound));
          case Node.Presence(Node.Reference reference) ->
              Value.of(evaluatePresence(reference, bound));
        };
    countOperand(result);
    return result;
  }

  private Object evaluateCall(Node.Call call, BoundExpression bound) throws EvaluationException {
    Operator operator = call.operator();
    Object[] operands = evaluateNodes(call.arguments(), bound);
    if (operator != Operator.EQUAL && operator != Operator.NOT_EQUAL) {
      return operator.applyTo(operands);
    }
    TextHeldType type = findTextHeldType(call.arguments(), bound);
    return type == null
        ? operator.applyTo(operands)
        : Value.of(
            areEqual(operator, operands[0], operands[1], type) == (operator == Operator.EQUAL));
  }

  /** Returns the type of the first column that is held as text and that one of the nodes yields. */
  private @Nullable TextHeldType findTextHeldType(List<Node> nodes, BoundExpression bound) {
    for (Node node : nodes) {
      TextHeldType type =
          switch (node) {
            case Node.Reference reference
                when bound.bindings.get(reference.variableIndex())
                    instanceof BoundExpression.Slot(int number) ->
                scope.findTextHeldType(number);
            case Node.Conditional conditional when textBranchesByConditional != null -> {
              Node branch = textBranchesByConditional.get(conditional);
              yield branch == null
                  ? null
                  : findTextHeldType(listTypingBranches(conditional, branch, bound), bound);
            }
            default -> null;
          };
      if (type != null) {
        return type;
      }
    }
    return null;
  }

  /** A literal or a parameter has no type of its own, and takes that of the other branch. */
  private static List<Node> listTypingBranches(
      Node.Conditional conditional, Node selected, BoundExpression bound) {
    boolean isConstant =
        selected instanceof Node.Literal
            || (selected instanceof Node.Reference reference
                && !(bound.bindings.get(reference.variableIndex())
                    instanceof BoundExpression.Slot));
    return isConstant
        ? List.of(conditional.whenTrue(), conditional.whenFalse())
        : List.of(selected);
  }

  private boolean areEqual(
      Operator operator, Object left, Object right, @Nullable TextHeldType type)
      throws EvaluationException {
    if (type != null
        && left instanceof Value.Text(String first)
        && right instanceof Value.Text(String second)
        && !first.equals(second)) {
      examinedBytes += DECIMAL_OPERAND_BYTES;
      String firstKey = type.findKey(first);
      String secondKey = type.findKey(second);
      if (firstKey == null || secondKey == null) {
        throw new EvaluationException(
            ErrorCode.TYPE_MISMATCH,
            type.describeUnknownOperand() + "; string() compares a column's text");
      }
      return firstKey.equals(secondKey);
    }
    return Operands.areEqual(operator, left, right);
  }

  private Object[] evaluateNodes(List<Node> nodes, BoundExpression bound)
      throws EvaluationException {
    Object[] results = new Object[nodes.size()];
    for (int index = 0; index < results.length; index++) {
      results[index] = evaluateNode(nodes.get(index), bound);
    }
    return results;
  }

  private boolean evaluateBoolean(String operator, Node node, BoundExpression bound)
      throws EvaluationException {
    return Operands.requireBoolean(operator, evaluateNode(node, bound));
  }

  /**
   * The result takes the common type of both branches, so the condition does not decide its type.
   */
  private Object evaluateConditional(Node.Conditional conditional, BoundExpression bound)
      throws EvaluationException {
    boolean isTrue = evaluateBoolean("?", conditional.condition(), bound);
    Node branch = isTrue ? conditional.whenTrue() : conditional.whenFalse();
    Object result = evaluateNode(branch, bound);
    if (!Arithmetic.isNumber(result) && !(result instanceof Value.Text)) {
      return result;
    }
    ColumnType otherType =
        inferType(isTrue ? conditional.whenFalse() : conditional.whenTrue(), bound);
    if (result instanceof Value.Text(String text)) {
      if (textBranchesByConditional == null) {
        textBranchesByConditional = new IdentityHashMap<>();
      }
      textBranchesByConditional.put(conditional, branch);
      Value parsed =
          otherType != null && Operands.isWrittenAsText(otherType)
              ? otherType.parseValue(text)
              : null;
      return parsed == null ? result : parsed;
    }
    return Arithmetic.requireFinite(Arithmetic.widenNumber(result, otherType));
  }

  /** Returns the type that {@code node} would have, or null if no other type converts to it. */
  private @Nullable ColumnType inferType(Node node, BoundExpression bound)
      throws EvaluationException {
    return switch (node) {
      case Node.Literal(Value value) -> Operands.findType(value);
      case Node.Reference reference -> findReferenceType(reference, bound);
      case Node.Conditional(Node _, Node whenTrue, Node whenFalse) ->
          inferCommonType(List.of(whenTrue, whenFalse), bound);
      case Node.Call(Operator operator, List<Node> arguments) ->
          switch (operator) {
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, NEGATE, ABS, LEAST, GREATEST ->
                inferCommonType(arguments, bound);
            case TO_DECIMAL, ROUND, FLOOR, CEIL -> ColumnType.DECIMAL;
            case TO_DOUBLE -> ColumnType.FLOAT64;
            case TO_TIMESTAMP -> ColumnType.TIMESTAMP;
            default -> null;
          };
      case Node.Logical _, Node.Membership _, Node.Presence _ -> null;
    };
  }

  private @Nullable ColumnType inferCommonType(List<Node> nodes, BoundExpression bound)
      throws EvaluationException {
    ColumnType type = null;
    for (Node node : nodes) {
      type = Operands.findCommonType(type, inferType(node, bound));
    }
    return type;
  }

  /** An error in a skipped branch is hidden, so an absent member has no type. */
  private @Nullable ColumnType findReferenceType(Node.Reference reference, BoundExpression bound)
      throws EvaluationException {
    ColumnType declaredType =
        bound.bindings.get(reference.variableIndex()) instanceof BoundExpression.Slot(int number)
            ? scope.findDeclaredType(number)
            : null;
    try {
      return declaredType != null
          ? declaredType
          : Operands.findType(evaluateNode(reference, bound));
    } catch (EvaluationException e) {
      if (e.getCode() == ErrorCode.TOO_LARGE) {
        throw e;
      }
      return null;
    }
  }

  private boolean evaluatePresence(Node.Reference reference, BoundExpression bound)
      throws EvaluationException {
    List<Value> path = evaluatePath(reference, bound);
    Object operand;
    try {
      operand = findOperand(reference, path, bound);
    } catch (EvaluationException _) {
      return true; // The member is a number that is out of range.
    }
    if (operand != null) {
      countOperand(operand);
    }
    return operand != null;
  }

  /** As in CEL, an operand that decides the result hides an error of the other, on either side. */
  private boolean evaluateLogical(Node.Logical logical, BoundExpression bound)
      throws EvaluationException {
    boolean decisive = logical.isDisjunction();
    String operator = decisive ? "||" : "&&";
    try {
      if (evaluateBoolean(operator, logical.left(), bound) == decisive) {
        return decisive;
      }
    } catch (EvaluationException e) {
      if (e.getCode() == ErrorCode.TOO_LARGE
          || evaluateBoolean(operator, logical.right(), bound) != decisive) {
        throw e;
      }
      return decisive;
    }
    return evaluateBoolean(operator, logical.right(), bound);
  }

  private boolean evaluateMembership(Node.Membership membership, BoundExpression bound)
      throws EvaluationException {
    Object element = evaluateNode(membership.element(), bound);

    Object[] candidates = evaluateNodes(membership.candidates(), bound);
    for (int index = 0; index < candidates.length; index++) {
      countOperand(element);
      TextHeldType type =
          findTextHeldType(
              List.of(membership.element(), membership.candidates().get(index)), bound);
      if (areEqual(Operator.EQUAL, element, candidates[index], type)) {
        return true;
      }
    }
    return false;
  }

  private Object readReference(Node.Reference reference, BoundExpression bound)
      throws EvaluationException {
    List<Value> path = evaluatePath(reference, bound);
    Object operand = findOperand(reference, path, bound);
    if (operand == null) {
      throw new EvaluationException(
          ErrorCode.TYPE_MISMATCH,
          bound.expression.variables().get(reference.variableIndex())
              + " has no member "
              + describePath(path));
    }
    return Arithmetic.requireInRange(operand);
  }

  private static String describePath(List<Value> path) {
    StringBuilder text = new StringBuilder();
    for (Value selector : path) {
      if (selector instanceof Value.Text(String name)) {
        text.append(text.isEmpty() ? "" : ".").append(name);
      } else {
        text.append('[').append(selector.describe()).append(']');
      }
    }
    return Value.of(text.toString()).describe();
  }

  private @Nullable Object findOperand(
      Node.Reference reference, List<Value> path, BoundExpression bound)
      throws EvaluationException {
    return switch (bound.bindings.get(reference.variableIndex())) {
      case BoundExpression.Constant(Value value) -> path.isEmpty() ? value : null;
      case BoundExpression.Slot(int number) -> scope.readOperand(number, path);
    };
  }

  private List<Value> evaluatePath(Node.Reference reference, BoundExpression bound)
      throws EvaluationException {
    if (reference.selectors().isEmpty()) {
      return List.of();
    }
    List<Value> path = new ArrayList<>();
    for (Object selector : evaluateNodes(reference.selectors(), bound)) {
      path.add(
          switch (selector) {
            case Value.Text name -> name;
            case Value.Int64 index -> index;
            default -> throw EvaluationException.ofOperandTypes("[]", selector);
          });
    }
    return path;
  }

  private void countOperand(Object operand) throws EvaluationException {
    int byteCount =
        switch (operand) {
          case Value.Text(String text) -> text.length();
          case Value.Bytes(byte[] bytes) -> bytes.length;
          case Value.Decimal _ -> DECIMAL_OPERAND_BYTES;
          case Structure structure -> structure.getByteCount();
          default -> 0;
        };
    examinedBytes += Math.max(MIN_OPERAND_BYTES, byteCount);
    if (examinedBytes > maxExaminedBytes) {
      throw new EvaluationException(
          ErrorCode.TOO_LARGE, "the operands exceed " + maxExaminedBytes + " bytes");
    }
  }
}
