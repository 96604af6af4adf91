package io.twofold.bench.fleet;

import static java.util.Objects.requireNonNullElse;

import io.twofold.client.Operations;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.Value;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * What one store holds in a snapshot, over all vehicles.
 *
 * @param recordCount the number of billing rows or trips
 * @param checksum the cents weighted by a hash of their vehicle, so that two errors do not cancel
 */
public record SnapshotTotals(long recordCount, long readingCount, long cents, long checksum) {
  private static final SnapshotTotals ZERO = new SnapshotTotals(0, 0, 0, 0);

  /** Scans the billing table. {@code reader} runs one operation on the snapshot. */
  public static SnapshotTotals sumBilling(FleetSchema schema, Function<Operation, Result> reader) {
    SnapshotTotals totals = ZERO;
    String cursor = null;
    do {
      Result.Rows page =
          (Result.Rows)
              reader.apply(
                  Operations.scanRows(schema.billing(), Map.of(), Limits.MAX_SCAN_ROWS, cursor));
      for (Map<String, Value> columns : page.rows()) {
        Result row = new Result.Row(columns);
        totals =
            totals.addRecord(
                FleetSchema.getCounter(row, "vehicle_id"),
                FleetSchema.getCounter(row, FleetSchema.READING_COUNT),
                FleetSchema.getCounter(row, FleetSchema.AMOUNT));
      }
      cursor = page.cursor();
    } while (cursor != null);
    return totals;
  }

  /** Like {@link #sumBilling}, for the readings in all trips. */
  public static SnapshotTotals sumTrips(FleetSchema schema, Function<Operation, Result> reader) {
    SnapshotTotals totals = ZERO;
    String cursor = null;
    do {
      Result.Documents page =
          (Result.Documents)
              reader.apply(
                  new Operation.DocumentScan(
                      schema.trips(),
                      "",
                      "",
                      "",
                      Fleet.READINGS_PATH,
                      Limits.MAX_SCAN_ROWS,
                      cursor));
      for (Result.ScannedDocument trip : page.documents()) {
        List<StoredReading> readings =
            StoredReading.parseAll(new Result.Document(requireNonNullElse(trip.json(), "[]")));
        totals =
            totals.addRecord(
                Long.parseLong(trip.key(), 0, trip.key().indexOf('/'), 10),
                readings.size(),
                readings.stream().mapToLong(StoredReading::chargeCents).sum());
      }
      cursor = page.cursor();
    } while (cursor != null);
    return totals;
  }

  public boolean agreesWith(SnapshotTotals other) {
    return readingCount == other.readingCount && cents == other.cents && checksum == other.checksum;
  }

  private SnapshotTotals addRecord(long vehicleId, long addedReadingCount, long addedCents) {
    return new SnapshotTotals(
        recordCount + 1,
        readingCount + addedReadingCount,
        cents + addedCents,
        checksum + addedCents * new SplittableRandom(vehicleId).nextLong());
  }
}
