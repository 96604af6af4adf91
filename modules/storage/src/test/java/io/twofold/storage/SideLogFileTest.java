package io.twofold.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SideLogFileTest {
  private static final byte[] FIRST = {1, 2, 3};
  private static final byte[] SECOND = {4, 5};

  @Test
  void recordsOutlastAReopeningAndEndAtAnyTornOrChangedByte(@TempDir Path directory)
      throws IOException {
    try (StorageEngine engine = RocksStorageEngine.open(directory, Settings.DEFAULTS)) {
      try (Database database = engine.openDatabase("row-0")) {
        database.openSideLog().appendRecord(FIRST);
        database.openSideLog().appendRecord(SECOND);
      }
      SideLog log = engine.openDatabase("row-0").openSideLog();
      assertThat(readRecords(log, true)).containsExactly(FIRST, SECOND);

      Path file = directory.resolve("row-0/0000000001/SIDE-LOG");
      byte[] intact = Files.readAllBytes(file);
      for (int offset = 8 + FIRST.length + 1; offset < intact.length; offset++) {
        Files.write(file, Arrays.copyOf(intact, offset));
        assertThat(readRecords(log, false)).containsExactly(FIRST);
        byte[] changed = intact.clone();
        changed[offset] ^= 1;
        Files.write(file, changed);
        assertThat(readRecords(log, false)).containsExactly(FIRST);
      }

      log.clear();
      assertThat(readRecords(log, true)).isEmpty();
    }
  }

  private static List<byte[]> readRecords(SideLog log, boolean expectsIntact) throws IOException {
    List<byte[]> records = new ArrayList<>();
    assertThat(log.readRecords(records::add)).isEqualTo(expectsIntact);
    return records;
  }
}
