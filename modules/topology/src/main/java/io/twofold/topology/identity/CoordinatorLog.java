package io.twofold.topology.identity;

import io.twofold.model.ShardId;
import io.twofold.raft.LogPosition;
import io.twofold.raft.TermGaps;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.topology.recovery.ReplicaReport;
import java.util.List;

/** The positions that one replica of a coordinator shard has, for {@link DependencySurvey}. */
record CoordinatorLog(ShardId shard, LogPosition last, TermGaps gaps) {
  static CoordinatorLog of(ReplicaReport report) {
    return new CoordinatorLog(report.shard(), report.log().last(), report.log().termGaps());
  }

  /** Returns whether no log reaches {@code position}, or a gap of one contains it. */
  static boolean isPositionMissing(List<CoordinatorLog> logs, LogPosition position) {
    return logs.stream().noneMatch(log -> log.last.reaches(position))
        || logs.stream().anyMatch(log -> log.gaps.contains(position));
  }

  static CoordinatorLog decode(ByteReader reader) {
    return new CoordinatorLog(
        ShardId.fromCode(reader.readVarintAsInt()),
        LogPosition.decode(reader),
        TermGaps.decode(reader));
  }

  void encode(ByteWriter writer) {
    last.encode(writer.writeVarint(shard.code()));
    gaps.encode(writer);
  }
}
