package io.twofold.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class OpenFileBudgetTest {
  private static final int PROCESS_LIMIT = 128;
  private static final int FILE_COUNT = 40;

  @TempDir Path directory;

  @Test
  @EnabledOnOs(OS.LINUX)
  void databasesShareHalfOfTheProcessLimit() throws IOException {
    RocksStorageEngine.open(directory, Settings.DEFAULTS).close();
    List<Database> databases = new ArrayList<>();
    try (RocksOptions options = new RocksOptions(Settings.DEFAULTS, PROCESS_LIMIT)) {
      for (int index = 0; index < 4; index++) {
        Path path = directory.resolve("row-" + index);
        UnlistedFiles unlisted = new UnlistedFiles(directory.resolve("unlisted"), path);
        databases.add(new RocksDatabase(path, options, new ReplacementSpace(), unlisted, () -> 0));
      }
      CompletableFuture.runAsync(() -> {}, options.getScheduler()::execute).join();

      for (Database database : databases) {
        writeAndReadFiles(database);
      }

      assertThat(countOpenFiles()).isLessThanOrEqualTo(PROCESS_LIMIT / 2);
      databases.forEach(Database::close);
    }
  }

  /** The files do not overlap, so no compaction merges them. */
  private static void writeAndReadFiles(Database database) throws IOException {
    List<byte[]> keys = new ArrayList<>();
    try (CheckpointWriter writer = database.beginUpdate(List.of(), false)) {
      for (byte index = 0; index < FILE_COUNT; index++) {
        keys.add(new byte[] {1, index});
        writer.put(keys.getLast(), new byte[1]);
        writer.finishFile();
      }
      writer.commit();
    }
    try (Checkpoint checkpoint = database.openCheckpoint()) {
      assertThat(checkpoint.getAll(keys)).doesNotContainNull();
    }
  }

  private int countOpenFiles() throws IOException {
    int count = 0;
    for (Path descriptor : Directories.list(Path.of("/proc/self/fd"))) {
      try {
        count += Files.readSymbolicLink(descriptor).startsWith(directory) ? 1 : 0;
      } catch (NoSuchFileException _) {
        // The listing's own descriptor is closed.
      }
    }
    return count;
  }
}
