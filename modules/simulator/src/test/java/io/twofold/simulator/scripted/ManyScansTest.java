package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.Value;
import io.twofold.runtime.InternalLimit;
import io.twofold.transaction.ScannedRanges;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open scans should block only the writes in their ranges. */
final class ManyScansTest extends ScriptedCluster {
  @Test
  void writeOutsideOf250ScannedRangesCommits() {
    assertThat(writeBesideOpenScans(250)).isEqualTo(Status.COMMITTED);
  }

  @Test
  void writeOutsideOf260ScannedRangesCommits() {
    assertThat(writeBesideOpenScans(260)).isEqualTo(Status.COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thousandScannedRangesDelayOnlyTheWritesWithinThem(boolean areOverlapping) {
    startCluster(StoreKind.ROWS);
    for (int index = 0; index < 1_000; index++) {
      long fromKey = 1_000_000 + 10L * index;
      Map<String, Value> to = Map.of("key", Value.of(areOverlapping ? 2_000_000 : fromKey + 5));
      beginWith(
          createId(),
          new Operation.RowScan(
              StoreKind.TABLE, Map.of(), Map.of("key", Value.of(fromKey)), to, 1, null));
    }

    assertThat(call(createOneShot(ID, SHORT_TIMEOUT_MS, first.increment())).status())
        .isEqualTo(Status.COMMITTED);
    for (int index : List.of(0, 500, 999)) {
      Operation phantom = new Tally(first.shard(), 1_000_001 + 10L * index).insert();
      assertThat(call(createOneShot(createId(), SHORT_TIMEOUT_MS, phantom)).error().code())
          .isEqualTo(ErrorCode.LOCK_TIMEOUT);
    }
  }

  /** The writer's own hold keeps the common range open after its scanners have ended. */
  @Test
  void writerThatHoldsACommonRangeStillPrecedesLaterScans() {
    startCluster(StoreKind.ROWS);
    world.setLimits(
        limit -> limit.equals(ScannedRanges.MAX_RANGE_COUNT) ? 0 : limit.defaultValue());
    String commonScanner = beginWith(createId(), Tally.scanTable());
    world.setLimits(InternalLimit::defaultValue);
    String earlierScanner = beginWith(createId(), Tally.scanTable());
    CompletableFuture<Reply> write = submit(ID, first.increment());
    world.runFor(50);
    call(new Request.Rollback(commonScanner));
    world.runFor(50);

    var _ =
        submit(
            createStep(
                call(new Request.Begin(createId(), LONG_TIMEOUT_MS, null)).handle(),
                1,
                Tally.scanTable()));
    world.runFor(50);
    call(new Request.Rollback(earlierScanner));
    world.runFor(50);

    assertThat(write).isCompletedWithValueMatching(Reply::isCommitted);
  }

  /** At the limit of 1, the scan of the high keys makes the scans of the table lock the table. */
  @ParameterizedTest
  @ValueSource(ints = {1, 256})
  void writerThatAwaitsACommonRangePrecedesTheScansThatWouldJoinIt(int maxCommonCount) {
    startCluster(StoreKind.ROWS);
    Map<InternalLimit, Integer> limits =
        Map.of(
            ScannedRanges.MAX_RANGE_COUNT, 0, ScannedRanges.MAX_COMMON_RANGE_COUNT, maxCommonCount);
    world.setLimits(limit -> limits.getOrDefault(limit, limit.defaultValue()));
    beginWith(createId(), createScanOfHighKeys());
    String earlierScanner = beginWith(createId(), Tally.scanTable());
    CompletableFuture<Reply> write = submit(ID, first.increment());
    world.runFor(100);

    String laterScanner = call(new Request.Begin(createId(), LONG_TIMEOUT_MS, null)).handle();
    CompletableFuture<Reply> scan = submit(createStep(laterScanner, 1, Tally.scanTable()));
    world.runFor(50);
    call(new Request.Rollback(earlierScanner));
    world.runFor(50);

    assertThat(write).isCompletedWithValueMatching(Reply::isCommitted);
    assertThat(scan).isCompletedWithValueMatching(reply -> reply.status() == Status.ACTIVE);
  }

  @Test
  void scansOfOneRangeWithWaitingWritersLockNoOtherKey() {
    startCluster(StoreKind.ROWS);
    Map<InternalLimit, Integer> limits =
        Map.of(ScannedRanges.MAX_RANGE_COUNT, 0, ScannedRanges.MAX_COMMON_RANGE_COUNT, 1);
    world.setLimits(limit -> limits.getOrDefault(limit, limit.defaultValue()));
    String firstScanner = beginWith(createId(), createScanOfHighKeys());
    for (int index = 0; index < 20; index++) {
      var _ = submit(createId(), new Tally(first.shard(), 1_000_000 + index).insert());
      world.runFor(5);
      String scanner = call(new Request.Begin(createId(), LONG_TIMEOUT_MS, null)).handle();
      var _ = submit(createStep(scanner, 1, createScanOfHighKeys()));
      world.runFor(5);
    }
    call(new Request.Rollback(firstScanner));
    world.runFor(200);

    Reply reply = call(createOneShot(ID, SHORT_TIMEOUT_MS, first.increment(), second.increment()));

    assertThat(reply.status()).isEqualTo(Status.COMMITTED);
  }

  private Status writeBesideOpenScans(int scanCount) {
    startCluster(StoreKind.ROWS);
    for (int index = 0; index < scanCount; index++) {
      beginWith(createId(), createScanOfHighKeys());
    }
    return call(createOneShot(ID, SHORT_TIMEOUT_MS, first.increment())).status();
  }

  private static Operation createScanOfHighKeys() {
    Map<String, Value> from = Map.of("key", Value.of(1_000_000));
    return new Operation.RowScan(StoreKind.TABLE, Map.of(), from, Map.of(), 1, null);
  }
}
