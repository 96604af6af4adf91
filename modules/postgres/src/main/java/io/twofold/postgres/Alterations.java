package io.twofold.postgres;

import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The table {@code twofold_internal.alterations}. Each {@link Alteration} and its undo commit
 * together with their change to it (R174). The first alteration creates the table, so no cluster of
 * an earlier version has a record there.
 */
record Alterations(SqlSession session, String foundingId) {
  private static final Logger logger = LoggerFactory.getLogger(Alterations.class);

  private static final String CREATE_TABLE =
      """
      CREATE TABLE twofold_internal.alterations (
        founding_id text, table_name text, subject text, other_table text NOT NULL, sql text NOT NULL,
        undo_sql text NOT NULL, fallback_sql text NOT NULL, index_name text NOT NULL,
        ordinal int8 GENERATED ALWAYS AS IDENTITY, PRIMARY KEY (founding_id, table_name, subject))
      """;

  private static final Pattern UNVALIDATED_ADDITION =
      Pattern.compile(
          "ALTER TABLE ((?:[^\" ]++|\"[^\"]*+\")++)( ADD CONSTRAINT .*? NOT VALID)",
          Pattern.DOTALL);

  private static final String PARTITIONS_BEFORE_18 =
      "SELECT relid::text FROM pg_partition_tree(?::regclass) WHERE isleaf AND level > 0 AND current_setting('server_version_num')::int < 180000";

  private static final String FOREIGN_KEY_VIOLATION = "23503";

  private static final String MISSING_TABLE_STATE = "42P01";

  private static final String MISSING_OBJECT_STATE = "42704";

  /** Whether the tables of a foreign key exist under any name. Release 0.6.0 recorded none. */
  private static final String HAS_ALL_RELATIONS =
      """
      SELECT FROM twofold_internal.alterations WHERE founding_id = ? AND table_name = ? AND subject = ?
        AND (SELECT bool_and(EXISTS (SELECT FROM pg_class WHERE oid = id)) FROM unnest(relations) id)
      """;

  /** The subjects of a table that are switched off as an alteration does it, but have no record. */
  private static final String UNRECORDED_SUBJECTS =
      TableInspector.WITH_FAMILY
          + """
          SELECT format('trigger %%I', tgname) FROM t JOIN pg_trigger ON tgrelid = t.oid
          WHERE tgenabled = 'D' AND NOT tgisinternal AND NOT starts_with(tgname, 'twofold_guard')
          UNION SELECT format('constraint %%I of %%s', conname, conrelid::regclass)
          FROM family f JOIN pg_constraint c ON conrelid = f.oid WHERE contype = 'f' AND conparentid = 0 AND NOT (%s)
          EXCEPT SELECT subject FROM twofold_internal.alterations WHERE founding_id = ? AND table_name = ?
          """
              .formatted(TableInspector.IS_ENFORCED);

  void applyAlteration(ClusterTables tables, Alteration alteration) throws SQLException {
    if (!hasTable()) {
      session.execute(CREATE_TABLE);
    }
    session.execute(alteration.sql());
    session.update(
        "INSERT INTO twofold_internal.alterations VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
        foundingId,
        alteration.table(),
        alteration.subject(),
        alteration.otherTable(),
        alteration.sql(),
        alteration.undoSql(),
        alteration.fallbackSql(),
        alteration.indexName());
    if (!alteration.relation().isEmpty()) {
      if (!hasRelationsColumn()) {
        session.execute("ALTER TABLE twofold_internal.alterations ADD relations regclass[]");
      }
      session.update(
          "UPDATE twofold_internal.alterations SET relations = ARRAY[?::regclass, ?::regclass] WHERE founding_id = ? AND table_name = ? AND subject = ?",
          alteration.relation(),
          tables.qualifyName(alteration.otherTable()),
          foundingId,
          alteration.table(),
          alteration.subject());
    }
  }

  /** Returns the alterations that concern a table, the latest first. */
  List<Alteration> listAlterations(String tableName) throws SQLException {
    return hasTable()
        ? session.query(
            """
            SELECT table_name, other_table, subject, sql, undo_sql, fallback_sql, index_name FROM twofold_internal.alterations
            WHERE founding_id = ? AND ? IN (table_name, other_table) ORDER BY ordinal DESC
            """,
            row ->
                new Alteration(
                        row.getString(1),
                        row.getString(2),
                        "",
                        row.getString(3),
                        row.getString(4),
                        row.getString(5),
                        row.getString(6),
                        row.getString(7))
                    .withCurrentUndo(),
            foundingId,
            tableName)
        : List.of();
  }

  /** Reverts the alterations of a table, except those that also concern a table of the cluster. */
  void revertReleased(ClusterTables tables, String tableName) throws SQLException {
    for (Alteration alteration : listAlterations(tableName)) {
      if (!tables.isManaged(alteration.table()) && !tables.isManaged(alteration.otherTable())) {
        revertAlteration(tables, alteration);
      }
    }
  }

  /** Validating a constraint reads its whole table. */
  void revertAlteration(ClusterTables tables, Alteration alteration) throws SQLException {
    session.replaceTimeoutWithProbes();
    try {
      session.runInSavepoint(() -> session.execute(alteration.undoSql()));
    } catch (SQLException e) {
      String state = String.valueOf(e.getSQLState());
      if (state.equals(FOREIGN_KEY_VIOLATION) && !alteration.fallbackSql().isEmpty()) {
        logger.warn(
            "Restoring {} as NOT VALID, because another program has violated it: {}",
            alteration.subject(),
            e.getMessage());
        restoreAsNotValid(alteration.fallbackSql());
      } else if (isDropped(tables, alteration, state)) {
        logger.warn(
            "Not restoring {}, because it or its table is missing. Its undo was: {}",
            alteration.subject(),
            alteration.undoSql());
      } else {
        boolean isMissing = state.equals(MISSING_TABLE_STATE) || state.equals(MISSING_OBJECT_STATE);
        throw new SQLException(
            "cannot restore %s%s: %s"
                .formatted(
                    alteration.subject(),
                    isMissing ? " while it or its table has another name" : "",
                    e.getMessage()),
            state,
            e);
      }
    }
    deleteRecord(alteration);
  }

  /** Before version 18, only each partition of a partitioned table can have such a foreign key. */
  private void restoreAsNotValid(String fallbackSql) throws SQLException {
    Matcher addition = UNVALIDATED_ADDITION.matcher(fallbackSql);
    List<String> partitions =
        addition.lookingAt()
            ? session.queryStrings(PARTITIONS_BEFORE_18, addition.group(1))
            : List.of();
    if (partitions.isEmpty()) {
      session.execute(fallbackSql);
    }
    for (String partition : partitions) {
      session.execute("ALTER TABLE " + partition + addition.group(2));
    }
  }

  /**
   * Returns a subject of a table to which the missing {@code subject} may have been renamed, or
   * null. A name, unlike an OID, also identifies an object after a dump and in records of 0.6.0.
   */
  @Nullable String findRenamedSubject(String qualifiedName, String tableName, String subject)
      throws SQLException {
    String kind = subject.substring(0, subject.indexOf(' ') + 1);
    return session.queryStrings(UNRECORDED_SUBJECTS, qualifiedName, foundingId, tableName).stream()
        .filter(unrecorded -> unrecorded.startsWith(kind))
        .sorted()
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns whether an undo has failed with {@code state} because the owner has dropped its object.
   */
  private boolean isDropped(ClusterTables tables, Alteration alteration, String state)
      throws SQLException {
    return switch (state) {
      case MISSING_TABLE_STATE ->
          !hasRelationsColumn()
              || !session.hasResult(
                  HAS_ALL_RELATIONS, foundingId, alteration.table(), alteration.subject());
      case MISSING_OBJECT_STATE ->
          findRenamedSubject(
                  tables.qualifyName(alteration.table()), alteration.table(), alteration.subject())
              == null;
      default -> false;
    };
  }

  private boolean hasRelationsColumn() throws SQLException {
    return InternalSchema.hasColumn(session, "alterations", "relations");
  }

  void deleteRecord(Alteration alteration) throws SQLException {
    session.update(
        "DELETE FROM twofold_internal.alterations WHERE founding_id = ? AND table_name = ? AND subject = ?",
        foundingId,
        alteration.table(),
        alteration.subject());
  }

  boolean hasTable() throws SQLException {
    return session.hasResult(
        "SELECT WHERE to_regclass(?) NOTNULL", session.selectInternalSchema() + ".alterations");
  }
}
