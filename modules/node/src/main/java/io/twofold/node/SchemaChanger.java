package io.twofold.node;

import io.twofold.coordinator.gateway.Gateway;
import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.Column;
import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.topology.Administration;
import io.twofold.topology.ClusterMetadata;
import io.twofold.topology.Topology;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Records a schema change in the metadata, and then fences out older bindings. Thread-safe. */
record SchemaChanger(Topology topology, Gateway gateway, ExternalStores externalStores) {
  CompletableFuture<Catalog> apply(SchemaChange change, @Nullable ChangeToken token) {
    Administration.Change request =
        topology.getAdministration().receive(token, change, describeSubject(change));
    return switch (change) {
      case SchemaChange.SetBounds bounds ->
          fetchCatalog().thenCompose(catalog -> setBounds(request, bounds, catalog));
      case SchemaChange.AttachTable(String name) -> attach(request, Role.ROW, name);
      case SchemaChange.AttachCollection(String name) -> attach(request, Role.DOCUMENT, name);
      default -> recordChange(request, change);
    };
  }

  private CompletableFuture<Catalog> recordChange(
      Administration.Change request, SchemaChange change) {
    return externalStores
        .checkChange(this::fetchCatalog, change)
        .thenCompose(_ -> commitChange(request, change));
  }

  private CompletableFuture<Catalog> commitChange(
      Administration.Change request, SchemaChange change) {
    return request
        .applyOnce(
            metadata -> metadata.withCatalog(CatalogLimits.applyChange(metadata.catalog(), change)))
        .thenCompose(this::raiseFence)
        .thenCompose(catalog -> externalStores.applyCatalog(catalog).thenApply(_ -> catalog));
  }

  /** A table is then checked like a new one. That check would refuse a collection's documents. */
  private CompletableFuture<Catalog> attach(Administration.Change request, Role role, String name) {
    return fetchCatalog()
        .thenCompose(
            catalog ->
                (role == Role.ROW ? catalog.tables() : catalog.collections()).containsKey(name)
                    ? gateway.requireCatalogVersion(catalog.version()).thenApply(_ -> catalog)
                    : externalStores
                        .attach(role, name)
                        .thenCompose(
                            creation ->
                                role == Role.ROW
                                    ? recordChange(request, creation)
                                    : commitChange(request, creation)));
  }

  private CompletableFuture<Catalog> fetchCatalog() {
    return topology.fetchMetadata().thenApply(ClusterMetadata::catalog);
  }

  private CompletableFuture<Catalog> raiseFence(ClusterMetadata metadata) {
    Catalog catalog = metadata.catalog();
    return gateway.requireCatalogVersion(catalog.version()).thenApply(_ -> catalog);
  }

  /**
   * Narrower bounds are checked against all rows twice. The first scan keeps a wrong bound from
   * ever aborting a transaction. The second finds what was written before the bound took effect.
   */
  private CompletableFuture<Catalog> setBounds(
      Administration.Change request, SchemaChange.SetBounds change, Catalog catalog) {
    Column before = getColumn(catalog, change);
    Column after = getColumn(catalog.apply(change), change);
    if (isAsWide(after, after.min(), before.min())
        && isAsWide(after, after.max(), before.max())
        && !after.equals(before)) {
      return recordChange(request, change);
    }
    BoundsCheck check = new BoundsCheck(gateway, catalog.getTable(change.table()).schema(), after);
    return check
        .run()
        .thenCompose(_ -> recordChange(request, change))
        .thenCompose(
            changed -> {
              if (!changed.apply(change).equals(changed)) {
                throw TwofoldException.invalid(
                    ErrorCode.STALE_CHANGE,
                    "an earlier copy of the request set the bounds, and they were changed again");
              }
              return check
                  .run()
                  .thenApply(_ -> changed)
                  .exceptionallyCompose(
                      failure ->
                          BoundsCheck.isViolation(failure)
                              ? restoreBounds(change, changed, before)
                                  .thenCompose(_ -> CompletableFuture.failedFuture(failure))
                              : CompletableFuture.failedFuture(failure));
            });
  }

  /** Does nothing if the table has changed again. */
  private CompletableFuture<Catalog> restoreBounds(
      SchemaChange.SetBounds change, Catalog changed, Column before) {
    SchemaChange undo =
        new SchemaChange.SetBounds(
            change.table(),
            change.column(),
            Objects.requireNonNullElse(before.min(), Value.NULL),
            Objects.requireNonNullElse(before.max(), Value.NULL));
    return topology
        .updateMetadata(
            metadata ->
                changed
                        .getTable(change.table())
                        .equals(metadata.catalog().tables().get(change.table()))
                    ? metadata.withCatalog(metadata.catalog().apply(undo))
                    : metadata)
        .thenCompose(this::raiseFence);
  }

  private static boolean isAsWide(
      Column after, @Nullable Value newBound, @Nullable Value oldBound) {
    return newBound == null || (oldBound != null && after.isWithinBounds(oldBound));
  }

  private static Column getColumn(Catalog catalog, SchemaChange.SetBounds change) {
    return catalog.getTable(change.table()).schema().getColumn(change.column());
  }

  private static String describeSubject(SchemaChange change) {
    return switch (change) {
      case SchemaChange.CreateTable create -> "table " + create.schema().name();
      case SchemaChange.ColumnChange alter -> "table " + alter.table();
      case SchemaChange.AttachTable attach -> "table " + attach.name();
      case SchemaChange.DropTable drop -> "table " + drop.name();
      case SchemaChange.CreateCollection create -> "collection " + create.name();
      case SchemaChange.AttachCollection attach -> "collection " + attach.name();
      case SchemaChange.DropCollection drop -> "collection " + drop.name();
    };
  }
}
