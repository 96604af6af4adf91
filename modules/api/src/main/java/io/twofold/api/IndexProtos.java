package io.twofold.api;

import io.twofold.api.v1.Proto;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableIndexes;
import java.util.Optional;
import java.util.function.Supplier;

/** Converts secondary indexes and their changes. */
final class IndexProtos {
  private IndexProtos() {}

  static void encodeChange(SchemaChange.IndexChange change, Proto.SchemaChange.Builder proto) {
    if (change instanceof SchemaChange.AddIndex add) {
      Proto.AddIndex.Builder addition =
          (add.isUnique() || add.parentTable() != null
                  ? proto.getAddConstraintBuilder()
                  : proto.getAddIndexBuilder())
              .setTable(add.table())
              .setName(add.name())
              .addAllColumns(add.columns())
              .setUnique(add.isUnique());
      Optional.ofNullable(add.parentTable()).ifPresent(addition::setReferences);
    } else if (change instanceof SchemaChange.AdoptIndex) {
      throw new IllegalArgumentException("only an attachment applies " + change);
    } else {
      proto.getDropIndexBuilder().setTable(change.table()).setName(change.name());
    }
  }

  static void encodeChange(
      SchemaChange.CollectionIndexChange change, Proto.SchemaChange.Builder proto) {
    if (change instanceof SchemaChange.AddCollectionIndex add) {
      proto
          .getAddCollectionIndexBuilder()
          .setCollection(add.collection())
          .setName(add.name())
          .addAllPaths(add.paths())
          .setUnique(add.isUnique());
    } else if (change instanceof SchemaChange.DropCollectionIndex drop) {
      proto.getDropCollectionIndexBuilder().setCollection(drop.collection()).setName(drop.name());
    } else {
      throw new IllegalArgumentException("only an attachment applies " + change);
    }
  }

  static SchemaChange fromProto(Proto.AddCollectionIndex proto) {
    return new SchemaChange.AddCollectionIndex(
        proto.getCollection(), proto.getName(), proto.getPathsList(), proto.getUnique());
  }

  static SchemaChange fromProto(Proto.DropCollectionIndex proto) {
    return new SchemaChange.DropCollectionIndex(proto.getCollection(), proto.getName());
  }

  static SchemaChange fromProto(Proto.AddIndex proto) {
    return new SchemaChange.AddIndex(
        proto.getTable(),
        proto.getName(),
        proto.getColumnsList(),
        proto.getUnique(),
        proto.hasReferences() ? proto.getReferences() : null);
  }

  static SchemaChange fromProto(Proto.DropIndex proto) {
    return new SchemaChange.DropIndex(proto.getTable(), proto.getName());
  }

  static void encodeIndexes(
      TableIndexes indexes, Supplier<Proto.Catalog.TableIndexes.Builder> field) {
    if (!indexes.equals(TableIndexes.NONE)) {
      Proto.Catalog.TableIndexes.Builder proto =
          field
              .get()
              .setNextId(indexes.nextId())
              .setVersion(indexes.version())
              .addAllChildTables(indexes.childTables());
      for (TableIndexes.Index index : indexes.definitions()) {
        // A client of release 0.6.0 fails on another phase.
        boolean isRevalidating = index.phase() == TableIndexes.Phase.REVALIDATING;
        Proto.Catalog.Index.Builder definition =
            proto
                .addDefinitionsBuilder()
                .setId(index.id())
                .setName(index.name())
                .addAllColumns(index.columns())
                .setUnique(index.isUnique())
                .setPhase(
                    (isRevalidating ? TableIndexes.Phase.VALIDATING : index.phase()).ordinal())
                .setRevalidating(isRevalidating)
                .addAllSortTypes(index.sortTypes());
        Optional.ofNullable(index.parentTable()).ifPresent(definition::setReferences);
      }
    }
  }

  static TableIndexes fromProto(Proto.Catalog.TableIndexes proto) {
    return new TableIndexes(
        proto.getDefinitionsList().stream()
            .map(
                index ->
                    new TableIndexes.Index(
                        index.getId(),
                        index.getName(),
                        index.getColumnsList(),
                        index.getUnique(),
                        index.hasReferences() ? index.getReferences() : null,
                        index.getRevalidating()
                            ? TableIndexes.Phase.REVALIDATING
                            : TableIndexes.Phase.values()[index.getPhase()],
                        index.getSortTypesList()))
            .toList(),
        proto.getNextId(),
        proto.getVersion(),
        proto.getChildTablesList());
  }
}
