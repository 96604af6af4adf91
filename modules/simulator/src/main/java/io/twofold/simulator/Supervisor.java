package io.twofold.simulator;

import io.twofold.raft.log.LogDamagedException;
import io.twofold.simulation.InjectedDiskException;
import io.twofold.simulation.SimulatedNode;
import io.twofold.topology.identity.ClusterIdentityException;
import java.io.IOException;
import java.util.function.Predicate;

/**
 * Does what a process supervisor and an operator would: restarts a node that stopped because of an
 * injected disk failure or operator mistake, and replaces a disk whose corruption the node cannot
 * repair. Any other halt fails the simulation.
 */
final class Supervisor {
  private static final int RESTART_DELAY_MS = 200;

  private final SimulatedCluster cluster;
  private final Timeline timeline;
  private final Predicate<Host> tryUpgrade;

  Supervisor(SimulatedCluster cluster, Timeline timeline) {
    this(cluster, timeline, _ -> false);
  }

  /** {@code tryUpgrade} returns whether it has replaced a release that the cluster refuses. */
  Supervisor(SimulatedCluster cluster, Timeline timeline, Predicate<Host> tryUpgrade) {
    this.tryUpgrade = tryUpgrade;
    this.cluster = cluster;
    this.timeline = timeline;
  }

  void onHalt(SimulatedNode machine, Throwable cause) {
    Host host = cluster.hosts().get(machine.id());
    timeline.log("%s halted: %s", host, cause);
    boolean isRefusal = hasCause(cause, ClusterIdentityException.class::isInstance);
    if (isRefusal && tryUpgrade.test(host)) {
      timeline.count("halt.old_release");
    } else if (isRefusal && host.isMisconfigured()) {
      timeline.count("halt.misconfiguration");
    } else if (host.isCorrupted()
        && (isRefusal || hasCause(cause, LogDamagedException.class::isInstance))) {
      timeline.count("halt.corruption");
      host.eraseDisk();
    } else if (hasCause(cause, Supervisor::isInjected)) {
      timeline.count("halt.disk_failure");
    } else {
      cluster.world().fail(host + " halted: " + cause, cause);
      return;
    }
    cluster.world().schedule(RESTART_DELAY_MS, machine::start);
  }

  private static boolean isInjected(Throwable failure) {
    return failure instanceof InjectedDiskException
        || hasMessage(failure, "injected fsync failure");
  }

  private static boolean hasMessage(Throwable failure, String message) {
    return failure instanceof IOException && message.equals(failure.getMessage());
  }

  private static boolean hasCause(Throwable failure, Predicate<Throwable> predicate) {
    Throwable cause = failure.getCause();
    return predicate.test(failure) || (cause != null && hasCause(cause, predicate));
  }
}
