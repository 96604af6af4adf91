package io.twofold.node.imports;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.ExpiryChanges;
import io.twofold.model.FormerDefinitions;
import io.twofold.model.ImportDefinitions;
import io.twofold.model.ImportLog;
import io.twofold.model.ImportRecord;
import io.twofold.model.ImportRecord.Phase;
import io.twofold.model.ImportStep;
import io.twofold.model.SchemaChange;
import io.twofold.model.SqlTraits;
import io.twofold.model.StoreName;
import io.twofold.model.TwofoldException;
import io.twofold.node.CatalogLimits;
import io.twofold.runtime.Feature;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The catalog changes of an import. Each returns its argument if the import is past the change. */
final class ImportTransitions {
  /** A finished import keeps about 20 bytes in the catalog. */
  private static final int MAX_IMPORT_COUNT = 50_000;

  private ImportTransitions() {}

  static ImportRecord getRecord(Catalog catalog, long token) {
    return catalog
        .imports()
        .findRecord(token)
        .orElseThrow(
            () ->
                TwofoldException.invalid(ErrorCode.NOT_FOUND, "no import has the token " + token));
  }

  static TwofoldException createStaleError() {
    return TwofoldException.invalid(
        ErrorCode.STALE_CHANGE, "an import ended while this one began; run it again");
  }

  /** Returns the import that {@code begin} repeats or resumes. */
  static Optional<ImportRecord> findResumedImport(Catalog catalog, ImportStep.Begin begin) {
    return catalog
        .imports()
        .findImportOf(begin.exportDigest())
        .filter(record -> Set.copyOf(begin.stores()).containsAll(record.stores()))
        .filter(
            record ->
                record.phase() == Phase.LOADING || listMissingStores(catalog, begin).isEmpty());
  }

  /**
   * Returns the stores that no import of the export locks or has published. Release 0.4.0 kept a
   * state for each store, so its imports can cover a part of an export.
   */
  private static List<StoreName> listMissingStores(Catalog catalog, ImportStep.Begin begin) {
    Set<StoreName> missing = new LinkedHashSet<>(begin.stores());
    for (ImportRecord record : catalog.imports().listRecords()) {
      if (record.phase() != Phase.ABORTED && record.exportDigest().equals(begin.exportDigest())) {
        record.stores().forEach(missing::remove);
      }
    }
    return List.copyOf(missing);
  }

  /** Extends the lock to the missing stores. Only an absent one is known to be empty. */
  private static Catalog resumeImport(
      Catalog catalog, ImportRecord record, ImportStep.Begin begin) {
    List<StoreName> missingStores = listMissingStores(catalog, begin);
    for (StoreName store : missingStores) {
      if (store.existsIn(catalog) || catalog.imports().findLockHolder(store).isPresent()) {
        throw TwofoldException.invalid(
            ErrorCode.ALREADY_EXISTS,
            "the unfinished import of this export does not lock %s, which may hold other data; drop that and run the import again, or run import --abort"
                .formatted(store));
      }
    }
    // Release 0.4.0 did not record the watermark.
    return putRecord(
        catalog, record.withAddedStores(missingStores).withWatermarkMs(begin.watermarkMs()));
  }

  /** One import runs at a time, since the abort of one would release the ids that both have. */
  static Catalog beginImport(Catalog catalog, ImportStep.Begin begin, int clusterVersion) {
    ImportRecord resumed = findResumedImport(catalog, begin).orElse(null);
    if (resumed != null) {
      return resumed.phase() == Phase.LOADING ? resumeImport(catalog, resumed, begin) : catalog;
    }
    List<ImportRecord> records = catalog.imports().listRecords();
    for (ImportRecord other : records) {
      if (other.isUnfinished()) {
        throw TwofoldException.invalid(
            ErrorCode.ALREADY_EXISTS,
            "the import of another export into %s has not finished; run it again, or run import --abort"
                .formatted(other.stores()));
      }
      if (other.token() > begin.catalogVersion()) {
        throw createStaleError();
      }
    }
    for (StoreName store : begin.stores()) {
      Catalog.Table table = store.isTable() ? catalog.tables().get(store.name()) : null;
      if (table != null && table.indexes().hasForeignKey()) {
        // The batches, and the deletions of an abort, come in any order.
        throw TwofoldException.invalid(
            ErrorCode.MALFORMED,
            "a foreign key links %s; %s. The import adds those of the export"
                .formatted(
                    store,
                    table.attachedVersion() == 0
                        ? "drop that index first"
                        : "detach the linked tables, drop its constraint in PostgreSQL if it has one there, and attach them again"));
      }
    }
    if (records.size() >= MAX_IMPORT_COUNT) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE,
          "the cluster has reached its limit of " + MAX_IMPORT_COUNT + " imports of exports");
    }
    return putRecord(
        catalog,
        new ImportRecord(
            catalog.version() + 1,
            Phase.CHECKING,
            begin.exportDigest(),
            begin.stores(),
            begin.watermarkMs(),
            false,
            false,
            Feature.PRINTED_TYPES.isEnabledAt(clusterVersion) ? catalog.nextId() : 0,
            List.of()));
  }

  static Catalog changePhase(Catalog catalog, long token, Phase expected, Phase next) {
    ImportRecord record = getRecord(catalog, token);
    return record.phase() == expected ? putRecord(catalog, record.withPhase(next)) : catalog;
  }

  static Catalog addIndex(Catalog catalog, long token, SchemaChange addition) {
    ImportRecord record = getRecord(catalog, token);
    if (record.phase() != Phase.LOADING) {
      return catalog;
    }
    if (addition.findStore().filter(record.stores()::contains).isEmpty()) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED, "add_index must name one of " + record.stores());
    }
    return ImportLog.applyUnderLock(
        catalog, unlocked -> CatalogLimits.applyChange(unlocked, addition));
  }

  static Catalog abortImport(Catalog catalog, long token) {
    ImportRecord record = getRecord(catalog, token);
    return record.phase() == Phase.LOADING
        ? putRecord(
            ImportDefinitions.removeDefinitions(catalog, record),
            record
                .withPhase(Phase.ABORTING)
                .withAbandonedTableIds(record.listCreatedTableIds(catalog)))
        : changePhase(catalog, token, Phase.CHECKING, Phase.ABORTED);
  }

  /**
   * Decides to publish, and adds the export's expiry policies, so that no abort leaves them behind.
   *
   * @param source the catalog of the import's outcomes
   * @param clock returns the Unix time
   */
  static Catalog sealImport(
      Catalog catalog,
      long token,
      @Nullable Catalog source,
      int clusterVersion,
      LongSupplier clock) {
    ImportRecord record = getRecord(catalog, token);
    if (record.phase() != Phase.LOADING) {
      return catalog;
    }
    for (StoreName store : record.stores()) {
      if (!store.existsIn(catalog)) {
        throw TwofoldException.invalid(ErrorCode.NOT_FOUND, "the import has not created " + store);
      }
    }
    Catalog sealed = putRecord(catalog, record.withPhase(Phase.PUBLISHING));
    if (source == null) {
      return sealed;
    }
    if (Feature.PRINTED_TYPES.isEnabledAt(clusterVersion)) {
      sealed =
          SqlTraits.copyComparedTypes(
              source, sealed, ImportDefinitions.listCreatedTables(sealed, record));
    }
    for (SchemaChange.SetExpiry copy : ImportDefinitions.listPolicyCopies(source, sealed, record)) {
      sealed = ExpiryChanges.applyChange(sealed, copy, clock);
    }
    return CatalogLimits.addImported(
        inheritLocks(sealed, token, source),
        Feature.FORMER_DEFINITIONS.isEnabledAt(clusterVersion)
            ? source
            : FormerDefinitions.removeAll(source));
  }

  /**
   * An export that release 0.4.0 made during an import holds a part of that import. Its stores pass
   * to a lock that the original export finishes.
   */
  private static Catalog inheritLocks(Catalog catalog, long token, Catalog source) {
    ImportRecord record = getRecord(catalog, token);
    Catalog changed = catalog;
    for (ImportRecord unfinished : source.imports().listUnfinished()) {
      List<StoreName> stores =
          unfinished.stores().stream().filter(record.stores()::contains).toList();
      if (!stores.isEmpty()) {
        changed =
            putRecord(
                changed,
                new ImportRecord(
                    changed.version() + 1,
                    Phase.LOADING,
                    unfinished.exportDigest(),
                    stores,
                    0,
                    true,
                    unfinished.mayHoldLaterCommits()));
      }
    }
    return changed;
  }

  /** The one change that shows the data and the outcomes, and announces the data to the feed. */
  static Catalog publishImport(Catalog catalog, long token) {
    ImportRecord record = getRecord(catalog, token);
    if (record.phase() != Phase.PUBLISHING) {
      return catalog;
    }
    return catalog
        .withImports(
            catalog
                .imports()
                .withoutExportsIn(Set.copyOf(record.stores()))
                .withRecord(record.withPhase(Phase.PUBLISHED)))
        .withUnrecordedData(record.stores());
  }

  private static Catalog putRecord(Catalog catalog, ImportRecord record) {
    return catalog.withImports(catalog.imports().withRecord(record));
  }
}
