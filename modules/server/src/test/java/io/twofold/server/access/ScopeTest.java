package io.twofold.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.api.wire.RequestView;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ClusterStatus.DatabaseState;
import io.twofold.model.ClusterStatus.NodeStatus;
import io.twofold.model.ClusterStatus.ShardStatus;
import io.twofold.model.ErrorCode;
import io.twofold.model.NodeState;
import io.twofold.model.Reply;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.SplitStatus;
import io.twofold.model.Status;
import io.twofold.model.StoreName;
import io.twofold.model.TransactionError;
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
                    7)),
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
