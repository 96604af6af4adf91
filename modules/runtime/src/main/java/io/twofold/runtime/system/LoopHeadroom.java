package io.twofold.runtime.system;

import java.util.Arrays;

/** Tells from the loops' recent loads, as shares of a core, whether a node can lead more shards. */
final class LoopHeadroom {
  /** A node with such a loop is overloaded, or about to be. */
  private static final double MAX_LOAD = 0.9;

  /** Another node's shard would run on a follower loop, and needs the difference. */
  private static final double MAX_FOLLOWER_LOAD = 0.7;

  private static final double NEWEST_WEIGHT = 0.3;

  private final int firstFollowerIndex;
  private final double[] meanLoads;
  private volatile boolean hasBusyLoop;

  LoopHeadroom(int firstFollowerIndex, int loopCount) {
    this.firstFollowerIndex = firstFollowerIndex;
    this.meanLoads = new double[loopCount];
  }

  void addMeasurement(double[] loopLoads) {
    for (int index = 0; index < meanLoads.length; index++) {
      meanLoads[index] += NEWEST_WEIGHT * (loopLoads[index] - meanLoads[index]);
    }
    hasBusyLoop =
        Arrays.stream(meanLoads).anyMatch(load -> load >= MAX_LOAD)
            || Arrays.stream(meanLoads, firstFollowerIndex, meanLoads.length)
                .allMatch(load -> load >= MAX_FOLLOWER_LOAD);
  }

  /** Thread-safe. */
  boolean hasBusyLoop() {
    return hasBusyLoop;
  }
}
