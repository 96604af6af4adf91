package io.twofold.postgres;

import io.twofold.model.Column;
import io.twofold.model.SqlTraits;
import io.twofold.model.TableSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;

/** A table as the inspectors read it from the system catalogs. They fill it in turn. */
final class StoredDefinition {
  final List<String> keyNames;

  /** The columns that the inspectors skip. */
  final Set<String> ignoredNames = new HashSet<>();

  /** With the widest bounds that the table's types and constraints admit. */
  final Map<String, Column> columns = new LinkedHashMap<>();

  /** The column names by {@code attnum}. */
  final Map<Integer, String> columnNames = new HashMap<>();

  /** By column, the name of its type without domains and modifiers. */
  final Map<String, String> baseTypes = new HashMap<>();

  /** The columns with a limit in bytes from one partition's index, which a dry run lacks. */
  final Set<String> partitionIndexedNames = new HashSet<>();

  /**
   * For each check that depends on settings, a condition that a violating row meets or fails on.
   */
  final List<String> settingDependentFailures = new ArrayList<>();

  /** The columns of the B-trees that need a dry run. */
  final Set<String> longIndexedNames = new HashSet<>();

  /** By column, the first object because of which it has a dry run or a limit in bytes. */
  final Map<String, String> traitReasons = new HashMap<>();

  /** The NOT NULL columns outside the key that have no default. */
  final List<String> requiredNames = new ArrayList<>();

  /** The columns whose literal default the catalog cannot hold. */
  final Set<String> unrecordedLiteralNames = new HashSet<>();

  final List<String> violations = new ArrayList<>();

  StoredDefinition(List<String> keyNames) {
    this.keyNames = keyNames;
  }

  void changeTraits(String columnName, String reason, UnaryOperator<SqlTraits> change) {
    traitReasons.putIfAbsent(columnName, reason);
    columns.computeIfPresent(
        columnName, (_, column) -> column.withTraits(change.apply(column.traits())));
  }

  /** Makes insertions, and the writes of {@code names}, take a dry run. */
  void requireDryRun(List<String> names, String reason) {
    for (String name : names.isEmpty() ? keyNames : names) {
      changeTraits(name, reason, SqlTraits::withCheck);
    }
  }

  /** The partition key is the first column of the primary key, which must exist. */
  TableSchema toSchema(String tableName) {
    return new TableSchema(
        tableName,
        keyNames.subList(0, 1),
        keyNames.subList(1, keyNames.size()),
        List.copyOf(columns.values()));
  }

  List<String> listColumnNames(List<Integer> numbers) {
    return numbers.stream().map(columnNames::get).filter(Objects::nonNull).toList();
  }
}
