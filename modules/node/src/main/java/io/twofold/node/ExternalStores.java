package io.twofold.node;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.TwofoldException;
import io.twofold.replication.external.ExternalStore;
import io.twofold.rowstore.external.ExternalRows;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** The part that external databases take in schema changes. A built-in store has no entry. */
record ExternalStores(Map<Role, ExternalStore> storesByRole) {
  /**
   * Fails unless every database can follow {@code change}, which is not yet recorded. No view that
   * would block it opens until {@code changeEnd} completes.
   */
  CompletableFuture<?> checkChange(
      Supplier<CompletableFuture<Catalog>> catalogFetcher,
      CompletableFuture<?> changeEnd,
      SchemaChange change,
      SchemaChange... followUps) {
    return storesByRole.isEmpty()
        ? CompletableFuture.allOf()
        : catalogFetcher
            .get()
            .thenCompose(current -> checkChange(current, changeEnd, change, followUps));
  }

  private CompletableFuture<?> checkChange(
      Catalog current,
      CompletableFuture<?> changeEnd,
      SchemaChange change,
      SchemaChange... followUps) {
    Catalog next;
    try {
      next = CatalogLimits.applyWithoutLimits(current, change, followUps);
    } catch (TwofoldException _) {
      // Recording the change tells an invalid request from a repeated one, and changes nothing.
      return CompletableFuture.allOf();
    }
    return callStores(store -> store.prepareChange(current, next, changeEnd));
  }

  /**
   * Never fails: the catalog is committed, and shard leaders apply it or report why they cannot.
   */
  CompletableFuture<?> applyCatalog(Catalog catalog) {
    return callStores(store -> store.applyCatalog(catalog)).handle((_, _) -> catalog);
  }

  CompletableFuture<SchemaChange> attach(Role role, String name) {
    return requireStore(role, "attach " + name).attach(name);
  }

  /** Throws INVALID, naming {@code action}, if {@code role} has the built-in store. */
  ExternalStore requireStore(Role role, String action) {
    ExternalStore store = storesByRole.get(role);
    if (store == null) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "cannot %s: the cluster was created without --%s-store"
              .formatted(action, role.getLabel()));
    }
    return store;
  }

  /** Is {@link #requireStore} for rows. */
  ExternalRows requireRows(String action) {
    return (ExternalRows) requireStore(Role.ROW, action);
  }

  CompletableFuture<?> finishDetachments(Catalog catalog) {
    return callStores(store -> store.finishDetachments(catalog));
  }

  /** Returns whether attaching changes a database before the catalog records it. */
  boolean installsGuards(Role role) {
    return role == Role.ROW && storesByRole.containsKey(role);
  }

  CompletableFuture<?> cancelAttachment(Role role, String name) {
    return Objects.requireNonNull(storesByRole.get(role)).cancelAttachment(name);
  }

  CompletableFuture<Boolean> isChanged(Role role, Catalog catalog, String name) {
    ExternalStore store = storesByRole.get(role);
    return store == null
        ? CompletableFuture.completedFuture(false)
        : store.isChanged(catalog, name);
  }

  CompletableFuture<?> reattach(Role role, Catalog catalog, String name) {
    return Objects.requireNonNull(storesByRole.get(role)).reattach(catalog, name);
  }

  CompletableFuture<?> probeDatabase(ShardId shard) {
    return Objects.requireNonNull(storesByRole.get(shard.role())).probeDatabase(shard);
  }

  void close() {
    storesByRole.values().forEach(ExternalStore::close);
  }

  private CompletableFuture<?> callStores(Function<ExternalStore, CompletableFuture<?>> call) {
    return CompletableFuture.allOf(
        storesByRole.values().stream().map(call).toArray(CompletableFuture<?>[]::new));
  }
}
