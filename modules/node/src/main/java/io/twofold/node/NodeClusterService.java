package io.twofold.node;

import io.twofold.backup.cut.BackupDriver;
import io.twofold.coordinator.gateway.Gateway;
import io.twofold.document.participant.DocumentBinder;
import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ErrorCode;
import io.twofold.model.Inspection;
import io.twofold.model.Limits;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.TwofoldException;
import io.twofold.rowstore.RowBinder;
import io.twofold.runtime.ByteWriter;
import io.twofold.topology.CatalogCodec;
import io.twofold.topology.ClusterMetadata;
import io.twofold.topology.Topology;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A node's {@link ClusterService}. */
final class NodeClusterService implements ClusterService {
  private final ClusterInspector inspector;
  private final ShardCounts shardCounts;
  private final Topology topology;
  private final Gateway gateway;
  private final BackupDriver backupDriver;
  private final RowBinder rowBinder;
  private final DocumentBinder documentBinder;

  NodeClusterService(
      ClusterInspector inspector,
      ShardCounts shardCounts,
      Topology topology,
      Gateway gateway,
      BackupDriver backupDriver,
      RowBinder rowBinder,
      DocumentBinder documentBinder) {
    this.inspector = inspector;
    this.shardCounts = shardCounts;
    this.topology = topology;
    this.gateway = gateway;
    this.backupDriver = backupDriver;
    this.rowBinder = rowBinder;
    this.documentBinder = documentBinder;
  }

  @Override
  public CompletableFuture<ChangeToken> issueChangeToken() {
    return topology.getAdministration().issueToken();
  }

  @Override
  public CompletableFuture<Catalog> changeSchema(SchemaChange change, @Nullable ChangeToken token) {
    return topology
        .getAdministration()
        .applyOnce(
            token,
            change,
            describeSubject(change),
            metadata -> metadata.withCatalog(requireWithinLimit(metadata.catalog().apply(change))))
        .thenApply(ClusterMetadata::catalog)
        .thenCompose(
            catalog -> gateway.requireCatalogVersion(catalog.version()).thenApply(_ -> catalog));
  }

  @Override
  public CompletableFuture<Catalog> getCatalog() {
    return topology.fetchMetadata().thenApply(ClusterMetadata::catalog);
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
  public CompletableFuture<Inspection> inspect() {
    return inspector.inspect();
  }

  @Override
  public CompletableFuture<byte[]> exchangeBackupMessage(byte[] message) {
    return backupDriver.handleRequest(message);
  }

  private static String describeSubject(SchemaChange change) {
    return switch (change) {
      case SchemaChange.CreateTable create -> "table " + create.schema().name();
      case SchemaChange.AddColumn add -> "table " + add.table();
      case SchemaChange.DropTable drop -> "table " + drop.name();
      case SchemaChange.CreateCollection create -> "collection " + create.name();
      case SchemaChange.DropCollection drop -> "collection " + drop.name();
    };
  }

  /** The whole catalog travels in one message between nodes. */
  static Catalog requireWithinLimit(Catalog catalog) {
    ByteWriter encoded = new ByteWriter();
    CatalogCodec.encode(catalog, encoded);
    if (encoded.size() > Limits.MAX_CATALOG_BYTES) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE,
          "the schemas would have %d bytes, the limit is %d"
              .formatted(encoded.size(), Limits.MAX_CATALOG_BYTES));
    }
    return catalog;
  }

  private ShardId findShard(Target target, Catalog catalog) {
    return switch (target) {
      case Target.Row row -> rowBinder.locate(row.table(), row.partitionKey(), catalog);
      case Target.Document document ->
          documentBinder.locate(document.collection(), document.key(), catalog);
      case Target.TransactionId(String id) -> shardCounts.locateId(id);
    };
  }
}
