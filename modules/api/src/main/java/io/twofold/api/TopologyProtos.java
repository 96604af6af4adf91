package io.twofold.api;

import io.twofold.api.v1.Proto;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.ClusterStatus;
import io.twofold.model.NodeState;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardLoad;
import java.util.List;

/** Converts the cluster's status and the targets of {@code locate}. */
public final class TopologyProtos {
  private TopologyProtos() {}

  public static Proto.ClusterStatus toProto(ClusterStatus status) {
    return SplitProtos.createStatusBuilder(status.splits())
        .setCoordinatorShardCount(status.shardCounts().coordinator())
        .setRowShardCount(status.shardCounts().row())
        .setDocumentShardCount(status.shardCounts().document())
        .addAllNodes(status.nodes().stream().map(TopologyProtos::toProto).toList())
        .addAllShards(status.shards().stream().map(TopologyProtos::toProto).toList())
        .setClusterVersion(status.clusterVersion())
        .putAllSettings(status.settings())
        .setEpoch(status.recovery().epoch())
        .addAllExpelledNodes(status.recovery().expelledNodes())
        .addAllLosses(status.recovery().losses())
        .addAllExpiry(status.expiry().stream().map(ExpiryProtos::toProto).toList())
        .addAllStaleDatabases(
            status.staleDatabases().stream().map(TopologyProtos::toProto).toList())
        .build();
  }

  private static Proto.NodeStatus toProto(ClusterStatus.NodeStatus node) {
    Proto.NodeStatus.Builder proto =
        Proto.NodeStatus.newBuilder()
            .setName(node.name())
            .addAllRoles(toProtoRoles(node.roles()))
            .setZone(node.zone())
            .setHost(node.host())
            .setGrpcPort(node.grpcPort())
            .setHttpPort(node.httpPort())
            .setReachable(node.reachable())
            .setId(node.id())
            .setStateValue(node.state().ordinal())
            .addAllWarnings(node.warnings())
            .setFull(node.full())
            .setMaxClusterVersion(node.maxClusterVersion())
            .setCommitLatencyMs(node.commitLatencyMs())
            .setSlow(node.slow());
    return (node.version() == null ? proto : proto.setVersion(node.version())).build();
  }

  public static Proto.ShardStatus toProto(ClusterStatus.ShardStatus status) {
    Proto.ShardStatus.Builder proto =
        Proto.ShardStatus.newBuilder()
            .setRole(Proto.Role.valueOf(status.shard().role().name()))
            .setIndex(status.shard().index())
            .addAllReplicas(status.replicas())
            .addAllMovingTo(status.movingTo())
            .addAllWarnings(status.warnings())
            .setStalled(status.isStalled())
            .setNeedsFullNode(status.needsFullNode())
            .setSizeBytes(status.load().sizeBytes())
            .setWriteBytesPerSecond(status.load().writeBytesPerSecond())
            .setSplitAdvised(status.load().isSplitAdvised());
    if (status.database() != null) {
      proto.setDatabase(toProto(status.database()));
    }
    return (status.leader() == null ? proto : proto.setLeader(status.leader())).build();
  }

  private static Proto.DatabaseState toProto(ClusterStatus.DatabaseState state) {
    Proto.DatabaseState.Builder proto =
        Proto.DatabaseState.newBuilder()
            .setName(state.name())
            .setServing(state.isServing())
            .setUnflushedCount(state.unflushedCount())
            .setFlushLagMs(state.flushLagMs());
    return (state.problem() == null ? proto : proto.setProblem(state.problem())).build();
  }

  public static Proto.ClusterChange toProto(ClusterChange change) {
    Proto.ClusterChange.Builder proto = Proto.ClusterChange.newBuilder();
    if (change instanceof ClusterChange.AddNodes add) {
      proto.getAddBuilder().addAllNodes(add.nodes().stream().map(TopologyProtos::toProto).toList());
    } else if (change instanceof ClusterChange.Finalize) {
      proto.setFinalize(Proto.ClusterChange.Finalize.getDefaultInstance());
    } else if (change instanceof ClusterChange.DrainNodes drain) {
      proto.getDrainBuilder().addAllNames(drain.nodeNames());
    } else if (change instanceof ClusterChange.RemoveNodes remove) {
      proto.getRemoveBuilder().addAllNames(remove.nodeNames());
    } else if (change instanceof ClusterChange.SplitShard split) {
      proto.setSplitShard(split.shard().toString());
    } else if (change instanceof ClusterChange.SplitRole split) {
      proto
          .getSplitRoleBuilder()
          .setRole(Proto.Role.valueOf(split.role().name()))
          .setShardCount(split.shardCount());
    } else if (change instanceof ClusterChange.SetSetting setting) {
      proto.getSetBuilder().setKey(setting.key()).setValue(setting.value());
    } else {
      ClusterChange.Recover recover = (ClusterChange.Recover) change;
      proto
          .getRecoverBuilder()
          .addAllExpel(recover.expelledNodeNames())
          .setSalvage(recover.allowsSalvage());
    }
    return proto.build();
  }

  private static Proto.ClusterChange.NewNode toProto(ClusterChange.NewNode node) {
    return Proto.ClusterChange.NewNode.newBuilder()
        .setId(node.id())
        .setName(node.name())
        .addAllRoles(toProtoRoles(node.roles()))
        .setZone(node.zone())
        .setHost(node.host())
        .setPeerPort(node.peerPort())
        .setGrpcPort(node.grpcPort())
        .setHttpPort(node.httpPort())
        .build();
  }

  public static Proto.LocateRequest toProto(ClusterService.Target target) {
    Proto.LocateRequest.Builder proto = Proto.LocateRequest.newBuilder();
    if (target instanceof ClusterService.Target.Row row) {
      proto
          .getRowBuilder()
          .setTable(row.table())
          .addAllPartitionKey(ValueProtos.toProto(row.partitionKey()));
    } else if (target instanceof ClusterService.Target.Document document) {
      proto.getDocumentBuilder().setCollection(document.collection()).setKey(document.key());
    } else {
      proto.setId(((ClusterService.Target.TransactionId) target).id());
    }
    return proto.build();
  }

  public static ClusterStatus fromProto(Proto.ClusterStatus proto) {
    return new ClusterStatus(
        new ShardCounts(
            proto.getCoordinatorShardCount(),
            proto.getRowShardCount(),
            proto.getDocumentShardCount()),
        proto.getNodesList().stream().map(TopologyProtos::fromProto).toList(),
        proto.getShardsList().stream().map(TopologyProtos::fromProto).toList(),
        proto.getClusterVersion(),
        proto.getSettingsMap(),
        proto.getStaleDatabasesList().stream().map(TopologyProtos::fromProto).toList(),
        new ClusterStatus.Recovery(
            proto.getEpoch(),
            List.copyOf(proto.getExpelledNodesList()),
            List.copyOf(proto.getLossesList())),
        proto.getExpiryList().stream().map(ExpiryProtos::fromProto).toList(),
        SplitProtos.fromProto(proto));
  }

  private static ClusterStatus.NodeStatus fromProto(Proto.NodeStatus proto) {
    return new ClusterStatus.NodeStatus(
        proto.getName(),
        fromProtoRoles(proto.getRolesList()),
        proto.getZone(),
        proto.getHost(),
        proto.getGrpcPort(),
        proto.getHttpPort(),
        proto.getReachable(),
        proto.getId(),
        NodeState.values()[proto.getStateValue()],
        proto.hasVersion() ? proto.getVersion() : null,
        List.copyOf(proto.getWarningsList()),
        proto.getFull(),
        proto.getMaxClusterVersion(),
        proto.getCommitLatencyMs(),
        proto.getSlow());
  }

  public static ClusterStatus.ShardStatus fromProto(Proto.ShardStatus proto) {
    return new ClusterStatus.ShardStatus(
        new ShardId(Role.valueOf(proto.getRole().name()), proto.getIndex()),
        proto.hasLeader() ? proto.getLeader() : null,
        List.copyOf(proto.getReplicasList()),
        List.copyOf(proto.getMovingToList()),
        List.copyOf(proto.getWarningsList()),
        proto.hasDatabase() ? fromProto(proto.getDatabase()) : null,
        proto.getStalled(),
        proto.getNeedsFullNode(),
        new ShardLoad(
            proto.getSizeBytes(), proto.getWriteBytesPerSecond(), proto.getSplitAdvised()));
  }

  private static ClusterStatus.DatabaseState fromProto(Proto.DatabaseState proto) {
    return new ClusterStatus.DatabaseState(
        proto.getName(),
        proto.hasProblem() ? proto.getProblem() : null,
        proto.getServing(),
        proto.getUnflushedCount(),
        proto.getFlushLagMs());
  }

  public static ClusterChange fromProto(Proto.ClusterChange proto) {
    return switch (proto.getKindCase()) {
      case ADD ->
          new ClusterChange.AddNodes(
              proto.getAdd().getNodesList().stream().map(TopologyProtos::fromProto).toList());
      case FINALIZE -> new ClusterChange.Finalize();
      case DRAIN -> new ClusterChange.DrainNodes(List.copyOf(proto.getDrain().getNamesList()));
      case REMOVE -> new ClusterChange.RemoveNodes(List.copyOf(proto.getRemove().getNamesList()));
      case SET -> new ClusterChange.SetSetting(proto.getSet().getKey(), proto.getSet().getValue());
      case SPLIT_SHARD -> new ClusterChange.SplitShard(ShardId.parse(proto.getSplitShard()));
      case SPLIT_ROLE ->
          new ClusterChange.SplitRole(
              fromProtoRole(proto.getSplitRole().getRole()), proto.getSplitRole().getShardCount());
      case RECOVER ->
          new ClusterChange.Recover(
              List.copyOf(proto.getRecover().getExpelList()), proto.getRecover().getSalvage());
      case KIND_NOT_SET -> throw ValueProtos.malformed("the cluster change is empty");
    };
  }

  private static ClusterChange.NewNode fromProto(Proto.ClusterChange.NewNode proto) {
    return new ClusterChange.NewNode(
        proto.getId(),
        proto.getName(),
        fromProtoRoles(proto.getRolesList()),
        proto.getZone(),
        proto.getHost(),
        proto.getPeerPort(),
        proto.getGrpcPort(),
        proto.getHttpPort());
  }

  public static ClusterService.Target fromProto(Proto.LocateRequest proto) {
    return switch (proto.getKindCase()) {
      case ROW ->
          new ClusterService.Target.Row(
              proto.getRow().getTable(),
              ValueProtos.fromProto(proto.getRow().getPartitionKeyList()));
      case DOCUMENT ->
          new ClusterService.Target.Document(
              proto.getDocument().getCollection(), proto.getDocument().getKey());
      case ID -> new ClusterService.Target.TransactionId(proto.getId());
      case KIND_NOT_SET -> throw ValueProtos.malformed("locate needs a row, a document or an id");
    };
  }

  private static List<Proto.Role> toProtoRoles(List<Role> roles) {
    return roles.stream().map(role -> Proto.Role.valueOf(role.name())).toList();
  }

  private static List<Role> fromProtoRoles(List<Proto.Role> roles) {
    return roles.stream().map(TopologyProtos::fromProtoRole).toList();
  }

  private static Role fromProtoRole(Proto.Role proto) {
    for (Role role : Role.values()) {
      if (role.name().equals(proto.name())) {
        return role;
      }
    }
    throw ValueProtos.malformed("unknown role " + proto.name());
  }
}
