package io.twofold.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
  private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));

  private void write(String path, long position, String text) throws IOException {
    disk.open(path).write(position, ByteBuffer.wrap(text.getBytes(UTF_8)));
  }

  private void createDurably(String path, String text) throws IOException {
    write(path, 0, text);
    disk.open(path).sync();
    disk.syncDirectory("");
  }

  private String read(String path) throws IOException {
    ByteBuffer contents = ByteBuffer.allocate((int) disk.open(path).size());
    disk.open(path).read(0, contents);
    return new String(contents.array(), UTF_8);
  }

  @Test
  void powerLossDropsTearsAndReordersOnlyUnsyncedWrites() throws IOException {
    Set<String> outcomes = new HashSet<>();
    for (int i = 0; i < 200; i++) {
      createDurably("file", "synced....");
      write("file", 6, "ab");
      write("file", 8, "cd");
      disk.losePower();
      outcomes.add(read("file"));
    }
    assertThat(outcomes)
        .contains("synced....", "synceda...", "synced..cd", "syncedabcd")
        .allMatch(contents -> contents.startsWith("synced"));
  }

  @Test
  void unsyncedRenameIsAtomicButMayBeLost() throws IOException {
    Set<String> outcomes = new HashSet<>();
    for (int i = 0; i < 50; i++) {
      createDurably("current", "old");
      createDurably("next", "new");
      disk.rename("next", "current");
      disk.losePower();
      outcomes.add(disk.list("") + read("current"));
    }
    assertThat(outcomes).containsExactlyInAnyOrder("[current]new", "[current, next]old");
  }

  @Test
  void fullDiskRefusesGrowthButAllowsOverwrites() throws IOException {
    write("file", 0, "abcd");
    disk.setCapacityBytes(4);
    write("file", 0, "AB");
    assertThatThrownBy(() -> write("file", 3, "DE")).hasMessageContaining("No space left");
    assertThat(read("file")).isEqualTo("ABcd");
  }

  @Test
  void imageRestoresAnOldDisk() throws IOException {
    createDurably("file", "old");
    SimulatedDisk.Image image = disk.takeImage();
    createDurably("file", "new");
    createDurably("other", "new");
    disk.restoreImage(image);
    disk.losePower();
    assertThat(disk.list("")).containsExactly("file");
    assertThat(read("file")).isEqualTo("old");
  }

  @Test
  void bitRotChangesTheUsedPartOfAFile() throws IOException {
    createDurably("file", "a\0\0\0\0\0\0\0");
    assertThat(disk.flipRandomBit()).isTrue();
    assertThat(read("file")).doesNotStartWith("a").endsWith("\0\0\0\0\0\0\0");
  }
}
