package io.twofold.experiments;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import one.profiler.AsyncProfiler;

/**
 * A sampled profile, reduced to the share of each part of the product in each kind of thread.
 *
 * @param weights by {@linkplain ThreadCosts kind of thread}, and then by part
 */
record Profile(Map<String, Map<String, Long>> weights) {
  private static final String PACKAGE_PREFIX = "io/twofold/";

  /** Code that works for its caller, to which its samples belong. */
  private static final List<String> UTILITY_PACKAGES = List.of("runtime", "model", "experiments");

  /** Samples {@code task}, and keeps the stacks in {@code file} in the collapsed format. */
  static Profile record(String eventOptions, Path file, Runnable task) throws IOException {
    AsyncProfiler profiler = AsyncProfiler.getInstance();
    profiler.execute("start,threads," + eventOptions);
    task.run();
    profiler.execute("stop,total,collapsed,file=" + file);

    Map<String, Map<String, Long>> weights = new TreeMap<>();
    for (String line : Files.readAllLines(file)) {
      int weightStart = line.lastIndexOf(' ') + 1;
      List<String> frames = Arrays.asList(line.substring(0, weightStart).split(";", -1));
      String threadKind = frames.getFirst().replaceAll("^\\[| tid=.*", "");
      boolean isNative = !threadKind.contains("/");
      weights
          .computeIfAbsent(isNative ? ThreadCosts.NATIVE : threadKind, _ -> new TreeMap<>())
          .merge(
              isNative ? threadKind.replaceAll("[#\\d]+$", "") : findPart(frames),
              Long.parseLong(line.substring(weightStart)),
              Long::sum);
    }
    return new Profile(weights);
  }

  Map<String, Double> computeShares(String threadKind) {
    Map<String, Long> byPart = weights.getOrDefault(threadKind, Map.of());
    double total = byPart.values().stream().mapToDouble(Long::doubleValue).sum();
    Map<String, Double> shares = new TreeMap<>();
    byPart.forEach((part, weight) -> shares.put(part, weight / total));
    return shares;
  }

  /** Returns the package of the innermost frame that is the product's and no utility. */
  private static String findPart(List<String> frames) {
    for (String frame : frames.reversed()) {
      int classStart = frame.lastIndexOf('/', Math.max(0, frame.indexOf('.')));
      if (frame.startsWith(PACKAGE_PREFIX) && classStart > PACKAGE_PREFIX.length()) {
        String part =
            frame.substring(PACKAGE_PREFIX.length(), classStart).replaceAll("/[A-Z].*", "");
        if (!UTILITY_PACKAGES.contains(part)) {
          return part;
        }
      }
    }
    return "libraries";
  }
}
