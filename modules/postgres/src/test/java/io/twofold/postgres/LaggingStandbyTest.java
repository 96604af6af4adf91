package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.databases.PostgresServer;
import io.twofold.model.SchemaChange;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/**
 * No replay repeats an attachment or the start of a detachment, so both await the standbys (R50).
 */
class LaggingStandbyTest extends AttachedCluster {
  @Test
  void standbyThatLagsDelaysAnAttachmentAndTheEndOfADetachment() {
    attachTables("CREATE TABLE t (id int PRIMARY KEY)");
    runSql(url, "CREATE TABLE other (id int PRIMARY KEY)");
    SchemaChange attachment = new SchemaChange.AttachTable("other");
    try (PostgresServer standby = server.startStandby(server.getPort() + 1)) {
      standby.pause();

      assertThatThrownBy(() -> cluster.changeSchema(attachment))
          .hasMessageContaining("standby", "lags");
      assertThat(runSql(url, "INSERT INTO other VALUES (1) RETURNING id")).containsExactly("1");
      assertThatThrownBy(() -> cluster.changeSchema(new SchemaChange.DetachTable("t")))
          .hasMessageContaining("lags");
      assertThat(cluster.scanTable("t")).isEmpty();

      standby.resume();
      cluster.changeSchema(attachment);
      assertThat(cluster.scanTable("other")).hasSize(1);
    }
  }

  /** The temporary view hides the server's own. */
  @Test
  void standbyThatIsCatchingUpIsAwaited() throws SQLException {
    try (SqlSession session = SqlSession.open(new PostgresUrl(createDatabase()))) {
      session.execute(
          """
          CREATE VIEW pg_temp.pg_stat_replication(pid, application_name, client_addr, state, write_lsn, replay_lsn)
          AS VALUES (1, 'restarted', NULL, 'catchup', '0/1'::pg_lsn, '0/1'::pg_lsn)
          """);

      assertThatThrownBy(new Standbys(session)::waitForCommits)
          .hasMessageContaining("restarted lags");
    }
  }
}
