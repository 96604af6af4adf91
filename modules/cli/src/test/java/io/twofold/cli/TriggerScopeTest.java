package io.twofold.cli;

import static io.twofold.client.Operations.columns;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.client.Operations;
import io.twofold.client.TwofoldClient;
import io.twofold.databases.PostgresServer;
import io.twofold.model.ErrorCode;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** A trigger sets a foreign key to a table that only one of two tokens has in its scope. */
@Timeout(120)
@EnabledIf("io.twofold.databases.PostgresServer#isInstalled")
class TriggerScopeTest {
  private static final int PRESENT_DRIVER = 1;
  private static final int ABSENT_DRIVER = 2;

  @TempDir static Path directory;
  private static PostgresServer server;
  private static SecuredCluster cluster;
  private static TwofoldClient tripsClient;
  private static TwofoldClient fleetClient;
  private static String feedCursor;
  private static int requestCount;

  @BeforeAll
  static void startCluster() throws Exception {
    server = PostgresServer.start(directory.resolve("server"));
    try (Connection connection = PostgresCommandsTest.connect(URI.create(server.getUrl()));
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE TABLE drivers (id int8 PRIMARY KEY);
          CREATE TABLE trips (id int8 PRIMARY KEY, badge int8 DEFAULT 0, stops int8 DEFAULT 0, driver int8 REFERENCES drivers);
          CREATE FUNCTION set_driver() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN NEW.driver = nullif(NEW.badge, 0); RETURN NEW; END';
          CREATE TRIGGER set_driver BEFORE INSERT OR UPDATE ON trips FOR EACH ROW EXECUTE FUNCTION set_driver();
          INSERT INTO drivers VALUES (1);
          INSERT INTO trips (id, badge) VALUES (1, 0), (2, 1), (3, 0);
          """);
    }
    cluster =
        new SecuredCluster(
            directory.resolve("cluster"), List.of("--row-store=" + server.getUrl()), "127.0.0.1");
    cluster.issue("token", "--name=trips", "--right=write", "--tables=trips").assertSuccess();
    cluster
        .issue("token", "--name=fleet", "--right=write", "--tables=trips,drivers")
        .assertSuccess();
    cluster.startNodes();
    try (TwofoldClient admin = cluster.connect("admin")) {
      admin.await(admin.changeSchema(new SchemaChange.AlterAndAttachTables(List.of())));
      feedCursor = admin.getFeed().enable();
    }
    tripsClient = cluster.connect("trips");
    fleetClient = cluster.connect("fleet");
  }

  @AfterAll
  static void stopCluster() {
    tripsClient.close();
    fleetClient.close();
    cluster.close();
    server.close();
  }

  @Test
  void replyDoesNotDependOnTheReferencedRow() {
    for (int badge : List.of(PRESENT_DRIVER, ABSENT_DRIVER)) {
      for (Operation write :
          List.of(
              Operations.insertRow("trips", columns("id", 9), columns("badge", badge)),
              Operations.updateRow("trips", columns("id", 1), columns("badge", badge)),
              Operations.createOrAddToRow("trips", columns("id", 9), columns("badge", badge)),
              Operations.addToRow("trips", columns("id", 1), columns("badge", badge)))) {
        Reply reply = submit(tripsClient, "trips/", write);

        assertThat(reply.status()).as("%s", write).isEqualTo(Status.ABORTED);
        assertThat(reply.error().code()).isEqualTo(ErrorCode.PERMISSION_DENIED);
        assertThat(reply.error().message()).doesNotContain("drivers");
      }
    }
  }

  @Test
  void writeWhoseTriggerKeepsOrClearsTheReferenceCommits() {
    for (Operation write :
        List.of(
            Operations.insertRow("trips", columns("id", 8), Map.of()),
            Operations.createOrAddToRow("trips", columns("id", 2), columns("stops", 1)),
            Operations.updateRow("trips", columns("id", 2), columns("stops", 5)),
            Operations.updateRow("trips", columns("id", 2), columns("badge", 0)))) {
      assertThat(submit(tripsClient, "trips/", write).status()).isEqualTo(Status.COMMITTED);
    }
    assertThat(tripsClient.getFeed().read(feedCursor, 100).transactions())
        .flatExtracting(FeedTransaction::operations)
        .contains(
            Operations.updateRow("trips", columns("id", 2), columns("badge", 0, "driver", null)));
  }

  @Test
  void tokenWithBothTablesSetsTheReference() {
    assertThat(submit(fleetClient, "fleet/", createBadgeUpdate(PRESENT_DRIVER)).status())
        .isEqualTo(Status.COMMITTED);
    assertThat(submit(fleetClient, "fleet/", createBadgeUpdate(ABSENT_DRIVER)).error().code())
        .isEqualTo(ErrorCode.CHECK_FAILED);
  }

  private static Operation createBadgeUpdate(int badge) {
    return Operations.updateRow("trips", columns("id", 3), columns("badge", badge));
  }

  private static Reply submit(TwofoldClient client, String idPrefix, Operation write) {
    return client.call(new Request.OneShot(idPrefix + requestCount++, List.of(write)));
  }
}
