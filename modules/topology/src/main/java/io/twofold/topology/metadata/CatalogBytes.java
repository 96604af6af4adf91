package io.twofold.topology.metadata;

import com.google.common.collect.MapMaker;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.twofold.api.SchemaProtos;
import io.twofold.api.v1.Proto;
import io.twofold.model.Catalog;
import io.twofold.model.SqlTraits;
import io.twofold.runtime.ByteWriter;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Converts between a catalog and the bytes of its protobuf message. Every change sends the whole
 * catalog, on event loops, so each table is converted once and then only copied. The caches keep an
 * entry for as long as its table is referenced. Thread-safe.
 */
public final class CatalogBytes {
  private static final int TABLE_TAG =
      Proto.Catalog.TABLES_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  /** A table's whole field of the message, and what selects the catalog's format. */
  private record Field(ByteString bytes, boolean hasChangedDefault) {}

  /** By the table's identity, since its hash code visits every column. */
  private static final Map<Catalog.Table, Field> FIELDS = new MapMaker().weakKeys().makeMap();

  private static final Map<ByteString, WeakReference<Catalog.Table>> TABLES =
      Collections.synchronizedMap(new WeakHashMap<>());

  private CatalogBytes() {}

  static byte[] encodeCatalog(Catalog catalog) {
    Proto.Catalog rest = SchemaProtos.toProto(catalog.withTables(catalog.version(), Map.of()));
    // Fields are written by ascending number, and these two precede the tables.
    Proto.Catalog start =
        Proto.Catalog.newBuilder()
            .setVersion(rest.getVersion())
            .setNextId(rest.getNextId())
            .build();
    ByteString restBytes = rest.toByteString();
    ByteWriter writer = new ByteWriter().writeRaw(start.toByteArray());
    for (Catalog.Table table : catalog.tables().values()) {
      ByteString field = getOrEncodeField(table).bytes;
      int offset = writer.extend(field.size());
      field.copyTo(writer.array(), offset);
    }
    return writer
        .writeRaw(restBytes.substring(start.getSerializedSize()).toByteArray())
        .toByteArray();
  }

  static Catalog decodeCatalog(byte[] bytes) throws IOException {
    Map<String, Catalog.Table> tables = new LinkedHashMap<>();
    ByteWriter rest = new ByteWriter();
    for (CodedInputStream input = CodedInputStream.newInstance(bytes); !input.isAtEnd(); ) {
      int start = input.getTotalBytesRead();
      int tag = input.readTag();
      input.skipField(tag);
      int length = input.getTotalBytesRead() - start;
      if (tag == TABLE_TAG) {
        Catalog.Table table = getOrDecodeTable(ByteString.copyFrom(bytes, start, length));
        tables.put(table.schema().name(), table);
      } else {
        rest.writeRaw(bytes, start, length);
      }
    }
    Catalog catalog = SchemaProtos.fromProto(Proto.Catalog.parseFrom(rest.toByteArray()));
    return catalog.withTables(catalog.version(), tables);
  }

  /** Returns how much {@code table} adds to the message. */
  public static int getTableSize(Catalog.Table table) {
    return getOrEncodeField(table).bytes.size();
  }

  static boolean hasChangedDefaults(Catalog catalog) {
    return catalog.tables().values().stream()
        .anyMatch(table -> getOrEncodeField(table).hasChangedDefault);
  }

  private static Field getOrEncodeField(Catalog.Table table) {
    return FIELDS.computeIfAbsent(
        table,
        _ -> {
          Catalog single = new Catalog(0, 0, Map.of(table.schema().name(), table), Map.of());
          return new Field(
              SchemaProtos.toProto(single).toByteString(), SqlTraits.hasChangedDefaults(single));
        });
  }

  private static Catalog.Table getOrDecodeTable(ByteString field)
      throws InvalidProtocolBufferException {
    WeakReference<Catalog.Table> reference = TABLES.get(field);
    Catalog.Table table = reference == null ? null : reference.get();
    if (table == null) {
      table =
          SchemaProtos.fromProto(Proto.Catalog.parseFrom(field))
              .tables()
              .values()
              .iterator()
              .next();
      // The key must be the instance that lives as long as the table.
      ByteString ownField = getOrEncodeField(table).bytes;
      if (ownField.equals(field)) {
        TABLES.remove(field);
        TABLES.put(ownField, new WeakReference<>(table));
      }
    }
    return table;
  }
}
