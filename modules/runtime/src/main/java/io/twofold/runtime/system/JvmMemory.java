package io.twofold.runtime.system;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.Settings;
import java.lang.management.ManagementFactory;

/** The memory of this process. No other class of a node asks the JVM for it. */
public final class JvmMemory {
  private JvmMemory() {}

  public static long getHeapBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  /** Returns the memory of the machine, or the limit of the process's container. */
  public static long getMachineBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /**
   * Plans for a node that has the process to itself, or throws {@link IllegalArgumentException}.
   *
   * @param nativeBytes the sum of the settings for memtables and caches
   */
  public static MemoryPlan planProcess(Settings settings, long nativeBytes) {
    long maxDirectBytes =
        Long.parseLong(
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxDirectMemorySize")
                .getValue());
    MemoryPlan plan = new MemoryPlan(getHeapBytes(), settings);
    plan.requireFit(
        nativeBytes, maxDirectBytes == 0 ? getHeapBytes() : maxDirectBytes, getMachineBytes());
    return plan;
  }

  /** Plans for one of {@code nodeCount} nodes inside an application's process. */
  public static MemoryPlan planEmbeddedNode(Settings settings, int nodeCount) {
    return new MemoryPlan(
        Math.max(MemoryPlan.MIN_HEAP_BYTES, getHeapBytes() / nodeCount), settings);
  }
}
