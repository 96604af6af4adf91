package io.twofold.postgres;

import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A unique index or constraint that lacks a column of the primary key. It becomes a plain index,
 * because the flushes of two shards would both fail on a swap of values.
 *
 * @param constraintDefinition null for an index without a constraint. It has the options of a
 *     partitioned index, which {@code ALTER INDEX} cannot set.
 * @param propertiesSql the statements that restore what the definitions omit, each after a
 *     semicolon
 * @param defect why Twofold cannot enforce it, or null
 * @param storageSql like {@code propertiesSql}, and also for the plain index
 */
record UniqueIndex(
    String name,
    String quotedName,
    String qualifiedName,
    String relation,
    List<String> columns,
    String definition,
    @Nullable String constraintDefinition,
    String propertiesSql,
    @Nullable String defect,
    String storageSql) {
  /**
   * Selects the statements that give {@code i} and its partitions their options, tablespaces and
   * chosen names, and the partitions their clustering and comments. Each is skipped if its
   * partition, tablespace or constraint is gone, or its name is taken. In a {@code template},
   * argument 1 is the index's qualified name, 2 its name, 3 its table, and 4 the {@code operand}.
   */
  private static final String STORAGE_SQL =
      """
      SELECT concat(string_agg('; DO ' || quote_literal(format(
        'BEGIN EXECUTE (SELECT format(%L, indexrelid::regclass, relname, indrelid::regclass, %L::text)'
          || ' FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = to_regclass(%L)'
          || ' AND to_regclass(%L) IN (indexrelid, pg_partition_root(indexrelid)));'
          || ' EXCEPTION WHEN syntax_error_or_access_rule_violation OR null_value_not_allowed THEN NULL; END',
        template, operand, x.indrelid::regclass, i.oid::regclass)), '' ORDER BY part.oid, template))
      FROM pg_class part JOIN pg_index x ON x.indexrelid = part.oid, LATERAL (VALUES
        ('ALTER INDEX %1$s RESET (%4$s)',
          (SELECT string_agg(option_name, ', ') FROM pg_options_to_table(i.reloptions)), part.relispartition AND part.relkind = 'i'),
        ('ALTER INDEX %1$s SET (%4$s)', array_to_string(part.reloptions, ', '), part.relkind = 'i'),
        ('ALTER INDEX %1$s SET TABLESPACE %4$I', (SELECT spcname::text FROM pg_tablespace WHERE oid = part.reltablespace), true),
        ('ALTER INDEX %1$s RENAME TO %4$I', part.relname::text, part.relispartition AND part.relname !~ '_(idx|key)\\d*$'),
        ('ALTER TABLE %3$s CLUSTER ON %2$I', '', part.relispartition AND x.indisclustered),
        ('COMMENT ON INDEX %1$s IS %4$L', obj_description(part.oid, 'pg_class'), part.relispartition),
        ('COMMENT ON CONSTRAINT %2$I ON %3$s IS %4$L',
          (SELECT obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conindid = part.oid AND contype = 'u'), part.relispartition)
        ) actions(template, operand, is_needed)
      WHERE part.oid IN (SELECT i.oid UNION SELECT inhrelid FROM pg_inherits WHERE inhparent = i.oid) AND is_needed AND operand NOTNULL
      """;

  private static final String QUERY =
      TableInspector.WITH_FAMILY
          + """
          SELECT i.relname, quote_ident(i.relname), indexrelid::regclass::text, indrelid::regclass::text,
            ARRAY(SELECT attname::text FROM unnest((indkey::int2[])[0:indnkeyatts - 1]) WITH ORDINALITY k(number, ordinal)
              JOIN pg_attribute ON attrelid = indrelid AND attnum = number ORDER BY ordinal),
            pg_get_indexdef(indexrelid),
            regexp_replace(pg_get_constraintdef(c.oid), '(?=(?: DEFERRABLE)?(?: INITIALLY DEFERRED)?$)',
              CASE i.relkind WHEN 'I' THEN coalesce(' WITH (' || array_to_string(i.reloptions, ', ') || ')', '') ELSE '' END),
            concat(
              CASE WHEN indisclustered THEN '; ALTER TABLE ' || indrelid::regclass || ' CLUSTER ON ' || quote_ident(i.relname) END,
              '; COMMENT ON INDEX ' || indexrelid::regclass || ' IS ' || quote_literal(obj_description(indexrelid, 'pg_class')),
              '; COMMENT ON CONSTRAINT ' || quote_ident(conname) || ' ON ' || indrelid::regclass
                || ' IS ' || quote_literal(obj_description(c.oid, 'pg_constraint'))),
            CASE
              WHEN indexprs NOTNULL OR indpred NOTNULL THEN 'has an expression or a WHERE clause'
              WHEN indnullsnotdistinct THEN 'is NULLS NOT DISTINCT'
              WHEN indisreplident THEN 'is the replica identity'
              WHEN f.relispartition THEN 'belongs to one partition'
              WHEN NOT indisvalid THEN 'is invalid'
              WHEN i.relam <> (SELECT oid FROM pg_am WHERE amname = 'btree') THEN 'is no B-tree'
              WHEN EXISTS (SELECT FROM pg_opclass WHERE oid = ANY (indclass) AND oid >= 16384) THEN 'has its own operator class'
              WHEN EXISTS (%s) THEN 'compares a column as another type'
              WHEN EXISTS (SELECT FROM pg_collation WHERE oid = ANY (indcollation) AND NOT collisdeterministic)
                THEN 'has a nondeterministic collation'
              END,
            (%s)
          FROM family f JOIN pg_index ON indrelid = f.oid JOIN pg_class i ON i.oid = indexrelid
            LEFT JOIN pg_constraint c ON c.conindid = indexrelid AND c.contype = 'u'
          WHERE NOT i.relispartition AND %s ORDER BY i.relname
          """
              .formatted(
                  TableInspector.COERCED_COLUMNS, STORAGE_SQL, TableInspector.IS_UNIQUE_BEYOND_KEY);

  static List<UniqueIndex> queryAll(SqlSession session, String qualifiedTableName)
      throws SQLException {
    return session.query(
        QUERY,
        row ->
            new UniqueIndex(
                row.getString(1),
                row.getString(2),
                row.getString(3),
                row.getString(4),
                List.of((String[]) row.getArray(5).getArray()),
                row.getString(6),
                row.getString(7),
                row.getString(8),
                row.getString(9),
                row.getString(10)),
        qualifiedTableName);
  }

  String subject() {
    return "index " + quotedName;
  }

  String formatDrop() {
    return constraintDefinition == null
        ? "DROP INDEX " + qualifiedName
        : "ALTER TABLE %s DROP CONSTRAINT %s".formatted(relation, quotedName);
  }

  Alteration toAlteration(String table, String indexName) {
    // With ONLY, the index of a partitioned table would not reach its partitions.
    String creation = definition.replace(" ON ONLY " + relation, " ON " + relation);
    String restoration =
        constraintDefinition == null
            ? creation
            : "ALTER TABLE %s ADD CONSTRAINT %s %s"
                .formatted(relation, quotedName, constraintDefinition);
    return new Alteration(
        table,
        table,
        "",
        subject(),
        formatDrop() + "; " + creation.replaceFirst("^CREATE UNIQUE ", "CREATE ") + storageSql,
        "DROP INDEX IF EXISTS %s; %s%s%s"
            .formatted(qualifiedName, restoration, storageSql, propertiesSql),
        "",
        indexName);
  }
}
