package io.twofold.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class SystemDiskTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void logOnItsOwnVolumeFollowsThatVolume(@TempDir Path directory) throws IOException {
    Path volume = Files.createTempDirectory(Path.of("/dev/shm"), "twofold-test");
    Files.createSymbolicLink(directory.resolve("log"), volume);
    try (SystemDisk disk = new SystemDisk(directory);
        DiskFile file = disk.openLog("log/file")) {
      assertThat(file).isNotInstanceOf(DirectFile.class);
      assertThat(disk.getUsableBytes("log"))
          .isLessThanOrEqualTo(Files.getFileStore(volume).getTotalSpace());
    } finally {
      Files.deleteIfExists(volume.resolve("file"));
      Files.delete(volume);
    }
  }

  @Test
  void usableBytesAreKnownAfterTheNewestLogFileIsDeleted(@TempDir Path directory)
      throws IOException {
    try (SystemDisk disk = new SystemDisk(directory)) {
      disk.openLog("log/spare").close();
      disk.delete("log/spare");

      assertThat(disk.getUsableBytes("log")).isPositive();
    }
  }

  @Test
  void probeLeavesNoFileAndListingOmitsLostAndFound(@TempDir Path directory) throws IOException {
    Path lostAndFound = Files.createDirectories(directory.resolve("log/lost+found"));
    try (SystemDisk disk = new SystemDisk(directory)) {
      disk.probeVolume("log").join();
      disk.probeVolume("log").join();
      disk.probeVolume("absent").join();

      assertThat(disk.list("log")).isEmpty();
      assertThat(lostAndFound.getParent().toFile().list()).containsExactly("lost+found");
      assertThat(directory.resolve("absent")).doesNotExist();
    }
  }

  /** Direct I/O bypasses the page cache but not the device's, and only a sync flushes that. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void syncOfADirectFileCallsFdatasync(@TempDir Path directory) throws IOException {
    try (SystemDisk disk = new SystemDisk(directory)) {
      assertSyncForcesFile(new DirectFile(disk.open("file"), directory.resolve("file")), directory);
    }
  }

  @Test
  void syncOfABufferedFileCallsFdatasync(@TempDir Path directory) throws IOException {
    try (SystemDisk disk = new SystemDisk(directory)) {
      assertSyncForcesFile(disk.open("file"), directory);
    }
  }

  private static void assertSyncForcesFile(DiskFile file, Path directory) throws IOException {
    Path events = directory.resolve("events.jfr");
    try (file;
        Recording recording = new Recording()) {
      file.write(0, ByteBuffer.allocate(100));
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      file.sync();
      recording.stop();
      recording.dump(events);
    }
    assertThat(RecordingFile.readAllEvents(events))
        .extracting(event -> event.getString("path"))
        .contains(directory.resolve("file").toString());
  }

  @Test
  void logFileKeepsUnalignedAppendsAcrossRewritesOfItsEndAndReopening(@TempDir Path directory)
      throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    byte[] expected = new byte[8 << 20];
    random.nextBytes(expected);
    int end = 0;

    try (SystemDisk disk = new SystemDisk(directory)) {
      for (int maxLength : new int[] {100, 4096, 20_000}) {
        try (DiskFile file = disk.openLog("log/file")) {
          for (int i = 0; i < 30; i++) {
            int length = i == 20 ? 2 << 20 : random.nextInt(maxLength);
            file.write(end, ByteBuffer.wrap(expected, end, length));
            end += length;
            if (random.nextBoolean()) {
              file.write(end, ByteBuffer.allocate(random.nextInt(5000)));
            }
            ByteBuffer actual = ByteBuffer.allocate(end);
            file.read(0, actual);
            assertThat(actual.flip().mismatch(ByteBuffer.wrap(expected, 0, end))).isEqualTo(-1);
          }
        }
      }
    }
  }
}
