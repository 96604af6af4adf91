package io.twofold.rowstore.external;

import org.jspecify.annotations.Nullable;

/** Lets a node's shards share the results of {@link RowDatabase#inspectTables}. Thread-safe. */
final class TableInspections {
  private static final int MAX_AGE_MS = 250;

  /** Applies while the catalog is not applied, which requests may be waiting for. */
  static final int PENDING_MAX_AGE_MS = 20;

  private final RowDatabase database;
  private volatile @Nullable CachedResult latest;

  private record CachedResult(
      long expiryMs, long catalogVersion, RowDatabase.Inspection inspection) {}

  TableInspections(RowDatabase database) {
    this.database = database;
  }

  void discardResult() {
    latest = null;
  }

  RowDatabase.Inspection inspectTables(RowDatabase.Caller caller, long nowMs)
      throws DatabaseException {
    CachedResult cached = latest;
    long catalogVersion = caller.catalog().version();
    if (cached != null && cached.catalogVersion() == catalogVersion && nowMs < cached.expiryMs()) {
      return cached.inspection();
    }
    RowDatabase.Inspection inspection = database.inspectTables(caller);
    int maxAgeMs = inspection.hasApplied(caller.catalog()) ? MAX_AGE_MS : PENDING_MAX_AGE_MS;
    latest = new CachedResult(nowMs + maxAgeMs, catalogVersion, inspection);
    return inspection;
  }
}
