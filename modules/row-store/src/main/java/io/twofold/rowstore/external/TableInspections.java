package io.twofold.rowstore.external;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Lets a node's shards share the results of {@link RowDatabase#inspectTables}. Thread-safe. */
final class TableInspections {
  private static final int MAX_AGE_MS = 250;

  private final RowDatabase database;
  private volatile @Nullable Inspection latest;

  private record Inspection(
      long timeMs, long catalogVersion, Map<Integer, RowDatabase.TableProblem> problems) {}

  TableInspections(RowDatabase database) {
    this.database = database;
  }

  Map<Integer, RowDatabase.TableProblem> findProblems(RowDatabase.Caller caller, long nowMs)
      throws DatabaseException {
    Inspection inspection = latest;
    long catalogVersion = caller.catalog().version();
    if (inspection == null
        || inspection.catalogVersion() != catalogVersion
        || nowMs - inspection.timeMs() >= MAX_AGE_MS) {
      inspection = new Inspection(nowMs, catalogVersion, database.inspectTables(caller));
      latest = inspection;
    }
    return inspection.problems();
  }
}
