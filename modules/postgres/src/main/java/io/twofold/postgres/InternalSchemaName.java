package io.twofold.postgres;

import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name of a role's {@link InternalSchema}. A role that cannot write {@code twofold_internal}
 * has a schema of its own, so that no role can change the records or the guard function of another.
 */
record InternalSchemaName(String name) {
  static final InternalSchemaName DEFAULT = new InternalSchemaName("twofold_internal");

  /**
   * The role's schemas in order of preference, then the name for a new one, and whether the role
   * can read the table {@code clusters} in each.
   */
  private static final String CANDIDATES =
      """
      SELECT nspname::text, has_schema_privilege(n.oid, 'USAGE') AND has_table_privilege(c.oid, 'SELECT'),
        (pg_get_userbyid(nspowner) <> current_user)::int4 AS rank
      FROM pg_namespace n LEFT JOIN pg_class c ON relnamespace = n.oid AND relname = 'clusters' AND relkind = 'r'
      WHERE nspname ~ '^twofold_internal(_[0-9a-f]{8})?$'
        AND (pg_has_role(nspowner, 'USAGE') OR has_table_privilege(c.oid, 'INSERT'))
      UNION ALL SELECT coalesce(
        (SELECT nspname || '_' || left(md5(current_user), 8) FROM pg_namespace WHERE nspname = 'twofold_internal'),
        'twofold_internal'), false, 2
      ORDER BY rank, nspname
      """;

  private static final Pattern QUOTED_TEXT_OR_DEFAULT_NAME =
      Pattern.compile("'[^']*'|\"[^\"]*\"|(?<name>twofold_internal)(?=[.;])");

  private record Candidate(String name, boolean isReadable) {}

  /**
   * Prefers the schema that records {@code foundingId}, since a change of owner or a grant can give
   * a role several.
   */
  static InternalSchemaName query(SqlSession session, @Nullable String foundingId)
      throws SQLException {
    List<Candidate> candidates =
        session.query(CANDIDATES, row -> new Candidate(row.getString(1), row.getBoolean(2)));
    if (foundingId != null && candidates.stream().skip(1).anyMatch(Candidate::isReadable)) {
      for (Candidate candidate : candidates) {
        if (candidate.isReadable()
            && session.hasResult(
                "SELECT FROM %s WHERE founding_id = ?"
                    .formatted(SqlSession.qualifyName(candidate.name(), "clusters")),
                foundingId)) {
          return new InternalSchemaName(candidate.name());
        }
      }
    }
    return new InternalSchemaName(candidates.getFirst().name());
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
