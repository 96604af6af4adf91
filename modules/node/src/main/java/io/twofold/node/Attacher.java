package io.twofold.node;

import static io.twofold.node.RecordedChanges.finishChange;

import io.twofold.model.Catalog;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import io.twofold.replication.external.FlushCheck;
import io.twofold.topology.Administration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves one request to attach a table or collection, which may overlap others. Thread-safe. */
record Attacher(
    SchemaChanger changer,
    Administration.Change request,
    Role role,
    String name,
    SchemaChange.AttachCollectionWithOptions collectionOptions) {
  Attacher(SchemaChanger changer, Administration.Change request, Role role, String name) {
    this(
        changer,
        request,
        role,
        name,
        new SchemaChange.AttachCollectionWithOptions(name, null, false));
  }

  /** A copy of an applied request must not guard a table that has been detached since. */
  CompletableFuture<Catalog> attach() {
    return changer
        .topology()
        .fetchMetadata()
        .thenCompose(
            metadata ->
                request
                    .isRecordedIn(metadata)
                    .thenCompose(
                        isRecorded ->
                            isRecorded
                                ? finishChange(metadata.catalog(), changer::activateCatalog)
                                : attachUnrecorded(metadata.catalog())));
  }

  /** Attaches {@code names}, of which {@link #name} is the first, with their DDL. */
  CompletableFuture<Catalog> attachGroup(List<String> names) {
    requireIntactFences();
    return changer
        .externalStores()
        .requireRows("attach tables")
        .alterAndAttachTables(names)
        .thenCompose(
            changes ->
                recordTables(
                    names,
                    changes.getFirst(),
                    changes.stream().skip(1).toArray(SchemaChange[]::new)));
  }

  private CompletableFuture<Catalog> attachUnrecorded(Catalog initial) {
    return confirmOrElse(initial, this::takeOver)
        .exceptionallyCompose(
            failure ->
                hasStatus(failure, Status.INVALID) || hasStatus(failure, Status.RETRY)
                    ? confirmIfOvertaken(initial, failure)
                    : CompletableFuture.failedFuture(failure));
  }

  /** Another attachment makes this one stale, and its caller's writes fail this one's check. */
  private CompletableFuture<Catalog> confirmIfOvertaken(Catalog initial, Throwable failure) {
    return changer
        .fetchCatalog()
        .thenCompose(
            current -> {
              if (Detacher.isDetaching(initial, role, name) && findEntry(current) == null) {
                return attachUnrecorded(current);
              }
              return Objects.equals(findEntry(initial), findEntry(current))
                  ? CompletableFuture.failedFuture(failure)
                  : confirmOrElse(current, _ -> CompletableFuture.failedFuture(failure));
            });
  }

  /**
   * Alters nothing if the name is attached and its data unchanged, and else runs {@code fallback}.
   */
  private CompletableFuture<Catalog> confirmOrElse(
      Catalog catalog, Function<Catalog, CompletableFuture<Catalog>> fallback) {
    if (findEntry(catalog) == null || Detacher.isDetaching(catalog, role, name)) {
      return fallback.apply(catalog);
    }
    return changer
        .activateCatalog(catalog)
        .thenCompose(
            active ->
                changer
                    .externalStores()
                    .isChanged(role, active, name)
                    .thenCompose(
                        isChanged ->
                            isChanged
                                ? fallback.apply(active)
                                : requireDryRunPrivilege(active)
                                    .thenCompose(_ -> request.applyOnce(metadata -> metadata))
                                    .thenApply(_ -> active)));
  }

  /** A table that was attached without dry runs needs them once a default has changed. */
  private CompletableFuture<?> requireDryRunPrivilege(Catalog catalog) {
    ExternalStores stores = changer.externalStores();
    Catalog.Table table = stores.installsGuards(role) ? catalog.tables().get(name) : null;
    return table != null
            && table.schema().columns().stream()
                .anyMatch(column -> column.traits().hasComputedDefault())
        ? stores.requireRows("attach a table").requireDryRunPrivilege(name)
        : CompletableFuture.allOf();
  }

  /**
   * {@code catalog} predates the check of the token, so a database refuses the reattachment if a
   * later change has reached it first.
   */
  private CompletableFuture<Catalog> takeOver(Catalog catalog) {
    return request
        .checkApplicable()
        .thenCompose(
            isApplicable -> {
              if (!isApplicable) {
                return finishChange(
                    catalog, _ -> changer.fetchCatalog().thenCompose(changer::activateCatalog));
              }
              ExternalStores stores = changer.externalStores();
              if (stores.installsGuards(role)) {
                requireIntactFences();
              }
              if (role == Role.DOCUMENT && findEntry(catalog) == null) {
                return new CollectionAttacher(changer, request).attachCollection(collectionOptions);
              }
              return findEntry(catalog) == null
                  ? stores.attach(role, name).thenCompose(this::recordAttachment)
                  : requireFlushableRows(catalog)
                      .thenCompose(_ -> stores.reattach(role, catalog, name))
                      .thenCompose(_ -> commitAcceptance(catalog));
            });
  }

  private CompletableFuture<Catalog> commitAcceptance(Catalog catalog) {
    return role == Role.ROW
        ? ComparedTypeRecorder.fetchLabelUpdate(changer, catalog.getTable(name))
            .thenCompose(
                update -> changer.commitChange(request, update, new SchemaChange.AttachTable(name)))
        : changer.commitChange(request, new SchemaChange.AttachCollection(name));
  }

  /** An acceptance would serve unflushed rows that differ from what their flush stores. */
  private CompletableFuture<?> requireFlushableRows(Catalog catalog) {
    ExternalStores stores = changer.externalStores();
    if (!stores.installsGuards(role)) {
      return CompletableFuture.allOf();
    }
    Catalog.Table table = catalog.getTable(name);
    return stores
        .requireRows("attach table " + name)
        .findOutdatingChange(table)
        .thenCompose(
            change ->
                change.isEmpty()
                    ? CompletableFuture.allOf()
                    : changer
                        .flushChecker()
                        .waitUntilFlushed(
                            role,
                            new FlushCheck(table.id(), catalog.version()),
                            "cannot attach table %s: its unflushed rows may have %s. It attaches"
                                .formatted(name, change.get()))
                        .thenAccept(_ -> {})
                        .exceptionally(Attacher::refuseRequest));
  }

  /** A client resends after RETRY, but only the operator can remove this cause. */
  private static Void refuseRequest(Throwable failure) {
    throw TwofoldException.invalid(
        ErrorCode.MALFORMED,
        String.valueOf(Objects.requireNonNullElse(failure.getCause(), failure).getMessage()));
  }

  /** Only shard leaders can check fences (R33). Each reports whether its latest check passed. */
  private void requireIntactFences() {
    List<ClusterStatus.DatabaseState> reports =
        changer.topology().getStatus().shards().stream()
            .filter(shard -> shard.shard().role() == role)
            .flatMap(shard -> Stream.ofNullable(shard.database()))
            .toList();
    if (reports.isEmpty()) {
      throw TwofoldException.unavailable(
          "cannot attach table %s: no row shard has checked its database".formatted(name));
    }
    for (ClusterStatus.DatabaseState report : reports) {
      if (!report.isServing()) {
        throw TwofoldException.unavailable(
            "cannot attach table %s: a row shard cannot use %s: %s"
                .formatted(
                    name,
                    report.name(),
                    Objects.requireNonNullElse(report.problem(), "its first check is running")));
      }
    }
  }

  /** Keeps a guard after a RETRY or an UNKNOWN, since a resend may be recording its table. */
  private CompletableFuture<Catalog> recordAttachment(SchemaChange creation) {
    return recordTables(List.of(name), creation, new SchemaChange.AttachTable(name));
  }

  private CompletableFuture<Catalog> recordTables(
      List<String> names, SchemaChange creation, SchemaChange... followUps) {
    CompletableFuture<Catalog> result = changer.recordChange(request, creation, followUps);
    return result
        .handle(
            (catalog, failure) ->
                failure == null ? findEntry(catalog) == null : hasStatus(failure, Status.INVALID))
        .thenCompose(
            isRefused -> isRefused ? cancelAttachments(names).thenCompose(_ -> result) : result);
  }

  private CompletableFuture<?> cancelAttachments(List<String> names) {
    return changer
        .fetchCatalog()
        .thenCompose(
            catalog ->
                CompletableFuture.allOf(
                    names.stream()
                        .filter(each -> !catalog.tables().containsKey(each))
                        .map(each -> changer.externalStores().cancelAttachment(role, each))
                        .toArray(CompletableFuture<?>[]::new)));
  }

  private @Nullable Record findEntry(Catalog catalog) {
    return role == Role.ROW ? catalog.tables().get(name) : catalog.collections().get(name);
  }

  private static boolean hasStatus(Throwable failure, Status status) {
    return failure.getCause() instanceof TwofoldException cause && cause.getStatus() == status;
  }
}
