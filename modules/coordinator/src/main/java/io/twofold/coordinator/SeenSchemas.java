package io.twofold.coordinator;

import io.twofold.model.Column;
import io.twofold.model.TableSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The column names that an interactive transaction may have shown to its client. It outlives only
 * renames and additions, so an index identifies a column.
 */
final class SeenSchemas {
  private final Map<Integer, List<TableSchema>> schemasByTableId = new HashMap<>();

  /**
   * Adds the current schemas of the tables among {@code storeIds}.
   *
   * @return false if a name that was seen earlier now belongs to another column
   */
  boolean addSchemas(Set<Integer> storeIds, Map<Integer, TableSchema> schemasById) {
    for (int tableId : storeIds) {
      TableSchema schema = schemasById.get(tableId);
      if (schema == null) {
        continue;
      }
      List<TableSchema> seen = schemasByTableId.computeIfAbsent(tableId, _ -> new ArrayList<>(1));
      if (!seen.contains(schema)) {
        if (seen.stream().anyMatch(earlier -> reusesName(earlier, schema))) {
          return false;
        }
        seen.add(schema);
      }
    }
    return true;
  }

  private static boolean reusesName(TableSchema earlier, TableSchema later) {
    List<String> earlierNames = earlier.columns().stream().map(Column::name).toList();
    for (int index = 0; index < later.columns().size(); index++) {
      int earlierIndex = earlierNames.indexOf(later.columns().get(index).name());
      if (earlierIndex >= 0 && earlierIndex != index) {
        return true;
      }
    }
    return false;
  }
}
