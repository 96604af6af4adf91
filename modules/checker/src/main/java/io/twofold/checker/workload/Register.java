package io.twofold.checker.workload;

import io.twofold.model.Operation;
import io.twofold.model.Result;

/** A row or document that holds one value or is absent. */
sealed interface Register permits RowRegister, DocumentRegister {
  /** Returns the key by which the checker knows this register. */
  String key();

  Operation createGet(boolean forUpdate);

  /** Returns the value in the result of {@link #createGet}, or {@link Access#ABSENT}. */
  long decodeValue(Result result);

  Operation createCheck(long expectedValue);

  Operation createInsert(long value);

  Operation createPut(long value);

  /** Creates a partial write, for a register that is known to exist. */
  Operation createUpdate(long value);

  Operation createDelete();

  /** Like {@link #createUpdate}, by an expression that reads the stored value. */
  Operation createComputedUpdate(long value);
}
