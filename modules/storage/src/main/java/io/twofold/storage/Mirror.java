package io.twofold.storage;

import java.io.IOException;
import java.util.List;

/**
 * A durable copy of one {@link Database} inside another, whose state it can become. It starts with
 * hard links to the files of its source. Thread-safe, with one writer at a time.
 */
public interface Mirror {
  Checkpoint openCheckpoint() throws IOException;

  /** See {@link Database#beginUpdate}. */
  CheckpointWriter beginUpdate(List<KeyRange> deletedRanges) throws IOException;

  /** Replaces the state of its database, atomically, durably and at a constant cost. */
  void promote() throws IOException;

  /** Deletes the files, unless the mirror was promoted. */
  void discard();
}
