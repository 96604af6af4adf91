package io.twofold.bench;

import static io.twofold.bench.load.Figures.round;

import com.fasterxml.jackson.databind.JsonNode;
import io.twofold.bench.load.LatencyStatistics;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Encodes and merges the reports of generators that ran at the same time. */
public final class Reports {
  /** The field that holds the check-in latencies in microseconds, as a compressed HdrHistogram. */
  public static final String HISTOGRAM = "latency_histogram";

  /** The field that holds the figures of each measured second. */
  public static final String TIMELINE = "timeline";

  public static final String AUDIT_PASSED = "audit_passed";

  private Reports() {}

  public static boolean hasPassedAudit(Map<String, Object> report) {
    return report.get(AUDIT_PASSED) instanceof Boolean passed && passed;
  }

  static String encodeHistogram(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(buffer);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
  }

  private static Histogram decodeHistogram(String text) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(
          ByteBuffer.wrap(Base64.getDecoder().decode(text)), 0);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException(HISTOGRAM + " is damaged", e);
    }
  }

  /** Merges the reports of all generators of one run. Any failed audit fails the whole. */
  public static Map<String, Object> merge(List<JsonNode> reports) {
    requireCompleteRun(reports);
    Map<String, Object> merged = new LinkedHashMap<>();
    merged.put("workload", reports.getFirst().path("workload").asText());
    merged.put("generator_count", reports.size());
    boolean passed = reports.stream().allMatch(report -> report.path(AUDIT_PASSED).asBoolean());
    merged.put(AUDIT_PASSED, passed);
    if (!passed) {
      return merged;
    }
    for (String field : List.of("offered_per_second", "committed_per_second", "audited_readings")) {
      merged.put(field, round(sum(reports, getField(field))));
    }
    Histogram histogram = decodeHistogram(reports.getFirst().path(HISTOGRAM).asText());
    reports.stream()
        .skip(1)
        .forEach(r -> histogram.add(decodeHistogram(r.path(HISTOGRAM).asText())));
    merged.putAll(LatencyStatistics.summarize(histogram));
    for (String field : List.of("failed_fraction", "retry_fraction")) {
      merged.put(field, average(reports, field));
    }
    merged.put("worst_depot_p99_ms", findMax(reports, getField("worst_depot_p99_ms")));
    ToDoubleFunction<JsonNode> getStartMs = getField("started_at_unix_ms");
    merged.put(
        "start_skew_ms",
        findMax(reports, getStartMs) + findMax(reports, r -> -getStartMs.applyAsDouble(r)));
    return merged;
  }

  private static void requireCompleteRun(List<JsonNode> reports) {
    List<Integer> indexes =
        reports.stream().map(report -> report.path("generator_index").asInt(-1)).sorted().toList();
    int expectedCount = reports.getFirst().path("generator_count").asInt();
    if (!indexes.equals(IntStream.range(0, expectedCount).boxed().toList())) {
      throw new IllegalArgumentException(
          "expected one report from each of %d generators, got generator_index values %s"
              .formatted(expectedCount, indexes));
    }
  }

  /** Returns the mean of a fraction, weighted by the generators' numbers of check-ins. */
  private static double average(List<JsonNode> reports, String field) {
    ToDoubleFunction<JsonNode> getWeight =
        r ->
            r.path("committed").asDouble()
                + r.path("rejected").asLong()
                + r.path("failed").asLong();
    return sum(reports, r -> getWeight.applyAsDouble(r) * r.path(field).asDouble())
        / Math.max(1, sum(reports, getWeight));
  }

  private static ToDoubleFunction<JsonNode> getField(String field) {
    return report -> report.path(field).asDouble();
  }

  private static double sum(List<JsonNode> reports, ToDoubleFunction<JsonNode> getValue) {
    return reports.stream().mapToDouble(getValue).sum();
  }

  private static double findMax(List<JsonNode> reports, ToDoubleFunction<JsonNode> getValue) {
    return reports.stream().mapToDouble(getValue).max().orElseThrow();
  }
}
