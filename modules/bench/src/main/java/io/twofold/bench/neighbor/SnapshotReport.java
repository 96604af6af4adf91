package io.twofold.bench.neighbor;

import static java.util.Objects.requireNonNull;

import io.twofold.bench.fleet.Fleet;
import io.twofold.bench.fleet.SnapshotTotals;
import io.twofold.bench.load.BulkRunner;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Result;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Totals all billing rows and all trips in one snapshot, and checks that they agree. */
public final class SnapshotReport implements Neighbor {
  private static final int CHECK_INS_PER_RANGE = 100;

  /** Gives every vehicle a trip. */
  @Override
  public void load(NeighborRun run) {
    BulkRunner.forEachRange(
        run.benchmark.getFleet().getVehicleCount(),
        CHECK_INS_PER_RANGE,
        (start, end) ->
            IntStream.range(start, end)
                .mapToObj(run.benchmark.getTransactions()::submitCheckIn)
                .toList()
                .forEach(CompletableFuture::join));
  }

  @Override
  public Map<String, Object> measure(NeighborRun run) {
    long startNanos = System.nanoTime();
    String snapshot = requireNonNull(run.callOrThrow(new Request.OpenSnapshot(0)).handle());
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("open_seconds", NeighborRun.getSecondsSince(startNanos));

    Fleet fleet = run.benchmark.getFleet();
    Function<Operation, Result> reader =
        read ->
            run.callOrThrow(new Request.ReadSnapshot(snapshot, List.of(read), 0))
                .results()
                .getFirst();
    CompletableFuture<SnapshotTotals> billingScan =
        CompletableFuture.supplyAsync(
            () -> SnapshotTotals.sumBilling(fleet.getSchema(), reader), NeighborRun.THREADS);
    SnapshotTotals trips = SnapshotTotals.sumTrips(fleet.getSchema(), reader);
    figures.put("trips_seconds", NeighborRun.getSecondsSince(startNanos));
    SnapshotTotals billing = billingScan.join();
    figures.put("seconds", NeighborRun.getSecondsSince(startNanos));
    run.callOrThrow(new Request.CloseSnapshot(snapshot));

    run.check(
        billing.agreesWith(trips) && billing.recordCount() >= fleet.getVehicleCount(),
        "a snapshot's billing rows have " + billing + " but its trips " + trips);
    figures.put("billing_rows", billing.recordCount());
    figures.put("trips", trips.recordCount());
    figures.put("readings", trips.readingCount());
    figures.put("total_cents", billing.cents());
    return figures;
  }
}
