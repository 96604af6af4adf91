package io.twofold.postgres;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Value;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** R117: sort keys and enum labels take no valid schema or lookup past a size limit. */
class SortKeyLimitTest extends AttachedCluster {
  @Test
  void labelsOfUnindexedColumnsDoNotFillTheCatalog() {
    String labels = IntStream.range(0, 60).mapToObj("'%060d'"::formatted).collect(joining(", "));
    String columns = IntStream.range(0, 90).mapToObj("c%d state"::formatted).collect(joining(", "));
    attachTables(
        "CREATE TYPE state AS ENUM ('open', 'closed', %s);".formatted(labels)
            + IntStream.range(0, 13)
                .mapToObj(
                    index ->
                        "CREATE TABLE t%d (id int PRIMARY KEY, owner text, %s);"
                            .formatted(index, columns))
                .collect(joining())
            + "INSERT INTO t0 (id, owner, c0) VALUES (1, 'x', 'closed'), (2, 'x', 'open')");
    cluster.world.runFor(2_000);

    cluster.changeSchema(new SchemaChange.AddIndex("t0", "by_value", List.of("owner", "c0")));

    assertThat(listIds(createLookup("t0", "owner", "x"))).containsExactly(Value.of(2), Value.of(1));
  }

  @Test
  void lookupAcceptsTheStoredTextOfANumberWithManyTrailingZeros() {
    attachTables("CREATE TABLE t (id int PRIMARY KEY, rate numeric)");
    String rate = "1." + "0".repeat(5_000);
    cluster.changeSchema(new SchemaChange.AddIndex("t", "by_value", List.of("rate")));
    cluster.commit(new Operation.RowPut("t", createKey(1), Map.of("rate", Value.of(rate))));

    assertThat(listIds(createLookup("t", "rate", rate))).containsExactly(Value.of(1));
    assertFails(createLookup("t", "rate", "1".repeat(1_025)), ErrorCode.TOO_LARGE, "key exceeds");
  }

  private static Operation createLookup(String table, String column, String text) {
    return new Operation.RowScan(
            table, Map.of(column, Value.of(text)), Map.of(), Map.of(), 0, null, false)
        .withIndex("by_value");
  }

  private List<Value> listIds(Operation lookup) {
    return ((Result.Rows) cluster.commit(lookup))
        .rows().stream().map(row -> row.get("id")).toList();
  }
}
