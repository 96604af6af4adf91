package io.twofold.cli.verify;

import io.twofold.cli.CommandException;
import io.twofold.cli.local.LocalCluster;
import io.twofold.client.TwofoldClient;
import io.twofold.databases.LocalDatabases;
import io.twofold.databases.ServerProcess;
import io.twofold.model.ClusterStatus;
import io.twofold.runtime.process.Waiting;
import java.io.PrintStream;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Starts each fault of a database server, and returns what ends it. */
final class DatabaseFaults {
  private static final Duration STATE_TIMEOUT = Duration.ofSeconds(60);

  /** Longer than a shard's report takes to reach the status, and than an idle shard's heartbeat. */
  private static final Duration STABLE_PERIOD = Duration.ofSeconds(3);

  private final LocalDatabases databases;
  private final LocalCluster cluster;
  private final Random random;
  private final PrintStream progress;
  private final Map<Fault, Boolean> lastHitMongodb = new EnumMap<>(Fault.class);

  DatabaseFaults(
      LocalDatabases databases, LocalCluster cluster, Random random, PrintStream progress) {
    this.databases = databases;
    this.cluster = cluster;
    this.random = random;
    this.progress = progress;
  }

  /** Each kind of fault hits PostgreSQL and MongoDB's primary in turn. */
  Runnable begin(Fault fault) {
    boolean hitsMongodb =
        fault == Fault.FAIL_OVER_MONGODB
            || lastHitMongodb.merge(fault, random.nextBoolean(), (last, _) -> !last);
    ServerProcess server = hitsMongodb ? databases.mongodb().awaitPrimary() : databases.postgres();
    List<ServerProcess> members =
        hitsMongodb ? List.copyOf(databases.mongodb().members()) : List.of(server);
    String scheme = hitsMongodb ? "mongodb" : "postgresql";
    progress.println(">>> " + fault + " " + scheme);
    switch (fault) {
      case KILL_DATABASE -> members.forEach(ServerProcess::kill);
      case RESTART_DATABASE -> server.stop();
      case PAUSE_DATABASE -> server.pause();
      case FAIL_OVER_MONGODB -> {
        if (random.nextBoolean()) {
          server.kill();
        } else {
          server.pause();
        }
        databases.mongodb().exclude(server).awaitPrimary();
      }
      case OLD_DATABASE -> {
        return rollBack(members, scheme);
      }
      default -> throw new IllegalArgumentException(fault + " is not a fault of a database");
    }
    return () -> {
      server.resume();
      databases.start();
    };
  }

  /** Copies a database, lets every shard write on, and then runs the database on the copy. */
  private Runnable rollBack(List<ServerProcess> members, String scheme) {
    Runnable swapData =
        () -> {
          members.forEach(ServerProcess::kill);
          members.forEach(ServerProcess::swapDataWithCopy);
          databases.start();
        };
    members.forEach(ServerProcess::kill);
    members.parallelStream().forEach(ServerProcess::copyData);
    databases.start();
    cluster.awaitReady();
    awaitShards("", "serve", state -> state.problem() == null);
    swapData.run();
    awaitShards(
        scheme,
        "report the loss",
        state -> !state.isServing() && String.valueOf(state.problem()).contains("has lost"));
    return swapData;
  }

  private void awaitShards(
      String scheme, String expectation, Predicate<ClusterStatus.DatabaseState> condition) {
    try (TwofoldClient client = cluster.connect()) {
      BooleanSupplier isViolated =
          () ->
              client.await(client.getStatus()).shards().stream()
                  .map(ClusterStatus.ShardStatus::database)
                  .anyMatch(
                      state ->
                          state != null
                              && state.name().startsWith(scheme)
                              && !condition.test(state));
      if (!Waiting.waitUntil(STATE_TIMEOUT, () -> !Waiting.waitUntil(STABLE_PERIOD, isViolated))) {
        throw new CommandException(
            "the shards did not %s within %d s: %s"
                .formatted(
                    expectation,
                    STATE_TIMEOUT.toSeconds(),
                    client.await(client.getStatus()).listDatabases()));
      }
    }
  }
}
