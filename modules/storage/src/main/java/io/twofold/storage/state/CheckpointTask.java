package io.twofold.storage.state;

import io.twofold.storage.CheckpointWriter;
import io.twofold.storage.Database;
import io.twofold.storage.memory.Memtable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Writes frozen memtables to the database, atomically with the header that describes the result.
 *
 * @param previous the header of the checkpoint that the memtables follow
 * @param mayDropFiles false while a view needs the data of the ranges that the memtables delete
 */
record CheckpointTask(
    Database database,
    StorageResources resources,
    KeyFilters filters,
    CheckpointHeader previous,
    List<Memtable> memtables,
    byte[] metadata,
    BitSet transientKeyspaces,
    boolean mayDropFiles)
    implements DiskTasks.Task<SharedCheckpoint> {
  @Override
  public SharedCheckpoint run() throws IOException {
    // The store may close, and drop its own references, at any time.
    List<Memtable> retained = new ArrayList<>();
    try {
      for (Memtable memtable : memtables) {
        if (!memtable.tryRetain()) {
          throw new IOException("the store closed before its checkpoint began");
        }
        retained.add(memtable);
      }
      if (memtables.size() != 1) {
        retained.add(Memtable.merge(resources.getPool(), memtables));
      }
      return writeMemtable(retained.getLast());
    } finally {
      retained.forEach(Memtable::release);
    }
  }

  private SharedCheckpoint writeMemtable(Memtable memtable) throws IOException {
    CheckpointWriter update = database.beginUpdate(memtable.getDeletedRanges(), mayDropFiles);
    try (HeaderWriter writer = new HeaderWriter(update, previous, filters::addStoredKey)) {
      memtable.writeTo(writer, previous.highestKeys(), resources.getCheckpointWindow());
      CheckpointHeader header = writer.writeHeader(metadata, transientKeyspaces);
      filters.storeFilters(header);
      writer.commit();
      return new SharedCheckpoint(database.openCheckpoint(), header);
    }
  }
}
