package io.twofold.cli.verify;

import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.databases.LocalDatabases;
import io.twofold.databases.PostgresServer;
import io.twofold.databases.ServerProcess;
import io.twofold.localcluster.LocalCluster;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.runtime.process.Waiting;
import java.io.PrintStream;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;

/** Starts each fault of a database server, and returns what ends it. */
final class DatabaseFaults {
  private static final Duration STATE_TIMEOUT = Duration.ofSeconds(60);

  /** Longer than a shard's report takes to reach the status, and than an idle shard's heartbeat. */
  private static final Duration STABLE_PERIOD = Duration.ofSeconds(3);

  private final LocalDatabases databases;
  private final LocalCluster cluster;
  private final Semaphore attachmentPermit;
  private final Random random;
  private final PrintStream progress;
  private final Map<Fault, Boolean> lastHitMongodb = new EnumMap<>(Fault.class);

  DatabaseFaults(
      LocalDatabases databases,
      LocalCluster cluster,
      Semaphore attachmentPermit,
      Random random,
      PrintStream progress) {
    this.databases = databases;
    this.cluster = cluster;
    this.attachmentPermit = attachmentPermit;
    this.random = random;
    this.progress = progress;
  }

  /** Each kind of fault hits PostgreSQL and MongoDB's primary in turn. */
  Runnable begin(Fault fault) {
    if (fault == Fault.PROMOTE_STANDBY) {
      return createLaggingStandby();
    }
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
        return rollBack(members, hitsMongodb ? Role.DOCUMENT : Role.ROW);
      }
      default -> throw new IllegalArgumentException(fault + " is not a fault of a database");
    }
    return () -> {
      server.resume();
      databases.start();
    };
  }

  /**
   * Pauses a new standby, which therefore lacks the flushes until the result promotes it. An
   * attachment or detachment that begins meanwhile must wait for it (R50).
   */
  private Runnable createLaggingStandby() {
    progress.println(">>> " + Fault.PROMOTE_STANDBY);
    suspendAttachments();
    PostgresServer primary = databases.postgres();
    PostgresServer standby = primary.startStandby(primary.getPort() - 1);
    standby.pause();
    attachmentPermit.release();
    return () -> {
      primary.promoteStandby(standby);
      awaitReplay();
    };
  }

  /** A shard stops, by design, on a database that has lost an attachment (R50). */
  private void suspendAttachments() {
    if (!Waiting.waitUntil(STATE_TIMEOUT, attachmentPermit::tryAcquire)) {
      throw new CommandException(
          "a detachment or attachment did not finish within %d s"
              .formatted(STATE_TIMEOUT.toSeconds()));
    }
    awaitShards(Set.of(Role.ROW), "serve", state -> state.problem() == null);
  }

  private void awaitReplay() {
    awaitShards(Set.of(Role.ROW), "replay the lost rows", state -> state.problem() == null);
  }

  /** A shard stops, by design, if it has split since the copy (R50). */
  private void awaitDocumentReplay(boolean mayHaveSplit) {
    awaitShards(
        Set.of(Role.DOCUMENT),
        "replay the lost documents" + (mayHaveSplit ? " or report the loss" : ""),
        state ->
            state.problem() == null
                || (mayHaveSplit
                    && !state.isServing()
                    && state.problem().contains("does not cover")));
  }

  private boolean hasPendingSplit() {
    try (TwofoldClient client = cluster.connect()) {
      return !client.await(client.getStatus()).splits().pending().isEmpty();
    }
  }

  /** Copies a database, lets every shard write on, and then runs the database on the copy. */
  private Runnable rollBack(List<ServerProcess> members, Role role) {
    suspendAttachments();
    boolean maySplit = role == Role.DOCUMENT && hasPendingSplit();
    if (role == Role.DOCUMENT) {
      // The copy must have the fences that follow the last split and attachment.
      awaitShards(Set.of(role), "serve", state -> state.problem() == null);
    }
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
    awaitShards(Set.of(Role.ROW, Role.DOCUMENT), "serve", state -> state.problem() == null);
    swapData.run();
    Runnable awaiter = role == Role.ROW ? this::awaitReplay : () -> awaitDocumentReplay(maySplit);
    awaiter.run();
    return () -> {
      swapData.run();
      awaiter.run();
      attachmentPermit.release();
    };
  }

  /** Waits until all shards of {@code roles} have met {@code condition} for one stable period. */
  private void awaitShards(
      Set<Role> roles, String expectation, Predicate<ClusterStatus.DatabaseState> condition) {
    try (TwofoldClient client = cluster.connect()) {
      Map<ShardId, Long> firstMatchNanos = new HashMap<>();
      Set<ShardId> stableShards = new HashSet<>();
      Predicate<ClusterStatus.ShardStatus> isUnstable =
          status -> {
            ClusterStatus.DatabaseState state = status.database();
            if (state == null || !condition.test(state)) {
              firstMatchNanos.remove(status.shard());
              stableShards.remove(status.shard());
            } else if (System.nanoTime()
                    - firstMatchNanos.computeIfAbsent(status.shard(), _ -> System.nanoTime())
                > STABLE_PERIOD.toNanos()) {
              stableShards.add(status.shard());
            }
            return roles.contains(status.shard().role()) && !stableShards.contains(status.shard());
          };
      if (!Waiting.waitUntil(
          STATE_TIMEOUT,
          () ->
              client.await(client.getStatus()).shards().stream()
                  .filter(isUnstable)
                  .toList()
                  .isEmpty())) {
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
