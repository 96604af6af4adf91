package io.twofold.replication;

import io.micrometer.core.instrument.Counter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.NodeRuntime;
import io.twofold.storage.DamagedDataException;
import io.twofold.storage.Database;
import io.twofold.storage.DiskFullException;
import io.twofold.storage.StorageEngine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Opens, quarantines and deletes the databases of one loop's replicas, in call order on a thread of
 * its own. Callbacks run on the loop. A failure other than damaged data or a full disk stops the
 * node.
 */
final class DatabaseWorker {
  private interface Task {
    void run() throws IOException;
  }

  private final StorageEngine engine;
  private final EventLoop loop;
  private final Executor worker;
  private final Counter quarantineCounter;

  /** Owned by the worker. */
  private final Map<String, Database> openDatabases = new HashMap<>();

  DatabaseWorker(NodeRuntime runtime, StorageEngine engine, EventLoop loop) {
    this.engine = engine;
    this.loop = loop;
    this.worker = runtime.createWorker("databases", 1);
    this.quarantineCounter = runtime.meters().counter("twofold.replicas.quarantined");
  }

  void open(
      String name,
      Consumer<Database> onOpened,
      Consumer<DamagedDataException> onDamaged,
      Consumer<DiskFullException> onDiskFull) {
    submit(
        "open",
        name,
        () -> {
          try {
            Database database = engine.openDatabase(name);
            openDatabases.put(name, database);
            loop.execute(() -> onOpened.accept(database));
          } catch (DamagedDataException e) {
            loop.execute(() -> onDamaged.accept(e));
          } catch (DiskFullException e) {
            loop.execute(() -> onDiskFull.accept(e));
          }
        });
  }

  void close(String name) {
    submit("close", name, () -> closeDatabase(name));
  }

  void quarantine(String name) {
    quarantineCounter.increment();
    submit(
        "quarantine",
        name,
        () -> {
          closeDatabase(name);
          engine.quarantineDatabase(name);
        });
  }

  void deleteQuarantined(String name) {
    submit("delete", name, () -> engine.deleteQuarantinedDatabase(name));
  }

  void deleteUnlistedFiles(String name) {
    submit("delete", name, () -> engine.deleteUnlistedFiles(name));
  }

  void delete(String name, Runnable onDeleted) {
    submit(
        "delete",
        name,
        () -> {
          closeDatabase(name);
          engine.deleteQuarantinedDatabase(name);
          engine.deleteDatabase(name);
          loop.execute(onDeleted);
        });
  }

  private void closeDatabase(String name) {
    Database database = openDatabases.remove(name);
    if (database != null) {
      database.close();
    }
  }

  private void submit(String action, String name, Task task) {
    worker.execute(
        () -> {
          try {
            task.run();
          } catch (IOException e) {
            String message = "cannot %s the data of %s: %s".formatted(action, name, e.getMessage());
            loop.execute(
                () -> {
                  throw new UncheckedIOException(message, e);
                });
          }
        });
  }
}
