package io.twofold.transaction.textheld;

import io.twofold.model.Column;
import io.twofold.model.SqlTraits;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Decides whether an exported text keeps its value in an attached column. PostgreSQL's input
 * functions round and truncate without an error, as from {@code timetz} to {@code time}.
 */
public final class ExactInputs {
  /** These keep the whole value of each text that they accept, and so do their arrays. */
  private static final Pattern LOSSLESS_TYPE =
      Pattern.compile(
          "(?:(?:int[48]|num)(?:multi)?range|smallint|integer|bigint|boolean|uuid|bytea|text"
              + "|(?:pg_catalog\\.)?inet|cidr|macaddr8?|citext|hstore|ltree|tsquery|jsonpath)(?:\\[])?");

  /** By type, the others whose values without a fraction it keeps. */
  private static final Map<String, Pattern> NARROWER_TYPES =
      Map.of(
          "time with time zone", Pattern.compile("time without time zone"),
          "timestamp without time zone[]", Pattern.compile("date\\[]"),
          "timestamp with time zone[]", Pattern.compile("(?:date|timestamp without time zone)\\[]"),
          "tsrange", Pattern.compile("daterange"),
          "tstzrange", Pattern.compile("daterange|tsrange"),
          "double precision[]", Pattern.compile("(?:smallint|integer)\\[]"));

  private static final Pattern WHOLE_TIME = Pattern.compile("\\d\\d?:\\d\\d(?::[0-5]\\d)?");
  private static final Pattern TIME_TYPE = Pattern.compile("time with(?:out)? time zone");

  private ExactInputs() {}

  /**
   * Returns whether {@code target} keeps the value of {@code text}, or else {@link #isLoss} detects
   * the change after the dry run.
   */
  public static boolean isVerifiable(SqlTraits source, Column target, String text) {
    TextHeldType type = target.traits().isOpaque() ? TextHeldType.findType(target) : null;
    if (type == null) {
      return true;
    }
    String name = type.getName();
    String sourceName = source.getComparedType();
    // Only a type of times has a modifier that its name lacks, and a copy holds any spelling.
    if (name.equals(sourceName) && (source.isOpaque() || !name.startsWith("time"))) {
      return true;
    }
    if (name.equals("jsonb")) {
      return JsonbText.hasDistinctNames(text);
    }
    Pattern narrowerType = NARROWER_TYPES.get(name);
    return type.detectsOtherValue(text)
        || LOSSLESS_TYPE.matcher(name).matches()
        || target.traits().hasUserType()
        || (TIME_TYPE.matcher(name).matches() && WHOLE_TIME.matcher(text).matches())
        || (narrowerType != null
            && narrowerType.matcher(sourceName).matches()
            && !text.contains("."));
  }

  /**
   * Tells a loss from another spelling, if a dry run has changed {@code exported} to {@code
   * stored}. The name of a user's type does not tell its precision, so any change counts there.
   */
  public static boolean isLoss(Column column, String exported, String stored) {
    TextHeldType type = TextHeldType.findType(column);
    return type != null
        && (type.isOtherValue(exported, stored)
            || (column.traits().hasUserType() && !LOSSLESS_TYPE.matcher(type.getName()).matches()));
  }
}
