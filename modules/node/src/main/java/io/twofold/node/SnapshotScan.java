package io.twofold.node;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.StoreName;
import io.twofold.model.TableIndexes;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads whole stores for administration, from a snapshot, so that it delays no transaction. If the
 * snapshot is lost, the scan continues in a new one. A document is listed without its value.
 */
public final class SnapshotScan {
  /** Short, since nobody closes the snapshot of a node that stops. */
  static final int LEASE_MS = 10_000;

  private static final int MIN_INDEX_PAGE_SIZE = 50;

  /** Keeps a page of documents small, since hardly any has a value at this path. */
  private static final String ABSENT_PATH = "/twofold-absent-member";

  /** Receives one page at a time. */
  public interface PageHandler {
    /** {@code pageId} differs between all pages of all scans. */
    CompletableFuture<?> handlePage(StoreName store, Result page, String pageId);
  }

  private final Function<Request.SnapshotRequest, CompletableFuture<Reply>> submitter;
  private final Queue<StoreName> remainingStores;
  private final PageHandler handler;
  private int pageSize;
  private @Nullable String snapshot;
  private @Nullable String cursor;
  private TableIndexes.@Nullable Index index;
  private String documentPath = ABSENT_PATH;
  private boolean isStopped;
  private Consumer<String> cursorListener = _ -> {};

  /** The number of pages read from {@link #snapshot}. */
  private long pageCount;

  public SnapshotScan(
      Function<Request.SnapshotRequest, CompletableFuture<Reply>> submitter,
      List<StoreName> stores,
      int pageSize,
      PageHandler handler) {
    this.submitter = submitter;
    this.remainingStores = new ArrayDeque<>(stores);
    this.pageSize = pageSize;
    this.handler = handler;
  }

  /** Makes the scan follow an index of its only store. */
  SnapshotScan useIndex(TableIndexes.Index definition) {
    index = definition;
    return this;
  }

  /** Lists each document with its value at {@code path}. */
  SnapshotScan selectPath(String path) {
    documentPath = path;
    return this;
  }

  /**
   * Starts at {@code firstCursor}, and tells {@code listener} the cursor after each handled page.
   */
  void trackCursor(@Nullable String firstCursor, Consumer<String> listener) {
    cursor = firstCursor;
    cursorListener = listener;
  }

  /** Ends the scan once the handler of the current page has completed. */
  void stopAfterPage() {
    isStopped = true;
  }

  /**
   * Lets a handler read in its page's snapshot. The reply has succeeded or is CHECK_FAILED. If the
   * snapshot is lost and the handler fails with that, it gets the page again.
   */
  CompletableFuture<Reply> readSnapshot(List<Operation> operations) {
    return submitter
        .apply(new Request.ReadSnapshot(requireNonNull(snapshot), operations, 0))
        .thenApply(
            reply -> {
              if (reply.error() != null && reply.error().code() != ErrorCode.CHECK_FAILED) {
                throw new TwofoldException(Status.RETRY, reply.error());
              }
              return reply;
            });
  }

  /**
   * Completes once the snapshot is closed. Fails with the handler's failure, or with RETRY; another
   * call then continues at the page that failed.
   */
  public CompletableFuture<?> scanStores() {
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    runNextStep(completion);
    return completion
        .handle((_, _) -> closeSnapshot())
        .thenCompose(closed -> closed)
        .thenCompose(_ -> completion);
  }

  private void runNextStep(CompletableFuture<Boolean> completion) {
    if (remainingStores.isEmpty() || isStopped) {
      completion.complete(true);
      return;
    }
    var _ =
        (snapshot == null ? openSnapshot() : readPage(snapshot))
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    runNextStep(completion);
                  } else {
                    completion.completeExceptionally(failure);
                  }
                });
  }

  private CompletableFuture<Void> openSnapshot() {
    pageCount = 0;
    return submitter
        .apply(new Request.OpenSnapshot(LEASE_MS))
        .thenAccept(reply -> snapshot = requireSuccess(reply).handle());
  }

  private CompletableFuture<Void> closeSnapshot() {
    return snapshot == null
        ? CompletableFuture.allOf()
        : submitter.apply(new Request.CloseSnapshot(snapshot)).thenAccept(_ -> snapshot = null);
  }

  private CompletableFuture<Void> readPage(String snapshotName) {
    StoreName store = remainingStores.element();
    Operation scan =
        store.isTable() ? createRowScan(store.name()) : createDocumentScan(store.name());
    return submitter
        .apply(new Request.ReadSnapshot(snapshotName, List.of(scan), 0))
        .thenCompose(
            reply -> {
              if (pageCount > 0
                  && reply.error() != null
                  && reply.error().code() == ErrorCode.SNAPSHOT_LOST) {
                return closeSnapshot();
              }
              if (reply.error() != null && tryShrinkPage(reply.error())) {
                return CompletableFuture.allOf();
              }
              Result page = requireSuccess(reply).results().getFirst();
              return handler
                  .handlePage(store, page, snapshotName + "/" + pageCount++)
                  .thenRun(() -> advancePast(page))
                  .exceptionallyCompose(this::recoverFromHandlerFailure);
            });
  }

  /** Succeeds if the handler is to get its page again. */
  private CompletableFuture<Void> recoverFromHandlerFailure(Throwable failure) {
    if (failure.getCause() instanceof TwofoldException cause) {
      if (cause.getError().code() == ErrorCode.SNAPSHOT_LOST && pageCount > 1) {
        return closeSnapshot();
      }
      if (tryShrinkPage(cause.getError())) {
        return CompletableFuture.allOf();
      }
    }
    return CompletableFuture.failedFuture(failure);
  }

  /** A shard reads an index's records one at a time, so under load a full page can time out. */
  private boolean tryShrinkPage(TransactionError error) {
    if (index == null || error.code() != ErrorCode.OVERLOADED || pageSize <= MIN_INDEX_PAGE_SIZE) {
      return false;
    }
    pageSize = Math.max(MIN_INDEX_PAGE_SIZE, pageSize / 4);
    return true;
  }

  private Operation createRowScan(String table) {
    // Without the null bound, an index on a type that is held as text is not listed.
    Map<String, Value> from =
        index == null ? Map.of() : Map.of(index.columns().getFirst(), Value.NULL);
    Operation.RowScan scan =
        new Operation.RowScan(table, Map.of(), from, Map.of(), pageSize, cursor);
    return index == null ? scan : scan.withIndex(index.name());
  }

  private Operation createDocumentScan(String collection) {
    return new Operation.DocumentScan(collection, "", "", "", documentPath, pageSize, cursor)
        .withIndex(index == null ? null : new Operation.DocumentIndexRange(index.name(), Map.of()));
  }

  private void advancePast(Result page) {
    cursor = page instanceof Result.Rows rows ? rows.cursor() : ((Result.Documents) page).cursor();
    if (cursor == null) {
      remainingStores.remove();
    } else if (!isStopped) {
      cursorListener.accept(cursor);
    }
  }

  private Reply requireSuccess(Reply reply) {
    if (reply.error() != null) {
      throw TwofoldException.unavailable(
          "cannot scan " + remainingStores.element() + ": " + reply.error().message());
    }
    return reply;
  }
}
