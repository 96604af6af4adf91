package io.twofold.postgres;

import java.sql.SQLException;
import java.util.regex.Pattern;

/**
 * The name of a role's {@link InternalSchema}. A role that cannot write {@code twofold_internal}
 * has a schema of its own, so that no role can change the records or the guard function of another.
 */
record InternalSchemaName(String name) {
  static final InternalSchemaName DEFAULT = new InternalSchemaName("twofold_internal");

  private static final String QUERY =
      """
      SELECT coalesce(
        (SELECT nspname::text FROM pg_namespace n
          WHERE nspname ~ '^twofold_internal(_[0-9a-f]{8})?$' AND (pg_has_role(nspowner, 'USAGE')
            OR has_table_privilege((SELECT oid FROM pg_class WHERE relnamespace = n.oid AND relname = 'clusters'), 'INSERT'))
          ORDER BY pg_get_userbyid(nspowner) <> current_user, nspname LIMIT 1),
        (SELECT nspname || '_' || left(md5(current_user), 8) FROM pg_namespace WHERE nspname = 'twofold_internal'),
        'twofold_internal')
      """;

  private static final Pattern QUOTED_TEXT_OR_DEFAULT_NAME =
      Pattern.compile("'[^']*'|\"[^\"]*\"|(?<name>twofold_internal)(?=[.;])");

  static InternalSchemaName query(SqlSession session) throws SQLException {
    return new InternalSchemaName(session.queryStrings(QUERY).getFirst());
  }

  /** Puts this name in place of the default one, except in literals and quoted names. */
  String rewriteSql(String sql) {
    return equals(DEFAULT)
        ? sql
        : QUOTED_TEXT_OR_DEFAULT_NAME
            .matcher(sql)
            .replaceAll(match -> match.group("name") != null ? name : "$0");
  }
}
