package io.twofold.topology.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.raft.log.migration.LogSample;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LegacyHistoryTest {
  private static final LogSample CATALOG = createSample(2, 0, 100);
  private static final LogSample OWN = createSample(8, 1, 1);
  private static final LogSample OTHER_TERM = createSample(8, 2, 2);

  @Test
  void uncommittedTailInOneShardIsConfirmedByTheOthers() {
    assertConfirmation(createHistory(OWN, OWN), createHistory(OWN, OTHER_TERM), true);
  }

  @Test
  void equalCatalogDoesNotOutweighADifferentShard() {
    assertConfirmation(createHistory(OWN), createHistory(OTHER_TERM), false);
    assertConfirmation(createHistory(OWN), createHistory(createSample(900, 1, 1)), false);
  }

  @Test
  void differentCommandsWithOneIndexAndTermOutweighAllEqualOnes() {
    assertConfirmation(createHistory(OWN, OWN), createHistory(OWN, createSample(8, 1, 2)), false);
  }

  @Test
  void directoryWithoutCommandsConfirmsOnlyIdleShards() {
    assertConfirmation(createHistory(OWN), createHistory(new LogSample(3, List.of())), false);
    assertConfirmation(createHistory(OWN), createHistory(new LogSample(8, List.of())), true);
  }

  @Test
  void peerThatHoldsOtherShardsConfirmsNoReplica() {
    assertThat(createHistory(OWN).isConfirmedBy(List.of(createHistory()), 3, 9)).isFalse();
  }

  @Test
  void onlyReplicaNeedsAnotherMemberWithItsCatalog() {
    LegacyHistory foreign =
        new LegacyHistory(Map.of(LegacyHistory.CATALOG_ID, createSample(5, 0, 101)));

    assertThat(createHistory(OWN).isConfirmedBy(List.of(), 1, 1)).isTrue();
    assertThat(createHistory(OWN).isConfirmedBy(List.of(createHistory()), 1, 3)).isTrue();
    assertThat(createHistory(OWN).isConfirmedBy(List.of(new LegacyHistory(Map.of())), 1, 2))
        .isTrue();
    assertThat(foreign.isConfirmedBy(List.of(createHistory(OWN), createHistory()), 1, 3)).isFalse();
  }

  private static void assertConfirmation(
      LegacyHistory first, LegacyHistory second, boolean expected) {
    assertThat(first.isConfirmedBy(List.of(LegacyHistory.parseText(second.toText())), 3, 3))
        .isEqualTo(expected);
    assertThat(second.isConfirmedBy(List.of(first), 3, 3)).isEqualTo(expected);
  }

  private static LegacyHistory createHistory(LogSample... shards) {
    Map<Integer, LogSample> samples = new TreeMap<>(Map.of(LegacyHistory.CATALOG_ID, CATALOG));
    for (int groupId = 0; groupId < shards.length; groupId++) {
      samples.put(groupId, shards[groupId]);
    }
    return new LegacyHistory(samples);
  }

  private static LogSample createSample(long index, long term, int crc) {
    return new LogSample(index, List.of(new LogSample.Command(index, term, crc)));
  }
}
