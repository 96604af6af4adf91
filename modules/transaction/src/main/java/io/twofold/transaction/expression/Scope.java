package io.twofold.transaction.expression;

import io.twofold.model.ColumnType;
import io.twofold.model.Value;
import io.twofold.transaction.textheld.TextHeldType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stored data that an expression reads. */
public interface Scope {
  /**
   * Returns a {@link Value} or a {@link Structure}, or null if nothing exists at {@code path}.
   *
   * @param slot the number to which the variable was bound
   * @param path the member names (strings) and array indexes (int64s) that follow the variable
   * @throws EvaluationException if a number that is out of range exists at {@code path}
   */
  @Nullable Object readOperand(int slot, List<Value> path) throws EvaluationException;

  /** Returns the type that a variable has even while it is null, if it has one. */
  default @Nullable ColumnType findDeclaredType(int slot) {
    return null;
  }

  /** Returns the type by which a variable's strings are compared, or null if they are plain. */
  default @Nullable TextHeldType findTextHeldType(int slot) {
    return null;
  }
}
