package io.twofold.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.twofold.simulation.CrashMode;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EntryReaderTest {
  private static final int LARGE_PAYLOAD_BYTES = 9 << 20;
  private static final int GROUP_COUNT = 6;

  private final LogFixture fixture = new LogFixture(1);

  @Test
  void holdsOneLargeEntryUntilItsCallbackHasRun() {
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      fixture.appendAndSync(groupId, 1, LARGE_PAYLOAD_BYTES);
    }
    fixture.node.restart(CrashMode.PROCESS_KILL);
    List<Long> heldCounts = new ArrayList<>();
    long initialCount = getReadCount();

    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      fixture
          .getGroup(groupId)
          .read(1, 1, entries -> heldCounts.add(getReadCount() - initialCount - heldCounts.size()));
    }
    fixture.world.runUntil("the reads return", 5_000, () -> heldCounts.size() == GROUP_COUNT);

    assertThat(heldCounts).containsOnly(1L);
  }

  @Test
  void removalOfAGroupDuringItsLargeReadDoesNotBlockTheNext() {
    fixture.appendAndSync(1, 1, LARGE_PAYLOAD_BYTES);
    fixture.appendAndSync(2, 1, LARGE_PAYLOAD_BYTES);
    List<LogEntry> removedEntries = new ArrayList<>();

    fixture.getGroup(1).read(1, 1, removedEntries::addAll);
    fixture.log.removeGroup(1);

    assertThat(fixture.readAll(2)).hasSize(1);
    assertThat(removedEntries).isEmpty();
  }

  @Test
  void readAllocatesALargeEntryOnce() {
    fixture.appendAndSync(1, 1, LARGE_PAYLOAD_BYTES);
    fixture.node.restart(CrashMode.PROCESS_KILL);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long initialBytes = threads.getCurrentThreadAllocatedBytes();

    fixture.readAll(1);

    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes)
        .isLessThan(LARGE_PAYLOAD_BYTES * 3L / 2);
  }

  private long getReadCount() {
    return fixture.world.getCounter("twofold.log.disk.reads");
  }
}
