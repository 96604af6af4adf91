package io.twofold.transaction;

import io.twofold.api.wire.OperationView;
import io.twofold.model.Catalog;
import io.twofold.model.Result;
import io.twofold.model.TwofoldException;
import java.util.List;

/** Translates between one store's public operations and its commands. Thread-safe. */
public interface OperationBinder<T extends OperationView> {
  /**
   * Validates an operation and encodes it into the empty {@code bound}, or throws an INVALID {@link
   * TwofoldException}.
   */
  void bind(T operation, Catalog catalog, BoundOperation bound);

  /** Binds an operation with an {@code argument} for its kind of store. */
  default void bind(T operation, InternalArgument argument, Catalog catalog, BoundOperation bound) {
    throw new IllegalArgumentException("the operation does not take " + argument);
  }

  /**
   * Decodes an operation's result from the results of its shards, in the order that bind gave.
   *
   * @throws StaleCatalogException if a shard, or an earlier send, had a newer catalog
   */
  Result decodeResult(T operation, Catalog catalog, List<byte[]> shardResults);

  /** Returns how many bytes a decoded {@code result} may have beyond what its shards sent. */
  default long estimateOverheadBytes(T operation, Catalog catalog, Result result) {
    return 0;
  }

  /** Returns how many more bytes the values of {@code result} may take in a reply's encoding. */
  default long estimateExpansionBytes(T operation, Catalog catalog, Result result) {
    return 0;
  }
}
