package io.twofold.node;

import io.twofold.coordinator.gateway.Gateway;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.SchemaChange;
import io.twofold.model.Value;
import io.twofold.replication.LeaderService;
import io.twofold.runtime.EventLoop;
import io.twofold.topology.Topology;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Checks the rows against narrower bounds that are in effect, and then keeps those bounds or
 * restores the old ones. The node that set them does so at once. In case it fails, the metadata
 * shard's leader does so too. Thread-safe.
 */
record PendingBounds(
    Topology topology, Gateway gateway, CatalogPublisher publisher, Set<List<?>> passedScans) {
  /** How long a passed first scan serves the repeats of its change. */
  private static final int PASSED_SCAN_RETENTION_MS = 10_000;

  private static final int POLL_INTERVAL_MS = 5_000;

  PendingBounds(Topology topology, Gateway gateway, CatalogPublisher publisher) {
    this(topology, gateway, publisher, ConcurrentHashMap.newKeySet());
  }

  /**
   * Checks the rows before {@code column} takes effect, unless that has just succeeded. A repeated
   * creation cancels a change during this scan (R34), and would cancel each repeat during its own.
   */
  CompletableFuture<?> runFirstScan(Catalog.Table table, Column column, EventLoop loop) {
    List<?> key = List.of(table.id(), table.alteredVersion(), column);
    if (passedScans.contains(key)) {
      return CompletableFuture.allOf();
    }
    return new BoundsCheck(gateway::submitPoll, table.schema(), column)
        .run()
        .thenRunAsync(
            () -> {
              passedScans.add(key);
              loop.schedule(PASSED_SCAN_RETENTION_MS, () -> passedScans.remove(key));
            },
            loop);
  }

  /** Returns the service of the metadata shard's leader. */
  LeaderService createService(EventLoop loop) {
    BackgroundChecks checks = new BackgroundChecks(gateway, loop);
    return LeaderService.createPeriodic(POLL_INTERVAL_MS, () -> checks.runRound(listChecks()));
  }

  /** Fails with BOUND_VIOLATED if it has restored the old bounds. */
  CompletableFuture<Catalog> settleColumn(Catalog catalog, String tableName, String columnName) {
    Catalog.Table table = catalog.getTable(tableName);
    Column column = table.schema().getColumn(columnName);
    Column checked = table.getCheckedColumn(columnName);
    if (column.equals(checked)) {
      return CompletableFuture.completedFuture(catalog);
    }
    SchemaChange undo =
        new SchemaChange.SetBounds(
            tableName,
            columnName,
            checked.type().allowExtendedYear(Objects.requireNonNullElse(checked.min(), Value.NULL)),
            checked
                .type()
                .allowExtendedYear(Objects.requireNonNullElse(checked.max(), Value.NULL)));
    return gateway
        .requireCatalogVersion(catalog.version())
        .thenCompose(_ -> new BoundsCheck(gateway::submitPoll, table.schema(), column).run())
        .thenCompose(
            _ ->
                updateIfUnchanged(
                    table, current -> current.withCheckedBounds(tableName, columnName)))
        .exceptionallyCompose(
            failure ->
                BoundsCheck.isViolation(failure)
                    ? updateIfUnchanged(table, current -> current.apply(undo))
                        .thenCompose(
                            current ->
                                current.apply(undo).equals(current)
                                    ? CompletableFuture.failedFuture(failure)
                                    : CompletableFuture.completedFuture(current))
                    : CompletableFuture.failedFuture(failure))
        // The scan repeats if the table changed during it.
        .thenCompose(current -> settleColumn(current, tableName, columnName));
  }

  private Map<?, Supplier<CompletableFuture<?>>> listChecks() {
    Catalog catalog = topology.getMetadata().catalog();
    Map<List<?>, Supplier<CompletableFuture<?>>> checks = new LinkedHashMap<>();
    for (Catalog.Table table : catalog.tables().values()) {
      for (Column column : table.checkedColumns()) {
        checks.put(
            List.of(table.id(), column.name(), table.alteredVersion()),
            () -> settleColumn(catalog, table.schema().name(), column.name()));
      }
    }
    return checks;
  }

  private CompletableFuture<Catalog> updateIfUnchanged(
      Catalog.Table table, UnaryOperator<Catalog> update) {
    return topology
        .updateMetadata(
            metadata ->
                table.equals(metadata.catalog().tables().get(table.schema().name()))
                    ? metadata.withCatalog(update.apply(metadata.catalog()))
                    : metadata)
        .thenCompose(metadata -> publisher.publishCatalog(metadata.catalog()));
  }
}
