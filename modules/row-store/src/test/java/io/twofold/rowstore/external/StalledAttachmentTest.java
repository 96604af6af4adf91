package io.twofold.rowstore.external;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.TableSchema;
import io.twofold.replication.ClusterContext;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Feature;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.Settings;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Uses real threads, because a simulated worker cannot block. */
final class StalledAttachmentTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final TableSchema SCHEMA =
      new TableSchema("t", List.of("id"), List.of(), List.of(Column.of("id", ColumnType.INT64)));

  private final List<ExecutorService> workers = new ArrayList<>();
  private final CompletableFuture<Boolean> scanStart = new CompletableFuture<>();
  private final CompletableFuture<TableSchema> scanResult = new CompletableFuture<>();

  @AfterEach
  void stopWorkers() {
    scanResult.complete(SCHEMA);
    workers.forEach(ExecutorService::close);
  }

  @Test
  void tableChangeReachesTheDatabaseDuringAnAttachmentsScan() {
    ClusterContext context =
        new ClusterContext(
            new ShardCounts(1, 1, 1),
            null,
            () -> Catalog.EMPTY,
            Settings.DEFAULTS,
            new SimpleMeterRegistry());
    ExternalRows rows =
        new ExternalRows(createRuntime(), context, List.of(createDatabase()), () -> "id", null);
    CompletableFuture<SchemaChange> attachment = rows.attach("other");
    assertThat(scanStart).succeedsWithin(TIMEOUT);

    Catalog next = Catalog.EMPTY.apply(new SchemaChange.CreateTable(SCHEMA));

    assertThat(rows.checkCatalog(Catalog.EMPTY, next)).succeedsWithin(TIMEOUT);
    assertThat(attachment).isNotDone();
  }

  private RowDatabase createDatabase() {
    AtomicLong fence = new AtomicLong();
    return createStub(
        RowDatabase.class,
        (name, _) ->
            switch (name) {
              case "openFlushBarrier" ->
                  createStub(
                      RowDatabase.FlushBarrier.class, (_, _) -> Map.of(0, fence.incrementAndGet()));
              case "attachTable" -> {
                scanStart.complete(true);
                yield scanResult.join();
              }
              case "waitForStandbys" -> null;
              case "checkCatalog" -> (Runnable) () -> {};
              default -> throw new UnsupportedOperationException(name);
            });
  }

  /** Its loop runs every task at once, whatever the delay. */
  private NodeRuntime createRuntime() {
    EventLoop loop =
        createStub(
            EventLoop.class,
            (name, arguments) -> {
              if (name.equals("getClusterVersion")) {
                return Feature.COLUMN_TYPES.getVersion();
              }
              ((Runnable) arguments[arguments.length - 1]).run();
              return null;
            });
    return createStub(
        NodeRuntime.class,
        (name, arguments) -> {
          if (name.equals("loops")) {
            return List.of(loop);
          }
          workers.add(Executors.newFixedThreadPool((int) arguments[1]));
          return workers.getLast();
        });
  }

  private static <T> T createStub(Class<T> type, BiFunction<String, Object[], Object> handler) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> handler.apply(method.getName(), arguments)));
  }
}
