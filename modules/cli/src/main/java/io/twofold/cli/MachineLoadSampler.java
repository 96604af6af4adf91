package io.twofold.cli;

import com.sun.management.OperatingSystemMXBean;
import io.twofold.node.MachineLoad;
import io.twofold.runtime.system.SystemRuntime;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Samples the machine's load on a thread of its own, for as long as the process runs. */
final class MachineLoadSampler implements MachineLoad {
  private static final int INTERVAL_MS = 500;

  /** A node is warming up while it compiles for longer than this between two samples. */
  private static final int WARM_UP_COMPILATION_MS = 100;

  /** Clock ticks since the boot, summed over all cores. */
  record CpuTicks(long stealCount, long totalCount) {
    private static final int STEAL_FIELD_INDEX = 8;

    /** Parses the first line of {@code /proc/stat}. The fields after steal repeat earlier ones. */
    static CpuTicks parse(String line) {
      String[] fields = line.split(" +", -1);
      return new CpuTicks(
          Long.parseLong(fields[STEAL_FIELD_INDEX]),
          Arrays.stream(fields, 1, STEAL_FIELD_INDEX + 1).mapToLong(Long::parseLong).sum());
    }

    double computeStealFractionSince(CpuTicks earlier) {
      return (double) (stealCount - earlier.stealCount)
          / Math.max(1, totalCount - earlier.totalCount);
    }
  }

  private final boolean hasAllNodes;
  private final SystemRuntime runtime;
  private final WakeUpProbe wakeUpProbe = WakeUpProbe.start();
  private CpuTicks lastTicks = readTicks();
  private long lastCompilationTimeMs;
  private volatile boolean isWarmingUp;
  private volatile int cpuPercent;

  private MachineLoadSampler(boolean hasAllNodes, SystemRuntime runtime) {
    this.hasAllNodes = hasAllNodes;
    this.runtime = runtime;
  }

  /**
   * The utilization of a machine that {@code hasAllNodes} says nothing of one node, so only {@code
   * runtime} gets it.
   */
  static MachineLoad start(boolean hasAllNodes, SystemRuntime runtime) {
    MachineLoadSampler sampler = new MachineLoadSampler(hasAllNodes, runtime);
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name("load-sampler").factory())
            .scheduleWithFixedDelay(sampler::takeSample, 0, INTERVAL_MS, TimeUnit.MILLISECONDS);
    return sampler;
  }

  @Override
  public boolean isWarmingUp() {
    return isWarmingUp;
  }

  @Override
  public boolean hasBusyLoop() {
    return runtime.hasBusyLoop();
  }

  @Override
  public boolean isLoopSaturated(int loopIndex) {
    return runtime.isLoopSaturated(loopIndex);
  }

  @Override
  public int cpuPercent() {
    return cpuPercent;
  }

  @Override
  public double pollMaxWakeUpDelayMs() {
    return wakeUpProbe.pollMaxDelayMs();
  }

  private void takeSample() {
    long compilationTimeMs = ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
    isWarmingUp = compilationTimeMs - lastCompilationTimeMs > WARM_UP_COMPILATION_MS;
    lastCompilationTimeMs = compilationTimeMs;
    int measuredPercent = measureCpuPercent();
    cpuPercent = hasAllNodes ? 0 : measuredPercent;
    runtime.setCpuPercent(measuredPercent);
  }

  /** The JDK counts steal time as idle, so a saturated virtual machine would seem to have room. */
  private int measureCpuPercent() {
    CpuTicks ticks = readTicks();
    double load =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad()
            + ticks.computeStealFractionSince(lastTicks);
    lastTicks = ticks;
    return Math.clamp(Math.round(100 * load), 0, 100);
  }

  /** Returns no ticks on a system other than Linux. */
  private static CpuTicks readTicks() {
    try (BufferedReader reader = Files.newBufferedReader(Path.of("/proc/stat"))) {
      return CpuTicks.parse(reader.readLine());
    } catch (IOException _) {
      return new CpuTicks(0, 0);
    }
  }
}
