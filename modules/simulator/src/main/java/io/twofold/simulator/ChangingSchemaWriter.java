package io.twofold.simulator;

import static io.twofold.checker.workload.Workload.CHANGING_NAME;

import io.twofold.model.Catalog;
import io.twofold.model.ClusterService;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Writes to a table and a collection while it changes their schemas in every way. Any request may
 * fail; the feed's check decides whether those that succeed replay to the live data.
 */
final class ChangingSchemaWriter {
  private static final int MAX_CHANGE_INTERVAL_MS = 400;
  private static final int MAX_WRITE_INTERVAL_MS = 40;
  private static final int TIMEOUT_MS = 300;
  private static final int MAX_VALUE = 100;
  private static final List<String> COLUMN_NAMES = List.of("a", "b", "c", "d");

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final SimulatedClient client;
  private final Timeline timeline;
  private final Choices choices;
  private Catalog catalog = Catalog.EMPTY;
  private int transactionCount;
  private boolean isStopped;

  ChangingSchemaWriter(SimulatedCluster cluster, SimulatedClient client, Timeline timeline) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.client = client;
    this.timeline = timeline;
    this.choices = new Choices(world.random());
  }

  void start() {
    repeatUntilStopped(MAX_CHANGE_INTERVAL_MS, this::changeSchema);
    repeatUntilStopped(MAX_WRITE_INTERVAL_MS, this::startTransaction);
  }

  void stop() {
    isStopped = true;
  }

  private void repeatUntilStopped(int maxIntervalMs, Runnable task) {
    if (!isStopped) {
      task.run();
      world.schedule(1 + drawInt(maxIntervalMs), () -> repeatUntilStopped(maxIntervalMs, task));
    }
  }

  private void changeSchema() {
    SchemaChange change = drawChange();
    var _ =
        cluster.callGateway(
            service ->
                service
                    .issueChangeToken()
                    .thenCompose(token -> service.changeSchema(change, token))
                    .thenRun(() -> timeline.count("feed.schema_changes"))
                    .handle((_, _) -> service)
                    .thenCompose(ClusterService::getCatalog)
                    .thenAccept(newest -> catalog = newest));
  }

  private SchemaChange drawChange() {
    if (!catalog.tables().containsKey(CHANGING_NAME)) {
      List<Column> columns =
          List.of(Column.of("a", ColumnType.INT64), drawColumn("b"), drawColumn("c"));
      return new SchemaChange.CreateTable(
          new TableSchema(CHANGING_NAME, List.of("a"), List.of(), columns));
    }
    if (!catalog.collections().containsKey(CHANGING_NAME)) {
      return new SchemaChange.CreateCollection(CHANGING_NAME);
    }
    TableSchema schema = catalog.getTable(CHANGING_NAME).schema();
    String column = choices.pick(schema.columns()).name();
    String freeName =
        COLUMN_NAMES.stream()
            .filter(name -> schema.findColumn(name).isEmpty())
            .findFirst()
            .orElse(column);
    return switch (drawInt(8)) {
      case 0 -> new SchemaChange.DropTable(CHANGING_NAME);
      case 1 -> new SchemaChange.DropCollection(CHANGING_NAME);
      case 2 -> new SchemaChange.AddColumn(CHANGING_NAME, drawColumn(freeName));
      case 3 -> new SchemaChange.DropColumn(CHANGING_NAME, column);
      case 4 ->
          new SchemaChange.SetBounds(
              CHANGING_NAME, column, null, Value.of(MAX_VALUE - drawInt(20)));
      default -> new SchemaChange.RenameColumn(CHANGING_NAME, column, freeName);
    };
  }

  private Column drawColumn(String name) {
    return Column.of(name, ColumnType.INT64).withDefault(Value.of(drawInt(10)));
  }

  private void startTransaction() {
    String id = CHANGING_NAME + transactionCount++;
    if (drawInt(3) > 0) {
      var _ = client.submit(new Request.OneShot(id, drawWrites(), TIMEOUT_MS));
      return;
    }
    var _ =
        client
            .submit(new Request.Begin(id, TIMEOUT_MS, null))
            .thenAccept(
                reply -> {
                  if (reply.handle() != null) {
                    runSteps(reply.handle());
                  }
                });
  }

  private void runSteps(String handle) {
    var _ = client.submit(new Request.Execute(handle, 1, drawWrites(), TIMEOUT_MS));
    world.schedule(
        drawInt(TIMEOUT_MS),
        () -> {
          var _ = client.submit(new Request.Commit(handle, 0, drawWrites(), TIMEOUT_MS));
        });
  }

  private List<Operation> drawWrites() {
    List<Operation> writes = new ArrayList<>();
    Catalog.Table table = catalog.tables().get(CHANGING_NAME);
    if (table != null && drawInt(4) > 0) {
      String keyName = table.schema().partitionKey().getFirst();
      Map<String, Value> key = Map.of(keyName, Value.of(drawInt(20)));
      String column = choices.pick(table.schema().columns()).name();
      Map<String, Value> values =
          column.equals(keyName) ? Map.of() : Map.of(column, Value.of(drawInt(MAX_VALUE)));
      writes.add(
          drawInt(3) > 0 || values.isEmpty()
              ? new Operation.RowPut(CHANGING_NAME, key, values)
              : new Operation.RowAdd(CHANGING_NAME, key, Map.of(column, Value.of(1))));
    }
    if (catalog.collections().containsKey(CHANGING_NAME) && drawInt(2) > 0) {
      writes.add(
          new Operation.DocumentAppend(
              CHANGING_NAME, "" + drawInt(20), "/list", "" + transactionCount, true));
    }
    return writes;
  }

  private int drawInt(int bound) {
    return world.random().nextInt(bound);
  }
}
