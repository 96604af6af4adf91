package io.twofold.node.leadership;

import static io.twofold.topology.health.LeaderEligibility.BACKING_OFF;
import static io.twofold.topology.health.LeaderEligibility.ELIGIBLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.node.leadership.LeaderBalancer.Voter;
import io.twofold.topology.health.LeaderEligibility;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderBalancerTest {
  @Test
  void firstFollowerIsTheOnlySuccessor() {
    assertThat(listSuccessorIds(0, createVoter(0, ELIGIBLE, false))).containsExactly(1);
  }

  @Test
  void slowPreferredLeaderIsNoSuccessor() {
    assertThat(listSuccessorIds(1, createVoter(0, BACKING_OFF, true))).containsExactly(2);
  }

  @Test
  void recoveredPreferredLeaderIsASecondSuccessorDuringItsBackoff() {
    assertThat(listSuccessorIds(1, createVoter(0, BACKING_OFF, false))).containsExactly(0, 2);
  }

  @Test
  void overloadedLeaderReturnsNothingToANodeThatIsStillSlowerThanItself() {
    Voter leader = new Voter(1, 0, ELIGIBLE, true, false, true, 11, 0, 1);
    Voter stolen = new Voter(0, 0, BACKING_OFF, true, false, false, 27, 0, 0);

    assertThat(new LeaderBalancer(leader, List.of(stolen, leader)).findRecoveredVoter()).isEmpty();
  }

  private static List<Integer> listSuccessorIds(int leaderId, Voter preferred) {
    List<Voter> voters =
        List.of(preferred, createVoter(1, ELIGIBLE, false), createVoter(2, ELIGIBLE, false));
    LeaderBalancer balancer = new LeaderBalancer(voters.get(leaderId), voters);
    return voters.stream().map(Voter::nodeId).filter(balancer::isSuccessor).toList();
  }

  private static Voter createVoter(int nodeId, LeaderEligibility eligibility, boolean isSlow) {
    return new Voter(nodeId, 0, eligibility, true, isSlow, false, isSlow ? 50 : 1, 0, 1);
  }
}
