package io.twofold.node;
import io.twofold.model.ConstraintRepairs;
import io.twofold.model.StoreName;
import io.twofold.model.Catalog;
import java.util.List;

import io.twofold.model.TableIndexes;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The checks of pending constraints that run on one node. A resent addition joins the running
 * check, since each further scan would slow all of them down. Thread-safe.
 */
final class RunningChecks {
  private final Map<Key, CompletableFuture<Optional<String>>> resultsByKey =
      new ConcurrentHashMap<>();

  record Key(boolean isTable, int storeId, TableIndexes.Index index, List<Long> parentRows) {
    static Key of(Catalog catalog, StoreName store, TableIndexes.Index index) {
      return new Key(
          store.isTable(),
          store.getId(catalog),
          index,
          ConstraintRepairs.identifyParentRows(catalog, index));
    }
  }

  /** Returns the result of the running check of {@code key}, or else starts {@code check}. */
  CompletableFuture<Optional<String>> joinOrStart(
      Key key, Supplier<CompletableFuture<Optional<String>>> check) {
    CompletableFuture<Optional<String>> result = new CompletableFuture<>();
    CompletableFuture<Optional<String>> running = resultsByKey.putIfAbsent(key, result);
    if (running != null) {
      return running;
    }
    var _ =
        CompletableFuture.allOf()
            .thenCompose(_ -> check.get())
            .whenComplete(
                (violation, failure) -> {
                  resultsByKey.remove(key);
                  if (failure == null) {
                    result.complete(violation);
                  } else {
                    result.completeExceptionally(failure);
                  }
                });
    return result;
  }
}
