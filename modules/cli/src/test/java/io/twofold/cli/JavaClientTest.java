package io.twofold.cli;

import static io.twofold.client.Operations.addToRow;
import static io.twofold.client.Operations.columns;
import static io.twofold.client.Operations.getRow;
import static io.twofold.client.Operations.putDocument;
import static io.twofold.client.Operations.putRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.client.Operations;
import io.twofold.client.Snapshot;
import io.twofold.client.Transaction;
import io.twofold.client.TwofoldClient;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The Java client's interactive transactions against a real node. */
@Timeout(120)
class JavaClientTest {
  private static final int LEASE_MS = 600_000;

  private static SingleNodeCluster cluster;
  private static TwofoldClient client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new SingleNodeCluster(directory);
    client = cluster.client;
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void invalidCommitWritesNoEarlierStep() {
    createDepot(1);
    for (Operation invalid :
        List.of(
            putDocument("trips", "1", "{"),
            addToRow("depots", columns("id", 1), columns("unknown", 1)))) {
      Reply reply =
          client.runInTransaction(
              new Request.Begin("invalid", LEASE_MS, null),
              transaction -> {
                transaction.execute(takeStock(1));
                transaction.commit(invalid);
              });
      assertThat(reply.status()).isEqualTo(Status.INVALID);
      assertThat(readStock(1)).isEqualTo(10);
    }
  }

  @Test
  void snapshotStreamsDocumentsThatFitNoSingleReply() {
    String json = '"' + "x".repeat(12 << 20) + '"';
    List<String> keys = List.of("large/1", "large/2", "large/3");
    keys.forEach(key -> client.transact(key, putDocument("trips", key, json)));

    try (Snapshot snapshot = client.openSnapshot()) {
      assertThat(
              snapshot
                  .streamDocuments("trips", "large/")
                  .filter(document -> json.equals(document.json()))
                  .map(Result.ScannedDocument::key))
          .isEqualTo(keys);
      Operation[] gets =
          keys.stream()
              .map(key -> Operations.getDocument("trips", key, ""))
              .toArray(Operation[]::new);
      assertThatThrownBy(() -> snapshot.read(gets)).hasMessageContaining("results exceed");
      assertThatThrownBy(() -> snapshot.read(Operations.checkDocument("trips", "large/4", "", "1")))
          .hasMessage("document 'large/4' of collection trips does not exist");
    }
  }

  @Test
  void redeliveryAppliesAfterAnExceptionOfTheBody() {
    createDepot(2);
    assertThatThrownBy(
            () ->
                client.runInTransaction(
                    new Request.Begin("event", LEASE_MS, null),
                    transaction -> {
                      transaction.execute(takeStock(2));
                      throw new IllegalStateException("a transient failure");
                    }))
        .hasMessage("a transient failure");
    assertThat(readStock(2)).isEqualTo(10);

    Reply reply =
        client.runInTransaction("event", transaction -> transaction.execute(takeStock(2)));
    assertThat(reply.status()).isEqualTo(Status.COMMITTED);
    assertThat(readStock(2)).isEqualTo(9);
  }

  @Test
  void lockWaitLongerThanTheClientsTimeoutIsALockTimeout() {
    createDepot(3);
    try (Transaction holder = client.begin(new Request.Begin("holder", LEASE_MS, null));
        TwofoldClient waiter =
            TwofoldClient.builder(List.of(cluster.getGrpcAddress()))
                .timeout(Duration.ofSeconds(2))
                .connect()) {
      holder.getRowForUpdate("depots", columns("id", 3));
      Reply reply = waiter.transact("waiter", takeStock(3));
      assertThat(reply.status()).isEqualTo(Status.RETRY);
      assertThat(reply.error().code()).isEqualTo(ErrorCode.LOCK_TIMEOUT);
    }
  }

  private static void createDepot(int id) {
    Reply reply =
        client.transact("create-" + id, putRow("depots", columns("id", id), columns("stock", 10)));
    assertThat(reply.status()).isEqualTo(Status.COMMITTED);
  }

  private static Operation takeStock(int id) {
    return addToRow("depots", columns("id", id), columns("stock", -1));
  }

  private static long readStock(int id) {
    Result result = client.read(getRow("depots", columns("id", id))).getFirst();
    return ((Result.Row) result).columns().get("stock").asLong();
  }
}
