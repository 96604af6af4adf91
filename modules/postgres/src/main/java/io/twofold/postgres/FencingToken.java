package io.twofold.postgres;

import io.twofold.replication.external.InheritedFence;
import io.twofold.rowstore.external.RowDatabase;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A shard's fence and the state of its cluster's tables, as one statement sees them.
 *
 * @param changedTable one of the caller's tables whose rows someone else may have changed
 * @param pendingTable one of the caller's tables that is not recorded with its id, its columns and
 *     its kind
 */
record FencingToken(
    long batchNumber,
    long catalogVersion,
    @Nullable String changedTable,
    @Nullable String pendingTable) {
  /** Returns one row of {@link #COLUMN_COUNT} columns. */
  static final String QUERY =
      """
      SELECT
        coalesce((SELECT batch_number FROM twofold_internal.fences WHERE founding_id = own.id AND shard = own.shard_index), 0),
        coalesce(catalog_version, -1),
        (SELECT min(used) FROM unnest(own.table_names, own.table_ids) expected(used, used_id) WHERE (
          SELECT %s AND %s FROM twofold_internal.tables
          WHERE founding_id = own.id AND table_id = used_id) IS NOT TRUE),
        (SELECT min(used) FROM unnest(own.table_names, own.table_ids, own.column_lists) expected(used, used_id, column_list)
          WHERE column_list IS DISTINCT FROM (
            SELECT concat(array_to_string(column_names, ','), (SELECT '%s' FROM pg_partitioned_table WHERE partrelid = relation))
            FROM twofold_internal.tables
            WHERE founding_id = own.id AND table_id = used_id))
      FROM (VALUES (?::text, ?::int4, ?::text[], ?::int4[], ?::text[])) own(id, shard_index, table_names, table_ids, column_lists)
        LEFT JOIN twofold_internal.clusters ON founding_id = own.id
      """
          .formatted(
              TableGuard.HAS_RECORDED_COLUMNS,
              TableGuard.HAS_RECORDED_GUARD,
              SqlTable.PARTITIONED_SUFFIX);

  static final int COLUMN_COUNT = 4;

  /** Also opens the guards of the cluster's tables to this transaction, and makes it durable. */
  private static final String ADVANCE =
      """
      UPDATE twofold_internal.fences SET batch_number = ?
      WHERE founding_id = ? AND shard = ? AND batch_number >= ? AND batch_number < ? AND NOT batch_number <@ ?::int8multirange
      RETURNING set_config('twofold.founding_id', founding_id || '/' || pg_current_xact_id(), true),
        set_config('synchronous_commit', 'on', true)
      """;

  private static final String TERMINATE_WRITER =
      """
      SELECT pg_terminate_backend(a.pid)
      FROM twofold_internal.fences f JOIN pg_stat_activity a ON a.backend_xid = f.xmax
      WHERE f.founding_id = ? AND f.shard = ? AND f.batch_number < ? AND a.usename = current_user
      """;

  static List<Object> listParameters(RowDatabase.Caller caller, Collection<SqlTable> tables) {
    String[] tableNames = tables.stream().map(SqlTable::getQualifiedName).toArray(String[]::new);
    int[] tableIds = tables.stream().mapToInt(table -> table.getTable().id()).toArray();
    String[] columnLists = tables.stream().map(SqlTable::getColumnList).toArray(String[]::new);
    return List.of(caller.foundingId(), caller.shardIndex(), tableNames, tableIds, columnLists);
  }

  static FencingToken readFrom(ResultSet row) throws SQLException {
    return new FencingToken(row.getLong(1), row.getLong(2), row.getString(3), row.getString(4));
  }

  static FencingToken query(
      SqlSession session, RowDatabase.Caller caller, Collection<SqlTable> tables)
      throws SQLException {
    return session
        .query(QUERY, FencingToken::readFrom, listParameters(caller, tables).toArray())
        .getFirst();
  }

  /** Returns only the fence. Works with any format of the internal schema, and without one. */
  static long queryBatchNumber(SqlSession session, RowDatabase.Caller caller) throws SQLException {
    return queryBatchNumbers(session, caller.foundingId()).getOrDefault(caller.shardIndex(), 0L);
  }

  /** Is {@link #queryBatchNumber} for each shard that has a fence, by its index. */
  static Map<Integer, Long> queryBatchNumbers(SqlSession session, String foundingId)
      throws SQLException {
    Map<Integer, Long> numbers = new TreeMap<>();
    if (InternalSchema.isCreated(session)) {
      session
          .query(
              "SELECT shard, batch_number FROM twofold_internal.fences WHERE founding_id = ?",
              row -> Map.entry(row.getInt(1), row.getLong(2)),
              foundingId)
          .forEach(entry -> numbers.put(entry.getKey(), entry.getValue()));
    }
    return numbers;
  }

  /** Throws if a shard's fence is below its entry in {@code minFences}. */
  static void requireMinFences(SqlSession session, String foundingId, Map<Integer, Long> minFences)
      throws SQLException {
    Map<Integer, Long> fences = queryBatchNumbers(session, foundingId);
    for (Map.Entry<Integer, Long> minimum : minFences.entrySet()) {
      long fence = fences.getOrDefault(minimum.getKey(), 0L);
      if (fence < minimum.getValue()) {
        throw new SQLException(
            "it has lost writes: row shard %d is at batch %d, but had reached batch %d"
                .formatted(minimum.getKey(), fence, minimum.getValue()));
      }
    }
  }

  static void inheritFence(SqlSession session, RowDatabase.Caller caller, InheritedFence inherited)
      throws SQLException {
    session.update(
        "INSERT INTO twofold_internal.fences SELECT founding_id, ?, ? FROM twofold_internal.fences WHERE founding_id = ? AND shard = ? AND batch_number >= ? ON CONFLICT DO NOTHING",
        caller.shardIndex(),
        inherited.fence(),
        caller.foundingId(),
        inherited.parent().index(),
        inherited.fence());
  }

  /** Sets the fence to the batch's number, and so locks it until the open transaction ends. */
  static void advance(SqlSession session, RowDatabase.Caller caller, RowDatabase.Batch batch)
      throws SQLException {
    String foundingId = caller.foundingId();
    int shard = caller.shardIndex();
    if (batch.number() > batch.minFence() + 1 && session.canTerminateSessions()) {
      // An earlier batch was not confirmed. Its transaction may be open on a node that hangs.
      session.queryStrings(TERMINATE_WRITER, foundingId, shard, batch.number());
    }
    if (batch.minFence() == 0) {
      session.update(
          "INSERT INTO twofold_internal.fences VALUES (?, ?, 0) ON CONFLICT DO NOTHING",
          foundingId,
          shard);
    }
    String gaps =
        batch.gaps().stream()
            .map(gap -> "[%d,%d]".formatted(gap.first(), gap.last()))
            .collect(Collectors.joining(",", "{", "}"));
    if (session
        .queryStrings(
            ADVANCE, batch.number(), foundingId, shard, batch.minFence(), batch.number(), gaps)
        .isEmpty()) {
      throw new SQLException(
          "the fence is outside the batches %d to %d"
              .formatted(batch.minFence(), batch.number() - 1));
    }
  }
}
