package io.twofold.api;

import io.twofold.api.v1.Proto;
import io.twofold.api.wire.ValueWire;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.KeyType;
import io.twofold.model.SchemaChange;
import io.twofold.model.SqlTraits;
import io.twofold.model.TableSchema;
import io.twofold.model.Tiering;
import io.twofold.model.Value;
import io.twofold.model.WeakCache;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Converts schemas, their changes and the catalog. */
public final class SchemaProtos {
  /** Versions of the catalog share their unchanged tables, since each snapshot retains one. */
  private static final WeakCache<Catalog.Table, Catalog.Table> TABLES =
      new WeakCache<>(table -> table);

  private SchemaProtos() {}

  public static Proto.SchemaChange toProto(SchemaChange change) {
    Proto.SchemaChange.Builder proto = Proto.SchemaChange.newBuilder();
    if (change instanceof SchemaChange.CreateTable create) {
      proto.setCreateTable(toProto(create.schema(), false));
    } else if (change instanceof SchemaChange.CreateCollection create) {
      if (create.keyType() == KeyType.STRING) {
        proto.setCreateCollection(create.name());
      } else {
        proto
            .getCreateCollectionWithOptionsBuilder()
            .setName(create.name())
            .setKeyType(create.keyType().getLabel());
      }
    } else if (change instanceof SchemaChange.AttachCollectionWithOptions attach) {
      proto
          .getAttachCollectionWithOptionsBuilder()
          .setName(attach.name())
          .setKeyType(attach.keyType() == null ? "" : attach.keyType().getLabel())
          .setAlter(attach.mayAlter());
    } else if (change instanceof SchemaChange.AttachTable attach) {
      proto.setAttachTable(attach.name());
    } else if (change instanceof SchemaChange.AttachCollection attach) {
      proto.setAttachCollection(attach.name());
    } else if (change instanceof SchemaChange.AttachAllTables attach) {
      proto.getAttachAllTablesBuilder().setManagedOnly(attach.isManagedOnly());
    } else if (change instanceof SchemaChange.AlterAndAttachTables attach) {
      proto.setAlterAndAttachTables(AttachmentProtos.encodeNames(attach.names()));
    } else if (change instanceof SchemaChange.DetachTables detach) {
      proto.setDetachTables(AttachmentProtos.encodeNames(detach.names()));
    } else if (change instanceof SchemaChange.DetachTable detach) {
      proto.setDetachTable(detach.name());
    } else if (change instanceof SchemaChange.DetachCollection detach) {
      proto.setDetachCollection(detach.name());
    } else if (change instanceof SchemaChange.AddColumn add) {
      proto.setAddColumn(
          Proto.AddColumn.newBuilder()
              .setTable(add.table())
              .setColumn(toProto(add.column(), false)));
    } else if (change instanceof SchemaChange.RenameColumn rename) {
      proto
          .getRenameColumnBuilder()
          .setTable(rename.table())
          .setColumn(rename.column())
          .setNewName(rename.newName());
    } else if (change instanceof SchemaChange.DropColumn drop) {
      proto.getDropColumnBuilder().setTable(drop.table()).setColumn(drop.column());
    } else if (change instanceof SchemaChange.SetBounds bounds) {
      Proto.SetBounds.Builder builder =
          proto.getSetBoundsBuilder().setTable(bounds.table()).setColumn(bounds.column());
      Optional.ofNullable(bounds.min()).map(ValueWire::toProto).ifPresent(builder::setMin);
      Optional.ofNullable(bounds.max()).map(ValueWire::toProto).ifPresent(builder::setMax);
    } else if (change instanceof SchemaChange.ExpiryChange expiry) {
      ExpiryProtos.encodeChange(expiry, proto);
    } else if (change instanceof SchemaChange.CollectionIndexChange index) {
      IndexProtos.encodeChange(index, proto);
    } else if (change instanceof SchemaChange.IndexChange index) {
      IndexProtos.encodeChange(index, proto);
    } else if (change instanceof SchemaChange.DropTable drop) {
      proto.setDropTable(drop.name());
    } else {
      proto.setDropCollection(((SchemaChange.DropCollection) change).name());
    }
    return proto.build();
  }

  public static Proto.Catalog toProto(Catalog catalog) {
    Proto.Catalog.Builder proto =
        Proto.Catalog.newBuilder()
            .setVersion(catalog.version())
            .setNextId(catalog.nextId())
            .setFeedId(catalog.feedId());
    catalog
        .importedCatalogs()
        .forEach(imported -> proto.addImportedCatalogs(encodeImported(imported)));
    catalog
        .imports()
        .listRecords()
        .forEach(record -> proto.addImports(ImportProtos.toProto(record)));
    for (Catalog.PendingChange pending : catalog.pendingChanges()) {
      proto
          .addPendingChangesBuilder()
          .setVersion(pending.version())
          .setChange(toProto(pending.change()))
          .setStoreId(pending.storeId());
    }
    for (Catalog.Detachment detachment : catalog.detachments()) {
      Proto.Catalog.Detachment.Builder builder =
          proto
              .addDetachmentsBuilder()
              .setStoreId(detachment.storeId())
              .setTable(detachment.isTable())
              .setStartVersion(detachment.startVersion())
              .setFinished(detachment.isFinished())
              .addAllMinFences(detachment.minFences());
      if (detachment.table() != null) {
        builder.setDefinition(encodeTable(detachment.table()));
      }
    }
    catalog
        .expiryPolicies()
        .forEach(policy -> proto.addExpiryPolicies(ExpiryProtos.toProto(policy)));
    for (Catalog.Table table : catalog.tables().values()) {
      proto.addTables(encodeTable(table));
    }
    for (Catalog.DocumentCollection collection : catalog.collections().values()) {
      Proto.Catalog.Collection.Builder builder =
          proto
              .addCollectionsBuilder()
              .setId(collection.id())
              .setName(collection.name())
              .setAlteredVersion(collection.alteredVersion())
              .setHasLongIds(collection.keyType() == KeyType.LONG)
              .setKeyType(
                  switch (collection.keyType()) {
                    case STRING -> "";
                    case LONG -> KeyType.INTEGER.getLabel();
                    case OBJECT_ID, INTEGER -> collection.keyType().getLabel();
                  });
      IndexProtos.encodeIndexes(collection.indexes(), builder::getSecondaryIndexesBuilder);
    }
    return proto.build();
  }

  static Proto.Catalog encodeImported(Catalog catalog) {
    return toProto(catalog).toBuilder()
        .addAllFormerDefinitions(
            catalog.formerDefinitions().stream().map(SchemaProtos::toProto).toList())
        .build();
  }

  private static Proto.Catalog.Table.Builder encodeTable(Catalog.Table table) {
    Proto.Catalog.Table.Builder proto = Proto.Catalog.Table.newBuilder();
    IndexProtos.encodeIndexes(table.indexes(), proto::getSecondaryIndexesBuilder);
    return proto
        .setId(table.id())
        .setSchema(toProto(table.schema(), true))
        .addAllDroppedIndexes(table.droppedIndexes())
        .setAlteredVersion(table.alteredVersion())
        .setAttachedVersion(table.attachedVersion())
        .addAllCheckedColumns(
            table.checkedColumns().stream().map(column -> toProto(column, true)).toList());
  }

  private static Catalog.Table decodeTable(Proto.Catalog.Table table) {
    return TABLES.getValue(
        new Catalog.Table(
            table.getId(),
            fromProto(table.getSchema(), true),
            List.copyOf(table.getDroppedIndexesList()),
            table.getAlteredVersion(),
            table.getAttachedVersion(),
            table.getCheckedColumnsList().stream().map(column -> fromProto(column, true)).toList(),
            IndexProtos.fromProto(table.getSecondaryIndexes())));
  }

  private static Proto.TableSchema toProto(TableSchema schema, boolean isStored) {
    return Proto.TableSchema.newBuilder()
        .setName(schema.name())
        .addAllPartitionKey(schema.partitionKey())
        .addAllClusteringKey(schema.clusteringKey())
        .addAllColumns(schema.columns().stream().map(column -> toProto(column, isStored)).toList())
        .build();
  }

  /** Only a stored column has extended years as they are. A change must mark them. */
  private static Proto.Column toProto(Column column, boolean isStored) {
    Function<Value, Proto.Value> encoder =
        value -> ValueWire.toProto(isStored ? value : column.type().allowExtendedYear(value));
    Proto.Column.Builder proto =
        Proto.Column.newBuilder()
            .setName(column.name())
            .setType(Proto.Column.Type.valueOf(column.type().name()))
            .setNullable(column.nullable())
            .setPrecision(column.precision())
            .setScale(column.scale())
            .setMaxLength(column.maxLength());
    if (isStored && !column.traits().equals(SqlTraits.NONE)) {
      proto.setSqlTraits(AttachmentProtos.toProto(column.traits()));
    }
    Optional.ofNullable(column.defaultValue()).map(encoder).ifPresent(proto::setDefaultValue);
    Optional.ofNullable(column.min()).map(encoder).ifPresent(proto::setMin);
    Optional.ofNullable(column.max()).map(encoder).ifPresent(proto::setMax);
    return proto.build();
  }

  public static SchemaChange fromProto(Proto.SchemaChange proto) {
    return switch (proto.getKindCase()) {
      case CREATE_TABLE -> new SchemaChange.CreateTable(fromProto(proto.getCreateTable(), false));
      case CREATE_COLLECTION -> new SchemaChange.CreateCollection(proto.getCreateCollection());
      case CREATE_COLLECTION_WITH_OPTIONS -> {
        Proto.CollectionOptions options = proto.getCreateCollectionWithOptions();
        yield new SchemaChange.CreateCollection(
            options.getName(), decodeKeyType(options.getKeyType()));
      }
      case ATTACH_COLLECTION_WITH_OPTIONS -> {
        Proto.CollectionOptions options = proto.getAttachCollectionWithOptions();
        yield new SchemaChange.AttachCollectionWithOptions(
            options.getName(),
            options.getKeyType().isEmpty() ? null : KeyType.parseLabel(options.getKeyType()),
            options.getAlter());
      }
      case ADD_COLUMN ->
          new SchemaChange.AddColumn(
              proto.getAddColumn().getTable(), fromProto(proto.getAddColumn().getColumn(), false));
      case RENAME_COLUMN -> {
        Proto.RenameColumn rename = proto.getRenameColumn();
        yield new SchemaChange.RenameColumn(
            rename.getTable(), rename.getColumn(), rename.getNewName());
      }
      case DROP_COLUMN ->
          new SchemaChange.DropColumn(
              proto.getDropColumn().getTable(), proto.getDropColumn().getColumn());
      case SET_BOUNDS -> {
        Proto.SetBounds bounds = proto.getSetBounds();
        yield new SchemaChange.SetBounds(
            bounds.getTable(),
            bounds.getColumn(),
            bounds.hasMin() ? ValueWire.fromProto(bounds.getMin()) : null,
            bounds.hasMax() ? ValueWire.fromProto(bounds.getMax()) : null);
      }
      case DROP_TABLE -> new SchemaChange.DropTable(proto.getDropTable());
      case ATTACH_TABLE -> new SchemaChange.AttachTable(proto.getAttachTable());
      case ATTACH_COLLECTION -> new SchemaChange.AttachCollection(proto.getAttachCollection());
      case ATTACH_ALL_TABLES ->
          new SchemaChange.AttachAllTables(proto.getAttachAllTables().getManagedOnly());
      case ALTER_AND_ATTACH_TABLES ->
          new SchemaChange.AlterAndAttachTables(proto.getAlterAndAttachTables().getNamesList());
      case DETACH_TABLES -> new SchemaChange.DetachTables(proto.getDetachTables().getNamesList());
      case DETACH_TABLE -> new SchemaChange.DetachTable(proto.getDetachTable());
      case DETACH_COLLECTION -> new SchemaChange.DetachCollection(proto.getDetachCollection());
      case DROP_COLLECTION -> new SchemaChange.DropCollection(proto.getDropCollection());
      case ADD_CONSTRAINT -> IndexProtos.fromProto(proto.getAddConstraint());
      case ADD_COLLECTION_INDEX -> IndexProtos.fromProto(proto.getAddCollectionIndex());
      case DROP_COLLECTION_INDEX -> IndexProtos.fromProto(proto.getDropCollectionIndex());
      case ADD_INDEX -> IndexProtos.fromProto(proto.getAddIndex());
      case DROP_INDEX -> IndexProtos.fromProto(proto.getDropIndex());
      case SET_EXPIRY -> ExpiryProtos.fromProto(proto.getSetExpiry());
      case REMOVE_EXPIRY ->
          new SchemaChange.RemoveExpiry(ExpiryProtos.fromProto(proto.getRemoveExpiry()));
      case SET_EXPIRY_PAUSED ->
          proto.getSetExpiryPaused()
              ? new SchemaChange.PauseExpiry()
              : new SchemaChange.ResumeExpiry();
      case KIND_NOT_SET -> throw ValueProtos.malformed("schema change has no known kind");
    };
  }

  private static KeyType decodeKeyType(String label) {
    return label.isEmpty() ? KeyType.STRING : KeyType.parseLabel(label);
  }

  public static Catalog fromProto(Proto.Catalog proto) {
    Map<String, Catalog.Table> tables = new LinkedHashMap<>();
    for (Proto.Catalog.Table table : proto.getTablesList()) {
      tables.put(table.getSchema().getName(), decodeTable(table));
    }
    Map<String, Catalog.DocumentCollection> collections = new LinkedHashMap<>();
    for (Proto.Catalog.Collection collection : proto.getCollectionsList()) {
      collections.put(
          collection.getName(),
          new Catalog.DocumentCollection(
              collection.getId(),
              collection.getName(),
              IndexProtos.fromProto(collection.getSecondaryIndexes()),
              collection.getAlteredVersion(),
              collection.getHasLongIds() ? KeyType.LONG : decodeKeyType(collection.getKeyType())));
    }
    return new Catalog(
        proto.getVersion(),
        proto.getNextId(),
        tables,
        collections,
        proto.getImportedCatalogsList().stream().map(SchemaProtos::fromProto).toList(),
        proto.getFeedId(),
        proto.getPendingChangesList().stream()
            .map(
                pending ->
                    new Catalog.PendingChange(
                        pending.getVersion(), fromProto(pending.getChange()), pending.getStoreId()))
            .toList(),
        ImportProtos.decodeImportLog(proto),
        proto.getDetachmentsList().stream()
            .map(
                each ->
                    new Catalog.Detachment(
                        each.getStoreId(),
                        each.getTable(),
                        each.getStartVersion(),
                        each.getFinished(),
                        each.hasDefinition() ? decodeTable(each.getDefinition()) : null,
                        each.getMinFencesList()))
            .toList(),
        null,
        proto.getExpiryPoliciesList().stream().map(ExpiryProtos::fromProto).toList(),
        proto.getFormerDefinitionsList().stream().map(SchemaProtos::fromProto).toList(),
        Tiering.NONE);
  }

  private static TableSchema fromProto(Proto.TableSchema proto, boolean isStored) {
    return new TableSchema(
        proto.getName(),
        proto.getPartitionKeyList(),
        proto.getClusteringKeyList(),
        proto.getColumnsList().stream().map(column -> fromProto(column, isStored)).toList());
  }

  private static Column fromProto(Proto.Column proto, boolean isStored) {
    Proto.Column.Type type = proto.getType();
    if (type == Proto.Column.Type.TYPE_UNSPECIFIED || type == Proto.Column.Type.UNRECOGNIZED) {
      throw ValueProtos.malformed("column " + proto.getName() + " has no known type");
    }
    ColumnType columnType = ColumnType.valueOf(type.name());
    UnaryOperator<Value> marker = isStored ? columnType::allowExtendedYear : value -> value;
    // An unset value converts to null, which a column treats as absent.
    return new Column(
        proto.getName(),
        columnType,
        proto.getNullable(),
        marker.apply(ValueWire.fromProto(proto.getDefaultValue())),
        marker.apply(ValueWire.fromProto(proto.getMin())),
        marker.apply(ValueWire.fromProto(proto.getMax())),
        proto.getPrecision(),
        proto.getScale(),
        proto.getMaxLength(),
        isStored && proto.hasSqlTraits()
            ? AttachmentProtos.fromProto(proto.getSqlTraits())
            : SqlTraits.NONE);
  }
}
