package io.twofold.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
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
      assertThat(disk.getUsableBytes())
          .isLessThanOrEqualTo(Files.getFileStore(volume).getTotalSpace());
    } finally {
      Files.deleteIfExists(volume.resolve("file"));
      Files.delete(volume);
    }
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
