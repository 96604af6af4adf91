package io.twofold.cli.admin;

import io.twofold.client.TwofoldClient;
import io.twofold.model.Catalog;
import io.twofold.model.SchemaChange;
import io.twofold.model.StoreName;
import io.twofold.model.TableIndexes;
import io.twofold.server.json.SchemaJson;
import java.util.StringJoiner;

/** What the index commands of tables and collections have in common. */
final class IndexCommands {
  private IndexCommands() {}

  static void changeIndex(AdminOptions options, SchemaChange change) {
    Catalog catalog = options.call(client -> client.changeSchema(change));
    printIndexes(options, catalog, change.findStore().orElseThrow());
  }

  static void listIndexes(AdminOptions options, StoreName store) {
    printIndexes(options, options.call(TwofoldClient::getCatalog), store);
  }

  private static void printIndexes(AdminOptions options, Catalog catalog, StoreName store) {
    TextTable text = new TextTable("INDEX", store.isTable() ? "COLUMNS" : "PATHS", "CONSTRAINTS");
    for (TableIndexes.Index index : store.getIndexes(catalog).definitions()) {
      text.addRow(index.name(), String.join(", ", index.columns()), describeConstraints(index));
    }
    options.print(SchemaJson.encodeIndexes(catalog, store), text.format());
  }

  static String describeIndex(TableIndexes.Index index) {
    return "%s (%s)".formatted(index.name(), String.join(", ", index.columns()))
        + (index.isUnique() || index.parentTable() != null
            ? ", " + describeConstraints(index)
            : "");
  }

  private static String describeConstraints(TableIndexes.Index index) {
    StringJoiner text = new StringJoiner(", ").setEmptyValue("-");
    if (index.isUnique()) {
      text.add("unique");
    }
    if (index.parentTable() != null) {
      text.add("references " + index.parentTable());
    }
    return index.isPending() ? text + " (pending)" : text.toString();
  }
}
