package io.twofold.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.RequestWire;
import io.twofold.coordinator.Work;
import io.twofold.coordinator.gateway.OperationCodec;
import io.twofold.coordinator.outcome.Fingerprints;
import io.twofold.document.participant.DocumentBinder;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.rowstore.RowBinder;
import io.twofold.runtime.Feature;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** Fingerprints are stored with outcomes (R15), so they must never change. */
class FingerprintTest {
  private static final ShardCounts SHARD_COUNTS = new ShardCounts(1, 4, 3);
  private static final int STRONG_VERSION = Feature.STRONG_FINGERPRINTS.getVersion();
  private static final Map<String, Value> NONE = Map.of();
  private static final Map<String, Value> TYPED = createTypedValues();
  private static final Map<String, Value> PARTITION = Map.of("source", Value.of("a\0é"));
  private static final Map<String, Value> KEY =
      Map.of("source", Value.of("a\0é"), "sequence", Value.of(-300));
  private static final Map<String, Value> CONVERTED =
      Map.of(
          "float64", Value.of(3),
          "bytes", Value.of("AAE="),
          "timestamp", Value.of("2027-01-07T10:00:00+01:00"),
          "decimal", Value.of("1.5"),
          "date", Value.of("2027-01-07"),
          "uuid", Value.of("123e4567-e89b-12d3-a456-426614174000"),
          "string", Value.NULL);
  private static final String JSON =
      " {\"z\": [1.50, -0, 1e3, true, null], \"é\": \"\\u0041\\n😀\", \"a\": {\"y\": \""
          + "x".repeat(200)
          + "\", \"b\": false}} ";
  private static final Catalog CATALOG = createCatalog();

  private static final List<Operation> OPERATIONS =
      List.of(
          new Operation.RowGet("events", KEY, false),
          new Operation.RowGet("events", KEY, true),
          new Operation.RowGet("keys", TYPED, false),
          new Operation.RowInsert("events", KEY, TYPED),
          new Operation.RowPut("events", KEY, CONVERTED),
          new Operation.RowUpdate("events", KEY, KEY),
          new Operation.RowAdd(
              "events",
              KEY,
              Map.of("int64", Value.of(-1), "float64", Value.of(0.5), "decimal", Value.of(2))),
          new Operation.RowDelete("events", KEY),
          new Operation.RowCheck("events", KEY, false, NONE, NONE, NONE),
          new Operation.RowCheck("events", KEY, null, PARTITION, NONE, NONE),
          new Operation.RowCheck(
              "events", KEY, null, CONVERTED, Map.of("int64", Value.of(1)), TYPED),
          new Operation.RowScan("events", NONE, PARTITION, KEY, 0, null),
          new Operation.RowScan(
              "events", PARTITION, Map.of("sequence", Value.of(7)), NONE, 10, null, true),
          new Operation.RowScan("events", NONE, NONE, NONE, 5, "AYEBYg"),
          new Operation.DocumentGet("trips", "é", "", true),
          new Operation.DocumentGet("trips", "k", "/a~1b", false, new Operation.ArraySlice(-3, 2)),
          new Operation.DocumentInsert("trips", "k", JSON),
          new Operation.DocumentPut("trips", "k".repeat(200), "1"),
          new Operation.DocumentSet("trips", "k", "/é", JSON, false),
          new Operation.DocumentSet("trips", "k", "", "\"\"", true),
          new Operation.DocumentAppend("trips", "k", "/a", "{\"b\":1,\"a\":2}", true),
          new Operation.DocumentAppend("trips", "k", "/a", "[]", false),
          new Operation.DocumentUnset("trips", "k", "/a/0"),
          new Operation.DocumentDelete("trips", "k"),
          new Operation.DocumentCheck("trips", "k", "", true, null, null),
          new Operation.DocumentCheck("trips", "k", "/a", null, JSON, 300),
          new Operation.DocumentScan("trips", "", "", "", "", 0, null),
          new Operation.DocumentScan("trips", "k", "k1", "k9", "/a", 10, "A2s1"));

  /** One line for each of {@link #OPERATIONS}, and one for all of them in one request. */
  private static final String EXPECTED_FINGERPRINTS =
      """
      f0784eeafac07d3e953a21fe24dfa8c5
      11a0cbc9572e2fe28985f4f6f727f190
      e4b9118f42dc7c80c3b710fc5a0fbfbb
      33ac22aeb71a67ab3f0585818fd63d7e
      35e06b4546e86e4d822d8360dc8c6c8e
      bf2b778d15890e0ad8ed7eb10f2ff09b
      4ce23ae1a8c53824c79ddd3807661915
      a54b6d48d8460fe7c0e9e010ab43320e
      a172e4d8b9b0ed68c74fafb7f18c68ee
      f2e2bff94d5e5227310534d278a61ff3
      e0b7026e3a9e76808c025c033eaba13f
      caf92546f2955c1addfcf29644066798
      004f24f71a1ef2f478d67ec3159c3ffb
      6c357bd9625096286a5765d3868f45b6
      03e0807d0cf2b1a6897815d6d12624f0
      600c0e7fedd72a302ac2dd3f3e6818ab
      d70593f7628823e7d5823e18eedb56ef
      f13b807dae88e8846362ae2ea8bac4d0
      d4ce586a4b1cbb673e8bff8febe21505
      14f2de6f7367362c69c0a1d40e3fe2c4
      77296162f0494130cfc117f14a3d1efe
      0b6727bbd6eeb6f89d13636e4e5cebfc
      67e7e1f69ee0d01d9e5f896a26a915dc
      43994f51057393ddde64cf879a2d085e
      d026b691ad6691aad8dfeab36c8427ee
      33c56216fb5af9a2b767079a3b7dc522
      945a6047df8e8fd3b7fa220f45af16dd
      386c279dc0d02f1a275b44913a690a5d
      5db982d2dca3765adc232cdb97aee72d
      """;

  private final OperationCodec codec =
      new OperationCodec(new RowBinder(SHARD_COUNTS), new DocumentBinder(SHARD_COUNTS));

  @Test
  void everyKindOfOperationKeepsItsFingerprint() {
    List<String> fingerprints = new ArrayList<>();
    OPERATIONS.forEach(operation -> fingerprints.add(formatFingerprint(List.of(operation))));
    fingerprints.add(formatFingerprint(OPERATIONS));

    assertThat(fingerprints).containsExactlyElementsOf(EXPECTED_FINGERPRINTS.lines().toList());
  }

  @Test
  void strongFingerprintIsStableAndMatchesAnEarlierOutcome() {
    byte[] weak = computeFingerprint(OPERATIONS, STRONG_VERSION - 1);
    byte[] strong = computeFingerprint(OPERATIONS, STRONG_VERSION);
    byte[] other = computeFingerprint(OPERATIONS.subList(0, 1), STRONG_VERSION - 1);

    assertThat(HexFormat.of().formatHex(Fingerprints.toStored(strong)))
        .isEqualTo("5db982d251043a10ce6b2d8749e390f67eb9ad7a");
    for (byte[] form : List.of(strong, Fingerprints.toStored(strong))) {
      assertThat(Fingerprints.areEqual(weak, form)).isTrue();
      assertThat(Fingerprints.areEqual(form, strong)).isTrue();
      assertThat(Fingerprints.areEqual(form, other)).isFalse();
    }
  }

  /** XXH3 ignores the position of a lane whose lower half equals its public constant. */
  @Test
  void collisionOfTheWeakHashIsAnotherRequest() {
    int collisionCount = 0;
    for (int offset = 0; offset < 64; offset++) {
      List<Operation> first = createPayloadPut(offset, 1, 9);
      List<Operation> second = createPayloadPut(offset, 9, 1);
      collisionCount += formatFingerprint(first).equals(formatFingerprint(second)) ? 1 : 0;

      assertThat(isDuplicate(first, second)).isFalse();
    }
    assertThat(collisionCount).isPositive();
  }

  @Test
  void typedParameterEqualsItsText() {
    Map<String, String> textsByType =
        Map.of(
            "timestamp", "2027-01-15T08:00:00.000000005Z",
            "date", "1969-12-31",
            "uuid", "00000000-0000-0001-ffff-fffffffffffe",
            "bytes", "AP8=");
    textsByType.forEach(
        (type, text) -> {
          List<Operation> typed = createParameterWrites(type, TYPED.get(type));
          assertThat(isDuplicate(typed, createParameterWrites(type, Value.of(text)))).isTrue();
          assertThat(isDuplicate(typed, createParameterWrites(type, Value.of("")))).isFalse();
        });
  }

  @Test
  void quotedNameNeedsItsClusterVersion() {
    List<Operation> operations =
        List.of(
            new Operation.RowExpressionUpdate("events", KEY, NONE, Map.of(), NONE, "`int64` == 1"));

    assertThat(computeFingerprint(operations, Feature.QUOTED_NAMES.getVersion())).isNotEmpty();
    assertThatThrownBy(() -> computeFingerprint(operations, Feature.QUOTED_NAMES.getVersion() - 1))
        .hasMessageContaining("needs cluster version");
  }

  private static List<Operation> createParameterWrites(String column, Value parameter) {
    Map<String, Value> parameters = Map.of("p", parameter);
    return List.of(
        new Operation.RowExpressionUpdate(
            "events", KEY, NONE, Map.of(column, "p"), parameters, null),
        new Operation.DocumentConditionalWrite(
            new Operation.DocumentDelete("trips", "k"), parameters, "document.a == p"));
  }

  private static List<Operation> createPayloadPut(int offset, int first, int second) {
    ByteBuffer payload = ByteBuffer.allocate(400);
    payload.putInt(offset, 0x7c01812c).putInt(offset + 4, first);
    payload.putInt(offset + 64, 0xded46de9).putInt(offset + 68, second);
    return List.of(new Operation.RowPut("events", KEY, Map.of("bytes", Value.of(payload.array()))));
  }

  private boolean isDuplicate(List<Operation> decided, List<Operation> resent) {
    return Fingerprints.areEqual(
        Fingerprints.toStored(computeFingerprint(decided, STRONG_VERSION)),
        computeFingerprint(resent, STRONG_VERSION));
  }

  private byte[] computeFingerprint(List<Operation> operations, int clusterVersion) {
    byte[] request = RequestWire.encode(new Request.OneShot("id", operations));
    return codec.bind(RequestView.open(request), CATALOG, clusterVersion).fingerprint();
  }

  /** A thread's views memoize names and their meaning in a catalog. A new thread has none. */
  @Test
  void bindingDoesNotDependOnEarlierRequestsOrCatalogs() throws Exception {
    List<Catalog> catalogs =
        List.of(
            CATALOG,
            CATALOG
                .apply(new SchemaChange.RenameColumn("events", "int64", "other"))
                .apply(
                    new SchemaChange.AddColumn(
                        "events", Column.of("int64", ColumnType.INT64).withNullable())),
            CATALOG
                .apply(new SchemaChange.DropColumn("events", "bool"))
                .apply(new SchemaChange.DropTable("keys"))
                .apply(new SchemaChange.DropCollection("trips"))
                .apply(new SchemaChange.CreateCollection("trips")));
    Random random = new Random(1);
    for (int count = 0; count < 3000; count++) {
      byte[] request =
          RequestWire.encode(new Request.OneShot("id", List.of(chooseOperation(random))));
      if (random.nextInt(4) == 0) {
        request[random.nextInt(request.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      }
      Catalog catalog = catalogs.get(random.nextInt(catalogs.size()));
      FutureTask<String> expected = new FutureTask<>(() -> describeBinding(request, catalog));
      Thread.startVirtualThread(expected);

      assertThat(describeBinding(request, catalog)).isEqualTo(expected.get());
    }
  }

  private static Operation chooseOperation(Random random) {
    if (random.nextBoolean()) {
      return OPERATIONS.get(random.nextInt(OPERATIONS.size()));
    }
    List<Map.Entry<String, Value>> columns = new ArrayList<>(TYPED.entrySet());
    Collections.swap(columns, random.nextInt(columns.size()), random.nextInt(columns.size()));
    Map<String, Value> values = new LinkedHashMap<>();
    columns
        .subList(0, random.nextInt(columns.size() + 1))
        .forEach(column -> values.put(column.getKey(), column.getValue()));
    return new Operation.RowPut("events", KEY, values);
  }

  private String describeBinding(byte[] request, Catalog catalog) {
    try {
      Work work = codec.bind(RequestView.open(request), catalog);
      return HexFormat.of().formatHex(work.fingerprint()) + HexFormat.of().formatHex(work.parts());
    } catch (TwofoldException e) {
      return e.getError().toString();
    }
  }

  private String formatFingerprint(List<Operation> operations) {
    return HexFormat.of().formatHex(computeFingerprint(operations, STRONG_VERSION - 1));
  }

  /** Returns a value for each type, under the type's label and in reverse column order. */
  private static Map<String, Value> createTypedValues() {
    Map<String, Value> values = new LinkedHashMap<>();
    values.put("uuid", Value.of(new UUID(1, -2)));
    values.put("date", Value.of(LocalDate.of(1969, 12, 31)));
    values.put("decimal", Value.of(new BigDecimal("-12.5")));
    values.put("timestamp", Value.of(Instant.ofEpochSecond(1_800_000_000, 5)));
    values.put("bytes", Value.of(new byte[] {0, -1}));
    values.put("bool", Value.of(true));
    values.put("string", Value.of("é".repeat(100)));
    values.put("float64", Value.of(-0.0));
    values.put("int64", Value.of(Long.MIN_VALUE));
    return values;
  }

  private static Catalog createCatalog() {
    List<Column> typedColumns = new ArrayList<>();
    for (ColumnType type : ColumnType.values()) {
      typedColumns.add(
          type == ColumnType.DECIMAL
              ? Column.ofDecimal(type.getLabel(), 10, 2)
              : Column.of(type.getLabel(), type));
    }
    List<Column> eventColumns = new ArrayList<>();
    eventColumns.add(Column.of("source", ColumnType.STRING));
    eventColumns.add(Column.of("sequence", ColumnType.INT64));
    typedColumns.forEach(column -> eventColumns.add(column.withNullable()));
    List<String> names = typedColumns.stream().map(Column::name).toList();
    return Catalog.EMPTY
        .apply(
            new SchemaChange.CreateTable(
                new TableSchema("events", List.of("source"), List.of("sequence"), eventColumns)))
        .apply(
            new SchemaChange.CreateTable(new TableSchema("keys", names, List.of(), typedColumns)))
        .apply(new SchemaChange.CreateCollection("trips"));
  }
}
