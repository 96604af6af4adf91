package io.twofold.node;

import io.twofold.document.external.DocumentDatabases;
import io.twofold.rowstore.external.RowDatabase;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The servers that hold a cluster's data. An empty list or null selects the built-in store.
 *
 * @param documents connects a node, given the source of its founding id
 */
public record ExternalDatabases(
    List<RowDatabase> rows, @Nullable Function<Supplier<String>, DocumentDatabases> documents) {
  public static final ExternalDatabases NONE = new ExternalDatabases(List.of(), null);
}
