package io.twofold.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SmallFilesTest {
  private static final int CHECKPOINT_COUNT = 120;
  private static final int KEYS_PER_CHECKPOINT = 500;

  @TempDir Path directory;

  /** Each checkpoint writes what a coordinator does: a state, a late outcome and a tail. */
  @Test
  void filesOfAscendingKeysAreMerged() throws IOException {
    try (StorageEngine engine = RocksStorageEngine.open(directory, Settings.DEFAULTS)) {
      Database database = engine.openDatabase("coordinator-0");
      for (int index = 0; index < CHECKPOINT_COUNT; index++) {
        writeCheckpoint(database, index * KEYS_PER_CHECKPOINT);
      }
      assertThat(countFiles(database)).isGreaterThan(CHECKPOINT_COUNT);

      try (Checkpoint earlier = database.openCheckpoint()) {
        database.mergeSmallFiles();
        assertThat(countFiles(database)).isLessThan(CHECKPOINT_COUNT / 2);
        assertThat(
                earlier
                    .scan(KeyRange.ofKeyspace(1), Integer.MAX_VALUE, Integer.MAX_VALUE)
                    .getEntries())
            .hasSize(CHECKPOINT_COUNT * KEYS_PER_CHECKPOINT);
      }
    }
  }

  private static void writeCheckpoint(Database database, int firstNumber) throws IOException {
    try (CheckpointWriter writer = database.beginUpdate(List.of(), false)) {
      writer.put(new byte[] {0}, new byte[1]);
      writer.put(encodeKey(Math.max(0, firstNumber - 1)), new byte[1]);
      writer.finishFile();
      for (int number = Math.max(1, firstNumber);
          number < firstNumber + KEYS_PER_CHECKPOINT;
          number++) {
        writer.put(encodeKey(number), encodeKey(number * 0x9E3779B9));
      }
      writer.finishFile();
      writer.put(new byte[] {(byte) KeyRange.RESERVED_KEYSPACE}, new byte[1]);
      writer.commit();
    }
  }

  private static byte[] encodeKey(int number) {
    return new ByteWriter().writeByte(1).writeInt(number).toByteArray();
  }

  private static long countFiles(Database database) throws IOException {
    try (DatabaseExport export = database.exportFiles()) {
      return export.listFiles().size();
    }
  }
}
