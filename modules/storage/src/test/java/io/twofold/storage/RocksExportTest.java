package io.twofold.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.runtime.Settings;
import io.twofold.storage.DatabaseExport.ExportedFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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

  @Test
  void manifestWithAWrongRecordLengthIsNeitherExportedNorMirrored() throws IOException {
    commitKey(SECOND_KEY);
    damageLastRecordLength();

    assertThatThrownBy(database::exportFiles).isInstanceOf(DamagedDataException.class);
    assertThatThrownBy(() -> engine.openDatabase("child").createMirror(1, database))
        .isInstanceOf(DamagedDataException.class);
  }

  @Test
  void exportReportsADeletedTableAsDamage() throws IOException {
    for (Path file : Directories.list(findManifest().getParent())) {
      if (file.toString().endsWith(".sst")) {
        Files.delete(file);
      }
    }

    assertThatThrownBy(database::exportFiles).isInstanceOf(DamagedDataException.class);
  }

  @Test
  void manifestWithAWrongRecordLengthDoesNotOpenAndKeepsItsTables() throws IOException {
    commitKey(SECOND_KEY);
    database.close();
    List<Path> files = Directories.list(findManifest().getParent());
    damageLastRecordLength();

    assertThatThrownBy(() -> engine.openDatabase("source"))
        .isInstanceOf(DamagedDataException.class);
    assertThat(files).allMatch(Files::exists);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void manifestWithARecyclableRecordTypeDoesNotOpen() throws IOException {
    commitKey(SECOND_KEY);
    database.close();
    flipBitsOfLastRecord(6, 0x04);

    assertThatThrownBy(() -> engine.openDatabase("source"))
        .isInstanceOf(DamagedDataException.class);
  }

  @Test
  void manifestWithATornLastRecordOpens() throws IOException {
    commitKey(SECOND_KEY);
    database.close();
    byte[] bytes = Files.readAllBytes(findManifest());
    Files.write(findManifest(), Arrays.copyOf(bytes, bytes.length - 3));

    try (Checkpoint checkpoint = engine.openDatabase("source").openCheckpoint()) {
      assertThat(checkpoint.getAll(List.of(FIRST_KEY))).containsExactly(FIRST_KEY);
    }
  }

  @Test
  void manifestWithZerosBeforeALaterBlockDoesNotOpen() throws IOException {
    commitKey(SECOND_KEY);
    database.close();
    byte[] records = Files.readAllBytes(findManifest());
    Files.write(findManifest(), Arrays.copyOf(records, 64 << 10));
    ManifestFile.verifyRecords(findManifest().getParent(), true);

    Files.write(findManifest(), records, StandardOpenOption.APPEND);

    assertThatThrownBy(() -> ManifestFile.verifyRecords(findManifest().getParent(), true))
        .isInstanceOf(DamagedDataException.class);
  }

  @Test
  void tableThatACutManifestOmitsIsKeptUntilItIsReleased() throws IOException {
    long manifestBytes = Files.size(findManifest());
    List<Path> earlierFiles = Directories.list(findManifest().getParent());
    commitKey(SECOND_KEY);
    database.close();
    Path table =
        Directories.list(findManifest().getParent()).stream()
            .filter(file -> file.toString().endsWith(".sst") && !earlierFiles.contains(file))
            .findAny()
            .orElseThrow();
    byte[] tableBytes = Files.readAllBytes(table);
    Files.write(
        findManifest(), Arrays.copyOf(Files.readAllBytes(findManifest()), (int) manifestBytes));

    engine.openDatabase("source").close();
    engine.openDatabase("source");

    assertThat(
            directory
                .resolve("source.unlisted")
                .resolve(directory.resolve("source").relativize(table)))
        .hasBinaryContent(tableBytes);
    engine.deleteUnlistedFiles("source");
    assertThat(Directories.list(directory)).containsExactly(directory.resolve("source"));
  }

  @Test
  void incompleteGenerationIsDeletedAtTheOpening() throws IOException {
    database.close();
    Path incomplete = RocksDatabase.getGenerationDirectory(directory.resolve("source"), 2);
    Files.write(Files.createDirectory(incomplete).resolve("000009.sst"), new byte[100]);

    engine.openDatabase("source");

    assertThat(incomplete).doesNotExist();
    assertThat(Directories.list(directory)).containsExactly(directory.resolve("source"));
  }

  private Path findManifest() throws IOException {
    Path generation = RocksDatabase.getGenerationDirectory(directory.resolve("source"), 1);
    return generation.resolve(Files.readString(generation.resolve("CURRENT")).strip());
  }

  private void damageLastRecordLength() throws IOException {
    flipBitsOfLastRecord(5, 0x40);
  }

  private void flipBitsOfLastRecord(int headerOffset, int mask) throws IOException {
    ByteBuffer bytes =
        ByteBuffer.wrap(Files.readAllBytes(findManifest())).order(ByteOrder.LITTLE_ENDIAN);
    int lastOffset = 0;
    for (int offset = 0; offset < bytes.limit(); offset += 7 + bytes.getShort(offset + 4)) {
      lastOffset = offset;
    }
    bytes.array()[lastOffset + headerOffset] ^= (byte) mask;
    Files.write(findManifest(), bytes.array(), StandardOpenOption.WRITE);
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
