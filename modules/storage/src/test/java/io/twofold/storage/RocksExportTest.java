package io.twofold.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.runtime.Settings;
import io.twofold.storage.DatabaseExport.ExportedFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksExportTest {
  private static final byte[] FIRST_KEY = {1, 1};
  private static final byte[] SECOND_KEY = {1, 2};

  @TempDir Path directory;
  private StorageEngine engine;
  private Database database;

  @BeforeEach
  void createDatabase() throws IOException {
    engine = RocksStorageEngine.open(directory, Settings.DEFAULTS);
    database = engine.openDatabase("source");
    commitKey(FIRST_KEY);
  }

  @AfterEach
  void closeEngine() {
    engine.close();
  }

  @Test
  void exportOutlastsItsDatabaseAndImportsToItsState() throws IOException {
    DatabaseImport target = engine.beginImport("copy");
    try (DatabaseExport export = database.exportFiles()) {
      commitKey(SECOND_KEY);
      database.close();
      engine.deleteDatabase("source");
      for (ExportedFile file : export.listFiles()) {
        try (InputStream input = export.openFile(file.name(), 0)) {
          target.addFileIfAbsent(file.name(), input::transferTo);
        }
      }
    }
    target.commit();

    try (Checkpoint checkpoint = engine.openDatabase("copy").openCheckpoint()) {
      assertThat(checkpoint.getAll(List.of(FIRST_KEY, SECOND_KEY)))
          .containsExactly(FIRST_KEY, null);
    }
    assertThat(Directories.list(directory)).containsExactly(directory.resolve("copy"));
  }

  @Test
  void onlyAnUnchangedTableKeepsItsIdentity() throws IOException {
    try (DatabaseExport earlier = database.exportFiles()) {
      commitKey(SECOND_KEY);
      try (DatabaseExport later = database.exportFiles()) {
        assertThat(later.listFiles())
            .filteredOn(earlier.listFiles()::contains)
            .containsExactly(findTable(earlier));
      }
    }
  }

  @Test
  void damagedTableFailsItsVerification() throws IOException {
    try (DatabaseExport export = database.exportFiles()) {
      String name = findTable(export).name();
      export.verifyFile(name);
      Files.write(
          RocksDatabase.getGenerationDirectory(directory.resolve("source"), 1).resolve(name),
          new byte[] {-1, -1},
          StandardOpenOption.WRITE);

      assertThatThrownBy(() -> export.verifyFile(name)).isInstanceOf(DamagedDataException.class);
    }
  }

  @Test
  void startDeletesTheExportsOfACrashedProcess() throws IOException {
    var _ = database.exportFiles();
    engine.close();
    engine = RocksStorageEngine.open(directory, Settings.DEFAULTS);

    assertThat(Directories.list(directory)).containsExactly(directory.resolve("source"));
  }

  private static ExportedFile findTable(DatabaseExport export) {
    return export.listFiles().stream()
        .filter(file -> file.name().endsWith(".sst"))
        .findAny()
        .orElseThrow();
  }

  private void commitKey(byte[] key) throws IOException {
    try (CheckpointWriter writer = database.beginUpdate(List.of(), false)) {
      writer.put(key, key);
      writer.commit();
    }
  }
}
