package io.twofold.node;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.coordinator.gateway.Gateway;
import io.twofold.coordinator.outcome.OutcomeImport;
import io.twofold.model.Catalog;
import io.twofold.model.TwofoldException;
import io.twofold.snapshot.cut.OutcomeBatch;
import io.twofold.topology.Topology;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Stores the outcomes of an export, so that its ids stay decided in this cluster. Thread-safe. */
record OutcomeImporter(Topology topology, Gateway gateway) {
  /** Completes with the ids that keep a different outcome, which they had here before. */
  CompletableFuture<List<String>> importBatch(OutcomeBatch batch) {
    return raiseWatermark(batch.watermarkMs())
        .thenCompose(_ -> addSource(batch.source()))
        .thenCompose(_ -> importEntries(batch.entries()));
  }

  private CompletableFuture<?> raiseWatermark(long watermarkMs) {
    if (watermarkMs <= 0) {
      return CompletableFuture.allOf();
    }
    if (watermarkMs > topology.getClusterTimeMs()) {
      throw TwofoldException.unavailable(
          "the export's ids expired up to "
              + Instant.ofEpochMilli(watermarkMs)
              + ", which is ahead of this cluster's clock");
    }
    return gateway.deliverToAllShards(new CoordinatorRequest.ImportWatermark(watermarkMs));
  }

  private CompletableFuture<?> addSource(@Nullable Catalog source) {
    if (source == null) {
      return CompletableFuture.allOf();
    }
    return topology
        .updateMetadata(
            metadata -> metadata.withCatalog(CatalogLimits.addImported(metadata.catalog(), source)))
        .thenCompose(metadata -> gateway.requireCatalogVersion(metadata.catalog().version()));
  }

  private CompletableFuture<List<String>> importEntries(List<OutcomeBatch.Entry> entries) {
    List<CompletableFuture<Boolean>> imports = entries.stream().map(this::importEntry).toList();
    return CompletableFuture.allOf(imports.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                IntStream.range(0, entries.size())
                    .filter(index -> !imports.get(index).join())
                    .mapToObj(index -> entries.get(index).id())
                    .toList());
  }

  /** Completes with whether the id now has the entry's outcome, or has expired. */
  private CompletableFuture<Boolean> importEntry(OutcomeBatch.Entry entry) {
    return gateway
        .deliver(OutcomeImport.createOutcomeRequest(entry.id(), entry.outcome()))
        .thenApply(
            reply ->
                switch (reply.status()) {
                  case COMMITTED, ABORTED, ID_CONFLICT ->
                      reply.status() == OutcomeImport.decodeStatus(entry.outcome());
                  case EXPIRED -> true;
                  default ->
                      throw new TwofoldException(reply.status(), requireNonNull(reply.error()));
                });
  }
}
