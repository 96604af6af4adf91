package io.twofold.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.SplitStatus;
import io.twofold.model.UpgradeStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Writes the status of nodes and shards. */
public final class StatusJson {
  private StatusJson() {}

  public static JsonOutput encodeCluster(ClusterStatus status) {
    return JsonOutput.ofObject(
        json -> {
          json.writeBooleanField("healthy", status.isHealthy());
          json.writeBooleanField("settled", status.isSettled());
          json.writeNumberField("cluster_version", status.clusterVersion());
          UpgradeStatus upgrade = UpgradeStatus.findUpgrade(status).orElse(null);
          if (upgrade != null) {
            json.writeStringField("upgrade", upgrade.describeNextStep(status.clusterVersion()));
          }
          writeRecoveryFields(json, status.recovery());
          writeSplitFields(json, status.splits());
          json.writeObjectFieldStart("settings");
          for (Map.Entry<String, String> setting : status.settings().entrySet()) {
            json.writeStringField(setting.getKey(), setting.getValue());
          }
          json.writeEndObject();
          JsonOutput.writeArrayField(json, "nodes", status.nodes(), StatusJson::encodeNode);
          JsonOutput.writeArrayField(json, "shards", status.shards(), StatusJson::encodeShard);
          JsonOutput.writeArrayField(
              json, "databases", status.listDatabases(), StatusJson::encodeDatabase);
          if (!status.expiry().isEmpty()) {
            JsonOutput.writeArrayField(json, "expiry", status.expiry(), ExpiryJson::encodeStatus);
          }
        });
  }

  public static ClusterChange.Recover readRecover(JsonInput input) {
    JsonFields fields = input.asObject().allowOnly("expel", "salvage");
    List<JsonInput> names = fields.find("expel").map(JsonInput::asList).orElse(List.of());
    return new ClusterChange.Recover(
        names.stream().map(JsonInput::asString).toList(), fields.getBooleanOrFalse("salvage"));
  }

  public static JsonOutput encodeRecovery(ClusterStatus status) {
    return JsonOutput.ofObject(json -> writeRecoveryFields(json, status.recovery()));
  }

  private static void writeRecoveryFields(JsonGenerator json, ClusterStatus.Recovery recovery)
      throws IOException {
    json.writeNumberField("epoch", recovery.epoch());
    JsonOutput.writeStringsField(json, "expelled_nodes", recovery.expelledNodes());
    json.writeBooleanField("salvaged", recovery.isSalvaged());
    JsonOutput.writeStringsField(json, "losses", recovery.losses());
  }

  public static ClusterChange readSplit(JsonInput input) {
    JsonFields fields = input.asObject();
    if (fields.find("shard").isPresent()) {
      return new ClusterChange.SplitShard(
          ShardId.parse(fields.allowOnly("shard").get("shard").asString()));
    }
    fields.allowOnly("shard", "role", "to");
    return new ClusterChange.SplitRole(
        Role.parse(fields.get("role").asString()), fields.get("to").asNonNegativeInt());
  }

  public static JsonOutput encodeSplits(ClusterStatus status) {
    return JsonOutput.ofObject(json -> writeSplitFields(json, status.splits()));
  }

  private static void writeSplitFields(JsonGenerator json, SplitStatus splits) throws IOException {
    JsonOutput.writeStringsField(
        json, "pending_splits", splits.pending().stream().map(ShardId::toString).toList());
    json.writeStringField("split_failure", splits.failure());
  }

  public static JsonOutput encodeHealth(ClusterStatus status, Optional<String> nodeFault) {
    return JsonOutput.ofObject(
        json -> {
          json.writeBooleanField("healthy", status.isHealthy() && nodeFault.isEmpty());
          if (nodeFault.isPresent()) {
            json.writeStringField("node_fault", nodeFault.get());
          }
          json.writeBooleanField("serving", status.isServing() && !status.refusesTransactions());
          JsonOutput.writeStringsField(
              json, "shards_without_leader", listShards(status, shard -> shard.leader() == null));
          JsonOutput.writeStringsField(
              json, "stalled_shards", listShards(status, ClusterStatus.ShardStatus::isStalled));
          JsonOutput.writeStringsField(json, "stalled_nodes", status.listStalledNodes());
          JsonOutput.writeStringsField(json, "full_nodes", status.listFullNodes());
          JsonOutput.writeStringsField(
              json, "full_shards", status.listFullShards().stream().map(String::valueOf).toList());
          if (status.recovery().isSalvaged()) {
            json.writeBooleanField("salvaged", true);
          }
          if (status.hasUnacceptedLoss()) {
            json.writeBooleanField(ClusterStatus.LOSS_KEY, true);
          }
          if (!status.listDatabases().isEmpty()) {
            JsonOutput.writeStringsField(
                json,
                "shards_without_database",
                listShards(status, ClusterStatus.ShardStatus::lacksDatabase));
          }
        });
  }

  private static List<String> listShards(
      ClusterStatus status, Predicate<ClusterStatus.ShardStatus> filter) {
    return status.shards().stream().filter(filter).map(shard -> shard.shard().toString()).toList();
  }

  public static JsonOutput encodeShard(ClusterStatus.ShardStatus status) {
    return JsonOutput.ofObject(
        json -> {
          json.writeStringField("shard", status.shard().toString());
          json.writeStringField("leader", status.leader());
          JsonOutput.writeStringsField(json, "replicas", status.replicas());
          JsonOutput.writeStringsField(json, "moving_to", status.movingTo());
          JsonOutput.writeStringsField(json, "warnings", status.warnings());
          json.writeNumberField("size_bytes", status.load().sizeBytes());
          json.writeNumberField("write_bytes_per_second", status.load().writeBytesPerSecond());
          json.writeBooleanField("split_advised", status.load().isSplitAdvised());
          if (status.database() != null) {
            json.writeStringField("database", status.database().name());
            json.writeBooleanField("lacks_database", status.lacksDatabase());
          }
        });
  }

  private static JsonOutput encodeDatabase(ClusterStatus.DatabaseState database) {
    return JsonOutput.ofObject(
        json -> {
          json.writeStringField("name", database.name());
          json.writeBooleanField("serving", database.isServing());
          json.writeStringField("problem", database.problem());
          json.writeNumberField("unflushed_count", database.unflushedCount());
          json.writeNumberField("flush_lag_ms", database.flushLagMs());
        });
  }

  private static JsonOutput encodeNode(ClusterStatus.NodeStatus node) {
    return JsonOutput.ofObject(
        json -> {
          json.writeStringField("name", node.name());
          JsonOutput.writeStringsField(
              json, "roles", node.roles().stream().map(Role::getLabel).toList());
          json.writeStringField("zone", node.zone());
          json.writeStringField("host", node.host());
          json.writeNumberField("grpc_port", node.grpcPort());
          json.writeNumberField("http_port", node.httpPort());
          json.writeBooleanField("reachable", node.reachable());
          json.writeNumberField("id", node.id());
          json.writeStringField("state", node.state().getLabel());
          json.writeStringField("version", node.version());
          JsonOutput.writeStringsField(json, "warnings", node.warnings());
          json.writeBooleanField("full", node.full());
          json.writeNumberField("max_cluster_version", node.maxClusterVersion());
          json.writeNumberField("commit_latency_ms", node.commitLatencyMs());
          json.writeBooleanField("slow", node.slow());
        });
  }
}
