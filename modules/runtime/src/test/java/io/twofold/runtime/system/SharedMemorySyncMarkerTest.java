package io.twofold.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class SharedMemorySyncMarkerTest {
  private static final String CLUSTER_ID = "witness-test-" + ProcessHandle.current().pid();

  @Test
  @EnabledOnOs(OS.LINUX)
  void valueInAMemoryFileSystemOutlivesItsWriterUntilItIsDeleted() throws IOException {
    assertThat(writeAndReopen(Settings.DEFAULTS)).containsExactly(7);
    assertThat(SharedMemorySyncMarker.open(CLUSTER_ID, 1, Settings.DEFAULTS).read()).isNull();
    SharedMemorySyncMarker.deleteAll(CLUSTER_ID, Settings.DEFAULTS);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void fileThatCannotBeWrittenIsDeletedAndProvesNothing() throws IOException {
    Path file = SharedMemorySyncMarker.getFile(CLUSTER_ID, 1, Settings.DEFAULTS);
    Files.createSymbolicLink(file, Path.of("missing"));

    assertThat(writeAndReopen(Settings.DEFAULTS)).isNull();
  }

  @Test
  void directoryOnADiskProvesNothing() throws IOException {
    Settings settings =
        Settings.DEFAULTS.with(
            RuntimeSettings.SYNC_MARKER_DIRECTORY.key(),
            Path.of("target").toAbsolutePath().toString());
    assertThat(writeAndReopen(settings)).isNull();
  }

  @Test
  void locationIdChangesOnlyWithTheDirectory() throws IOException {
    assertThat(readLocationId("target/first"))
        .isEqualTo(readLocationId("target/./first"))
        .isNotEqualTo(readLocationId("target/second"));
  }

  private static long readLocationId(String directory) throws IOException {
    Settings settings =
        Settings.DEFAULTS.with(RuntimeSettings.SYNC_MARKER_DIRECTORY.key(), directory);
    return SharedMemorySyncMarker.open(CLUSTER_ID, 1, settings).getLocationId();
  }

  private static byte[] writeAndReopen(Settings settings) throws IOException {
    try {
      SharedMemorySyncMarker.open(CLUSTER_ID, 1, settings).write(new byte[] {7});
      assertThat(SharedMemorySyncMarker.open(CLUSTER_ID, 2, settings).read()).isNull();
      return SharedMemorySyncMarker.open(CLUSTER_ID, 1, settings).read();
    } finally {
      SharedMemorySyncMarker.deleteAll(CLUSTER_ID, settings);
    }
  }
}
