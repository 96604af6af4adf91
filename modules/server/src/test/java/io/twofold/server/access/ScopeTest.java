package io.twofold.server.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.RequestWire;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ClusterStatus.DatabaseState;
import io.twofold.model.ClusterStatus.NodeStatus;
import io.twofold.model.ClusterStatus.ShardStatus;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.NodeState;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.SplitStatus;
import io.twofold.model.SqlTraits;
import io.twofold.model.Status;
import io.twofold.model.StoreName;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionError;
import io.twofold.model.Value;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A database's error may quote any store, so a scope removes it from every reply. */
class ScopeTest {
  private static final String PROBLEM = "E11000 dup key: { ssn: 078-05-1120 }";
  private static final Scope SCOPE =
      new Scope(Set.of(StoreName.ofTable("trips")), new IdPrefixes(List.of("own/"), List.of()));

  @ParameterizedTest
  @EnumSource(RequestView.Kind.class)
  void refusalHasItsCodeAndNoMessage(RequestView.Kind kind) {
    for (Status status : List.of(Status.RETRY, Status.UNKNOWN)) {
      for (ErrorCode code : List.of(ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED)) {
        Reply reply =
            SCOPE.filterReply(
                kind, 1, Reply.ofError("own/a", status, new TransactionError(code, PROBLEM)));

        assertThat(reply.error().code()).isEqualTo(code);
        assertThat(reply.toString()).doesNotContain(PROBLEM);
      }
    }
  }

  @Test
  void onlyAWriteThatSetsAReferenceToAnotherTableIsRefused() {
    Map<String, Value> key = Map.of("id", Value.of(1));
    Map<String, Value> cents = Map.of("cents", Value.of(1));
    Map<String, Value> depot = Map.of("depot", Value.of(1));

    assertThat(
            List.<Operation>of(
                new Operation.RowAdd("trips", key, cents),
                new Operation.RowBoundedAdd("trips", key, cents, true, Map.of(), Map.of()),
                new Operation.RowPut("trips", key, cents),
                new Operation.RowUpdate("trips", key, Map.of("depot", Value.NULL))))
        .allSatisfy(ScopeTest::checkForeignKeys);
    assertThat(
            List.<Operation>of(
                new Operation.RowAdd("trips", key, depot),
                new Operation.RowPut("trips", key, depot),
                new Operation.RowUpdate("trips", key, depot)))
        .allSatisfy(
            write ->
                assertThatThrownBy(() -> checkForeignKeys(write))
                    .hasMessageContaining("foreign key"));
  }

  @Test
  void generatedReferenceRefusesOnlyAWriteThatMayChangeIt() {
    Map<String, Value> key = Map.of("id", Value.of(1));
    SqlTraits generated = SqlTraits.NONE.withGeneration();

    checkForeignKeys(new Operation.RowAdd("trips", key, Map.of("stops", Value.of(1))), generated);
    assertThat(
            List.<Operation>of(
                new Operation.RowAdd("trips", key, Map.of("cents", Value.of(1))),
                new Operation.RowPut("trips", key, Map.of())))
        .allSatisfy(
            write ->
                assertThatThrownBy(() -> checkForeignKeys(write, generated))
                    .hasMessageContaining("foreign key"));
  }

  private static void checkForeignKeys(Operation write) {
    checkForeignKeys(write, SqlTraits.NONE);
  }

  private static void checkForeignKeys(Operation write, SqlTraits depotTraits) {
    List<Column> columns =
        List.of(
            Column.of("id", ColumnType.INT64),
            Column.of("depot", ColumnType.INT64).withNullable().withTraits(depotTraits),
            Column.of("stops", ColumnType.INT64).withNullable(),
            Column.of("cents", ColumnType.INT64)
                .withNullable()
                .withTraits(SqlTraits.NONE.withCheck()));
    Catalog unrelated =
        Catalog.EMPTY
            .apply(
                new SchemaChange.CreateTable(
                    new TableSchema("depots", List.of("id"), List.of(), columns)))
            .apply(
                new SchemaChange.CreateTable(
                    new TableSchema("trips", List.of("id"), List.of(), columns)));
    byte[] request = RequestWire.encode(new Request.OneShot("own/a", List.of(write)));
    // The plan of this earlier catalog must not outlast it.
    ForeignKeyCheck.requireRelatedTables(SCOPE, RequestView.open(request), unrelated);
    ForeignKeyCheck.requireRelatedTables(
        SCOPE,
        RequestView.open(request),
        unrelated.apply(
            new SchemaChange.AddIndex("trips", "by_depot", List.of("depot"), false, "depots")));
  }

  @Test
  void statusKeepsItsStatesAndNoFreeText() {
    DatabaseState database = new DatabaseState("mongodb://host/db", PROBLEM, false, 1, 1);
    List<String> warnings = List.of(ClusterStatus.REMOVED_NODE_WARNING, PROBLEM);
    ClusterStatus status =
        new ClusterStatus(
            new ShardCounts(1, 1, 1),
            List.of(
                new NodeStatus(
                    "n",
                    List.of(),
                    "zone",
                    "host",
                    1,
                    2,
                    true,
                    0,
                    NodeState.ACTIVE,
                    null,
                    warnings,
                    false,
                    7,
                    1.5,
                    false)),
            List.of(
                new ShardStatus(
                    ShardId.METADATA, "n", List.of("n"), List.of(), warnings, database)),
            7,
            Map.of(),
            List.of(database),
            new ClusterStatus.Recovery(1, List.of(), List.of(PROBLEM)),
            List.of(),
            new SplitStatus(List.of(), List.of(), PROBLEM));

    ClusterStatus filtered = StatusFilter.filterStatus(SCOPE, status);

    assertThat(filtered.toString()).doesNotContain(PROBLEM);
    assertThat(filtered.isServing()).isFalse();
    assertThat(filtered.isFromRemovedNode()).isTrue();
    assertThat(filtered.recovery().isSalvaged()).isTrue();
  }
}
