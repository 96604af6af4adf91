package io.twofold.topology.identity;

import io.twofold.model.ShardId;
import io.twofold.raft.LogPosition;
import io.twofold.raft.TermGaps;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.topology.recovery.ReplicaReport;

/** The positions that one replica of a coordinator shard has, for {@link CoordinatorAudit}. */
record CoordinatorLog(ShardId shard, LogPosition last, TermGaps gaps) {
  static CoordinatorLog of(ReplicaReport report) {
    return new CoordinatorLog(report.shard(), report.log().last(), report.log().termGaps());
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
