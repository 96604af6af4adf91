package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.model.Operation;
import io.twofold.model.Status;
import io.twofold.model.Value;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Open scans should block only the writes in their ranges. */
final class ManyScansTest extends ScriptedCluster {
  @Test
  void writeOutsideOf250ScannedRangesCommits() {
    assertThat(writeBesideOpenScans(250)).isEqualTo(Status.COMMITTED);
  }

  @Test
  @ExpectedToFail(
      value = "past 256 ranges, a scan locks its whole table on the shard",
      withExceptions = MultipleFailuresError.class)
  void writeOutsideOf260ScannedRangesCommits() {
    Status status = writeBesideOpenScans(260);

    assertAll(() -> assertThat(status).isEqualTo(Status.COMMITTED));
  }

  private Status writeBesideOpenScans(int scanCount) {
    startCluster(StoreKind.ROWS);
    Map<String, Value> from = Map.of("key", Value.of(1_000_000));
    Operation scan = new Operation.RowScan(StoreKind.TABLE, Map.of(), from, Map.of(), 1, null);
    for (int index = 0; index < scanCount; index++) {
      beginWith(createId(), scan);
    }
    return call(createOneShot(ID, SHORT_TIMEOUT_MS, first.increment())).status();
  }
}
