package io.twofold.node.imports;

import io.twofold.model.Catalog;
import io.twofold.model.IndexSortTypes;
import io.twofold.model.KeyType;
import io.twofold.model.SqlTraits;
import io.twofold.model.TableIndexes;
import io.twofold.replication.FeatureGate;
import io.twofold.runtime.Feature;
import java.util.EnumSet;
import java.util.Set;

/** An import stores its export's catalog in the metadata, so every node must decode all of it. */
public final class ExportFeatures {
  private ExportFeatures() {}

  /** Throws like {@link FeatureGate} unless a cluster of that version can store {@code source}. */
  public static void requireEnabled(Catalog source, int clusterVersion) {
    listFeatures(source).forEach(feature -> FeatureGate.requireEnabled(feature, clusterVersion));
  }

  private static Set<Feature> listFeatures(Catalog catalog) {
    Set<Feature> features = EnumSet.noneOf(Feature.class);
    if (!SqlTraits.removeTraits(catalog).equals(catalog)) {
      features.add(Feature.COLUMN_TYPES);
    }
    if (IndexSortTypes.isUsedIn(catalog)) {
      features.add(Feature.INDEX_SORT_TYPES);
    }
    if (IndexSortTypes.hasFurtherTypes(catalog)) {
      features.add(Feature.FURTHER_SORT_TYPES);
    }
    if (SqlTraits.hasChangedDefaults(catalog)) {
      features.add(Feature.CHANGED_DEFAULTS);
    }
    for (Catalog.Table table : catalog.tables().values()) {
      addPhaseFeature(table.indexes(), features);
      if (table.indexes().hasConstraint()) {
        features.add(
            table.indexes().hasForeignKey() ? Feature.FOREIGN_KEYS : Feature.UNIQUE_INDEXES);
      }
    }
    for (Catalog.DocumentCollection collection : catalog.collections().values()) {
      addPhaseFeature(collection.indexes(), features);
      if (!collection.indexes().equals(TableIndexes.NONE)) {
        features.add(Feature.DOCUMENT_INDEXES);
      }
      if (collection.keyType() != KeyType.STRING) {
        features.add(Feature.DOCUMENT_KEY_TYPES);
      }
      if (collection.keyType() == KeyType.LONG) {
        features.add(Feature.LONG_KEYS);
      }
    }
    catalog.importedCatalogs().forEach(imported -> features.addAll(listFeatures(imported)));
    return features;
  }

  private static void addPhaseFeature(TableIndexes indexes, Set<Feature> features) {
    if (indexes.definitions().stream()
        .anyMatch(index -> index.phase() == TableIndexes.Phase.REVALIDATING)) {
      features.add(Feature.CONSTRAINT_REVALIDATION);
    }
  }
}
