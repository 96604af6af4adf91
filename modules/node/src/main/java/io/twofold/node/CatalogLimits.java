package io.twofold.node;

import io.twofold.api.SchemaProtos;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.IndexSortTypes;
import io.twofold.model.Limits;
import io.twofold.model.SchemaChange;
import io.twofold.model.TwofoldException;
import io.twofold.topology.metadata.CatalogBytes;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Bounds the catalog, which travels in one message between nodes. The cluster's own schemas and the
 * imported catalogs each have {@link Limits#MAX_CATALOG_BYTES}.
 */
public final class CatalogLimits {
  private static final int MAX_PENDING_BYTES = 64 << 10;

  private CatalogLimits() {}

  /** A catalog of format 1 may be over the limit in the present format, and can still shrink. */
  public static Catalog applyChange(
      Catalog catalog, SchemaChange change, SchemaChange... followUps) {
    Catalog changed = applyWithoutLimits(catalog, change, followUps);
    if (changed.equals(catalog)) {
      return catalog;
    }
    if (computePendingSize(catalog) > MAX_PENDING_BYTES) {
      throw TwofoldException.unavailable(
          "more than " + MAX_PENDING_BYTES + " bytes of schema changes wait for the feed");
    }
    for (String name : List.copyOf(changed.tables().keySet())) {
      if (followUps.length > 0 && !catalog.tables().containsKey(name)) {
        changed = EnumLabelLimits.limitLabels(catalog, changed, name, List.of());
      }
    }
    // The sort types of a new index have their own copy of an enum's labels.
    int size =
        computeOwnSize(
            change instanceof SchemaChange.AddIndex add
                    && EnumLabelLimits.hasLabels(changed.getTable(add.table()))
                ? IndexSortTypes.updateIndexes(changed, changed.version())
                : changed);
    if (size > Limits.MAX_CATALOG_BYTES && size > computeOwnSize(catalog)) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE,
          "the schemas would have %d bytes, the limit is %d"
              .formatted(size, Limits.MAX_CATALOG_BYTES));
    }
    return changed;
  }

  /** Skips {@code followUps} if {@code catalog} already has {@code change}. */
  static Catalog applyWithoutLimits(
      Catalog catalog, SchemaChange change, SchemaChange... followUps) {
    Catalog changed = catalog.apply(change);
    if (!changed.equals(catalog)) {
      if (followUps.length > 0) {
        // An attachment brings records, which the abort of an import would delete.
        changed.listStores().stream()
            .filter(store -> !store.existsIn(catalog))
            .forEach(catalog.imports()::requireUnlocked);
      }
      for (SchemaChange followUp : followUps) {
        changed = changed.apply(followUp);
      }
    }
    return changed;
  }

  /** The ids of an evicted catalog stay decided, but their resends may get ID_CONFLICT. */
  public static Catalog addImported(Catalog catalog, Catalog source) {
    return catalog.withImported(
        source,
        imported ->
            imported.stream()
                    .flatMap(
                        each -> Stream.concat(Stream.of(each), each.formerDefinitions().stream()))
                    .mapToLong(CatalogLimits::computeOwnSize)
                    .sum()
                <= Limits.MAX_CATALOG_BYTES);
  }

  private static long computePendingSize(Catalog catalog) {
    return catalog.pendingChanges().stream()
        .mapToLong(pending -> SchemaProtos.toProto(pending.change()).getSerializedSize())
        .sum();
  }

  static int computeOwnSize(Catalog catalog) {
    Catalog withoutTables =
        new Catalog(catalog.version(), catalog.nextId(), Map.of(), catalog.collections());
    return SchemaProtos.toProto(withoutTables).getSerializedSize()
        + catalog.tables().values().stream().mapToInt(CatalogBytes::getTableSize).sum();
  }
}
