package io.twofold.api.wire;

import io.twofold.model.Catalog;
import io.twofold.model.Operation;
import io.twofold.model.StoreName;

/** A reusable view of an {@code Operation}, which is valid until its source reads another. */
public sealed interface OperationView permits RowOperationView, DocumentOperationView {
  boolean isWrite();

  boolean isScan();

  /** Returns whether it has an expression, a condition, or an option of {@code row.add}. */
  boolean hasRules();

  ExpressionFields expressions();

  /** Returns whether only its participant knows what it writes, and so reports that (R101). */
  boolean isComputed();

  /** Returns the id of the table or collection, or throws like {@link Catalog#getTable}. */
  int getStoreId(Catalog catalog);

  StoreName getStoreName();

  Operation toOperation();

  /** Returns the operation without its rules, as the feed has it. It must not be computed. */
  Operation toPlainOperation();
}
