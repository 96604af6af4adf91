package io.twofold.postgres;

import io.twofold.model.TwofoldException;
import io.twofold.replication.external.NodeLease;
import io.twofold.replication.external.NodeLease.State;
import io.twofold.rowstore.external.DatabaseException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The table {@code node_leases}, which works with any format of the {@link InternalSchema}. */
record SqlNodeLeaseStore(PostgresDatabase database) implements NodeLease.Store {
  /** A lost renewal is harmless, whereas one that waits for a standby is invisible meanwhile. */
  private static final String COMPARE_AND_SET =
      """
      INSERT INTO twofold_internal.node_leases AS stored VALUES (?, ?, ?, ?, ?)
      ON CONFLICT (founding_id, node_id) DO UPDATE
        SET holder = excluded.holder, generation = excluded.generation, renewal_count = excluded.renewal_count
        WHERE stored.holder = ? AND stored.renewal_count = ?
      RETURNING set_config('synchronous_commit', 'off', true)
      """;

  private static final State ABSENT = new State("", 0, 0);

  @Override
  public Map<Integer, State> readStates(String foundingId) {
    return runCall(
        session -> {
          session.selectCluster(foundingId);
          Map<Integer, State> states = new TreeMap<>();
          if (hasTable(session)) {
            session
                .query(
                    "SELECT node_id, holder, generation, renewal_count FROM twofold_internal.node_leases WHERE founding_id = ?",
                    row ->
                        Map.entry(
                            row.getInt(1),
                            new State(row.getString(2), row.getLong(3), row.getLong(4))),
                    foundingId)
                .forEach(entry -> states.put(entry.getKey(), entry.getValue()));
          }
          return states;
        });
  }

  @Override
  public boolean compareAndSet(
      String foundingId, int nodeId, @Nullable State expected, State next) {
    State previous = expected == null ? ABSENT : expected;
    return runCall(
        session -> {
          session.selectCluster(foundingId);
          if (expected == null) {
            if (RecordedCatalog.queryVersion(session, foundingId) < 0) {
              return true;
            }
            if (!hasTable(session)) {
              createTable(session);
            }
          }
          return session.hasResult(
              COMPARE_AND_SET,
              foundingId,
              nodeId,
              next.holder(),
              next.generation(),
              next.renewalCount(),
              previous.holder(),
              previous.renewalCount());
        });
  }

  /** A URL may list several servers, and a name may resolve to another. */
  @Override
  public long countConnections() {
    return database.countPooledConnections();
  }

  private static boolean hasTable(SqlSession session) throws SQLException {
    return session.hasResult(
        "SELECT FROM pg_tables WHERE schemaname = ? AND tablename = 'node_leases'",
        session.selectInternalSchema());
  }

  /** The schema's owner gets the table, so that all members of that role can use it. */
  private static void createTable(SqlSession session) throws SQLException {
    String schemaName = session.selectInternalSchema();
    String statement =
        ("CREATE TABLE IF NOT EXISTS %1$s.node_leases (founding_id text REFERENCES %1$s.clusters ON DELETE CASCADE,"
                + " node_id int4, holder text NOT NULL, generation int8 NOT NULL, renewal_count int8 NOT NULL, PRIMARY KEY (founding_id, node_id))")
            .formatted(schemaName);
    List<String> owners =
        session.queryStrings(
            "SELECT pg_get_userbyid(nspowner) FROM pg_namespace WHERE nspname = ? AND pg_has_role(nspowner, 'USAGE')",
            schemaName);
    if (owners.isEmpty()) {
      throw new SQLException(
          "this release needs a table that only the owner of schema %s can create: %s; GRANT ALL ON %1$s.node_leases TO %s"
              .formatted(
                  schemaName,
                  statement,
                  session.queryStrings("SELECT quote_ident(current_user)").getFirst()));
    }
    session.begin();
    session.execute("SELECT pg_advisory_xact_lock(hashtextextended('twofold node_leases', 0))");
    session.execute(statement);
    session.execute(
        "ALTER TABLE twofold_internal.node_leases OWNER TO "
            + SqlSession.quoteName(owners.getFirst()));
    session.commit();
  }

  private <T> T runCall(PostgresDatabase.SchemaCall<T> call) {
    try {
      return database.runOnPooledSession(call);
    } catch (DatabaseException e) {
      throw TwofoldException.unavailable(e.getMessage());
    }
  }
}
