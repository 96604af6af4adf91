package io.twofold.postgres;

import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.rowstore.external.RowDatabase;
import io.twofold.rowstore.external.SequenceRequest;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The sequences of a table's serial and identity columns, and those that its defaults call. */
record TableSequences(SqlSession session, String qualifiedName) {
  /**
   * A call of {@code nextval} within casts. Any other default gives other values than its sequence.
   */
  private static final Pattern PLAIN_DEFAULT =
      Pattern.compile(
          "\\(*nextval\\(\\(?(?:'[^']*')+(?:::text\\))?::regclass\\)(?:\\)|::[\\w .\"]+(?:\\([\\d,]+\\))?)*");

  /** A column without a default has that of its domain. */
  private static final String SEQUENCES =
      """
      SELECT seqrelid::regclass::text, quote_ident(attname), seqincrement, seqmin, seqmax,
        has_sequence_privilege(seqrelid, 'SELECT') AND has_sequence_privilege(seqrelid, 'UPDATE'), attname,
        concat(current_setting('twofold.system_identifier', true), '/', seqrelid), seqcycle,
        coalesce((SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum),
                 (SELECT pg_get_expr(typdefaultbin, 0) FROM pg_type WHERE oid = atttypid), '')
      FROM pg_attribute, LATERAL %s base, LATERAL (
        SELECT objid FROM pg_depend WHERE (classid, refclassid) = ('pg_class'::regclass, 'pg_class'::regclass)
          AND refobjid = attrelid AND refobjsubid = attnum
        UNION SELECT refobjid FROM pg_attrdef d JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid
        WHERE adrelid = attrelid AND adnum = attnum AND refclassid = 'pg_class'::regclass
        UNION SELECT refobjid FROM pg_depend
        WHERE classid = 'pg_type'::regclass AND objid = atttypid AND refclassid = 'pg_class'::regclass AND NOT atthasdef
      ) used(id) JOIN pg_sequence ON seqrelid = used.id
      WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped AND base.id = ANY ('{int2,int4,int8,numeric}'::regtype[])
      """
          .formatted(ColumnInspector.BASE_TYPE);

  /** {@code id} is the same in a standby and after a rename, but not for a new sequence. */
  private record Sequence(
      String name,
      String column,
      long increment,
      long minValue,
      long maxValue,
      boolean isWritable,
      String columnName,
      String id,
      boolean isCyclic,
      String defaultExpression) {
    boolean contains(long value) {
      return minValue <= value && value <= maxValue;
    }

    /**
     * Returns whether the sequence reaches {@code value} after {@code other}, which may be null.
     */
    boolean isLater(long value, @Nullable Long other) {
      return other == null || (increment > 0 ? value > other : value < other);
    }
  }

  /** Throws INVALID unless the role may run {@link #advancePastStoredValues}. */
  void requirePrivileges() throws SQLException {
    for (Sequence sequence : querySequences()) {
      if (!sequence.isWritable()) {
        throw TwofoldException.invalid(
            ErrorCode.MALFORMED,
            "cannot detach table %s: the role needs SELECT and UPDATE on sequence %s"
                .formatted(qualifiedName, sequence.name()));
      }
    }
  }

  /**
   * Moves each sequence past the stored values within its range, but never back. That reads the
   * whole table for a column without an index.
   */
  void advancePastStoredValues() throws SQLException {
    for (Sequence sequence : querySequences()) {
      session.replaceTimeoutWithProbes();
      for (long stored :
          session.query(
              "SELECT stored::int8 FROM (SELECT %1$s(%2$s) FROM %3$s WHERE %2$s BETWEEN ? AND ?) extreme(stored) WHERE stored NOTNULL"
                  .formatted(
                      sequence.increment() > 0 ? "max" : "min", sequence.column(), qualifiedName),
              row -> row.getLong(1),
              sequence.minValue(),
              sequence.maxValue())) {
        advancePastValue(sequence, stored);
      }
    }
  }

  /**
   * Implements {@link RowDatabase#fetchNextValues}, but returns no value if the column has no
   * sequence.
   */
  RowDatabase.Draw fetchNextValues(SequenceRequest request, Map<String, Long> lastValues)
      throws SQLException {
    for (Sequence sequence : querySequences()) {
      if (sequence.columnName().equals(request.column())) {
        Long logged = lastValues.get(sequence.id());
        boolean isUsable = logged != null && sequence.contains(logged) && !sequence.isCyclic();
        return drawValues(sequence, request, isUsable ? logged : null);
      }
    }
    return new RowDatabase.Draw(List.of(), Map.of());
  }

  private RowDatabase.Draw drawValues(
      Sequence sequence, SequenceRequest request, @Nullable Long loggedValue) throws SQLException {
    Long lastValue = loggedValue;
    for (long used : request.usedValues()) {
      if (sequence.contains(used) && sequence.isLater(used, lastValue)) {
        advancePastValue(sequence, used);
        lastValue = used;
      }
    }
    List<Long> values =
        request.count() == 0 ? List.of() : queryNextValues(sequence, request.count());
    if (!sequence.isWritable() && isBehind(sequence, values, lastValue)) {
      // The role cannot move the sequence, but only this session's cache may be behind.
      session.execute("DISCARD SEQUENCES");
      values = queryNextValues(sequence, request.count());
    }
    if (lastValue != null && isBehind(sequence, values, lastValue)) {
      // The sequence has been set back, or this session has cached older values.
      advancePastValue(sequence, lastValue);
      values = queryNextValues(sequence, request.count());
      if (!sequence.isLater(values.getFirst(), lastValue)) {
        throw new SQLException(
            "sequence %s is behind its value %d".formatted(sequence.name(), lastValue));
      }
    }
    lastValue = values.isEmpty() ? lastValue : values.getLast();
    return new RowDatabase.Draw(
        request.count() == 0 ? List.of(sequence.minValue(), sequence.maxValue()) : values,
        lastValue == null || sequence.isCyclic() ? Map.of() : Map.of(sequence.id(), lastValue));
  }

  private static boolean isBehind(Sequence sequence, List<Long> values, @Nullable Long lastValue) {
    return !values.isEmpty() && !sequence.isLater(values.getFirst(), lastValue);
  }

  private List<Long> queryNextValues(Sequence sequence, int count) throws SQLException {
    return session.query(
        "SELECT nextval(?::regclass) FROM generate_series(1, ?::int4)",
        row -> row.getLong(1),
        sequence.name(),
        count);
  }

  /** Moves by whole increments, since other sequences may have the values in between. */
  private void advancePastValue(Sequence sequence, long value) throws SQLException {
    session.queryStrings(
        """
        SELECT setval(?::regclass, (last_value + step_count * increment)::int8)
        FROM %s, (VALUES (?::numeric, ?::numeric)) given(used, increment), div(used - last_value, increment) step_count
        WHERE step_count > 0 OR NOT is_called AND (used - last_value) * increment >= 0
        """
            .formatted(sequence.name()),
        sequence.name(),
        value,
        sequence.increment());
    session.execute("DISCARD SEQUENCES");
  }

  private List<Sequence> querySequences() throws SQLException {
    return session
        .query(
            SEQUENCES,
            row ->
                new Sequence(
                    row.getString(1),
                    row.getString(2),
                    row.getLong(3),
                    row.getLong(4),
                    row.getLong(5),
                    row.getBoolean(6),
                    row.getString(7),
                    row.getString(8),
                    row.getBoolean(9),
                    row.getString(10)),
            qualifiedName)
        .stream()
        .filter(
            each ->
                each.defaultExpression().isEmpty()
                    || PLAIN_DEFAULT.matcher(each.defaultExpression()).matches())
        .toList();
  }
}
