package io.twofold.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.twofold.bench.driver.Benchmark;
import io.twofold.bench.slowdown.DutyCycle;
import io.twofold.model.Operation;
import io.twofold.model.Status;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BenchmarkRunTest {
  private static final FakeCluster.InjectedBug NONE =
      (cluster, checkIn) -> cluster.apply(checkIn.id(), checkIn.operations());

  @Test
  void correctClusterPassesWithEveryFigure() {
    Map<String, Object> report = runCheckIns(NONE);

    assertThat(report)
        .containsEntry("audit_passed", true)
        .containsEntry("failed_fraction", 0.0)
        .containsEntry("audited_readings", report.get("committed"))
        .containsKeys(
            "committed_per_second",
            "p50_ms",
            "p99_ms",
            "p999_ms",
            "max_ms",
            "retry_fraction",
            "worst_depot_p99_ms",
            "cpu_microseconds_per_commit",
            "disk_bytes_per_commit",
            "gc_pause_ms",
            "timeline");
    assertThat((Double) report.get("allocated_kib_per_commit")).isPositive();
    assertThat((Long) report.get("committed")).isBetween(2800L, 3200L);
  }

  @Test
  void lostCommitFailsTheAuditAndLeavesNoFigure() {
    Map<String, Object> report =
        runCheckIns((cluster, checkIn) -> cluster.apply(checkIn.id(), List.of()));

    assertThat(report).containsEntry("audit_passed", false).doesNotContainKey("p99_ms");
  }

  @Test
  void missingDocumentHalfFailsTheAudit() {
    assertAuditFails(
        (cluster, checkIn) -> cluster.apply(checkIn.id(), checkIn.operations().subList(0, 3)));
  }

  @Test
  void missingShiftWriteFailsTheAudit() {
    assertAuditFails(omitOperation(1));
  }

  @Test
  void missingDepotWriteFailsTheAudit() {
    assertAuditFails(omitOperation(2));
  }

  @Test
  void checkInAppliedTwiceFailsTheAudit() {
    assertAuditFails(
        (cluster, checkIn) -> {
          NONE.handle(cluster, checkIn);
          return NONE.handle(cluster, checkIn);
        });
  }

  @Test
  void refusedCheckInThatAppliedFailsTheAudit() {
    assertAuditFails(
        (cluster, checkIn) -> {
          NONE.handle(cluster, checkIn);
          return FakeCluster.createReply(Status.RETRY);
        });
  }

  @Test
  void unknownCheckInsAreResolvedAndCountAsFailed() {
    AtomicInteger unknownCount = new AtomicInteger();
    Map<String, Object> report =
        runCheckIns(
            (cluster, checkIn) -> {
              if (unknownCount.incrementAndGet() % 2 == 0) {
                NONE.handle(cluster, checkIn);
              }
              return FakeCluster.createReply(Status.UNKNOWN);
            });

    assertThat(report)
        .containsEntry("audit_passed", true)
        .containsEntry("failed", unknownCount.longValue());
  }

  @Test
  void generatorsShareTheRateAndTheirReportsMerge() {
    FakeCluster cluster = new FakeCluster(NONE);
    List<JsonNode> reports =
        IntStream.range(0, 2)
            .<JsonNode>mapToObj(index -> new ObjectMapper().valueToTree(run(cluster, index, 2)))
            .toList();

    assertThat(Reports.merge(reports))
        .containsEntry("audit_passed", true)
        .containsEntry("offered_per_second", 3000.0)
        .containsEntry(
            "max_ms",
            Math.max(
                reports.get(0).get("max_ms").asDouble(), reports.get(1).get("max_ms").asDouble()));
    assertThatThrownBy(() -> Reports.merge(List.of(reports.get(0), reports.get(0))))
        .hasMessageContaining("one report from each of 2 generators");
  }

  @Test
  void findMaxRefusesAWorkloadWhoseExtraLoadItWouldOmit() {
    BenchmarkOptions options =
        new BenchmarkOptions(
            "deadlock",
            100,
            1,
            0,
            40,
            7,
            true,
            50,
            true,
            "test",
            0,
            1,
            null,
            BenchmarkOptions.Fault.PAUSE,
            null,
            Pattern.compile(""),
            DutyCycle.DEFAULT);
    FakeCluster cluster = new FakeCluster(NONE);
    BenchmarkTarget target = new BenchmarkTarget(cluster, cluster, () -> 0, null);
    assertThatThrownBy(() -> new Benchmark(options, target, System.err))
        .hasMessage("find-max does not apply to deadlock");
  }

  private static FakeCluster.InjectedBug omitOperation(int index) {
    return (cluster, checkIn) -> {
      List<Operation> operations = new ArrayList<>(checkIn.operations());
      operations.remove(index);
      return cluster.apply(checkIn.id(), operations);
    };
  }

  private static void assertAuditFails(FakeCluster.InjectedBug injectedBug) {
    assertThat(runCheckIns(injectedBug)).containsEntry("audit_passed", false);
  }

  private static Map<String, Object> runCheckIns(FakeCluster.InjectedBug injectedBug) {
    return run(new FakeCluster(injectedBug), 0, 1);
  }

  /** Runs 3,000 check-ins of 40 vehicles, so that the busy ones complete several trips. */
  private static Map<String, Object> run(
      FakeCluster cluster, int generatorIndex, int generatorCount) {
    BenchmarkOptions options =
        new BenchmarkOptions(
            "checkin",
            3000,
            1,
            0,
            40,
            7,
            false,
            50,
            true,
            "test",
            generatorIndex,
            generatorCount,
            null,
            BenchmarkOptions.Fault.PAUSE,
            null,
            Pattern.compile(""),
            DutyCycle.DEFAULT);
    BenchmarkTarget target = new BenchmarkTarget(cluster, cluster, () -> 0, null);
    PrintStream progress = new PrintStream(OutputStream.nullOutputStream(), false, UTF_8);
    return new Benchmark(options, target, progress).execute();
  }
}
