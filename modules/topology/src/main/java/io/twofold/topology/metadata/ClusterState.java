package io.twofold.topology.metadata;

import io.twofold.model.ShardId;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Setting;
import io.twofold.runtime.Settings;
import io.twofold.topology.ProductVersions;
import io.twofold.topology.identity.ClusterIdentity;
import io.twofold.topology.split.SplitQueue;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;

/**
 * The part of the metadata that describes the cluster as a whole.
 *
 * @param foundingId see {@link ClusterIdentity}
 * @param clusterVersion see {@link ProductVersions}
 * @param settings the recorded values of {@link SharedSettings#replicated}
 * @param createdShards the shards that may have served, whose empty replicas are never new (R21)
 */
public record ClusterState(
    String foundingId,
    int clusterVersion,
    Settings settings,
    Set<ShardId> createdShards,
    SplitQueue splits) {
  static final ClusterState INITIAL =
      new ClusterState(
          ClusterIdentity.NONE,
          ProductVersions.NO_CLUSTER,
          Settings.DEFAULTS,
          Set.of(),
          SplitQueue.EMPTY);

  public ClusterState {
    createdShards = Collections.unmodifiableSet(new TreeSet<>(createdShards));
  }

  static ClusterState createLegacy(Set<ShardId> shards) {
    return new ClusterState(
        ClusterIdentity.LEGACY,
        ProductVersions.LEGACY_CLUSTER,
        Settings.DEFAULTS,
        shards,
        SplitQueue.EMPTY);
  }

  public boolean hasSetting(Setting<?> setting) {
    return settings.overrides().containsKey(setting.key());
  }

  public boolean hasFoundingId() {
    return ClusterIdentity.isFoundingId(foundingId);
  }

  public ClusterState withFounding(String newFoundingId, int newClusterVersion) {
    return new ClusterState(newFoundingId, newClusterVersion, settings, createdShards, splits);
  }

  public ClusterState withSetting(String key, String value) {
    return new ClusterState(
        foundingId, clusterVersion, settings.with(key, value), createdShards, splits);
  }

  public ClusterState withCreatedShards(Set<ShardId> shards) {
    Set<ShardId> union = new TreeSet<>(createdShards);
    union.addAll(shards);
    return new ClusterState(foundingId, clusterVersion, settings, union, splits);
  }

  ClusterState withSplits(SplitQueue newSplits) {
    return new ClusterState(foundingId, clusterVersion, settings, createdShards, newSplits);
  }

  void encode(ByteWriter writer) {
    writer
        .writeString(foundingId)
        .writeVarint(clusterVersion)
        .writeStringMap(settings.overrides())
        .writeList(createdShards, (shard, output) -> output.writeVarint(shard.code()));
    splits.encode(writer);
  }

  static ClusterState decode(ByteReader reader, boolean hasSplits) {
    return new ClusterState(
        reader.readString(),
        reader.readVarintAsInt(),
        new Settings(reader.readStringMap()),
        new TreeSet<>(reader.readList(input -> ShardId.fromCode(input.readVarintAsInt()))),
        hasSplits ? SplitQueue.decode(reader) : SplitQueue.EMPTY);
  }
}
