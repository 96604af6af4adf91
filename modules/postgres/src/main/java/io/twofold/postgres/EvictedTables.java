package io.twofold.postgres;

import io.twofold.model.Catalog;
import io.twofold.model.TableIndexes;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.postgres.RecordedCatalog.StoredTable;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.rowstore.external.RowDatabase;
import io.twofold.rowstore.format.RowCodec;
import io.twofold.rowstore.format.RowKeys;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays the rows of the detached tables whose definitions release 0.6.0 has evicted from the
 * catalog. A table that is still recorded has its definition in the database. Any other is its
 * owner's again, whose later writes must not be overwritten, so its rows are kept aside.
 */
record EvictedTables(SqlSession session, RowDatabase.Caller caller) {
  private static final Logger logger = LoggerFactory.getLogger(EvictedTables.class);

  private static final String CREATE_TABLE =
      """
      CREATE TABLE IF NOT EXISTS twofold_internal.unreplayed_rows (
        founding_id text NOT NULL, table_id int4 NOT NULL, batch_number int8 NOT NULL,
        key bytea NOT NULL, row_values text)
      """;

  /** Returns the definitions for the rows of {@code batch}, in whose transaction this must run. */
  List<Catalog.Table> recoverTables(RowDatabase.Batch batch) throws SQLException {
    List<Catalog.Table> tables = new ArrayList<>();
    for (Catalog.Detachment detachment : caller.catalog().detachments()) {
      if (!detachment.isFinished()
          || !detachment.minFences().isEmpty()
          || detachment.table() != null) {
        continue;
      }
      int id = detachment.storeId();
      List<Entry> rows =
          batch.rows().stream().filter(row -> RowKeys.decodeTableId(row.key()) == id).toList();
      if (rows.isEmpty()) {
        continue;
      }
      RecordedCatalog recorded = RecordedCatalog.query(session, caller.foundingId());
      StoredTable stored =
          recorded.tables().stream().filter(table -> table.id() == id).findAny().orElse(null);
      if (stored == null) {
        keepRows(id, batch.number(), rows);
      } else {
        tables.add(readTable(recorded.schemaName(), stored));
      }
    }
    return tables;
  }

  /** A write checks that the result has the recorded columns. */
  private Catalog.Table readTable(String schemaName, StoredTable stored) throws SQLException {
    TableSchema schema =
        new TableInspector(
                session,
                caller.foundingId(),
                SqlSession.qualifyName(schemaName, stored.name()),
                stored.name())
            .readSchema();
    int keyCount = schema.partitionKey().size() + schema.clusteringKey().size();
    List<Integer> droppedIndexes =
        IntStream.range(keyCount, stored.columnNames().size())
            .filter(index -> stored.columnNames().get(index).isEmpty())
            .mapToObj(index -> index - keyCount)
            .toList();
    return new Catalog.Table(
        stored.id(), schema, droppedIndexes, 0, 0, List.of(), TableIndexes.NONE);
  }

  private void keepRows(int tableId, long batchNumber, List<Entry> rows) throws SQLException {
    session.execute(CREATE_TABLE);
    for (Entry row : rows) {
      session.update(
          "INSERT INTO twofold_internal.unreplayed_rows VALUES (?, ?, ?, ?, nullif(?, ''))",
          caller.foundingId(),
          tableId,
          batchNumber,
          Arrays.copyOfRange(
              row.key(), RowKeys.encodeTablePrefix(tableId).length, row.key().length),
          row.value().length == 0 ? "" : formatValues(row.value()));
    }
    logger.error(
        "Release 0.6.0 has handed back the table with id {} without {} committed rows. They are in the table unreplayed_rows of Twofold's schema",
        tableId,
        rows.size());
  }

  private static String formatValues(byte[] row) {
    StringJoiner text = new StringJoiner(", ", "(", ")");
    for (Value value : RowCodec.decode(row, new Value[0])) {
      text.add(value instanceof Value.Null ? "NULL" : SqlType.formatLiteral(value));
    }
    return text.toString();
  }
}
