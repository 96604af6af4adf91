package io.twofold.replication.external;

import io.twofold.model.Catalog;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The database servers that hold all rows or all documents of a cluster, as schema changes see
 * them. Thread-safe. Futures fail with an INVALID or RETRY {@link
 * io.twofold.model.TwofoldException}.
 */
public interface ExternalStore extends AutoCloseable {
  /** Fails unless every server can go from {@code current} to {@code next}. Changes no data. */
  CompletableFuture<?> checkCatalog(Catalog current, Catalog next);

  /**
   * Like {@link #checkCatalog}, and until {@code changeEnd} completes no view opens that would
   * block the change. The default suits a store whose views block nothing.
   */
  default CompletableFuture<?> prepareChange(
      Catalog current, Catalog next, CompletableFuture<?> changeEnd) {
    return checkCatalog(current, next);
  }

  /**
   * Completes once every server has the version of a committed catalog, or a newer one. Shard
   * leaders apply it, each after a check of its fence (R33).
   */
  CompletableFuture<?> applyCatalog(Catalog catalog);

  /**
   * Takes over an existing table or collection, and returns the change that enters it in the
   * catalog. Can be repeated.
   */
  CompletableFuture<SchemaChange> attach(String name);

  /** Returns whether someone else has changed a table of {@code catalog}. Changes nothing. */
  default CompletableFuture<Boolean> isChanged(Catalog catalog, String name) {
    return CompletableFuture.completedFuture(false);
  }

  /**
   * Accepts the rows of a table that {@link #isChanged}, once a later catalog alters that table.
   */
  default CompletableFuture<?> reattach(Catalog catalog, String name) {
    return CompletableFuture.allOf();
  }

  /**
   * Undoes an {@link #attach} that no catalog records. The default suits a store in which that
   * changes nothing.
   */
  default CompletableFuture<?> cancelAttachment(String name) {
    return CompletableFuture.allOf();
  }

  /** Returns the names that an attachment of everything covers. */
  default CompletableFuture<List<String>> listAttachableNames() {
    return CompletableFuture.completedFuture(List.of());
  }

  /**
   * Completes once other programs can write all that {@code catalog} has detached. Can be repeated.
   */
  CompletableFuture<?> finishDetachments(Catalog catalog);

  /** Succeeds if the database of {@code shard} answers a read. Needs no leadership. */
  CompletableFuture<?> probeDatabase(ShardId shard);

  /** Closes the connections. */
  @Override
  void close();
}
