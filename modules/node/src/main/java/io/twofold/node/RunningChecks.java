package io.twofold.node;

import io.twofold.model.Catalog;
import io.twofold.model.ConstraintRepairs;
import io.twofold.model.StoreName;
import io.twofold.model.TableIndexes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The checks of pending constraints that run on one node. A resent addition joins the running
 * check, since each further scan would slow all of them down. Thread-safe.
 */
final class RunningChecks {
  private static final int MAX_INTERRUPTED_COUNT = 4;

  /** A scan of an index, which continues where it failed if it is run again. */
  interface Check {
    CompletableFuture<Optional<String>> findViolation();
  }

  /** The latest failed checks, by their key and the catalog version that they use. */
  private final SequencedMap<List<?>, Check> interruptedChecks = new LinkedHashMap<>();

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

  /** Like {@link #joinOrStart}, but continues a failed check under the same catalog. */
  CompletableFuture<Optional<String>> joinOrResume(
      Key key, long catalogVersion, Supplier<Check> factory) {
    List<?> resumeKey = List.of(key, catalogVersion);
    return joinOrStart(
        key,
        () -> {
          Check check = Objects.requireNonNullElseGet(takeInterrupted(resumeKey), factory);
          return check
              .findViolation()
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      addInterrupted(resumeKey, check);
                    }
                  });
        });
  }

  private synchronized @Nullable Check takeInterrupted(List<?> resumeKey) {
    return interruptedChecks.remove(resumeKey);
  }

  private synchronized void addInterrupted(List<?> resumeKey, Check check) {
    interruptedChecks.put(resumeKey, check);
    if (interruptedChecks.size() > MAX_INTERRUPTED_COUNT) {
      interruptedChecks.pollFirstEntry();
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
