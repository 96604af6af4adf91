package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.model.Catalog;
import io.twofold.model.Operation;
import io.twofold.model.TableIndexes;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Interceptor;
import io.twofold.snapshot.cut.ShardRequest;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The check of a new constraint should read each page of the existing rows about once. */
final class InterruptedConstraintCheckTest extends ConstrainedCluster {
  private static final int ROW_COUNT = 13_000;
  private static final int BATCH_ROW_COUNT = 1_000;

  /** The number of requests to one shard in a scan of all rows. */
  private static final int SCAN_READ_COUNT = 7;

  @Test
  void uninterruptedCheckReadsEachPageOnce() {
    Interceptor reads = startCheck();

    waitUntilValid();

    assertThat(reads.messages()).hasSize(SCAN_READ_COUNT);
  }

  @Test
  @ExpectedToFail(
      value = "only the node that runs a check has its cursor",
      withExceptions = MultipleFailuresError.class)
  void checkContinuesAtItsLastPageOnAnotherNode() {
    Interceptor reads = startCheck();
    world.runUntil(
        "the scan nears its end", 10_000, () -> reads.messages().size() >= SCAN_READ_COUNT - 1);

    getGateway().machine().crash(CrashMode.PROCESS_KILL);
    waitUntilValid();

    int readCount = reads.messages().size();
    assertAll(() -> assertThat(readCount).isLessThanOrEqualTo(SCAN_READ_COUNT * 3 / 2));
  }

  /** Returns the record of the check's reads of one shard. */
  private Interceptor startCheck() {
    createTables();
    for (long startId = 0; startId < ROW_COUNT; startId += BATCH_ROW_COUNT) {
      commit(
          LongStream.range(startId, startId + BATCH_ROW_COUNT)
              .mapToObj(id -> putCar(id, id))
              .toArray(Operation[]::new));
    }
    Interceptor reads =
        network.record(Messages.matchViewRequests(ShardRequest.Kind.EXECUTE, SHARD_0));
    var _ = getService().changeSchema(UNIQUE_PLATE);
    return reads;
  }

  /** A repeated addition replies once the constraint is valid. */
  private void waitUntilValid() {
    world.runFor(2_000);
    Catalog catalog = waitFor(getService().changeSchema(UNIQUE_PLATE));
    assertThat(catalog.getTable(CARS).indexes().definitions())
        .map(TableIndexes.Index::phase)
        .containsExactly(TableIndexes.Phase.VALID);
  }
}
