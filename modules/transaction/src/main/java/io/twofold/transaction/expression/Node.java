package io.twofold.transaction.expression;

import io.twofold.model.Value;
import java.util.List;

/** A node of an expression's syntax tree. Immutable. */
sealed interface Node {
  record Literal(Value value) implements Node {}

  /** A variable, and the member names and array indexes that follow it. */
  record Reference(int variableIndex, List<Node> selectors) implements Node {}

  record Presence(Reference reference) implements Node {}

  record Conditional(Node condition, Node whenTrue, Node whenFalse) implements Node {}

  record Logical(boolean isDisjunction, Node left, Node right) implements Node {}

  record Membership(Node element, List<Node> candidates) implements Node {}

  record Call(Operator operator, List<Node> arguments) implements Node {}
}
