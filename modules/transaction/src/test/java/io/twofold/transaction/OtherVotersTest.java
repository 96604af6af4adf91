package io.twofold.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class OtherVotersTest {
  @Test
  void keepsFourShardCodesAndIsUnknownBeyond() {
    long voters = OtherVoters.NONE;
    for (int shardCode : List.of(16_383, 0, 1, 16_383)) {
      voters = OtherVoters.addVoter(voters, shardCode);
    }
    List<Integer> shardCodes = new ArrayList<>();

    assertThat(OtherVoters.allMatch(voters, shardCodes::add)).isTrue();
    assertThat(shardCodes).containsExactly(16_383, 1, 0, 16_383);
    assertThat(OtherVoters.allMatch(voters, shardCode -> shardCode != 0)).isFalse();
    assertThat(OtherVoters.addVoter(voters, 2)).isEqualTo(OtherVoters.UNKNOWN);
    assertThat(OtherVoters.addVoter(OtherVoters.UNKNOWN, 2)).isEqualTo(OtherVoters.UNKNOWN);
    assertThat(OtherVoters.allMatch(OtherVoters.UNKNOWN, _ -> true)).isFalse();
  }
}
