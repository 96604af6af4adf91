package io.twofold.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.bench.BenchmarkOptions;
import io.twofold.bench.BenchmarkTarget;
import io.twofold.bench.driver.Benchmark;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each neighbor workload, at a thousandth of its size. */
@Timeout(120)
class NeighborWorkloadsTest {
  @Test
  void everyNeighborPassesItsAudit(@TempDir Path directory) throws Exception {
    PrintStream progress = new PrintStream(OutputStream.nullOutputStream(), false, UTF_8);
    List<String> workloads =
        List.of(
            "hot-document",
            "write-burst",
            "drop-table",
            "index-build",
            "document-index-build",
            "large-puts",
            "large-edit",
            "sparse-scan",
            "bulk-read",
            "snapshot",
            "feed");
    try (SingleNodeCluster cluster = new SingleNodeCluster(directory)) {
      BenchmarkTarget target = new BenchmarkTarget(cluster.client, cluster.client, () -> 0, null);
      for (String workload : workloads) {
        BenchmarkOptions options =
            BenchmarkOptions.of(
                workload, 50, 1, workload.equals("document-index-build") ? 1 : 0, 2_000, 7);
        assertThat(new Benchmark(options, target, progress).execute())
            .containsEntry("audit_passed", true)
            .containsKeys("neighbor", "p99_ms", "elections");
      }
    }
  }
}
