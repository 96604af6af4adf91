package io.twofold.topology.metadata;

import io.twofold.api.SchemaProtos;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.FormerDefinitions;
import io.twofold.model.IndexSortTypes;
import io.twofold.model.KeyType;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.TableIndexes;
import io.twofold.model.TableSchema;
import io.twofold.model.Tiering;
import io.twofold.replication.ValueCodec;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Stores a {@link Catalog} as its protobuf message, and reads format 1 too. That has no version of
 * its own, so later formats put zeros where it has {@code version} and {@code nextId}. Format 2
 * lacks some fields, and format 3 only {@code attached_version}. Format 4 has {@code store_imports}
 * in place of {@code imports}, and no {@code detachments}. Format 6 is format 5 followed by a
 * {@link ShardMap}. A catalog with the founding map has format 5. Format 7 has an optional map, and
 * marks definitions that release 0.5.0 would ignore. Format 8 adds the former definitions, and
 * format 9 the {@link Tiering}.
 */
public final class CatalogCodec {
  private static final int FORMAT_VERSION = 5;
  private static final int SHARD_MAP_FORMAT_VERSION = 6;

  private static final int VERSION_6_FORMAT_VERSION = 7;

  private static final int FORMER_DEFINITIONS_FORMAT_VERSION = 8;
  private static final int TIERING_FORMAT_VERSION = 9;

  /** Has an optional tiering, and marks definitions that release 0.7.0 would misread. */
  private static final int VERSION_8_FORMAT_VERSION = 10;

  private CatalogCodec() {}

  public static void encode(Catalog catalog, ByteWriter writer) {
    ShardMap shardMap = catalog.changedShardMap();
    int earlierFormat = shardMap == null ? FORMAT_VERSION : SHARD_MAP_FORMAT_VERSION;
    String coldUrl = catalog.tiering().url();
    boolean hasVersion8Definition =
        IndexSortTypes.hasFurtherTypes(catalog) || CatalogBytes.hasChangedDefaults(catalog);
    boolean needsClusterVersion7 =
        hasVersion8Definition
            || coldUrl != null
            || FormerDefinitions.isUsedIn(catalog)
            || IndexSortTypes.isUsedIn(catalog);
    int laterFormat =
        needsClusterVersion7 ? FORMER_DEFINITIONS_FORMAT_VERSION : VERSION_6_FORMAT_VERSION;
    boolean isLaterFormat = needsClusterVersion6(catalog) || needsClusterVersion7;
    int format =
        coldUrl != null ? TIERING_FORMAT_VERSION : isLaterFormat ? laterFormat : earlierFormat;
    writer
        .writeByte(0)
        .writeByte(0)
        .writeByte(hasVersion8Definition ? VERSION_8_FORMAT_VERSION : format)
        .writeBytes(CatalogBytes.encodeCatalog(catalog));
    if (isLaterFormat) {
      writer.writeBoolean(shardMap != null);
    }
    if (shardMap != null) {
      encodeShardMap(shardMap, writer);
    }
    if (needsClusterVersion7) {
      writer.writeList(
          catalog.formerDefinitions(),
          (former, output) -> encode(former.withoutImported(), output));
    }
    if (hasVersion8Definition) {
      writer.writeBoolean(coldUrl != null);
    }
    if (coldUrl != null) {
      Tiering tiering = catalog.tiering();
      writer.writeString(coldUrl).writeVarint(tiering.generation()).writeVarint(tiering.floor());
      writer.writeList(
          tiering.policies(),
          (policy, output) ->
              output.writeVarint(policy.collectionId()).writeVarint(policy.afterMs()));
    }
  }

  /**
   * Returns {@code after} with the {@link FormerDefinitions} that it replaces in {@code before}.
   */
  public static Catalog recordFormerDefinitions(Catalog before, Catalog after) {
    return FormerDefinitions.recordChange(
        before, after, definitions -> SchemaProtos.toProto(definitions).getSerializedSize());
  }

  /** Backups and the archive hold the catalog, so the previous release refuses those too (R166). */
  private static boolean needsClusterVersion6(Catalog catalog) {
    return catalog.tables().values().stream().anyMatch(table -> table.indexes().hasConstraint())
        || catalog.collections().values().stream()
            .anyMatch(
                collection ->
                    !collection.indexes().equals(TableIndexes.NONE)
                        || collection.keyType() != KeyType.STRING);
  }

  public static Catalog decode(ByteReader reader) {
    long version = reader.readVarint();
    int nextId = reader.readVarintAsInt();
    if (nextId != 0) {
      return decodeFormat1(version, nextId, reader);
    }
    int formatVersion = reader.readByte();
    if (formatVersion < 2 || formatVersion > VERSION_8_FORMAT_VERSION) {
      throw new DecodingException(
          "catalog has format version "
              + formatVersion
              + ", expected 2 to "
              + VERSION_8_FORMAT_VERSION);
    }
    try {
      Catalog catalog = CatalogBytes.decodeCatalog(reader.readBytes());
      if (formatVersion == SHARD_MAP_FORMAT_VERSION
          || (formatVersion >= VERSION_6_FORMAT_VERSION && reader.readBoolean())) {
        catalog = catalog.withShardMap(decodeShardMap(reader));
      }
      if (formatVersion >= FORMER_DEFINITIONS_FORMAT_VERSION) {
        catalog = catalog.withFormerDefinitions(reader.readList(CatalogCodec::decode));
      }
      return formatVersion == TIERING_FORMAT_VERSION
              || (formatVersion == VERSION_8_FORMAT_VERSION && reader.readBoolean())
          ? catalog.withTiering(decodeTiering(reader))
          : catalog;
    } catch (IOException e) {
      throw new DecodingException("malformed catalog: " + e.getMessage());
    }
  }

  private static Tiering decodeTiering(ByteReader reader) {
    return new Tiering(
        reader.readString(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readList(input -> new Tiering.Policy(input.readVarintAsInt(), input.readVarint())));
  }

  private static void encodeShardMap(ShardMap shardMap, ByteWriter writer) {
    ShardCounts counts = shardMap.getFoundingCounts();
    writer
        .writeVarint(counts.coordinator())
        .writeVarint(counts.row())
        .writeVarint(counts.document())
        .writeList(
            shardMap.listSplits(),
            (split, output) ->
                output.writeVarint(split.parent().code()).writeVarint(split.catalogVersion()));
  }

  private static ShardMap decodeShardMap(ByteReader reader) {
    ShardMap shardMap =
        ShardMap.createFounding(
            new ShardCounts(
                readShardCount(reader), readShardCount(reader), readShardCount(reader)));
    for (int remainingCount = reader.readVarintAsInt(); remainingCount > 0; remainingCount--) {
      try {
        shardMap =
            shardMap.withSplit(ShardId.fromCode(reader.readVarintAsInt()), reader.readVarint());
      } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
        throw new DecodingException("malformed shard map: " + e.getMessage());
      }
    }
    return shardMap;
  }

  private static int readShardCount(ByteReader reader) {
    int count = reader.readVarintAsInt();
    if (count < 1 || count > ShardId.MAX_SHARDS_PER_ROLE) {
      throw new DecodingException(
          "shard count is " + count + ", expected 1 to " + ShardId.MAX_SHARDS_PER_ROLE);
    }
    return count;
  }

  private static Catalog decodeFormat1(long version, int nextId, ByteReader reader) {
    Map<String, Catalog.Table> tables = new LinkedHashMap<>();
    reader
        .readList(CatalogCodec::decodeFormat1Table)
        .forEach(table -> tables.put(table.schema().name(), table));
    Map<String, Catalog.DocumentCollection> collections = new LinkedHashMap<>();
    reader
        .readList(
            input -> new Catalog.DocumentCollection(input.readVarintAsInt(), input.readString()))
        .forEach(collection -> collections.put(collection.name(), collection));
    return new Catalog(version, nextId, tables, collections);
  }

  private static Catalog.Table decodeFormat1Table(ByteReader reader) {
    return new Catalog.Table(
        reader.readVarintAsInt(),
        new TableSchema(
            reader.readString(),
            reader.readList(ByteReader::readString),
            reader.readList(ByteReader::readString),
            reader.readList(CatalogCodec::decodeFormat1Column)));
  }

  private static Column decodeFormat1Column(ByteReader reader) {
    return Column.ofStored(
        reader.readString(),
        reader.readEnum(ColumnType.values()),
        reader.readBoolean(),
        reader.readOptional(ValueCodec::decode),
        reader.readOptional(ValueCodec::decode),
        reader.readOptional(ValueCodec::decode),
        0,
        0);
  }
}
