package io.twofold.cli;

import static java.util.Objects.requireNonNull;

import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.model.ClusterChange;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.SplitStatus;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code twofold shard}. */
@Command(name = "shard", description = "Split shards while they serve.")
@SuppressWarnings("NullAway.Init")
final class ShardCommand {
  @Spec private CommandSpec spec;

  @Command(
      name = "split",
      description = "Move half of a shard's keys or ids to a new shard. It cannot be undone.")
  void splitShards(
      @Mixin ClusterOption cluster,
      @Mixin OutputOption output,
      @Option(
              names = "--wait",
              description =
                  "Return only once the splits have finished and the replicas are in place.")
          boolean waits,
      @Option(
              names = "--role",
              paramLabel = "ROLE",
              description = "With --to: coordinator, row or document.")
          @Nullable Role role,
      @Option(
              names = "--to",
              paramLabel = "COUNT",
              description = "Split the role's widest shards until it has this many.")
          @Nullable Integer shardCount,
      @Parameters(arity = "0..1", paramLabel = "SHARD", description = "Such as row-3.")
          @Nullable String shardName) {
    ClusterChange change = createChange(shardName, role, shardCount);
    PrintWriter progress = spec.commandLine().getErr();
    try (TwofoldClient client = cluster.connect()) {
      SplitStatus splits = client.await(client.changeCluster(change)).splits();
      progress.println(splits.pending().size() + " shard(s) will split.");
      if (waits) {
        boolean wasPending = !splits.pending().isEmpty();
        ClusterWaiter.awaitServing(cluster::connect, progress, Duration.ofDays(1));
        splits = client.await(client.getStatus()).splits();
        if (wasPending && splits.failure() != null) {
          throw new CommandException(splits.failure());
        }
      }
      if (output.isJson()) {
        output.print(
            Map.of("pending_splits", splits.pending().stream().map(ShardId::toString).toList()));
      }
    }
  }

  private ClusterChange createChange(
      @Nullable String shardName, @Nullable Role role, @Nullable Integer shardCount) {
    if (shardName != null && role == null && shardCount == null) {
      return new ClusterChange.SplitShard(ShardId.parse(shardName));
    }
    if (shardName == null && role != null && shardCount != null) {
      return new ClusterChange.SplitRole(role, shardCount);
    }
    throw new ParameterException(
        requireNonNull(spec.subcommands().get("split")),
        "Give either SHARD, or both --role and --to.");
  }
}
