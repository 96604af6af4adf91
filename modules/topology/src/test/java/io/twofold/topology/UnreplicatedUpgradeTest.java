package io.twofold.topology;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.raft.log.LogSample;
import io.twofold.runtime.PeerIdentity;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** An upgrade from release 0.1.0 with one replica of each shard and no upgrade id. */
final class UnreplicatedUpgradeTest {
  private static final Lineage EMPTY =
      new Lineage(Map.of(), Lineage.NONE, Lineage.NONE, ProductVersions.NO_CLUSTER);

  /**
   * The two directories share no shard, so they may belong to two clusters with the same tables.
   */
  @Test
  @ExpectedToFail(
      value = "equal catalogs count as evidence of one cluster",
      withExceptions = MultipleFailuresError.class)
  void equalCatalogsAloneConfirmNoDirectory() {
    Map<Integer, PeerIdentity> identities = Map.of(0, createIdentity(0), 1, createIdentity(1));

    Optional<String> waitReason =
        new LegacyConfirmation(0, List.of(0, 1), 1)
            .findWaitReason(EMPTY.withUnconfirmedLegacy(0), identities);

    assertSoftly(softly -> softly.assertThat(waitReason).isPresent());
  }

  /** Returns a node with the common catalog and the only replica of Raft group {@code nodeId}. */
  private static PeerIdentity createIdentity(int nodeId) {
    LegacyHistory history =
        new LegacyHistory(
            Map.of(LegacyHistory.CATALOG_ID, createSample(100), nodeId, createSample(nodeId)));
    return EMPTY
        .withUnconfirmedLegacy(nodeId)
        .toIdentity(Map.of(LegacyConfirmation.HISTORY_KEY, history.toText()));
  }

  private static LogSample createSample(int crc) {
    return new LogSample(8, List.of(new LogSample.Command(8, 1, crc)));
  }
}
