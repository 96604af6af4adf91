package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.replication.external.NodeLease;
import io.twofold.replication.external.NodeLease.State;
import io.twofold.rowstore.external.DatabaseException;
import io.twofold.rowstore.external.RowDatabase;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SqlNodeLeaseStoreTest extends TestServer {
  private static final State FIRST = new State("original", 1, 1);
  private static final State SECOND = new State("original", 1, 2);

  @Test
  void recordChangesAtomicallyAndExistsOnlyWithItsCluster() throws DatabaseException {
    String url = createDatabase();
    try (PostgresDatabase database = new PostgresDatabase(url, "test")) {
      SqlNodeLeaseStore store = new SqlNodeLeaseStore(database);
      assertThat(store.compareAndSet("founding", 0, null, FIRST)).isTrue();
      assertThat(runSql(url, "SELECT to_regnamespace('twofold_internal')")).containsOnlyNulls();

      applyCatalog(database, "founding", Catalog.EMPTY);
      assertThat(store.compareAndSet("founding", 0, null, FIRST)).isTrue();
      assertThat(store.compareAndSet("founding", 0, null, SECOND)).isFalse();
      assertThat(store.compareAndSet("founding", 0, FIRST, SECOND)).isTrue();
      assertThat(store.compareAndSet("founding", 0, FIRST, FIRST)).isFalse();
      assertThat(store.compareAndSet("founding", NodeLease.GENERATION_RECORD_ID, null, SECOND))
          .isTrue();
      assertThat(store.readStates("founding"))
          .isEqualTo(Map.of(NodeLease.GENERATION_RECORD_ID, SECOND, 0, SECOND));
      assertThat(store.readStates("other")).isEmpty();

      database.dropClusters(_ -> true);
      assertThat(store.readStates("founding")).isEmpty();
    }
  }

  @Test
  void copyNeitherWritesNorChangesTables() throws DatabaseException {
    try (PostgresDatabase database = new PostgresDatabase(createDatabase(), "test")) {
      NodeLease.Registry leases =
          (name, records) ->
              new NodeLease(
                  name,
                  records,
                  new NodeLease.Claimant(0, "copy", List::of, _ -> false, _ -> {}),
                  () -> 0);
      SqlNodeLeaseStore store = new SqlNodeLeaseStore(database);
      RowDatabase.Caller caller = new RowDatabase.Caller("founding", 0, Catalog.EMPTY);
      applyCatalog(database, "founding", Catalog.EMPTY);
      database.registerLease(leases);

      store.compareAndSet("founding", 0, null, FIRST);
      assertThatThrownBy(() -> database.write(caller, new RowDatabase.Batch(1, 0, List.of())))
          .hasMessageContaining("acquired on original");
      store.compareAndSet("founding", 0, FIRST, SECOND);
      assertThatThrownBy(() -> applyCatalog(database, "founding", Catalog.EMPTY))
          .hasMessageContaining("acquired on original");
      assertThat(database.read(caller, List.of()).fence()).isZero();
    }
  }

  @Test
  void roleWithOnlyGrantsIsShownTheStatementForTheOwner() throws DatabaseException {
    String url = createDatabase();
    String grants =
        "GRANT USAGE ON SCHEMA twofold_internal TO lessee; GRANT ALL ON ALL TABLES IN SCHEMA twofold_internal TO lessee";
    try (PostgresDatabase owner = new PostgresDatabase(url, "test");
        PostgresDatabase grantee =
            new PostgresDatabase(url.replaceFirst("//.*@", "//lessee:test@"), "test")) {
      applyCatalog(owner, "founding", Catalog.EMPTY);
      runSql(url, "CREATE ROLE lessee LOGIN PASSWORD 'test'; " + grants);
      SqlNodeLeaseStore store = new SqlNodeLeaseStore(grantee);

      assertThatThrownBy(() -> store.compareAndSet("founding", 0, null, FIRST))
          .satisfies(failure -> runSql(url, failure.getMessage().split(": ", 2)[1]));
      assertThat(store.compareAndSet("founding", 0, null, FIRST)).isTrue();
    }
  }
}
