package io.twofold.node.imports;

import io.twofold.model.Catalog;
import io.twofold.model.SchemaChange;
import io.twofold.model.TransactionService;
import java.util.concurrent.CompletableFuture;

/** Finishes the addition of an index that {@code catalog} records. */
public interface IndexSettler {
  /** Completes once the index serves, or fails with CHANGE_UNDONE. Reads through {@code reads}. */
  CompletableFuture<Catalog> settleIndex(
      Catalog catalog, SchemaChange addition, TransactionService reads);
}
