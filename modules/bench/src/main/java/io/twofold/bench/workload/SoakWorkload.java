package io.twofold.bench.workload;

import io.twofold.bench.BenchmarkOptions;
import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.PhaseResult;
import io.twofold.bench.fleet.ExpiryCutoff;
import io.twofold.bench.fleet.Fleet;
import io.twofold.bench.load.Figures;
import io.twofold.bench.load.LatencyStatistics;
import io.twofold.bench.load.Traffic;
import io.twofold.bench.resources.DiskUsage;
import io.twofold.model.ClusterService;
import io.twofold.model.ExpiryStatus;
import io.twofold.model.SchemaChange;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The traffic of {@link MixedWorkload} on trips that expire, so that the data stops growing. */
public final class SoakWorkload implements Workload {
  public static final String NAME = "soak";

  private static final int SAMPLES_PER_PERIOD = 10;

  private final Workload mixed = new MixedWorkload();
  private final List<Sample> samples = new CopyOnWriteArrayList<>();

  private record Sample(int second, DiskUsage nodes, long archiveBytes, long residentBytes) {}

  /**
   * Returns for how long trips and outcomes are kept. At 200,000/s most vehicles renew their trip
   * every 20 s, so under a longer period the data would grow for many minutes.
   */
  public static int getPeriodSeconds(BenchmarkOptions options) {
    return Math.clamp(options.durationSeconds() / 8, 20, 30);
  }

  @Override
  public Fleet.DepotLayout getDepotLayout() {
    return mixed.getDepotLayout();
  }

  @Override
  public List<Traffic> createTraffic(BenchmarkRun run) {
    return mixed.createTraffic(run);
  }

  @Override
  public boolean isSteady() {
    return false;
  }

  @Override
  public Map<String, Object> measure(BenchmarkRun run, double rate) {
    int periodSeconds = getPeriodSeconds(run.getOptions());
    Duration period = Duration.ofSeconds(periodSeconds);
    ClusterService cluster = run.getTarget().cluster();
    String trips = run.getFleet().getSchema().trips();
    ExpiryCutoff cutoff = run.getLedger().expectExpiry(run.getFleet(), period);
    cluster.changeSchema(SchemaChange.SetExpiry.ofCollection(trips, period)).join();
    String archiveUrl = cluster.getArchive().getArchiveStatus().join().url();

    PhaseResult result;
    try (ExecutorService sampler = Executors.newSingleThreadExecutor()) {
      result =
          run.runPhase(
              run.createPhase(rate, createTraffic(run)),
              (second, _) -> {
                if (second % (periodSeconds / SAMPLES_PER_PERIOD) == 0) {
                  sampler.execute(() -> takeSample(run, cutoff, archiveUrl, second));
                }
              });
    }

    Map<String, Object> report = result.summarize();
    int seconds = result.phase().measuredSeconds();
    double retainedCommitCount =
        Math.max(1, result.measurement().getCommittedPerSecond() * periodSeconds);
    long storedBytes = computeMean(seconds * 2 / 3, seconds, sample -> sample.nodes.tableBytes());
    report.put("expiry_period_seconds", periodSeconds);
    report.put(
        "expired_trips",
        cluster.getStatus().join().expiry().stream()
            .filter(status -> status.store().name().equals(trips))
            .mapToLong(ExpiryStatus::deletedCount)
            .sum());
    report.put("stored_bytes_per_commit", Figures.round(storedBytes / retainedCommitCount));
    report.put(
        "thirds",
        IntStream.range(0, 3)
            .mapToObj(
                index -> summarizeInterval(result, seconds * index / 3, seconds * (index + 1) / 3))
            .toList());
    return report;
  }

  private void takeSample(
      BenchmarkRun run, ExpiryCutoff cutoff, @Nullable String archiveUrl, int second) {
    cutoff.takeSample();
    // By the end of the run these ids would have expired.
    run.getLedger().resolveUnknown(run.getTarget().transactions());
    List<Path> archiveDirectories =
        Stream.ofNullable(archiveUrl).map(Path::of).filter(Path::isAbsolute).toList();
    samples.add(
        new Sample(
            second,
            DiskUsage.measureDirectories(run.listDataDirectories()),
            DiskUsage.measureDirectories(archiveDirectories).totalBytes(),
            run.sampleNodeResidentBytes()));
  }

  private Map<String, Object> summarizeInterval(
      PhaseResult result, int startSecond, int endSecond) {
    Histogram latencies = new LatencyStatistics().getHistogram();
    IntStream.range(startSecond, endSecond)
        .forEach(
            second ->
                latencies.add(result.measurement().getCheckInsOfSecond(second).getHistogram()));
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("p99_ms", LatencyStatistics.getPercentileMs(latencies, 99));
    figures.put("memory_bytes", computeMean(startSecond, endSecond, Sample::residentBytes));
    figures.put(
        "disk_bytes", computeMean(startSecond, endSecond, sample -> sample.nodes.totalBytes()));
    figures.put(
        "stored_bytes", computeMean(startSecond, endSecond, sample -> sample.nodes.tableBytes()));
    figures.put("archive_bytes", computeMean(startSecond, endSecond, Sample::archiveBytes));
    return figures;
  }

  private long computeMean(int startSecond, int endSecond, ToLongFunction<Sample> getValue) {
    return (long)
        samples.stream()
            .filter(sample -> sample.second >= startSecond && sample.second < endSecond)
            .mapToLong(getValue)
            .average()
            .orElse(0);
  }
}
