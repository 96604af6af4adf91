package io.twofold.transaction.expression;

import io.twofold.model.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stored data that an expression reads. */
public interface Scope {
  /**
   * Returns a {@link Value} or a {@link Structure}, or null if nothing exists at {@code path}.
   *
   * @param slot the number to which the variable was bound
   * @param path the member names and array indexes that follow the variable
   */
  @Nullable Object readOperand(int slot, List<String> path) throws EvaluationException;
}
