package io.twofold.transfer;

import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.ImportLog;
import io.twofold.model.ImportStep;
import io.twofold.model.SchemaChange;
import io.twofold.model.StoreName;
import io.twofold.model.TableIndexes;
import io.twofold.model.TableIndexes.Phase;
import io.twofold.model.TwofoldException;
import io.twofold.node.imports.ExportFeatures;
import io.twofold.replication.FeatureGate;
import io.twofold.runtime.Feature;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Adds the indexes and constraints of an export, whose catalog is {@code source}. */
record IndexImport(TwofoldClient client, Catalog source, int clusterVersion) {
  private record Definition(StoreName store, TableIndexes.Index index) {
    SchemaChange toAddition() {
      return store.isTable()
          ? index.toAddition(store.name())
          : new SchemaChange.AddCollectionIndex(
              store.name(), index.name(), index.columns(), index.isUnique());
    }

    boolean hasParentIn(Catalog catalog) {
      return index.parentTable() == null || catalog.tables().containsKey(index.parentTable());
    }

    String describe() {
      return "index %s of %s".formatted(index.name(), store);
    }
  }

  /** Throws unless the indexes fit {@code plannedCatalog}, which has the export's stores. */
  void checkIndexes(Catalog plannedCatalog) {
    ExportFeatures.requireEnabled(source, clusterVersion);
    Catalog catalog = plannedCatalog;
    for (Definition definition : listDefinitions(plannedCatalog)) {
      if (!definition.hasParentIn(catalog)) {
        System.err.printf(
            "The import omits %s, because neither the export nor the cluster has table %s.%n",
            definition.describe(), definition.index.parentTable());
        continue;
      }
      if (definition.index.isUnique() || definition.index.parentTable() != null) {
        FeatureGate.requireEnabled(Feature.IMPORT_INDEXES, clusterVersion);
      }
      try {
        catalog = ImportLog.applyUnderLock(catalog, next -> next.apply(definition.toAddition()));
      } catch (TwofoldException e) {
        throw new CommandException(
            "cannot add the export's %s: %s".formatted(definition.describe(), e.getMessage()), e);
      }
    }
  }

  /**
   * Adds each index, even if the data violates another, and publishes the import. Returns a
   * description of each index that the data violates.
   */
  List<String> addIndexesAndPublish(long token, Runnable publication) {
    if (!Feature.IMPORT_INDEXES.isEnabledAt(clusterVersion)) {
      // No index has a constraint, so clients may use the data meanwhile.
      publication.run();
      return List.copyOf(addIndexes(client::changeSchema).values());
    }
    Map<Definition, String> failures =
        addIndexes(addition -> client.runImportStep(new ImportStep.AddIndex(token, addition)));
    publication.run();
    List<String> descriptions = new ArrayList<>();
    failures.forEach(
        (definition, failure) -> {
          if (!tryAddSortedIndex(definition)) {
            descriptions.add(failure);
          }
        });
    return descriptions;
  }

  /**
   * A row may fit its limit only with its sort keys, which need the compared types that the
   * publication gives the columns. Returns whether the index was added.
   */
  private boolean tryAddSortedIndex(Definition definition) {
    if (definition.index.sortTypes().isEmpty()) {
      return false;
    }
    try {
      client.await(client.changeSchema(definition.toAddition()));
      return true;
    } catch (TwofoldException _) {
      // The caller reports the failure of the first addition.
      return false;
    }
  }

  /** Names the indexes that a published import's stores lack. */
  void reportAbsentIndexes() {
    Catalog target = client.await(client.getCatalog());
    for (Definition definition : listDefinitions(target)) {
      if (definition.store.getIndexes(target).findIndex(definition.index.name()).isEmpty()) {
        System.err.printf(
            "The cluster lacks the export's %s. If it is needed, add it with add-index.%n",
            definition.describe());
      }
    }
  }

  private Map<Definition, String> addIndexes(Function<SchemaChange, CompletableFuture<?>> sender) {
    Catalog target = client.await(client.getCatalog());
    Map<Definition, String> failures = new LinkedHashMap<>();
    for (Definition definition : listDefinitions(target)) {
      try {
        if (definition.hasParentIn(target)) {
          client.await(sender.apply(definition.toAddition()));
        }
      } catch (TwofoldException e) {
        if (e.getError().code() != ErrorCode.CHANGE_UNDONE) {
          throw e;
        }
        String failure = definition.describe() + " was not added: " + e.getError().message();
        if (definition.index.isPending() && definition.index.phase() != Phase.REVALIDATING) {
          // The source cluster had not acknowledged it, and would have undone it too.
          System.err.println("The pending " + failure);
        } else {
          failures.put(definition, failure);
        }
      }
    }
    return failures;
  }

  private List<Definition> listDefinitions(Catalog target) {
    return source.listStores().stream()
        .filter(store -> store.existsIn(target))
        .flatMap(
            store ->
                store.getIndexes(source).definitions().stream()
                    .map(index -> new Definition(store, index)))
        .toList();
  }
}
