package io.twofold.postgres;

import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import java.sql.SQLException;
import java.util.List;

/** The sequences of a table's serial and identity columns, and those that its defaults call. */
record TableSequences(SqlSession session, String qualifiedName) {
  private static final String SEQUENCES =
      """
      SELECT seqrelid::regclass::text, quote_ident(attname), seqincrement > 0, seqmin, seqmax,
        has_sequence_privilege(seqrelid, 'SELECT') AND has_sequence_privilege(seqrelid, 'UPDATE'), attname
      FROM pg_attribute JOIN pg_sequence ON seqrelid IN (
        SELECT objid FROM pg_depend WHERE (classid, refclassid) = ('pg_class'::regclass, 'pg_class'::regclass)
          AND refobjid = attrelid AND refobjsubid = attnum
        UNION SELECT refobjid FROM pg_attrdef d JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid
        WHERE adrelid = attrelid AND adnum = attnum AND refclassid = 'pg_class'::regclass)
      WHERE attrelid = ?::regclass AND NOT attisdropped AND atttypid = ANY ('{int2,int4,int8,numeric}'::regtype[])
      """;

  private record Sequence(
      String name,
      String column,
      boolean isAscending,
      long minValue,
      long maxValue,
      boolean isWritable,
      String columnName) {}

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
      session.queryStrings(
          """
          SELECT setval(?::regclass, stored) FROM %1$s,
            (SELECT %2$s(%3$s)::int8 FROM %4$s WHERE %3$s BETWEEN ? AND ?) extreme(stored)
          WHERE stored %5$s last_value
          """
              .formatted(
                  sequence.name(),
                  sequence.isAscending() ? "max" : "min",
                  sequence.column(),
                  qualifiedName,
                  sequence.isAscending() ? ">=" : "<="),
          sequence.name(),
          sequence.minValue(),
          sequence.maxValue());
    }
  }

  /** Returns no value if the column has no sequence. */
  List<Long> fetchNextValues(String columnName, int count) throws SQLException {
    for (Sequence sequence : querySequences()) {
      if (sequence.columnName().equals(columnName)) {
        return session.query(
            "SELECT nextval(?::regclass) FROM generate_series(1, ?::int4)",
            row -> row.getLong(1),
            sequence.name(),
            count);
      }
    }
    return List.of();
  }

  private List<Sequence> querySequences() throws SQLException {
    return session.query(
        SEQUENCES,
        row ->
            new Sequence(
                row.getString(1),
                row.getString(2),
                row.getBoolean(3),
                row.getLong(4),
                row.getLong(5),
                row.getBoolean(6),
                row.getString(7)),
        qualifiedName);
  }
}
