package io.twofold.storage;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Divides half of the process's file descriptors among the RocksDB instances, each of which would
 * otherwise keep all its table files open (R263). The rest is for connections, the log and running
 * compactions. Thread-safe.
 */
final class OpenFileBudget {
  /**
   * What an instance has open besides table files. RocksDB's {@code max_open_files} includes it.
   */
  private static final int FIXED_FILE_COUNT = 10;

  /** A lower limit does not close the files that RocksDB has pinned, so none starts very high. */
  private static final int MIN_SHARE_COUNT = 16;

  private static final int MIN_TABLE_FILE_COUNT = 4;

  /** A shard above 256 GiB has more files, most of which are rarely read. */
  private static final int MAX_TABLE_FILE_COUNT = 4096;

  private final long processLimit;
  private final Executor worker;
  private final Set<RocksInstance> instances = ConcurrentHashMap.newKeySet();

  OpenFileBudget(long processLimit, Executor worker) {
    this.processLimit = processLimit;
    this.worker = worker;
  }

  /** Returns the {@code max_open_files} of an instance that is about to open. */
  int computeInitialLimit() {
    return computeLimit(instances.size() + 1);
  }

  void addInstance(RocksInstance instance) {
    instances.add(instance);
    worker.execute(this::applyLimit);
  }

  void removeInstance(RocksInstance instance) {
    instances.remove(instance);
    worker.execute(this::applyLimit);
  }

  /** A power of 2 changes rarely, and RocksDB rewrites a file for each change. */
  private int computeLimit(int instanceCount) {
    long share = processLimit / 2 / Math.max(MIN_SHARE_COUNT, instanceCount) - FIXED_FILE_COUNT;
    return FIXED_FILE_COUNT
        + Integer.highestOneBit(Math.clamp(share, MIN_TABLE_FILE_COUNT, MAX_TABLE_FILE_COUNT));
  }

  private void applyLimit() {
    int limit = computeLimit(instances.size());
    instances.forEach(instance -> instance.setMaxOpenFiles(limit));
  }
}
