package io.twofold.storage;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.runtime.Settings;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The write of RocksDB's manifest fails during an ingestion. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class RocksManifestFailureTest {
  private static final Path FULL_DEVICE = Path.of("/dev/full");
  private static final List<byte[]> KEYS = List.of(new byte[] {1, 1}, new byte[] {1, 2});

  @TempDir Path directory;

  @Test
  void restartFindsThePreviousCheckpoint() throws Throwable {
    try (StorageEngine engine = RocksStorageEngine.open(directory, Settings.DEFAULTS)) {
      Database database = engine.openDatabase("row-0");
      writeVersion(database, 1);
      redirectManifestToFullDevice();

      assertThatThrownBy(() -> writeVersion(database, 2)).isInstanceOf(DiskFullException.class);

      assertVersion(database, 1);
    }

    try (StorageEngine engine = RocksStorageEngine.open(directory, Settings.DEFAULTS)) {
      Database database = engine.openDatabase("row-0");
      assertVersion(database, 1);
      writeVersion(database, 3);
      assertVersion(database, 3);
    }
  }

  /** RocksDB retries every 5 s. */
  @Test
  void laterCheckpointSucceedsAndSurvivesARestart() throws Throwable {
    try (StorageEngine engine = RocksStorageEngine.open(directory, Settings.DEFAULTS)) {
      Database database = engine.openDatabase("row-0");
      writeVersion(database, 1);
      redirectManifestToFullDevice();
      assertThat(tryWriteVersion(database, 2)).isFalse();

      while (!tryWriteVersion(database, 3)) {
        Thread.sleep(50);
      }

      assertVersion(database, 3);
    }

    try (StorageEngine engine = RocksStorageEngine.open(directory, Settings.DEFAULTS)) {
      assertVersion(engine.openDatabase("row-0"), 3);
    }
  }

  private static boolean tryWriteVersion(Database database, int version) throws IOException {
    try {
      writeVersion(database, version);
      return true;
    } catch (DiskFullException _) {
      return false;
    }
  }

  private static void writeVersion(Database database, int version) throws IOException {
    try (CheckpointWriter writer = database.beginUpdate(List.of(), false)) {
      for (byte[] key : KEYS) {
        writer.put(key, new byte[] {(byte) version});
      }
      writer.commit();
    }
  }

  private static void assertVersion(Database database, int version) throws IOException {
    try (Checkpoint checkpoint = database.openCheckpoint()) {
      assertThat(checkpoint.getAll(KEYS)).containsOnly(new byte[] {(byte) version});
    }
  }

  /** RocksDB keeps its manifest open, so only {@code dup2} can make a write fail with ENOSPC. */
  private void redirectManifestToFullDevice() throws Throwable {
    Linker linker = Linker.nativeLinker();
    MethodHandle dup2 =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("dup2"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    Path realDirectory = directory.toRealPath();
    int manifest =
        findDescriptor(
            path -> path.startsWith(realDirectory) && path.toString().contains("MANIFEST-"));
    try (OutputStream _ = Files.newOutputStream(FULL_DEVICE)) {
      assertThat((int) dup2.invokeExact(findDescriptor(FULL_DEVICE::equals), manifest))
          .isEqualTo(manifest);
    }
  }

  private static int findDescriptor(Predicate<Path> isTarget) throws IOException {
    for (Path link : Directories.list(Path.of("/proc/self/fd"))) {
      try {
        if (isTarget.test(Files.readSymbolicLink(link))) {
          return Integer.parseInt(link.getFileName().toString());
        }
      } catch (NoSuchFileException _) {
        // That descriptor was closed after the listing.
      }
    }
    throw new AssertionError("the process has no such open file");
  }
}
