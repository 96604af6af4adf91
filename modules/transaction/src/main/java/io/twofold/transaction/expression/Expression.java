package io.twofold.transaction.expression;

import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A parsed expression, which depends on no schema. Immutable.
 *
 * @param variables the distinct variable names, in the order of their first use
 * @param hyphenatedNames the unspaced subtractions whose text could also be one name
 */
record Expression(
    String source,
    Node root,
    List<String> variables,
    List<String> hyphenatedNames,
    boolean hasQuotedName) {
  /** Direct-mapped by the source's hash. A miss only costs a parse. */
  private static final AtomicReferenceArray<@Nullable Expression> CACHE =
      new AtomicReferenceArray<>(256);

  /** Returns the expression of {@code source}, or throws an INVALID {@link TwofoldException}. */
  static Expression compileSource(String source) {
    int slot = Math.floorMod(source.hashCode(), CACHE.length());
    Expression expression = CACHE.get(slot);
    if (expression == null || !expression.source.equals(source)) {
      expression = Parser.parseSource(source);
      CACHE.set(slot, expression);
    }
    return expression;
  }

  Set<String> listOrderedVariables() {
    Set<String> names = new LinkedHashSet<>();
    collectOrderedVariables(root, false, names);
    return names;
  }

  private void collectOrderedVariables(Node node, boolean isOrdered, Set<String> names) {
    BiConsumer<List<Node>, Boolean> collector =
        (children, areOrdered) ->
            children.forEach(child -> collectOrderedVariables(child, areOrdered, names));
    switch (node) {
      case Node.Literal _, Node.Presence _ -> {}
      case Node.Reference reference -> {
        if (isOrdered) {
          names.add(variables.get(reference.variableIndex()));
        }
      }
      case Node.Conditional(Node condition, Node whenTrue, Node whenFalse) -> {
        collector.accept(List.of(condition), false);
        collector.accept(List.of(whenTrue, whenFalse), isOrdered);
      }
      case Node.Logical(boolean _, Node left, Node right) ->
          collector.accept(List.of(left, right), false);
      case Node.Membership(Node element, List<Node> candidates) -> {
        collector.accept(List.of(element), false);
        collector.accept(candidates, false);
      }
      case Node.Call(Operator operator, List<Node> arguments) ->
          collector.accept(arguments, operator.ordersOrAdds());
    }
  }

  static String describeSource(String source) {
    return "expression " + Value.of(source).describe();
  }
}
