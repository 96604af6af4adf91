package io.twofold.topology.restart;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.raft.LogPosition;
import io.twofold.raft.LogSummary;
import io.twofold.raft.TermGaps;
import io.twofold.replication.Dependencies;
import io.twofold.topology.recovery.ReplicaReport;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordedPositionsTest {
  private static final ShardId PARENT = new ShardId(Role.ROW, 0);
  private static final LogSummary EMPTY_LOG =
      new LogSummary(0, LogPosition.ORIGIN, true, false, List.of(), new TermGaps(List.of(), null));

  /** R91. The index could lie within a term gap that release 0.7.0 has stored. */
  @Test
  void sealIsReportedWithoutItsIndex() {
    assertThat(listPositionsRecordedBy(ShardId.METADATA)).containsExactly(new LogPosition(3, 0));
  }

  @Test
  void voteIsReportedWithItsIndex() {
    assertThat(listPositionsRecordedBy(new ShardId(Role.COORDINATOR, 0)))
        .containsExactly(new LogPosition(3, 70));
  }

  private static List<LogPosition> listPositionsRecordedBy(ShardId shard) {
    Dependencies dependencies = new Dependencies();
    dependencies.recordPosition(PARENT.code(), 3, 70);
    ReplicaReport report =
        new ReplicaReport(shard, 0, EMPTY_LOG, dependencies.toBytes(), 0, 0, LogPosition.ORIGIN);
    return RecordedPositions.of(List.of(report)).listPositions(PARENT);
  }
}
