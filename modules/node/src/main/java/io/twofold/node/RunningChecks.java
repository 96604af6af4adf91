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
import java.util.function.Consumer;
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

    /** Starts at {@code start}, if not null, and tells {@code listener} each later position. */
    void trackPosition(
        CheckProgress.@Nullable Position start, Consumer<CheckProgress.Position> listener);
  }

  /** The latest failed checks, by their key and the catalog version that they use. */
  private final SequencedMap<List<?>, Check> interruptedChecks = new LinkedHashMap<>();

  private final Map<Key, CompletableFuture<Optional<String>>> resultsByKey =
      new ConcurrentHashMap<>();

  private final Map<List<Integer>, CompletableFuture<Catalog>> additionsByIndex =
      new ConcurrentHashMap<>();

  private final CheckProgress progress;

  RunningChecks(CheckProgress progress) {
    this.progress = progress;
  }

  record Key(boolean isTable, int storeId, TableIndexes.Index index, List<Long> parentRows) {
    static Key of(Catalog catalog, StoreName store, TableIndexes.Index index) {
      return new Key(
          store.isTable(),
          store.getId(catalog),
          index,
          ConstraintRepairs.identifyParentRows(catalog, index));
    }
  }

  /** Joins the running check of {@code key}, or else continues where the latest has ended. */
  CompletableFuture<Optional<String>> joinOrResume(
      Key key, long catalogVersion, Supplier<Check> factory) {
    List<?> resumeKey = List.of(key, catalogVersion);
    return joinOrStart(
        resultsByKey,
        key,
        () -> {
          Check check =
              Objects.requireNonNullElseGet(
                  takeInterrupted(resumeKey), () -> startAtPosition(key, factory.get()));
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

  private Check startAtPosition(Key key, Check check) {
    check.trackPosition(
        progress.findPosition(key), position -> progress.publishPosition(key, position));
    return check;
  }

  /** Lets all requests for one index share the polls of {@code addition}, which outlast them. */
  CompletableFuture<Catalog> joinAddition(
      int storeId, int indexId, Supplier<CompletableFuture<Catalog>> addition) {
    return joinOrStart(additionsByIndex, List.of(storeId, indexId), addition);
  }

  /** Returns the result of the running task of {@code key}, or else starts {@code task}. */
  private static <K, T> CompletableFuture<T> joinOrStart(
      Map<K, CompletableFuture<T>> results, K key, Supplier<CompletableFuture<T>> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    CompletableFuture<T> running = results.putIfAbsent(key, result);
    if (running != null) {
      return running;
    }
    var _ =
        CompletableFuture.allOf()
            .thenCompose(_ -> task.get())
            .whenComplete(
                (value, failure) -> {
                  results.remove(key);
                  if (failure == null) {
                    result.complete(value);
                  } else {
                    result.completeExceptionally(failure);
                  }
                });
    return result;
  }
}
