package io.twofold.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.runtime.Settings;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A node refuses a setting with which no write can commit. */
final class ZeroSettingsTest {
  @Test
  @ExpectedToFail(
      value = "sizes and counts have no minimum",
      withExceptions = MultipleFailuresError.class)
  void zeroIsRefusedOrLetsWritesCommit() {
    List<String> keys =
        Stream.of(
                "log_retention_size",
                "max_running_transactions",
                "max_queued_requests",
                "participant_attempt_limit")
            .filter(ZeroSettingsTest::blocksWritesAtZero)
            .toList();

    assertSoftly(softly -> softly.assertThat(keys).isEmpty());
  }

  private static boolean blocksWritesAtZero(String key) {
    OneNodeCluster node;
    try {
      node = new OneNodeCluster(1, Settings.DEFAULTS.with(key, key.endsWith("size") ? "0B" : "0"));
    } catch (IllegalArgumentException refusal) {
      assertThat(refusal).hasMessageContainingAll("invalid value", key);
      return false;
    }
    node.cluster.changeSchema(new SchemaChange.CreateCollection("c"));
    return !node.call(new Request.OneShot("id", List.of(new Operation.DocumentPut("c", "k", "1"))))
        .isCommitted();
  }
}
