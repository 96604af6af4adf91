package io.twofold.simulation;

import static java.util.Objects.requireNonNull;

import io.twofold.runtime.EventLoop;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.SyncMarker;
import io.twofold.runtime.VersionRange;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A machine: a disk, a sync marker, a wall clock and at most one running process. */
public final class SimulatedNode {
  private final SimulatedWorld world;
  private final int id;
  private final int loopCount;
  private final SplittableRandom random;
  private final Consumer<NodeRuntime> program;
  private final SimulatedDisk disk;

  private final Map<String, Long> stoppedProcessCounters = new TreeMap<>();
  private int hostCount = 1;
  private SimulatedSyncMarker syncMarker = new SimulatedSyncMarker(hostCount);
  private VersionRange installedRelease = VersionRange.OF_BUILD;
  private @Nullable SimulatedProcess process;
  private @Nullable CrashMode lastCrashMode;
  private long wallClockOffsetMs;
  private long maxWorkerDelayUs = 1_000;
  private Predicate<String> isWorkerBlocked = _ -> false;

  SimulatedNode(
      SimulatedWorld world,
      int id,
      int loopCount,
      SplittableRandom random,
      Consumer<NodeRuntime> program) {
    this.world = world;
    this.id = id;
    this.loopCount = loopCount;
    this.random = random;
    this.program = program;
    this.disk = new SimulatedDisk(random.split());
  }

  public int id() {
    return id;
  }

  /** Differs between machines, also of worlds with different seeds, and after a power loss. */
  public String getBootId() {
    return "%d/%d/%d/%d"
        .formatted(world.getSeed(), id, syncMarker.getLocationId(), syncMarker.getBootCount());
  }

  public SimulatedDisk disk() {
    return disk;
  }

  /** Returns whether the node has a process, paused or not. */
  public boolean isRunning() {
    return process != null;
  }

  /** Returns whether the host runs without the process. */
  boolean isKilled() {
    return process == null && lastCrashMode == CrashMode.PROCESS_KILL;
  }

  public boolean isPaused() {
    return process != null && process.isPaused();
  }

  /** Returns the runtime of the running process. */
  public NodeRuntime runtime() {
    return requireNonNull(process, () -> "node " + id + " is not running");
  }

  /** Returns the first loop of the running process. */
  public EventLoop loop() {
    return runtime().loops().getFirst();
  }

  /** Starts a process and runs the node's program in it, unless the node is already running. */
  public void start() {
    if (process == null) {
      SimulatedProcess started = new SimulatedProcess(world, this, loopCount, random.split());
      process = started;
      started.run(() -> program.accept(started));
      world.throwPendingFailure();
    }
  }

  /** Ends the process, if there is one, and discards its timers, tasks and unflushed messages. */
  public void crash(CrashMode mode) {
    if (process != null) {
      process.stop();
      process.addCountersTo(stoppedProcessCounters);
      process = null;
    }
    lastCrashMode = mode;
    disk.cancelScheduledCrash();
    if (mode == CrashMode.POWER_LOSS) {
      disk.losePower();
      syncMarker.clear();
    }
  }

  /**
   * Kills the process and gives the node the empty shared memory of another host. Returns the task
   * that kills it again and gives it back this host's. The caller copies the disk.
   */
  public Runnable moveToNewHost() {
    SimulatedSyncMarker formerSyncMarker = syncMarker;
    replaceSyncMarker(new SimulatedSyncMarker(++hostCount));
    return () -> replaceSyncMarker(formerSyncMarker);
  }

  private void replaceSyncMarker(SimulatedSyncMarker newSyncMarker) {
    crash(CrashMode.PROCESS_KILL);
    syncMarker = newSyncMarker;
  }

  public void restart(CrashMode mode) {
    crash(mode);
    start();
  }

  /**
   * Crashes just before the disk mutation after the next {@code skippedOperationCount}. Worker
   * tasks are otherwise atomic, so only this can separate a write from its sync.
   */
  public void crashAtDiskOperation(int skippedOperationCount, CrashMode mode) {
    disk.scheduleCrash(skippedOperationCount, () -> crash(mode));
  }

  /** Freezes the process. Its clocks advance, and its messages and timers wait for the resume. */
  public void pause() {
    if (process != null) {
      process.pause();
    }
  }

  public void resume() {
    if (process != null) {
      process.resume();
    }
  }

  /** Makes the wall clock differ from the true time by {@code offsetMs}. */
  public void setWallClockOffsetMs(long offsetMs) {
    wallClockOffsetMs = offsetMs;
  }

  public long getWallClockOffsetMs() {
    return wallClockOffsetMs;
  }

  /** Bounds the duration of a worker task, 1 ms by default. Raise it to simulate slow fsyncs. */
  public void setMaxWorkerDelayMs(long delayMs) {
    maxWorkerDelayUs = delayMs * 1000;
  }

  /**
   * Makes the tasks of the workers whose names {@code filter} accepts hang, until the next call.
   */
  public void blockWorkers(Predicate<String> filter) {
    isWorkerBlocked = filter;
  }

  boolean isWorkerBlocked(String name) {
    return isWorkerBlocked.test(name);
  }

  long maxWorkerDelayUs() {
    return maxWorkerDelayUs;
  }

  long wallClockMs() {
    return SimulatedWorld.START_WALL_CLOCK_MS + world.nowMs() + wallClockOffsetMs;
  }

  SyncMarker syncMarker() {
    return syncMarker;
  }

  void receive(Envelope envelope) {
    if (process != null) {
      process.receive(envelope);
    }
  }

  void addCountersTo(Map<String, Long> totals) {
    stoppedProcessCounters.forEach((name, count) -> totals.merge(name, count, Long::sum));
    if (process != null) {
      process.addCountersTo(totals);
    }
  }

  /** Makes the next process a release whose highest cluster version is {@code maxVersion}. */
  public void installRelease(int maxVersion) {
    installedRelease =
        new VersionRange(
            maxVersion > VersionRange.OF_BUILD.max() ? maxVersion - 1 : VersionRange.OF_BUILD.min(),
            maxVersion);
  }

  public VersionRange getInstalledRelease() {
    return installedRelease;
  }
}
