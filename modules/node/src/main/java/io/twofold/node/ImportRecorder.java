package io.twofold.node;

import io.twofold.coordinator.gateway.Gateway;
import io.twofold.snapshot.cut.DriverRequest;
import io.twofold.topology.Topology;
import java.util.concurrent.CompletableFuture;

/** Records an import's locks in the catalog, and then fences out older bindings. Thread-safe. */
record ImportRecorder(Topology topology, Gateway gateway) {
  CompletableFuture<Void> setImports(DriverRequest.SetImports request) {
    return topology
        .updateMetadata(
            metadata ->
                metadata.catalog().version() == request.catalogVersion()
                    ? metadata.withCatalog(metadata.catalog().withImports(request.changes()))
                    : metadata)
        .thenCompose(metadata -> gateway.requireCatalogVersion(metadata.catalog().version()));
  }
}
