package io.twofold.transfer;

import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.SchemaChange;
import io.twofold.model.StoreName;
import io.twofold.model.TableIndexes;
import io.twofold.model.TwofoldException;
import java.util.ArrayList;
import java.util.List;

/** Adds the indexes of an export, whose catalog is {@code source}, to the published data. */
record IndexImport(TwofoldClient client, Catalog source) {
  /** Adds each index whose name is unused, even if the data violates another. */
  void addIndexes() {
    Catalog target = client.await(client.getCatalog());
    List<String> failures = new ArrayList<>();
    for (StoreName store : source.listStores()) {
      for (TableIndexes.Index index : store.getIndexes(source).definitions()) {
        if (store.existsIn(target)
            && (index.parentTable() == null || target.tables().containsKey(index.parentTable()))
            && store.getIndexes(target).findIndex(index.name()).isEmpty()) {
          addIndex(store, index, failures);
        }
      }
    }
    if (!failures.isEmpty()) {
      throw new CommandException("the data is imported, but " + String.join(", and ", failures));
    }
  }

  private void addIndex(StoreName store, TableIndexes.Index index, List<String> failures) {
    SchemaChange addition =
        store.isTable()
            ? index.toAddition(store.name())
            : new SchemaChange.AddCollectionIndex(
                store.name(), index.name(), index.columns(), index.isUnique());
    try {
      client.await(client.changeSchema(addition));
    } catch (TwofoldException e) {
      if (e.getError().code() != ErrorCode.CHANGE_UNDONE) {
        throw e;
      }
      String failure =
          "index %s of %s was not added: %s".formatted(index.name(), store, e.getError().message());
      if (index.isPending()) {
        // The source cluster had not acknowledged it, and would have undone it too.
        System.err.println("The pending " + failure);
      } else {
        failures.add(failure);
      }
    }
  }
}
