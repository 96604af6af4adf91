package io.twofold.simulator.contention;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Integer counters by key in one of the two stores, so that a test can run on either. */
public enum Counters {
  ROWS {
    @Override
    public Operation read(long key, boolean forUpdate) {
      return new Operation.RowGet(TABLE, toRowKey(key), forUpdate);
    }

    @Override
    public Operation write(long key, long count) {
      return new Operation.RowPut(TABLE, toRowKey(key), Map.of(COLUMN, Value.of(count)));
    }

    @Override
    String describeKey(long key) {
      return "id=" + key;
    }
  },
  DOCUMENTS {
    @Override
    public Operation read(long key, boolean forUpdate) {
      return new Operation.DocumentGet(COLLECTION, describeKey(key), "", forUpdate);
    }

    @Override
    public Operation write(long key, long count) {
      return new Operation.DocumentPut(COLLECTION, describeKey(key), Long.toString(count));
    }

    @Override
    String describeKey(long key) {
      return "counter-" + key;
    }
  };

  static final String TABLE = "counter_rows";
  static final String COLLECTION = "counter_documents";
  private static final String COLUMN = "count";

  public abstract Operation read(long key, boolean forUpdate);

  public abstract Operation write(long key, long count);

  /** Returns text that an error message about the key contains. */
  abstract String describeKey(long key);

  public Operation read(long key) {
    return read(key, false);
  }

  /** Returns an add to a row, whose counter cannot go below 0. */
  public static Operation addToRow(long key, long delta) {
    return new Operation.RowAdd(TABLE, toRowKey(key), Map.of(COLUMN, Value.of(delta)));
  }

  public static Operation scanRows() {
    return new Operation.RowScan(TABLE, Map.of(), Map.of(), Map.of(), 0, null);
  }

  public static void createStores(SimulatedCluster cluster) {
    List<Column> columns =
        List.of(
            Column.of("id", ColumnType.INT64),
            Column.of(COLUMN, ColumnType.INT64).withMin(Value.of(0)));
    cluster.changeSchema(
        new SchemaChange.CreateTable(new TableSchema(TABLE, List.of("id"), List.of(), columns)));
    cluster.changeSchema(new SchemaChange.CreateCollection(COLLECTION));
  }

  /** Returns the counters that a reply read: null for an absent one, the row count for a scan. */
  static List<@Nullable Long> parseCounts(Reply reply) {
    if (reply.error() != null) {
      throw new AssertionError("expected results, got " + reply);
    }
    List<@Nullable Long> counts = new ArrayList<>();
    reply.results().forEach(result -> counts.add(parseCount(result)));
    return counts;
  }

  static Map<String, Value> toRowKey(long key) {
    return Map.of("id", Value.of(key));
  }

  private static @Nullable Long parseCount(Result result) {
    return switch (result) {
      case Result.Row row -> Long.valueOf(requireNonNull(row.columns().get(COLUMN)).asLong());
      case Result.Document document -> Long.valueOf(document.json());
      case Result.Rows page -> Long.valueOf(page.rows().size());
      case Result.Documents page -> Long.valueOf(page.documents().size());
      case Result.None _, Result.Feed _ -> null;
    };
  }
}
