package io.twofold.simulator.contention;

import static io.twofold.simulator.contention.Counters.DOCUMENTS;
import static io.twofold.simulator.contention.Counters.ROWS;
import static io.twofold.simulator.contention.Counters.addToRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.runtime.Settings;
import io.twofold.simulator.contention.CounterCluster.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Cycles that probes must break long before any timeout. Times are simulated. */
class DeadlockTest {
  private static final long MAX_BREAK_TIME_MS = 25;

  private final CounterCluster cluster = CounterCluster.start(2, Settings.DEFAULTS);

  @Test
  void crossStoreCycleAbortsTheYoungerAndNamesTheKeys() {
    Session older = cluster.begin();
    Session younger = cluster.begin();
    older.execute(ROWS.write(1, 1));
    younger.execute(DOCUMENTS.write(2, 2));

    CompletableFuture<Reply> survivor = older.submitCommit(DOCUMENTS.write(2, 1));
    TransactionError error = waitForVictim(younger.submitCommit(ROWS.write(1, 2)));

    assertThat(error.message()).contains(DOCUMENTS.describeKey(2), ROWS.describeKey(1));
    assertCommitted(survivor);
    assertThat(cluster.world.getCounters()).containsEntry("twofold.deadlock.wounds", 1L);
  }

  @Test
  void longCycleIsBrokenAndTheOldestCommits() {
    int length = 12;
    List<Session> sessions = new ArrayList<>();
    for (int index = 0; index < length; index++) {
      sessions.add(cluster.begin());
      sessions.getLast().execute(Counters.values()[index % 2].write(index, 0));
    }
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int index = 0; index < length; index++) {
      int next = (index + 1) % length;
      replies.add(sessions.get(index).submitCommit(Counters.values()[next % 2].write(next, 1)));
    }

    waitForVictim(replies.getLast());

    assertCommitted(replies.getFirst());
    long victimCount =
        replies.stream().filter(reply -> !cluster.waitFor(reply).isCommitted()).count();
    assertThat(victimCount).isEqualTo(1);
  }

  @Test
  void cycleOfUpgradesOnDifferentKeysIsBroken() {
    Session older = cluster.begin();
    Session younger = cluster.begin();
    older.execute(ROWS.read(1), DOCUMENTS.read(2));
    younger.execute(ROWS.read(1), DOCUMENTS.read(2));

    CompletableFuture<Reply> survivor = older.submitCommit(ROWS.write(1, 1));
    waitForVictim(younger.submitCommit(DOCUMENTS.write(2, 2)));

    assertCommitted(survivor);
  }

  @Test
  void cycleThroughAnEscrowWaitIsBroken() {
    cluster.commit(ROWS.write(1, 1));
    Session older = cluster.begin();
    Session younger = cluster.begin();
    older.execute(DOCUMENTS.write(2, 1));
    younger.execute(addToRow(1, -1));

    CompletableFuture<Reply> survivor = older.submitCommit(addToRow(1, -1));
    waitForVictim(younger.submitCommit(DOCUMENTS.write(2, 2)));

    assertCommitted(survivor);
    assertThat(cluster.commit(ROWS.read(1), DOCUMENTS.read(2))).containsExactly(0L, 1L);
  }

  @Test
  void cycleOfTwoEscrowWaitsOnOneRowIsBroken() {
    cluster.commit(ROWS.write(1, 2));
    Session older = cluster.begin();
    Session younger = cluster.begin();
    older.execute(addToRow(1, -1));
    younger.execute(addToRow(1, -1));

    CompletableFuture<Reply> survivor = older.submitCommit(addToRow(1, -1));
    waitForVictim(younger.submitCommit(addToRow(1, -1)));

    assertCommitted(survivor);
    assertThat(cluster.commit(ROWS.read(1))).containsExactly(0L);
  }

  @Test
  void oneShotVictimThatIsPreparedElsewhereIsRetriedUnseenAndAppliesOnce() {
    cluster.commit(ROWS.write(1, 10));
    Session reader = cluster.begin();
    reader.execute(DOCUMENTS.read(2));
    CompletableFuture<Reply> oneShot =
        cluster.assertBlocked(cluster.submit(addToRow(1, 1), DOCUMENTS.write(2, 1)));
    assertThat(cluster.cluster.sumGauge("twofold.prepared.attempts"))
        .as("the attempt on its row shard and on its coordinator")
        .isEqualTo(2);

    assertThat(reader.execute(ROWS.read(1))).containsExactly(10L);
    reader.commit();

    assertCommitted(oneShot);
    assertThat(cluster.commit(ROWS.read(1))).containsExactly(11L);
    assertThat(cluster.world.getCounter("twofold.coordinator.retries")).isPositive();
  }

  @Test
  void retryKeepsItsAgeAndWinsAgainstALaterTransaction() {
    Session oldest = cluster.begin();
    Session victim = cluster.begin();
    Session youngest = cluster.begin();
    oldest.execute(ROWS.write(1, 1));
    victim.execute(DOCUMENTS.write(2, 2));
    CompletableFuture<Reply> firstSurvivor = oldest.submitCommit(DOCUMENTS.write(2, 1));
    waitForVictim(victim.submitCommit(ROWS.write(1, 2)));
    assertCommitted(firstSurvivor);

    Session retry = cluster.begin(victim.id, 0);
    youngest.execute(ROWS.write(1, 3));
    retry.execute(DOCUMENTS.write(2, 2));
    CompletableFuture<Reply> secondSurvivor = retry.submitCommit(ROWS.write(1, 2));
    waitForVictim(youngest.submitCommit(DOCUMENTS.write(2, 3)));

    assertCommitted(secondSurvivor);
  }

  @Test
  void slowHolderWithoutACycleIsNotAborted() {
    Session older = cluster.begin();
    Session slowHolder = cluster.begin();
    slowHolder.execute(ROWS.write(1, 2));
    CompletableFuture<Reply> waiter = older.submitCommit(ROWS.write(1, 1));
    cluster.world.runFor(1000);

    assertThat(cluster.waitFor(slowHolder.submitCommit()).isCommitted()).isTrue();
    assertCommitted(waiter);
  }

  private TransactionError waitForVictim(CompletableFuture<Reply> reply) {
    cluster.world.runUntil("the victim is answered", MAX_BREAK_TIME_MS, reply::isDone);
    assertThat(reply.join().status()).isEqualTo(Status.RETRY);
    assertThat(reply.join().error().code()).isEqualTo(ErrorCode.DEADLOCK);
    return reply.join().error();
  }

  private void assertCommitted(CompletableFuture<Reply> reply) {
    assertThat(cluster.waitFor(reply).error()).isNull();
  }
}
