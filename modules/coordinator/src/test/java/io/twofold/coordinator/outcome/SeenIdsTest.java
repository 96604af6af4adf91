package io.twofold.coordinator.outcome;

import static io.twofold.simulation.SimulatedWorld.START_WALL_CLOCK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.InternalLimit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeenIdsTest {
  private static final long YEAR_MS = TimeUnit.DAYS.toMillis(365);

  private OutcomeFixture fixture = new OutcomeFixture(1, InternalLimit::defaultValue);
  private SeenIds seenIds;

  @Test
  void provesNothingBeforeItsScanOrAboutEarlierLeadersIdsOrAnIdWithoutATime() {
    storeOutcome(START_WALL_CLOCK_MS, 1);
    startLeader();
    assertThat(addId(START_WALL_CLOCK_MS + 1, 2)).isFalse();
    fixture.world.runFor(2_000);

    assertThat(addId(START_WALL_CLOCK_MS, 1)).isFalse();
    assertThat(addId(START_WALL_CLOCK_MS + 1, 2)).isFalse();
    assertThat(seenIds.add(CoordinatorKeys.NO_TIME, 3)).isFalse();
    assertThat(addId(START_WALL_CLOCK_MS + 1, 4)).isTrue();
  }

  @Test
  void idsFromFastClocksDoNotKeepPresentIdsFromBeingProvedNew() {
    for (int index = 0; index < 2_000; index++) {
      storeOutcome(START_WALL_CLOCK_MS + YEAR_MS + 17L * index, index);
    }
    startLeader();
    fixture.world.runFor(2_000);

    for (int index = 0; index < 20_000; index++) {
      assertThat(addId(fixture.getWallClockMs() + 5 * 3_600_000 + 100L * index, index)).isTrue();
      assertThat(addId(fixture.getWallClockMs() + index, index)).isTrue();
    }
    assertThat(addId(START_WALL_CLOCK_MS + YEAR_MS + 17 * 1_999, 1_999)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 10_000, 3_600_000})
  void provesIdsNewWhileAllCallersClocksAreOff(long offsetMs) {
    storeOutcome(START_WALL_CLOCK_MS + offsetMs, 0);
    startLeader();
    fixture.world.runFor(2_000);

    int newCount = 0;
    for (int index = 0; index < 1_000_000; index++) {
      newCount += addId(fixture.getWallClockMs() + offsetMs + index / 200, index) ? 1 : 0;
    }
    assertThat(newCount).isGreaterThan(990_000);
  }

  @Test
  void neverReportsARepeatedOrInheritedIdAsNew() {
    int newCount = 0;
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      fixture = new OutcomeFixture(seed, limit -> limit.smallValue() + random.nextInt(40));
      Set<List<Long>> added = new HashSet<>();
      List<List<Long>> ids = new ArrayList<>();
      for (int step = 0; step < 600; step++) {
        if (step % 200 == 20) {
          startLeader();
        }
        fixture.world.runFor(random.nextInt(20));
        long spreadMs = random.nextInt(8) == 0 ? 400_000 : 200;
        List<Long> id =
            ids.isEmpty() || random.nextBoolean()
                ? List.of(fixture.getWallClockMs() + random.nextLong(spreadMs), (long) step)
                : ids.get(random.nextInt(ids.size()));
        ids.add(id);
        boolean isNew = added.add(id);
        if (step >= 20 && addId(id.getFirst(), id.getLast().intValue())) {
          assertThat(isNew).as("seed %d, step %d", seed, step).isTrue();
          newCount++;
        }
        if (isNew) {
          storeOutcome(id.getFirst(), id.getLast().intValue());
        }
      }
    }
    assertThat(newCount).isGreaterThan(20_000);
  }

  private void startLeader() {
    seenIds = new SeenIds(fixture.store, Arrays::hashCode);
    seenIds.scheduleScan();
  }

  private boolean addId(long timeMs, int number) {
    return seenIds.add(timeMs, Arrays.hashCode(OutcomeFixture.createKey(timeMs, number)));
  }

  private void storeOutcome(long timeMs, int number) {
    fixture.outcomes.putImmutableOutcome(
        OutcomeFixture.createKey(timeMs, number), new ByteWriter().writeByte(1), timeMs);
  }
}
