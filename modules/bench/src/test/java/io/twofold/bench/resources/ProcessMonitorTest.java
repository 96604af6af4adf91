package io.twofold.bench.resources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ProcessMonitorTest {
  @Test
  void summarizesAStageFromItsBuckets() {
    String scrape =
        """
        twofold_stage_duration_seconds_bucket{stage="vote",le="0.001"} 98
        twofold_stage_duration_seconds_bucket{stage="vote",le="0.005"} 99
        twofold_stage_duration_seconds_bucket{stage="vote",le="0.01"} 100
        twofold_stage_duration_seconds_bucket{stage="vote",le="+Inf"} 100
        twofold_stage_duration_seconds_count{stage="vote"} 100
        twofold_stage_duration_seconds_sum{stage="vote"} 0.09
        """;
    assertThat(StageLatencies.summarize(JvmCounters.parse(scrape)))
        .isEqualTo(Map.of("vote", Map.of("mean_ms", 0.9, "p99_at_most_ms", 5.0)));
  }

  @Test
  void sumsLabelsAndBridgesAFailedScrape() {
    Iterator<String> scrapes =
        List.of(
                "jvm_gc_pause_seconds_count{cause=\"a b\"} 2\ntwofold_raft_elections_total 7.0\n",
                "",
                """
                # TYPE jvm_gc_pause_seconds summary
                jvm_gc_pause_seconds_count{cause="a b"} 3
                jvm_gc_pause_seconds_count{cause="c"} 4
                twofold_raft_elections_total 1.0E1
                """)
            .iterator();
    ProcessMonitor monitor =
        new ProcessMonitor(
            "node",
            "row",
            () -> Optional.of(ProcessHandle.current()),
            () -> JvmCounters.parse(scrapes.next()));
    try (monitor) {
      for (int i = 0; i < 3; i++) {
        monitor.requestSample(false);
      }
    }
    assertThat(monitor.getTotal(Counter.GC_PAUSES)).isEqualTo(5);
    assertThat(monitor.getInterval(1).get(Counter.ELECTIONS)).isZero();
    assertThat(monitor.getInterval(2).get(Counter.ELECTIONS)).isEqualTo(3);
  }
}
