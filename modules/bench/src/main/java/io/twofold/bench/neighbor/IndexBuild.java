package io.twofold.bench.neighbor;

import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.fleet.IndexedData;
import io.twofold.bench.load.Arrival;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Builds and drops an index of the check-ins' own data, again and again. */
public record IndexBuild(IndexedData.Factory dataFactory) implements Neighbor {
  private static final int CHECKED_VEHICLE_COUNT = 100;

  @Override
  public void loadWithFleet(BenchmarkRun run) {
    createData(run).load(run.getTarget().cluster());
  }

  @Override
  public Map<String, Object> measure(NeighborRun run) {
    IndexedData data = createData(run.benchmark);
    RandomGenerator random = new SplittableRandom(run.benchmark.getOptions().seed());
    List<Double> buildSeconds = new ArrayList<>();
    long windowStartNanos = System.nanoTime();
    do {
      long startNanos = System.nanoTime();
      run.changeSchema(data.createIndexAddition());
      buildSeconds.add(NeighborRun.getSecondsSince(startNanos));
      Stream.generate(
              () ->
                  data.lookUpVehicle(
                      run.benchmark.getFleet().chooseVehicle(random), Arrival.TIMEOUT_MS))
          .limit(CHECKED_VEHICLE_COUNT)
          .toList()
          .forEach(
              reply ->
                  run.check(
                      reply.join().isCommitted(), "a lookup in a built index got " + reply.join()));
      run.changeSchema(data.createIndexDrop());
    } while (NeighborRun.getSecondsSince(windowStartNanos)
        < run.benchmark.getOptions().durationSeconds());
    return Map.of("build_seconds", buildSeconds);
  }

  private IndexedData createData(BenchmarkRun run) {
    return dataFactory.createData(run.getFleet(), run.getLedger(), run.getTarget().transactions());
  }
}
