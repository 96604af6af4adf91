package io.twofold.simulator;

import io.twofold.model.ClusterChange;
import io.twofold.runtime.Cancellable;
import io.twofold.simulation.CrashMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * {@link Fault#OUTAGE_WITH_RECOVERY}: some nodes of each role are lost while others reboot, and the
 * operator expels the lost ones (R40). They return with their data afterwards.
 *
 * <p>The lost nodes count as damaged disks. A further old disk could lose whole transactions
 * without a trace, which the history's checker would report.
 */
final class RecoveryInjector {
  private static final int RETRY_INTERVAL_MS = 150;
  private static final int POLL_INTERVAL_MS = 200;

  private final SimulatedCluster cluster;
  private final DiskFaultInjector disks;
  private final NetworkFaultInjector network;
  private final Operator operator;
  private final Timeline timeline;
  private final Choices choices;
  private boolean isUsedInThisRound;

  RecoveryInjector(
      SimulatedCluster cluster,
      DiskFaultInjector disks,
      NetworkFaultInjector network,
      Operator operator,
      Timeline timeline) {
    this.cluster = cluster;
    this.disks = disks;
    this.network = network;
    this.operator = operator;
    this.timeline = timeline;
    this.choices = new Choices(cluster.world().random());
  }

  /** Permits one more outage. The cluster must have settled since the last. */
  void startRound() {
    isUsedInThisRound = false;
  }

  /** Begins the outage, and returns what ends it. A short one ends before any recovery. */
  Runnable beginOutage() {
    List<Host> lostHosts = isUsedInThisRound ? List.of() : chooseLostHosts();
    if (lostHosts.isEmpty()) {
      return () -> {};
    }
    isUsedInThisRound = true;
    List<Runnable> endings = lostHosts.stream().map(this::loseHost).toList();
    int rebootPercent = choices.pick(0, 50, 100);
    for (Host host : cluster.hosts()) {
      if (!lostHosts.contains(host) && choices.random().nextInt(100) < rebootPercent) {
        host.machine().restart(CrashMode.POWER_LOSS);
      }
    }
    ClusterChange change =
        new ClusterChange.Recover(lostHosts.stream().map(Host::toString).toList(), false);
    Cancellable requests = repeatTask(RETRY_INTERVAL_MS, () -> requestRecovery(change));
    // A driver that has crashed can still complete the recovery after the outage.
    var _ = repeatTask(POLL_INTERVAL_MS, () -> recordIfExpelled(lostHosts));
    return () -> {
      requests.cancel();
      endings.forEach(Runnable::run);
      lostHosts.forEach(operator::addReplacement);
    };
  }

  private List<Host> chooseLostHosts() {
    List<Host> candidates =
        new ArrayList<>(
            cluster.listReplicaSets().stream().flatMap(List::stream).distinct().toList());
    Collections.shuffle(candidates, choices.random());
    return candidates.stream()
        .filter(host -> !cluster.isExcluded(host) && disks.tryMarkDamaged(host))
        .toList();
  }

  private Runnable loseHost(Host host) {
    if (choices.random().nextInt(3) == 0) {
      return network.isolate(host);
    }
    host.machine().crash(choices.pickCrashMode());
    return host.machine()::start;
  }

  private void requestRecovery(ClusterChange change) {
    var _ =
        cluster
            .callGateway(service -> service.changeCluster(change))
            .whenComplete(
                (_, failure) -> timeline.log("%s: %s", change, failure == null ? "done" : failure));
  }

  private void recordIfExpelled(List<Host> lostHosts) {
    String name = lostHosts.getFirst().toString();
    if (!lostHosts.stream().allMatch(cluster::isExcluded)
        && cluster.listGateways().stream()
            .anyMatch(
                host ->
                    host.node()
                        .cluster()
                        .getStatus()
                        .join()
                        .recovery()
                        .expelledNodes()
                        .contains(name))) {
      timeline.count("recovery.completed");
      lostHosts.forEach(cluster::recordExpulsion);
    }
  }

  private Cancellable repeatTask(int intervalMs, Runnable task) {
    AtomicBoolean isCancelled = new AtomicBoolean();
    cluster
        .world()
        .schedule(
            intervalMs,
            new Runnable() {
              @Override
              public void run() {
                if (!isCancelled.get()) {
                  task.run();
                  cluster.world().schedule(intervalMs, this);
                }
              }
            });
    return () -> isCancelled.set(true);
  }
}
