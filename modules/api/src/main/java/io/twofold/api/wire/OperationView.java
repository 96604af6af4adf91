package io.twofold.api.wire;

import io.twofold.model.Catalog;
import io.twofold.model.Operation;

/** A reusable view of an {@code Operation}, which is valid until its source reads another. */
public sealed interface OperationView permits RowOperationView, DocumentOperationView {
  boolean isWrite();

  /** Returns the id of the table or collection, or throws like {@link Catalog#getTable}. */
  int getStoreId(Catalog catalog);

  Operation toOperation();
}
