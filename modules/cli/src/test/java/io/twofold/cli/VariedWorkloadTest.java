package io.twofold.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.bench.BenchmarkOptions;
import io.twofold.bench.BenchmarkTarget;
import io.twofold.bench.driver.Benchmark;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.TransactionService;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VariedWorkloadTest {
  @TempDir Path directory;

  @Test
  void correctClusterPassesTheAudit() throws Exception {
    Map<String, Object> report = runWorkload(request -> request);

    assertThat(report).containsEntry("audit_passed", true);
    assertThat((Long) report.get("committed")).isPositive();
  }

  @Test
  void lostAddsFailTheAudit() throws Exception {
    assertThat(runWorkload(VariedWorkloadTest::replaceAddsByReads))
        .containsEntry("audit_passed", false);
  }

  private Map<String, Object> runWorkload(UnaryOperator<Request> editRequest) throws Exception {
    PrintStream progress = new PrintStream(OutputStream.nullOutputStream(), false, UTF_8);
    try (SingleNodeCluster cluster = new SingleNodeCluster(directory)) {
      TransactionService service = request -> cluster.client.submit(editRequest.apply(request));
      BenchmarkTarget target = new BenchmarkTarget(service, cluster.client, () -> 0, null);
      BenchmarkOptions options = BenchmarkOptions.of("varied", 100, 2, 0, 8_000, 7);
      return new Benchmark(options, target, progress).execute();
    }
  }

  private static Request replaceAddsByReads(Request request) {
    if (!(request instanceof Request.OneShot oneShot)) {
      return request;
    }
    List<Operation> operations =
        oneShot.operations().stream()
            .map(
                operation ->
                    operation instanceof Operation.RowAdd add
                        ? new Operation.RowGet(add.table(), add.key(), false)
                        : operation)
            .toList();
    return new Request.OneShot(oneShot.id(), operations);
  }
}
