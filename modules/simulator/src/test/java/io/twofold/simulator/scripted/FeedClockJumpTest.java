package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.Reply;
import io.twofold.model.Request;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Feed entries stay for {@code feed_retention} of elapsed time when all wall clocks jump. */
final class FeedClockJumpTest extends ScriptedCluster {
  private static final long CLOCK_JUMP_MS = 3_600_000;

  @Test
  @ExpectedToFail(
      value = "the retention clock follows a wrong clock at twice the real speed",
      withExceptions = MultipleFailuresError.class)
  void entryIsRetainedAfterAForwardJump() {
    String cursor = startFeed();
    commit(first.increment());

    setClockOffsets(CLOCK_JUMP_MS);

    assertRetainedFor20Seconds(cursor);
  }

  @Test
  @ExpectedToFail(
      value = "a new entry's stamp may be below the deletion bound",
      withExceptions = MultipleFailuresError.class)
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
    assertSoftly(softly -> softly.assertThat(reply.error()).isNull());
    assertThat(reply.findFeedPage().transactions()).hasSize(1);
  }
}
