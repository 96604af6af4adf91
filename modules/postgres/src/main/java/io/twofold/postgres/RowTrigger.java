package io.twofold.postgres;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A user's trigger. An attachment <em>adopts</em> a {@code BEFORE} row trigger: it disables it on
 * the table, and each dry run fires it on the copy.
 *
 * @param type the bits of {@code tgtype}
 * @param state {@code tgenabled}
 * @param dependsOnItsTable whether its function could act differently on the copy: it names its
 *     table, or could swallow an error
 * @param rowTypeFunction a function of the table's row type to which its function passes the row,
 *     or null. The copy has another row type.
 */
record RowTrigger(
    String quotedName,
    String relation,
    int type,
    String state,
    String definition,
    boolean dependsOnItsTable,
    @Nullable String rowTypeFunction) {
  /** The setting under which the copy takes a row without its triggers. */
  static final String SKIP_SETTING = "twofold.skips_triggers";

  /**
   * Whether the function {@code tgfoid}, or one that it names at any depth, has a handler for the
   * error with which a dry run of release 0.6.0 refuses a write. Such a node may run during an
   * upgrade. {@link TableAccesses} does not depend on this search.
   */
  private static final String CATCHES_WRITE_ERRORS =
      """
      CASE WHEN tgenabled <> 'D' THEN EXISTS (
        WITH RECURSIVE reached(source) AS (
          SELECT lower(concat(prosrc, pg_get_function_sqlbody(oid))) FROM pg_proc WHERE oid = tgfoid
            OR oid >= 16384 AND oid IN (SELECT oprcode::oid FROM pg_operator UNION SELECT castfunc FROM pg_cast)
          UNION SELECT lower(concat(prosrc, pg_get_function_sqlbody(oid)))
          FROM reached, regexp_matches(source, '(\\mexecute\\M)|([\\w$]+)"?\\s*\\(', 'g') called(names), pg_proc
          WHERE oid >= 16384 AND (names[1] IS NOT NULL OR lower(proname) = names[2]))
        SELECT FROM reached
        WHERE source ~ '\\m(when|or)\\s+(others\\M|read_only_sql_transaction|invalid_transaction_state|sqlstate\\s*''25)') END IS TRUE
      """;

  private static final String SUBJECT_PREFIX = "trigger ";

  private static final int BEFORE_EACH_ROW = 1 | 2;
  private static final int ON_INSERT = 4;
  private static final int ON_DELETE = 8;
  private static final int ON_UPDATE = 16;

  static List<RowTrigger> queryAll(SqlSession session, String qualifiedName) throws SQLException {
    return session.query(
        """
        SELECT quote_ident(tgname), (pg_identify_object('pg_class'::regclass, tgrelid, 0)).identity, tgtype, tgenabled,
          pg_get_triggerdef(oid),
          (SELECT prosrc ~* 'tg_table_|tg_relname|tg_relid|pg_typeof\\s*\\(\\s*(new|old)\\s*\\)'
            OR regexp_replace(prosrc, '--[^\\n]*', ';', 'g') ~* 'exception\\s+when' FROM pg_proc WHERE oid = tgfoid) OR %s,
          (SELECT min(p.oid::regprocedure::text) FROM pg_proc own, regexp_replace(lower(own.prosrc), '--[^\\n]*|/\\*(?:[^*]|\\*+[^*/])*\\*+/', ' ', 'g') code, pg_class c JOIN pg_depend ON refobjid = reltype AND refclassid = 'pg_type'::regclass
            JOIN pg_proc p ON p.oid = objid AND classid = 'pg_proc'::regclass
            WHERE own.oid = tgfoid AND c.oid = tgrelid AND reltype = ANY (p.proargtypes) AND lower(p.proname) IN (
              SELECT names[1] FROM regexp_matches(code, '([\\w$]+)"?\\s*\\((?:(?:[^()]|\\([^()]*\\))*,)?\\s*(?:\\w+\\s*(?:=>|:=)\\s*)?(?:new|old)(?:\\.\\*)?\\s*[,)]', 'g') called(names)
               UNION SELECT names[1] FROM regexp_matches(code, '\\((?:new|old)\\)\\."?([\\w$]+)', 'g') selected(names)
               WHERE NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND lower(attname) = names[1])))
        FROM pg_trigger
        WHERE tgrelid = ?::regclass AND NOT tgisinternal AND NOT starts_with(tgname, 'twofold_guard') ORDER BY tgname
        """
            .formatted(CATCHES_WRITE_ERRORS),
        row ->
            new RowTrigger(
                row.getString(1),
                row.getString(2),
                row.getInt(3),
                row.getString(4),
                row.getString(5),
                row.getBoolean(6),
                row.getString(7)),
        qualifiedName);
  }

  /** The triggers that dry runs fire, and the violations for those that they would omit. */
  record Adopted(List<RowTrigger> triggers, List<String> violations) {}

  static Adopted queryAdopted(
      SqlSession session, String foundingId, String qualifiedName, String tableName)
      throws SQLException {
    List<RowTrigger> triggers = queryAll(session, qualifiedName);
    Alterations alterations = new Alterations(session, foundingId);
    Set<String> subjects = new TreeSet<>();
    if (!triggers.isEmpty()) {
      alterations.listAlterations(tableName).forEach(each -> subjects.add(each.subject()));
    }
    List<String> violations = new ArrayList<>();
    for (String subject : subjects) {
      if (subject.startsWith(SUBJECT_PREFIX)
          && triggers.stream().noneMatch(trigger -> trigger.subject().equals(subject))) {
        String renamed = alterations.findRenamedSubject(qualifiedName, tableName, subject);
        if (renamed != null) {
          violations.add(
              "its adopted %s is missing, and may be %s now; rename it back, or delete its record in twofold_internal.alterations"
                  .formatted(subject, renamed));
        }
      }
    }
    return new Adopted(
        triggers.stream()
            .filter(trigger -> trigger.isAdoptable() && subjects.contains(trigger.subject()))
            .toList(),
        violations);
  }

  String subject() {
    return SUBJECT_PREFIX + quotedName;
  }

  boolean isDisabled() {
    return state.equals("D");
  }

  boolean isAdoptable() {
    return (type & (BEFORE_EACH_ROW | ON_DELETE)) == BEFORE_EACH_ROW && !state.equals("R");
  }

  boolean firesOnInsert() {
    return (type & ON_INSERT) != 0;
  }

  boolean firesOnUpdate() {
    return (type & ON_UPDATE) != 0;
  }

  /** Returns the statement that creates this trigger on {@code copyName}. */
  String formatCopy(String copyName) throws SQLException {
    String target = " ON %s FOR EACH ROW ".formatted(relation);
    int index = definition.indexOf(target);
    if (index < 0) {
      throw new SQLException(
          "cannot copy %s from its definition %s".formatted(subject(), definition));
    }
    String action = definition.substring(index + target.length());
    // The definition's own condition is fully parenthesized.
    return "%s ON %s FOR EACH ROW WHEN (current_setting('%s', true) IS DISTINCT FROM 'on'%s"
        .formatted(
            definition.substring(0, index),
            copyName,
            SKIP_SETTING,
            action.startsWith("WHEN (")
                ? " AND " + action.substring("WHEN (".length())
                : ") " + action);
  }
}
