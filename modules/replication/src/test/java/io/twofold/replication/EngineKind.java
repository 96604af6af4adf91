package io.twofold.replication;

import io.twofold.runtime.Settings;
import io.twofold.simulation.engine.MemoryStorageEngine;
import io.twofold.storage.RocksStorageEngine;
import io.twofold.storage.StorageEngine;
import java.io.IOException;
import java.nio.file.Path;

/** The engines that must behave alike. */
enum EngineKind {
  MEMORY,
  ROCKSDB;

  StorageEngine open(Path directory) throws IOException {
    return this == MEMORY
        ? new MemoryStorageEngine()
        : RocksStorageEngine.open(directory, Settings.DEFAULTS);
  }
}
