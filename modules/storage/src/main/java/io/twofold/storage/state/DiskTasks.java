package io.twofold.storage.state;

import io.micrometer.core.instrument.Counter;
import io.twofold.runtime.EventLoop;
import io.twofold.storage.DamagedDataException;
import io.twofold.storage.Database;
import io.twofold.storage.DiskFullException;
import io.twofold.storage.ReopenRequiredException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one store's blocking calls on workers and returns their results to its loop. */
final class DiskTasks {
  private static final Logger LOG = LoggerFactory.getLogger(DiskTasks.class);
  private static final long RETRY_DELAY_MS = 500;

  /** Outlasts the timeout after which a failed transfer starts again. */
  private static final long FULL_TRANSFER_REPORT_MS = 30_000;

  private static final int MAX_UNCOUNTED_BYTES = 8 << 10;

  private final String storeName;
  private final EventLoop loop;
  private final StorageResources resources;
  private final Consumer<IOException> onDamaged;
  private final Executor writer;
  private final Counter diskFullCounter;
  private boolean diskFull;
  private long fullTransferTimeMs = Long.MIN_VALUE;
  private volatile boolean closed;

  /** A blocking call. */
  interface Task<T> {
    T run() throws IOException;
  }

  DiskTasks(
      String storeName,
      EventLoop loop,
      StorageResources resources,
      Consumer<IOException> onDamaged) {
    this.onDamaged = onDamaged;
    this.storeName = storeName;
    this.loop = loop;
    this.resources = resources;
    this.writer = resources.assignWriter();
    this.diskFullCounter = resources.getMeters().counter("twofold.storage.disk.full");
  }

  /** Returns whether a write is waiting for space. */
  boolean isDiskFull() {
    return diskFull;
  }

  /** Runs point reads of {@code checkpoint}, keeping it open. A failure ends the store. */
  <T> void read(
      SharedCheckpoint checkpoint,
      Task<T> task,
      ToLongFunction<T> byteCounter,
      Consumer<T> callback) {
    submitCountedRead(resources::executeRead, checkpoint, task, byteCounter, callback);
  }

  /** Like {@link #read}, but on other threads, so that a long scan delays no point read. */
  <T> void scan(
      SharedCheckpoint checkpoint,
      Task<T> task,
      ToLongFunction<T> byteCounter,
      Consumer<T> callback) {
    submitCountedRead(resources.getScanners(), checkpoint, task, byteCounter, callback);
  }

  /** Like {@link #read}, for a chunk of an outgoing snapshot. */
  <T> void readTransfer(SharedCheckpoint checkpoint, Task<T> task, Consumer<T> callback) {
    submitRead(resources.getTransferWorkers(), checkpoint, task, callback);
  }

  /** Runs a read whose result counts toward the {@link ReadBacklog} until the loop reaches it. */
  private <T> void submitCountedRead(
      Executor worker,
      SharedCheckpoint checkpoint,
      Task<T> task,
      ToLongFunction<T> byteCounter,
      Consumer<T> callback) {
    Task<T> countedTask =
        () -> {
          T result = task.run();
          long byteCount = byteCounter.applyAsLong(result);
          if (byteCount > MAX_UNCOUNTED_BYTES) {
            resources.getReadBacklog().addBytes(byteCount);
            loop.execute(() -> resources.getReadBacklog().addBytes(-byteCount));
          }
          return result;
        };
    submitRead(read -> executeWithinBacklog(worker, read), checkpoint, countedTask, callback);
  }

  private void executeWithinBacklog(Executor worker, Runnable read) {
    worker.execute(
        () -> {
          if (!resources.getReadBacklog().deferIfFull(() -> executeWithinBacklog(worker, read))) {
            read.run();
          }
        });
  }

  private <T> void submitRead(
      Executor worker, SharedCheckpoint checkpoint, Task<T> task, Consumer<T> callback) {
    checkpoint.retain();
    Consumer<T> onResult =
        result -> {
          release(checkpoint);
          callback.accept(result);
        };
    submit(worker, task, onResult, this::reportFailure);
  }

  /** Runs a task that writes, again and again while the disk is full. */
  <T> void writeWithRetry(Task<T> task, Consumer<T> callback) {
    write(
        task,
        result -> {
          setDiskFull(false);
          callback.accept(result);
        },
        () -> {
          setDiskFull(true);
          retryLater(() -> writeWithRetry(task, callback));
        });
  }

  private void setDiskFull(boolean isFull) {
    diskFull = isFull;
    resources.setAwaitingSpace(this, isFull);
  }

  /** Runs a task that writes a part of an incoming snapshot. */
  <T> void writeTransfer(Task<T> task, Consumer<T> callback, Runnable onDiskFull) {
    write(
        resources.getTransferWorkers(),
        task,
        callback,
        () -> {
          fullTransferTimeMs = loop.nowMs();
          onDiskFull.run();
        });
  }

  /** Returns whether an incoming snapshot has recently found no space. */
  boolean hasTransferLackedSpace() {
    return fullTransferTimeMs > loop.nowMs() - FULL_TRANSFER_REPORT_MS;
  }

  /** Runs {@link Database#reclaimSpace}. {@code onEnded} also runs if the disk was too full. */
  void reclaimSpace(Database database, Runnable onEnded) {
    Task<Boolean> task =
        () -> {
          database.reclaimSpace();
          return true;
        };
    write(resources.getCompactor(), task, _ -> onEnded.run(), onEnded);
  }

  /** Runs {@link Database#mergeSmallFiles}, which a later call repeats if the disk is too full. */
  void mergeSmallFiles(Database database) {
    Task<Boolean> task =
        () -> {
          database.mergeSmallFiles();
          return true;
        };
    write(resources.getCompactor(), task, _ -> {}, () -> {});
  }

  /** Runs {@link Database#compactDeletions}. The result is false if the disk was too full. */
  void compactDeletions(Database database, Consumer<Boolean> callback) {
    write(
        resources.getCompactor(),
        database::compactDeletions,
        callback,
        () -> callback.accept(false));
  }

  <T> void write(Task<T> task, Consumer<T> callback, Runnable onDiskFull) {
    write(writer, task, callback, onDiskFull);
  }

  /** Runs a task that writes. A failure other than a full disk ends the store (R19). */
  private <T> void write(Executor worker, Task<T> task, Consumer<T> callback, Runnable onDiskFull) {
    submit(
        worker,
        task,
        callback,
        failure -> {
          if (!(failure instanceof DiskFullException)) {
            reportFailure(failure);
            return;
          }
          if (!diskFull) {
            LOG.warn("{} waits for disk space: {}", storeName, failure.getMessage());
          }
          diskFullCounter.increment();
          onDiskFull.run();
        });
  }

  void retryLater(Runnable task) {
    loop.schedule(RETRY_DELAY_MS, () -> runIfOpen(task));
  }

  void release(SharedCheckpoint checkpoint) {
    checkpoint.release(writer);
  }

  /** Runs a clean-up on a worker. */
  void cleanUp(Runnable task) {
    writer.execute(task);
  }

  /** Returns the thread that runs the store's writes in order. */
  Executor getWriter() {
    return writer;
  }

  boolean isClosed() {
    return closed;
  }

  /** Drops all later results and failures. May be called from any thread. */
  void close() {
    closed = true;
    resources.setAwaitingSpace(this, false);
  }

  <T> void submit(
      Executor worker, Task<T> task, Consumer<T> onResult, Consumer<IOException> onFailure) {
    worker.execute(
        () -> {
          try {
            T result = task.run();
            loop.execute(() -> runIfOpen(() -> onResult.accept(result)));
          } catch (IOException e) {
            loop.execute(() -> runIfOpen(() -> onFailure.accept(e)));
          }
        });
  }

  void runIfOpen(Runnable task) {
    if (!closed) {
      task.run();
    }
  }

  /**
   * Reports damaged data or a required reopening to the store's owner. Any other failure stops the
   * node.
   */
  void reportFailure(IOException cause) {
    if (cause instanceof DamagedDataException || cause instanceof ReopenRequiredException) {
      close();
      onDamaged.accept(cause);
      return;
    }
    throw new UncheckedIOException(
        "storage of " + storeName + " failed: " + cause.getMessage(), cause);
  }
}
