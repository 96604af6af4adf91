package io.twofold.localcluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.system.JvmMemory;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Divides a machine's cores and memory among the nodes that share it. */
public record MachineSize(int coreCount, long memoryBytes) {
  /** JVM options for local nodes. They follow the computed options, and so override them. */
  private static final String EXTRA_OPTIONS_VARIABLE = "TWOFOLD_NODE_JAVA_OPTIONS";

  /** Overrides the number of event loops of each local node. */
  private static final String LOOP_COUNT_VARIABLE = "TWOFOLD_NODE_LOOPS";

  /**
   * On a shared machine, sockets, storage and clients need the other cores (journal/saturation.md).
   */
  private static final double LOOP_CORE_FRACTION = 0.8;

  private static final int MAX_LOOP_COUNT = 16;
  private static final long MAX_HEAP_MIB = 2 << 10;
  private static final long MIN_HEAP_MIB = MemoryPlan.MIN_DEFAULT_HEAP_BYTES >> 20;

  /** With fewer cores, touching every heap page delays a start by many seconds. */
  private static final int MIN_CORES_TO_PRE_TOUCH = 8;

  public static MachineSize detect() {
    return new MachineSize(Runtime.getRuntime().availableProcessors(), JvmMemory.getMachineBytes());
  }

  /** Returns the loops of each of {@code nodeCount} nodes on this machine. */
  public int getLoopCount(int nodeCount) {
    String override = System.getenv(LOOP_COUNT_VARIABLE);
    if (override != null) {
      return Integer.parseInt(override);
    }
    double share = nodeCount == 1 ? coreCount : LOOP_CORE_FRACTION * coreCount / nodeCount;
    return Math.clamp(Math.round(share), 1, MAX_LOOP_COUNT);
  }

  /** A node that converts documents for MongoDB needs twice the time of one that stores them. */
  int getExternalDocumentLoopCount(int nodeCount) {
    int count = getLoopCount(nodeCount);
    return count == 1 || nodeCount == 1 || System.getenv(LOOP_COUNT_VARIABLE) != null
        ? count
        : Math.min(2 * count, MAX_LOOP_COUNT);
  }

  /** Gives each coordinator node's loops one leader each. */
  public int getCoordinatorShardCount(int coordinatorNodeCount) {
    return coordinatorNodeCount * getLoopCount(Math.max(1, 3 * coordinatorNodeCount));
  }

  /** Returns check-ins per second that a default local cluster sustains with a wide margin. */
  public int getDemoRate() {
    return Math.min(10_000, coreCount <= 4 ? 100 * coreCount : 300 * coreCount);
  }

  /** Returns the JVM options of one of {@code nodeCount} nodes. */
  List<String> listJavaOptions(int nodeCount) {
    String extraOptions = System.getenv().getOrDefault(EXTRA_OPTIONS_VARIABLE, "");
    return listJavaOptions(
        nodeCount,
        Pattern.compile("\\S+").matcher(extraOptions).results().map(MatchResult::group).toList());
  }

  List<String> listJavaOptions(int nodeCount, List<String> extraOptions) {
    long heapMib = Math.clamp((memoryBytes >> 20) * 3 / 10 / nodeCount, MIN_HEAP_MIB, MAX_HEAP_MIB);
    List<String> options = new ArrayList<>(readCommonOptions());
    options.add("--enable-native-access=ALL-UNNAMED");
    options.add("--sun-misc-unsafe-memory-access=allow");
    options.add("-Xmx" + heapMib + "m");
    // Libraries and the JVM size their thread pools by this count.
    options.add("-XX:ActiveProcessorCount=" + Math.clamp(2L * coreCount / nodeCount, 2, 64));
    if (2 * coreCount <= nodeCount) {
      // The optimizing compilers of the nodes would take every core for minutes.
      options.add("-XX:TieredStopAtLevel=1");
    } else if (coreCount >= MIN_CORES_TO_PRE_TOUCH) {
      // The whole heap from the start, even if TWOFOLD_NODE_JAVA_OPTIONS changes its size.
      options.add("-XX:InitialRAMPercentage=100");
      options.add("-XX:MaxHeapFreeRatio=100");
      options.add("-XX:+AlwaysPreTouch");
    }
    options.add("-XX:ParallelGCThreads=" + Math.clamp(Math.ceilDiv(coreCount, nodeCount), 1, 16));
    options.addAll(extraOptions);
    return options;
  }

  /** Reads the build's copy of {@code bin/node.options}. */
  private static List<String> readCommonOptions() {
    try (InputStream file =
        requireNonNull(MachineSize.class.getResourceAsStream("/node.options"))) {
      return new String(file.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
