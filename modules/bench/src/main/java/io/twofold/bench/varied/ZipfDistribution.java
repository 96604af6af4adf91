package io.twofold.bench.varied;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws ranks from 0, each with a probability proportional to {@code (rank + 1)^-exponent}. */
final class ZipfDistribution {
  private final double[] cumulativeWeights;

  ZipfDistribution(int rankCount, double exponent) {
    cumulativeWeights = new double[rankCount];
    double sum = 0;
    for (int rank = 0; rank < rankCount; rank++) {
      sum += Math.pow(rank + 1, -exponent);
      cumulativeWeights[rank] = sum;
    }
  }

  int drawRank(RandomGenerator random) {
    double weight = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, weight);
    return index >= 0 ? index : -index - 1;
  }
}
