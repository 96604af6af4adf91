package io.twofold.postgres;

import static io.twofold.postgres.SqlSession.quoteText;

import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An enforced foreign key. One of a partition counts for its whole table.
 *
 * @param table the child's name, which is qualified only outside the cluster's schema
 * @param relation the qualified name of the table or partition that has the constraint
 * @param columns in the order of the parent's primary key
 * @param defect why Twofold cannot enforce it, or null
 */
record ForeignKey(
    String name,
    String quotedName,
    String relation,
    String table,
    String parentTable,
    List<String> columns,
    String definition,
    @Nullable String comment,
    boolean canBeSuspended,
    @Nullable String defect) {
  private static final String QUERY =
      """
      WITH own(schema_name) AS (VALUES (?::name))
      SELECT conname, quote_ident(conname), conrelid::regclass::text, child.name, parent.name,
        ARRAY(SELECT attname::text FROM unnest(c.conkey, c.confkey) pair(own_number, parent_number)
          JOIN pg_attribute ON attrelid = c.conrelid AND attnum = own_number
          ORDER BY array_position(primary_key.numbers, parent_number)),
        pg_get_constraintdef(c.oid), obj_description(c.oid, 'pg_constraint'),
        convalidated AND current_setting('server_version_num')::int >= 180000,
        CASE
          WHEN confdeltype NOT IN ('a', 'r') THEN 'has an ON DELETE action'
          WHEN confmatchtype <> 's' AND cardinality(conkey) > 1 THEN 'is MATCH FULL'
          WHEN parent.id <> confrelid THEN 'references one partition'
          WHEN (confkey @> primary_key.numbers AND confkey <@ primary_key.numbers) IS NOT TRUE THEN 'does not reference a primary key'
          END
      FROM own, pg_constraint c,
        LATERAL (SELECT (SELECT conkey FROM pg_constraint WHERE conrelid = c.confrelid AND contype = 'p')) primary_key(numbers),
        LATERAL (%s) child, LATERAL (%s) parent
      WHERE contype = 'f' AND conparentid = 0 AND %s ORDER BY child.name, 3, conname
      """
          .formatted(
              formatRootQuery("conrelid"),
              formatRootQuery("confrelid"),
              TableInspector.IS_ENFORCED);

  /** Returns the foreign keys of the whole database. */
  static List<ForeignKey> queryAll(SqlSession session, String schemaName) throws SQLException {
    return session.query(
        QUERY,
        row ->
            new ForeignKey(
                row.getString(1),
                row.getString(2),
                row.getString(3),
                row.getString(4),
                row.getString(5),
                List.of((String[]) row.getArray(6).getArray()),
                row.getString(7),
                row.getString(8),
                row.getBoolean(9),
                row.getString(10)),
        schemaName);
  }

  String subject() {
    return "constraint %s of %s".formatted(quotedName, relation);
  }

  String formatDrop() {
    return "ALTER TABLE %s DROP CONSTRAINT %s".formatted(relation, quotedName);
  }

  /** Before version 18 a constraint cannot be {@code NOT ENFORCED}, so it is dropped. */
  Alteration toAlteration(String indexName) {
    String alter = "ALTER TABLE %s ALTER CONSTRAINT %s ".formatted(relation, quotedName);
    return canBeSuspended
        ? new Alteration(
            table,
            parentTable,
            relation,
            subject(),
            alter + "NOT ENFORCED",
            alter + "ENFORCED",
            formatDrop() + "; " + formatCreation(" NOT VALID"),
            indexName)
        : new Alteration(
            table,
            parentTable,
            relation,
            subject(),
            formatDrop(),
            formatCreation(""),
            formatCreation(" NOT VALID"),
            indexName);
  }

  private String formatCreation(String suffix) {
    return "ALTER TABLE %s ADD CONSTRAINT %s %s%s"
            .formatted(relation, quotedName, definition, suffix)
        + (comment == null
            ? ""
            : "; COMMENT ON CONSTRAINT %s ON %s IS %s"
                .formatted(quotedName, relation, quoteText(comment)));
  }

  private static String formatRootQuery(String relationColumn) {
    return """
        SELECT r.oid AS id, CASE WHEN nspname = schema_name THEN relname::text ELSE r.oid::regclass::text END AS name
        FROM pg_class r JOIN pg_namespace n ON n.oid = relnamespace WHERE r.oid = coalesce(pg_partition_root(%1$s), %1$s)
        """
        .formatted(relationColumn);
  }
}
