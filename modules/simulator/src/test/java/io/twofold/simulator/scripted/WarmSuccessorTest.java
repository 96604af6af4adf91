package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.simulation.CrashMode;
import io.twofold.simulator.Host;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The follower that takes a shard over needs no disk read for its records (R264). */
final class WarmSuccessorTest extends ScriptedCluster {
  private static final String DISK_READS = "twofold.storage.disk.reads";

  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void successorOfAFailedLeaderReadsCheckpointedRecordsFromMemory(StoreKind kind) {
    startCluster(kind, "memtable_memory=32KiB");
    Tally[] tallies =
        Stream.generate(() -> createTally(first.shard())).limit(20).toArray(Tally[]::new);
    // These push the earlier records out of every replica's memtable.
    for (int count = 0; count < 600; count++) {
      createTally(first.shard());
    }
    cluster.waitUntilSettled();
    Host leader = getLeader(first.shard());

    leader.machine().crash(CrashMode.PROCESS_KILL);
    world.runFor(2_000);
    long readCount = world.getCounter(DISK_READS);

    assertThat(readCounts(tallies)).containsOnly(0L);
    // The coordinator may look up the id.
    assertThat(world.getCounter(DISK_READS) - readCount).isLessThanOrEqualTo(1);
  }
}
