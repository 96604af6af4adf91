package io.twofold.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Waiting;
import io.twofold.storage.CheckpointWriter.RecordType;
import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.Memtable;
import io.twofold.storage.memory.SlabPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RocksStorageEngineTest {
  private static final String NAME = "row-0";
  private static final byte[] KEY = {1, 2, 3};

  @TempDir Path directory;
  private StorageEngine engine;
  private Database database;

  @BeforeEach
  void openDatabase() throws IOException {
    engine = RocksStorageEngine.open(directory, Settings.DEFAULTS);
    database = engine.openDatabase(NAME);
  }

  @AfterEach
  void closeEngine() {
    engine.close();
  }

  @Test
  @EnabledIfSystemProperty(named = "sun.jnu.encoding", matches = "UTF-8")
  void pathThatRocksDbCannotOpenIsRefused() {
    Path path = directory.resolve("fleet-" + Character.toString(0x1F69A));

    assertThatThrownBy(() -> RocksStorageEngine.open(path, Settings.DEFAULTS))
        .hasMessageContaining("above U+FFFF");
  }

  @Test
  void mirrorSharesFilesAndOutlastsAReopening() throws IOException {
    Database source = engine.openDatabase("row-1");
    appendAndCommit(source.beginUpdate(List.of(), false), "a");
    Mirror mirror = database.createMirror(7, source);
    assertThat(Files.getAttribute(findFiles(".sst").getFirst(), "unix:nlink")).isEqualTo(2);
    appendAndCommit(mirror.beginUpdate(List.of()), "b");
    appendAndCommit(source.beginUpdate(List.of(), false), "c");
    engine.close();
    openDatabase();
    engine.deleteDatabase("row-1");

    assertThat(database.getUsage().sizeBytes()).isZero();
    assertThat(database.findMirror(6)).isNull();
    assertThatThrownBy(() -> database.createMirror(7, database))
        .hasMessageContaining("more than 7");
    requireNonNull(database.findMirror(7)).promote();
    assertThat(readValue()).isEqualTo("ab");
    engine.close();
    openDatabase();
    assertThat(readValue()).isEqualTo("ab");
    assertThat(database.findMirror(7)).isNull();
  }

  @Test
  void replacementDiscardsTheMirror() throws IOException {
    Mirror mirror = database.createMirror(7, engine.openDatabase("row-1"));
    appendAndCommit(database.beginReplacement(Long.MAX_VALUE), "a");

    assertThatThrownBy(mirror::promote).hasMessageContaining("discarded");
    assertThat(readValue()).isEqualTo("a");
    assertThat(Directories.list(directory.resolve(NAME))).hasSize(1);
  }

  @Test
  void openCheckpointIgnoresLaterUpdatesAndReplacements() throws IOException {
    appendAndCommit(database.beginUpdate(List.of(), false), "a");
    try (Checkpoint first = database.openCheckpoint()) {
      appendAndCommit(database.beginUpdate(List.of(), false), "b");
      assertThat(readValue()).isEqualTo("ab");
      appendAndCommit(database.beginUpdate(List.of(KeyRange.USER_KEYS), false), "c");
      assertThat(readValue()).isEqualTo("c");
      appendAndCommit(database.beginReplacement(Long.MAX_VALUE), "d");
      assertThat(readValue()).isEqualTo("d");

      assertThat(first.getAll(List.of(KEY))).containsExactly("a".getBytes(UTF_8));
    }
    assertThat(Directories.list(directory.resolve(NAME))).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"false, true, false", "true, false, false", "true, false, true", "true, true, true"})
  void compactionOfAppendsRespectsACheckpointOfTheFirstFiles(
      boolean isReplaced, boolean isReopened, boolean deletesRange) throws IOException {
    appendAndCommit(
        isReplaced
            ? database.beginReplacement(Long.MAX_VALUE)
            : database.beginUpdate(List.of(), false),
        "a");
    if (isReopened) {
      engine.close();
      openDatabase();
    }
    Path firstFile = findFiles(".sst").getFirst();
    try (Checkpoint first = database.openCheckpoint()) {
      List<KeyRange> ranges = deletesRange ? List.of(KeyRange.USER_KEYS) : List.of();
      appendAndCommit(database.beginUpdate(ranges, false), "b");
      StringBuilder expected = new StringBuilder(deletesRange ? "b" : "ab");
      while (Files.exists(firstFile)) {
        assertThat(expected).as("appends before a compaction").hasSizeLessThan(10_000);
        appendAndCommit(database.beginUpdate(List.of(), false), "c");
        expected.append("c");
      }

      assertThat(Arrays.asList(readValue(first), readValue()))
          .containsExactly("a", expected.toString());
    }
  }

  @Test
  void databaseCompactsFewerRunsOnceItServesReads() throws IOException {
    for (int i = 0; i < 16; i++) {
      appendAndCommit(database.beginUpdate(List.of(), false), "a");
    }
    assertThat(findFiles(".sst")).hasSize(16);
    Path firstFile = findFiles(".sst").getFirst();

    database.setServesReads(true);

    assertThat(Waiting.waitUntil(Duration.ofMinutes(1), () -> !Files.exists(firstFile))).isTrue();
    assertThat(readValue()).isEqualTo("a".repeat(16));
  }

  /** A database reaches such runs after some ten thousand checkpoints. */
  @Test
  void runsAboveTheTriggerAreMergedOnlyWithRunsOfSimilarSize() throws IOException {
    putRandomValue(5 << 20);
    for (int valueBytes : List.of(900 << 10, 150 << 10, 25 << 10)) {
      for (int i = 0; i < 4; i++) {
        putRandomValue(valueBytes);
      }
    }
    List<Path> largeFiles = findFiles(".sst");
    for (int i = 0; i < 4; i++) {
      putRandomValue(1 << 10);
    }
    Path smallFile =
        findFiles(".sst").stream().filter(file -> !largeFiles.contains(file)).toList().getFirst();

    database.setServesReads(true);
    putRandomValue(1 << 10);

    assertThat(Waiting.waitUntil(Duration.ofMinutes(1), () -> !Files.exists(smallFile))).isTrue();
    engine.close();
    assertThat(findFiles(".sst")).containsAll(largeFiles);
  }

  @Test
  void reclamationFreesOverwrittenValuesAndRewritesNoLiveData() throws IOException {
    for (int i = 0; i < 16; i++) {
      putRandomValue(100_000);
    }

    database.reclaimSpace();
    assertThat(engine.getCompactionWorkspaceBytes()).isBetween(100_000L, 110_000L);

    appendAndCommit(database.beginUpdate(List.of(), false), "a");
    long twoRunBytes = engine.getCompactionWorkspaceBytes();
    database.reclaimSpace();
    assertThat(engine.getCompactionWorkspaceBytes()).isEqualTo(twoRunBytes);
  }

  @Test
  void deletedRangeGivesItsFilesBack() throws IOException {
    appendAndCommit(database.beginUpdate(List.of(), false), "a");
    Path file = findFiles(".sst").getFirst();

    appendAndCommit(database.beginUpdate(List.of(KeyRange.USER_KEYS), true), "b");

    assertThat(file).doesNotExist();
    assertThat(readValue()).isEqualTo("b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reclamationFreesDeletedRecordsAfterARestartOnceNoCheckpointReadsThem(boolean deletesRange)
      throws IOException {
    byte[] deletedKey = {1, 1};
    byte[] value = new byte[1 << 20];
    new SplittableRandom(1).nextBytes(value);
    try (CheckpointWriter writer = database.beginUpdate(List.of(), false)) {
      writer.put(deletedKey, value);
      writer.put(KEY, "a".getBytes(UTF_8));
      writer.commit();
    }
    List<KeyRange> ranges = deletesRange ? List.of(new KeyRange(deletedKey, KEY)) : List.of();
    try (Checkpoint reader = database.openCheckpoint();
        CheckpointWriter writer = database.beginUpdate(ranges, false)) {
      if (!deletesRange) {
        writer.write(RecordType.DELETE, ByteSlice.of(deletedKey), new ByteSlice());
      }
      writer.write(RecordType.APPEND, ByteSlice.of(KEY), ByteSlice.of("b".getBytes(UTF_8)));
      writer.commit();
      database.reclaimSpace();
      assertThat(reader.getAll(List.of(deletedKey))).containsExactly(value);
    }
    engine.close();
    openDatabase();
    assertThat(engine.getCompactionWorkspaceBytes()).isGreaterThan(value.length);

    try (Checkpoint _ = database.openCheckpoint()) {
      database.reclaimSpace();
    }

    assertThat(engine.getCompactionWorkspaceBytes()).isLessThan(value.length / 100);
    assertThat(readValue()).isEqualTo("ab");
  }

  @Test
  void replacementWithoutHeadroomRefusesMoreDataAndASecondUserOfTheWorkspace() throws IOException {
    byte[] value = new byte[1 << 20];
    new SplittableRandom(1).nextBytes(value);
    try (CheckpointWriter writer = database.beginUpdate(List.of(), false)) {
      writer.put(KEY, value);
      writer.commit();
    }
    Database other = engine.openDatabase("row-1");

    try (CheckpointWriter writer = database.beginReplacement(0)) {
      assertThatThrownBy(() -> other.beginReplacement(0)).isInstanceOf(DiskFullException.class);
      writer.put(new byte[] {1}, Arrays.copyOf(value, 600 << 10));
      writer.finishFile();
      assertThatThrownBy(() -> writer.put(KEY, Arrays.copyOf(value, 600 << 10)))
          .isInstanceOf(DiskFullException.class);
    }
    try (Checkpoint checkpoint = database.openCheckpoint()) {
      assertThat(checkpoint.getAll(List.of(KEY))).containsExactly(value);
    }
    // A stopped replica closes its database, but not a writer that is busy.
    try (CheckpointWriter _ = other.beginReplacement(0)) {
      other.close();
      appendAndCommit(database.beginReplacement(0), "a");
    }

    assertThat(readValue()).isEqualTo("a");
    assertThat(Directories.list(directory.resolve(NAME))).hasSize(1);
  }

  @Test
  void replacementOfAQuarantinedDatabaseUsesTheCompactionWorkspace() throws IOException {
    putRandomValue(1 << 20);
    engine.openDatabase("row-1").close();
    engine.quarantineDatabase("row-1");
    byte[] value = new byte[600 << 10];
    new SplittableRandom(1).nextBytes(value);

    try (CheckpointWriter writer = engine.openDatabase("row-1").beginReplacement(100 << 10)) {
      writer.put(KEY, value);
      writer.commit();
    }

    assertThat(directory.resolve("row-1.damaged")).exists();
    long reducedBytes = engine.getCompactionWorkspaceBytes();
    engine.deleteQuarantinedDatabase("row-1");
    assertThat(engine.getCompactionWorkspaceBytes() - reducedBytes).isGreaterThan(value.length);
  }

  @Test
  void filesOfAPromotedMirrorCountAsSharedUntilTheyAreRewritten() throws IOException {
    putRandomValue(100_000);
    Database child = engine.openDatabase("row-1");
    assertThat(engine.measureSharedBytes()).isZero();

    child.createMirror(1, database).promote();
    assertThat(engine.measureSharedBytes()).isBetween(100_000L, 120_000L);

    appendAndCommit(child.beginReplacement(Long.MAX_VALUE), "a");
    assertThat(engine.measureSharedBytes()).isZero();
  }

  @Test
  void concurrentReplacementsShareTheHeadroom() throws IOException {
    byte[] value = new byte[400 << 10];
    new SplittableRandom(1).nextBytes(value);
    long headroomBytes = 1 << 20;
    try (CheckpointWriter first = database.beginReplacement(headroomBytes);
        CheckpointWriter second = engine.openDatabase("row-1").beginReplacement(headroomBytes)) {
      for (CheckpointWriter writer : List.of(first, second)) {
        writer.put(new byte[] {1}, value);
        writer.finishFile();
      }

      assertThatThrownBy(
              () -> {
                second.put(KEY, value);
                second.finishFile();
              })
          .isInstanceOf(DiskFullException.class);

      first.put(KEY, value);
      first.commit();
    }
    try (Checkpoint checkpoint = database.openCheckpoint()) {
      assertThat(checkpoint.getAll(List.of(KEY))).containsExactly(value);
    }
  }

  @Test
  void keysAboveAllStoredOnesGetAFileOfTheirOwn() throws IOException {
    Memtable memtable = new Memtable(new SlabPool(Runnable::run), 1);
    for (int i = 0; i < 270_000; i++) {
      memtable.put(
          Key.of(new ByteWriter().writeByte(1).writeInt(i).toByteArray()), new ByteSlice());
    }
    memtable.put(Key.of(new byte[] {2}), new ByteSlice());

    try (CheckpointWriter writer = database.beginUpdate(List.of(), false)) {
      memtable.writeTo(
          writer,
          List.of(new byte[0], new byte[] {1, 0, 0, 0, 9}, new byte[0]),
          MemoryPlan.createSimulated(Settings.DEFAULTS).getWindow(MemoryPool.CHECKPOINTS));
      writer.commit();
    }

    assertThat(findFiles(".sst")).hasSize(3);
    try (Checkpoint checkpoint = database.openCheckpoint()) {
      assertThat(checkpoint.scan(KeyRange.USER_KEYS, 1 << 20, 1 << 30).getEntries())
          .hasSize(memtable.getKeyCount());
    }
  }

  @Test
  void uncommittedWriterLeavesNoData() throws IOException {
    try (CheckpointWriter writer = database.beginUpdate(List.of(), false)) {
      writer.put(KEY, KEY);
      writer.put(new byte[] {2}, KEY);
    }

    assertThat(readValue()).isNull();
    assertThat(findFiles(".staged")).isEmpty();
  }

  @Test
  void flippedBitIsAnErrorAndNotAnAbsentKey() throws IOException {
    appendAndCommit(database.beginUpdate(List.of(), false), "value");
    engine.close();
    Path file = findFiles(".sst").getFirst();
    byte[] bytes = Files.readAllBytes(file);
    bytes[8] ^= 1;
    Files.write(file, bytes);
    openDatabase();

    try (Checkpoint checkpoint = database.openCheckpoint()) {
      assertThatThrownBy(() -> checkpoint.getAll(List.of(KEY)))
          .isInstanceOf(DamagedDataException.class)
          .hasMessageContaining("checksum");
      assertThatThrownBy(() -> checkpoint.scan(KeyRange.USER_KEYS, 10, 1000))
          .isInstanceOf(DamagedDataException.class)
          .hasMessageContaining("checksum");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"CURRENT", "COMPLETE", "MANIFEST-", ".sst"})
  void databaseWithAMissingFileIsReportedAndNotRecreated(String fileName) throws IOException {
    appendAndCommit(database.beginUpdate(List.of(), false), "value");
    database.close();
    Files.delete(findFiles(fileName).getFirst());

    assertThatThrownBy(() -> engine.openDatabase(NAME))
        .isInstanceOf(DamagedDataException.class)
        .hasMessageContaining(fileName);
  }

  @Test
  void checkpointInADeletedDirectoryReportsDamage() throws IOException {
    Directories.deleteRecursively(directory.resolve(NAME));

    assertThatThrownBy(() -> appendAndCommit(database.beginUpdate(List.of(), false), "a"))
        .isInstanceOf(DamagedDataException.class);
  }

  @Test
  void quarantineFreesTheNameAndKeepsTheFirstDamagedFilesUntilTheyAreDeleted() throws IOException {
    appendAndCommit(database.beginUpdate(List.of(), false), "value");
    for (int i = 0; i < 2; i++) {
      database.close();
      engine.quarantineDatabase(NAME);
      database = engine.openDatabase(NAME);
    }
    try (Checkpoint checkpoint = database.openCheckpoint()) {
      assertThat(checkpoint.getAll(List.of(KEY))).containsOnlyNulls();
    }
    assertThat(findFiles(".sst")).hasSize(1);

    engine.deleteQuarantinedDatabase(NAME);
    assertThat(findFiles(".sst")).isEmpty();
  }

  @Test
  void callsAfterClosingFailWithoutTouchingNativeMemory() throws IOException {
    Checkpoint checkpoint = database.openCheckpoint();
    CheckpointWriter writer = database.beginUpdate(List.of(), false);
    writer.put(KEY, KEY);

    engine.close();

    assertThatThrownBy(() -> checkpoint.getAll(List.of(KEY))).hasMessageContaining("is closed");
    assertThatThrownBy(writer::commit).hasMessageContaining("is closed");
    checkpoint.close();
    writer.close();
  }

  @Test
  void compactionCompressesTextBetterThanACheckpoint() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    try (CheckpointWriter writer = database.beginUpdate(List.of(), false)) {
      for (int index = 0; index < 100; index++) {
        String text = Arrays.toString(random.ints(1_000, 0, 1_000).toArray());
        writer.put(new byte[] {1, (byte) index}, text.getBytes(UTF_8));
      }
      writer.commit();
    }
    long checkpointBytes = database.getUsage().sizeBytes();
    appendAndCommit(database.beginUpdate(List.of(), false), "a");

    database.compactDeletions();

    assertThat(database.getUsage().sizeBytes()).isLessThan(checkpointBytes * 6 / 10);
  }

  @Test
  void deletedDatabaseReopensEmpty() throws IOException {
    appendAndCommit(database.beginUpdate(List.of(), false), "a");
    database.close();

    engine.deleteDatabase(NAME);

    assertThat(directory).isEmptyDirectory();
    database = engine.openDatabase(NAME);
    assertThat(readValue()).isNull();
  }

  private void putRandomValue(int byteCount) throws IOException {
    byte[] value = new byte[byteCount];
    new SplittableRandom(1).nextBytes(value);
    try (CheckpointWriter writer = database.beginUpdate(List.of(), false)) {
      writer.put(KEY, value);
      writer.commit();
    }
  }

  private static void appendAndCommit(CheckpointWriter writer, String suffix) throws IOException {
    try (writer) {
      writer.write(RecordType.APPEND, ByteSlice.of(KEY), ByteSlice.of(suffix.getBytes(UTF_8)));
      writer.commit();
    }
  }

  private String readValue() throws IOException {
    try (Checkpoint checkpoint = database.openCheckpoint()) {
      return readValue(checkpoint);
    }
  }

  private static String readValue(Checkpoint checkpoint) throws IOException {
    byte[] value = checkpoint.getAll(List.of(KEY)).getFirst();
    return value == null ? null : new String(value, UTF_8);
  }

  /** Reads only names, since RocksDB deletes obsolete files meanwhile. */
  private List<Path> findFiles(String namePart) throws IOException {
    List<Path> paths = new ArrayList<>(List.of(directory));
    for (int index = 0; index < paths.size(); index++) {
      paths.addAll(Directories.list(paths.get(index)));
    }
    return paths.stream().filter(file -> file.getFileName().toString().contains(namePart)).toList();
  }
}
