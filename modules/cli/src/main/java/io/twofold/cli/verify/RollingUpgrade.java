package io.twofold.cli.verify;

import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.localcluster.Installation;
import io.twofold.localcluster.LocalCluster;
import io.twofold.model.ClusterChange;
import io.twofold.runtime.VersionRange;
import io.twofold.runtime.process.Waiting;
import io.twofold.topology.NodeConfig;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Takes a cluster of the previous release through an upgrade, a rollback, another upgrade and the
 * finalization, with faults in each phase.
 */
public final class RollingUpgrade {
  private static final int PHASE_COUNT = 4;
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);

  private final FaultInjector injector;
  private final Installation previous;
  private final Random random;
  private final PrintStream progress;

  public RollingUpgrade(
      FaultInjector injector, Installation previous, long seed, PrintStream progress) {
    this.injector = injector;
    this.previous = previous;
    this.random = new Random(seed);
    this.progress = progress;
    int clusterVersion = fetchClusterVersion();
    if (!VersionRange.OF_BUILD.contains(clusterVersion)) {
      throw new CommandException(
          "--previous-release has cluster version %d, but a rolling upgrade to this release needs %s"
              .formatted(clusterVersion, VersionRange.OF_BUILD.format()));
    }
  }

  /** Runs all phases. The restarts of the upgrades do not count toward {@code faultDuration}. */
  public void runPhases(List<Fault> faults, Duration faultDuration) {
    Runnable injectFaults =
        () -> injector.injectRandomFaults(faults, faultDuration.dividedBy(PHASE_COUNT));
    int previousVersion = fetchClusterVersion();
    restartInTurn("UPGRADE", Installation.CURRENT, injectFaults);
    restartInTurn("ROLLBACK", previous, injectFaults);
    restartInTurn("UPGRADE", Installation.CURRENT, injectFaults);
    injector.restoreOldDiskAfter(this::finalizeDuringKill);
    if (previousVersion < VersionRange.OF_BUILD.max()) {
      requireRefusedRollback(shuffleNodeNames().getFirst());
    }
    injectFaults.run();
  }

  /** Runs {@code injectFaults} while half of the nodes have each release. */
  private void restartInTurn(String label, Installation installation, Runnable injectFaults) {
    Set<String> restartedNames = new HashSet<>();
    List<String> names = shuffleNodeNames();
    for (String name : names.subList(0, names.size() / 2)) {
      restartNode(label, name, installation);
      restartedNames.add(name);
    }
    injectFaults.run();
    // A recovery may have replaced nodes.
    shuffleNodeNames().stream()
        .filter(name -> !restartedNames.contains(name))
        .forEach(name -> restartNode(label, name, installation));
  }

  private void restartNode(String label, String name, Installation installation) {
    progress.println(">>> " + label + " " + name);
    replaceProcess(name, installation);
    injector.getCluster().awaitReady();
  }

  private void replaceProcess(String name, Installation installation) {
    LocalCluster cluster = injector.getCluster();
    cluster.stop(name);
    cluster.setInstallation(name, installation);
    cluster.start(name);
  }

  private void finalizeDuringKill() {
    progress.println(">>> FINALIZE");
    try (TwofoldClient client = injector.getCluster().connect()) {
      // The kill may precede, interrupt or follow this call, so the second one decides.
      var _ = client.changeCluster(new ClusterChange.Finalize());
      LockSupport.parkNanos(Duration.ofMillis(random.nextInt(300)).toNanos());
      injector.inject(Fault.KILL, shuffleNodeNames().getFirst());
      injector.getCluster().awaitReady();
      int version =
          client.await(client.changeCluster(new ClusterChange.Finalize())).clusterVersion();
      if (version != VersionRange.OF_BUILD.max()) {
        throw new CommandException(
            "the finalized cluster has version %d, expected %d"
                .formatted(version, VersionRange.OF_BUILD.max()));
      }
    }
  }

  private void requireRefusedRollback(String name) {
    LocalCluster cluster = injector.getCluster();
    cluster.awaitReady();
    progress.println(">>> REFUSED ROLLBACK " + name);
    replaceProcess(name, previous);
    if (!Waiting.waitUntil(STEP_TIMEOUT, () -> cluster.findProcess(name).isEmpty())) {
      throw new CommandException("the previous release runs on the finalized directory of " + name);
    }
    restartNode("UPGRADE", name, Installation.CURRENT);
  }

  private List<String> shuffleNodeNames() {
    List<String> names =
        new ArrayList<>(
            injector.getCluster().listMembers().stream().map(NodeConfig::name).toList());
    Collections.shuffle(names, random);
    return names;
  }

  private int fetchClusterVersion() {
    try (TwofoldClient client = injector.getCluster().connect()) {
      return client.await(client.getStatus()).clusterVersion();
    }
  }
}
