package io.twofold.postgres;

import static io.twofold.postgres.SqlSession.quoteName;

import io.twofold.model.Column;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;

/**
 * Reads the checks, generated columns and indexes that can reject one row. Each becomes a bound, a
 * limit or a dry run, or else a violation (R172).
 */
record RowRuleInspector(SqlSession session, String qualifiedName, StoredDefinition stored) {
  /** The most bytes of the only value in a B-tree's entry, if it does not compress. */
  private static final int MAX_BTREE_VALUE_BYTES = 2_692;

  /** Bounds an entry of several values, each with {@link #VALUE_OVERHEAD_BYTES}. */
  private static final int MAX_BTREE_ENTRY_BYTES = 2_600;

  private static final int VALUE_OVERHEAD_BYTES = 24;

  private static final String CHECKS =
      """
      SELECT conname, pg_get_expr(conbin, conrelid), conbin::text FROM pg_constraint c
      WHERE conrelid = ?::regclass AND contype = 'c' AND %s ORDER BY conname
      """
          .formatted(TableInspector.IS_ENFORCED);

  private static final String GENERATED_COLUMNS =
      """
      SELECT attname, pg_get_expr(adbin, adrelid), adbin::text
      FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
      WHERE attrelid = ?::regclass AND attgenerated <> '' ORDER BY attnum
      """;

  /** Whether the method accepts or rejects an entry whatever the index's other entries are. */
  private static final String INDEXES =
      TableInspector.WITH_FAMILY
          + """
          SELECT i.relname, indexrelid::regclass::text, amname, concat(indexprs::text, indpred::text),
            ARRAY(SELECT attname::text FROM unnest(indkey) k JOIN pg_attribute ON attrelid = indrelid AND attnum = k),
            amname IN ('btree', 'hash', 'gin') OR amname = 'gist' AND NOT EXISTS (
              SELECT FROM pg_opclass WHERE oid = ANY (indclass) AND (opcname <> 'tsvector_ops' OR oid >= 16384)),
            f.relispartition, concat(indexprs::text)
          FROM family f JOIN pg_index ON indrelid = f.oid JOIN pg_class i ON i.oid = indexrelid JOIN pg_am am ON am.oid = i.relam
          WHERE NOT i.relispartition ORDER BY i.relname
          """;

  /** The size of an index entry depends on these, and a dry run has those of the parent. */
  private static final String PARTITION_STORAGE =
      TableInspector.WITH_FAMILY
          + """
          SELECT format('partition %I has another COMPRESSION or STORAGE than its parent for the indexed column %I; ALTER TABLE %s ALTER %2$I SET COMPRESSION or SET STORAGE aligns it', f.relname, own.attname, f.oid::regclass)
          FROM t JOIN pg_attribute parent ON parent.attrelid = t.oid, family f JOIN pg_attribute own ON own.attrelid = f.oid
          WHERE own.attname = parent.attname AND own.attname = ANY (?::name[])
            AND (own.attcompression, own.attstorage) <> (parent.attcompression, parent.attstorage)
          """;

  private record Expression(String name, String text, ExpressionTree tree) {}

  /** {@code tree} has the predicate, which {@code entryTree} lacks. */
  private record Index(
      String name,
      String qualifiedName,
      String method,
      ExpressionTree tree,
      ExpressionTree entryTree,
      List<String> columnNames,
      boolean dependsOnOneRow,
      boolean isOfPartition) {}

  void readRules() throws SQLException {
    for (Expression check : queryExpressions(CHECKS)) {
      if (check.tree().hasTextCast()) {
        stored.settingDependentFailures.add("NOT (%s)".formatted(check.text()));
      }
      if (!CheckConstraints.applyAsBounds(check.text(), stored.columns)) {
        addExpression(
            check.tree(),
            "constraint %s is CHECK %s".formatted(check.name(), check.text()),
            "ALTER TABLE %s DROP CONSTRAINT %s".formatted(qualifiedName, quoteName(check.name())));
      }
    }
    for (Expression generated : queryExpressions(GENERATED_COLUMNS)) {
      addExpression(
          generated.tree(),
          "column %s is generated as %s".formatted(generated.name(), generated.text()),
          "ALTER TABLE %s ALTER %s DROP EXPRESSION"
              .formatted(qualifiedName, quoteName(generated.name())));
    }
    for (Index index :
        session.query(
            INDEXES,
            row ->
                new Index(
                    row.getString(1),
                    row.getString(2),
                    row.getString(3),
                    new ExpressionTree(row.getString(4)),
                    new ExpressionTree(row.getString(8)),
                    List.of((String[]) row.getArray(5).getArray()),
                    row.getBoolean(6),
                    row.getBoolean(7)),
            qualifiedName)) {
      addIndex(index);
    }
    if (!stored.longIndexedNames.isEmpty()) {
      stored.violations.addAll(
          session.queryStrings(
              PARTITION_STORAGE,
              qualifiedName,
              session.createArray("text", stored.longIndexedNames.toArray(String[]::new))));
    }
  }

  private List<Expression> queryExpressions(String sql) throws SQLException {
    return session.query(
        sql,
        row ->
            new Expression(
                row.getString(1), row.getString(2), new ExpressionTree(row.getString(3))),
        qualifiedName);
  }

  private void addExpression(ExpressionTree tree, String subject, String fix) throws SQLException {
    String defect = tree.findDefect(session);
    if (defect == null) {
      stored.requireDryRun(stored.listColumnNames(tree.listColumnNumbers()), subject);
    } else {
      stored.violations.add("%s, and that %s; %s removes it".formatted(subject, defect, fix));
    }
  }

  private void addIndex(Index index) throws SQLException {
    List<Column> columns =
        index.columnNames().stream().map(stored.columns::get).filter(Objects::nonNull).toList();
    boolean hasExpression = !index.tree().text().isEmpty();
    String subject =
        "index %s %s"
            .formatted(
                index.name(),
                hasExpression
                    ? "has an expression or a WHERE clause, which could fail"
                    : "would reject some long values");
    String fix = "DROP INDEX " + index.qualifiedName();
    if (!hasExpression && acceptsEveryValue(index, columns)) {
      return;
    }
    if (!hasExpression
        && index.method().equals("btree")
        && columns.size() == 1
        && columns.getFirst().traits().type().isEmpty()) {
      stored.changeTraits(
          columns.getFirst().name(), subject, traits -> traits.withMaxBytes(MAX_BTREE_VALUE_BYTES));
      if (index.isOfPartition()) {
        stored.partitionIndexedNames.add(columns.getFirst().name());
        stored.traitReasons.put(columns.getFirst().name(), subject);
      }
    } else if (index.isOfPartition()) {
      stored.violations.add(
          "%s, and belongs to one partition; %s removes it".formatted(subject, fix));
    } else if (!index.dependsOnOneRow()) {
      stored.violations.add(
          "index %s uses %s, which may reject a value because of other rows; %s removes it"
              .formatted(index.name(), index.method(), fix));
    } else {
      if (!columns.isEmpty()) {
        stored.requireDryRun(index.columnNames(), subject);
      }
      if (hasExpression) {
        addExpression(index.tree(), subject, fix);
      }
      if (index.method().equals("btree")) {
        stored.longIndexedNames.addAll(index.columnNames());
        stored.longIndexedNames.addAll(
            stored.listColumnNames(index.entryTree().listColumnNumbers()));
      }
    }
  }

  private boolean acceptsEveryValue(Index index, List<Column> columns) {
    if (index.method().equals("hash")
        || columns.stream()
            .noneMatch(
                column ->
                    SqlType.hasVariableLength(column)
                        && !stored.keyNames.contains(column.name()))) {
      return true;
    }
    return index.method().equals("btree")
        && columns.stream().mapToLong(RowRuleInspector::getMaxEntryBytes).sum()
            <= MAX_BTREE_ENTRY_BYTES;
  }

  private static long getMaxEntryBytes(Column column) {
    if (!SqlType.hasVariableLength(column)) {
      return VALUE_OVERHEAD_BYTES;
    }
    return VALUE_OVERHEAD_BYTES
        + (column.maxLength() > 0 ? 4L * column.maxLength() : MAX_BTREE_ENTRY_BYTES);
  }
}
