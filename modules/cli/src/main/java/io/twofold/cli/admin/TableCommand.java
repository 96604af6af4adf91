package io.twofold.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.SchemaChange;
import io.twofold.model.SqlTraits;
import io.twofold.model.StoreName;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.server.json.AttachmentJson;
import io.twofold.server.json.ReplyJson;
import io.twofold.server.json.SchemaJson;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code twofold table}. */
@Command(
    name = "table",
    description = "List, describe, create, alter, attach, detach and drop tables.",
    subcommands = {AttachTableCommand.class, DetachTableCommand.class})
public final class TableCommand {
  private static final String TABLE_HELP = "The table's name.";
  private static final String COLUMN_HELP = "The column's name.";
  private static final String INDEX_HELP = "The index's name.";
  private static final Pattern DECIMAL_TYPE =
      Pattern.compile("decimal\\((\\d{1,9})(?:, ?(\\d{1,9}))?\\)");

  @Command(name = "list", description = "List the tables.")
  void listTables(@Mixin AdminOptions options) {
    printTables(options, options.call(TwofoldClient::getCatalog));
  }

  static void printTables(AdminOptions options, Catalog catalog) {
    TextTable text = new TextTable("TABLE", "PARTITION KEY", "CLUSTERING KEY", "COLUMNS");
    for (Catalog.Table table : catalog.tables().values()) {
      TableSchema schema = table.schema();
      text.addRow(
          schema.name(),
          String.join(", ", schema.partitionKey()),
          String.join(", ", schema.clusteringKey()),
          schema.columns().size());
    }
    options.print(SchemaJson.encodeTables(catalog), text.format());
  }

  @Command(name = "describe", description = "Show a table's columns.")
  void describeTable(
      @Parameters(paramLabel = "TABLE", description = TABLE_HELP) String name,
      @Mixin AdminOptions options) {
    printTable(options, options.call(TwofoldClient::getCatalog), name);
  }

  @Command(name = "create", description = "Create a table, unless an identical one exists.")
  void createTable(
      @Parameters(
              paramLabel = "FILE",
              description = "The body of POST /v1/tables, or - for standard input.")
          String fileName,
      @Mixin AdminOptions options)
      throws IOException {
    TableSchema schema = SchemaJson.readTable(AdminOptions.readJson(fileName));
    printTable(
        options,
        options.call(client -> client.changeSchema(new SchemaChange.CreateTable(schema))),
        schema.name());
  }

  @Command(
      name = "next-values",
      description =
          "Draw values from the sequence of an attached table's serial or identity column.")
  void fetchNextValues(
      @Parameters(paramLabel = "TABLE", description = TABLE_HELP) String tableName,
      @Parameters(paramLabel = "COLUMN", description = COLUMN_HELP) String name,
      @Option(
              names = "--count",
              paramLabel = "N",
              defaultValue = "1",
              description = "How many, up to 10000. Default: 1.")
          int count,
      @Mixin AdminOptions options) {
    List<Long> values = options.call(client -> client.fetchNextValues(tableName, name, count));
    options.print(
        AttachmentJson.encodeValues(values),
        values.stream().map(String::valueOf).collect(joining("\n")));
  }

  @Command(
      name = "add-column",
      description =
          "Add a column while the table is in use. Existing rows take its default, or null.")
  void addColumn(
      @Parameters(paramLabel = "TABLE", description = TABLE_HELP) String tableName,
      @Parameters(paramLabel = "COLUMN", description = "The new column's name.") String name,
      @Parameters(
              paramLabel = "TYPE",
              description =
                  "int64, float64, decimal(PRECISION,SCALE), string, bool, bytes, timestamp, date or uuid.")
          String typeLabel,
      @Option(
              names = "--precision",
              paramLabel = "N",
              description = "The digits of a decimal, up to 18.")
          int precision,
      @Option(names = "--scale", paramLabel = "N", description = "The digits after its point.")
          int scale,
      @Option(names = "--nullable", description = "Allow null. Required without --default.")
          boolean nullable,
      @Option(
              names = "--default",
              paramLabel = "VALUE",
              description = "The value of existing rows, and of writes that omit the column.")
          @Nullable String defaultValue,
      @Option(names = "--min", paramLabel = "VALUE", description = "The inclusive lower bound.")
          @Nullable String min,
      @Option(names = "--max", paramLabel = "VALUE", description = "The inclusive upper bound.")
          @Nullable String max,
      @Option(
              names = "--max-length",
              paramLabel = "N",
              description = "The most characters of a string.")
          int maxLength,
      @Mixin AdminOptions options) {
    Matcher decimal = DECIMAL_TYPE.matcher(typeLabel);
    boolean hasArguments = decimal.matches();
    ColumnType type = hasArguments ? ColumnType.DECIMAL : SchemaJson.parseType(typeLabel);
    Column column =
        new Column(
            name,
            type,
            nullable,
            parseValue("--default", type, defaultValue),
            parseValue("--min", type, min),
            parseValue("--max", type, max),
            hasArguments ? Integer.parseInt(decimal.group(1)) : precision,
            hasArguments && decimal.group(2) != null ? Integer.parseInt(decimal.group(2)) : scale,
            maxLength);
    changeColumn(options, new SchemaChange.AddColumn(tableName, column));
  }

  @Command(name = "rename-column", description = "Rename a column while the table is in use.")
  void renameColumn(
      @Parameters(paramLabel = "TABLE", description = TABLE_HELP) String tableName,
      @Parameters(paramLabel = "OLD", description = COLUMN_HELP) String oldName,
      @Parameters(paramLabel = "NEW", description = "Its new name.") String newName,
      @Mixin AdminOptions options) {
    changeColumn(options, new SchemaChange.RenameColumn(tableName, oldName, newName));
  }

  @Command(
      name = "drop-column",
      description = "Delete a column and its values while the table is in use.")
  void dropColumn(
      @Parameters(paramLabel = "TABLE", description = TABLE_HELP) String tableName,
      @Parameters(paramLabel = "COLUMN", description = COLUMN_HELP) String name,
      @Option(names = "--yes", description = "Confirm the deletion.") boolean isConfirmed,
      @Mixin AdminOptions options) {
    if (!isConfirmed) {
      throw new CommandException(
          "dropping column " + name + " deletes its values; add --yes to confirm");
    }
    changeColumn(options, new SchemaChange.DropColumn(tableName, name));
  }

  @Command(
      name = "set-bounds",
      description =
          "Change a column's min or max while the table is in use, unless a row violates them.")
  void setBounds(
      @Parameters(paramLabel = "TABLE", description = TABLE_HELP) String tableName,
      @Parameters(paramLabel = "COLUMN", description = COLUMN_HELP) String name,
      @Option(
              names = "--min",
              paramLabel = "VALUE",
              description = "The inclusive lower bound, or 'none'. Default: unchanged.")
          @Nullable String min,
      @Option(
              names = "--max",
              paramLabel = "VALUE",
              description = "The inclusive upper bound, or 'none'. Default: unchanged.")
          @Nullable String max,
      @Mixin AdminOptions options) {
    ColumnType type =
        options.call(TwofoldClient::getCatalog).getTable(tableName).schema().getColumn(name).type();
    changeColumn(
        options,
        new SchemaChange.SetBounds(
            tableName, name, parseBound("--min", type, min), parseBound("--max", type, max)));
  }

  @Command(
      name = "add-index",
      description = "Add a secondary index while the table is in use, and wait until it serves.")
  void addIndex(
      @Parameters(index = "0", paramLabel = "TABLE", description = TABLE_HELP) String tableName,
      @Parameters(index = "1", paramLabel = "INDEX", description = INDEX_HELP) String name,
      @Parameters(
              index = "2..*",
              arity = "1..*",
              paramLabel = "COLUMN",
              description = "Its columns, in order.")
          List<String> columns,
      @Option(
              names = "--unique",
              description = "Abort a write that gives two rows the same values.")
          boolean isUnique,
      @Option(
              names = "--references",
              paramLabel = "TABLE",
              description =
                  "Make it a foreign key: the values must be the key of a row of this table.")
          @Nullable String parentTable,
      @Mixin AdminOptions options) {
    IndexCommands.changeIndex(
        options, new SchemaChange.AddIndex(tableName, name, columns, isUnique, parentTable));
  }

  @Command(name = "drop-index", description = "Delete a secondary index. The rows stay.")
  void dropIndex(
      @Parameters(paramLabel = "TABLE", description = TABLE_HELP) String tableName,
      @Parameters(paramLabel = "INDEX", description = INDEX_HELP) String name,
      @Mixin AdminOptions options) {
    IndexCommands.changeIndex(options, new SchemaChange.DropIndex(tableName, name));
  }

  @Command(name = "list-indexes", description = "List a table's secondary indexes.")
  void listIndexes(
      @Parameters(paramLabel = "TABLE", description = TABLE_HELP) String name,
      @Mixin AdminOptions options) {
    IndexCommands.listIndexes(options, StoreName.ofTable(name));
  }

  @Command(
      name = "set-expiry",
      description = "Delete each row a period after the time in one of its columns.")
  void setExpiry(
      @Parameters(paramLabel = "TABLE", description = TABLE_HELP) String name,
      @Option(
              names = "--column",
              paramLabel = "COLUMN",
              description = "A timestamp or date column. Null never expires.")
          @Nullable String column,
      @Option(
              names = "--after",
              required = true,
              paramLabel = "DURATION",
              description = ExpiryCommand.AFTER_HELP)
          String after,
      @Mixin AdminOptions options) {
    ExpiryCommand.setPolicy(options, StoreName.ofTable(name), column, after);
  }

  @Command(name = "drop", description = "Delete a table and all of its rows.")
  void dropTable(
      @Parameters(paramLabel = "TABLE", description = TABLE_HELP) String name,
      @Option(names = "--yes", description = "Confirm the deletion.") boolean isConfirmed,
      @Mixin AdminOptions options) {
    if (!isConfirmed) {
      throw new CommandException(
          "dropping table " + name + " deletes its rows; add --yes to confirm");
    }
    options.call(client -> client.changeSchema(new SchemaChange.DropTable(name)));
    options.print(SchemaJson.encodeName(name), "Dropped table " + name);
  }

  private static void changeColumn(AdminOptions options, SchemaChange.ColumnChange change) {
    printTable(options, options.call(client -> client.changeSchema(change)), change.table());
  }

  private static @Nullable Value parseBound(
      String optionName, ColumnType type, @Nullable String text) {
    return "none".equals(text) || "null".equals(text)
        ? Value.NULL
        : parseValue(optionName, type, text);
  }

  private static @Nullable Value parseValue(
      String optionName, ColumnType type, @Nullable String text) {
    return text == null ? null : SchemaJson.parseUnquotedValue(optionName, type, text);
  }

  static void printTable(AdminOptions options, Catalog catalog, String name) {
    TableSchema schema = catalog.getTable(name).schema();
    TextTable text = new TextTable("COLUMN", "TYPE", "KEY", "NULLABLE", "DEFAULT", "MIN", "MAX");
    for (Column column : schema.columns()) {
      String keyKind = schema.clusteringKey().contains(column.name()) ? "clustering" : "";
      text.addRow(
          column.name(),
          column.describeType()
              + (column.maxLength() > 0 ? ", max_length " + column.maxLength() : "")
              + (column.traits().equals(SqlTraits.NONE)
                  ? ""
                  : " (" + column.traits().describe() + ")"),
          schema.partitionKey().contains(column.name()) ? "partition" : keyKind,
          column.nullable() ? "yes" : "no",
          (column.hasOutdatedDefault() ? "formerly " : "") + formatValue(column.defaultValue()),
          formatValue(column.min()),
          formatValue(column.max()));
    }
    options.print(SchemaJson.encodeTable(schema), text.format());
  }

  private static String formatValue(@Nullable Value value) {
    return value == null ? "" : new String(ReplyJson.encodeValue(value).toBytes(), UTF_8).strip();
  }
}
