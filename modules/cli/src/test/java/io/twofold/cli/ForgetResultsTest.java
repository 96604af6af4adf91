package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.client.Operations;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import java.nio.file.Path;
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
