package io.twofold.topology.health;

import java.util.Arrays;

/**
 * One sample of a wait for each of the last heartbeat intervals. A paused process misses its
 * intervals, so a pause of any length is one sample.
 */
final class WaitHistory {
  /** A severe delay shows in the shortest window, and a mild or rare one in the longest. */
  private static final int[] WINDOW_LENGTHS = {10, 30, 100};

  /** So many samples of each window count as 0, since isolated pauses predict no further ones. */
  private static final int OUTLIER_COUNT = 4;

  /** The newest first. */
  private final double[] samplesMs = new double[WINDOW_LENGTHS[WINDOW_LENGTHS.length - 1]];

  void addSample(double waitMs) {
    System.arraycopy(samplesMs, 0, samplesMs, 1, samplesMs.length - 1);
    samplesMs[0] = waitMs;
  }

  /** Returns the highest trimmed mean of any window. */
  double computeTypicalMs() {
    double typicalMs = 0;
    for (int length : WINDOW_LENGTHS) {
      double[] window = Arrays.copyOf(samplesMs, length);
      Arrays.sort(window);
      typicalMs =
          Math.max(typicalMs, Arrays.stream(window, 0, length - OUTLIER_COUNT).sum() / length);
    }
    return typicalMs;
  }

  double computeMinMs(int sampleCount) {
    return Arrays.stream(samplesMs, 0, sampleCount).min().orElseThrow();
  }

  double computeMaxMs(int sampleCount) {
    return Arrays.stream(samplesMs, 0, sampleCount).max().orElseThrow();
  }
}
