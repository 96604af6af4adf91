package io.twofold.node;

import static io.twofold.node.RecordedChanges.finishChange;

import io.twofold.coordinator.gateway.Gateway;
import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.Column;
import io.twofold.model.ErrorCode;
import io.twofold.model.ExpiryChanges;
import io.twofold.model.KeyType;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.StoreName;
import io.twofold.model.TwofoldException;
import io.twofold.replication.FeatureGate;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Feature;
import io.twofold.topology.Administration;
import io.twofold.topology.Topology;
import io.twofold.topology.health.ClockJumpDetector;
import io.twofold.topology.metadata.ChangeSubject;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.transaction.textheld.TextHeldType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records a schema change in the metadata, and then fences out older bindings. Thread-safe. */
record SchemaChanger(
    Topology topology,
    Gateway gateway,
    CatalogPublisher publisher,
    ExternalStores externalStores,
    FlushChecker flushChecker,
    PendingBounds pendingBounds,
    RunningChecks runningChecks,
    EventLoop loop) {
  private static final long MAX_CLOCK_DISAGREEMENT_MS = 10_000;

  CompletableFuture<Catalog> apply(SchemaChange change, @Nullable ChangeToken token) {
    return apply(change, token, /* revalidatesConstraints= */ true);
  }

  /** A step of a bulk attachment checks no constraint, since a later table may still be stopped. */
  CompletableFuture<Catalog> apply(
      SchemaChange change, @Nullable ChangeToken token, boolean revalidatesConstraints) {
    CompletableFuture<Catalog> result = dispatchChange(change, token);
    Predicate<StoreName> attachedStores =
        switch (change) {
          case SchemaChange.AttachTable _,
              SchemaChange.AttachCollection _,
              SchemaChange.AttachCollectionWithOptions _ ->
              change.findStore().orElseThrow()::equals;
          case SchemaChange.AlterAndAttachTables(List<String> names) ->
              store -> store.isTable() && (names.isEmpty() || names.contains(store.name()));
          case SchemaChange.AttachAllTables _ -> StoreName::isTable;
          default -> null;
        };
    return attachedStores == null
        ? result
        : result.thenCompose(
            recorded ->
                finishChange(
                    recorded,
                    active ->
                        ComparedTypeRecorder.recordTypes(this, active, attachedStores)
                            .thenCompose(_ -> waitForStandbys(active, attachedStores))
                            .thenCompose(
                                _ ->
                                    revalidatesConstraints
                                        ? PendingIndexes.revalidateConstraints(
                                            this, active, attachedStores)
                                        : CompletableFuture.completedFuture(active))));
  }

  private CompletableFuture<?> waitForStandbys(
      Catalog catalog, Predicate<StoreName> attachedStores) {
    return externalStores.installsGuards(Role.ROW)
            && catalog.listStores().stream().anyMatch(attachedStores.and(StoreName::isTable))
        ? externalStores.requireRows("attach a table").waitForStandbys()
        : CompletableFuture.allOf();
  }

  private CompletableFuture<Catalog> dispatchChange(
      SchemaChange change, @Nullable ChangeToken token) {
    if (change instanceof SchemaChange.AttachAllTables(boolean isManagedOnly)) {
      return new BulkAttacher(this, token).attachAllTables(isManagedOnly);
    }
    if (change instanceof SchemaChange.AlterAndAttachTables(List<String> names)) {
      return new BulkAttacher(this, token).alterAndAttachTables(names);
    }
    Administration.Change request = receiveChange(change, token);
    return switch (change) {
      case SchemaChange.SetBounds bounds ->
          topology
              .fetchMetadata()
              .thenCompose(metadata -> setOrResumeBounds(request, bounds, metadata));
      case SchemaChange.AttachTable(String name) ->
          new Attacher(this, request, Role.ROW, name).attach();
      case SchemaChange.AttachCollection(String name) ->
          new Attacher(this, request, Role.DOCUMENT, name).attach();
      case SchemaChange.DetachTable(String name) ->
          new Detacher(this).detach(request, change, Role.ROW, name);
      case SchemaChange.DetachTables tables ->
          new Detacher(this).detachTables(request, tables, token);
      case SchemaChange.AttachCollectionWithOptions attach ->
          new Attacher(this, request, Role.DOCUMENT, attach.name(), attach).attach();
      case SchemaChange.CreateCollection create when create.keyType() != KeyType.STRING ->
          requireFeatures(List.of(CollectionAttacher.getFeature(create.keyType())))
              .thenCompose(_ -> recordChange(request, create));
      case SchemaChange.DetachCollection(String name) ->
          new Detacher(this).detach(request, change, Role.DOCUMENT, name);
      case SchemaChange.ExpiryChange expiry -> changeExpiry(request, expiry);
      case SchemaChange.AddIndex add -> addIndex(request, add, listFeatures(add));
      case SchemaChange.AdoptIndex _, SchemaChange.AdoptCollectionIndex _ ->
          throw new IllegalArgumentException("only an attachment applies " + change);
      case SchemaChange.AddCollectionIndex add ->
          addIndex(request, add, List.of(Feature.DOCUMENT_INDEXES));
      case SchemaChange.DropCollectionIndex _ -> commitChange(request, change);
      case SchemaChange.DropIndex drop ->
          fetchCatalog().thenCompose(catalog -> dropIndex(request, drop, catalog));
      default -> recordChange(request, change);
    };
  }

  Administration.Change receiveChange(SchemaChange change, @Nullable ChangeToken token) {
    return topology
        .getAdministration()
        .receive(
            token,
            change,
            new ChangeSubject(
                describeSubject(change), listColumnNames(change), isIndexAddition(change)));
  }

  private boolean isIndexAddition(SchemaChange change) {
    return (change instanceof SchemaChange.AddIndex
            || change instanceof SchemaChange.AddCollectionIndex)
        && Feature.INDEX_CHANGE_SUBJECTS.isEnabledAt(loop.getClusterVersion());
  }

  /** Completes with whether none of {@code requests} was applied, and fails if one is stale. */
  CompletableFuture<Boolean> checkApplicable(List<Administration.Change> requests) {
    return requests.stream()
        .map(Administration.Change::checkApplicable)
        .reduce(
            CompletableFuture.completedFuture(true),
            (left, right) -> left.thenCombine(right, Boolean::logicalAnd));
  }

  CompletableFuture<Catalog> recordChange(
      Administration.Change request, SchemaChange change, SchemaChange... followUps) {
    CompletableFuture<Boolean> changeEnd = new CompletableFuture<>();
    return externalStores
        .checkChange(this::fetchCatalog, changeEnd, change, followUps)
        .thenCompose(_ -> commitChange(request, change, followUps))
        .whenComplete((_, _) -> changeEnd.complete(true));
  }

  CompletableFuture<Catalog> commitChange(
      Administration.Change request, SchemaChange change, SchemaChange... followUps) {
    return commitChange(request, UnaryOperator.identity(), change, followUps);
  }

  /** {@code amendment} alters the changed catalog, and keeps its version. */
  CompletableFuture<Catalog> commitChange(
      Administration.Change request,
      UnaryOperator<Catalog> amendment,
      SchemaChange change,
      SchemaChange... followUps) {
    return publisher
        .checkFeed()
        .thenCompose(_ -> fenceFormerNames(change))
        .thenCompose(
            _ ->
                request.applyOnce(
                    metadata ->
                        ConstraintService.applyCatalog(
                            metadata,
                            amendment.apply(
                                CatalogLimits.applyChange(metadata.catalog(), change, followUps)))))
        .thenCompose(metadata -> finishChange(metadata.catalog(), this::activateCatalog));
  }

  /**
   * Before a name is reused, no shard may still commit under its former meaning: such a write would
   * be lost after one to the new table was acknowledged. A drop that follows this fence makes the
   * request stale.
   */
  private CompletableFuture<Void> fenceFormerNames(SchemaChange change) {
    return switch (change) {
      case SchemaChange.CreateTable _,
          SchemaChange.CreateCollection _,
          SchemaChange.AddColumn _,
          SchemaChange.RenameColumn _ ->
          fetchCatalog().thenCompose(catalog -> gateway.requireCatalogVersion(catalog.version()));
      default -> CompletableFuture.allOf();
    };
  }

  /** A database refuses to lose a constraint that its table's detachment must restore (R174). */
  private CompletableFuture<Catalog> dropIndex(
      Administration.Change request, SchemaChange.DropIndex drop, Catalog catalog) {
    Catalog.Table table = catalog.tables().get(drop.table());
    boolean isConstraint =
        table != null
            && table.indexes().definitions().stream()
                .anyMatch(
                    index ->
                        index.name().equals(drop.name())
                            && (index.isUnique() || index.parentTable() != null));
    return isConstraint ? recordChange(request, drop) : commitChange(request, drop);
  }

  private CompletableFuture<Catalog> addIndex(
      Administration.Change request, SchemaChange addition, List<Feature> features) {
    return requireFeatures(features)
        .thenCompose(_ -> ComparedTypeRecorder.recordLabels(this, addition))
        .thenCompose(
            _ ->
                checkUniqueOnOpaqueColumn(addition)
                    ? recordChange(request, addition)
                    : commitChange(request, addition))
        .thenCompose(
            recorded ->
                finishChange(
                    recorded,
                    active ->
                        PendingIndexes.settleAddition(
                            this, gateway::submitPoll, active, addition)));
  }

  /**
   * Throws if a new unique index has a column whose text does not tell its values apart, and
   * returns whether it has one for which the database must confirm that it does.
   */
  private boolean checkUniqueOnOpaqueColumn(SchemaChange addition) {
    if (!(addition instanceof SchemaChange.AddIndex add) || !add.isUnique()) {
      return false;
    }
    Catalog.Table table = topology.getMetadata().catalog().tables().get(add.table());
    if (table == null
        || table.indexes().definitions().stream()
            .anyMatch(index -> index.name().equals(add.name()))) {
      return false;
    }
    boolean isOpaque = false;
    for (Column column : table.schema().columns()) {
      TextHeldType type =
          add.columns().contains(column.name()) ? TextHeldType.findType(column) : null;
      if (type != null
          && !type.hasOneSpelling(column.traits())
          && !(type.isNumeric() && column.traits().isOpaque())) {
        throw TwofoldException.invalid(
            ErrorCode.TYPE_MISMATCH,
            "table %s: unique index %s cannot have column %s, since equal values of its type %s can differ in their text; use a column of plain text"
                .formatted(add.table(), add.name(), column.name(), type.getName()));
      }
      isOpaque |= type != null && column.traits().isOpaque();
    }
    return isOpaque;
  }

  private static List<Feature> listFeatures(SchemaChange.AddIndex add) {
    List<Feature> features = new ArrayList<>();
    if (add.isUnique()) {
      features.add(Feature.UNIQUE_INDEXES);
    }
    if (add.parentTable() != null) {
      features.add(Feature.FOREIGN_KEYS);
    }
    return features;
  }

  /** Asks the metadata, since a node that has just started knows no cluster version yet. */
  CompletableFuture<Void> requireFeatures(List<Feature> features) {
    return features.isEmpty()
        ? CompletableFuture.allOf()
        : topology
            .fetchMetadata()
            .thenAccept(
                metadata ->
                    features.forEach(
                        feature ->
                            FeatureGate.requireEnabled(
                                feature, metadata.state().clusterVersion())));
  }

  /** Completes once no deletion under the former policies can commit (R81). */
  private CompletableFuture<Catalog> changeExpiry(
      Administration.Change request, SchemaChange.ExpiryChange change) {
    return request
        .applyOnce(metadata -> metadata.withCatalog(applyExpiryChange(metadata.catalog(), change)))
        .thenCompose(metadata -> finishChange(metadata.catalog(), this::activateCatalog));
  }

  /** A table's policy accepts the present time at once, so that must not have just jumped (R83). */
  private Catalog applyExpiryChange(Catalog catalog, SchemaChange.ExpiryChange change) {
    Catalog changed = ExpiryChanges.applyChange(catalog, change, this::readAgreedTimeMs);
    long jumpMs = topology.measureClockJumpMs();
    if (jumpMs > 0
        && changed.expiryPolicies().stream()
            .anyMatch(
                policy ->
                    policy.column() != null
                        && !policy.isPaused()
                        && !catalog.expiryPolicies().contains(policy))) {
      throw TwofoldException.unavailable(
          "the nodes' clocks have jumped ahead by %d s, so rows could expire early; correct them, or wait until the jump is %d minutes old"
              .formatted(jumpMs / 1_000, ClockJumpDetector.CONFIRMATION_MS / 60_000));
    }
    long unslewedMs = topology.getUnslewedClockJumpMs();
    return unslewedMs == 0
        ? changed
        : ExpiryChanges.delayTablePolicies(catalog, changed, change, unslewedMs);
  }

  long readAgreedTimeMs() {
    long latestTimeMs = topology.getLatestClusterTimeMs();
    if (latestTimeMs == 0
        || latestTimeMs - topology.getClusterTimeMs() > MAX_CLOCK_DISAGREEMENT_MS) {
      throw TwofoldException.unavailable(
          "expiry needs a majority of reachable nodes whose clocks agree");
    }
    return latestTimeMs;
  }

  CompletableFuture<Catalog> activateCatalog(Catalog recorded) {
    return publisher
        .publishCatalog(recorded)
        .thenCompose(catalog -> externalStores.applyCatalog(catalog).thenApply(_ -> catalog));
  }

  CompletableFuture<Catalog> fetchCatalog() {
    return topology.fetchMetadata().thenApply(ClusterMetadata::catalog);
  }

  /** A resend of recorded bounds skips their validation, which a later change could fail. */
  private CompletableFuture<Catalog> setOrResumeBounds(
      Administration.Change request, SchemaChange.SetBounds change, ClusterMetadata metadata) {
    return request
        .isRecordedIn(metadata)
        .thenCompose(
            isRecorded ->
                isRecorded
                    ? finishChange(
                        metadata.catalog(),
                        recorded ->
                            activateCatalog(recorded)
                                .thenCompose(active -> settleBounds(active, change)))
                    : setBounds(request, change, metadata.catalog()));
  }

  /**
   * Narrower bounds are checked against all rows twice. The first scan keeps a wrong bound from
   * ever aborting a transaction. The second finds what was written before the bound took effect.
   */
  private CompletableFuture<Catalog> setBounds(
      Administration.Change request, SchemaChange.SetBounds change, Catalog catalog) {
    Catalog.Table table = catalog.apply(change).getTable(change.table());
    Column column = table.schema().getColumn(change.column());
    boolean needsFirstScan =
        !table.equals(catalog.getTable(change.table()))
            && !column.equals(table.getCheckedColumn(column.name()));
    return (needsFirstScan
            ? pendingBounds.runFirstScan(catalog.getTable(change.table()), column, loop)
            : CompletableFuture.allOf())
        .thenCompose(_ -> recordChange(request, change))
        .thenCompose(recorded -> finishChange(recorded, pending -> settleBounds(pending, change)));
  }

  private CompletableFuture<Catalog> settleBounds(Catalog recorded, SchemaChange.SetBounds change) {
    return pendingBounds
        .settleColumn(requireBounds(recorded, change), change.table(), change.column())
        .thenApply(settled -> requireBounds(settled, change))
        .exceptionallyCompose(
            failure ->
                fetchCatalog()
                    .thenCompose(
                        current ->
                            findRenamedChange(change, recorded, current)
                                .map(renamed -> settleBounds(current, renamed))
                                .orElseGet(() -> CompletableFuture.failedFuture(failure))));
  }

  /** Returns {@code change} with its column's current name, if that differs. */
  private static Optional<SchemaChange.SetBounds> findRenamedChange(
      SchemaChange.SetBounds change, Catalog recorded, Catalog current) {
    Catalog.Table before = recorded.getTable(change.table());
    Integer valueIndex = before.mapValueIndexes().get(change.column());
    return Stream.ofNullable(current.tables().get(change.table()))
        .filter(table -> table.id() == before.id())
        .flatMap(table -> table.mapValueIndexes().entrySet().stream())
        .filter(
            column ->
                column.getValue().equals(valueIndex) && !column.getKey().equals(change.column()))
        .map(
            column ->
                new SchemaChange.SetBounds(
                    change.table(), column.getKey(), change.min(), change.max()))
        .findAny();
  }

  private static Catalog requireBounds(Catalog catalog, SchemaChange.SetBounds change) {
    if (!catalog.apply(change).equals(catalog)) {
      throw TwofoldException.invalid(
          ErrorCode.CHANGE_UNDONE,
          "the bounds were set, but a row that violates them or a later change has replaced them");
    }
    return catalog;
  }

  private static List<String> listColumnNames(SchemaChange change) {
    return switch (change) {
      case SchemaChange.AddColumn add -> List.of(add.column().name());
      case SchemaChange.RenameColumn rename -> List.of(rename.column(), rename.newName());
      case SchemaChange.DropColumn drop -> List.of(drop.column());
      case SchemaChange.SetBounds bounds -> List.of(bounds.column());
      case SchemaChange.CollectionIndexChange index -> List.of("(index " + index.name() + ")");
      case SchemaChange.IndexChange index -> List.of("(index " + index.name() + ")");
      case SchemaChange.AttachTable _ -> List.of(ChangeSubject.ATTACHMENT);
      case SchemaChange.SetExpiry set -> List.of(set.store().toString());
      case SchemaChange.RemoveExpiry remove -> List.of(remove.store().toString());
      default -> List.of();
    };
  }

  private static String describeSubject(SchemaChange change) {
    if (change instanceof SchemaChange.DetachTables(List<String> names)) {
      return StoreName.ofTable(names.getFirst()).toString();
    }
    return change instanceof SchemaChange.ExpiryChange
        ? ChangeSubject.EXPIRY
        : change.findStore().map(StoreName::toString).orElse("all tables");
  }
}
