package io.twofold.postgres;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** R117: an index orders random arrays, ranges and multiranges as PostgreSQL does. */
class ContainerSortKeyTest extends AttachedCluster {
  private static final int ROW_COUNT = 150;
  private static final int PAGE_ROW_COUNT = 40;

  /** The values of each type that has a range ascend. */
  private static final String INTEGERS = "-2000000000|-10|-9|-1|0|1|9|10|999999999|1000000000";

  private static final String NUMBERS =
      "-Infinity|-1e10|-10|-1.55|-1.5|-1|0|0.00|1|1.0|1.5|1.50|1.55|9|10.0|100|1e10|Infinity|NaN";
  private static final String DATES =
      "-infinity|0100-01-01 BC|0099-01-01 BC|0099-02-01 BC|0001-01-01|0999-12-31|2020-01-01|10000-01-01|infinity";
  private static final String TIMESTAMPS =
      "-infinity|0100-01-01 BC|0099-01-01 BC|0099-01-01 00:00:00.5 BC|2020-01-01|2020-01-01 00:00:00.05|"
          + "2020-01-01 00:00:00.5|2020-01-01 00:00:00.55|2020-01-01 10:00|10000-01-01|infinity";
  private static final String STRINGS = "|a|a b|a!|a\u0001|a\nb|ab|B|NULL|{|}|,|\"|\\|é|\uFFFD|😀";

  private final Random random = new Random(1);

  @Test
  void arraysHaveTheOrderOfPostgres() {
    Map<String, Supplier<String>> generators = new LinkedHashMap<>();
    """
    smallint=-10|-9|0|9|10
    int=%1$s
    bigint=%1$s|9223372036854775807|-9223372036854775808
    oid=0|9|10|4294967295
    numeric=%2$s
    numeric(12,2)=-1.5|0|9|9.5|10
    date=%3$s
    timestamp=%4$s
    timestamptz=%4$s
    time=00:00|09:00|09:00:00.5|09:00:00.55|24:00
    boolean=t|f
    uuid=00000000-0000-0000-0000-00000000000a|80000000-0000-0000-0000-000000000000
    bytea=|a|ab|\\x00|\\xff
    varbit=|0|00|01|1|10|000000000
    bit(2)=00|01|10
    macaddr=00:00:00:00:00:0a|ff:00:00:00:00:00
    macaddr8=00:00:00:00:00:00:00:0a|ff:00:00:00:00:00:00:00
    float8=-Infinity|-1e300|-10|-9.5|-9|-1e-300|-0|0|1e-300|0.05|0.5|1|1.5|9|10|1e300|Infinity|NaN
    real=-1e10|0|0.1|9|10|1e10
    interval=-1 day|0|00:00:00.5|1 day|24:00|9 days|10 days|1 mon|31 days
    jsonb=9|10|"a"|[]|{}|null
    state=open|paid|in doubt|closed|NULL|
    """
        .formatted(INTEGERS, NUMBERS, DATES, TIMESTAMPS)
        .lines()
        .map(line -> line.split("=", 2))
        .forEach(parts -> generators.put(parts[0] + "[]", () -> createArray(() -> pick(parts[1]))));
    for (String type : List.of("text[]", "varchar[]", "name[]")) {
      generators.put(type + " COLLATE \"C\"", () -> createArray(() -> pick(STRINGS)));
    }

    assertOrderOfPostgres(generators);
  }

  @Test
  void rangesHaveTheOrderOfPostgres() {
    Map<String, Supplier<String>> generators = new LinkedHashMap<>();
    List<String> prefixes = List.of("int4", "int8", "num", "date", "ts", "tstz");
    List<String> bounds = List.of(INTEGERS, INTEGERS, NUMBERS, DATES, TIMESTAMPS, TIMESTAMPS);
    for (String prefix : prefixes) {
      Supplier<String> ranges = () -> createRange(bounds.get(prefixes.indexOf(prefix)));
      Supplier<String> multiranges =
          () -> Stream.generate(ranges).limit(random.nextInt(4)).collect(joining(",", "{", "}"));
      generators.put(prefix + "range", ranges);
      generators.put(prefix + "multirange", multiranges);
      generators.put(prefix + "range[]", () -> createArray(ranges));
    }

    assertOrderOfPostgres(generators);
  }

  @Test
  void arraysOfMultirangesHaveTheOrderOfPostgres() {
    Supplier<String> multiranges = () -> pick("{}|{(,)}|{[1,2)}|{[1,2),[9,10)}|{[10,)}");

    assertOrderOfPostgres(Map.of("int4multirange[]", () -> createArray(multiranges)));
  }

  @Test
  void jsonbAndCitextHaveTheOrderOfPostgres() {
    assertOrderOfPostgres(
        Map.of("jsonb", () -> createJson(2), "citext", () -> pick("|a|A|ab|aB|B|b|c")));
  }

  /** Its strings have one order in every collation. */
  private String createJson(int depth) {
    int kind = random.nextInt(depth == 0 ? 1 : 3);
    if (kind == 0) {
      return pick("null|true|false|-10|-9|-0.5|0|1|1.0|9|10|1e20|\"\"|\"a\"|\"ab\"|\"b\"");
    }
    return Stream.generate(
            () -> (kind == 1 ? "" : quote(pick("a|b|aa")) + ":") + createJson(depth - 1))
        .limit(random.nextInt(3))
        .collect(joining(",", kind == 1 ? "[" : "{", kind == 1 ? "]" : "}"));
  }

  private void assertOrderOfPostgres(Map<String, Supplier<String>> generatorsByType) {
    List<String> types = List.copyOf(generatorsByType.keySet());
    startCluster(
        "CREATE EXTENSION citext; CREATE TYPE state AS ENUM ('open', 'paid', '', 'NULL', 'in doubt', 'closed')");
    for (String type : types) {
      runSql(
          url,
          "CREATE TABLE t%1$d (id int PRIMARY KEY, owner text, value %2$s); INSERT INTO t%1$d VALUES (-1, 'x', NULL), %3$s"
              .formatted(
                  types.indexOf(type),
                  type,
                  IntStream.range(0, ROW_COUNT)
                      .mapToObj(
                          id -> "(%d, 'x', '%s')".formatted(id, generatorsByType.get(type).get()))
                      .collect(joining(", "))));
    }
    attachAll();

    for (String type : types) {
      String table = "t" + types.indexOf(type);
      cluster.changeSchema(new SchemaChange.AddIndex(table, "by_owner", List.of("owner", "value")));
      List<String> expectedIds =
          runSql(url, "SELECT id FROM %s ORDER BY value NULLS FIRST, id".formatted(table));

      assertThat(listIds(table, false)).as(type).isEqualTo(expectedIds);
      assertThat(listIds(table, true)).as(type).isEqualTo(expectedIds.reversed());
    }
  }

  private String pick(String values) {
    String[] choices = values.split("\\|", -1);
    return choices[random.nextInt(choices.length)];
  }

  /** One array in three repeats a null, so that only the dimensions and their bounds differ. */
  private String createArray(Supplier<String> values) {
    boolean hasOnlyNulls = random.nextInt(3) == 0;
    List<Integer> lengths = random.ints(random.nextInt(4), 1, 3).boxed().toList();
    if (lengths.isEmpty()) {
      return "{}";
    }
    StringBuilder bounds = new StringBuilder();
    boolean hasBounds = random.nextInt(3) == 0;
    for (int length : lengths) {
      int lower = hasBounds ? Integer.parseInt(pick("-10|-9|0|1|9|10")) : 1;
      bounds.append("[%d:%d]".formatted(lower, lower + length - 1));
    }
    return bounds
        + "="
        + formatElements(
            lengths, () -> hasOnlyNulls || random.nextInt(8) == 0 ? "NULL" : quote(values.get()));
  }

  private static String formatElements(List<Integer> lengths, Supplier<String> elements) {
    return lengths.isEmpty()
        ? elements.get()
        : Stream.generate(() -> formatElements(lengths.subList(1, lengths.size()), elements))
            .limit(lengths.getFirst())
            .collect(joining(",", "{", "}"));
  }

  private String createRange(String ascendingValues) {
    String[] values = ascendingValues.split("\\|", -1);
    List<String> bounds =
        random
            .ints(2, 0, values.length)
            .sorted()
            .mapToObj(index -> random.nextInt(6) == 0 ? "" : quote(values[index]))
            .toList();
    return pick("[|(") + String.join(",", bounds) + pick("]|)");
  }

  private static String quote(String value) {
    return '"' + value.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  private List<String> listIds(String table, boolean reverse) {
    List<String> ids = new ArrayList<>();
    Map<String, Value> key = Map.of("owner", Value.of("x"));
    String cursor = null;
    do {
      Result.Rows page =
          (Result.Rows)
              cluster.commit(
                  new Operation.RowScan(
                          table, key, Map.of(), Map.of(), PAGE_ROW_COUNT, cursor, reverse)
                      .withIndex("by_owner"));
      page.rows().forEach(row -> ids.add(Long.toString(((Value.Int64) row.get("id")).value())));
      cursor = page.cursor();
    } while (cursor != null);
    return ids;
  }
}
