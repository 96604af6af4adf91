package io.twofold.simulator;

import io.twofold.model.ClusterChange;
import io.twofold.runtime.VersionRange;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Upgrades nodes to a release with the next cluster version, rolls some back, and finalizes at a
 * random time. Rollbacks also race with the finalization, and new nodes start with the old release.
 */
final class UpgradeInjector {
  private static final int OLD_VERSION = VersionRange.OF_BUILD.max();
  private static final int NEW_VERSION = OLD_VERSION + 1;
  private static final int FINALIZATION_TIMEOUT_MS = 30_000;

  private final SimulatedCluster cluster;
  private final Timeline timeline;
  private final SplittableRandom random;
  private final List<Host> refusedHosts = new ArrayList<>();
  private boolean injectsFaults;

  /** Whether a finalization may have begun, so that the old release may be refused. */
  private boolean isFinalizationRequested;

  private boolean isFinalized;

  UpgradeInjector(SimulatedCluster cluster, Timeline timeline, long seed) {
    this.cluster = cluster;
    this.timeline = timeline;
    this.random = new SplittableRandom(~seed);
  }

  /**
   * Starts an upgrade in a third of the seeds, at a pace that often ends it in {@code durationMs}.
   */
  void startAtRandom(long durationMs) {
    if (random.nextInt(3) == 0) {
      scheduleStep(Math.clamp(durationMs / cluster.hosts().size() / random.nextInt(1, 4), 20, 800));
    }
  }

  /** Without faults, only nodes that a finalization waits for are restarted. */
  void setInjectsFaults(boolean injectsFaults) {
    this.injectsFaults = injectsFaults;
    if (!injectsFaults && isFinalizationRequested) {
      listOldHosts().forEach(host -> installRelease(host, NEW_VERSION));
      List.copyOf(refusedHosts).forEach(host -> host.machine().start());
      refusedHosts.clear();
    }
  }

  /** Upgrades {@code host} if it may have halted because of its release, and returns whether so. */
  boolean tryRepairHalt(Host host) {
    boolean isRefused =
        isFinalizationRequested && host.machine().getInstalledRelease().max() == OLD_VERSION;
    if (isRefused) {
      host.machine().installRelease(NEW_VERSION);
      refusedHosts.add(host);
    }
    return isRefused;
  }

  void awaitRequestedFinalization() {
    cluster.waitUntil(
        "the upgrade is finalized",
        FINALIZATION_TIMEOUT_MS,
        () -> isFinalized || !isFinalizationRequested);
  }

  private void scheduleStep(long maxDelayMs) {
    cluster
        .world()
        .schedule(
            random.nextLong(1, maxDelayMs),
            () -> {
              takeStep();
              scheduleStep(maxDelayMs);
            });
  }

  private void takeStep() {
    List<Host> oldHosts = listOldHosts();
    if (oldHosts.isEmpty() && !isFinalized) {
      requestFinalization();
    }
    if (injectsFaults && random.nextInt(isFinalized ? 8 : 4) == 0) {
      installRelease(new Choices(random).pick(cluster.hosts()), OLD_VERSION);
    } else if (!oldHosts.isEmpty() && (injectsFaults || isFinalizationRequested)) {
      installRelease(new Choices(random).pick(oldHosts), NEW_VERSION);
    }
  }

  private List<Host> listOldHosts() {
    return cluster.hosts().stream()
        .filter(host -> host.machine().getInstalledRelease().max() == OLD_VERSION)
        .toList();
  }

  private void installRelease(Host host, int version) {
    SimulatedNode machine = host.machine();
    if (machine.isPaused() || machine.getInstalledRelease().max() == version) {
      return;
    }
    timeline.log("INSTALL cluster version %d on %s", version, host);
    timeline.count(version == NEW_VERSION ? "upgrade.node" : "upgrade.rollback");
    machine.installRelease(version);
    if (machine.isRunning()) {
      machine.restart(CrashMode.PROCESS_KILL);
    }
  }

  private void requestFinalization() {
    timeline.log("FINALIZE");
    isFinalizationRequested = true;
    var _ =
        cluster
            .callGateway(service -> service.changeCluster(new ClusterChange.Finalize()))
            .thenAccept(
                status -> {
                  if (!isFinalized && status.clusterVersion() == NEW_VERSION) {
                    timeline.count("upgrade.finalized");
                    isFinalized = true;
                  }
                });
  }
}
