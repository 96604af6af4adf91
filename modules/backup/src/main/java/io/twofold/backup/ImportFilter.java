package io.twofold.backup;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.coordinator.outcome.ImportVisibility;
import io.twofold.coordinator.outcome.Outcome;
import io.twofold.coordinator.outcome.OutcomeImport;
import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.DocumentKeys;
import io.twofold.model.Catalog;
import io.twofold.model.ImportDefinitions;
import io.twofold.model.ImportLog;
import io.twofold.model.ImportRecord;
import io.twofold.model.Role;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.storage.KeyValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Omits unfinished imports from a backup: their stores are empty in it, and their ids undecided
 * (R55). An import that release 0.4.0 began stays, with its lock, since its stores may hold other
 * data.
 */
public final class ImportFilter {
  private final Catalog catalog;
  private final ImportVisibility visibility;
  private final boolean hasImports;
  private final Set<Integer> omittedStoreIds = new HashSet<>();
  private final Set<Long> omittedTokens = new HashSet<>();

  public ImportFilter(Catalog cutCatalog) {
    visibility = new ImportVisibility(cutCatalog);
    hasImports = !cutCatalog.imports().listRecords().isEmpty();
    List<ImportRecord> keptRecords = new ArrayList<>();
    Catalog remaining = cutCatalog;
    for (ImportRecord record : cutCatalog.imports().listRecords()) {
      if (record.isUnfinished() && !record.mayHoldOtherData()) {
        omittedTokens.add(record.token());
        record.stores().stream()
            .filter(store -> record.hidesStores() && store.existsIn(cutCatalog))
            .forEach(store -> omittedStoreIds.add(store.getId(cutCatalog)));
        if (record.hidesStores()) {
          remaining = ImportDefinitions.removeDefinitions(remaining, record);
        }
      } else if (record.phase() != ImportRecord.Phase.ABORTED && !record.exportDigest().isEmpty()) {
        keptRecords.add(record);
      }
    }
    catalog = remaining.withImports(new ImportLog(keptRecords)).withVersion(remaining.version());
  }

  /** Returns the catalog of the backup. */
  Catalog getCatalog() {
    return catalog;
  }

  public boolean isOmitted(int storeId) {
    return omittedStoreIds.contains(storeId);
  }

  /** Returns a handler that passes the visible rows, documents or outcomes to {@code target}. */
  EntryHandler filterEntries(Role role, EntryHandler target) {
    if (!hasImports) {
      return target;
    }
    if (role == Role.COORDINATOR) {
      return entry -> copyOutcome(entry, target);
    }
    return entry -> {
      if (omittedStoreIds.isEmpty() || !omittedStoreIds.contains(getStoreId(role, entry.key()))) {
        target.accept(entry);
      }
    };
  }

  private static int getStoreId(Role role, byte[] key) {
    return role == Role.ROW
        ? RowKeys.decodeTableId(key)
        : DocumentKeys.getCollectionId(DocumentFormat.toDocumentKey(key));
  }

  private void copyOutcome(KeyValue entry, EntryHandler target) throws IOException {
    if (ImportRecord.isBatchId(CoordinatorKeys.decodeId(entry.key()))) {
      return;
    }
    Outcome stored = OutcomeImport.decodeOutcome(entry.value());
    Outcome visible = visibility.resolveOutcome(stored);
    if (stored.origin() == null) {
      target.accept(entry);
    } else if (visible != null && !omittedTokens.contains(stored.origin().importToken())) {
      target.accept(new KeyValue(entry.key(), visible.toBytes()));
    }
  }
}
