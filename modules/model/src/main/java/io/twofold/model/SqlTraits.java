package io.twofold.model;

import static java.util.stream.Collectors.joining;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a column of an attached PostgreSQL table has beyond its {@link ColumnType}. Only an
 * attachment sets it, and a restore or an import keeps only {@link #getComparedType} and the
 * labels.
 *
 * @param type {@link #REAL}, {@link #CHAR}, the name of a type whose values travel as strings, or
 *     empty
 * @param maxBytes the most bytes of a string or bytes value that an index can hold, or 0
 * @param isChecked whether a write of the column needs a dry run in the database
 * @param hasComputedDefault whether a dry run computes the value that an insert or put omits
 * @param isGenerated whether only a dry run may compute the value
 * @param hasUpdateTrigger on a key column: whether every update of the row needs a dry run
 * @param comparedType empty unless {@code type} does not tell how values compare: a {@code numeric}
 *     with its modifier, a user's type that is no enum without its schema, or that of a copy's
 *     source
 * @param labels those of an enum or an array of it in their order, or empty if they are not
 *     recorded
 * @param changedDefault the constant that has replaced the column's default in PostgreSQL, which a
 *     copy takes, or {@link Value#NULL} for a literal that the catalog has no room for
 */
public record SqlTraits(
    String type,
    int maxBytes,
    boolean isChecked,
    boolean hasComputedDefault,
    boolean isGenerated,
    boolean hasUpdateTrigger,
    String comparedType,
    List<String> labels,
    @Nullable Value changedDefault) {
  public static final SqlTraits NONE =
      new SqlTraits("", 0, false, false, false, false, "", List.of(), null);

  /** A float64 that is rounded to 32 bits. */
  public static final String REAL = "real";

  /** A {@code char(n)}, which is a string without trailing spaces. */
  public static final String CHAR = "bpchar";

  public SqlTraits {
    labels = List.copyOf(labels);
  }

  public boolean isReal() {
    return type.equals(REAL);
  }

  /** Returns whether only the database can parse and compare the values. */
  public boolean isOpaque() {
    return !type.isEmpty() && !isReal() && !type.equals(CHAR);
  }

  /** Returns the type by which the column's strings are compared, or empty if they are plain. */
  public String getComparedType() {
    return comparedType.isEmpty() && isOpaque() ? type : comparedType;
  }

  /** Returns whether the column is a copy of an opaque one, which no database parses any more. */
  public boolean isOpaqueCopy() {
    return type.isEmpty() && !comparedType.isEmpty();
  }

  /**
   * Returns whether the column has a user's type that counts as an enum. Before cluster version 7,
   * an attachment recorded every such type like that.
   */
  public boolean isComparedAsEnum() {
    return comparedType.isEmpty() && hasUserType();
  }

  /** Returns whether the column's type in PostgreSQL is the user's or an extension's. */
  public boolean hasUserType() {
    return type.contains(".") && !type.startsWith("pg_catalog.");
  }

  /** Returns the traits of the column's copy in a table that Twofold creates itself. */
  public SqlTraits toCopy() {
    return NONE.withComparedType(getComparedType()).withLabels(labels);
  }

  /** Returns whether an insert or put may omit the column, which a dry run then computes. */
  public boolean isComputed() {
    return hasComputedDefault || isGenerated;
  }

  public SqlTraits withType(String newType) {
    return new SqlTraits(
        newType,
        maxBytes,
        isChecked,
        hasComputedDefault,
        isGenerated,
        hasUpdateTrigger,
        comparedType,
        labels,
        changedDefault);
  }

  public SqlTraits withComparedType(String newType) {
    return new SqlTraits(
        type,
        maxBytes,
        isChecked,
        hasComputedDefault,
        isGenerated,
        hasUpdateTrigger,
        newType,
        labels,
        changedDefault);
  }

  public SqlTraits withLabels(List<String> newLabels) {
    return new SqlTraits(
        type,
        maxBytes,
        isChecked,
        hasComputedDefault,
        isGenerated,
        hasUpdateTrigger,
        comparedType,
        newLabels,
        changedDefault);
  }

  public SqlTraits withChangedDefault(@Nullable Value value) {
    return new SqlTraits(
        type,
        maxBytes,
        isChecked,
        hasComputedDefault,
        isGenerated,
        hasUpdateTrigger,
        comparedType,
        labels,
        value);
  }

  public SqlTraits withMaxBytes(int byteCount) {
    return new SqlTraits(
        type,
        byteCount,
        isChecked,
        hasComputedDefault,
        isGenerated,
        hasUpdateTrigger,
        comparedType,
        labels,
        changedDefault);
  }

  public SqlTraits withCheck() {
    return new SqlTraits(
        type,
        maxBytes,
        true,
        hasComputedDefault,
        isGenerated,
        hasUpdateTrigger,
        comparedType,
        labels,
        changedDefault);
  }

  public SqlTraits withComputedDefault(boolean isPresent) {
    return new SqlTraits(
        type,
        maxBytes,
        isChecked,
        isPresent,
        isGenerated,
        hasUpdateTrigger,
        comparedType,
        labels,
        changedDefault);
  }

  public SqlTraits withGeneration() {
    return new SqlTraits(
        type,
        maxBytes,
        true,
        hasComputedDefault,
        true,
        hasUpdateTrigger,
        comparedType,
        labels,
        changedDefault);
  }

  public SqlTraits withUpdateTrigger() {
    return new SqlTraits(
        type,
        maxBytes,
        true,
        hasComputedDefault,
        isGenerated,
        true,
        comparedType,
        labels,
        changedDefault);
  }

  /** Returns a list such as {@code jsonb, dry run}, which is empty for {@link #NONE}. */
  public String describe() {
    return Stream.of(
            type.equals(CHAR) ? "char" : type,
            isOpaqueCopy() ? "compared as " + comparedType : "",
            maxBytes > 0 ? "at most " + maxBytes + " bytes" : "",
            hasComputedDefault ? "computed default" : "",
            isGenerated ? "generated" : "",
            hasUpdateTrigger ? "dry run of every write" : isChecked ? "dry run" : "")
        .filter(part -> !part.isEmpty())
        .collect(joining(", "));
  }

  /** Returns {@code catalog} for a cluster whose tables Twofold creates itself. */
  public static Catalog removeTraits(Catalog catalog) {
    Map<String, Catalog.Table> tables = new LinkedHashMap<>(catalog.tables());
    tables.replaceAll(
        (name, table) ->
            table
                .withSchema(
                    new TableSchema(
                        name,
                        table.schema().partitionKey(),
                        table.schema().clusteringKey(),
                        removeTraits(table.schema().columns())))
                .withCheckedColumns(removeTraits(table.checkedColumns())));
    // A former real column would otherwise round the requests that follow the restore.
    return catalog
        .withTables(catalog.version(), tables)
        .withFormerDefinitions(
            catalog.formerDefinitions().stream().map(SqlTraits::removeTraits).toList());
  }

  /**
   * Gives the plain strings of the imported {@code stores} the comparisons of their sources. An
   * attached table keeps the types that it has in PostgreSQL.
   */
  public static Catalog copyComparedTypes(Catalog source, Catalog target, List<StoreName> stores) {
    Map<String, Catalog.Table> tables = new LinkedHashMap<>(target.tables());
    tables.replaceAll(
        (name, table) ->
            source.tables().containsKey(name)
                    && table.attachedVersion() == 0
                    && stores.contains(StoreName.ofTable(name))
                ? table.withSchema(
                    copyComparedTypes(source.getTable(name).schema(), table.schema()))
                : table);
    return target.withTables(target.version(), tables);
  }

  private static TableSchema copyComparedTypes(TableSchema source, TableSchema target) {
    return target.mapColumns(
        column ->
            column.type() == ColumnType.STRING
                    && column.traits().equals(NONE)
                    && !target.isKeyColumn(column.name())
                ? column.withTraits(
                    source
                        .findColumn(column.name())
                        .map(original -> original.traits().toCopy())
                        .orElse(NONE))
                : column);
  }

  /**
   * Returns the next version, in which each column of a table that {@link #isComparedAsEnum} has
   * the compared type and the labels of its type in {@code traitsByType}, or else {@code catalog}.
   */
  public static Catalog addComparedTypes(
      Catalog catalog, int tableId, Map<String, SqlTraits> traitsByType) {
    Map<String, Catalog.Table> tables = new LinkedHashMap<>(catalog.tables());
    tables.replaceAll(
        (name, table) ->
            table.id() == tableId
                ? table.withSchema(
                    table.schema().mapColumns(column -> addComparedType(column, traitsByType)))
                : table);
    return tables.equals(catalog.tables())
        ? catalog
        : catalog.withTables(catalog.version() + 1, tables);
  }

  private static Column addComparedType(Column column, Map<String, SqlTraits> traitsByType) {
    SqlTraits traits = column.traits();
    SqlTraits current = traitsByType.get(traits.type());
    return traits.isComparedAsEnum() && current != null
        ? column.withTraits(
            traits.withComparedType(current.comparedType).withLabels(current.labels))
        : column;
  }

  /** Returns whether any column of {@code catalog} has a {@link #changedDefault}. */
  public static boolean hasChangedDefaults(Catalog catalog) {
    return catalog.tables().values().stream()
        .flatMap(table -> table.schema().columns().stream())
        .anyMatch(column -> column.traits().changedDefault != null);
  }

  /** Returns {@code schema} as an application would define it. */
  public static TableSchema omitCopiedTypes(TableSchema schema) {
    return schema.mapColumns(
        column -> column.traits().isOpaqueCopy() ? column.withTraits(NONE) : column);
  }

  private static List<Column> removeTraits(List<Column> columns) {
    return columns.stream().map(Column::toCopy).toList();
  }
}
