package io.twofold.topology.metadata;

import io.twofold.model.Catalog;
import io.twofold.model.IndexSortTypes;
import io.twofold.model.NodeState;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Feature;
import io.twofold.runtime.Message;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.placement.LeaderZones;
import io.twofold.topology.placement.Placement;
import io.twofold.topology.placement.ReplicaCount;
import io.twofold.topology.placement.ShardPlacement;
import io.twofold.topology.split.SplitAttempt;
import io.twofold.topology.split.SplitQueue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** One version of what the metadata shard holds. Version 0 is derived from the configuration. */
public record ClusterMetadata(
    long version,
    Catalog catalog,
    List<Member> members,
    NavigableMap<ShardId, ShardPlacement> placement,
    ChangeLog changeLog,
    ClusterState state)
    implements Message {
  private static final int FORMAT_VERSION = 3;

  public ClusterMetadata {
    members = List.copyOf(members);
    placement = Collections.unmodifiableNavigableMap(new TreeMap<>(placement));
  }

  public static ClusterMetadata createInitial(ClusterConfig config) {
    List<Member> members =
        config.getFoundingNodes().stream().map(node -> new Member(node, NodeState.ACTIVE)).toList();
    return new ClusterMetadata(
        0,
        Catalog.EMPTY,
        members,
        Placement.createInitial(config),
        ChangeLog.EMPTY,
        ClusterState.INITIAL.withSetting(
            ReplicaCount.KEY, Integer.toString(config.replicationFactor())));
  }

  public ClusterMetadata withCatalog(Catalog changed) {
    Catalog newCatalog =
        Feature.INDEX_SORT_TYPES.isEnabledAt(state.clusterVersion())
            ? IndexSortTypes.alterRereadTables(
                catalog,
                IndexSortTypes.updateIndexes(
                    changed,
                    Math.max(changed.version(), catalog.version() + 1),
                    Feature.FURTHER_SORT_TYPES.isEnabledAt(state.clusterVersion())))
            : changed;
    Catalog recorded =
        newCatalog.version() > catalog.version()
                && Feature.FORMER_DEFINITIONS.isEnabledAt(state.clusterVersion())
            ? CatalogCodec.recordFormerDefinitions(catalog, newCatalog)
            : newCatalog;
    return new ClusterMetadata(version, recorded, members, placement, changeLog, state);
  }

  public ClusterMetadata withNextVersion() {
    return withVersion(version + 1);
  }

  ClusterMetadata withVersion(long newVersion) {
    return new ClusterMetadata(newVersion, catalog, members, placement, changeLog, state);
  }

  public ClusterMetadata withChangeLog(ChangeLog newChangeLog) {
    return new ClusterMetadata(version, catalog, members, placement, newChangeLog, state);
  }

  public ClusterMetadata withState(ClusterState newState) {
    return new ClusterMetadata(version, catalog, members, placement, changeLog, newState);
  }

  /** Replaces the members, and plans the placement for them if that is a change. */
  public ClusterMetadata withMembers(List<Member> newMembers) {
    return newMembers.equals(members)
        ? this
        : new ClusterMetadata(
            version,
            catalog,
            newMembers,
            Placement.plan(newMembers, getReplicaCount(), getLeaderZones(), placement),
            changeLog,
            state);
  }

  /** Records a setting that the placement depends on, and plans the placement for it. */
  public ClusterMetadata withPlacementSetting(String key, String value) {
    return withState(state.withSetting(key, value)).withPlannedPlacement();
  }

  public ClusterMetadata withPlannedPlacement() {
    return withPlacement(Placement.plan(members, getReplicaCount(), getLeaderZones(), placement));
  }

  public ClusterMetadata withSplits(SplitQueue splits) {
    return withState(state.withSplits(splits));
  }

  public ClusterMetadata withAddedShard(ShardId shard, List<Integer> replicas) {
    return withPlacement(shard, _ -> ShardPlacement.of(replicas));
  }

  /** Gives version 0 a restored catalog, and places the shards that its splits have made. */
  public ClusterMetadata withRestoredCatalog(Catalog restored) {
    ShardMap shardMap = restored.changedShardMap();
    if (shardMap == null) {
      return withCatalog(restored);
    }
    NavigableMap<ShardId, ShardPlacement> extended =
        Placement.createInitial(listNodes(), getReplicaCount(), shardMap);
    extended.putAll(placement);
    // Each of the two plans is balanced only by itself.
    return withCatalog(restored).withPlacement(extended).withPlannedPlacement();
  }

  private ClusterMetadata withPlacement(NavigableMap<ShardId, ShardPlacement> newPlacement) {
    return new ClusterMetadata(version, catalog, members, newPlacement, changeLog, state);
  }

  public ClusterMetadata withPlacement(ShardId shard, UnaryOperator<ShardPlacement> change) {
    NavigableMap<ShardId, ShardPlacement> changed = new TreeMap<>(placement);
    changed.put(shard, change.apply(getPlacement(shard)));
    return withPlacement(changed);
  }

  /** Returns the nodes of all members, removed ones included. */
  public List<NodeConfig> listNodes() {
    return members.stream().map(Member::node).toList();
  }

  /** Returns whether {@code nodeId} is a member, removed or not. */
  public boolean hasMember(int nodeId) {
    return members.stream().anyMatch(member -> member.id() == nodeId);
  }

  /**
   * Returns whether {@code other} has a member that this version lacks, and so is no ancestor of
   * it: even a removed member stays listed. A version without a founding id may be uncommitted.
   */
  public boolean lacksMemberOf(ClusterMetadata other) {
    return other.state.hasFoundingId()
        && !other.members.stream().map(Member::id).allMatch(this::hasMember);
  }

  public boolean isDrained(int nodeId) {
    return members.stream()
        .anyMatch(member -> member.id() == nodeId && member.state() == NodeState.DRAINED);
  }

  public List<Integer> listCurrentMemberIds() {
    return members.stream()
        .filter(member -> member.state() != NodeState.REMOVED)
        .map(Member::id)
        .toList();
  }

  public List<Integer> listRemovedNodeIds() {
    // Each HTTP request and heartbeat asks, so this builds no stream.
    List<Integer> nodeIds = new ArrayList<>(0);
    for (Member member : members) {
      if (member.state() == NodeState.REMOVED) {
        nodeIds.add(member.id());
      }
    }
    return nodeIds;
  }

  /** Returns whether a member that is not removed has the peer address of {@code node}. */
  public boolean isAddressInUse(NodeConfig node) {
    return members.stream()
        .anyMatch(
            member ->
                member.state() != NodeState.REMOVED && member.node().hasSamePeerAddress(node));
  }

  public Set<String> listRemovedNodeNames() {
    return members.stream()
        .filter(member -> member.state() == NodeState.REMOVED)
        .map(member -> member.node().name())
        .collect(Collectors.toSet());
  }

  /**
   * The child of an undecided split is on that split's voters, and any other unknown shard nowhere.
   */
  public ShardPlacement getPlacement(ShardId shard) {
    ShardPlacement known = placement.get(shard);
    return known != null
        ? known
        : ShardPlacement.of(
            state
                .splits()
                .findUndecided()
                .filter(attempt -> attempt.child().equals(shard))
                .map(SplitAttempt::voters)
                .orElse(List.of()));
  }

  /** Returns whether a replica of {@code shard} on {@code nodeId} is obsolete. */
  public boolean hasMovedFrom(ShardId shard, int nodeId) {
    return version > 0 && !getPlacement(shard).getHolders().contains(nodeId);
  }

  /** Returns whether {@code other} places a shard on {@code nodeId} that this version does not. */
  public boolean removesReplicaOf(ClusterMetadata other, int nodeId) {
    return other.placement.keySet().stream()
        .anyMatch(shard -> !other.hasMovedFrom(shard, nodeId) && hasMovedFrom(shard, nodeId));
  }

  public boolean holdsReplica(int nodeId) {
    return placement.values().stream().anyMatch(shard -> shard.getHolders().contains(nodeId));
  }

  /** Returns the node ids of a shard's replicas; the first is the preferred leader. */
  public List<Integer> getReplicas(ShardId shard) {
    return getPlacement(shard).replicas();
  }

  /**
   * Returns a shard's replicas in the order in which they should lead. Successors follow the order
   * of the leader zones. Within one, they alternate among the shards of one preferred leader, so
   * that they share its shards equally if it fails.
   */
  public List<Integer> listLeadersByPreference(ShardId shard) {
    List<Integer> nodeIds = new ArrayList<>(List.of(getReplicas(shard).getFirst()));
    Map<Integer, List<Integer>> successorsByZoneRank =
        getReplicas(shard).stream()
            .skip(1)
            .sorted()
            .collect(Collectors.groupingBy(this::getZoneRank, TreeMap::new, Collectors.toList()));
    for (List<Integer> successors : successorsByZoneRank.values()) {
      Collections.rotate(successors, listShardsOfPreferredLeader(shard).indexOf(shard));
      nodeIds.addAll(successors);
    }
    return List.copyOf(nodeIds);
  }

  /** Returns the {@linkplain LeaderZones#getRank rank} of a member's zone. */
  public int getZoneRank(int nodeId) {
    Member member =
        members.stream().filter(other -> other.id() == nodeId).findFirst().orElseThrow();
    return getLeaderZones().getRank(member.node().zone());
  }

  private LeaderZones getLeaderZones() {
    return LeaderZones.parse(state.settings().overrides().getOrDefault(LeaderZones.KEY, ""));
  }

  /**
   * Returns the rank of a shard among those of its role and preferred leader, from 0 to below 1.
   */
  public double getPositionAtPreferredLeader(ShardId shard) {
    List<ShardId> siblings = listShardsOfPreferredLeader(shard);
    return (double) siblings.indexOf(shard) / siblings.size();
  }

  private List<ShardId> listShardsOfPreferredLeader(ShardId shard) {
    int nodeId = getReplicas(shard).getFirst();
    return placement.keySet().stream()
        .filter(other -> other.role() == shard.role() && getReplicas(other).getFirst() == nodeId)
        .toList();
  }

  /** Returns whether a move of some shard of {@code role} is planned or in progress. */
  public boolean hasMoves(Role role) {
    return placement.entrySet().stream()
        .filter(entry -> entry.getKey().role() == role)
        .anyMatch(entry -> entry.getValue().move() != null || entry.getValue().needsMove());
  }

  /** Returns the count that each shard has once its moves end. Releases before 0.5.0 set none. */
  public int getReplicaCount() {
    String value = state.settings().overrides().get(ReplicaCount.KEY);
    return value == null ? getReplicas(ShardId.METADATA).size() : Integer.parseInt(value);
  }

  /** Returns the count to assume for a placement that may be older or newer than this one. */
  public int getMinReplicaCount() {
    return hasUnreplicatedShard() ? 1 : 3;
  }

  /** Returns whether some shard has, or is about to have, only one replica. */
  public boolean hasUnreplicatedShard() {
    return getReplicaCount() == 1
        || placement.values().stream()
            .anyMatch(
                shard -> shard.replicas().size() == 1 || shard.getEventualReplicas().size() == 1);
  }

  @Override
  public void encode(ByteWriter writer) {
    CatalogCodec.encode(catalog, writer.writeByte(FORMAT_VERSION).writeVarint(version));
    writer
        .writeList(members, Member::encode)
        .writeList(
            placement.entrySet(),
            (entry, output) -> entry.getValue().encode(output.writeVarint(entry.getKey().code())));
    changeLog.encode(writer);
    state.encode(writer);
  }

  public static ClusterMetadata decode(ByteReader reader) {
    int formatVersion = reader.readByte();
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new DecodingException(
          "cluster metadata has format version " + formatVersion + ", expected " + FORMAT_VERSION);
    }
    long version = reader.readVarint();
    Catalog catalog = CatalogCodec.decode(reader);
    List<Member> members = reader.readList(Member::decode);
    NavigableMap<ShardId, ShardPlacement> placement = new TreeMap<>();
    for (int count = reader.readVarintAsInt(); count > 0; count--) {
      placement.put(ShardId.fromCode(reader.readVarintAsInt()), ShardPlacement.decode(reader));
    }
    return new ClusterMetadata(
        version,
        catalog,
        members,
        placement,
        formatVersion == 1 ? ChangeLog.EMPTY : ChangeLog.decode(reader),
        formatVersion == 1
            ? ClusterState.createLegacy(placement.keySet())
            : ClusterState.decode(reader, formatVersion > 2));
  }
}
