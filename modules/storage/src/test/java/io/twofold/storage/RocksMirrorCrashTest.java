package io.twofold.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.Settings;
import io.twofold.storage.CheckpointWriter.RecordType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Restarts RocksDB from the files of each step of a fork, and continues in each possible way. */
class RocksMirrorCrashTest {
  private static final String PARENT = "row-0";
  private static final String CHILD = "row-1";
  private static final byte[] KEY = {1};
  private static final long MIRROR_ID = 7;
  private static final String MIRROR_GENERATION = CHILD + "/0000000002";
  private static final List<CrashImage> IMAGES = new ArrayList<>();

  @TempDir static Path imageDirectory;
  @TempDir Path directory;

  /** {@code mirrorValue} is null without a readable mirror. */
  record CrashImage(String step, String childValue, String mirrorValue) {
    Path getPath() {
      return imageDirectory.resolve(step);
    }
  }

  @BeforeAll
  static void recordImages() throws IOException {
    try (StorageEngine engine = openEngine(imageDirectory.resolve("live"))) {
      Database parent = engine.openDatabase(PARENT);
      Database child = engine.openDatabase(CHILD);
      appendAndCommit(parent.beginUpdate(List.of(), false), "a");
      Mirror mirror = child.createMirror(MIRROR_ID, parent);
      Path linking = recordImage("linking", "", null).resolve(MIRROR_GENERATION);
      Files.delete(linking.resolve("MIRROR-" + MIRROR_ID));
      Files.move(linking, Path.of(linking + ".tmp"));
      Files.delete(
          recordImage("unmarked", "", null).resolve(MIRROR_GENERATION + "/MIRROR-" + MIRROR_ID));
      recordImage("linked", "", "a");
      try (CheckpointWriter writer = mirror.beginUpdate(List.of())) {
        append(writer, "b");
        writer.finishFile();
        recordImage("staged", "", "a");
        writer.commit();
      }
      recordImage("forked", "", "ab");
      for (String prefix : List.of("CURRENT", "MANIFEST", "0")) {
        Path discarding = recordImage("discarding-" + prefix, "", null);
        for (Path file : Directories.list(discarding.resolve(MIRROR_GENERATION))) {
          if (file.getFileName().toString().startsWith(prefix)) {
            Files.delete(file);
          }
        }
      }
      try (CheckpointWriter writer = child.beginReplacement(Long.MAX_VALUE)) {
        append(writer, "x");
        writer.finishFile();
        recordImage("replacing", "", "ab");
      }
      try (Checkpoint _ = child.openCheckpoint()) {
        mirror.promote();
        recordImage("promoting", "ab", null);
      }
      recordImage("promoted", "ab", null);
    }
  }

  static List<CrashImage> listImages() {
    return IMAGES;
  }

  @ParameterizedTest
  @MethodSource("listImages")
  void forkContinuesIfItsMirrorIsReadable(CrashImage image) throws IOException {
    try (StorageEngine engine = restart(image)) {
      Database child = engine.openDatabase(CHILD);
      assertThat(readValue(child.openCheckpoint())).isEqualTo(image.childValue());
      assertThat(findMirrorValue(child)).isEqualTo(image.mirrorValue());
      if (image.mirrorValue() != null) {
        requireNonNull(child.findMirror(MIRROR_ID)).promote();
      }
    }
    assertFinalState(image.mirrorValue() == null ? image.childValue() : image.mirrorValue());
  }

  @ParameterizedTest
  @MethodSource("listImages")
  void snapshotReplacesTheStateAfterTheMirrorWasRead(CrashImage image) throws IOException {
    try (StorageEngine engine = restart(image)) {
      Database child = engine.openDatabase(CHILD);
      assertThat(findMirrorValue(child)).isEqualTo(image.mirrorValue());
      appendAndCommit(child.beginReplacement(Long.MAX_VALUE), "snapshot");
    }
    assertFinalState("snapshot");
  }

  @ParameterizedTest
  @MethodSource("listImages")
  void snapshotHasNoRecordOfAnUnopenedMirror(CrashImage image) throws IOException {
    try (StorageEngine engine = restart(image)) {
      appendAndCommit(engine.openDatabase(CHILD).beginReplacement(Long.MAX_VALUE), "snapshot");
    }
    assertFinalState("snapshot");
  }

  @ParameterizedTest
  @MethodSource("listImages")
  void laterAttemptForks(CrashImage image) throws IOException {
    try (StorageEngine engine = restart(image)) {
      Mirror mirror =
          engine.openDatabase(CHILD).createMirror(MIRROR_ID + 1, engine.openDatabase(PARENT));
      appendAndCommit(mirror.beginUpdate(List.of()), "c");
      mirror.promote();
    }
    assertFinalState("ac");
  }

  @Test
  void replacementFailsAfterThePromotionOfALaterMirror() throws IOException {
    try (StorageEngine engine = restart(IMAGES.getFirst())) {
      Database child = engine.openDatabase(CHILD);
      CheckpointWriter writer = child.beginReplacement(Long.MAX_VALUE);
      child.createMirror(MIRROR_ID, engine.openDatabase(PARENT)).promote();
      assertThatThrownBy(() -> appendAndCommit(writer, "x")).hasMessageContaining("is older than");
    }
    assertFinalState("a");
  }

  private void assertFinalState(String expectedValue) throws IOException {
    try (StorageEngine engine = openEngine(directory)) {
      assertThat(readValue(engine.openDatabase(PARENT).openCheckpoint())).isEqualTo("a");
      Database child = engine.openDatabase(CHILD);
      assertThat(readValue(child.openCheckpoint())).isEqualTo(expectedValue);
      assertThat(findMirrorValue(child)).isNull();
    }
  }

  private StorageEngine restart(CrashImage image) throws IOException {
    copyFiles(image.getPath(), directory);
    return openEngine(directory);
  }

  private static StorageEngine openEngine(Path path) throws IOException {
    return RocksStorageEngine.open(path, Settings.DEFAULTS);
  }

  private static Path recordImage(String step, String childValue, String mirrorValue)
      throws IOException {
    CrashImage image = new CrashImage(step, childValue, mirrorValue);
    IMAGES.add(image);
    copyFiles(imageDirectory.resolve("live"), image.getPath());
    return image.getPath();
  }

  private static void copyFiles(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        Path copy = target.resolve(source.relativize(path));
        Files.createDirectories(copy.getParent());
        Files.copy(path, copy);
      }
    }
  }

  private static String findMirrorValue(Database child) throws IOException {
    Mirror mirror = child.findMirror(MIRROR_ID);
    try {
      return mirror == null ? null : readValue(mirror.openCheckpoint());
    } catch (DamagedDataException _) {
      return null;
    }
  }

  private static String readValue(Checkpoint checkpoint) throws IOException {
    try (checkpoint) {
      byte[] value = checkpoint.getAll(List.of(KEY)).getFirst();
      return value == null ? "" : new String(value, UTF_8);
    }
  }

  private static void append(CheckpointWriter writer, String suffix) throws IOException {
    writer.write(RecordType.APPEND, ByteSlice.of(KEY), ByteSlice.of(suffix.getBytes(UTF_8)));
  }

  private static void appendAndCommit(CheckpointWriter writer, String suffix) throws IOException {
    try (writer) {
      append(writer, suffix);
      writer.commit();
    }
  }
}
