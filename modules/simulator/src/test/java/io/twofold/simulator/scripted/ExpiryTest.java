package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchRequests;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.ClusterChange;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.Status;
import io.twofold.simulation.Interceptor;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.transaction.ParticipantRequest;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An id with a time expires for good, and no wrong clock hastens or undoes that (R17). */
final class ExpiryTest extends ScriptedCluster {
  private static final long YEAR_MS = 365L * 86_400_000;

  @Test
  void leaderWhoseClockIsAheadFromItsFirstStartExpiresNoRecentId() {
    bootCluster(StoreKind.ROWS, "outcome_retention=10s");
    cluster
        .hosts()
        .forEach(
            host ->
                host.machine()
                    .setWallClockOffsetMs(host.config().canHold(Role.COORDINATOR) ? YEAR_MS : 0));
    createTallies();

    assertThat(waitFor(submit(createTimedId(), first.increment())).isCommitted()).isTrue();
  }

  @Test
  void idsExpireWhileTheCoordinatorsRefuseEveryWriteForLackOfSpace() {
    startCluster(StoreKind.ROWS, "outcome_retention=4s", "disk_reserve=64MiB");
    String id = createTimedId();
    assertThat(waitFor(submit(id, first.increment())).isCommitted()).isTrue();

    cluster.hosts().forEach(host -> host.machine().disk().setCapacityBytes(16 << 20));
    world.runFor(8_000);

    assertThat(waitFor(submit(id, first.increment())).status()).isEqualTo(Status.EXPIRED);
  }

  @ParameterizedTest
  @ValueSource(longs = {YEAR_MS, -YEAR_MS})
  void expiryWorksOnceClocksThatWereAllWrongAtTheFirstStartAreSet(long offsetMs) {
    bootCluster(StoreKind.ROWS, "outcome_retention=2s");
    setWallClockOffsetMs(offsetMs);
    createTallies();
    String earlyId = createTimedId();
    Status earlyStatus = waitFor(submit(earlyId, second.increment())).status();
    assertThat(earlyStatus).isEqualTo(Status.COMMITTED);
    setWallClockOffsetMs(0);
    restartNodes(Role.COORDINATOR);

    String id = createTimedId();
    assertThat(waitFor(submit(earlyId, second.increment())).status()).isEqualTo(earlyStatus);
    assertThat(waitFor(submit(id, first.increment())).isCommitted()).isTrue();
    world.runFor(3_000);
    assertThat(waitFor(submit(id, first.increment())).status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void expiredIdNeverRunsAgainWhateverTheClocksSay() {
    startCluster(StoreKind.ROWS, "outcome_retention=2s");
    String id = createTimedId();
    assertThat(waitFor(submit(id, first.increment())).isCommitted()).isTrue();
    assertThat(waitFor(submit(ID, second.increment())).isCommitted()).isTrue();
    world.runFor(5_000);
    setWallClockOffsetMs(-3_600_000);
    restartNodes(Role.COORDINATOR);
    world.runFor(500);

    assertThat(waitFor(submit(id, first.increment())).status()).isEqualTo(Status.EXPIRED);
    assertThat(call(new Request.Resolve(id)).status()).isEqualTo(Status.EXPIRED);
    assertThat(waitFor(submit(ID, second.increment())).duplicate()).isTrue();
    assertThat(readCounts(first, second)).containsExactly(1L, 1L);
  }

  @Test
  void clockThatJumpsForwardExpiresNoRecentId() {
    startCluster(StoreKind.ROWS, "outcome_retention=10s");
    String id = createTimedId();
    assertThat(waitFor(submit(id, first.increment())).isCommitted()).isTrue();
    setWallClockOffsetMs(3_600_000);
    world.runFor(500);
    restartNodes(Role.COORDINATOR);
    assertThat(waitFor(submit(id, first.increment())).duplicate()).isTrue();
  }

  @Test
  void idWithinRetentionRunsOnceClocksThatWereAheadAtTheFirstCommitAreSet() {
    bootCluster(StoreKind.ROWS, "outcome_retention=1000s");
    setWallClockOffsetMs(400_000);
    createTallies();
    assertThat(waitFor(submit(createTimedId(), first.increment())).isCommitted()).isTrue();
    setWallClockOffsetMs(0);
    world.runFor(1_000);
    restartNodes(Role.COORDINATOR);

    String id = "delayed@" + (SimulatedWorld.START_WALL_CLOCK_MS - 700_000);
    Status status = waitFor(submit(id, second.increment())).status();

    assertThat(status).isEqualTo(Status.COMMITTED);
  }

  @Test
  void idExpiresOnTimeOnceClocksThatWereBehindAtTheFirstCommitAreSet() {
    bootCluster(StoreKind.ROWS, "outcome_retention=4s");
    setWallClockOffsetMs(-YEAR_MS);
    createTallies();
    String agreeingId =
        "agreeing@" + (SimulatedWorld.START_WALL_CLOCK_MS + world.nowMs() - YEAR_MS);
    assertThat(waitFor(submit(agreeingId, second.increment())).isCommitted()).isTrue();
    setWallClockOffsetMs(0);
    String id = createTimedId();
    assertThat(waitFor(submit(id, first.increment())).isCommitted()).isTrue();

    world.runFor(5_000);

    assertThat(waitFor(submit(id, first.increment())).status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void clocksThatAreAheadForLessThanTheRetentionExpireNoIdEarly() {
    startCluster(StoreKind.ROWS, "outcome_retention=4s");
    world.runFor(5_000);
    String id = createTimedId();
    assertThat(waitFor(submit(id, first.increment())).isCommitted()).isTrue();

    setWallClockOffsetMs(YEAR_MS);
    world.runFor(3_500);
    assertThat(waitFor(submit(id, first.increment())).duplicate()).isTrue();
    setWallClockOffsetMs(0);
    String laterId = createTimedId();
    world.runFor(3_500);

    assertThat(waitFor(submit(laterId, first.increment())).isCommitted()).isTrue();
  }

  @Test
  void twoClockErrorsOneRetentionApartExpireNoIdEarly() {
    startCluster(StoreKind.ROWS, "outcome_retention=4s");
    world.runFor(5_000);
    for (int errorIndex = 0; errorIndex < 2; errorIndex++) {
      String id = createTimedId();
      assertThat(waitFor(submit(id, first.increment())).isCommitted()).isTrue();
      setWallClockOffsetMs(YEAR_MS);
      world.runFor(1_000);
      setWallClockOffsetMs(0);
      world.runFor(1_000);
      assertThat(waitFor(submit(id, first.increment())).duplicate()).isTrue();
      world.runFor(2_000);
    }

    assertThat(waitFor(submit(createTimedId(), first.increment())).isCommitted()).isTrue();
  }

  @Test
  void unusedIdTimesRunAgainAfterClocksWereAheadForLongerThanTheRetention() {
    startCluster(StoreKind.ROWS, "outcome_retention=2s");
    String earlierId = createTimedId();
    assertThat(waitFor(submit(earlierId, first.increment())).isCommitted()).isTrue();
    setWallClockOffsetMs(30_000);
    long wrongTimeMs = getTimeMs() + 30_000;
    String wrongClockId = "wrong@" + wrongTimeMs;
    assertThat(waitFor(submit(wrongClockId, first.increment())).isCommitted()).isTrue();
    world.runFor(5_000);
    setWallClockOffsetMs(0);
    world.runFor(1_000);
    String refusedId = createTimedId();
    assertThat(waitFor(submit(refusedId, first.increment())).error().message())
        .contains("unused_id_times");

    setUnusedIdTimes(getTimeMs() - 60_000, wrongTimeMs);
    world.runFor(4_000);
    restartNodes(Role.COORDINATOR);

    String freshId = createTimedId();
    assertThat(waitFor(submit(freshId, first.increment())).isCommitted()).isTrue();
    while (getTimeMs() < wrongTimeMs + 5_000) {
      for (String id : List.of(earlierId, wrongClockId, refusedId)) {
        assertThat(waitFor(submit(id, first.increment())).status()).isEqualTo(Status.EXPIRED);
      }
      world.runFor(1_000);
    }
    assertThat(waitFor(submit(freshId, first.increment())).status()).isEqualTo(Status.EXPIRED);
    assertThat(readCounts(first)).containsExactly(3L);
  }

  @Test
  void unusedIdTimesOfWrongClocksCanBeCorrected() {
    startCluster(StoreKind.ROWS, "outcome_retention=2s");
    setWallClockOffsetMs(YEAR_MS);
    world.runFor(5_000);
    setUnusedIdTimes(getTimeMs() + YEAR_MS, getTimeMs() + 2 * YEAR_MS);
    world.runFor(1_000);
    setWallClockOffsetMs(0);
    world.runFor(1_000);

    setUnusedIdTimes(getTimeMs(), getTimeMs() + 2 * YEAR_MS);
    world.runFor(4_000);

    assertThat(waitFor(submit(createTimedId(), first.increment())).isCommitted()).isTrue();
  }

  @Test
  void timesThatStayedExpiredAreReleasedAfterTheClocksHaveReachedThem() {
    startCluster(StoreKind.ROWS, "outcome_retention=2s");
    setWallClockOffsetMs(YEAR_MS);
    world.runFor(5_000);
    setWallClockOffsetMs(0);
    world.runFor(1_000);
    setUnusedIdTimes(getTimeMs(), getTimeMs() + 5_000);
    world.runFor(6_000);
    String refusedId = createTimedId();
    assertThat(waitFor(submit(refusedId, first.increment())).status()).isEqualTo(Status.EXPIRED);

    long untilMs = getTimeMs() + 60_000;
    setUnusedIdTimes(getTimeMs(), untilMs);
    world.runFor(1_000);

    assertThat(waitFor(submit(refusedId, first.increment())).status()).isEqualTo(Status.EXPIRED);
    world.runFor(3_000);
    assertThat(waitFor(submit(createTimedId(), first.increment())).isCommitted()).isTrue();
    assertThat(waitFor(submit("later@" + untilMs, first.increment())).status())
        .isEqualTo(Status.EXPIRED);
  }

  @Test
  void unusedIdTimesApplyOnceAndMustStartAtThePresentTime() {
    startCluster(StoreKind.ROWS, "outcome_retention=2s");
    assertThatThrownBy(() -> setUnusedIdTimes(getTimeMs() - 3_600_000, getTimeMs() + YEAR_MS))
        .hasMessageContaining("must start within");
    setUnusedIdTimes(getTimeMs(), getTimeMs() + YEAR_MS);
    world.runFor(5_000);
    String id = createTimedId();
    assertThat(waitFor(submit(id, first.increment())).isCommitted()).isTrue();
    world.runFor(5_000);

    setWallClockOffsetMs(-3_600_000);
    restartNodes(Role.COORDINATOR);
    world.runFor(500);

    assertThat(waitFor(submit(id, first.increment())).status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void idThatExpiresWhileItRunsDoesNotCommit() {
    startCluster(StoreKind.ROWS, "outcome_retention=1s");
    Interceptor prepares =
        network.hold(matchRequests(ParticipantRequest.Execute.class, first.shard()));
    CompletableFuture<Reply> reply = submit(createTimedId(), first.increment());
    world.runFor(1_500);
    prepares.release();
    assertThat(waitFor(reply).status()).isEqualTo(Status.EXPIRED);
    assertThat(readCounts(first)).containsExactly(0L);
  }

  @Test
  void idIsNotCalledExpiredBeforeTheWatermarkIsLogged() {
    startCluster(StoreKind.ROWS, "outcome_retention=1s", "election_timeout=5s");
    String id = createTimedId();
    Interceptor replication = holdReplication();
    world.runFor(1_500);
    CompletableFuture<Reply> reply = submit(id, first.increment());
    world.runFor(20);
    assertThat(reply).isNotDone();
    replication.release();
    assertThat(waitFor(reply).status()).isEqualTo(Status.EXPIRED);
  }

  private void setUnusedIdTimes(long fromMs, long untilMs) {
    String interval = Instant.ofEpochMilli(fromMs) + "/" + Instant.ofEpochMilli(untilMs);
    waitFor(
        getGateway()
            .node()
            .cluster()
            .changeCluster(new ClusterChange.SetSetting("unused_id_times", interval)));
  }

  private long getTimeMs() {
    return SimulatedWorld.START_WALL_CLOCK_MS + world.nowMs();
  }

  private String createTimedId() {
    return "timed@" + getTimeMs();
  }

  private void setWallClockOffsetMs(long offsetMs) {
    cluster.hosts().forEach(host -> host.machine().setWallClockOffsetMs(offsetMs));
  }
}
