package io.twofold.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.simulation.CrashMode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class EntryReaderTest {
  private static final int LARGE_PAYLOAD_BYTES = 9 << 20;
  private static final int GROUP_COUNT = 6;

  private final LogFixture fixture = new LogFixture(1);

  @Test
  @ExpectedToFail("limits5-2")
  void holdsOneLargeEntryUntilItsCallbackHasRun() {
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      fixture.appendAndSync(groupId, 1, LARGE_PAYLOAD_BYTES);
    }
    fixture.node.restart(CrashMode.PROCESS_KILL);
    List<Long> heldCounts = new ArrayList<>();

    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      fixture
          .getGroup(groupId)
          .read(1, 1, entries -> heldCounts.add(getReadCount() - heldCounts.size()));
    }
    fixture.world.runUntil("the reads return", 5_000, () -> heldCounts.size() == GROUP_COUNT);

    assertThat(heldCounts).containsOnly(1L);
  }

  private long getReadCount() {
    return fixture.world.getCounter("twofold.log.disk.reads");
  }
}
