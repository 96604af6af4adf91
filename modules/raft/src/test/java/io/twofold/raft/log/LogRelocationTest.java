package io.twofold.raft.log;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.simulation.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Reclamation of the segments that follow the entries of a group that cannot checkpoint. */
final class LogRelocationTest {
  private static final int ENTRY_BYTES = 1 << 20;

  /** Just exceeds the 128 MiB that one relocation copies. */
  private static final int UNRELEASED_ENTRY_COUNT = 130;

  private static final int RELEASED_ENTRY_COUNT = 16;

  @Test
  @ExpectedToFail(
      value = "unreleased entries of more than 128 MiB are never relocated",
      withExceptions = MultipleFailuresError.class)
  void longUnreleasedTailDoesNotRetainTheSegmentsOfOtherGroups() {
    LogFixture fixture = new LogFixture(1);
    fixture.appendAndSync(2, UNRELEASED_ENTRY_COUNT, ENTRY_BYTES);
    fixture.appendAndSync(1, RELEASED_ENTRY_COUNT, ENTRY_BYTES);
    fixture.getGroup(1).release(RELEASED_ENTRY_COUNT);

    long maxBytes = (UNRELEASED_ENTRY_COUNT + RELEASED_ENTRY_COUNT / 2L) * ENTRY_BYTES;
    SimulatedDisk disk = fixture.node.disk();
    fixture.world.tryRunUntil(1_500, () -> disk.getUsedBytes() < maxBytes);

    assertSoftly(softly -> softly.assertThat(disk.getUsedBytes()).isLessThan(maxBytes));
  }
}
