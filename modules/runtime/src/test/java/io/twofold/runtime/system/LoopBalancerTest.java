package io.twofold.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoopBalancerTest {
  private final LoopBalancer balancer = new LoopBalancer(4, 5);

  @Test
  void runsLightlyLoadedLoopsOnTheNetworkThread() {
    measureRepeatedly(0.15, 0.1, 0.1, 0.1, 0.1);

    assertThat(listThreadIndexes()).containsExactly(0, 0, 0, 0);
  }

  @Test
  void leavesTheNetworkThreadAtTheFirstOverloadAndReturnsOnlyLater() {
    measureRepeatedly(0, 0, 0, 0, 0);

    balancer.rebalance(0.2, new double[] {0.2, 0.2, 0.2, 0.2, 0});
    assertThat(listThreadIndexes()).containsExactly(1, 2, 1, 2);
    balancer.rebalance(0, new double[5]);
    assertThat(listThreadIndexes()).containsExactly(1, 2, 1, 2);
  }

  @Test
  void keepsItsThreadsWhileOneIsSaturated() {
    measureRepeatedly(0.1, 1.0, 0.2, 0.2, 0.2);

    assertThat(listThreadIndexes()).containsExactly(1, 2, 3, 4);
  }

  @Test
  void givesASaturatedLoopAThreadOfItsOwn() {
    measureRepeatedly(0, 0, 0, 0, 0);

    measureRepeatedly(0.1, 0.1, 1.0, 0.1, 0.1);

    assertThat(listThreadIndexes()).containsExactly(2, 1, 2, 2);
  }

  @Test
  void keepsAnAssignmentWhoseLoadGrowsModerately() {
    measureRepeatedly(0.2, 0.3, 0.3, 0.3, 0.3);
    measureRepeatedly(0.2, 0.35, 0.4, 0.4, 0.35);

    assertThat(listThreadIndexes()).containsExactly(1, 2, 1, 2);
  }

  @Test
  void runsTheFollowerLoopOnTheNetworkThreadUntilItLeads() {
    measureRepeatedly(0.2, 0.5, 0.5, 0.5, 0.5, 0.2);
    assertThat(balancer.getThreadIndex(4)).isZero();

    balancer.rebalance(0.3, new double[] {0.5, 0.5, 0.5, 0.5, 0.6});
    assertThat(balancer.getThreadIndex(4)).isNotZero().isNotEqualTo(balancer.getThreadIndex(0));

    measureRepeatedly(0.2, 0.5, 0.5, 0.5, 0.5, 0.2);
    assertThat(balancer.getThreadIndex(4)).isZero();
  }

  private void measureRepeatedly(double socketLoad, double... loopLoads) {
    for (int i = 0; i < 20; i++) {
      balancer.rebalance(socketLoad, Arrays.copyOf(loopLoads, 5));
    }
  }

  private int[] listThreadIndexes() {
    return IntStream.range(0, 4).map(balancer::getThreadIndex).toArray();
  }
}
