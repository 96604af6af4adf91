package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.client.Operations;
import io.twofold.coordinator.CoordinatorReply;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.coordinator.gateway.Gateway;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardMap;
import io.twofold.model.Status;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An administrator can delete what an id's outcome has kept of a record. */
@Timeout(120)
class ForgetResultsTest {
  private static final Operation[] REVIEW = {
    Operations.putDocument("profiles", "231", "1"), Operations.getDocument("profiles", "231", "")
  };

  @AutoClose private static SingleNodeCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new SingleNodeCluster(directory);
    cluster.client.createCollection("profiles");
  }

  @Test
  void commandDeletesTheResultsOfOneId() {
    cluster.client.transact("forgotten", REVIEW);
    Reply kept = cluster.client.transact("kept", REVIEW);

    runCommand("forgotten").assertSuccess();
    runCommand("forgotten").assertSuccess();

    assertResendHasNoResults("forgotten");
    assertThat(cluster.client.transact("kept", REVIEW).results())
        .hasSize(2)
        .isEqualTo(kept.results());
  }

  @Test
  void httpCallDeletesTheResults() throws Exception {
    cluster.client.transact("http", REVIEW);

    assertThat(cluster.post("/v1/outcomes/forget-results", "{\"id\": \"http\"}").statusCode())
        .isEqualTo(200);

    assertResendHasNoResults("http");
  }

  @Test
  void errorOfAnAbortIsDeletedOnBothShardsOfASplit(@TempDir Path directory) throws Exception {
    String secret = "jane.doe@example.invalid";
    String id = "event@" + System.currentTimeMillis();
    try (EmbeddedCluster split = ImportFixtures.startCluster(directory)) {
      String connection = "--connect=" + split.getGrpcAddress();
      ImportFixtures.changeSchema(split, new SchemaChange.CreateCollection("profiles"));
      split.submit(id, Operations.appendToDocument("profiles", secret, "/a", "1")).join();
      CommandRun.run("shard", "split", "coordinator-0", "--wait", connection).assertSuccess();
      ShardMap shardMap = split.getService().getStatus().join().createShardMap();
      Gateway gateway = (Gateway) split.listProcesses().getFirst().node().transactions();
      Supplier<Stream<CoordinatorReply>> copies =
          () ->
              shardMap.listShards(Role.COORDINATOR).stream()
                  .map(
                      shard ->
                          gateway
                              .deliver(shardMap, shard, new CoordinatorRequest.GetOutcome(id))
                              .join());
      assertThat(copies.get()).hasSize(2).allMatch(reply -> reply.toString().contains(secret));

      CommandRun.run("transaction", "forget-results", id, connection).assertSuccess();

      assertThat(copies.get())
          .allMatch(reply -> reply.status() == Status.ABORTED)
          .noneMatch(reply -> reply.toString().contains(secret));
    }
  }

  @Test
  void undecidedIdIsRefusedAndStaysUndecided() {
    runCommand("unseen").assertFailure("id unseen has no outcome");

    assertThat(cluster.client.getOutcome("unseen").status()).isEqualTo(Status.UNDECIDED);
  }

  private static void assertResendHasNoResults(String id) {
    Reply resend = cluster.client.transact(id, REVIEW);
    assertThat(resend.isCommitted() && resend.duplicate() && resend.resultsOmitted())
        .as("%s", resend)
        .isTrue();
    assertThat(resend.results()).isEmpty();
  }

  private static CommandRun runCommand(String id) {
    return CommandRun.run(
        "transaction", "forget-results", id, "--connect", cluster.getGrpcAddress());
  }
}
