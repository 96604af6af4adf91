package io.twofold.cli.admin;

import io.twofold.client.TwofoldClient;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ImportLog;
import io.twofold.model.ImportRecord;
import io.twofold.model.NodeState;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.UpgradeStatus;
import io.twofold.server.json.StatusJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code twofold status}. */
@Command(
    name = "status",
    description =
        "Show the nodes, shards and databases. Exits with 1 if a shard does not serve or a database has a problem.")
@SuppressWarnings("NullAway.Init")
public final class StatusCommand implements Callable<Integer> {
  private static final long CATALOG_TIMEOUT_MS = 1_000;

  @Option(names = "--shards", description = "List every shard, not only the unsettled ones.")
  private boolean listsAllShards;

  @Mixin private AdminOptions options;

  private record Report(ClusterStatus status, ImportLog imports) {}

  @Override
  public Integer call() {
    Report report = options.call(StatusCommand::fetchReport);
    ClusterStatus status = report.status();
    long servingCount = status.shards().stream().filter(shard -> shard.leader() != null).count();
    String text =
        "%d of %d shards have a leader.\n\n%s"
            .formatted(servingCount, status.shards().size(), formatNodes(status));
    for (ImportRecord unfinished : report.imports().listUnfinished()) {
      text +=
          "\nunfinished import: it locks %s; if its command has stopped, run it again or run import --abort"
              .formatted(unfinished.stores());
    }
    if (!status.listDatabases().isEmpty()) {
      text += "\n\n" + formatDatabases(status);
    }
    if (!status.expiry().isEmpty()) {
      text += "\n\n" + ExpiryCommand.formatStatuses(status.expiry());
    }

    List<ClusterStatus.ShardStatus> listedShards =
        status.shards().stream()
            .filter(shard -> listsAllShards || !shard.isSettled() || shard.load().isSplitAdvised())
            .toList();
    if (!listedShards.isEmpty()) {
      text += "\n\n" + formatShards(listedShards);
    }
    options.print(StatusJson.encodeCluster(status), text);
    boolean hasDatabaseProblem =
        status.listDatabases().stream().anyMatch(database -> database.problem() != null);
    return status.isHealthy() && !hasDatabaseProblem ? 0 : 1;
  }

  /** The catalog needs the metadata shard, whose failure the status must not await. */
  private static CompletableFuture<Report> fetchReport(TwofoldClient client) {
    CompletableFuture<ImportLog> imports =
        client
            .getCatalog()
            .thenApply(Catalog::imports)
            .orTimeout(CATALOG_TIMEOUT_MS, TimeUnit.MILLISECONDS)
            .exceptionally(_ -> Catalog.EMPTY.imports());
    return client.getStatus().thenCombine(imports, Report::new);
  }

  static String formatShards(List<ClusterStatus.ShardStatus> shards) {
    TextTable text = new TextTable("SHARD", "LEADER", "REPLICAS", "SIZE", "WRITES", "NOTES");
    shards.forEach(
        shard ->
            text.addRow(
                shard.shard(),
                shard.leader(),
                String.join(", ", shard.replicas()),
                formatMebibytes(shard.load().sizeBytes()),
                formatMebibytes(shard.load().writeBytesPerSecond()) + "/s",
                formatNotes(shard)));
    return text.format();
  }

  private static String formatMebibytes(long byteCount) {
    return String.format(Locale.ROOT, "%,.1f MiB", byteCount / (double) (1 << 20));
  }

  private static String formatDatabases(ClusterStatus status) {
    TextTable text = new TextTable("DATABASE", "STATE", "UNFLUSHED", "FLUSH LAG", "PROBLEM");
    for (ClusterStatus.DatabaseState database : status.listDatabases()) {
      String state = database.isServing() ? "up" : "UNAVAILABLE";
      text.addRow(
          database.name(),
          status.isDatabaseReported(database.name()) ? state : "UNKNOWN",
          database.unflushedCount(),
          TextTable.formatDuration(database.flushLagMs()),
          database.problem());
    }
    return text.format();
  }

  private static String formatNotes(ClusterStatus.ShardStatus shard) {
    List<String> notes = new ArrayList<>(shard.warnings());
    if (!shard.movingTo().isEmpty()) {
      notes.addFirst("moving to " + String.join(", ", shard.movingTo()));
    }
    if (shard.load().isSplitAdvised()) {
      notes.add("should be split");
    }
    return String.join("; ", notes);
  }

  private static String formatNodes(ClusterStatus status) {
    TextTable text =
        new TextTable(
            "NODE",
            "ID",
            "STATE",
            "VERSION",
            "ROLES",
            "ZONE",
            "HOST",
            "GRPC",
            "HTTP",
            "REPLICAS",
            "LEADS",
            "LATENCY");
    for (ClusterStatus.NodeStatus node : status.nodes()) {
      text.addRow(
          node.name(),
          node.id(),
          (node.reachable() ? "up" : "UNREACHABLE")
              + (node.full() ? ", FULL" : "")
              + (node.slow() ? ", SLOW" : "")
              + (node.state() == NodeState.ACTIVE ? "" : ", " + node.state().getLabel()),
          node.version(),
          node.roles().stream().map(Role::getLabel).collect(Collectors.joining(",")),
          node.zone(),
          node.host(),
          node.grpcPort(),
          node.httpPort(),
          status.shards().stream().filter(shard -> shard.replicas().contains(node.name())).count(),
          status.shards().stream().filter(shard -> node.name().equals(shard.leader())).count(),
          node.commitLatencyMs() == 0
              ? null
              : String.format(Locale.ROOT, "%.1f ms", node.commitLatencyMs()));
    }
    List<String> lines = new ArrayList<>(List.of(text.format(), ""));
    lines.add("cluster version: " + status.clusterVersion());
    UpgradeStatus.findUpgrade(status)
        .ifPresent(
            upgrade -> lines.add("upgrade: " + upgrade.describeNextStep(status.clusterVersion())));
    lines.addAll(RecoverCommand.describeRecovery(status.recovery()));
    status.settings().forEach((key, value) -> lines.add(key + ": " + value));
    if (!status.splits().pending().isEmpty()) {
      lines.add(
          "pending splits: "
              + status.splits().pending().stream()
                  .map(ShardId::toString)
                  .collect(Collectors.joining(", ")));
    }
    if (status.splits().failure() != null) {
      lines.add("WARNING " + status.splits().failure());
    }
    for (ClusterStatus.NodeStatus node : status.nodes()) {
      node.warnings().forEach(warning -> lines.add("WARNING " + node.name() + ": " + warning));
    }
    return String.join("\n", lines);
  }
}
