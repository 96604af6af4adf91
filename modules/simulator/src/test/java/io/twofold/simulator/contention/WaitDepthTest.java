package io.twofold.simulator.contention;

import static io.twofold.simulator.contention.Counters.DOCUMENTS;
import static io.twofold.simulator.contention.Counters.ROWS;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.runtime.Settings;
import io.twofold.simulator.contention.CounterCluster.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** R340: chains of blocked holders that end at an idle holder of row 0. Times are simulated. */
class WaitDepthTest {
  private static final String RETRY_COUNTER = "twofold.coordinator.retries";

  private final CounterCluster cluster = CounterCluster.start(2, Settings.DEFAULTS);
  private final Session idleHolder = cluster.begin();

  @BeforeEach
  void lockFirstRow() {
    idleHolder.execute(ROWS.write(0, 1));
  }

  @Test
  void blockedOneShotYieldsToAChainOfTwoWaitersAndCommitsLater() {
    CompletableFuture<Reply> blockedHolder = submitBlockedHolder(1);

    CompletableFuture<Reply> chainEnd = submitChain(1);

    assertThat(chainEnd).isCompletedWithValueMatching(Reply::isCommitted);
    assertThat(blockedHolder).isNotDone();
    idleHolder.commit();
    assertThat(cluster.waitFor(blockedHolder).status()).isEqualTo(Status.COMMITTED);
    assertThat(cluster.commit(DOCUMENTS.read(1))).containsExactly(2L);
  }

  @Test
  void singleWaiterPreemptsNoHolder() {
    var _ = submitBlockedHolder(1);

    var _ = cluster.assertBlocked(cluster.submit(DOCUMENTS.write(1, 3)));

    assertThat(cluster.world.getCounter(RETRY_COUNTER)).isZero();
  }

  @Test
  void oldOneShotYieldsToNoYoungerChain() {
    var _ = submitBlockedHolder(1);
    var _ = submitChain(1);
    cluster.world.runFor(1_000);

    assertThat(submitChain(1)).isNotDone();
    assertThat(cluster.world.getCounter(RETRY_COUNTER)).isEqualTo(1);
  }

  @Test
  void transactionWithEarlierStepsKeepsItsLocks() {
    Session session = cluster.begin();
    session.execute(DOCUMENTS.write(1, 2));
    CompletableFuture<Reply> commit = session.submitCommit(ROWS.write(0, 2));

    assertThat(submitChain(1)).isNotDone();
    idleHolder.commit();
    assertThat(cluster.waitFor(commit).status()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void clientRetryOfAnOldTransactionYieldsToNoYoungerChain() {
    Request request =
        new Request.OneShot("retried", List.of(ROWS.write(0, 2), DOCUMENTS.write(1, 2)), 1_500);
    assertThat(cluster.waitFor(cluster.send(request)).status()).isEqualTo(Status.RETRY);
    var _ = cluster.assertBlocked(cluster.send(request));

    assertThat(submitChain(1)).isNotDone();
  }

  @Test
  void restartsThatWaitForAnIdleHolderLeaveTheWindow() {
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    int chainCount = 40;
    for (int key = 1; key <= chainCount; key++) {
      replies.add(submitBlockedHolder(key));
      var _ = submitChain(key);
    }
    cluster.world.runFor(1_000);

    // The last one has restarted, and so holds its document again.
    var _ = cluster.assertBlocked(cluster.submit(DOCUMENTS.read(chainCount)));
    idleHolder.commit();
    assertThat(replies).allMatch(reply -> cluster.waitFor(reply).isCommitted());
  }

  @Test
  void restartsBeyondTheWindowHoldNoLocks() {
    int chainCount = 40;
    var _ = submitAll(chainCount, key -> cluster.submit(ROWS.read(0), DOCUMENTS.write(key, 2)));
    var _ = submitAll(chainCount, key -> cluster.submit(DOCUMENTS.read(key), ROWS.write(key, 3)));
    var _ = submitAll(chainCount, key -> cluster.submit(ROWS.read(key), DOCUMENTS.read(0)));

    List<CompletableFuture<Reply>> reads =
        submitAll(chainCount, key -> cluster.submit(DOCUMENTS.read(key)));

    // Each of the two coordinator shards starts with a window of 8.
    assertThat(reads).filteredOn(read -> !read.isDone()).hasSize(16);
  }

  private List<CompletableFuture<Reply>> submitAll(
      int keyCount, IntFunction<CompletableFuture<Reply>> submitForKey) {
    List<CompletableFuture<Reply>> replies =
        IntStream.rangeClosed(1, keyCount).mapToObj(submitForKey).toList();
    cluster.world.runFor(100);
    return replies;
  }

  /** Returns a one-shot transaction that holds document {@code key} and waits for row 0. */
  private CompletableFuture<Reply> submitBlockedHolder(long key) {
    return cluster.assertBlocked(cluster.submit(ROWS.read(0), DOCUMENTS.write(key, 2)));
  }

  /** Returns the waiter for a holder of row {@code key} that waits for document {@code key}. */
  private CompletableFuture<Reply> submitChain(long key) {
    var _ = cluster.assertBlocked(cluster.submit(DOCUMENTS.read(key), ROWS.write(key, 3)));
    // A waiter starts a probe only if it may hold another lock.
    CompletableFuture<Reply> chainEnd = cluster.submit(ROWS.read(key), DOCUMENTS.read(0));
    cluster.world.runFor(100);
    return chainEnd;
  }
}
