package io.twofold.topology.health;

import io.twofold.model.ShardId;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.List;

/**
 * What each node tells every other.
 *
 * @param incarnation drawn at random at each start of the node
 * @param eligibility as far as the node itself can tell
 * @param isFull whether the node's disk has no space for new data
 * @param isWarmingUp whether the node's JIT compiler is busy, so that it runs new work slowly
 * @param cpuPercent the utilization of the machine's cores
 * @param warnings empty unless a replica of the node, or a follower of one, is not in service
 * @param nodeWarnings problems of the node itself, such as its settings or its certificate
 * @param reachableDatabases the first shard of each database that answers the node's probes. Only
 *     those are probed whose failure a leader of one of the node's shards reports.
 */
public record Heartbeat(
    long incarnation,
    long wallClockMs,
    long metadataVersion,
    LeaderEligibility eligibility,
    boolean isFull,
    boolean isWarmingUp,
    int cpuPercent,
    List<Leadership> leaderships,
    List<Warning> warnings,
    List<String> nodeWarnings,
    List<DatabaseReports.Report> databases,
    List<ShardId> reachableDatabases,
    List<ExpiryProgress> expiry)
    implements Message {
  public static final int INTERVAL_MS = 100;

  /**
   * A leadership and what its {@link CommitProbe} has found.
   *
   * @param hasProgressed whether a probe has succeeded in this term
   * @param stallMs the time since the last such probe, or else since the start of the leadership
   * @param needsFullNode whether the replicas with space are too far behind to form a quorum
   */
  public record Leadership(
      ShardId shard,
      long term,
      boolean hasProgressed,
      long stallMs,
      boolean needsFullNode,
      long sizeBytes,
      long writeBytesPerSecond) {}

  public record Warning(ShardId shard, String text) {
    /**
     * The text by which the planner learns that a shard does not fit on a node that is not full.
     */
    public static final String NO_SPACE_FOR_COPY = "lacks the disk space for a copy of the shard";
  }

  public static Heartbeat decode(ByteReader reader) {
    return new Heartbeat(
        reader.readLong(),
        reader.readLong(),
        reader.readVarint(),
        reader.readEnum(LeaderEligibility.values()),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readVarintAsInt(),
        reader.readList(
            input ->
                new Leadership(
                    decodeShard(input),
                    input.readVarint(),
                    input.readBoolean(),
                    input.readVarint(),
                    input.readBoolean(),
                    input.readVarint(),
                    input.readVarint())),
        reader.readList(input -> new Warning(decodeShard(input), input.readString())),
        reader.readList(ByteReader::readString),
        reader.readList(DatabaseReports.Report::decode),
        reader.readList(Heartbeat::decodeShard),
        reader.readList(ExpiryProgress::decode));
  }

  private static ShardId decodeShard(ByteReader reader) {
    return ShardId.fromCode(reader.readVarintAsInt());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeLong(incarnation)
        .writeLong(wallClockMs)
        .writeVarint(metadataVersion)
        .writeEnum(eligibility)
        .writeBoolean(isFull)
        .writeBoolean(isWarmingUp)
        .writeVarint(cpuPercent)
        .writeList(
            leaderships,
            (leadership, output) ->
                output
                    .writeVarint(leadership.shard.code())
                    .writeVarint(leadership.term)
                    .writeBoolean(leadership.hasProgressed)
                    .writeVarint(leadership.stallMs)
                    .writeBoolean(leadership.needsFullNode)
                    .writeVarint(leadership.sizeBytes)
                    .writeVarint(leadership.writeBytesPerSecond))
        .writeList(
            warnings,
            (warning, output) -> output.writeVarint(warning.shard.code()).writeString(warning.text))
        .writeList(nodeWarnings, (text, output) -> output.writeString(text))
        .writeList(databases, DatabaseReports.Report::encode)
        .writeList(reachableDatabases, (shard, output) -> output.writeVarint(shard.code()))
        .writeList(expiry, ExpiryProgress::encode);
  }
}
