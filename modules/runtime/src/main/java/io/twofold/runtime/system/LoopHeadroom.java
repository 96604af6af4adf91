package io.twofold.runtime.system;

import java.util.Arrays;
import java.util.BitSet;

/** Tells from the loops' recent loads, as shares of a core, whether a node can lead more shards. */
final class LoopHeadroom {
  /** A node with such a loop is overloaded, or about to be. */
  private static final double MAX_LOAD = 0.9;

  /** Another node's shard would run on a follower loop, and needs the difference. */
  private static final double MAX_FOLLOWER_LOAD = 0.7;

  /** A loop with this lasting load cannot absorb bursts, so a backlog builds up before it. */
  private static final double SATURATED_LOAD = 0.8;

  private static final double NEWEST_WEIGHT = 0.3;
  private static final double LASTING_NEWEST_WEIGHT = 0.1;

  private final int firstFollowerIndex;
  private final double[] meanLoads;
  private final double[] lastingLoads;
  private volatile boolean hasBusyLoop;
  private volatile BitSet saturatedIndexes = new BitSet();

  LoopHeadroom(int firstFollowerIndex, int loopCount) {
    this.firstFollowerIndex = firstFollowerIndex;
    this.meanLoads = new double[loopCount];
    this.lastingLoads = new double[loopCount];
  }

  void addMeasurement(double[] loopLoads) {
    BitSet saturated = new BitSet();
    for (int index = 0; index < meanLoads.length; index++) {
      lastingLoads[index] += LASTING_NEWEST_WEIGHT * (loopLoads[index] - lastingLoads[index]);
      saturated.set(index, lastingLoads[index] >= SATURATED_LOAD);
      meanLoads[index] += NEWEST_WEIGHT * (loopLoads[index] - meanLoads[index]);
    }
    saturatedIndexes = saturated;
    hasBusyLoop =
        Arrays.stream(meanLoads).anyMatch(load -> load >= MAX_LOAD)
            || Arrays.stream(meanLoads, firstFollowerIndex, meanLoads.length)
                .allMatch(load -> load >= MAX_FOLLOWER_LOAD);
  }

  /** Thread-safe. */
  boolean isSaturated(int loopIndex) {
    return saturatedIndexes.get(loopIndex);
  }

  /** Thread-safe. */
  boolean hasBusyLoop() {
    return hasBusyLoop;
  }
}
