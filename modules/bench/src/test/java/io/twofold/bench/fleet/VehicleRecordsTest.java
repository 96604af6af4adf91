package io.twofold.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.bench.fleet.VehicleRecords.EarlierTrips;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VehicleRecordsTest {
  private final VehicleRecords records = new VehicleRecords(1);

  @Test
  void lateOutcomeCountsTowardItsOwnTrip() {
    int lateSequence = records.issue(0);
    for (int i = 0; i < Fleet.READINGS_PER_TRIP; i++) {
      records.settle(0, records.issue(0), 99, true);
    }
    assertThat(records.getEarlierTrips(0)).isEqualTo(new EarlierTrips(1, false, 100, 99 * 99));

    records.settle(0, lateSequence, 7, true);
    assertThat(records.getEarlierTrips(0)).isEqualTo(new EarlierTrips(1, true, 100, 99 * 99 + 7));
  }

  @Test
  void concurrentCheckInsAreEachCountedOnce() {
    IntStream.range(0, 100_000)
        .parallel()
        .map(_ -> records.issue(0))
        .forEach(sequence -> records.settle(0, sequence, 3, sequence % 10 != 0));
    records.settle(0, records.issue(0), 3, false);

    assertThat(records.getEarlierTrips(0)).isEqualTo(new EarlierTrips(1000, true, 90_000, 270_000));
    assertThat(records.getAppliedSequences(0).cardinality()).isEqualTo(90_000);
  }
}
