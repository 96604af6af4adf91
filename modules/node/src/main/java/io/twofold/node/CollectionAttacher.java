package io.twofold.node;

import io.twofold.document.external.CollectionAttachment;
import io.twofold.document.external.DocumentDatabases;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterStatus;
import io.twofold.model.KeyType;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.TwofoldException;
import io.twofold.replication.external.DatabaseMonitor;
import io.twofold.runtime.Feature;
import io.twofold.topology.Administration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Enters an existing collection, its key type and its constraints in one version of the metadata.
 */
record CollectionAttacher(SchemaChanger changer, Administration.Change request) {
  CompletableFuture<Catalog> attachCollection(SchemaChange.AttachCollectionWithOptions options) {
    String name = options.name();
    DocumentDatabases databases =
        (DocumentDatabases) changer.externalStores().requireStore(Role.DOCUMENT, "attach " + name);
    requireNoOlderState(name);
    return databases
        .attachCollection(name, options.keyType(), options.mayAlter())
        .thenCompose(
            attachment ->
                changer
                    .requireFeatures(listFeatures(attachment))
                    .thenCompose(_ -> recordAttachment(name, attachment)));
  }

  /** The check would pass for documents and indexes that the latest state may not have (R33). */
  private void requireNoOlderState(String name) {
    for (ClusterStatus.ShardStatus shard : changer.topology().getStatus().shards()) {
      String problem = shard.database() == null ? null : shard.database().problem();
      if (shard.shard().role() == Role.DOCUMENT
          && problem != null
          && problem.startsWith(DatabaseMonitor.LOST_WRITES)) {
        throw TwofoldException.unavailable(
            "cannot attach collection %s: shard %s cannot use its database: %s"
                .formatted(name, shard.shard(), problem));
      }
    }
  }

  private CompletableFuture<Catalog> recordAttachment(
      String name, CollectionAttachment attachment) {
    return changer.commitChange(
        request,
        new SchemaChange.CreateCollection(name, attachment.keyType()),
        Stream.concat(
                Stream.of(new SchemaChange.AttachCollection(name)),
                attachment.uniqueIndexes().stream().map(SchemaChange.AdoptCollectionIndex::new))
            .toArray(SchemaChange[]::new));
  }

  /** Returns the gate of a key type other than {@link KeyType#STRING}. */
  static Feature getFeature(KeyType keyType) {
    return keyType == KeyType.LONG ? Feature.LONG_KEYS : Feature.DOCUMENT_KEY_TYPES;
  }

  private static List<Feature> listFeatures(CollectionAttachment attachment) {
    List<Feature> features = new ArrayList<>();
    if (attachment.keyType() != KeyType.STRING) {
      features.add(getFeature(attachment.keyType()));
    }
    if (attachment.needsDryRuns()) {
      features.add(Feature.DOCUMENT_DRY_RUNS);
    }
    if (!attachment.uniqueIndexes().isEmpty()) {
      features.add(Feature.DOCUMENT_INDEXES);
    }
    return features;
  }
}
