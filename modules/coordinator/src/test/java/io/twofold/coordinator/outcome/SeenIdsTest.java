package io.twofold.coordinator.outcome;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.runtime.InternalLimit;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SeenIdsTest {
  private static final long NOW_MS = 1_800_000_000_000L;

  private final SeenIds seenIds = new SeenIds(InternalLimit::defaultValue);

  @Test
  void provesNothingAboutTheTimesOfEarlierLeadersOrAnIdWithoutATime() {
    assertThat(seenIds.add(NOW_MS + 1, 1)).isFalse();
    seenIds.setMaxInheritedTimeMs(NOW_MS);

    assertThat(seenIds.add(NOW_MS + 1, 1)).isFalse();
    assertThat(seenIds.add(NOW_MS, 2)).isFalse();
    assertThat(seenIds.add(CoordinatorKeys.NO_TIME, 3)).isFalse();
    assertThat(seenIds.add(NOW_MS + 1, 4)).isTrue();
  }

  @Test
  void neverReportsARepeatedIdAsNew() {
    SeenIds small = new SeenIds(limit -> Math.min(limit.defaultValue(), 8));
    small.setMaxInheritedTimeMs(0);
    Random random = new Random(1);
    Set<List<Long>> added = new HashSet<>();
    int newCount = 0;
    for (int step = 0; step < 50_000; step++) {
      long timeMs = NOW_MS + (step / 10 + random.nextInt(12)) * 16L;
      int hash = random.nextInt(12);
      boolean isNew = added.add(List.of(timeMs, (long) hash));
      if (small.add(timeMs, hash)) {
        assertThat(isNew).isTrue();
        newCount++;
      }
    }
    assertThat(newCount).isGreaterThan(added.size() / 4);
  }
}
