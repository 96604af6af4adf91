package io.twofold.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.Settings;
import io.twofold.runtime.system.RuntimeSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Many large requests at once, on a node whose budget holds only one of them. */
final class BufferBudgetTest {
  private static final String TEXT = "x".repeat(1_000_000);
  private static final int KEY_COUNT = 8;

  private final OneNodeCluster node =
      new OneNodeCluster(1, Settings.DEFAULTS.with(RuntimeSettings.BUFFER_BUDGET.key(), "96MiB"));
  private final MemoryPlan budgets = node.getHost().node().budgets();

  @BeforeEach
  void createData() {
    node.cluster.changeSchema(new SchemaChange.CreateCollection("c"));
    List<Column> columns =
        List.of(Column.of("id", ColumnType.INT64), Column.of("text", ColumnType.STRING));
    node.cluster.changeSchema(
        new SchemaChange.CreateTable(new TableSchema("t", List.of("id"), List.of(), columns)));
    for (int key = 0; key < KEY_COUNT; key++) {
      List<Operation> writes = List.of(createWrite(Role.ROW, key), createWrite(Role.DOCUMENT, key));
      assertThat(node.call(new Request.OneShot("load-" + key, writes)).isCommitted()).isTrue();
    }
  }

  @AfterEach
  void checkThatNothingStaysReserved() {
    node.world.runFor(1_000);
    assertThat(budgets.participants().getUsedBytes()).isZero();
    assertThat(budgets.replies().getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"ROW", "DOCUMENT"})
  void oversizeResultsAreTooLargeEvenWhileTheBudgetIsFull(Role store) {
    assertThat(callConcurrently(6, _ -> new Request.OneShot(null, createReads(store, 40))))
        .allMatch(
            reply ->
                reply.status() == Status.ABORTED && reply.error().code() == ErrorCode.TOO_LARGE);
  }

  @ParameterizedTest
  @EnumSource(names = {"ROW", "DOCUMENT"})
  void resultsBeyondTheBudgetAreRefusedAndNeverTruncated(Role store) {
    List<Reply> replies =
        callConcurrently(
            8,
            index -> {
              List<Operation> operations = new ArrayList<>(createReads(store, index == 0 ? 2 : 20));
              operations.add(createWrite(store, KEY_COUNT + index));
              return new Request.OneShot("id-" + index, operations);
            });

    assertThat(replies).anyMatch(Reply::isCommitted).anyMatch(reply -> !reply.isCommitted());
    for (int index = 0; index < replies.size(); index++) {
      Reply reply = replies.get(index);
      Result written =
          node.call(new Request.OneShot(null, List.of(createRead(store, KEY_COUNT + index))))
              .results()
              .getFirst();
      if (reply.isCommitted()) {
        assertThat(reply.results()).containsOnlyOnce(Result.NONE);
        assertThat(written).isNotEqualTo(Result.NONE);
      } else {
        assertThat(reply.error().code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(written).isEqualTo(Result.NONE);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"ROW", "DOCUMENT"})
  void uncommittedWritesFillTheBudgetWithoutBlockingSmallTransactions(Role store) {
    List<Status> statuses = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      statuses.add(
          beginWith("id-" + index, 5_000, Collections.nCopies(20, createWrite(store, index)))
              .status());
    }

    assertThat(statuses).containsExactly(Status.ACTIVE, Status.ACTIVE, Status.RETRY);
    assertThat(
            node.call(
                    new Request.OneShot(
                        "small", List.of(new Operation.DocumentPut("c", "small", "1"))))
                .isCommitted())
        .isTrue();
    node.world.runFor(5_000);
  }

  @Test
  void idleTransactionDoesNotKeepItsResultsForTheWholeLease() {
    assertThat(beginWith("id", Limits.MAX_TIMEOUT_MS, createReads(Role.DOCUMENT, 8)).results())
        .hasSize(8)
        .doesNotContain(Result.NONE);

    assertThat(budgets.replies().getUsedBytes()).isGreaterThan(8L * TEXT.length());
    node.world.runFor(11_000);
    assertThat(budgets.replies().getUsedBytes()).isZero();
    assertThat(budgets.participants().getUsedBytes()).isLessThan(TEXT.length());
    node.call(new Request.Resolve("id"));
  }

  private Reply beginWith(String id, int leaseMs, List<Operation> operations) {
    String handle = node.call(new Request.Begin(id, leaseMs, null)).handle();
    return node.call(new Request.Execute(handle, 1, operations, 0));
  }

  private List<Reply> callConcurrently(int count, IntFunction<Request> requests) {
    return IntStream.range(0, count).mapToObj(requests).map(node::submit).toList().stream()
        .map(reply -> node.cluster.waitFor("a request is answered", reply))
        .toList();
  }

  private static List<Operation> createReads(Role store, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> createRead(store, index % KEY_COUNT))
        .toList();
  }

  private static Operation createRead(Role store, int key) {
    return store == Role.ROW
        ? new Operation.RowGet("t", Map.of("id", Value.of(key)), false)
        : new Operation.DocumentGet("c", "k" + key, "", false);
  }

  private static Operation createWrite(Role store, int key) {
    return store == Role.ROW
        ? new Operation.RowPut("t", Map.of("id", Value.of(key)), Map.of("text", Value.of(TEXT)))
        : new Operation.DocumentPut("c", "k" + key, '"' + TEXT + '"');
  }
}
