package io.twofold.topology.recovery;

import io.twofold.model.ShardId;
import io.twofold.raft.LogPosition;
import io.twofold.raft.LogSummary;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;

/**
 * One replica's log, and some of the state that it would have if all of that log were committed.
 *
 * @param dependencies its {@link io.twofold.replication.Dependencies}, stored or in memory
 * @param stateVersion for the metadata shard, the metadata's version. For a shard with an external
 *     database, the highest fence that the log allows for. Otherwise 0.
 * @param catalogVersion for the metadata shard, the catalog's version. Otherwise 0.
 * @param committed the last entry that it knows to be committed. Is the origin in a decoded report.
 */
public record ReplicaReport(
    ShardId shard,
    int nodeId,
    LogSummary log,
    byte[] dependencies,
    long stateVersion,
    long catalogVersion,
    LogPosition committed) {
  ReplicaReport asMoved() {
    return new ReplicaReport(
        shard, nodeId, log.asMoved(), dependencies, stateVersion, catalogVersion, committed);
  }

  static ReplicaReport decode(ByteReader reader) {
    return new ReplicaReport(
        ShardId.fromCode(reader.readVarintAsInt()),
        reader.readVarintAsInt(),
        LogSummary.decode(reader),
        reader.readBytes(),
        reader.readLong(),
        reader.readVarint(),
        LogPosition.ORIGIN);
  }

  void encode(ByteWriter writer) {
    log.encode(writer.writeVarint(shard.code()).writeVarint(nodeId));
    writer.writeBytes(dependencies).writeLong(stateVersion).writeVarint(catalogVersion);
  }
}
