package io.twofold.node;

import io.twofold.document.participant.DocumentBinder;
import io.twofold.model.ArchiveService;
import io.twofold.model.AttachmentPlan;
import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ColdService;
import io.twofold.model.ErrorCode;
import io.twofold.model.ImportStep;
import io.twofold.model.Inspection;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.TwofoldException;
import io.twofold.node.imports.ImportService;
import io.twofold.rowstore.RowBinder;
import io.twofold.rowstore.external.SequenceRequest;
import io.twofold.snapshot.cut.BackupDriver;
import io.twofold.topology.Topology;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A node's {@link ClusterService}. */
final class NodeClusterService implements ClusterService {
  private static final int MAX_NEXT_VALUE_COUNT = 10_000;
  private static final int MAX_USED_VALUE_COUNT = 2;

  private final ClusterInspector inspector;
  private final IndexBuildInspector indexBuilds;
  private final ShardMap foundingMap;
  private final Topology topology;
  private final SchemaChanger schemaChanger;
  private final BackupDriver backupDriver;
  private final ImportService importService;
  private final ArchiveService archive;
  private final ColdService coldTier;
  private final RowBinder rowBinder;
  private final DocumentBinder documentBinder;

  NodeClusterService(
      ClusterInspector inspector,
      ShardMap foundingMap,
      Topology topology,
      SchemaChanger schemaChanger,
      BackupDriver backupDriver,
      ImportService importService,
      ArchiveService archive,
      ColdService coldTier,
      RowBinder rowBinder,
      DocumentBinder documentBinder) {
    this.inspector = inspector;
    this.indexBuilds = new IndexBuildInspector(schemaChanger);
    this.foundingMap = foundingMap;
    this.topology = topology;
    this.schemaChanger = schemaChanger;
    this.backupDriver = backupDriver;
    this.importService = importService;
    this.archive = archive;
    this.coldTier = coldTier;
    this.rowBinder = rowBinder;
    this.documentBinder = documentBinder;
  }

  @Override
  public CompletableFuture<ChangeToken> issueChangeToken() {
    return topology.getAdministration().issueToken();
  }

  @Override
  public CompletableFuture<Catalog> changeSchema(SchemaChange change, @Nullable ChangeToken token) {
    return topology.getAdministration().runUnlessSalvaged(() -> schemaChanger.apply(change, token));
  }

  @Override
  public CompletableFuture<Catalog> getCatalog() {
    return topology.fetchMetadata().thenApply(ClusterMetadata::catalog);
  }

  @Override
  public CompletableFuture<AttachmentPlan> planAttachment(List<String> tableNames) {
    return getCatalog()
        .thenCompose(
            catalog -> new BulkAttacher(schemaChanger, null).planAttachment(catalog, tableNames));
  }

  @Override
  public CompletableFuture<List<Long>> fetchNextValues(String table, String column, int count) {
    return getCatalog()
        .thenCompose(
            catalog -> {
              catalog.getTable(table).schema().getColumn(column);
              if (count < 1 || count > MAX_NEXT_VALUE_COUNT) {
                throw TwofoldException.invalid(
                    ErrorCode.MALFORMED,
                    "count is %d, expected 1 to %d".formatted(count, MAX_NEXT_VALUE_COUNT));
              }
              return schemaChanger
                  .externalStores()
                  .requireRows("draw from a sequence")
                  .fetchNextValues(new SequenceRequest(table, column, List.of(), count));
            });
  }

  @Override
  public CompletableFuture<List<Long>> advanceSequence(
      String table, String column, List<Long> usedValues) {
    return getCatalog()
        .thenCompose(
            catalog -> {
              catalog.getTable(table).schema().getColumn(column);
              if (usedValues.size() > MAX_USED_VALUE_COUNT) {
                throw TwofoldException.invalid(
                    ErrorCode.MALFORMED,
                    "used_values has %d values, expected at most %d"
                        .formatted(usedValues.size(), MAX_USED_VALUE_COUNT));
              }
              ExternalStores stores = schemaChanger.externalStores();
              return stores.installsGuards(Role.ROW)
                  ? stores
                      .requireRows("advance a sequence")
                      .fetchNextValues(new SequenceRequest(table, column, usedValues, 0))
                  : CompletableFuture.completedFuture(List.of());
            });
  }

  @Override
  public CompletableFuture<ClusterStatus> changeCluster(
      ClusterChange change, @Nullable ChangeToken token) {
    return topology
        .getAdministration()
        .changeCluster(change, token)
        .thenApply(_ -> topology.getStatus());
  }

  @Override
  public CompletableFuture<ClusterStatus> getStatus() {
    return CompletableFuture.completedFuture(topology.getStatus());
  }

  @Override
  public CompletableFuture<ClusterStatus.ShardStatus> locate(Target target) {
    return CompletableFuture.completedFuture(topology.getMetadata().catalog())
        .thenApply(catalog -> findShard(target, catalog))
        .exceptionallyCompose(_ -> getCatalog().thenApply(catalog -> findShard(target, catalog)))
        .thenApply(topology::getShardStatus);
  }

  @Override
  public CompletableFuture<Optional<String>> findNodeFault() {
    return topology.getHealth().getWatchdog().findFault();
  }

  @Override
  public CompletableFuture<Inspection> inspect() {
    // The lookups of the listing follow the inspection, which would otherwise show them.
    return inspector
        .inspect()
        .thenCompose(inspection -> indexBuilds.listBuilds().thenApply(inspection::withIndexBuilds));
  }

  @Override
  public CompletableFuture<byte[]> exchangeBackupMessage(byte[] message) {
    return backupDriver.handleRequest(message);
  }

  @Override
  public CompletableFuture<ImportStep.Response> runImportStep(ImportStep step) {
    return importService.runStep(step);
  }

  @Override
  public ArchiveService getArchive() {
    return archive;
  }

  @Override
  public ColdService getColdTier() {
    return coldTier;
  }

  @Override
  public CompletableFuture<Void> forgetResults(String id) {
    return schemaChanger.gateway().forgetResults(id);
  }

  private ShardId findShard(Target target, Catalog catalog) {
    return switch (target) {
      case Target.Row row -> rowBinder.locate(row.table(), row.partitionKey(), catalog);
      case Target.Document document ->
          documentBinder.locate(document.collection(), document.key(), catalog);
      case Target.TransactionId(String id) -> catalog.getShardMap(foundingMap).locateId(id);
    };
  }
}
