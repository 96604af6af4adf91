package io.twofold.coordinator.feed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A cursor below {@link FeedEpochs#getFloor} gets EXPIRED, even if its entries are retained. */
final class FeedEpochsTest {
  private static final long RETAINED_STAMP = 1;

  @Test
  void retainedStampStaysReadableAfter1000LeadershipsAtVersion6() {
    assertThat(createEpochs(1_000, 6).getFloor()).isLessThanOrEqualTo(RETAINED_STAMP);
  }

  @Test
  void retainedStampStaysReadableAfter1100Leaderships() {
    assertThat(createEpochs(1_100, 7).getFloor()).isLessThanOrEqualTo(RETAINED_STAMP);
  }

  @Test
  void leaderThatHasNotLearnedOfVersion7DropsOnlyOneEpoch() {
    FeedEpochs epochs = createEpochs(1_100, 7);

    assertThat(epochs.withEpoch(0, 2_000, RETAINED_STAMP, 6).epochs())
        .hasSameSizeAs(epochs.epochs());
  }

  @Test
  void expiryNamesItsCause() {
    FeedEpochs epochs = createEpochs(1_100, 6);
    long floor = epochs.getFloor();

    assertThat(new FeedState(1, floor, 2_000, epochs).describeFloor())
        .contains("1024 leaderships")
        .doesNotContain("feed_retention");
    assertThat(new FeedState(1, floor + 1, 2_000, epochs).describeFloor())
        .contains("feed_retention");
  }

  private static FeedEpochs createEpochs(int leadershipCount, int clusterVersion) {
    FeedEpochs epochs = FeedEpochs.INITIAL;
    for (int epochId = 1; epochId <= leadershipCount; epochId++) {
      epochs = epochs.withEpoch(epochId, RETAINED_STAMP + epochId, RETAINED_STAMP, clusterVersion);
    }
    return epochs;
  }
}
