package io.twofold.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.node.Node;
import io.twofold.runtime.Settings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node refuses a setting with which it cannot work, and commits at the limit of the range. */
final class SettingRangeTest {
  @ParameterizedTest
  @CsvSource({
    "log_retention_size, 0B, 16KiB",
    "memtable_memory, 0B, 32KiB",
    "max_running_transactions, 0, 1",
    "max_queued_requests, 0, 1",
    "participant_attempt_limit, 0, 1",
    "batch_interval_us, 999999999, 20000",
    "network_interval_us, 999999999, 20000",
    "frames_per_second, 1, 100",
    "catch_up_rate, 0B, 4KiB",
    "catch_up_rate, 999999999GiB, 1024GiB",
    "heartbeat_interval, 1d, 10s",
    "heartbeat_interval, 0ms, 5ms",
    "election_timeout, 0ms, 100ms",
    "dead_node_timeout, 0s, 500ms",
    "election_timeout, 1d, 10m",
    "backup_hold_timeout, 0ms, 10ms",
    "snapshot_write_limit, 0B, 4KiB"
  })
  void valueOutsideTheRangeIsRefused(String key, String invalidValue, String limit) {
    assertThatThrownBy(() -> Settings.DEFAULTS.with(key, invalidValue).validate(Node.SETTINGS))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("invalid value '" + invalidValue + "'", key, " " + limit);

    OneNodeCluster node = new OneNodeCluster(1, Settings.DEFAULTS.with(key, limit));
    node.cluster.changeSchema(new SchemaChange.CreateCollection("c"));
    Request put = new Request.OneShot("id", List.of(new Operation.DocumentPut("c", "k", "1")));
    assertThat(node.call(put).isCommitted()).isTrue();
  }

  @Test
  void firstSnapshotOpensWithoutSnapshotMemory() {
    OneNodeCluster node = new OneNodeCluster(1, Settings.DEFAULTS.with("snapshot_memory", "0B"));
    node.cluster.changeSchema(new SchemaChange.CreateCollection("c"));
    node.call(new Request.OneShot("id", List.of(new Operation.DocumentPut("c", "k", "1"))));

    assertThat(node.call(new Request.OpenSnapshot(0)).error()).isNull();
  }
}
