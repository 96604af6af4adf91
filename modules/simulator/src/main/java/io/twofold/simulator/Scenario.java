package io.twofold.simulator;

import io.twofold.archive.ArchiveSettings;
import io.twofold.checker.workload.WorkloadOptions;
import io.twofold.coordinator.CoordinatorSettings;
import io.twofold.document.participant.DocumentSettings;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.raft.RaftSettings;
import io.twofold.raft.log.LogSettings;
import io.twofold.runtime.Setting;
import io.twofold.runtime.Settings;
import io.twofold.runtime.system.RuntimeSettings;
import io.twofold.snapshot.cut.BackupSettings;
import io.twofold.storage.StorageSettings;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.TopologySettings;
import io.twofold.transaction.TransactionSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/**
 * Everything about a run that its seed fixes in advance.
 *
 * <p>Each seed enables a random subset of the faults, because some failures need one kind of fault
 * many times and are hidden by the others.
 *
 * @param stalledMessagePercent see {@link NetworkFaultInjector#stallAttempts}
 * @param roundCount the periods of faults, between which the cluster settles under load
 */
record Scenario(
    ClusterConfig config,
    int loopCount,
    long maxLatencyUs,
    WorkloadOptions workload,
    List<Fault> faults,
    int stalledMessagePercent,
    int maxFaultIntervalMs,
    int durationMs,
    int roundCount) {
  private static final List<Role> ALL_ROLES = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);

  /** The faults under which locks are lost while the rest of the cluster keeps committing. */
  private static final List<Fault> LEADER_FAULTS =
      List.of(Fault.RESTART, Fault.DEPOSE_LEADER, Fault.STALE_LEADER);

  static Scenario draw(RandomGenerator random) {
    Choices choices = new Choices(random);
    int clientCount = choices.pick(2, 4, 8, 16);
    WorkloadOptions workload =
        new WorkloadOptions(
            clientCount,
            clientCount * choices.pick(5, 15, 40),
            choices.pick(1, 2, 4, 8),
            choices.pick(0, 30, 600),
            choices.pick(200, 700, 1_500));
    boolean changesReplicaCount = random.nextInt(6) == 0;
    ClusterConfig config = drawConfig(choices, changesReplicaCount);
    // A fault can follow a repair only in a later round.
    boolean repairsLogs = config.replicationFactor() > 1 && random.nextInt(6) == 0;
    return new Scenario(
        config,
        choices.pick(1, 2, 3),
        choices.pick(300, 2_000, 10_000),
        workload.withExternalDocuments(
            config.settings().get(TopologySettings.DOCUMENT_STORE_SERVERS) > 0),
        drawFaults(choices, changesReplicaCount, repairsLogs),
        choices.pick(0, 0, 2, 8),
        choices.pick(200, 700, 2_000),
        repairsLogs ? 6_000 : choices.pick(2_000, 4_000, 8_000),
        repairsLogs ? 3 : choices.pick(1, 1, 1, 1, 3));
  }

  private static List<Fault> drawFaults(
      Choices choices, boolean changesReplicaCount, boolean repairsLogs) {
    int percent = choices.pick(0, 10, 30, 100);
    List<Fault> faults = new ArrayList<>(List.of(choices.pick(LEADER_FAULTS)));
    // Among many other faults, every survivor rarely answers a recovery.
    if (choices.random().nextInt(8) == 0) {
      faults.add(Fault.OUTAGE_WITH_RECOVERY);
    }
    for (Fault fault : Fault.values()) {
      if (choices.random().nextInt(100) < percent) {
        faults.add(fault);
      }
    }
    if (changesReplicaCount) {
      faults.addAll(Collections.nCopies(1 + faults.size() / 4, Fault.CHANGE_REPLICA_COUNT));
    }
    if (repairsLogs) {
      Fault damage =
          choices.pick(
              List.of(
                  Fault.DAMAGED_LOG, Fault.DAMAGED_UNSENT_ENTRIES, Fault.DAMAGED_UNSENT_ENTRIES));
      faults.addAll(Collections.nCopies(1 + faults.size() / 2, damage));
    }
    if (choices.random().nextInt(3) == 0) {
      faults.addAll(Collections.nCopies(1 + faults.size() / 4, Fault.SPLIT_SHARD));
    }
    return faults;
  }

  private static ClusterConfig drawConfig(Choices choices, boolean changesReplicaCount) {
    int replicationFactor =
        changesReplicaCount ? choices.pick(1, 3, 5) : choices.pick(1, 3, 3, 3, 3, 3, 5, 5);
    int nodeCount = changesReplicaCount ? 5 : replicationFactor;
    List<List<List<Role>>> layouts =
        List.of(
            List.of(ALL_ROLES),
            List.of(List.of(Role.COORDINATOR), List.of(Role.ROW, Role.DOCUMENT)),
            ALL_ROLES.stream().map(List::of).toList());
    List<List<Role>> nodeRoles = new ArrayList<>();
    // The cost of a run grows with the square of the node count.
    int layoutIndex =
        nodeCount == 5 ? choices.pick(0, 0, 0, 0, 0, 0, 0, 1, 1, 2) : choices.pick(0, 0, 1, 1, 2);
    for (List<Role> roles : layouts.get(layoutIndex)) {
      nodeRoles.addAll(Collections.nCopies(nodeCount + choices.pick(0, 0, 0, 1), roles));
    }
    ShardCounts shardCounts =
        new ShardCounts(choices.pick(1, 2, 3), choices.pick(1, 2, 3), choices.pick(1, 2, 3));
    return SimulatedCluster.createConfig(
        nodeRoles,
        choices.pick(List.of(NodeLayout.values())),
        shardCounts,
        replicationFactor,
        drawSettings(choices));
  }

  /** Draws limits so small that checkpoints, snapshots, cold reads and refusals are common. */
  private static Settings drawSettings(Choices choices) {
    Map<String, String> overrides = new TreeMap<>();
    BiConsumer<Setting<?>, List<String>> choose =
        (setting, values) -> overrides.put(setting.key(), choices.pick(values));
    choose.accept(RaftSettings.ELECTION_TIMEOUT, List.of("200ms", "300ms"));
    choose.accept(RaftSettings.CATCH_UP_RATE, List.of("256KiB", "4MiB", "auto"));
    choose.accept(LogSettings.RETENTION_SIZE, List.of("16KiB", "64KiB", "256KiB"));
    choose.accept(LogSettings.CACHE_SIZE, List.of("2KiB", "1MiB"));
    choose.accept(LogSettings.DISK_RESERVE, List.of("16KiB"));
    choose.accept(StorageSettings.MEMTABLE_MEMORY, List.of("32KiB", "128KiB", "4MiB"));
    choose.accept(DocumentSettings.INLINE_SIZE, List.of("64B", "256KiB"));
    choose.accept(StorageSettings.READ_CACHE_MEMORY, List.of("1KiB", "1MiB"));
    choose.accept(CoordinatorSettings.OUTCOME_RETENTION, List.of("300ms", "2s", "35d"));
    choose.accept(
        TransactionSettings.MAX_RUNNING_TRANSACTIONS, List.of("8", "100", "100", "100", "100"));
    choose.accept(DocumentSettings.PLACEMENT, List.of("store", "coordinator"));
    choose.accept(TransactionSettings.LOCK_QUEUE_LIMIT, List.of("3", "100", "100"));
    choose.accept(
        TransactionSettings.PARTICIPANT_ATTEMPT_LIMIT, List.of("6", "100", "100", "100", "100"));
    choose.accept(BackupSettings.SNAPSHOT_MEMORY, List.of("16KiB", "1GiB", "1GiB"));
    choose.accept(BackupSettings.SNAPSHOT_WRITE_LIMIT, List.of("4KiB", "4GiB", "4GiB"));
    choose.accept(
        CoordinatorSettings.ADMISSION_WINDOW,
        List.of("2", CoordinatorSettings.ADMISSION_WINDOW.defaultValue()));
    choose.accept(RuntimeSettings.BUFFER_BUDGET, List.of("96MiB"));
    choose.accept(ArchiveSettings.BASE_INTERVAL, List.of("1s", "1s", "6h"));
    choose.accept(ArchiveSettings.BACKLOG_LIMIT, List.of("256KiB", "8GiB"));
    choose.accept(TopologySettings.DEAD_NODE_TIMEOUT, List.of("600ms", "5m"));
    choose.accept(TopologySettings.ROW_STORE_SERVERS, List.of("0", "0", "0", "0", "1", "2"));
    if ("store".equals(overrides.get(DocumentSettings.PLACEMENT.key()))) {
      choose.accept(TopologySettings.DOCUMENT_STORE_SERVERS, List.of("0", "1"));
    }
    return new Settings(overrides);
  }
}
