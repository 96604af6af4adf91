package io.twofold.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.Settings;
import io.twofold.storage.CheckpointWriter.RecordType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.Env;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.Status;

/** Each way in which RocksDB reports a lack of space is a {@link DiskFullException}, not a halt. */
class RocksFullDiskTest {
  private static final byte[] DELETED_KEY = {1, 1};
  private static final byte[] RETAINED_KEY = {1, 2};

  @TempDir Path directory;

  @BeforeEach
  void loadNativeLibrary() throws IOException {
    RocksStorageEngine.open(directory, Settings.DEFAULTS).close();
  }

  @Test
  void compactionWithoutSpaceSucceedsOnceThereIsSpace() throws IOException, RocksDBException {
    byte[] value = new byte[1 << 20];
    new SplittableRandom(1).nextBytes(value);
    try (SstFileManager fileManager = new SstFileManager(Env.getDefault());
        RocksOptions options =
            new RocksOptions(Settings.DEFAULTS) {
              @Override
              void setFileManager(Options instanceOptions) {
                instanceOptions.setSstFileManager(fileManager);
              }
            }) {
      try (RocksDatabase database =
          new RocksDatabase(
              directory,
              options,
              new ReplacementSpace(),
              new UnlistedFiles(
                  directory.resolveSibling(directory.getFileName() + ".unlisted"), directory),
              () -> 0)) {
        try (CheckpointWriter writer = database.beginUpdate(List.of(), false)) {
          writer.put(DELETED_KEY, value);
          writer.put(RETAINED_KEY, value);
          writer.commit();
        }
        try (CheckpointWriter writer = database.beginUpdate(List.of(), false)) {
          writer.write(RecordType.DELETE, ByteSlice.of(DELETED_KEY), new ByteSlice());
          writer.commit();
        }

        fileManager.setMaxAllowedSpaceUsage(value.length);
        assertThatThrownBy(database::reclaimSpace).isInstanceOf(DiskFullException.class);

        fileManager.setMaxAllowedSpaceUsage(0);
        database.reclaimSpace();
        assertThat(database.getSizeBytes()).isBetween(1L * value.length, 3L * value.length / 2);
      }
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void replacementThatCannotCreateItsDatabaseLeavesNoFiles() throws IOException {
    try (StorageEngine engine = RocksStorageEngine.open(directory, Settings.DEFAULTS)) {
      Database database = engine.openDatabase("row-0");
      Path nextGeneration = Files.createDirectory(directory.resolve("row-0/0000000002"));
      // RocksDB stages its IDENTITY file under this name, and /dev/full fails with ENOSPC.
      Files.createSymbolicLink(nextGeneration.resolve("000000.dbtmp"), Path.of("/dev/full"));

      assertThatThrownBy(() -> database.beginReplacement(0)).isInstanceOf(DiskFullException.class);

      assertThat(nextGeneration).doesNotExist();
      database.beginReplacement(0).close();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void databaseStaysWritableAfterAChangeOfItsOptionsWithoutSpace() throws IOException {
    List<Database> others = new ArrayList<>();
    try (RocksOptions options = new RocksOptions(Settings.DEFAULTS, 16 * 2 * (10 + 64));
        Database database = openDatabase("row-0", options)) {
      // RocksDB stages its changed options under its next file number.
      List<Path> links = linkToFullDevice("row-0/0000000001/OPTIONS-%06d.dbtmp");

      // The 17th database lowers each one's limit of 64 table files.
      while (others.size() < 16) {
        others.add(openDatabase("document-" + others.size(), options));
      }
      CompletableFuture.runAsync(() -> {}, options.getScheduler()::execute).join();
      others.forEach(Database::close);
      assertThat(links)
          .as("RocksDB deletes the file that it failed to write")
          .anyMatch(link -> !Files.isSymbolicLink(link));

      for (Path link : links) {
        Files.deleteIfExists(link);
      }
      try (CheckpointWriter writer = database.beginUpdate(List.of(), false)) {
        writer.put(RETAINED_KEY, new byte[1]);
        writer.commit();
      }
      try (Checkpoint checkpoint = database.openCheckpoint()) {
        assertThat(checkpoint.getAll(List.of(RETAINED_KEY))).containsExactly(new byte[1]);
      }
    }
  }

  /** RocksDB retries every 5 s. The timeout only ends the test if it never succeeds. */
  @Test
  @Timeout(60)
  @EnabledOnOs(OS.LINUX)
  void backgroundErrorClearsAfterTheFirstDatabaseWasDeleted() throws Exception {
    try (StorageEngine engine = RocksStorageEngine.open(directory, Settings.DEFAULTS)) {
      engine.openDatabase("row-0").close();
      engine.deleteDatabase("row-0");
      Database database = engine.openDatabase("row-1");
      // The flush of a range deletion writes a table under RocksDB's next file number.
      List<Path> links = linkToFullDevice("row-1/0000000001/%06d.sst");
      assertThat(tryDeleteRange(database)).isFalse();
      for (Path link : links) {
        Files.deleteIfExists(link);
      }

      while (!tryDeleteRange(database)) {
        Thread.sleep(50);
      }

      try (Checkpoint checkpoint = database.openCheckpoint()) {
        assertThat(checkpoint.getAll(List.of(RETAINED_KEY))).containsExactly(new byte[1]);
      }
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void databaseWhoseOpeningFoundNoSpaceOpensLaterWithItsData() throws IOException {
    try (StorageEngine engine = RocksStorageEngine.open(directory, Settings.DEFAULTS)) {
      try (Database database = engine.openDatabase("row-0")) {
        assertThat(tryDeleteRange(database)).isTrue();
      }
      // The files of an opening have unused numbers, except the one that stages a missing IDENTITY.
      Files.delete(directory.resolve("row-0/0000000001/IDENTITY"));
      Path link =
          Files.createSymbolicLink(
              directory.resolve("row-0/0000000001/000000.dbtmp"), Path.of("/dev/full"));

      assertThatThrownBy(() -> engine.openDatabase("row-0")).isInstanceOf(DiskFullException.class);

      Files.deleteIfExists(link);
      try (Checkpoint checkpoint = engine.openDatabase("row-0").openCheckpoint()) {
        assertThat(checkpoint.getAll(List.of(RETAINED_KEY))).containsExactly(new byte[1]);
      }
    }
  }

  /** The timeout only ends the test if RocksDB deadlocks. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @EnabledOnOs(OS.LINUX)
  void backgroundErrorClearsAfterAnotherDatabaseClosedWithSuchAnError() throws Exception {
    try (RocksOptions options = new RocksOptions(Settings.DEFAULTS)) {
      // A shared file manager would measure the free space here, and so keep each error pending.
      openDatabase("deleted", options).close();
      RocksDatabase.delete(directory.resolve("deleted"));
      Database database = openDatabase("row-1", options);
      List<Path> links = linkToFullDevice("row-1/0000000001/%06d.sst");
      try (Database other = openDatabase("row-0", options)) {
        linkToFullDevice("row-0/0000000001/%06d.sst");
        assertThat(tryDeleteRange(other)).isFalse();
      }
      assertThat(tryDeleteRange(database)).isFalse();

      for (Path link : links) {
        Files.deleteIfExists(link);
      }
      while (!tryDeleteRange(database)) {
        Thread.sleep(50);
      }
      try (Checkpoint checkpoint = database.openCheckpoint()) {
        assertThat(checkpoint.getAll(List.of(RETAINED_KEY))).containsExactly(new byte[1]);
      }
      database.close();
    }
  }

  private Database openDatabase(String name, RocksOptions options) throws IOException {
    return new RocksDatabase(
        directory.resolve(name),
        options,
        new ReplacementSpace(),
        new UnlistedFiles(directory.resolve(name + ".unlisted"), directory.resolve(name)),
        () -> 0);
  }

  private static boolean tryDeleteRange(Database database) throws IOException {
    try (CheckpointWriter writer =
        database.beginUpdate(List.of(new KeyRange(DELETED_KEY, RETAINED_KEY)), false)) {
      writer.put(RETAINED_KEY, new byte[1]);
      writer.commit();
      return true;
    } catch (DiskFullException _) {
      return false;
    }
  }

  /** Links {@code pathFormat} to /dev/full for each file number below 100. */
  private List<Path> linkToFullDevice(String pathFormat) throws IOException {
    List<Path> links = new ArrayList<>();
    for (int number = 0; number < 100; number++) {
      String name = String.format(Locale.ROOT, pathFormat, number);
      links.add(Files.createSymbolicLink(directory.resolve(name), Path.of("/dev/full")));
    }
    return links;
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void checkpointFileWithoutSpaceIsAFullDisk() throws IOException {
    try (FileChannel full = FileChannel.open(Path.of("/dev/full"), StandardOpenOption.WRITE)) {
      assertThatThrownBy(() -> SstCheckpointWriter.writeBuffered(full, ByteBuffer.allocate(1)))
          .isInstanceOf(DiskFullException.class);
    }
  }

  @Test
  void quotaErrorOfAnOpenDatabaseRequiresReopening() throws IOException {
    try (RocksOptions options = new RocksOptions(Settings.DEFAULTS)) {
      RocksInstance instance = RocksInstance.create(directory, options);

      assertThatThrownBy(
              () ->
                  instance.callNative(
                      () -> {
                        throw new RocksDBException("While appending to file: Disk quota exceeded");
                      }))
          .isInstanceOf(ReopenRequiredException.class);
      instance.close();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "No space left on device,true",
    "Disk quota exceeded,true",
    "Input/output error,false"
  })
  void errorWithoutASubcodeIsClassifiedByItsReason(String reason, boolean isDiskFull)
      throws IOException, RocksDBException {
    String state = "DB::Open() failed --- Unable to persist Options file: IO error: " + reason;
    Status status = new Status(Status.Code.IOError, Status.SubCode.None, state);
    try (RocksOptions options = new RocksOptions(Settings.DEFAULTS)) {
      RocksInstance instance = RocksInstance.create(directory, options);
      instance.close();

      assertThat(instance.translateException(new RocksDBException(status)))
          .isExactlyInstanceOf(isDiskFull ? DiskFullException.class : IOException.class);
    }
  }
}
