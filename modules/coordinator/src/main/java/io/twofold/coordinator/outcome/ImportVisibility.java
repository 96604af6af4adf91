package io.twofold.coordinator.outcome;

import io.twofold.model.Catalog;
import io.twofold.model.ImportRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says what a stored outcome means under one catalog (R55). An import's end is final, so an
 * outdated catalog only keeps an id reserved for longer. Immutable.
 */
public final class ImportVisibility {
  private final long catalogVersion;
  private final Map<Long, ImportRecord.Phase> phasesByToken = new HashMap<>();

  /** Release 0.4.0 reserved ids without a token, so their source catalog identifies the import. */
  private final Map<Long, Long> abortedTokensByCatalogId = new HashMap<>();

  public ImportVisibility(Catalog catalog) {
    catalogVersion = catalog.version();
    for (ImportRecord record : catalog.imports().listRecords()) {
      phasesByToken.put(record.token(), record.phase());
      if (record.mayHoldOtherData() && record.phase() == ImportRecord.Phase.ABORTED) {
        for (Catalog source : catalog.importedCatalogs()) {
          if (Set.copyOf(record.stores()).containsAll(source.listStores())) {
            abortedTokensByCatalogId.put(OutcomeImport.computeCatalogId(source), record.token());
          }
        }
      }
    }
  }

  public long getCatalogVersion() {
    return catalogVersion;
  }

  /**
   * Returns null if the import of {@code stored} is aborted, and an outcome without the import's
   * token if it is published.
   */
  public @Nullable Outcome resolveOutcome(Outcome stored) {
    Outcome.Origin origin = stored.origin();
    if (origin == null) {
      return stored;
    }
    ImportRecord.Phase phase = phasesByToken.get(origin.importToken());
    if (phase == ImportRecord.Phase.ABORTED
        || (origin.isDataIncomplete()
            && origin.importToken()
                < abortedTokensByCatalogId.getOrDefault(origin.catalogId(), 0L))) {
      return null;
    }
    return phase == ImportRecord.Phase.PUBLISHED
        ? stored.withOrigin(origin.withImportToken(Outcome.Origin.NO_TOKEN))
        : stored;
  }
}
