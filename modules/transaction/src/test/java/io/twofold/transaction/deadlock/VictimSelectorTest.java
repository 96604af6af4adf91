package io.twofold.transaction.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.transaction.AttemptId;
import io.twofold.transaction.lock.Contender;
import java.util.List;
import org.junit.jupiter.api.Test;

class VictimSelectorTest {
  private final VictimSelector selector = new VictimSelector();

  @Test
  void youngestMemberIsTheVictim() {
    PathMember youngest = createMember(3, 1);
    List<PathMember> cycle = List.of(createMember(1, 4), youngest, createMember(2, 1));

    assertThat(selector.selectVictim(cycle, 0)).isEqualTo(youngest);
  }

  @Test
  void memberWithManyWaitersCountsAsYounger() {
    PathMember reader = createMember(1, 100);

    assertThat(selector.selectVictim(List.of(reader, createMember(200, 1)), 0)).isEqualTo(reader);
  }

  @Test
  void memberThatIsOlderByMoreThanASecondWinsDespiteItsWaiters() {
    PathMember writer = createMember(1_002, 1);

    assertThat(selector.selectVictim(List.of(createMember(1, 100_000), writer), 0))
        .isEqualTo(writer);
  }

  @Test
  void reportsOfOneCycleShareAVictimUntilItsRetentionEnds() {
    PathMember older = createMember(1, 1);
    PathMember younger = createMember(2, 1);
    selector.selectVictim(List.of(createMember(1, 100), younger), 0);

    assertThat(selector.selectVictim(List.of(older, younger), 1)).isEqualTo(older);
    assertThat(selector.selectVictim(List.of(older, younger), 101)).isEqualTo(younger);
  }

  private static PathMember createMember(long startTimeMs, int blockedWaiterCount) {
    Contender contender = new Contender(new AttemptId(0, 1, startTimeMs), startTimeMs);
    return new PathMember(contender, 0, 1, blockedWaiterCount);
  }
}
