package io.twofold.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.model.Column;
import io.twofold.model.Limits;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Reads a literal default of the type {@code xml} from its stored tree. {@code pg_get_expr} prints
 * it without its declaration and its leading newline.
 */
final class XmlDefaults {
  private static final String SELECT_TREE =
      """
      SELECT coalesce(adbin, typdefaultbin)::text FROM pg_attribute JOIN pg_type y ON y.oid = atttypid
        LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
      WHERE attrelid = ?::regclass AND attname = ?
      """;

  private static final Pattern DATUM = Pattern.compile(":constvalue \\d+ \\[ ([-\\d ]*+)]");
  private static final int VARLENA_HEADER_BYTES = 4;

  private XmlDefaults() {}

  /**
   * Returns the exact text in place of {@code printedTexts}, which has at most one element. Returns
   * none if it is too long for the catalog, or if an array may be printed with a loss.
   */
  static List<String> correctTexts(
      SqlSession session, String qualifiedName, Column column, List<String> printedTexts)
      throws SQLException {
    String tree = session.queryStrings(SELECT_TREE, qualifiedName, column.name()).getFirst();
    List<String> constants =
        DATUM.matcher(tree).results().map(datum -> decodeDatum(datum.group(1))).toList();
    if (column.traits().type().endsWith("[]")) {
      return constants.stream().anyMatch(text -> text.contains("<?xml") || text.contains("\n"))
          ? List.of()
          : printedTexts;
    }
    return constants.stream()
        .limit(1)
        .filter(text -> text.getBytes(UTF_8).length <= Limits.MAX_DEFAULT_VALUE_BYTES)
        .toList();
  }

  private static String decodeDatum(String decimalBytes) {
    String[] numbers = decimalBytes.strip().split(" ", -1);
    byte[] bytes = new byte[Math.max(0, numbers.length - VARLENA_HEADER_BYTES)];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = (byte) Integer.parseInt(numbers[VARLENA_HEADER_BYTES + index]);
    }
    return new String(bytes, UTF_8);
  }
}
