package io.twofold.simulator;

import io.twofold.model.Catalog;
import io.twofold.model.ClusterService;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import io.twofold.simulation.SimulatedWorld;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Creates and drops one table and one collection, and sends copies of those requests much later. No
 * copy may apply twice, or undo a later change (R24).
 */
final class SchemaChurn {
  private static final String NAME = "churn";
  private static final int RETRY_INTERVAL_MS = 150;
  private static final int MAX_COPY_DELAY_MS = 4_000;
  private static final List<SchemaChange> CYCLE =
      List.of(
          new SchemaChange.CreateTable(
              new TableSchema(
                  NAME, List.of("key"), List.of(), List.of(Column.of("key", ColumnType.INT64)))),
          new SchemaChange.CreateCollection(NAME),
          new SchemaChange.DropTable(NAME),
          new SchemaChange.DropCollection(NAME));

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final Timeline timeline;
  private int requestedCount;
  private int appliedCount;

  SchemaChurn(SimulatedCluster cluster, Timeline timeline) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.timeline = timeline;
  }

  /** Makes the next few changes of the cycle, each after the one before has succeeded. */
  void requestChanges() {
    boolean wasIdle = appliedCount == requestedCount;
    requestedCount = appliedCount + CYCLE.size() + 1;
    if (wasIdle) {
      startChange();
    }
  }

  private void startChange() {
    SchemaChange change = CYCLE.get(appliedCount % CYCLE.size());
    callUntilAnswered(
        ClusterService::issueChangeToken,
        token -> {
          Function<ClusterService, CompletableFuture<Catalog>> call =
              service -> service.changeSchema(change, token);
          world.schedule(
              world.random().nextInt(MAX_COPY_DELAY_MS),
              () -> {
                var _ = cluster.callGateway(call);
              });
          callUntilAnswered(call, this::onApplied);
        });
  }

  private void onApplied(Catalog catalog) {
    timeline.count("schema_churn.changes");
    int position = ++appliedCount % CYCLE.size();
    if (catalog.tables().containsKey(NAME) != (position == 1 || position == 2)
        || catalog.collections().containsKey(NAME) != (position >= 2)) {
      throw new AssertionError(
          "a delayed schema change applied: after " + appliedCount + " changes, found " + catalog);
    }
    if (appliedCount < requestedCount) {
      startChange();
    }
  }

  private <T> void callUntilAnswered(
      Function<ClusterService, CompletableFuture<T>> call, Consumer<T> onSuccess) {
    CompletableFuture<T> answer = cluster.callGateway(call);
    world.schedule(
        RETRY_INTERVAL_MS,
        () -> {
          if (answer.state() == Future.State.SUCCESS) {
            onSuccess.accept(answer.resultNow());
          } else if (answer.isDone()
              && answer.exceptionNow() instanceof TwofoldException e
              && e.getStatus() == Status.INVALID) {
            if (e.getError().code() != ErrorCode.STALE_CHANGE) {
              throw new AssertionError("a copy of a schema change applied twice", e);
            }
            startChange();
          } else {
            callUntilAnswered(call, onSuccess);
          }
        });
  }
}
