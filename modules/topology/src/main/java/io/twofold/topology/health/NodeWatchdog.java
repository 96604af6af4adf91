package io.twofold.topology.health;

import io.twofold.model.ClusterStatus;
import io.twofold.runtime.Disk;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.NodeRuntime;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Finds the faults under which a node still answers but cannot work: a volume whose writes hang or
 * fail (R260), and a blocked event loop. Thread-safe.
 */
public final class NodeWatchdog {
  private static final InternalLimit STALL_TIMEOUT_MS =
      new InternalLimit("disk_stall_timeout_ms", 5_000, 500);
  private static final int PROBES_PER_TIMEOUT = 5;

  private final int stallTimeoutMs;
  private final Disk disk;
  private final List<EventLoop> loops;
  private final List<Volume> volumes = Disk.VOLUME_DIRECTORIES.stream().map(Volume::new).toList();
  private volatile Optional<String> diskFault = Optional.empty();
  private CompletableFuture<Optional<String>> loopCheck =
      CompletableFuture.completedFuture(Optional.empty());

  /** Time is counted in heartbeat intervals, so a pause of the process is no stall. */
  private static final class Volume {
    final String directory;
    CompletableFuture<?> probe = CompletableFuture.allOf();
    long probeAgeMs;
    long stallMs;

    Volume(String directory) {
      this.directory = directory;
    }
  }

  NodeWatchdog(NodeRuntime runtime) {
    this.stallTimeoutMs = runtime.loops().getFirst().getLimit(STALL_TIMEOUT_MS);
    this.disk = runtime.disk();
    this.loops = Stream.concat(runtime.loops().stream(), runtime.followerLoops().stream()).toList();
  }

  /** Returns the node warning of a volume that has completed no probe for seconds. */
  Optional<String> findDiskFault() {
    return diskFault;
  }

  /** See {@link io.twofold.model.ClusterService#findNodeFault}. */
  public synchronized CompletableFuture<Optional<String>> findFault() {
    // Callers share a pending check, so a blocked loop gets one task for each timeout of theirs.
    if (loopCheck.isDone()) {
      loopCheck =
          CompletableFuture.allOf(
                  loops.stream()
                      .map(loop -> CompletableFuture.runAsync(() -> {}, loop))
                      .toArray(CompletableFuture<?>[]::new))
              .thenApply(_ -> diskFault);
    }
    return loopCheck;
  }

  /** Called on the first loop. */
  void onHeartbeatInterval() {
    volumes.forEach(this::pollProbe);
    diskFault =
        volumes.stream()
            .filter(volume -> volume.stallMs >= stallTimeoutMs)
            .findFirst()
            .map(this::describeFault);
  }

  private void pollProbe(Volume volume) {
    boolean hasSucceeded = volume.probe.isDone() && !volume.probe.isCompletedExceptionally();
    volume.stallMs = hasSucceeded ? 0 : volume.stallMs + Heartbeat.INTERVAL_MS;
    volume.probeAgeMs += Heartbeat.INTERVAL_MS;
    if (volume.probe.isDone() && volume.probeAgeMs >= stallTimeoutMs / PROBES_PER_TIMEOUT) {
      volume.probeAgeMs = 0;
      volume.probe = disk.probeVolume(volume.directory);
    }
  }

  private String describeFault(Volume volume) {
    return "%swrites to %s have hung or failed for over %d s; its replicas move after dead_node_timeout"
        .formatted(
            ClusterStatus.STALLED_DISK_WARNING,
            volume.directory.isEmpty() ? "its data directory" : volume.directory + "/",
            stallTimeoutMs / 1_000);
  }
}
