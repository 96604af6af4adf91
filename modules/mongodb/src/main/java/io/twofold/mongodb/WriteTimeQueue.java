package io.twofold.mongodb;

import com.mongodb.MongoException;
import io.twofold.mongodb.Registration.ManagedCollection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;

/**
 * Runs {@link ForeignWriteTimes} beside the change stream, for which all reads wait, since another
 * program's transaction can block it for a minute. Thread-safe.
 */
final class WriteTimeQueue {
  /** Past this, the change stream waits. */
  private static final int MAX_ID_COUNT = 100_000;

  private static final long DRAIN_TIMEOUT_MS = 100;

  private record Task(ManagedCollection collection, List<BsonValue> ids, BsonTimestamp time) {}

  private final MongoConnection connection;
  private final Executor executor;
  private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
  private CompletableFuture<?> worker = CompletableFuture.allOf();

  WriteTimeQueue(MongoConnection connection, Executor executor) {
    this.connection = connection;
    this.executor = executor;
  }

  void addWrites(ManagedCollection collection, List<BsonValue> ids, BsonTimestamp time) {
    if (ids.isEmpty()) {
      return;
    }
    while (tasks.stream().mapToInt(task -> task.ids.size()).sum() > MAX_ID_COUNT) {
      try {
        resumeWorker().join();
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
    }
    tasks.add(new Task(collection, ids, time));
  }

  /** Also starts or repeats the waiting tasks. */
  boolean pollIsEmpty() {
    if (tasks.isEmpty()) {
      return true;
    }
    var _ = resumeWorker();
    return false;
  }

  /** Returns those of {@code collectionIds} that have no task, after a short wait for that. */
  Set<Integer> selectFinished(Set<Integer> collectionIds) {
    if (tasks.stream().anyMatch(task -> collectionIds.contains(task.collection.id()))) {
      resumeWorker()
          .handle((_, _) -> true)
          .completeOnTimeout(false, DRAIN_TIMEOUT_MS, TimeUnit.MILLISECONDS)
          .join();
    }
    return collectionIds.stream()
        .filter(id -> tasks.stream().noneMatch(task -> task.collection.id() == id))
        .collect(Collectors.toSet());
  }

  private synchronized CompletableFuture<?> resumeWorker() {
    if (worker.isDone()) {
      worker = CompletableFuture.runAsync(this::runTasks, executor);
    }
    return worker;
  }

  /** A task that fails stays, with the later ones of its collection, until the next run. */
  private void runTasks() {
    SequencedMap<Integer, MongoException> failuresById = new LinkedHashMap<>();
    for (Iterator<Task> iterator = tasks.iterator(); iterator.hasNext(); ) {
      Task task = iterator.next();
      if (failuresById.containsKey(task.collection.id())) {
        continue;
      }
      try {
        new ForeignWriteTimes(connection)
            .raiseWriteTimes(task.collection.name(), task.ids, task.time);
        iterator.remove();
      } catch (MongoException e) {
        failuresById.put(task.collection.id(), e);
      }
    }
    if (!failuresById.isEmpty()) {
      throw failuresById.firstEntry().getValue();
    }
  }
}
