package io.twofold.rowstore;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ExpiryPolicy;
import io.twofold.model.Operation;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.replication.ExpirySource;
import io.twofold.rowstore.format.KeyCodec;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Tells which rows of a table have reached a cutoff. A date counts from the end of its UTC day. */
public final class RowCutoff {
  private final TableSchema schema;
  private final Column column;
  private final Value maxValue;
  private final Value storedMaxValue;

  public RowCutoff(TableSchema schema, ExpiryPolicy policy, long cutoffMs) {
    this.schema = schema;
    this.column = schema.getColumn(requireNonNull(policy.column()));
    Instant cutoff = Instant.ofEpochMilli(cutoffMs);
    this.maxValue =
        column.type() == ColumnType.DATE
            ? Value.of(LocalDate.ofInstant(cutoff, ZoneOffset.UTC).minusDays(1))
            : Value.of(cutoff);
    this.storedMaxValue = column.toStored(maxValue);
  }

  public boolean isExpired(Map<String, Value> row) {
    Value value = requireNonNull(row.get(column.name()));
    return !(value instanceof Value.Null)
        && KeyCodec.compareValues(column.toStored(value), storedMaxValue) <= 0;
  }

  public ExpirySource.Candidate createCandidate(Map<String, Value> row) {
    Map<String, Value> key = new LinkedHashMap<>();
    Stream.concat(schema.partitionKey().stream(), schema.clusteringKey().stream())
        .forEach(
            name ->
                key.put(
                    name,
                    schema
                        .getColumn(name)
                        .type()
                        .allowExtendedYear(requireNonNull(row.get(name)))));
    // No write changes a key column.
    Map<String, Value> max =
        key.containsKey(column.name()) ? Map.of() : Map.of(column.name(), maxValue);
    return new ExpirySource.Candidate(
        new Operation.RowCheck(schema.name(), key, true, Map.of(), Map.of(), max),
        0,
        new Operation.RowDelete(schema.name(), key));
  }
}
