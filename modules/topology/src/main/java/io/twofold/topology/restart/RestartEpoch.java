package io.twofold.topology.restart;

import io.twofold.model.ShardId;
import io.twofold.raft.EpochCut;
import io.twofold.raft.LogPosition;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * One resumption of shards that had no recovered majority (R301).
 *
 * @param number exceeds the parent's by 1
 * @param id drawn at random
 * @param metadataVersion the cut of the metadata shard, which every epoch has
 * @param cuts those of the shards that resume
 */
record RestartEpoch(
    long number,
    long id,
    long parentId,
    long metadataVersion,
    long catalogVersion,
    Map<ShardId, EpochCut> cuts) {
  RestartEpoch {
    cuts = Collections.unmodifiableMap(new TreeMap<>(cuts));
  }

  /** Returns whether some cut is beyond that of {@code sibling}, and none is before it (R304). */
  boolean dominates(RestartEpoch sibling) {
    return passesCutOf(sibling) && !sibling.passesCutOf(this);
  }

  private boolean passesCutOf(RestartEpoch other) {
    return metadataVersion > other.metadataVersion
        || cuts.entrySet().stream()
            .anyMatch(entry -> other.isBeyondCut(entry.getKey(), entry.getValue().last()));
  }

  /** The log of the metadata shard grows before its epoch commits, so only its version counts. */
  boolean isBeyondCut(ShardId shard, LogPosition position) {
    EpochCut cut = cuts.get(shard);
    return cut != null && !shard.equals(ShardId.METADATA) && !cut.last().reaches(position);
  }

  /** Returns whether {@code position} is beyond the cut, and yet from before this epoch. */
  boolean hasGivenUp(ShardId shard, LogPosition position) {
    EpochCut cut = cuts.get(shard);
    return cut != null && position.term() <= cut.term() && isBeyondCut(shard, position);
  }

  static RestartEpoch decode(ByteReader reader) {
    return new RestartEpoch(
        reader.readVarint(),
        reader.readLong(),
        reader.readLong(),
        reader.readVarint(),
        reader.readVarint(),
        decodeCuts(reader));
  }

  private static Map<ShardId, EpochCut> decodeCuts(ByteReader reader) {
    Map<ShardId, EpochCut> cuts = new TreeMap<>();
    for (int count = reader.readVarintAsInt(); count > 0; count--) {
      cuts.put(ShardId.fromCode(reader.readVarintAsInt()), EpochCut.decode(reader));
    }
    return cuts;
  }

  void encode(ByteWriter writer) {
    writer.writeVarint(number).writeLong(id).writeLong(parentId);
    writer.writeVarint(metadataVersion).writeVarint(catalogVersion).writeVarint(cuts.size());
    cuts.forEach((shard, cut) -> cut.encode(writer.writeVarint(shard.code())));
  }
}
