package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.simulator.SimulatedDocumentDatabase;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits continue at the rate of a database that cannot take the load (R190, R191). */
final class DatabaseOverloadTest extends ScriptedCluster {
  private static final int TIMEOUT_MS = 2_000;
  private static final int ARRIVAL_INTERVAL_MS = 10;

  private int requestCount;
  private int commitCount;

  @Test
  void commitsFollowTheDatabaseWhenTwiceItsCapacityIsOffered() {
    startLoad(/* capacity= */ 300, /* requestsPerSecond= */ 600);
    world.runFor(15_000);

    int totalCount = 0;
    for (int period = 0; period < 3; period++) {
      totalCount += countCommitsFor(15_000);
      assertThat(totalCount).isGreaterThanOrEqualTo((period + 1) * 15 * 300 * 9 / 10);
    }
    // One period may exceed the capacity by the backlog's oscillation, but that must not grow.
    assertThat(totalCount).isLessThanOrEqualTo(3 * 15 * 300);
  }

  @Test
  void commitsFollowACapacityThatFallsTwentyfoldAndRisesAgain() {
    startLoad(/* capacity= */ 1_200, /* requestsPerSecond= */ 800);
    world.runFor(8_000);

    setCapacity(60);
    assertThat(countCommitsFor(12_000)).isGreaterThan(12 * 60 * 9 / 10);
    for (int period = 0; period < 3; period++) {
      assertThat(countCommitsFor(8_000)).isGreaterThan(8 * 60 * 9 / 10);
    }

    setCapacity(1_200);
    world.runFor(10_000);
    assertThat(countCommitsFor(2_000)).isGreaterThan(2 * 800 * 99 / 100);
  }

  @Test
  void commitsContinueRightAfterATwentyfoldFall() {
    startLoad(/* capacity= */ 1_200, /* requestsPerSecond= */ 800);
    world.runFor(8_000);

    setCapacity(60);
    world.runFor(3_000);

    for (int second = 0; second < 9; second++) {
      assertThat(countCommitsFor(1_000)).isGreaterThan(60 / 2);
    }
  }

  /** As after the loss of a near secondary, each flush takes long whatever its size. */
  @ParameterizedTest
  @ValueSource(ints = {1_200, 1_700})
  void slowCommitsOfAnIdleDatabaseDoNotSerializeTheFlushes(int commitDurationMs) {
    startLoad(/* capacity= */ 0, /* requestsPerSecond= */ 200);
    world.runFor(2_000);

    cluster.getDocumentDatabase().setWriteDurationMs(commitDurationMs);
    world.runFor(25_000);

    assertThat(countCommitsFor(10_000)).isGreaterThan(10 * 200 * 9 / 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void documentWhoseFlushTimesOutStopsNoOtherAndIsFlushedOnceRepaired(boolean isReplaced) {
    documentShardCount = 2;
    startCluster(StoreKind.DOCUMENTS, "document_store_servers=1");
    cluster.getDocumentDatabase().setMaxTimelyBodyBytes(100);
    sendRequests(1);
    world.runFor(500);
    String body = '"' + "x".repeat(1_000) + '"';
    assertThat(putDocument("large", body).isCommitted()).isTrue();
    world.runFor(12_000);

    assertThat(countCommitsFor(60_000)).isGreaterThan(60 * 100 * 98 / 100);
    Operation check =
        new Operation.DocumentCheck(StoreKind.COLLECTION, "large", "", null, body, null);
    assertThat(waitFor(submit(createOneShot(createId(), TIMEOUT_MS, check))).isCommitted())
        .isTrue();
    assertThat(listDatabaseProblems()).singleElement().asString().contains("document 'large'");

    if (isReplaced) {
      assertThat(putDocument("large", "{}").isCommitted()).isTrue();
      world.runFor(10_000);
    } else {
      cluster.getDocumentDatabase().setMaxTimelyBodyBytes(Integer.MAX_VALUE);
      world.runFor(60_000);
    }
    assertThat(listDatabaseProblems()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void documentThatNeedsALongerTimeoutIsFlushedByItsThirdAttempt(boolean isInBatch) {
    startCluster(StoreKind.DOCUMENTS, "document_store_servers=1");
    cluster.getDocumentDatabase().setMaxTimelyBodyBytes(100);
    world.runFor(2_000);
    String body = '"' + "x".repeat(1_000) + '"';
    Operation put = new Operation.DocumentPut(StoreKind.COLLECTION, "large", body);
    if (isInBatch) {
      commit(put, first.increment(), second.increment());
    } else {
      commit(put);
    }
    world.runFor(7_000);

    // The second attempt is running. The third succeeds, as with its longer timeout.
    commit(new Operation.DocumentCheck(StoreKind.COLLECTION, "large", "", null, body, null));
    cluster.getDocumentDatabase().setMaxTimelyBodyBytes(Integer.MAX_VALUE);
    world.runFor(8_000);

    assertThat(listDatabaseProblems()).isEmpty();
  }

  private Reply putDocument(String key, String body) {
    Operation put = new Operation.DocumentPut(StoreKind.COLLECTION, key, body);
    return waitFor(submit(createOneShot(createId(), TIMEOUT_MS, put)));
  }

  private List<String> listDatabaseProblems() {
    return waitFor(getGateway().node().cluster().getStatus()).shards().stream()
        .flatMap(shard -> Stream.ofNullable(shard.database()))
        .flatMap(state -> Stream.ofNullable(state.problem()))
        .toList();
  }

  private void startLoad(int capacity, int requestsPerSecond) {
    documentShardCount = 12;
    startCluster(StoreKind.DOCUMENTS, "document_store_servers=1");
    setCapacity(capacity);
    sendRequests(requestsPerSecond * ARRIVAL_INTERVAL_MS / 1_000);
  }

  /** Each request has a document of its own, which is read once and written once. */
  private void setCapacity(int commitsPerSecond) {
    cluster
        .getDocumentDatabase()
        .setCapacity(commitsPerSecond * (1 + SimulatedDocumentDatabase.READS_PER_WRITE));
  }

  private void sendRequests(int count) {
    for (int index = 0; index < count; index++) {
      String key = "k" + requestCount++;
      submit(
              createOneShot(
                  createId(),
                  TIMEOUT_MS,
                  new Operation.DocumentPut(StoreKind.COLLECTION, key, "{}")))
          .thenAccept(reply -> commitCount += reply.isCommitted() ? 1 : 0);
    }
    world.schedule(ARRIVAL_INTERVAL_MS, () -> sendRequests(count));
  }

  private int countCommitsFor(int durationMs) {
    commitCount = 0;
    world.runFor(durationMs);
    return commitCount;
  }
}
