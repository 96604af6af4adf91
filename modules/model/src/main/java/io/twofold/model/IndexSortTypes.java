package io.twofold.model;

import static java.util.stream.Collectors.toSet;

import io.twofold.model.TableIndexes.Index;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Gives the indexes of tables the {@link Index#sortTypes} that their columns need (R117). The
 * entries under one id keep their encoding, so an index whose sort types change gets a new id.
 */
public final class IndexSortTypes {
  /** The sort type of a column whose entries have the order of its stored values. */
  public static final String NONE = "";

  public static final String NUMERIC = "numeric";
  public static final String INTERVAL = "interval";
  public static final String INET = "inet";
  public static final String JSONB = "jsonb";
  public static final String CITEXT = "citext";

  /** The sort type of a container is one of these, and that of its elements. */
  public static final String ARRAY_OF = "array of ";

  public static final String RANGE_OF = "range of ";
  public static final String MULTIRANGE_OF = "multirange of ";

  /** These occur only as the sort types of elements. {@link #TIMESTAMP} includes dates. */
  public static final String INTEGER = "integer";

  public static final String TIMESTAMP = "timestamp";
  public static final String TEXT = "text";
  public static final String FLOAT = "float";
  public static final String XML = "xml";

  /** The sort types that need cluster version 8. */
  private static final Pattern FURTHER_SORT_TYPE =
      Pattern.compile("jsonb|citext|array of (?:jsonb|citext|float|interval|xml)");

  /** The types whose text has the order of their values, or that have no order in PostgreSQL. */
  private static final Pattern TYPE_WITHOUT_SORT_KEY =
      Pattern.compile(
          "time without time zone|macaddr8?|\"bit\"|bit varying|name"
              + "|(?:json|jsonpath|xml|point|line|lseg|box|path|polygon|circle)(?:\\[])?");

  private static final String ARRAY_SUFFIX = "[]";
  private static final Pattern RANGE_TYPE =
      Pattern.compile("(int[48]|num|date|ts|tstz)(multi)?range");

  /** The sort type of an enum is this and its labels, with {@link #LABEL_SEPARATOR} before each. */
  private static final String ENUM = "enum";

  /** No text in PostgreSQL has it. */
  private static final String LABEL_SEPARATOR = "\0";

  private IndexSortTypes() {}

  /** Returns the labels in the sort type of an enum, or an empty list for any other. */
  public static List<String> listLabels(String sortType) {
    return Stream.of(sortType.split(LABEL_SEPARATOR, -1)).skip(1).toList();
  }

  /** Returns whether {@code sortType} is that of an array, a range or a multirange. */
  public static boolean isContainer(String sortType) {
    return Stream.of(ARRAY_OF, RANGE_OF, MULTIRANGE_OF).anyMatch(sortType::startsWith);
  }

  /** Returns whether the equal containers of {@code sortType} may differ in trailing zeros. */
  public static boolean hasNumericElements(String sortType) {
    return isContainer(sortType)
        && !sortType.contains(LABEL_SEPARATOR)
        && sortType.endsWith(NUMERIC);
  }

  /** Returns whether {@code sortType} needs cluster version 8. */
  public static boolean isFurther(String sortType) {
    return FURTHER_SORT_TYPE.matcher(sortType).matches();
  }

  /** Returns whether a finalized cluster cannot order the values of a later column of an index. */
  public static boolean isUnordered(TableSchema schema, Index index, int position) {
    String type = schema.getColumn(index.columns().get(position)).traits().getComparedType();
    return !type.isEmpty()
        && !TYPE_WITHOUT_SORT_KEY.matcher(type).matches()
        && index.getSortType(position).equals(NONE)
        && index
            .withSortTypes(listSortTypes(schema, index, true))
            .getSortType(position)
            .equals(NONE);
  }

  /** Returns {@code catalog} if no index changes, and otherwise {@code newVersion} of it. */
  public static Catalog updateIndexes(Catalog catalog, long newVersion) {
    return updateIndexes(catalog, newVersion, true);
  }

  /** Omits each sort type that {@link #isFurther} unless {@code usesFurtherTypes}. */
  public static Catalog updateIndexes(Catalog catalog, long newVersion, boolean usesFurtherTypes) {
    Map<String, Catalog.Table> tables = new LinkedHashMap<>(catalog.tables());
    tables.replaceAll((name, table) -> updateTable(table, newVersion, usesFurtherTypes));
    return tables.equals(catalog.tables()) ? catalog : catalog.withTables(newVersion, tables);
  }

  /**
   * Returns the {@code xml[]} columns that are read without their declarations, because an index
   * holds that text of release 0.7.0. The finalization gives them a sort type, which rebuilds it.
   */
  public static Set<String> listFormerXmlArrays(Catalog.Table table) {
    return table.indexes().definitions().stream()
        .flatMap(
            index ->
                index.columns().stream()
                    .filter(name -> index.getSortType(index.columns().indexOf(name)).isEmpty()))
        .filter(name -> table.schema().getColumn(name).traits().type().equals(XML + ARRAY_SUFFIX))
        .collect(toSet());
  }

  /**
   * Alters each table whose {@link #listFormerXmlArrays} differ from those in {@code previous}. Its
   * cached rows and open transactions would otherwise hold another text than its indexes.
   */
  public static Catalog alterRereadTables(Catalog previous, Catalog next) {
    Map<String, Catalog.Table> tables = new LinkedHashMap<>(next.tables());
    tables.replaceAll(
        (name, table) -> {
          Catalog.Table former = previous.tables().get(name);
          return former == null || listFormerXmlArrays(former).equals(listFormerXmlArrays(table))
              ? table
              : table.withAlteredVersion(next.version());
        });
    return tables.equals(next.tables()) ? next : next.withTables(next.version(), tables);
  }

  /** Returns whether any index of {@code catalog} has a sort type. */
  public static boolean isUsedIn(Catalog catalog) {
    return streamSortTypes(catalog).findAny().isPresent();
  }

  /** Returns whether any index of {@code catalog} has a sort type that {@link #isFurther}. */
  public static boolean hasFurtherTypes(Catalog catalog) {
    return streamSortTypes(catalog).anyMatch(IndexSortTypes::isFurther);
  }

  private static Stream<String> streamSortTypes(Catalog catalog) {
    return catalog.tables().values().stream()
        .flatMap(table -> table.indexes().definitions().stream())
        .flatMap(index -> index.sortTypes().stream());
  }

  private static Catalog.Table updateTable(
      Catalog.Table table, long newVersion, boolean usesFurtherTypes) {
    Catalog.Table updated = table;
    for (Index index : table.indexes().definitions()) {
      List<String> sortTypes = listSortTypes(table.schema(), index, usesFurtherTypes);
      if (!sortTypes.equals(index.sortTypes())) {
        updated = updated.withIndexes(updated.indexes().renewId(index, sortTypes, newVersion));
        // An open transaction would list no probe for its entries under the former id.
        updated = index.isEnforced() ? updated.withAlteredVersion(newVersion) : updated;
      }
    }
    return updated;
  }

  /** A foreign key needs the exact text of its values, by which it finds the parent's key. */
  private static List<String> listSortTypes(
      TableSchema schema, Index index, boolean usesFurtherTypes) {
    List<String> sortTypes =
        index.columns().stream()
            .map(
                name ->
                    getSortType(
                        schema.getColumn(name).traits(), name.equals(index.columns().get(0))))
            // Only release 0.6.0 added such an index, and its check compares the text.
            .map(type -> index.isUnique() && hasNumericElements(type) ? NONE : type)
            .map(type -> isFurther(type) && !usesFurtherTypes ? NONE : type)
            .toList();
    return index.parentTable() != null || sortTypes.stream().allMatch(NONE::equals)
        ? List.of()
        : sortTypes;
  }

  /**
   * A first column orders no lookup by a key, so an enum or a container there causes no rebuild. An
   * {@code xml[]} always does, since cluster version 8 reads another text for it.
   */
  private static String getSortType(SqlTraits traits, boolean isFirstColumn) {
    String type = traits.getComparedType();
    boolean isArray = type.endsWith(ARRAY_SUFFIX);
    if (!isFirstColumn || type.equals(XML + ARRAY_SUFFIX)) {
      String element = isArray ? type.substring(0, type.length() - ARRAY_SUFFIX.length()) : type;
      String sortType =
          !traits.labels().isEmpty()
              ? ENUM + LABEL_SEPARATOR + String.join(LABEL_SEPARATOR, traits.labels())
              : isArray ? getElementSortType(element) : getLaterSortType(type);
      if (!sortType.equals(NONE)) {
        return isArray ? ARRAY_OF + sortType : sortType;
      }
    }
    return switch (type) {
      case "numeric", "oid" -> NUMERIC;
      case "interval" -> INTERVAL;
      case "inet", "pg_catalog.inet", "cidr" -> INET;
      default -> type.startsWith("numeric(") ? NUMERIC : NONE;
    };
  }

  /** Strings are ordered by code point, as in a column of their own. */
  private static String getElementSortType(String type) {
    return switch (type) {
      case "smallint", "integer", "bigint", "oid" -> INTEGER;
      case "numeric" -> NUMERIC;
      case "date", "timestamp without time zone", "timestamp with time zone" -> TIMESTAMP;
      case "text",
          "character varying",
          "name",
          "boolean",
          "uuid",
          "bytea",
          "\"bit\"",
          "bit varying",
          "time without time zone",
          "macaddr",
          "macaddr8" ->
          TEXT;
      case "real", "double precision" -> FLOAT;
      case INTERVAL, XML -> type;
      default -> getLaterSortType(type);
    };
  }

  private static String getLaterSortType(String type) {
    return type.equals(JSONB) || type.equals(CITEXT) ? type : getRangeSortType(type);
  }

  private static String getRangeSortType(String type) {
    Matcher range = RANGE_TYPE.matcher(type);
    if (!range.matches()) {
      return NONE;
    }
    return (range.group(2) == null ? RANGE_OF : MULTIRANGE_OF)
        + switch (range.group(1)) {
          case "int4", "int8" -> INTEGER;
          case "num" -> NUMERIC;
          default -> TIMESTAMP;
        };
  }
}
