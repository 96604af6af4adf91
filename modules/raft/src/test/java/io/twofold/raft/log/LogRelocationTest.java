package io.twofold.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.simulation.SimulatedDisk;
import org.junit.jupiter.api.Test;

/** Reclamation of the segments that follow the entries of a group that cannot checkpoint. */
final class LogRelocationTest {
  private static final int ENTRY_BYTES = 1 << 20;

  /** Takes several chunks of the default size. */
  private static final int UNRELEASED_ENTRY_COUNT = 130;

  private static final int RELEASED_ENTRY_COUNT = 16;

  @Test
  void longUnreleasedTailDoesNotRetainTheSegmentsOfOtherGroups() {
    LogFixture fixture = new LogFixture(1);
    fixture.appendAndSync(2, UNRELEASED_ENTRY_COUNT, ENTRY_BYTES);
    fixture.appendAndSync(1, RELEASED_ENTRY_COUNT, ENTRY_BYTES);
    fixture.getGroup(1).release(RELEASED_ENTRY_COUNT);

    long maxBytes = (UNRELEASED_ENTRY_COUNT + RELEASED_ENTRY_COUNT / 2L) * ENTRY_BYTES;
    SimulatedDisk disk = fixture.node.disk();
    fixture.world.tryRunUntil(1_500, () -> disk.getUsedBytes() < maxBytes);

    assertThat(disk.getUsedBytes()).isLessThan(maxBytes);
  }
}
