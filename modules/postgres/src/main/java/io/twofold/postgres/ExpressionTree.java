package io.twofold.postgres;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An expression in the text form of {@code pg_node_tree}. */
record ExpressionTree(String text) {
  private static final Pattern COLUMN = Pattern.compile(":varattno (-?\\d+)");
  private static final Pattern FUNCTION = Pattern.compile(":(?:op)?funcid (\\d+)");

  /** Nodes that read the clock or settings, or whose functions the tree does not name. */
  private static final Pattern UNVERIFIABLE_NODE =
      Pattern.compile(
          "\\{(SQLVALUEFUNCTION|XMLEXPR|JSONEXPR|JSONCONSTRUCTOREXPR|ROWCOMPAREEXPR|COERCETODOMAIN) ");

  /** The end of a cast through text, which accepts {@code 'now'} for a time. */
  private static final Pattern TEXT_CAST =
      Pattern.compile(":resulttype (\\d+) :resultcollid \\d+ :coerceformat");

  /** The OIDs of bool, the integers, text, json, the floats, varchar, numeric, uuid and jsonb. */
  private static final Set<Long> IMMUTABLE_CAST_TYPES =
      Set.of(16L, 20L, 21L, 23L, 25L, 114L, 700L, 701L, 1043L, 1700L, 2950L, 3802L);

  /** PostgreSQL does not verify that a function in SQL or PL/pgSQL is as immutable as declared. */
  private static final String UNSAFE_FUNCTIONS =
      """
      SELECT format('calls %s, which is not %s', p.oid::regprocedure, CASE provolatile WHEN 'i' THEN 'built in' ELSE 'immutable' END)
      FROM pg_proc p JOIN pg_language l ON l.oid = prolang
      WHERE p.oid = ANY (?::int8[]::oid[]) AND (provolatile <> 'i' OR p.oid >= 16384 AND lanname NOT IN ('c', 'internal'))
      """;

  /** Returns the {@code attnum} of each column that the expression reads. */
  List<Integer> listColumnNumbers() {
    return findNumbers(COLUMN).map(Long::intValue).toList();
  }

  /** Returns whether it prints or parses a value, which can depend on the time zone or the like. */
  boolean hasTextCast() {
    return TEXT_CAST.matcher(text).find();
  }

  /** Returns why a row that passes a dry run could fail this expression later (R172), or null. */
  @Nullable String findDefect(SqlSession session) throws SQLException {
    if (listColumnNumbers().stream().anyMatch(number -> number <= 0)) {
      return "reads the whole row or a system column";
    }
    if (UNVERIFIABLE_NODE.matcher(text).find()
        || !findNumbers(TEXT_CAST).allMatch(IMMUTABLE_CAST_TYPES::contains)) {
      return "is not known to be immutable";
    }
    Object functionIds = session.createArray("int8", findNumbers(FUNCTION).toArray(Long[]::new));
    return session.queryStrings(UNSAFE_FUNCTIONS, functionIds).stream().findFirst().orElse(null);
  }

  private Stream<Long> findNumbers(Pattern pattern) {
    return pattern.matcher(text).results().map(match -> Long.valueOf(match.group(1)));
  }
}
