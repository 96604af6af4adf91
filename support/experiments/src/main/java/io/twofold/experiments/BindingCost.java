package io.twofold.experiments;

import static java.util.Objects.requireNonNull;

import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.RequestWire;
import io.twofold.api.wire.TemplateEncoder;
import io.twofold.bench.fleet.FleetSchema;
import io.twofold.coordinator.gateway.OperationCodec;
import io.twofold.document.participant.DocumentBinder;
import io.twofold.model.Catalog;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.Value;
import io.twofold.rowstore.RowBinder;
import io.twofold.runtime.VersionRange;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Prints the CPU time of encoding and binding three kinds of transactions in a hot loop, with and
 * without templates. Each figure is the best of its alternating rounds.
 */
public final class BindingCost {
  private static final int REQUEST_COUNT = 2_000;
  private static final int ROUND_COUNT = 150;
  private static final int TABLE_COUNT = 36;
  private static final int SHAPE_COUNT = 48;
  private static final ShardCounts SHARD_COUNTS = new ShardCounts(3, 16, 32);

  private static final OperationCodec CODEC =
      new OperationCodec(new RowBinder(SHARD_COUNTS), new DocumentBinder(SHARD_COUNTS));

  private BindingCost() {}

  static void main() {
    Catalog catalog = Catalog.EMPTY.apply(new SchemaChange.CreateCollection("trips_of_the_run"));
    for (int table = 0; table < TABLE_COUNT; table++) {
      catalog =
          catalog.apply(
              FleetSchema.defineTable(formatTable(table), "vehicle_id", "amount_cents", "count"));
    }
    Map<String, IntUnaryOperator> steps = new LinkedHashMap<>();
    addSteps(
        steps,
        "check-in",
        catalog,
        key -> List.of(createAdd(0, key), createAdd(1, key), createAdd(2, key), createAppend(key)));
    addSteps(
        steps,
        "expressions",
        catalog,
        key ->
            List.of(
                createUpdate(0, key), createAdd(1, key), createUpdate(2, key), createAppend(key)));
    addSteps(steps, "48 shapes", catalog, BindingCost::createVariedOperations);
    Map<String, Long> bestNanos = new LinkedHashMap<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      steps.forEach((name, step) -> bestNanos.merge(name, measureNanos(step), Math::min));
    }
    bestNanos.forEach((name, nanos) -> System.out.printf("%-34s %6d ns%n", name, nanos));
  }

  private static void addSteps(
      Map<String, IntUnaryOperator> steps,
      String name,
      Catalog catalog,
      IntFunction<List<Operation>> operations) {
    List<Request.OneShot> requests =
        new Random(1)
            .ints(REQUEST_COUNT, 0, 2_000_000)
            .mapToObj(
                key ->
                    new Request.OneShot(
                        "vehicle-" + key + "-reading-17@1800000000000",
                        operations.apply(key),
                        10_000))
            .toList();
    List<byte[]> ordinary = requests.stream().map(RequestWire::encode).toList();
    List<TemplateEncoder.Encoding> templated =
        requests.stream().map(request -> encodeTemplated(request)).toList();
    steps.put(name + ": encode", index -> RequestWire.encode(requests.get(index)).length);
    steps.put(
        name + ": encode, templated",
        index -> encodeTemplated(requests.get(index)).request().length);
    steps.put(name + ": bind", index -> bind(RequestView.open(ordinary.get(index)), catalog));
    steps.put(
        name + ": bind, templated",
        index ->
            bind(
                RequestView.open(templated.get(index).request(), templated.get(index).template()),
                catalog));
  }

  private static TemplateEncoder.Encoding encodeTemplated(Request.OneShot request) {
    return requireNonNull(TemplateEncoder.tryEncode(request, /* skipsRareShapes= */ false));
  }

  private static int bind(RequestView request, Catalog catalog) {
    return CODEC.bind(request, catalog, VersionRange.OF_BUILD.max()).parts().length;
  }

  private static long measureNanos(IntUnaryOperator step) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    if (IntStream.range(0, REQUEST_COUNT).map(step).sum() == 0) {
      throw new IllegalStateException("the step has produced no bytes");
    }
    return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos)
        / REQUEST_COUNT;
  }

  private static List<Operation> createVariedOperations(int key) {
    Random shape = new Random(key % SHAPE_COUNT * 7919L);
    List<Operation> operations = new ArrayList<>();
    for (int count = 1 + shape.nextInt(30); count > 0; count--) {
      int table = shape.nextInt(TABLE_COUNT);
      operations.add(
          switch (shape.nextInt(4)) {
            case 0 -> new Operation.RowGet(formatTable(table), createKey(key), false);
            case 1 -> createAdd(table, key);
            case 2 -> createUpdate(table, key);
            default -> createAppend(key);
          });
    }
    return operations;
  }

  private static String formatTable(int table) {
    return ("table_of_the_run_" + table).intern();
  }

  private static Map<String, Value> createKey(int key) {
    return Map.of("vehicle_id", Value.of(key));
  }

  private static Operation createAdd(int table, int key) {
    return new Operation.RowAdd(
        formatTable(table), createKey(key), Map.of("amount_cents", Value.of(key % 300)));
  }

  private static Operation createUpdate(int table, int key) {
    return new Operation.RowExpressionUpdate(
        formatTable(table),
        createKey(key),
        Map.of(),
        Map.of("amount_cents", "amount_cents + price + (count < 3 ? 5 : 2)"),
        Map.of("price", Value.of(key % 300)),
        "count >= 0");
  }

  private static Operation createAppend(int key) {
    String reading =
        "{\"seq\":%d,\"time\":1800000%06d,\"lat\":52.%04d,\"lon\":13.4049,\"meters\":812,\"cents\":17}"
            .formatted(key % 100, key % 999_999, key % 9_973);
    return new Operation.DocumentAppend(
        "trips_of_the_run", key + "/7", "/route/readings", reading, true);
  }
}
