package io.twofold.experiments;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import org.junit.jupiter.api.Test;

class CheckinAllocationTest {
  private static final int CHECK_IN_COUNT = 100_000;

  /** On two cores, the load times out, and a smaller one has batches too small for the limit. */
  private static final int MIN_CORE_COUNT = 8;

  /**
   * The nodes allocate 6 KiB, and 0.2.0 allocated 20. The margin covers batch sizes and the JIT.
   */
  private static final double MAX_NODE_BYTES = 12 << 10;

  @Test
  void nodesAllocateLittleForACheckIn() throws Exception {
    assumeThat(Runtime.getRuntime().availableProcessors()).isGreaterThanOrEqualTo(MIN_CORE_COUNT);
    try (CheckinCluster cluster = new CheckinCluster(200_000, 3_000, 1)) {
      cluster.sendCheckIns(3 * CHECK_IN_COUNT);
      ThreadCosts start = ThreadCosts.read();

      cluster.sendCheckIns(CHECK_IN_COUNT);

      ThreadCosts costs = ThreadCosts.read().computeAverageSince(start, CHECK_IN_COUNT);
      cluster.verifyReplies();
      assertThat(costs.getNodeTotal().allocatedBytes()).isBetween(1.0, MAX_NODE_BYTES);
    }
  }
}
