package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.databases.PostgresServer;
import io.twofold.rowstore.external.DatabaseException;
import io.twofold.runtime.process.Ports;
import io.twofold.runtime.process.Signal;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A URL that lists a primary and its standby, which the third test promotes (R50). */
@EnabledIf("io.twofold.databases.PostgresServer#isInstalled")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ListedStandbyTest extends TestServer {
  private static PostgresServer standby;

  @BeforeAll
  static void startStandby() {
    // To the primary, a cascading standby is as invisible as this one.
    runSql(
        server.getUrl(),
        """
        SET allow_system_table_mods = on;
        ALTER VIEW pg_stat_replication RENAME TO all_senders;
        CREATE VIEW pg_catalog.pg_stat_replication AS SELECT * FROM all_senders WHERE current_setting('application_name') = 'psql';
        ALTER FUNCTION pg_walfile_name RENAME TO unavailable_function
        """);
    standby = server.startStandby(server.getPort() + 1);
  }

  @AfterAll
  static void stopStandby() {
    standby.close();
  }

  @Test
  @Order(1)
  void standbyThatThePrimaryDoesNotShowIsAwaited() throws DatabaseException, SQLException {
    List<ProcessHandle> receiver =
        ProcessHandle.of(queryStandby("SELECT pid FROM pg_stat_wal_receiver")).stream().toList();
    try (PostgresDatabase database =
        new PostgresDatabase(createUrl(server.getPort(), standby.getPort()), "test")) {
      Signal.STOP.sendTo(receiver);
      try {
        runSql(server.getUrl(), "CREATE TABLE t (id int)");
        assertThatThrownBy(database::waitForStandbys)
            .hasMessageContainingAll(":" + standby.getPort(), "lags");
      } finally {
        Signal.CONT.sendTo(receiver);
      }
      database.waitForStandbys();
    }
  }

  @Test
  @Order(2)
  void unreachableHostIsNotAwaited() {
    try (PostgresDatabase database =
        new PostgresDatabase(createUrl(server.getPort(), server.getPort() + 2), "test")) {
      assertThatCode(database::waitForStandbys).doesNotThrowAnyException();
    }
  }

  @Test
  @Order(3)
  void formerPrimaryIsRefusedWithoutTheWalFunctions() throws DatabaseException, SQLException {
    assertThat(queryStandby("SELECT pg_promote()::int")).isOne();
    try (PostgresDatabase promoted = new PostgresDatabase(createUrl(standby.getPort()), "test");
        PostgresDatabase former = new PostgresDatabase(createUrl(server.getPort()), "test")) {
      promoted.readCatalogVersion("founding");
      assertThat(promoted.findTimeline()).isNotNull();
      former.raiseMinTimeline(promoted.findTimeline());

      assertThatThrownBy(() -> former.readCatalogVersion("founding"))
          .hasMessageContaining("former primary");
    }
  }

  @Test
  @Order(4)
  @ExpectedToFail(
      value = "no function tells the timeline of either server",
      withExceptions = AssertionError.class)
  void formerPrimaryIsRefusedWithoutAReadableTimeline() throws DatabaseException {
    for (int port : List.of(server.getPort(), standby.getPort())) {
      runSql(createUrl(port), "ALTER FUNCTION pg_control_checkpoint RENAME TO unavailable_control");
    }
    try (PostgresDatabase promoted = new PostgresDatabase(createUrl(standby.getPort()), "test");
        PostgresDatabase former = new PostgresDatabase(createUrl(server.getPort()), "test")) {
      promoted.readCatalogVersion("founding");
      Optional.ofNullable(promoted.findTimeline()).ifPresent(former::raiseMinTimeline);

      assertThatThrownBy(() -> former.readCatalogVersion("founding"))
          .hasMessageContaining("former primary");
    }
  }

  private static String createUrl(int... ports) {
    return server
        .getUrl()
        .replaceFirst(
            "@.*/",
            IntStream.of(ports)
                .mapToObj(port -> Ports.LOOPBACK + ":" + port)
                .collect(Collectors.joining(",", "@", "/")));
  }

  private static long queryStandby(String sql) throws SQLException {
    URI url = URI.create(createUrl(standby.getPort()));
    String[] credentials = url.getUserInfo().split(":", 2);
    try (Connection connection =
            DriverManager.getConnection(
                "jdbc:postgresql://%s:%d%s".formatted(url.getHost(), url.getPort(), url.getPath()),
                credentials[0],
                credentials[1]);
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      assertThat(result.next()).isTrue();
      return result.getLong(1);
    }
  }
}
