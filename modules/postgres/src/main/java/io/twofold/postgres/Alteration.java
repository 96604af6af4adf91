package io.twofold.postgres;

/**
 * DDL that hands one of a user's constraints or triggers over to Twofold.
 *
 * @param otherTable the parent of a foreign key, or else {@code table}
 * @param relation for a new foreign key, the qualified name of its table or partition; else empty
 * @param subject names the object, as {@link TableInspector}'s violations do
 * @param fallbackSql runs in place of {@code undoSql} if rows violate that, or is empty
 * @param indexName the index in Twofold that enforces the constraint, or empty
 */
record Alteration(
    String table,
    String otherTable,
    String relation,
    String subject,
    String sql,
    String undoSql,
    String fallbackSql,
    String indexName) {
  Alteration(String table, String subject, String sql, String undoSql) {
    this(table, table, "", subject, sql, undoSql, "", "");
  }

  Alteration withStatementsOf(Alteration other) {
    return new Alteration(
        table,
        otherTable,
        relation,
        subject,
        other.sql,
        other.undoSql,
        other.fallbackSql,
        indexName);
  }
}
