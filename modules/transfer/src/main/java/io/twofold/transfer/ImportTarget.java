package io.twofold.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.twofold.api.wire.RowOperationView;
import io.twofold.document.participant.DocumentBinder;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ErrorCode;
import io.twofold.model.ImportStep.DocumentAttributes;
import io.twofold.model.Operation;
import io.twofold.model.ShardCounts;
import io.twofold.model.SqlTraits;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.rowstore.RowBinder;
import io.twofold.server.json.JsonFields;
import io.twofold.server.json.JsonInput;
import io.twofold.server.json.ReplyJson;
import io.twofold.transaction.BoundOperation;
import io.twofold.transaction.InternalArgument;
import io.twofold.transaction.textheld.ExactInputs;
import io.twofold.transaction.textheld.TextHeldType;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A table or a collection, which turns input records into valid write operations. */
public sealed interface ImportTarget {
  /** Shard counts do not affect validation. */
  ShardCounts ONE_SHARD_EACH = new ShardCounts(1, 1, 1);

  /** Returns {@code value} as JSON on one line. */
  static String formatValue(Value value) {
    return new String(ReplyJson.encodeValue(value).toBytes(), UTF_8).strip();
  }

  /** Returns the catalog id, which differs once the target is dropped and created again. */
  int getId();

  /** Converts one JSON value, or throws an INVALID {@link TwofoldException}. */
  Operation parseRecord(JsonInput json);

  /** Returns the attributes of a valid record. */
  default DocumentAttributes parseAttributes(JsonInput json) {
    return DocumentAttributes.NONE;
  }

  /** Returns a value that is equal for all spellings of an operation's key. */
  Object getKey(Operation operation);

  /** Throws an INVALID {@link TwofoldException} if the cluster would refuse the operation. */
  void validateOperation(Operation operation);

  /** A table, whose records are objects of column names and values. */
  final class Table implements ImportTarget {
    private final Catalog catalog;
    private final Catalog.Table table;
    private final boolean replaces;
    private final FieldParser fieldParser;
    private final ExternalLimits limits;
    private final Map<String, Column> columns = new LinkedHashMap<>();
    private final Set<String> keyNames = new HashSet<>();
    private final Set<String> ignoredColumnNames = new HashSet<>();
    private final RowBinder binder = new RowBinder(ONE_SHARD_EACH);

    /** The source's traits of an export's columns, by name. */
    private final Map<String, SqlTraits> sourceTraits = new HashMap<>();

    public Table(
        Catalog catalog,
        String name,
        boolean replaces,
        FieldParser fieldParser,
        ExternalLimits limits) {
      this.limits = limits;
      this.fieldParser = fieldParser;
      this.catalog = catalog;
      this.table = catalog.getTable(name);
      this.replaces = replaces;
      table.schema().columns().forEach(column -> columns.put(column.name(), column));
      keyNames.addAll(table.schema().partitionKey());
      keyNames.addAll(table.schema().clusteringKey());
    }

    /** Takes the types of an export's values from the catalog of its cluster. */
    Table withSource(Catalog source) {
      Optional.ofNullable(source.tables().get(table.schema().name())).stream()
          .flatMap(original -> original.schema().columns().stream())
          .forEach(column -> sourceTraits.put(column.name(), column.traits()));
      return this;
    }

    @Override
    public int getId() {
      return table.id();
    }

    /** Returns the columns of a file without a header. Like COPY, it omits generated ones. */
    List<String> listColumnNames() {
      return columns.keySet().stream().filter(name -> !isGenerated(name)).toList();
    }

    private boolean isGenerated(String name) {
      return getColumn(name).traits().isGenerated();
    }

    /** Returns null if the write must omit the column. PostgreSQL may change a default any time. */
    @Nullable Value getEmptyFieldValue(Column column) {
      Value value = FieldParser.getEmptyFieldValue(column);
      boolean isAttachedDefault =
          table.attachedVersion() > 0
              && !column.nullable()
              && column.defaultValue() != null
              && !keyNames.contains(column.name());
      return isAttachedDefault ? null : value;
    }

    boolean mayHaveConstantDefault(Column column) {
      return column.defaultValue() != null
          || column.traits().changedDefault() != null
          || (column.traits().isOpaque() && !limits.recordsOpaqueDefaults());
    }

    /** Returns whether PostgreSQL may reject a row that {@link #validateOperation} accepts. */
    boolean hasDryRuns() {
      return columns.values().stream()
          .map(Column::traits)
          .anyMatch(traits -> traits.isChecked() || traits.isComputed());
    }

    boolean hasUpdateTrigger() {
      return keyNames.stream().anyMatch(name -> getColumn(name).traits().hasUpdateTrigger());
    }

    /** Returns whether the table may have a trigger, which marks its key, or a generated column. */
    boolean mayChangeValues() {
      return keyNames.stream().anyMatch(name -> getColumn(name).traits().isChecked())
          || columns.keySet().stream().anyMatch(this::isGenerated);
    }

    boolean referencesItself() {
      return table.indexes().definitions().stream()
          .anyMatch(index -> table.schema().name().equals(index.parentTable()));
    }

    Set<String> getKeyNames() {
      return keyNames;
    }

    /** Returns the columns that a header names, or throws an INVALID {@link TwofoldException}. */
    List<Column> resolveHeader(List<String> names) {
      Set<Column> header = new LinkedHashSet<>();
      for (String name : names) {
        Column column = getColumnIgnoringCase(name.strip());
        if (!header.add(column)) {
          throw FieldParser.createError("the header names column " + column.name() + " twice");
        }
      }
      return List.copyOf(header);
    }

    /** Refuses a second header, as in files that were concatenated. */
    static void requireNotHeader(List<Column> header, Map<String, Value> row) {
      if (header.size() > 1
          && header.stream()
              .allMatch(
                  column ->
                      row.get(column.name()) instanceof Value.Text(String text)
                          && text.strip().equalsIgnoreCase(column.name()))) {
        throw FieldParser.createError(
            "the line repeats the header; if it is a row, remove the header and use --no-header or --columns");
      }
    }

    /** Ignores case unless that makes the name ambiguous. */
    private Column getColumnIgnoringCase(String name) {
      List<String> matches = columns.keySet().stream().filter(name::equalsIgnoreCase).toList();
      return getColumn(matches.size() == 1 ? matches.getFirst() : name);
    }

    private Column getColumn(String name) {
      Column column = columns.get(name);
      if (column == null) {
        throw TwofoldException.invalid(
            ErrorCode.UNKNOWN_COLUMN,
            "unknown column '%s'; table %s has %s"
                .formatted(name, table.schema().name(), String.join(", ", columns.keySet())));
      }
      return column;
    }

    @Override
    public Operation parseRecord(JsonInput json) {
      return createOperation(json.asColumns());
    }

    Operation createOperation(Map<String, Value> row) {
      Map<String, Value> key = new HashMap<>();
      Map<String, Value> values = new LinkedHashMap<>();
      row.forEach(
          (name, given) -> {
            Column column = getColumn(name);
            if (column.traits().isGenerated() && !fieldParser.isExport()) {
              if (ignoredColumnNames.add(name)) {
                System.err.printf(
                    "Column %s is generated, so PostgreSQL computes it and the file's values are ignored.%n",
                    name);
              }
              return;
            }
            Value normalized = fieldParser.normalize(column, given);
            Value value = column.convert(normalized);
            if (!column.isWithinBounds(value)) {
              throw TwofoldException.invalid(
                  ErrorCode.BOUND_VIOLATED,
                  "value %s is outside the bounds of column %s".formatted(value.describe(), name));
            }
            String lengthError = column.findLengthError(value);
            if (lengthError != null) {
              throw TwofoldException.invalid(
                  ErrorCode.TYPE_MISMATCH, "column %s: %s".formatted(name, lengthError));
            }
            requireCopiedType(column, value);
            if (fieldParser.isExport() && isRounded(column, normalized, value)) {
              throw TwofoldException.invalid(
                  ErrorCode.TYPE_MISMATCH,
                  "the type of column %s would round the exported value %s; give it the source's type"
                      .formatted(name, normalized.describe()));
            }
            requireVerifiableValue(column, value);
            limits.checkValue(column, value);
            (keyNames.contains(name) ? key : values).put(name, normalized);
          });
      String name = table.schema().name();
      return replaces
          ? new Operation.RowPut(name, key, values)
          : new Operation.RowInsert(name, key, values);
    }

    /** Covers the types that Twofold rounds itself. A dry run finds the others. */
    private static boolean isRounded(Column column, Value given, Value converted) {
      if (column.traits().isReal()) {
        return !column.withTraits(SqlTraits.NONE).convert(given).equals(converted);
      }
      TextHeldType type = column.traits().isOpaqueCopy() ? TextHeldType.findType(column) : null;
      return type != null
          && converted instanceof Value.Text(String text)
          && type.isOtherValue(text, requireNonNull(type.findStoredText(text)));
    }

    private void requireVerifiableValue(Column column, Value value) {
      if (fieldParser.isExport()
          && value instanceof Value.Text(String text)
          && !ExactInputs.isVerifiable(
              sourceTraits.getOrDefault(column.name(), SqlTraits.NONE), column, text)) {
        throw TwofoldException.invalid(
            ErrorCode.TYPE_MISMATCH,
            "the type %s of column %s could round or truncate the exported value %s; give it the source's type, or import this file with --table to let PostgreSQL convert its values"
                .formatted(column.traits().getComparedType(), column.name(), value.describe()));
      }
    }

    private static void requireCopiedType(Column column, Value value) {
      TextHeldType type = column.traits().isOpaqueCopy() ? TextHeldType.findType(column) : null;
      if (type != null
          && value instanceof Value.Text(String text)
          && type.findStoredText(text) == null) {
        throw TwofoldException.invalid(
            ErrorCode.TYPE_MISMATCH,
            "column %s: %s".formatted(column.name(), type.describeUnknownOperand()));
      }
    }

    @Override
    public Object getKey(Operation operation) {
      Map<String, Value> key = new HashMap<>(((Operation.RowOperation) operation).key());
      key.replaceAll((name, value) -> getColumn(name).convert(value));
      return key;
    }

    @Override
    public void validateOperation(Operation operation) {
      RowOperationView row = RowOperationView.of((Operation.RowOperation) operation);
      binder.bind(row, new InternalArgument.ExportedRow(), catalog, new BoundOperation());
    }
  }

  /** A collection, whose records have the fields {@code key} and {@code value}. */
  record DocumentCollection(
      Catalog catalog, String name, boolean replaces, boolean isExport, ExternalLimits limits)
      implements ImportTarget {
    private static final DocumentBinder BINDER = new DocumentBinder(ONE_SHARD_EACH);

    @Override
    public int getId() {
      return catalog.getCollection(name).id();
    }

    @Override
    public Operation parseRecord(JsonInput json) {
      JsonFields fields = json.asObject().allowOnly("key", "value", "id_type", "write_time");
      String key = fields.getString("key");
      String text = fields.get("value").getSourceText();
      String value = isExport ? limits.convertExportedDocument(text) : text;
      return replaces
          ? new Operation.DocumentPut(name, key, value)
          : new Operation.DocumentInsert(name, key, value);
    }

    @Override
    public DocumentAttributes parseAttributes(JsonInput json) {
      Optional<String> idType = json.asObject().find("id_type").map(JsonInput::asString);
      if (idType.isPresent() && !idType.get().equals("long")) {
        throw FieldParser.createError("id_type must be \"long\"");
      }
      return new DocumentAttributes(parseWriteTimeMs(json), idType.isPresent());
    }

    private static long parseWriteTimeMs(JsonInput json) {
      try {
        return json.asObject()
            .find("write_time")
            .map(time -> Instant.parse(time.asString()).toEpochMilli())
            .orElse(0L);
      } catch (DateTimeException | ArithmeticException _) {
        throw FieldParser.createError("write_time must be an RFC 3339 time");
      }
    }

    @Override
    public Object getKey(Operation operation) {
      return ((Operation.DocumentOperation) operation).key();
    }

    @Override
    public void validateOperation(Operation operation) {
      BINDER.bind((Operation.DocumentOperation) operation, catalog);
      limits.checkDocument(getJson(operation));
    }

    private static String getJson(Operation operation) {
      return operation instanceof Operation.DocumentPut put
          ? put.json()
          : ((Operation.DocumentInsert) operation).json();
    }
  }
}
