package io.twofold.transaction;

import io.twofold.model.Catalog;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import java.util.List;

/** Translates between one store's public operations and its commands. Thread-safe. */
public interface OperationBinder<T extends Operation> {
  /** Validates and encodes an operation, or throws an INVALID {@link TwofoldException}. */
  BoundOperation bind(T operation, Catalog catalog);

  /** Returns a valid write with each value in its column's type, as a read would return it. */
  default T normalizeWrite(T write, Catalog catalog) {
    return write;
  }

  /**
   * Decodes an operation's result from the results of its shards, in the order that bind gave.
   *
   * @throws StaleCatalogException if they are those of an earlier send that had a newer catalog
   */
  Result decodeResult(T operation, Catalog catalog, List<byte[]> shardResults);

  /** Returns how many bytes a decoded {@code result} may have beyond what its shards sent. */
  default long estimateOverheadBytes(T operation, Catalog catalog, Result result) {
    return 0;
  }
}
