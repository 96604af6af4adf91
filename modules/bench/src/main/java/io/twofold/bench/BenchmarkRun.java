package io.twofold.bench;

import io.twofold.bench.fleet.Audit;
import io.twofold.bench.fleet.Fleet;
import io.twofold.bench.fleet.FleetLoader;
import io.twofold.bench.fleet.FleetTransactions;
import io.twofold.bench.fleet.Ledger;
import io.twofold.bench.load.LoadGenerator;
import io.twofold.bench.load.Measurement;
import io.twofold.bench.load.Outcome;
import io.twofold.bench.load.Phase;
import io.twofold.bench.load.Traffic;
import io.twofold.bench.resources.DatabaseUsage;
import io.twofold.bench.resources.ResourceMonitor;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Role;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One run's fleet, ledger and load generator, which a workload drives. */
public final class BenchmarkRun {
  private final BenchmarkOptions options;
  private final BenchmarkTarget target;
  private final PrintStream progress;
  private final Fleet fleet;
  private final Ledger ledger;
  private final FleetTransactions transactions;
  private final LoadGenerator generator;
  private final List<ClusterStatus.NodeStatus> nodes;
  private final List<ClusterStatus.DatabaseState> databases;

  public BenchmarkRun(
      BenchmarkOptions options,
      BenchmarkTarget target,
      Fleet.DepotLayout layout,
      PrintStream progress) {
    this.options = options;
    this.target = target;
    this.progress = progress;
    ClusterStatus status = target.cluster().getStatus().join();
    nodes = status.nodes();
    databases = status.listDatabases();
    Fleet.Options fleetOptions = options.toFleetOptions(layout);
    fleet = new Fleet(fleetOptions);
    ledger = new Ledger(fleet);
    transactions = new FleetTransactions(fleet, ledger, target.transactions());
    generator = new LoadGenerator(~fleetOptions.seed(), fleet.getDepotCount(), progress);
  }

  /** Creates the tables and loads the initial data. Returns the loader, for further data. */
  public FleetLoader loadFleet() {
    FleetLoader loader = createLoader();
    loader.load(target.cluster());
    return loader;
  }

  public FleetLoader createLoader() {
    return new FleetLoader(fleet, ledger, target.transactions());
  }

  /** Adds what the audit finds to the ledger's violations, and returns the number of readings. */
  public long auditFleet() {
    ledger.resolveUnknown(target.transactions());
    return new Audit(fleet, ledger, target.transactions()).run();
  }

  /** Returns a phase with the run's warm-up and duration. */
  public Phase createPhase(double rate, List<Traffic> traffic) {
    return new Phase(rate, options.warmUpSeconds(), options.durationSeconds(), traffic);
  }

  /** Sends unmeasured traffic for as long as a task runs. */
  public void runLoadDuring(double rate, List<Traffic> traffic, Runnable task) {
    measureLoadDuring(new Phase(rate, 0, 0, traffic), (_, _) -> {}, task);
  }

  /** Runs {@code phase}, whatever its length, until {@code task} ends. Both start at once. */
  public Measurement measureLoadDuring(
      Phase phase, LoadGenerator.Observer observer, Runnable task) {
    CompletableFuture<Void> completion =
        CompletableFuture.runAsync(task, Thread.ofPlatform().daemon()::start);
    Phase endless =
        new Phase(phase.rate(), phase.warmUpSeconds(), Integer.MAX_VALUE, phase.traffic());
    Measurement measurement = generator.run(endless, observer, completion::isDone);
    completion.join();
    return measurement;
  }

  public PhaseResult runPhase(Phase phase) {
    return runPhase(phase, (_, _) -> {});
  }

  public PhaseResult runPhase(Phase phase, LoadGenerator.Observer observer) {

    List<Long> resentCounts = new ArrayList<>();
    int seconds = phase.measuredSeconds();
    ResourceMonitor resources =
        new ResourceMonitor(
            seconds,
            nodes,
            this::findProcess,
            new DatabaseUsage(seconds, databases, target.cluster()::getStatus));
    LoadGenerator.Observer sampler =
        new LoadGenerator.Observer() {
          @Override
          public long getMaxInFlightCount() {
            return observer.getMaxInFlightCount();
          }

          @Override
          public void onSecond(int second, Measurement measurement) {
            if (second >= 0) {
              resources.sample(second);
              resentCounts.add(target.resentRequestCount().getAsLong());
            }
            observer.onSecond(second, measurement);
          }

          @Override
          public void onCheckIn(
              int depot, long scheduledNanos, long latencyNanos, Outcome outcome) {
            observer.onCheckIn(depot, scheduledNanos, latencyNanos, outcome);
          }
        };
    try (resources) {
      Measurement measurement = generator.run(phase, sampler, () -> false);
      return new PhaseResult(
          phase, measurement, resources, resentCounts.getLast() - resentCounts.getFirst());
    }
  }

  public List<String> listNodeNames() {
    return nodes.stream().map(ClusterStatus.NodeStatus::name).toList();
  }

  public List<ClusterStatus.NodeStatus> listCoordinatorNodes() {
    return nodes.stream().filter(node -> node.roles().contains(Role.COORDINATOR)).toList();
  }

  /** Returns the name of the node {@code name}, or else those of the nodes in that zone. */
  public List<String> resolveNodeNames(String name) {
    if (nodes.stream().anyMatch(node -> node.name().equals(name))) {
      return List.of(name);
    }
    List<String> nodeNames =
        nodes.stream()
            .filter(node -> node.zone().equals(name))
            .map(ClusterStatus.NodeStatus::name)
            .toList();
    if (nodeNames.isEmpty()) {
      throw new IllegalArgumentException("no node is named " + name + ", and no zone");
    }
    return nodeNames;
  }

  /** Returns the names of the nodes whose roles differ from those of {@code nodeName}. */
  public List<String> listNodesOfOtherRoles(String nodeName) {
    List<Role> roles =
        nodes.stream()
            .filter(node -> node.name().equals(nodeName))
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("no node is named " + nodeName))
            .roles();
    return nodes.stream()
        .filter(node -> !node.roles().equals(roles))
        .map(ClusterStatus.NodeStatus::name)
        .toList();
  }

  /** Returns the CPU time that the nodes have used, or 0 if they run on other machines. */
  public long sampleNodeCpuMicros() {
    return nodes.stream()
        .flatMap(node -> findProcess(node.name()).stream())
        .mapToLong(ResourceMonitor::readCpuMicros)
        .sum();
  }

  /** Returns 0 if the nodes run on other machines. */
  public long sampleNodeResidentBytes() {
    return nodes.stream()
        .flatMap(node -> findProcess(node.name()).stream())
        .mapToLong(ResourceMonitor::readResidentBytes)
        .sum();
  }

  /** Is empty if the nodes run on other machines. */
  public List<Path> listDataDirectories() {
    NodeProcesses processes = target.processes();
    return processes == null
        ? List.of()
        : nodes.stream().map(node -> processes.getDataDirectory(node.name())).toList();
  }

  private Optional<ProcessHandle> findProcess(String nodeName) {
    return Optional.ofNullable(target.processes()).flatMap(local -> local.findProcess(nodeName));
  }

  public BenchmarkOptions getOptions() {
    return options;
  }

  public BenchmarkTarget getTarget() {
    return target;
  }

  public PrintStream getProgress() {
    return progress;
  }

  public Fleet getFleet() {
    return fleet;
  }

  public Ledger getLedger() {
    return ledger;
  }

  public FleetTransactions getTransactions() {
    return transactions;
  }
}
