package io.twofold.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The trigger that names the cluster that owns a table, and rejects everyone else's writes. */
public final class TableGuard {
  /** The setting names one transaction, so no role or pooled session can keep the guard open. */
  static final String FUNCTION =
      """
      CREATE FUNCTION twofold_internal.reject_other_transactions() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        IF current_setting('twofold.founding_id', true) IS DISTINCT FROM TG_ARGV[0] || '/' || pg_current_xact_id() THEN
          RAISE 'table % is managed by Twofold and cannot be written directly', TG_TABLE_NAME;
        END IF;
        RETURN NULL;
      END $$
      """;

  /**
   * The names, types and enum labels of the columns of {@code relation}, a column of the enclosing
   * query.
   */
  public static final String COLUMN_SIGNATURE =
      """
      (SELECT string_agg(quote_ident(attname) || ' ' || format_type(atttypid, atttypmod) || CASE WHEN atttypid < 16384 THEN '' ELSE
          array_to_string(ARRAY(SELECT concat(' ', quote_literal(enumlabel)) FROM pg_type y JOIN pg_enum ON enumtypid = ANY (ARRAY[y.oid, typelem, typbasetype])
            WHERE y.oid = atttypid ORDER BY enumsortorder), '') END, ',' ORDER BY attnum)
        FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped)
      """;

  /**
   * The transactions that last wrote the row triggers of {@code relation}, each after a colon.
   * Empty for a table of format version 1 or 2, which has none.
   */
  public static final String ROW_TRIGGER_VERSIONS =
      """
      array_to_string(ARRAY(SELECT concat(':', r.xmin) FROM pg_trigger r
        WHERE r.tgrelid = relation AND r.tgname IN ('twofold_guard_write', 'twofold_guard_delete') ORDER BY r.tgname), '')
      """;

  /**
   * For each partition of {@code relation}, the transaction that last wrote its guard and its entry
   * in the guard publication, so that a dropped, added or unguarded partition shows (R175).
   */
  private static final String PARTITION_VERSIONS =
      """
      array_to_string(ARRAY(SELECT concat(';', inhrelid,
          ':', (SELECT xmin FROM pg_trigger WHERE tgrelid = inhrelid AND tgname = 'twofold_guard'),
          ':', (SELECT min(r.oid) FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid
            WHERE prrelid = inhrelid AND starts_with(pubname, 'twofold_guard_')),
          ':', EXISTS (SELECT FROM pg_subscription_rel WHERE srrelid = inhrelid), ':', i.xmin)
        FROM pg_inherits i WHERE inhparent = relation AND (SELECT relispartition FROM pg_class WHERE oid = inhrelid)
        ORDER BY inhrelid), '')
      """;

  /**
   * The transactions that last wrote the guard of {@code relation}, its row triggers and, after a
   * slash, its function, or null unless the guard is enabled. So it differs even after the guard
   * was disabled and enabled in one transaction. It is also null while a crash, a parent table or a
   * subscription could change rows without a statement on the table. The function's transaction is
   * that of its dependency, which a replacement rewrites and a grant does not.
   */
  public static final String VERSION =
      """
      (SELECT concat(g.xmin, %s, %s, '/',
          (SELECT xmin FROM pg_depend
            WHERE classid = 'pg_proc'::regclass AND objid = tgfoid AND refclassid = 'pg_namespace'::regclass),
          (SELECT md5(proconfig::text) FROM pg_proc WHERE oid = tgfoid))
        FROM pg_trigger g
        WHERE tgrelid = relation AND tgname = 'twofold_guard' AND tgenabled = 'A'
          AND (SELECT relpersistence FROM pg_class WHERE oid = relation) = 'p'
          AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = relation)
          AND NOT EXISTS (SELECT FROM pg_subscription_rel WHERE srrelid = relation))
      """
          .formatted(ROW_TRIGGER_VERSIONS, PARTITION_VERSIONS);

  /**
   * The rest of what could change rows of {@code relation} unnoticed: the expressions of generated
   * columns, and the row triggers of partitions. Empty for a table with neither.
   */
  private static final String DETAILS =
      """
      array_to_string(ARRAY(
        SELECT concat(part_id,
          ARRAY(SELECT d.oid FROM pg_attrdef d WHERE adrelid = part_id
            AND (SELECT attgenerated <> '' FROM pg_attribute WHERE attrelid = adrelid AND attnum = adnum) ORDER BY adnum),
          (SELECT xmin FROM pg_trigger WHERE tgrelid = part_id AND tgname = 'twofold_guard_write' AND part_id <> relation))
        FROM (SELECT relation::oid WHERE EXISTS (SELECT FROM pg_attribute WHERE attrelid = relation AND attgenerated <> '')
          UNION ALL SELECT inhrelid FROM pg_inherits
          WHERE inhparent = relation AND (SELECT relispartition FROM pg_class WHERE oid = inhrelid)) parts(part_id)
        ORDER BY part_id), ' ')
      """;

  /**
   * The guard's comment records {@link #DETAILS} after this prefix, for the row {@code g} of that
   * trigger. Release 0.6.0 ignores the comment, and outdates it by installing a guard.
   */
  private static final String DETAILS_PREFIX = "concat('details at ', g.xmin, ' ')";

  /** The hash of the {@link #DETAILS} that the guard of {@code relation} records, or null. */
  private static final String RECORDED_DETAILS =
      """
      (SELECT right(description, 32) FROM pg_trigger g, LATERAL (
        SELECT description FROM pg_description WHERE objoid = g.oid AND classoid = 'pg_trigger'::regclass) comment
      WHERE tgrelid = relation AND tgname = 'twofold_guard' AND starts_with(description, %s))
      """
          .formatted(DETAILS_PREFIX);

  /** Whether the guard of {@code relation} records {@link #DETAILS}, and they have changed. */
  static final String HAS_OTHER_DETAILS =
      "EXISTS (SELECT FROM unnest(ARRAY[%s]) recorded WHERE CASE WHEN recorded NOTNULL THEN recorded <> md5(%s) END)"
          .formatted(RECORDED_DETAILS, DETAILS);

  /** Whether {@link #recordDetails} is due for {@code relation}. */
  public static final String LACKS_DETAILS =
      "(%s ISNULL AND %s <> '')".formatted(RECORDED_DETAILS, DETAILS);

  /** The OID of the entry of {@code relation} in the publication that the parameter names. */
  public static final String PUBLICATION_ENTRY =
      "(SELECT r.oid FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid WHERE pubname = ? AND prrelid = relation)";

  /** Whether a row of {@code pg_proc} has the body of {@link #FUNCTION}, apart from whitespace. */
  private static final String HAS_EXPECTED_BODY =
      "regexp_replace(prosrc, '\\s', '', 'g') = "
          + SqlSession.quoteText(
              FUNCTION
                  .substring(FUNCTION.indexOf("$$") + 2, FUNCTION.lastIndexOf("$$"))
                  .replaceAll("\\s", ""));

  /** Whether no guard trigger of {@code relation} runs other code than {@link #FUNCTION}. */
  static final String HAS_EXPECTED_FUNCTION =
      """
      NOT EXISTS (SELECT FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
        WHERE tgrelid = relation AND starts_with(tgname, 'twofold_guard') AND NOT %s)
      """
          .formatted(HAS_EXPECTED_BODY);

  /** Whether {@code relation} has the guard of format version 1, which rejects flushes. */
  static final String IS_OUTDATED =
      """
      EXISTS (SELECT FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
        WHERE tgrelid = relation AND tgname = 'twofold_guard' AND proname = 'reject_other_writers')
      """;

  /**
   * A condition on a row of {@code twofold_internal.tables} and the qualified name {@code used}. A
   * {@code regclass} is dumped by name, so this tells the restore of one table from that of the
   * whole database. Columns may follow the recorded ones, since adding one changes no other value.
   */
  public static final String HAS_RECORDED_COLUMNS =
      "(relation = to_regclass(used) AND starts_with(%s || ',', column_signature || ','))"
          .formatted(COLUMN_SIGNATURE);

  /**
   * Outside the publication, a table can be made unlogged and then be emptied by a crash. That
   * rewrites it, so a table that an earlier release left outside is intact until its first rewrite.
   */
  private static final String HAS_RECORDED_VERSION =
      """
      guard_version = %s AND CASE WHEN publication_entry ISNULL
        THEN (SELECT relfilenode = oid FROM pg_class WHERE oid = relation)
        ELSE (SELECT prrelid FROM pg_publication_rel WHERE oid = publication_entry) = relation END
        AND NOT %s
      """
          .formatted(VERSION, HAS_OTHER_DETAILS);

  public static final String HAS_RECORDED_GUARD =
      "(guard_state = 'GUARDED' AND " + HAS_RECORDED_VERSION + ")";

  /** Whether a table in {@link GuardState#ATTACHING} is unchanged since its rows were checked. */
  static final String HAS_PENDING_GUARD =
      "(guard_state = 'ATTACHING' AND %s AND %s)"
          .formatted(HAS_RECORDED_COLUMNS, HAS_RECORDED_VERSION);

  /** Selects the guard's comment after a check of the rows of the table in parameter 1. */
  private static final String SELECT_ROW_CHECK =
      """
      SELECT 'rows checked at ' || md5(concat_ws(' ', relation::oid, %s, %s,
        (SELECT indexrelid FROM pg_index WHERE indrelid = relation AND indisprimary)))
      FROM to_regclass(?) relation
      """
          .formatted(VERSION, COLUMN_SIGNATURE);

  private TableGuard() {}

  /**
   * Records in the guard's comment that the rows were checked under this guard, these columns and
   * this primary key.
   */
  static void recordRowCheck(SqlSession session, String qualifiedName) throws SQLException {
    setComment(
        session, qualifiedName, session.queryStrings(SELECT_ROW_CHECK, qualifiedName).getFirst());
  }

  /** Records a managed table's {@link #DETAILS}, if it has any, in place of the row check. */
  public static void recordDetails(SqlSession session, String qualifiedName) throws SQLException {
    for (String comment :
        session.queryStrings(
            """
            SELECT %s || md5(details) FROM to_regclass(?) relation JOIN pg_trigger g ON tgrelid = relation AND tgname = 'twofold_guard',
              unnest(ARRAY[%s]) details WHERE details <> ''
            """
                .formatted(DETAILS_PREFIX, DETAILS),
            qualifiedName)) {
      setComment(session, qualifiedName, comment);
    }
  }

  private static void setComment(SqlSession session, String qualifiedName, String comment)
      throws SQLException {
    session.execute(
        "COMMENT ON TRIGGER twofold_guard ON %s IS %s"
            .formatted(qualifiedName, SqlSession.quoteText(comment)));
  }

  /** Returns whether all that {@link #recordRowCheck} recorded is unchanged. */
  static boolean hasCheckedRows(SqlSession session, String qualifiedName) throws SQLException {
    return session.hasResult(
        "SELECT FROM pg_trigger WHERE tgrelid = to_regclass(?) AND tgname = 'twofold_guard' AND obj_description(oid, 'pg_trigger') = (%s)"
            .formatted(SELECT_ROW_CHECK),
        qualifiedName,
        qualifiedName);
  }

  /**
   * Waits for the table's open writes, and keeps later ones out once the transaction commits. The
   * trigger lists every column, so PostgreSQL refuses to drop one or to change its type.
   */
  static void install(SqlSession session, String qualifiedName, String foundingId)
      throws SQLException {
    List<String> columnNames =
        session.queryStrings(
            "SELECT quote_ident(attname) FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped",
            qualifiedName);
    String columnList = columnNames.isEmpty() ? "" : "OF " + String.join(", ", columnNames);
    restoreFunction(session);
    replaceTrigger(session, qualifiedName, foundingId, columnList);
    installRowTriggers(session, qualifiedName, foundingId);
    for (String partition : listPartitions(session, qualifiedName)) {
      replaceTrigger(session, partition, foundingId, "");
      new GuardPublication(session, foundingId).addTable(partition);
    }
    installPartitionTriggers(session, qualifiedName, foundingId);
  }

  /**
   * A partitioned table can become a partition itself, and a write through that parent or by a
   * subscription fires none of its statement triggers. A flush evaluates only the condition.
   */
  public static void installPartitionTriggers(
      SqlSession session, String qualifiedName, String foundingId) throws SQLException {
    for (String partition : listPartitions(session, qualifiedName)) {
      session.execute(
          """
          CREATE OR REPLACE TRIGGER twofold_guard_write AFTER INSERT OR UPDATE OR DELETE ON %1$s FOR EACH ROW
            WHEN (current_setting('twofold.founding_id', true) IS DISTINCT FROM %2$s || '/' || pg_current_xact_id()::text)
            EXECUTE FUNCTION twofold_internal.reject_other_transactions(%2$s);
          ALTER TABLE %1$s ENABLE ALWAYS TRIGGER twofold_guard_write
          """
              .formatted(partition, SqlSession.quoteText(foundingId)));
    }
  }

  private static List<String> listPartitions(SqlSession session, String qualifiedName)
      throws SQLException {
    return session.queryStrings(
        "SELECT oid::regclass::text FROM pg_inherits JOIN pg_class ON oid = inhrelid WHERE inhparent = to_regclass(?) AND relispartition AND relkind = 'r'",
        qualifiedName);
  }

  /**
   * Restores {@link #FUNCTION} if it was dropped or edited. It must not be replaced otherwise,
   * since that changes the {@link #VERSION} of every table.
   */
  private static void restoreFunction(SqlSession session) throws SQLException {
    if (!session.hasResult(
        "SELECT FROM pg_proc WHERE oid = to_regprocedure(?) AND " + HAS_EXPECTED_BODY,
        session.selectInternalSchema() + ".reject_other_transactions()")) {
      session.execute(FUNCTION.replace("CREATE FUNCTION", "CREATE OR REPLACE FUNCTION"));
    }
  }

  /**
   * A statement trigger fires neither for a subscription nor for a write through a parent table.
   * These reject the first, and PostgreSQL gives no parent to a table with a transition table in a
   * row trigger. As replica triggers they do not fire in a flush. Skips a table that has a parent,
   * which {@link TableInspector} reports, and a partitioned one, which rejects them. Also adds the
   * table to the {@link GuardPublication}.
   */
  public static void installRowTriggers(SqlSession session, String qualifiedName, String foundingId)
      throws SQLException {
    new GuardPublication(session, foundingId).addTable(qualifiedName);
    if (!session.hasResult(
        "SELECT FROM pg_class WHERE oid = ?::regclass AND (relkind = 'p' OR oid IN (SELECT inhrelid FROM pg_inherits))",
        qualifiedName)) {
      session.execute(
          """
      CREATE OR REPLACE TRIGGER twofold_guard_write AFTER INSERT OR UPDATE ON %1$s
        FOR EACH ROW EXECUTE FUNCTION twofold_internal.reject_other_transactions(%2$s);
      CREATE OR REPLACE TRIGGER twofold_guard_delete AFTER DELETE ON %1$s REFERENCING OLD TABLE AS deleted
        FOR EACH ROW EXECUTE FUNCTION twofold_internal.reject_other_transactions(%2$s);
      ALTER TABLE %1$s ENABLE REPLICA TRIGGER twofold_guard_write, ENABLE REPLICA TRIGGER twofold_guard_delete
      """
              .formatted(qualifiedName, SqlSession.quoteText(foundingId)));
    }
  }

  /**
   * Removes the triggers and the publication of {@code foundingId} from a table, if that exists.
   */
  static void dropTriggers(SqlSession session, String qualifiedName, String foundingId)
      throws SQLException {
    for (String partition : listPartitions(session, qualifiedName)) {
      dropTriggers(session, partition, foundingId);
    }
    new GuardPublication(session, foundingId).removeTable(qualifiedName);
    for (String name :
        session.queryStrings(
            "SELECT tgname FROM pg_trigger WHERE tgrelid = to_regclass(?) AND tgargs = ? AND tgname IN ('twofold_guard', 'twofold_guard_write', 'twofold_guard_delete')",
            qualifiedName,
            encodeArguments(foundingId))) {
      session.execute("DROP TRIGGER %s ON %s".formatted(name, qualifiedName));
    }
  }

  /** Returns the {@code tgargs} of a cluster's triggers. */
  static byte[] encodeArguments(String foundingId) {
    return (foundingId + "\0").getBytes(UTF_8);
  }

  /** Allows changes of columns until the next {@link #install}. */
  static void releaseColumns(SqlSession session, String qualifiedName, String foundingId)
      throws SQLException {
    replaceTrigger(session, qualifiedName, foundingId, "");
  }

  private static void replaceTrigger(
      SqlSession session, String qualifiedName, String foundingId, String columnList)
      throws SQLException {
    session.execute(
        """
        CREATE OR REPLACE TRIGGER twofold_guard BEFORE INSERT OR UPDATE %3$s OR DELETE OR TRUNCATE ON %1$s
          EXECUTE FUNCTION twofold_internal.reject_other_transactions(%2$s);
        ALTER TABLE %1$s ENABLE ALWAYS TRIGGER twofold_guard
        """
            .formatted(qualifiedName, SqlSession.quoteText(foundingId), columnList));
  }

  /** Returns the founding id of a table's owner, or null if it has none or does not exist. */
  static @Nullable String findOwner(SqlSession session, String qualifiedName) throws SQLException {
    List<byte[]> arguments =
        session.query(
            "SELECT tgargs FROM pg_trigger WHERE tgrelid = to_regclass(?) AND tgname = 'twofold_guard'",
            row -> row.getBytes(1),
            qualifiedName);
    return arguments.isEmpty() ? null : new String(arguments.getFirst(), UTF_8).replace("\0", "");
  }
}
