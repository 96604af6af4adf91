package io.twofold.topology.recovery;

import io.twofold.model.ShardId;
import io.twofold.raft.Expulsion;
import io.twofold.raft.LogPosition;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The period between two recoveries of a cluster. Nodes of different epochs exchange no message
 * (R40).
 *
 * @param number counts the recoveries
 * @param id drawn at random; 0 before the first recovery
 * @param previousId the id of the epoch that this one follows
 * @param expelledIds the nodes that this recovery and all earlier ones expelled
 * @param metadataVersion the highest that any survivor held
 * @param sources the newest surviving log of each shard
 * @param salvageTerm 0 unless the cluster was salvaged; see {@link Expulsion#salvageTerm}
 * @param losses what a salvaged cluster lacks, for operators
 */
public record Epoch(
    long number,
    long id,
    long previousId,
    SortedSet<Integer> expelledIds,
    long metadataVersion,
    SortedMap<ShardId, Source> sources,
    long salvageTerm,
    List<String> losses)
    implements Message {
  public static final Epoch FIRST =
      new Epoch(
          0, 0, 0, Collections.emptySortedSet(), 0, Collections.emptySortedMap(), 0, List.of());

  /** The end of a log, and its node. */
  public record Source(int nodeId, LogPosition last) {}

  /** Returns whether the cluster has lost data, and so serves only backups. */
  public boolean isSalvaged() {
    return salvageTerm > 0;
  }

  /**
   * Returns whether the replica of {@code shard} on {@code nodeId} alone serves a salvaged shard.
   */
  public boolean isSalvageSource(ShardId shard, int nodeId) {
    Source source = sources.get(shard);
    return isSalvaged() && source != null && source.nodeId == nodeId;
  }

  /**
   * Returns whether this epoch has replaced {@code other}, which the node {@code holderId} stored
   * before it failed, by expelling that node.
   */
  public boolean supersedes(Epoch other, int holderId) {
    return id != other.id
        && previousId == other.previousId
        && number == other.number
        && expelledIds.contains(holderId);
  }

  /** Returns the end of the newest log of {@code shard} at the start of this epoch. */
  public LogPosition getFloor(ShardId shard) {
    Source source = sources.get(shard);
    return source == null ? LogPosition.ORIGIN : source.last;
  }

  public Expulsion getExpulsion(ShardId shard, int nodeId) {
    return new Expulsion(
        expelledIds, getFloor(shard), isSalvageSource(shard, nodeId) ? salvageTerm : 0);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeVarint(number)
        .writeLong(id)
        .writeLong(previousId)
        .writeList(expelledIds, (nodeId, output) -> output.writeVarint(nodeId))
        .writeVarint(metadataVersion)
        .writeVarint(sources.size());
    sources.forEach(
        (shard, source) ->
            source.last.encode(writer.writeVarint(shard.code()).writeVarint(source.nodeId)));
    writer.writeVarint(salvageTerm).writeList(losses, (text, output) -> output.writeString(text));
  }

  public static Epoch decode(ByteReader reader) {
    return new Epoch(
        reader.readVarint(),
        reader.readLong(),
        reader.readLong(),
        new TreeSet<>(reader.readList(ByteReader::readVarintAsInt)),
        reader.readVarint(),
        decodeSources(reader),
        reader.readVarint(),
        reader.readList(ByteReader::readString));
  }

  public String toText() {
    return Base64.getEncoder().encodeToString(toBytes());
  }

  public static Epoch parseText(String text) {
    return decode(new ByteReader(Base64.getDecoder().decode(text)));
  }

  private static SortedMap<ShardId, Source> decodeSources(ByteReader reader) {
    SortedMap<ShardId, Source> sources = new TreeMap<>();
    for (int count = reader.readVarintAsInt(); count > 0; count--) {
      sources.put(
          ShardId.fromCode(reader.readVarintAsInt()),
          new Source(reader.readVarintAsInt(), LogPosition.decode(reader)));
    }
    return sources;
  }
}
