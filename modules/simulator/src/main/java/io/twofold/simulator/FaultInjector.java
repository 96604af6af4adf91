package io.twofold.simulator;

import io.twofold.checker.workload.Workload;
import io.twofold.model.ClusterService;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.MemoryPlan;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedNode;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.snapshot.cut.DriverRequest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Injects overlapping faults at random times, each of which ends by itself or at {@link #heal}. */
final class FaultInjector {
  private static final int MAX_FAULT_DURATION_MS = 3_000;
  private static final int MAX_FREE_BUFFER_BYTES = 48 << 10;

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final Choices choices;
  private final Scenario scenario;
  private final Timeline timeline;
  private final NetworkFaultInjector network;
  private final DiskFaultInjector disks;
  private final Operator operator;
  private final MistakeInjector mistakes;
  private final SchemaChurn schemaChurn;
  private final RecoveryInjector recoveries;
  private final Set<Runnable> pendingRepairs = new LinkedHashSet<>();
  private Cancellable nextFault = () -> {};

  FaultInjector(SimulatedCluster cluster, Scenario scenario, Timeline timeline) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.random = world.random();
    this.choices = new Choices(random);
    this.scenario = scenario;
    this.timeline = timeline;
    this.network = new NetworkFaultInjector(world);
    this.disks = new DiskFaultInjector(cluster, timeline);
    this.operator = new Operator(cluster, timeline);
    this.mistakes = new MistakeInjector(cluster, disks);
    this.recoveries = new RecoveryInjector(cluster, disks, network, operator, timeline);
    this.schemaChurn = new SchemaChurn(cluster, timeline);
  }

  void start() {
    List<Host> repairedHosts = disks.forgetRepairedLogs();
    recoveries.startRound();
    if (!operator.isChangingReplicaCount()) {
      disks.setReplicaCount(operator.getReplicaCount());
    }
    if (scenario.faults().contains(Fault.SPLIT_SHARD)) {
      // A split needs all replicas to begin, which later faults rarely allow.
      operator.splitShard(choices.pick(cluster.getShardMap().listAllShards()));
    }
    if (!repairedHosts.isEmpty()) {
      scheduleRepair(
          disks.damagePeerOfRepairedHost(choices.pick(repairedHosts)), drawDurationMs(200));
    }
    pendingRepairs.add(
        network.stallAttempts(
            scenario.stalledMessagePercent(), scenario.workload().requestTimeoutMs()));
    scheduleNext();
  }

  /** Ends all faults and starts every node. Messages that are already delayed still arrive. */
  void heal() {
    nextFault.cancel();
    List.copyOf(pendingRepairs).forEach(this::runRepair);
    for (Host host : cluster.hosts()) {
      host.machine().disk().clearFaults();
      host.engine().clearFaults();
      host.machine().start();
    }
    disks.forgetReplacedDisks();
  }

  private void scheduleNext() {
    nextFault = world.schedule(random.nextInt(scenario.maxFaultIntervalMs()), this::injectNext);
  }

  private void injectNext() {
    Fault fault = choices.pick(scenario.faults());
    ShardId shard = choices.pick(cluster.getShardMap().listAllShards());
    boolean needsLeader =
        fault == Fault.DEPOSE_LEADER
            || fault == Fault.STALE_LEADER
            || fault == Fault.DAMAGED_UNSENT_ENTRIES;
    Host anyHost = choices.pick(cluster.hosts());
    Host host =
        needsLeader || random.nextBoolean()
            ? cluster.findLeader(anyHost, shard).orElse(anyHost)
            : anyHost;
    int durationMs =
        fault == Fault.OUTAGE_WITH_RECOVERY
            ? drawDurationMs(800)
            : drawDurationMs(needsLeader ? 600 : 20);
    timeline.count("fault." + fault.name().toLowerCase(Locale.ROOT));
    timeline.log("FAULT %s on %s (%s) for %d ms", fault, host, shard, durationMs);
    Runnable undo = inject(fault, host, shard);
    scheduleRepair(
        () -> {
          timeline.log("END %s on %s", fault, host);
          undo.run();
        },
        durationMs);
    scheduleNext();
  }

  private void scheduleRepair(Runnable repair, int delayMs) {
    pendingRepairs.add(repair);
    world.schedule(delayMs, () -> runRepair(repair));
  }

  /** Draws log-uniformly, so that faults both shorter and longer than each timeout are common. */
  private int drawDurationMs(double minMs) {
    return (int) (minMs * StrictMath.pow(MAX_FAULT_DURATION_MS / minMs, random.nextDouble()));
  }

  private void runRepair(Runnable repair) {
    if (pendingRepairs.remove(repair)) {
      repair.run();
    }
  }

  /** Begins a fault, and returns what ends it. */
  private Runnable inject(Fault fault, Host host, ShardId shard) {
    return switch (fault) {
      case CRASH -> crash(List.of(host));
      case RESTART -> runOnce(crash(List.of(host)));
      case CRASH_DURING_DISK_OPERATION -> disks.crashDuringOperation(host.machine());
      case CRASH_ALL ->
          crash(
              random.nextBoolean()
                  ? List.copyOf(cluster.hosts())
                  : choices.pick(cluster.listReplicaSets()));
      case PAUSE -> pause(host.machine());
      case SLOW_MACHINE ->
          DutyCycle.start(world, host.machine(), choices.pick(40, 80), 110)::cancel;
      case CLOCK_JUMP -> jumpClock(host.machine());
      case ISOLATE -> network.isolate(host);
      case PARTITION -> network.partition();
      case ONE_WAY_PARTITION -> network.partitionOneWay(host);
      case PARTIAL_PARTITION -> network.cutSomeLinks(host);
      case COORDINATOR_LINK_CUT ->
          network.cutLink(pickCoordinatorLeader(host), pickCoordinatorHost());
      case SLOW_NETWORK -> network.delayMessages(host);
      case UNRELIABLE_NETWORK -> network.degrade();
      case HOLD_MESSAGES -> network.holdMessages(host);
      case REPLAY_MESSAGES -> network.replayMessages(host);
      case DEPOSE_LEADER -> network.deposeLeader(host, shard);
      case STALE_LEADER -> network.keepStaleLeader(host, shard, pickCoordinatorLeader(host));
      case SLOW_DISK -> disks.slowDown(host.machine());
      case FULL_DISK -> disks.fill(host);
      case FAILED_FSYNC -> disks.failNextSync(host);
      case EMPTY_DISK -> disks.replaceWithEmptyDisk(host);
      case OLD_DISK -> disks.replaceWithOldDisk(host);
      case HOST_MOVE -> disks.moveToOtherHost(host);
      case OUTAGE_WITH_RECOVERY -> recoveries.beginOutage();
      case BIT_ROT -> disks.corrupt(host);
      case DAMAGED_LOG -> disks.corruptLog(host);
      case DAMAGED_LOG_ENTRY -> disks.corruptLogEntry(host);
      case DAMAGED_UNSENT_ENTRIES -> disks.corruptUnsentEntries(host);
      case TWO_DAMAGED_DISKS -> disks.damageWithPeer(host);
      case FAILING_ROW_DATABASE ->
          disturbRowDatabase(database -> database.failCalls(choices.pick(5, 30, 100)));
      case PROMOTED_STANDBY ->
          disturbRowDatabase(
              database ->
                  runOnce(() -> database.promoteStandby(random.nextInt(MAX_FAULT_DURATION_MS))));
      case OLD_ROW_DATABASE -> disturbRowDatabase(SimulatedRowDatabase::rollBack);
      case FOREIGN_DIRECTORY -> mistakes.useForeignDirectory(host);
      case COPIED_DIRECTORY -> mistakes.useCopiedDirectory(host, choices.pick(cluster.hosts()));
      case UNMOUNTED_DIRECTORIES -> mistakes.unmountDirectories(shard.role());
      case UNMOUNTED_CHECKPOINTS -> mistakes.unmountCheckpoints();
      case WRONG_CONFIGURATION -> mistakes.useWrongConfiguration(host);
      case FAILING_DOCUMENT_DATABASE ->
          cluster.getDocumentDatabase().failCalls(choices.pick(5, 30, 100));
      case OLD_DOCUMENT_DATABASE -> cluster.getDocumentDatabase().rollBack();
      case FULL_BUFFERS -> fillBuffers(host);
      case CHANGE_REPLICA_COUNT -> runOnce(this::changeReplicaCount);
      case CHANGE_LEADER_ZONES ->
          () -> operator.changeLeaderZones(host, choices.pick(cluster.hosts()));
      case SPLIT_SHARD -> runOnce(() -> operator.splitShard(shard));
      case ADD_NODES -> () -> operator.addNodes(host);
      case DRAIN_NODE -> operator.drainNode(host);
      case REMOVE_NODE -> () -> operator.removeNode(host);
      case ADD_COLUMN ->
          callGateway(service -> service.changeSchema(Workload.drawColumnAddition(random)));
      case DELAYED_SCHEMA_CHANGES -> runOnce(schemaChurn::requestChanges);
      case BACKUP_CUT ->
          callGateway(
              service -> service.exchangeBackupMessage(new DriverRequest.TakeCut().toBytes()));
    };
  }

  private void changeReplicaCount() {
    int count = choices.pick(1, 3, 3, 5, 5);
    if (!operator.isChangingReplicaCount() && disks.tryLimitDamageTo(count)) {
      operator.changeReplicaCount(count);
    }
  }

  /** Leaves room in one of a node's budgets for none or a few of its shards. */
  private Runnable fillBuffers(Host host) {
    if (!host.machine().isRunning()) {
      return () -> {};
    }
    MemoryPlan budgets = host.node().budgets();
    ByteBudget budget =
        choices.pick(List.of(budgets.requests(), budgets.participants(), budgets.replies()));
    // The limit of a priority is a whole percentage of the capacity.
    long freeBytes = budget.getCapacityBytes() / 100 * 100 - budget.getUsedBytes();
    long byteCount = Math.max(0, freeBytes - random.nextInt(MAX_FREE_BUFFER_BYTES));
    return budget.tryReserve(byteCount, ByteBudget.Priority.HIGH)
        ? () -> budget.release(byteCount)
        : () -> {};
  }

  private Host pickCoordinatorLeader(Host observer) {
    ShardId shard = choices.pick(cluster.getShardMap().listShards(Role.COORDINATOR));
    return cluster.findLeader(observer, shard).orElse(observer);
  }

  private Runnable crash(List<Host> hosts) {
    CrashMode mode = choices.pickCrashMode();
    hosts.forEach(host -> host.machine().crash(mode));
    return () -> hosts.forEach(host -> host.machine().start());
  }

  private Runnable disturbRowDatabase(Function<SimulatedRowDatabase, Runnable> fault) {
    List<SimulatedRowDatabase> databases = cluster.listRowDatabases();
    return databases.isEmpty() ? () -> {} : fault.apply(choices.pick(databases));
  }

  private static Runnable pause(SimulatedNode machine) {
    machine.pause();
    return machine::resume;
  }

  private Runnable jumpClock(SimulatedNode machine) {
    machine.setWallClockOffsetMs(random.nextLong(-1_000, 1_000) * choices.pick(5, 100_000_000));
    return () -> machine.setWallClockOffsetMs(0);
  }

  /** Starts an operator's call, which may fail but must not disturb any transaction's answer. */
  private Runnable callGateway(Function<ClusterService, CompletableFuture<?>> call) {
    List<Host> gateways = cluster.listGateways();
    if (!gateways.isEmpty()) {
      var _ = call.apply(choices.pick(gateways).node().cluster());
    }
    return () -> {};
  }

  private static Runnable runOnce(Runnable task) {
    task.run();
    return () -> {};
  }

  private Host pickCoordinatorHost() {
    return choices.pick(
        cluster.hosts().stream().filter(host -> host.config().canHold(Role.COORDINATOR)).toList());
  }
}
