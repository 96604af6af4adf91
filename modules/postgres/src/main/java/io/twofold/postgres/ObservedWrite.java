package io.twofold.postgres;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Value;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs the write of a dry run so that it shows whether a user's code has caught an error (R170). A
 * statement that fails for a privilege or the search path leaves nothing for {@link TableAccesses}.
 * But a handler rolls back a subtransaction, which ends the session's progress report, so the write
 * runs within a {@code COPY} that looks for its own report. For one write.
 */
final class ObservedWrite {
  private static final String PARAMETER_PREFIX = "twofold.parameter_";

  /** The settings that decide how later statements find, parse and print a row. */
  private static final String SETTING_NAMES =
      "'{role,search_path,timezone,datestyle,intervalstyle,extra_float_digits,bytea_output,xmloption,array_nulls,standard_conforming_strings,quote_all_identifiers}'::text[]";

  /** {@code COPY} takes no parameters. Returns the values of {@link #SETTING_NAMES}. */
  private static final String SET_PARAMETERS =
      """
      SELECT ARRAY(SELECT current_setting(name) FROM unnest(%s) name)::text, count(set_config('%s' || number, value, true))
      FROM unnest(?::text[]) WITH ORDINALITY given(value, number)
      """
          .formatted(SETTING_NAMES, PARAMETER_PREFIX);

  /** The conditions that an operand causes, and never a role or a search path. */
  private static final String DATA_CONDITION =
      """
      (?:sqlstate\\s*'22\\w{3}'|data_exception|datetime_field_overflow|division_by_zero\
      |invalid_datetime_format|invalid_parameter_value|invalid_regular_expression\
      |invalid_text_representation|no_data_found|numeric_value_out_of_range|raise_exception\
      |string_data_right_truncation|too_many_rows)\
      """;

  /**
   * A {@code WHEN} that could begin a handler, since a name or a comment follows it and no
   * operator.
   */
  private static final String POSSIBLE_HANDLER =
      "\\mwhen\\M\\s*(?:--|/\\*|\"|u&|sqlstate\\M|\\w+\\M\\s*(?:--|/\\*|or\\M|then\\M))";

  /**
   * Takes the pattern of the clauses that hide no failed statement, and {@link #POSSIBLE_HANDLER}.
   */
  private static final String FUNCTIONS_WITH_OTHER_HANDLERS =
      """
      SELECT p.oid::regprocedure::text FROM pg_proc p JOIN pg_language l ON l.oid = prolang
      WHERE p.oid >= 16384 AND lanname NOT IN ('c', 'internal')
        AND (lanname NOT IN ('sql', 'plpgsql')
          OR regexp_replace(substring(lower(prosrc), '\\mexception\\s*(?:when\\M|--|/\\*).*'), ?, '', 'g') ~ ?)
      ORDER BY p.oid LIMIT 3
      """;

  /**
   * Creates the function with which {@link #planDefaults} runs an {@code EXPLAIN}. A pooler's
   * session keeps it, since PL/pgSQL never frees the compiled form of a dropped function.
   */
  static final String CREATE_EXPLAIN_FUNCTION =
      """
      CREATE OR REPLACE FUNCTION pg_temp.twofold_explain(text) RETURNS bool LANGUAGE plpgsql
      AS 'BEGIN EXECUTE ''EXPLAIN '' || $1; RETURN true; END'
      """;

  private final SqlSession session;
  private final List<String> parameters = new ArrayList<>();
  private boolean mayHaveCaughtError;
  private boolean hasChangedSettings;

  /** Whether a default may change the settings before a later column's value is converted. */
  private boolean hasDefaultWithUserCode;

  ObservedWrite(SqlSession session) {
    this.session = session;
  }

  /** Returns the SQL that stands for {@code value} in the write. */
  String addParameter(Column column, Value value) {
    if (value instanceof Value.Null) {
      return SqlType.formatInput(column, "NULL::" + SqlType.getName(column));
    }
    if (hasDefaultWithUserCode
        && (column.type() == ColumnType.TIMESTAMP || column.traits().isOpaque())) {
      // A literal is converted before any code runs.
      return SqlType.formatInput(column, SqlSession.quoteText(SqlType.formatText(value)));
    }
    parameters.add(SqlType.formatText(value));
    return SqlType.formatInput(
        column,
        "current_setting('%s%d')::%s"
            .formatted(PARAMETER_PREFIX, parameters.size(), SqlType.getName(column)));
  }

  /**
   * The planner calls an immutable function with constant arguments before a {@code COPY} has its
   * report. So this plans the stored defaults of {@code quotedColumnNames} within one. Their text
   * may not parse again. Precedes {@link #addParameter}.
   */
  void planDefaults(String copyName, List<String> quotedColumnNames) throws SQLException {
    hasDefaultWithUserCode = !quotedColumnNames.isEmpty();
    if (hasDefaultWithUserCode) {
      String update =
          "UPDATE %s SET %s = DEFAULT WHERE false"
              .formatted(copyName, String.join(" = DEFAULT, ", quotedColumnNames));
      var _ =
          runStatement(
              "SELECT pg_temp.twofold_explain(%s)".formatted(SqlSession.quoteText(update)));
    }
  }

  /** Returns the id of the written row, or null if a trigger skips it. */
  @Nullable String runWrite(String write) throws SQLException {
    return runStatement(write + " RETURNING ctid");
  }

  /**
   * Returns the only value of {@code statement}, which must need no escape in {@code COPY}, or
   * null.
   */
  @Nullable String runStatement(String statement) throws SQLException {
    String settings =
        session
            .queryStrings(
                SET_PARAMETERS, session.createArray("text", parameters.toArray(String[]::new)))
            .getFirst();
    String[] fields = session.copyOut(formatCopy(statement, settings)).split("[\t\n]", -1);
    hasChangedSettings |= fields[2].equals("t");
    // With track_activities = off there is never a report.
    mayHaveCaughtError |= !fields[1].equals("t");
    return fields[0].isEmpty() ? null : fields[0];
  }

  /** Returns whether the write's checks may have run under other settings than a flush has. */
  boolean hasChangedSettings() {
    return hasChangedSettings;
  }

  /**
   * Returns some functions whose handlers may have hidden a statement's failure in the write.
   * PostgreSQL keeps neither the error nor its handler, so these are of the whole database.
   */
  List<String> listSuspectedFunctions() throws SQLException {
    return mayHaveCaughtError
        ? session.queryStrings(
            FUNCTIONS_WITH_OTHER_HANDLERS,
            "\\mcase +when\\M|\\mwhen\\s+%1$s(?:\\s+or\\s+%1$s)*\\s+then\\M"
                .formatted(DATA_CONDITION),
            POSSIBLE_HANDLER)
        : List.of();
  }

  /**
   * The aggregate completes {@code statement} before the report is read and {@code settings} are
   * restored.
   */
  private static String formatCopy(String statement, String settings) {
    return """
      COPY (WITH observed(result) AS MATERIALIZED (%s)
            SELECT coalesce(min(result::text), ''), CASE WHEN pg_stat_clear_snapshot()::text = '' THEN
                EXISTS (SELECT FROM pg_stat_progress_copy WHERE pid = pg_backend_pid()) END,
              (SELECT count(set_config(name, value, true)) > 0 FROM unnest(%s, %s::text[]) saved(name, value)
                WHERE current_setting(name) <> value)
            FROM observed) TO STDOUT
      """
        .formatted(statement, SETTING_NAMES, SqlSession.quoteText(settings));
  }
}
