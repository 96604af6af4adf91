package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.FeedTransaction;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.simulation.SimulatedWorld;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Feed entries stay for {@code feed_retention} of elapsed time when all wall clocks jump. */
final class FeedClockJumpTest extends ScriptedCluster {
  private static final long CLOCK_JUMP_MS = 3_600_000;

  @Test
  void entryIsRetainedAfterAForwardJump() {
    String cursor = startFeed();
    commit(first.increment());

    setClockOffsets(CLOCK_JUMP_MS);

    assertRetainedFor20Seconds(cursor);
  }

  @Test
  void entryIsRetainedAfterABackwardJumpOnAnIdleCluster() {
    String startCursor = startFeed();
    commit(first.increment());
    String cursor = call(new Request.ReadFeed(startCursor, 0)).findFeedPage().cursor();
    world.runFor(28_000);

    setClockOffsets(-CLOCK_JUMP_MS);
    world.runFor(1_000);
    commit(first.increment());

    assertRetainedFor20Seconds(cursor);
  }

  @ParameterizedTest
  @ValueSource(longs = {CLOCK_JUMP_MS, -CLOCK_JUMP_MS})
  void entryCommittedAfterAJumpExpiresAfterTheRetention(long offsetMs) {
    String cursor = startFeed();
    commit(first.increment());
    cursor = call(new Request.ReadFeed(cursor, 0)).findFeedPage().cursor();
    setClockOffsets(offsetMs);
    world.runFor(10_000);
    commit(first.increment());

    assertRetainedFor20Seconds(cursor);
    world.runFor(10_000);

    assertThat(call(new Request.ReadFeed(cursor, 0)).status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void outcomeAndEntryHaveOneTimeWhileTheLeadersClockIsBehind() {
    String cursor = startFeed();
    getLeader(COORDINATOR).machine().setWallClockOffsetMs(-CLOCK_JUMP_MS);
    world.runFor(15_000);
    assertThat(waitFor(submit(ID, first.increment())).isCommitted()).isTrue();
    long timeMs = SimulatedWorld.START_WALL_CLOCK_MS + world.nowMs();
    world.runFor(1_000);

    Instant time = call(new Request.GetOutcome(ID)).commitTime();
    assertThat(call(new Request.ReadFeed(cursor, 0)).findFeedPage().transactions())
        .extracting(FeedTransaction::commitTime)
        .containsExactly(time);
    assertThat(time.toEpochMilli()).isBetween(timeMs - 1_000, timeMs);
  }

  private String startFeed() {
    startCluster(StoreKind.ROWS, "feed_retention=24s");
    return call(new Request.EnableFeed(null)).findFeedPage().cursor();
  }

  private void setClockOffsets(long offsetMs) {
    cluster.hosts().forEach(host -> host.machine().setWallClockOffsetMs(offsetMs));
  }

  private void assertRetainedFor20Seconds(String cursor) {
    world.runFor(20_000);
    Reply reply = call(new Request.ReadFeed(cursor, 0));
    assertThat(reply.error()).isNull();
    assertThat(reply.findFeedPage().transactions()).hasSize(1);
  }
}
