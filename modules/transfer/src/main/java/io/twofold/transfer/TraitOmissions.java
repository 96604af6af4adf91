package io.twofold.transfer;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.SqlTraits;
import io.twofold.transaction.textheld.TextHeldType;
import java.util.ArrayList;
import java.util.List;

/** Names what PostgreSQL did for the columns of attached tables, and their copies lack. */
public final class TraitOmissions {
  private TraitOmissions() {}

  /** Returns lines to print. A table that {@code target} lacks will have no {@link SqlTraits}. */
  public static List<String> listOmissions(Catalog source, Catalog target) {
    List<String> lines = new ArrayList<>();
    source
        .tables()
        .forEach(
            (name, table) -> {
              List<Column> copies =
                  target.tables().containsKey(name)
                      ? target.getTable(name).schema().columns()
                      : List.of();
              for (Column column : table.schema().columns()) {
                SqlTraits keptTraits =
                    copies.stream()
                        .filter(each -> each.name().equals(column.name()))
                        .map(Column::traits)
                        .findAny()
                        .orElse(SqlTraits.NONE);
                List<String> omissions = listOmissions(getLostTraits(column), keptTraits);
                if (column.type() == ColumnType.TIMESTAMP
                    && column.traits().isChecked()
                    && !keptTraits.isChecked()) {
                  omissions.add("any rounding of its fractional seconds");
                }
                if (!keptTraits.isOpaque()) {
                  omissions.addAll(listUncheckedIndexes(table, column));
                }
                if (!omissions.isEmpty()) {
                  lines.add(
                      "  table %s, column %s: %s"
                          .formatted(name, column.name(), String.join("; ", omissions)));
                }
              }
            });
    if (!lines.isEmpty()) {
      lines.addFirst(
          "The rows keep their values, but new writes lack these definitions of the source's PostgreSQL tables:");
    }
    return lines;
  }

  /** A copy keeps a constant that has replaced the default. */
  private static SqlTraits getLostTraits(Column column) {
    return column.hasReplacedDefault() && column.toCopy().defaultValue() != null
        ? column.traits().withComputedDefault(false)
        : column.traits();
  }

  /** Only PostgreSQL gives the equal values of some types one text. */
  private static List<String> listUncheckedIndexes(Catalog.Table table, Column column) {
    TextHeldType type = TextHeldType.findType(column);
    if (type == null || type.hasVariableScale() || type.hasOneSpelling(column.traits().toCopy())) {
      return List.of();
    }
    return table.indexes().definitions().stream()
        .filter(index -> index.isUnique() && index.columns().contains(column.name()))
        .map(
            index ->
                "the comparison for the unique index %s, which aborts each new value %s"
                    .formatted(
                        index.name(),
                        type.hasCanonicalOutput()
                            ? "that is not as PostgreSQL prints it"
                            : "until it is dropped"))
        .toList();
  }

  private static List<String> listOmissions(SqlTraits source, SqlTraits kept) {
    List<String> omissions = new ArrayList<>();
    // An attachment qualifies some built-in types from cluster version 7 on.
    String type = source.type().replace("pg_catalog.", "");
    if (!type.isEmpty() && !type.equals(kept.type().replace("pg_catalog.", ""))) {
      omissions.add("the type " + (type.equals(SqlTraits.CHAR) ? "char" : type));
    }
    if (source.isGenerated() && !kept.isGenerated()) {
      omissions.add("its generation");
    } else if (source.hasComputedDefault() && !kept.isComputed()) {
      omissions.add("its computed default, or a trigger's value");
    }
    if (source.hasUpdateTrigger() && !kept.hasUpdateTrigger()) {
      omissions.add("the table's triggers");
    } else if (source.isChecked() && !kept.isChecked()) {
      omissions.add("any CHECK constraint or trigger on it");
    }
    return omissions;
  }
}
