package io.twofold.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeenSequencesTest {
  private final SeenSequences seen = new SeenSequences();

  @ParameterizedTest
  @ValueSource(ints = {10, 1_000, 100_000, 600_000})
  void addedSequenceIsNeverNew(int maxDistance) {
    SplittableRandom random = new SplittableRandom(maxDistance);
    List<Long> added = new ArrayList<>();
    for (long base = 1; added.size() < 1_000; base += random.nextInt(maxDistance) / 4) {
      added.add(base + random.nextInt(maxDistance));
      seen.add(added.getLast());
      assertThat(added.stream().noneMatch(seen::isKnownToBeNew)).isTrue();
    }
  }

  @Test
  void distantSeriesDoNotHideEachOther() {
    seen.add(1L << 40);
    seen.add(3L << 40);

    assertThat(seen.isKnownToBeNew((1L << 40) + 1)).isTrue();
    assertThat(seen.isKnownToBeNew(1L << 40)).isFalse();
  }

  @Test
  void skippedSequenceIsNewOnceOneHasArrivedLate() {
    seen.add(2);
    seen.add(1);
    seen.add(100_000);

    assertThat(seen.isKnownToBeNew(500)).isTrue();
  }
}
