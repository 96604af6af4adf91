package io.twofold.transfer.export;

import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BOOLEAN;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.DOUBLE;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT32;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;

import io.twofold.configuration.CommandException;
import io.twofold.model.Column;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.ByteWriter;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/** The Parquet columns of a table or a collection, and how a record fills them. */
record ParquetLayout<T>(
    MessageType schema, ParquetProperties properties, BiConsumer<T, RecordConsumer> encoder) {
  private static final int UUID_BYTES = 16;

  /** The library logs a warning for each file that has such a decimal in an INT64. */
  private static final int INT32_DIGITS = 9;

  /** A document's text stays verbatim, so its numbers are exact. */
  static ParquetLayout<ExportedDocument> ofCollection(String name) {
    return new ParquetLayout<>(
        new MessageType(
            name,
            Types.required(BINARY).as(LogicalTypeAnnotation.stringType()).named("key"),
            Types.optional(INT64)
                .as(
                    LogicalTypeAnnotation.timestampType(
                        true, LogicalTypeAnnotation.TimeUnit.MILLIS))
                .named("write_time"),
            Types.required(BINARY).as(LogicalTypeAnnotation.jsonType()).named("value")),
        ParquetProperties.builder()
            .withDictionaryEncoding(false)
            .withStatisticsEnabled("value", false)
            // A few large documents must not share a page.
            .withMinRowCountForPageSizeCheck(1)
            .estimateRowCountForPageSizeCheck(false)
            .build(),
        (document, consumer) -> {
          writeField(
              consumer, "key", 0, () -> consumer.addBinary(Binary.fromString(document.key())));
          if (document.writeTimeMs() != 0) {
            writeField(consumer, "write_time", 1, () -> consumer.addLong(document.writeTimeMs()));
          }
          writeField(
              consumer,
              "value",
              2,
              () -> consumer.addBinary(Binary.fromConstantByteArray(document.text())));
        });
  }

  static ParquetLayout<Map<String, Value>> ofTable(
      TableSchema table, ExportOptions.TimestampType timestamps) {
    List<Column> columns = table.columns();
    return new ParquetLayout<>(
        new MessageType(
            table.name(), columns.stream().map(column -> toType(column, timestamps)).toList()),
        ParquetProperties.builder().withMinRowCountForPageSizeCheck(8).build(),
        (row, consumer) -> {
          for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            Value value = row.getOrDefault(column.name(), Value.NULL);
            if (!(value instanceof Value.Null)) {
              writeField(
                  consumer,
                  column.name(),
                  index,
                  () -> addValue(consumer, table, column, value, timestamps));
            }
          }
        });
  }

  private static Type toType(Column column, ExportOptions.TimestampType timestamps) {
    Type.Repetition repetition =
        column.nullable() ? Type.Repetition.OPTIONAL : Type.Repetition.REQUIRED;
    var builder =
        switch (column.type()) {
          case INT64 -> Types.primitive(INT64, repetition);
          case FLOAT64 -> Types.primitive(DOUBLE, repetition);
          case STRING -> Types.primitive(BINARY, repetition).as(LogicalTypeAnnotation.stringType());
          case BOOL -> Types.primitive(BOOLEAN, repetition);
          case BYTES -> Types.primitive(BINARY, repetition);
          case TIMESTAMP ->
              timestamps == ExportOptions.TimestampType.STRING
                  ? Types.primitive(BINARY, repetition).as(LogicalTypeAnnotation.stringType())
                  : Types.primitive(INT64, repetition)
                      .as(
                          LogicalTypeAnnotation.timestampType(
                              true, LogicalTypeAnnotation.TimeUnit.MICROS));
          case DECIMAL ->
              Types.primitive(column.precision() > INT32_DIGITS ? INT64 : INT32, repetition)
                  .as(LogicalTypeAnnotation.decimalType(column.scale(), column.precision()));
          case DATE -> Types.primitive(INT32, repetition).as(LogicalTypeAnnotation.dateType());
          case UUID ->
              Types.primitive(FIXED_LEN_BYTE_ARRAY, repetition)
                  .length(UUID_BYTES)
                  .as(LogicalTypeAnnotation.uuidType());
        };
    return builder.named(column.name());
  }

  private static void addValue(
      RecordConsumer consumer,
      TableSchema table,
      Column column,
      Value value,
      ExportOptions.TimestampType timestamps) {
    switch (value) {
      case Value.Int64(long number) -> consumer.addLong(number);
      case Value.Float64(double number) -> consumer.addDouble(number);
      case Value.Text(String text) -> consumer.addBinary(Binary.fromString(text));
      case Value.Bool(boolean flag) -> consumer.addBoolean(flag);
      case Value.Bytes(byte[] bytes) -> consumer.addBinary(Binary.fromConstantByteArray(bytes));
      case Value.Timestamp(Instant time) when timestamps == ExportOptions.TimestampType.STRING ->
          consumer.addBinary(Binary.fromString(time.toString()));
      case Value.Timestamp(Instant time) -> consumer.addLong(toMicroseconds(time, table, column));
      case Value.Decimal(BigDecimal number) when column.precision() <= INT32_DIGITS ->
          consumer.addInteger(number.setScale(column.scale()).unscaledValue().intValueExact());
      case Value.Decimal(BigDecimal number) ->
          consumer.addLong(number.setScale(column.scale()).unscaledValue().longValueExact());
      case Value.Date(LocalDate date) -> consumer.addInteger(Math.toIntExact(date.toEpochDay()));
      case Value.Uuid(UUID uuid) ->
          consumer.addBinary(
              Binary.fromConstantByteArray(
                  new ByteWriter(UUID_BYTES)
                      .writeLong(uuid.getMostSignificantBits())
                      .writeLong(uuid.getLeastSignificantBits())
                      .toByteArray()));
      case Value.Null _ -> throw new IllegalArgumentException("a null has no Parquet value");
    }
  }

  private static long toMicroseconds(Instant time, TableSchema table, Column column) {
    if (time.getNano() % 1_000 != 0
        || Math.abs(time.getEpochSecond()) >= Long.MAX_VALUE / 1_000_000) {
      throw new CommandException(
          "column %s of table %s has the time %s, which microseconds cannot hold; export to another --output with --timestamps string"
              .formatted(column.name(), table.name(), time));
    }
    return time.getEpochSecond() * 1_000_000 + time.getNano() / 1_000;
  }

  private static void writeField(
      RecordConsumer consumer, String name, int index, Runnable valueWriter) {
    consumer.startField(name, index);
    valueWriter.run();
    consumer.endField(name, index);
  }
}
