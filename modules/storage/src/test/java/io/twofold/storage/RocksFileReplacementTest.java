package io.twofold.storage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.Settings;
import io.twofold.storage.DatabaseExport.ExportedFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksFileReplacementTest {
  @TempDir Path directory;
  private StorageEngine sourceEngine;
  private StorageEngine targetEngine;
  private Database source;
  private Database target;
  private DatabaseExport export;

  @BeforeEach
  void openDatabases() throws IOException {
    sourceEngine = RocksStorageEngine.open(directory.resolve("source"), Settings.DEFAULTS);
    source = sourceEngine.openDatabase("row-0");
    openTarget();
    putKey(source, 1);
    putKey(source, 2);
    putKey(target, 9);
    export = source.exportFiles();
  }

  @AfterEach
  void closeEngines() {
    sourceEngine.close();
    targetEngine.close();
  }

  /** R130. */
  @Test
  void replacementAfterARestartNeedsOnlyIncompleteAndNewFiles() throws IOException {
    FileReplacement interrupted = beginReplacement();
    List<String> names = export.listFiles().stream().map(ExportedFile::name).toList();
    int tableIndex =
        names.indexOf(
            names.stream().filter(name -> name.endsWith(".sst")).findFirst().orElseThrow());
    copyFile(interrupted, tableIndex);
    assertThat(interrupted.tryWrite(tableIndex + 1, 0, ByteSlice.of(new byte[10]))).isTrue();
    assertThat(interrupted.tryCommit(_ -> true)).isFalse();
    restartTarget();
    assertThat(listKeys()).containsExactly(9);

    putKey(source, 3);
    export = source.exportFiles();
    FileReplacement resumed = beginReplacement();
    assertThat(resumed.getMissingFiles().get(tableIndex)).isFalse();
    assertThat(resumed.getMissingFiles().cardinality()).isEqualTo(export.listFiles().size() - 1);
    copyMissingFiles(resumed);
    assertThat(resumed.tryCommit(_ -> true)).isTrue();
    putKey(target, 4);
    restartTarget();

    assertThat(listKeys()).containsExactly(1, 2, 3, 4);
    assertThat(Directories.list(directory.resolve("target/row-0"))).hasSize(1);
  }

  @Test
  void filesThatDoNotOpenLeaveTheStateIntactAndAreDeleted() throws IOException {
    FileReplacement replacement = beginReplacement();
    List<ExportedFile> files = export.listFiles();
    for (int index = 0; index < files.size(); index++) {
      replacement.tryWrite(index, 0, ByteSlice.of(new byte[(int) files.get(index).byteCount()]));
    }

    assertThat(replacement.tryCommit(_ -> true)).isFalse();
    assertThat(listKeys()).containsExactly(9);
    assertThat(Directories.list(directory.resolve("target/row-0"))).hasSize(1);
  }

  @Test
  void filesAboveTheHeadroomAreDeclined() throws IOException {
    copyFile(beginReplacement(), 0);

    assertThat(target.tryBeginFileReplacement(export.listFiles(), 100)).isNull();
    assertThat(Directories.list(directory.resolve("target/row-0"))).hasSize(1);
  }

  @Test
  void onlyTheLatestReplacementWritesAndOnlyInOrder() throws IOException {
    FileReplacement earlier = beginReplacement();
    FileReplacement latest = beginReplacement();
    target.deleteReceivedFiles();

    assertThat(earlier.tryWrite(0, 0, ByteSlice.of(new byte[1]))).isFalse();
    assertThat(latest.tryWrite(0, 1, ByteSlice.of(new byte[1]))).isFalse();
    copyMissingFiles(latest);
    assertThat(earlier.tryCommit(_ -> true)).isFalse();
    assertThat(latest.tryCommit(_ -> true)).isTrue();
  }

  private FileReplacement beginReplacement() throws IOException {
    return requireNonNull(target.tryBeginFileReplacement(export.listFiles(), Long.MAX_VALUE));
  }

  private void copyMissingFiles(FileReplacement replacement) throws IOException {
    for (int index : replacement.getMissingFiles().stream().toArray()) {
      copyFile(replacement, index);
    }
  }

  private void copyFile(FileReplacement replacement, int index) throws IOException {
    try (InputStream input = export.openFile(export.listFiles().get(index).name(), 0)) {
      long offset = 0;
      do {
        byte[] bytes = input.readNBytes(500);
        assertThat(replacement.tryWrite(index, offset, ByteSlice.of(bytes))).isTrue();
        offset += bytes.length;
      } while (offset < export.listFiles().get(index).byteCount());
    }
  }

  private void restartTarget() throws IOException {
    targetEngine.close();
    openTarget();
  }

  private void openTarget() throws IOException {
    targetEngine = RocksStorageEngine.open(directory.resolve("target"), Settings.DEFAULTS);
    target = targetEngine.openDatabase("row-0");
  }

  private static void putKey(Database database, int key) throws IOException {
    try (CheckpointWriter writer = database.beginUpdate(List.of(), false)) {
      writer.put(new byte[] {(byte) key}, new byte[1]);
      writer.commit();
    }
  }

  private List<Integer> listKeys() throws IOException {
    try (Checkpoint checkpoint = target.openCheckpoint()) {
      return checkpoint.scan(KeyRange.USER_KEYS, 100, 1 << 20).getEntries().stream()
          .map(entry -> (int) entry.key()[0])
          .toList();
    }
  }

  @Test
  void filesWithAnotherStateThanExpectedLeaveTheStateIntact() throws IOException {
    FileReplacement replacement = beginReplacement();
    copyMissingFiles(replacement);

    assertThat(
            replacement.tryCommit(
                checkpoint -> checkpoint.getAll(List.of(new byte[] {3})).getFirst() != null))
        .isFalse();

    restartTarget();
    assertThat(listKeys()).containsExactly(9);
  }
}
