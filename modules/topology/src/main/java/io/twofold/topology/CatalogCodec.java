package io.twofold.topology;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.replication.ValueCodec;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The encoding of a {@link Catalog}. Format 1 has no version of its own, so later formats put a
 * zero where it has {@code nextId}, and then their version.
 */
public final class CatalogCodec {
  private static final ColumnType[] TYPES = ColumnType.values();
  private static final int FORMAT_VERSION = 2;

  private CatalogCodec() {}

  public static void encode(Catalog catalog, ByteWriter writer) {
    writer
        .writeVarint(catalog.version())
        .writeByte(0)
        .writeByte(FORMAT_VERSION)
        .writeVarint(catalog.nextId())
        .writeList(catalog.tables().values(), CatalogCodec::encodeTable)
        .writeList(
            catalog.collections().values(),
            (collection, output) ->
                output.writeVarint(collection.id()).writeString(collection.name()))
        .writeList(catalog.importedCatalogs(), CatalogCodec::encode);
  }

  public static Catalog decode(ByteReader reader) {
    long version = reader.readVarint();
    int nextId = reader.readVarintAsInt();
    boolean isFormat1 = nextId != 0;
    if (!isFormat1) {
      int formatVersion = reader.readByte();
      if (formatVersion != FORMAT_VERSION) {
        throw new DecodingException(
            "catalog has format version " + formatVersion + ", expected " + FORMAT_VERSION);
      }
      nextId = reader.readVarintAsInt();
    }
    Map<String, Catalog.Table> tables = new LinkedHashMap<>();
    reader
        .readList(input -> decodeTable(input, isFormat1))
        .forEach(table -> tables.put(table.schema().name(), table));
    Map<String, Catalog.DocumentCollection> collections = new LinkedHashMap<>();
    reader
        .readList(
            input -> new Catalog.DocumentCollection(input.readVarintAsInt(), input.readString()))
        .forEach(collection -> collections.put(collection.name(), collection));
    return new Catalog(
        version,
        nextId,
        tables,
        collections,
        isFormat1 ? List.of() : reader.readList(CatalogCodec::decode));
  }

  private static void encodeTable(Catalog.Table table, ByteWriter writer) {
    TableSchema schema = table.schema();
    writer
        .writeVarint(table.id())
        .writeString(schema.name())
        .writeList(schema.partitionKey(), (name, output) -> output.writeString(name))
        .writeList(schema.clusteringKey(), (name, output) -> output.writeString(name))
        .writeList(schema.columns(), CatalogCodec::encodeColumn)
        .writeList(table.droppedIndexes(), (index, output) -> output.writeVarint(index))
        .writeVarint(table.alteredVersion());
  }

  private static Catalog.Table decodeTable(ByteReader reader, boolean isFormat1) {
    return new Catalog.Table(
        reader.readVarintAsInt(),
        new TableSchema(
            reader.readString(),
            reader.readList(ByteReader::readString),
            reader.readList(ByteReader::readString),
            reader.readList(CatalogCodec::decodeColumn)),
        isFormat1 ? List.of() : reader.readList(ByteReader::readVarintAsInt),
        isFormat1 ? 0 : reader.readVarint());
  }

  private static void encodeColumn(Column column, ByteWriter writer) {
    writer.writeString(column.name()).writeEnum(column.type());
    if (column.type() == ColumnType.DECIMAL) {
      writer.writeByte(column.precision()).writeByte(column.scale());
    }
    writer.writeBoolean(column.nullable());
    for (Value value : Arrays.asList(column.defaultValue(), column.min(), column.max())) {
      writer.writeOptional(value == null ? null : column.toStored(value), ValueCodec::encode);
    }
  }

  private static Column decodeColumn(ByteReader reader) {
    String name = reader.readString();
    ColumnType type = reader.readEnum(TYPES);
    Column plain =
        type == ColumnType.DECIMAL
            ? Column.ofDecimal(name, reader.readByte(), reader.readByte())
            : Column.of(name, type);
    Function<ByteReader, Value> decoder = input -> plain.fromStored(ValueCodec.decode(input));
    return new Column(
        name,
        type,
        reader.readBoolean(),
        reader.readOptional(decoder),
        reader.readOptional(decoder),
        reader.readOptional(decoder),
        plain.precision(),
        plain.scale());
  }
}
