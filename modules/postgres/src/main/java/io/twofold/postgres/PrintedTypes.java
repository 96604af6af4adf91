package io.twofold.postgres;

import io.twofold.model.Column;
import io.twofold.model.TableSchema;
import java.util.Set;

/**
 * The types whose cast to text differs from what PostgreSQL prints. Release 0.6.0 read the cast,
 * and the indexes of the tables that it attached hold that text. So an attachment marks a column
 * that is read as printed, by the qualified name of its type. {@code xml} stays unmarked: its cast
 * is exact, while its output drops a declaration and a leading newline, which a flush would store.
 */
final class PrintedTypes {
  private static final Set<String> NAMES = Set.of("inet");
  private static final String QUALIFIER = "pg_catalog.";

  private PrintedTypes() {}

  static boolean isMarked(Column column) {
    return !getUnmarkedType(column).equals(column.traits().type());
  }

  /** Returns the type of a column's traits as an inspection reads it. */
  static String getUnmarkedType(Column column) {
    String type = column.traits().type();
    return type.startsWith(QUALIFIER) && NAMES.contains(type.substring(QUALIFIER.length()))
        ? type.substring(QUALIFIER.length())
        : type;
  }

  /** Returns the cast that keeps the output function of {@code xml} from printing a value. */
  static String getExactCast(Column column) {
    return switch (column.traits().type()) {
      case "xml" -> "::text";
      case "xml[]" -> "::text[]";
      default -> "";
    };
  }

  static TableSchema markColumns(TableSchema schema) {
    return new TableSchema(
        schema.name(),
        schema.partitionKey(),
        schema.clusteringKey(),
        schema.columns().stream()
            .map(
                column ->
                    NAMES.contains(column.traits().type())
                        ? column.withTraits(
                            column.traits().withType(QUALIFIER + column.traits().type()))
                        : column)
            .toList());
  }
}
