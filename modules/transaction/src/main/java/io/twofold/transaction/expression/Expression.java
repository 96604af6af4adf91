package io.twofold.transaction.expression;

import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A parsed expression, which depends on no schema. Immutable.
 *
 * @param variables the distinct variable names, in the order of their first use
 */
record Expression(String source, Node root, List<String> variables) {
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

  static String describeSource(String source) {
    return "expression " + Value.of(source).describe();
  }
}
