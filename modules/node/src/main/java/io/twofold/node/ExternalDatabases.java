package io.twofold.node;

import io.twofold.rowstore.external.RowDatabase;
import java.util.List;

/** The servers that hold a cluster's data. An empty list selects the built-in store. */
public record ExternalDatabases(List<RowDatabase> rows) {
  public static final ExternalDatabases NONE = new ExternalDatabases(List.of());
}
