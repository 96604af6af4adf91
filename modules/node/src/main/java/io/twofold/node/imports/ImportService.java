package io.twofold.node.imports;

import static java.util.Objects.requireNonNullElse;

import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.coordinator.gateway.Gateway;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.ImportRecord;
import io.twofold.model.ImportRecord.Phase;
import io.twofold.model.ImportStep;
import io.twofold.model.ImportStep.DocumentAttributes;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.StoreName;
import io.twofold.model.TwofoldException;
import io.twofold.node.CatalogPublisher;
import io.twofold.node.SnapshotScan;
import io.twofold.replication.FeatureGate;
import io.twofold.replication.LeaderService;
import io.twofold.runtime.Feature;
import io.twofold.runtime.InternalLimit;
import io.twofold.snapshot.SnapshotService;
import io.twofold.topology.Topology;
import io.twofold.topology.metadata.ClusterMetadata;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the steps of an export's import (R55). All state is in the catalog, so any node can run any
 * step. The work of a phase starts only once no coordinator shard commits under an earlier phase.
 * Thread-safe.
 */
public final class ImportService {
  private static final Logger LOG = LoggerFactory.getLogger(ImportService.class);
  private static final int POLL_INTERVAL_MS = 500;
  private static final InternalLimit DELETION_BATCH_SIZE =
      new InternalLimit("import_deletion_batch_size", 1_000, 2);

  private final Topology topology;
  private final Gateway gateway;
  private final CatalogPublisher publisher;
  private final SnapshotService snapshots;
  private final IndexSettler indexSettler;
  private final LongSupplier clock;
  private final ImportWriter writer;
  private final int deletionBatchSize;

  /** {@code clock} returns the Unix time at which an expiry policy is set. */
  public ImportService(
      Topology topology,
      Gateway gateway,
      CatalogPublisher publisher,
      SnapshotService snapshots,
      IndexSettler indexSettler,
      LongSupplier clock,
      ToIntFunction<InternalLimit> limits) {
    this.topology = topology;
    this.gateway = gateway;
    this.publisher = publisher;
    this.snapshots = snapshots;
    this.indexSettler = indexSettler;
    this.clock = clock;
    this.writer = new ImportWriter(gateway);
    this.deletionBatchSize = limits.applyAsInt(DELETION_BATCH_SIZE);
  }

  /** Returns the service of the metadata shard's leader, which runs every phase but LOADING. */
  public LeaderService createService() {
    return LeaderService.createPeriodic(POLL_INTERVAL_MS, this::advanceAllImports);
  }

  public CompletableFuture<ImportStep.Response> runStep(ImportStep step) {
    return switch (step) {
      case ImportStep.Begin begin ->
          fetchCatalog().thenCompose(catalog -> beginImport(catalog, begin));
      case ImportStep.ReserveIds reserve ->
          runWhileLoading(
              reserve.token(),
              holder ->
                  writer
                      .reserveIds(
                          holder.token(),
                          reserve.outcomes(),
                          topology.getMetadata().state().clusterVersion())
                      .thenApply(
                          ids ->
                              new ImportStep.Response(holder.token(), holder.phase(), false, ids)));
      case ImportStep.WriteBatch batch ->
          runWhileLoading(
              batch.token(),
              holder ->
                  hasExportedRows()
                      .thenCompose(
                          skipsTriggers -> {
                            if (!skipsTriggers
                                && batch.attributes().stream()
                                    .anyMatch(DocumentAttributes::hasLongId)) {
                              FeatureGate.requireEnabled(
                                  Feature.LONG_KEYS,
                                  topology.getMetadata().state().clusterVersion());
                            }
                            return writer.writeBatch(
                                holder,
                                batch.batchName(),
                                batch.operations(),
                                batch.attributes(),
                                skipsTriggers);
                          })
                      .thenApply(isRepeated -> ImportStep.Response.of(holder, isRepeated)));
      case ImportStep.AddIndex add -> addIndex(add.token(), add.addition());
      case ImportStep.Publish publish ->
          importExpiredTimes(publish)
              .thenCompose(_ -> sealImport(publish))
              .thenCompose(catalog -> advanceImport(catalog, publish.token()))
              .thenApply(record -> ImportStep.Response.of(requireSealed(record), false));
      case ImportStep.Abort(long token) ->
          updateCatalog(catalog -> ImportTransitions.abortImport(catalog, token))
              .thenCompose(catalog -> advanceImport(catalog, token))
              .thenApply(record -> ImportStep.Response.of(record, false));
    };
  }

  /** Asks for newer metadata before it denies the feature, which the command may have seen. */
  private CompletableFuture<Boolean> hasExportedRows() {
    Predicate<ClusterMetadata> isEnabled =
        metadata -> Feature.EXPORTED_ROWS.isEnabledAt(metadata.state().clusterVersion());
    return isEnabled.test(topology.getMetadata())
        ? CompletableFuture.completedFuture(true)
        : topology.fetchMetadata().thenApply(isEnabled::test);
  }

  /** The stores are checked before they are locked too, so that a refusal disturbs no writer. */
  private CompletableFuture<ImportStep.Response> beginImport(
      Catalog catalog, ImportStep.Begin begin) {
    if (begin.exportDigest().isEmpty()) {
      throw TwofoldException.invalid(ErrorCode.MALFORMED, "export_digest is empty");
    }
    if (begin.watermarkMs() > topology.getClusterTimeMs()) {
      throw TwofoldException.unavailable(
          "the export's ids expired up to "
              + Instant.ofEpochMilli(begin.watermarkMs())
              + ", which is ahead of this cluster's clock");
    }
    int clusterVersion = topology.getMetadata().state().clusterVersion();
    // Reports another import, whose records would otherwise be taken for those of clients.
    var _ = ImportTransitions.beginImport(catalog, begin, clusterVersion);
    boolean isResumed = ImportTransitions.findResumedImport(catalog, begin).isPresent();
    return (isResumed ? CompletableFuture.allOf() : requireEmptyStores(catalog, begin.stores()))
        .thenCompose(
            _ ->
                updateCatalog(
                    current -> ImportTransitions.beginImport(current, begin, clusterVersion)))
        .thenCompose(
            locked ->
                advanceImport(
                    locked,
                    ImportTransitions.findResumedImport(locked, begin)
                        .orElseThrow(ImportTransitions::createStaleError)
                        .token()))
        .thenApply(record -> ImportStep.Response.of(record, isResumed));
  }

  private CompletableFuture<ImportStep.Response> addIndex(long token, SchemaChange addition) {
    if (!(addition instanceof SchemaChange.AddIndex
        || addition instanceof SchemaChange.AddCollectionIndex)) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED, "add_index is not the addition of an index");
    }
    StoreName store = addition.findStore().orElseThrow();
    return updateGatedCatalog(
            version -> FeatureGate.requireEnabled(Feature.IMPORT_INDEXES, version),
            catalog -> ImportTransitions.addIndex(catalog, token, addition))
        .thenCompose(
            catalog -> {
              ImportRecord record = ImportTransitions.getRecord(catalog, token);
              return record.phase() == Phase.LOADING
                  ? indexSettler
                      .settleIndex(catalog, addition, read -> readStore(store, read))
                      .thenApply(_ -> ImportStep.Response.of(record, false))
                  : CompletableFuture.completedFuture(
                      ImportStep.Response.of(requireSealed(record), true));
            });
  }

  /** Serves a read of {@code store}, whether or not an import still locks it. */
  private CompletableFuture<Reply> readStore(StoreName store, Request read) {
    if (read instanceof Request.SnapshotRequest snapshotRequest) {
      return snapshots.submitForImport(snapshotRequest);
    }
    return topology
        .getMetadata()
        .catalog()
        .imports()
        .findLockHolder(store)
        .map(holder -> gateway.submitImportBatch((Request.OneShot) read, Map.of(), holder))
        .orElseGet(() -> gateway.submitPoll(read));
  }

  private CompletableFuture<Catalog> sealImport(ImportStep.Publish publish) {
    Catalog source = requireNonNullElse(publish.source(), Catalog.EMPTY);
    return updateGatedCatalog(
        version -> ExportFeatures.requireEnabled(source, version),
        catalog ->
            ImportTransitions.sealImport(
                catalog,
                publish.token(),
                publish.source(),
                topology.getMetadata().state().clusterVersion(),
                clock));
  }

  /** Precedes the seal, after which any node may publish the import without the step. */
  private CompletableFuture<?> importExpiredTimes(ImportStep.Publish publish) {
    if (publish.expiredTimes().isEmpty()) {
      return CompletableFuture.allOf();
    }
    return runWhileLoading(
        publish.token(),
        record ->
            topology
                .fetchMetadata()
                .thenAccept(
                    metadata ->
                        FeatureGate.requireEnabled(
                            Feature.UNUSED_ID_TIMES, metadata.state().clusterVersion()))
                .thenCompose(
                    _ ->
                        gateway.deliverToAllShards(
                            new CoordinatorRequest.ImportExpiredTimes(publish.expiredTimes())))
                .thenApply(_ -> ImportStep.Response.of(record, false)));
  }

  /** A step that arrives after the import is complete repeats an earlier one. */
  private CompletableFuture<ImportStep.Response> runWhileLoading(
      long token, Function<ImportRecord, CompletableFuture<ImportStep.Response>> step) {
    return topology
        .getMetadata()
        .catalog()
        .imports()
        .findRecord(token)
        .filter(record -> record.phase() == Phase.LOADING)
        .map(CompletableFuture::completedFuture)
        .orElseGet(
            () -> fetchCatalog().thenApply(catalog -> ImportTransitions.getRecord(catalog, token)))
        .thenCompose(
            record ->
                record.phase() == Phase.LOADING
                    ? step.apply(record)
                    : CompletableFuture.completedFuture(
                        ImportStep.Response.of(requireSealed(record), true)));
  }

  private static ImportRecord requireSealed(ImportRecord record) {
    if (record.phase() != Phase.PUBLISHING && record.phase() != Phase.PUBLISHED) {
      throw TwofoldException.invalid(
          ErrorCode.STALE_CHANGE,
          "import "
              + record.token()
              + (record.phase() == Phase.CHECKING ? " has not begun" : " was aborted"));
    }
    return record;
  }

  /** Runs the short phases, and completes with the import in the next other phase. */
  private CompletableFuture<ImportRecord> advanceImport(Catalog catalog, long token) {
    ImportRecord record = ImportTransitions.getRecord(catalog, token);
    return publisher
        .publishCatalog(catalog)
        .thenCompose(
            _ ->
                switch (record.phase()) {
                  case CHECKING -> checkStores(catalog, record);
                  case PUBLISHING ->
                      gateway
                          .deliverToAllShards(
                              new CoordinatorRequest.ImportWatermark(record.watermarkMs()))
                          .thenCompose(
                              _ ->
                                  updateCatalog(
                                      current -> ImportTransitions.publishImport(current, token)));
                  case EMPTIED -> changePhase(record, Phase.ABORTED);
                  case LOADING, ABORTING, PUBLISHED, ABORTED ->
                      CompletableFuture.completedFuture(catalog);
                })
        .thenCompose(
            next ->
                next.version() == catalog.version()
                    ? CompletableFuture.completedFuture(record)
                    : advanceImport(next, token));
  }

  private CompletableFuture<Catalog> checkStores(Catalog catalog, ImportRecord record) {
    return requireEmptyStores(catalog, record.stores())
        .thenCompose(_ -> changePhase(record, Phase.LOADING))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof TwofoldException cause
                        && cause.getError().code() == ErrorCode.ALREADY_EXISTS
                    ? refuseImport(record, cause)
                    : CompletableFuture.failedFuture(failure));
  }

  /** If another check has passed meanwhile, this one has found the import's own records. */
  private CompletableFuture<Catalog> refuseImport(ImportRecord record, TwofoldException cause) {
    return changePhase(record, Phase.ABORTED)
        .thenApply(
            catalog -> {
              if (ImportTransitions.getRecord(catalog, record.token()).phase() == Phase.ABORTED) {
                throw cause;
              }
              return catalog;
            });
  }

  private CompletableFuture<?> requireEmptyStores(Catalog catalog, List<StoreName> stores) {
    return scanExistingStores(
        catalog,
        stores,
        1,
        (store, page, _) -> {
          if ((page instanceof Result.Rows rows && rows.rows().isEmpty())
              || (page instanceof Result.Documents documents && documents.documents().isEmpty())) {
            return CompletableFuture.allOf();
          }
          throw TwofoldException.invalid(
              ErrorCode.ALREADY_EXISTS,
              store
                  + " is not empty, and an export goes only into empty tables and collections. Nothing was imported. Drop it, or import the export's files one at a time with --table or --collection");
        });
  }

  private CompletableFuture<?> advanceAllImports() {
    Catalog catalog = topology.getMetadata().catalog();
    return CompletableFuture.allOf(
            catalog.imports().listUnfinished().stream()
                .filter(record -> record.phase() != Phase.LOADING)
                .map(
                    record ->
                        record.phase() == Phase.ABORTING
                            ? emptyStores(catalog, record)
                            : advanceImport(catalog, record.token()))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                LOG.warn("An import cannot advance yet: {}", failure.getMessage());
              }
            });
  }

  private CompletableFuture<ImportRecord> emptyStores(Catalog catalog, ImportRecord record) {
    return publisher
        .publishCatalog(catalog)
        .thenCompose(
            _ ->
                scanExistingStores(
                    catalog,
                    record.stores(),
                    deletionBatchSize,
                    (store, page, pageId) ->
                        writer.deletePage(record, catalog, store, page, pageId)))
        .thenCompose(_ -> changePhase(record, Phase.EMPTIED))
        .thenCompose(emptied -> advanceImport(emptied, record.token()));
  }

  private CompletableFuture<?> scanExistingStores(
      Catalog catalog, List<StoreName> stores, int pageSize, SnapshotScan.PageHandler handler) {
    List<StoreName> existing = stores.stream().filter(store -> store.existsIn(catalog)).toList();
    return new SnapshotScan(snapshots::submitForImport, existing, pageSize, handler).scanStores();
  }

  private CompletableFuture<Catalog> changePhase(ImportRecord record, Phase next) {
    return updateCatalog(
        catalog -> ImportTransitions.changePhase(catalog, record.token(), record.phase(), next));
  }

  private CompletableFuture<Catalog> updateCatalog(UnaryOperator<Catalog> update) {
    return topology
        .updateMetadata(metadata -> metadata.withCatalog(update.apply(metadata.catalog())))
        .thenApply(ClusterMetadata::catalog);
  }

  /** {@code gate} gets the cluster version, and throws to refuse the update. */
  private CompletableFuture<Catalog> updateGatedCatalog(
      IntConsumer gate, UnaryOperator<Catalog> update) {
    return topology
        .fetchMetadata()
        .thenAccept(metadata -> gate.accept(metadata.state().clusterVersion()))
        .thenCompose(_ -> updateCatalog(update));
  }

  private CompletableFuture<Catalog> fetchCatalog() {
    return topology.fetchMetadata().thenApply(ClusterMetadata::catalog);
  }
}
