package io.twofold.postgres;

import io.twofold.model.Column;
import io.twofold.model.TableSchema;
import java.sql.SQLException;
import java.util.List;

/** The columns that another program has added to a managed table. A flush never names them. */
final class UnmanagedColumns {
  /** Constraints cover NOT NULL only from PostgreSQL 18 on, with the type {@code n}. */
  private static final String SELECT_ALWAYS_VALID =
      """
      SELECT attname FROM pg_attribute JOIN pg_type y ON y.oid = atttypid
        LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum), pg_get_expr(adbin, adrelid) expression
      WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped AND attname <> ALL (?::name[])
        AND attgenerated = '' AND attidentity = '' AND typtype <> 'd'
        AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype <> 'n' AND attnum = ANY (conkey))
        AND CASE WHEN expression ISNULL OR starts_with(expression, 'NULL') THEN NOT attnotnull ELSE expression ~ ? END
      """;

  /** A literal, or a built-in function that cannot fail, as {@code pg_get_expr} prints them. */
  private static final String INFALLIBLE_DEFAULT =
      "^((true|false|[\\d.]+|('[^']*')+)(::[\\w .\"]+(\\([\\d,]+\\))?(\\[\\])?)?"
          + "|now\\(\\)|CURRENT_TIMESTAMP|CURRENT_DATE|gen_random_uuid\\(\\))$";

  private UnmanagedColumns() {}

  /** Returns the columns beyond {@code schema} that cannot reject a row which omits them. */
  static List<String> queryAlwaysValid(SqlSession session, String qualifiedName, TableSchema schema)
      throws SQLException {
    return session.queryStrings(
        SELECT_ALWAYS_VALID,
        qualifiedName,
        session.createArray(
            "text", schema.columns().stream().map(Column::name).toArray(String[]::new)),
        INFALLIBLE_DEFAULT);
  }
}
