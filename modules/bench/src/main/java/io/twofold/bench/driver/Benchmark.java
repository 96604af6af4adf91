package io.twofold.bench.driver;

import io.twofold.bench.BenchmarkOptions;
import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.BenchmarkTarget;
import io.twofold.bench.Reports;
import io.twofold.bench.load.Figures;
import io.twofold.bench.load.LoadGenerator;
import io.twofold.bench.workload.Workload;
import java.io.PrintStream;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;

/** Takes a workload through its load, measurement and audit. */
public final class Benchmark {
  private final BenchmarkOptions options;
  private final Workload workload;
  private final BenchmarkRun run;

  public Benchmark(BenchmarkOptions options, BenchmarkTarget target, PrintStream progress) {
    this.options = options;
    workload = Workloads.create(options.workload());
    if (options.findsMax() && !workload.isSteady()) {
      throw new IllegalArgumentException("find-max does not apply to " + options.workload());
    }
    run = new BenchmarkRun(options, target, workload.getDepotLayout(), progress);
  }

  /** Loads, measures and audits. The report has no figures if the audit failed. */
  public Map<String, Object> execute() {
    Map<String, Object> report = new LinkedHashMap<>();
    report.put("workload", options.workload());
    report.put("run_name", options.runName());
    report.put("seed", options.seed());
    report.put("vehicles", run.getFleet().getVehicleCount());
    report.put("duration_seconds", options.durationSeconds());
    report.put("generator_index", options.generatorIndex());
    report.put("generator_count", options.generatorCount());

    report.put("load_seconds", runStep("loading the fleet", this::load));
    Instant startAt = options.startAt();
    if (startAt != null) {
      LoadGenerator.sleepUntil(System.nanoTime() + Instant.now().until(startAt).toNanos());
    }
    report.put("started_at_unix_ms", System.currentTimeMillis());
    double rate = options.rate() / options.generatorCount();
    Map<String, Object> figures =
        options.findsMax() ? new RateSearch(run, workload).run() : workload.measure(run, rate);
    report.put("audit_seconds", runStep("auditing", () -> report.put("audited_readings", audit())));

    boolean passed = run.getLedger().getViolationCount() == 0;
    report.put(Reports.AUDIT_PASSED, passed);
    if (passed) {
      report.putAll(figures);
    } else {
      report.put("violation_count", run.getLedger().getViolationCount());
      report.put("violations", run.getLedger().getViolations());
    }
    return report;
  }

  private void load() {
    workload.load(run, workload.hasFleet() ? run.loadFleet() : run.createLoader());
  }

  private long audit() {
    run.getLedger().resolveUnknown(run.getTarget().transactions());
    long readingCount = workload.hasFleet() ? run.auditFleet() : 0;
    workload.audit(run);
    return readingCount;
  }

  /** Runs an untimed step, and returns its duration in seconds. */
  private double runStep(String description, Runnable step) {
    run.getProgress().println(description + "...");
    long startNanos = System.nanoTime();
    step.run();
    double seconds = Figures.round((System.nanoTime() - startNanos) / 1e9);
    run.getProgress().println(description + " took " + seconds + " s");
    return seconds;
  }
}
