package io.twofold.cli;

import com.sun.management.OperatingSystemMXBean;
import io.twofold.node.MachineLoad;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/** Samples the machine's load on a thread of its own, for as long as the process runs. */
final class MachineLoadSampler implements MachineLoad {
  private static final int INTERVAL_MS = 500;

  /** A node is warming up while it compiles for longer than this between two samples. */
  private static final int WARM_UP_COMPILATION_MS = 100;

  private final IntConsumer cpuPercentListener;
  private long lastCompilationTimeMs;
  private volatile boolean isWarmingUp;
  private volatile int cpuPercent;

  private MachineLoadSampler(IntConsumer cpuPercentListener) {
    this.cpuPercentListener = cpuPercentListener;
  }

  static MachineLoad start(IntConsumer cpuPercentListener) {
    MachineLoadSampler sampler = new MachineLoadSampler(cpuPercentListener);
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
  public int cpuPercent() {
    return cpuPercent;
  }

  private void takeSample() {
    long compilationTimeMs = ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
    isWarmingUp = compilationTimeMs - lastCompilationTimeMs > WARM_UP_COMPILATION_MS;
    lastCompilationTimeMs = compilationTimeMs;
    double load = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad();
    cpuPercent = Math.clamp(Math.round(100 * load), 0, 100);
    cpuPercentListener.accept(cpuPercent);
  }
}
