package io.twofold.bench.neighbor;

import io.twofold.bench.fleet.Plates;
import io.twofold.bench.load.Arrival;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Builds and drops an index of the check-ins' own billing table, again and again. */
public final class IndexBuild implements Neighbor {
  private static final int CHECKED_VEHICLE_COUNT = 100;

  @Override
  public void load(NeighborRun run) {
    createPlates(run).load(run.benchmark.getTarget().cluster());
  }

  @Override
  public Map<String, Object> measure(NeighborRun run) {
    Plates plates = createPlates(run);
    RandomGenerator random = new SplittableRandom(run.benchmark.getOptions().seed());
    List<Double> buildSeconds = new ArrayList<>();
    long windowStartNanos = System.nanoTime();
    do {
      long startNanos = System.nanoTime();
      run.changeSchema(plates.createIndexAddition());
      buildSeconds.add(NeighborRun.getSecondsSince(startNanos));
      Stream.generate(
              () ->
                  plates.lookUpVehicle(
                      run.benchmark.getFleet().chooseVehicle(random), Arrival.TIMEOUT_MS))
          .limit(CHECKED_VEHICLE_COUNT)
          .toList()
          .forEach(
              reply ->
                  run.check(
                      reply.join().isCommitted(), "a lookup in a built index got " + reply.join()));
      run.changeSchema(plates.createIndexDrop());
    } while (NeighborRun.getSecondsSince(windowStartNanos)
        < run.benchmark.getOptions().durationSeconds());
    return Map.of("build_seconds", buildSeconds);
  }

  private static Plates createPlates(NeighborRun run) {
    return new Plates(run.benchmark.getFleet(), run.benchmark.getLedger(), run.service);
  }
}
