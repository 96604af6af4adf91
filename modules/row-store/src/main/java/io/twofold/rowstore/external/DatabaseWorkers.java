package io.twofold.rowstore.external;

import io.twofold.runtime.ByteWindow;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;
import io.twofold.runtime.NodeRuntime;
import java.util.concurrent.Executor;

/**
 * A server with the threads that call it. Each kind of call has its own, so that point reads wait
 * for neither scans nor flushes, and a server that hangs delays no other.
 */
record DatabaseWorkers(
    RowDatabase database,
    TableInspections inspections,
    CatalogApplier applier,
    ByteWindow scanWindow,
    Executor readers,
    Executor scanners,
    Executor viewReaders,
    Executor writers,
    Executor dryRunners,
    Executor prober) {

  private static final int THREAD_COUNT = 3;

  static DatabaseWorkers create(NodeRuntime runtime, MemoryPlan memory, RowDatabase database) {
    return new DatabaseWorkers(
        database,
        new TableInspections(database),
        new CatalogApplier(database, runtime.createWorker("row-database-ddl", 1)),
        memory.createWindow(MemoryPool.DATABASE_SCANS),
        runtime.createWorker("row-database-reader", THREAD_COUNT),
        runtime.createWorker("row-database-scanner", THREAD_COUNT),
        runtime.createWorker("row-database-view", THREAD_COUNT),
        runtime.createWorker("row-database-writer", THREAD_COUNT),
        runtime.createWorker("row-database-dry-run", THREAD_COUNT),
        runtime.createWorker("row-database-probe", 1));
  }
}
