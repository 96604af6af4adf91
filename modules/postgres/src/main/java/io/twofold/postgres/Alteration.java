package io.twofold.postgres;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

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
  private static final String DEFAULT_PARTITION_SUBJECT = "default partition";
  private static final Pattern DEFAULT_PARTITION_SQL =
      Pattern.compile("CREATE TABLE (\".+\") PARTITION OF (\".+\") DEFAULT", Pattern.DOTALL);

  Alteration(String table, String subject, String sql, String undoSql) {
    this(table, table, "", subject, sql, undoSql, "", "");
  }

  /**
   * The partition stays after the detachment if it has rows. A foreign key to its table depends on
   * it until it is detached.
   */
  static Alteration ofDefaultPartition(String table, String qualifiedName, String partition) {
    return new Alteration(
        table,
        DEFAULT_PARTITION_SUBJECT,
        "CREATE TABLE %s PARTITION OF %s DEFAULT".formatted(partition, qualifiedName),
        "DO "
            + SqlSession.quoteText(
                "BEGIN IF NOT EXISTS (SELECT FROM %1$s) THEN ALTER TABLE %2$s DETACH PARTITION %1$s; DROP TABLE %1$s; END IF; END"
                    .formatted(partition, qualifiedName)));
  }

  /** The undo that release 0.6.0 recorded for a default partition does not detach it. */
  Alteration withCurrentUndo() {
    Matcher creation = DEFAULT_PARTITION_SQL.matcher(sql);
    return subject.equals(DEFAULT_PARTITION_SUBJECT) && creation.matches()
        ? ofDefaultPartition(table, creation.group(2), creation.group(1))
        : this;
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
