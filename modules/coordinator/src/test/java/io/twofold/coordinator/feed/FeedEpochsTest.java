package io.twofold.coordinator.feed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cursor below {@link FeedEpochs#getFloor} gets EXPIRED, even if its entries are retained. */
final class FeedEpochsTest {
  private static final long RETAINED_STAMP = 1;

  @Test
  void retainedStampStaysReadableAfter1000Leaderships() {
    assertThat(createEpochs(1_000).getFloor()).isLessThanOrEqualTo(RETAINED_STAMP);
  }

  @Test
  @ExpectedToFail(value = "a shard keeps 1,024 epochs", withExceptions = AssertionError.class)
  void retainedStampStaysReadableAfter1100Leaderships() {
    assertThat(createEpochs(1_100).getFloor()).isLessThanOrEqualTo(RETAINED_STAMP);
  }

  @Test
  void expiryNamesItsCause() {
    FeedEpochs epochs = createEpochs(1_100);
    long floor = epochs.getFloor();

    assertThat(new FeedState(1, floor, 2_000, epochs).describeFloor())
        .contains("1024 leaderships")
        .doesNotContain("feed_retention");
    assertThat(new FeedState(1, floor + 1, 2_000, epochs).describeFloor())
        .contains("feed_retention");
  }

  private static FeedEpochs createEpochs(int leadershipCount) {
    FeedEpochs epochs = FeedEpochs.INITIAL;
    for (int epochId = 1; epochId <= leadershipCount; epochId++) {
      epochs = epochs.withEpoch(epochId, RETAINED_STAMP + epochId, RETAINED_STAMP);
    }
    return epochs;
  }
}
