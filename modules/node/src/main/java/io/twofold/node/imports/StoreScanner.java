package io.twofold.node.imports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.twofold.model.Catalog;
import io.twofold.model.ImportRecord;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.StoreName;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.snapshot.SnapshotService;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lists the keys of stores from a snapshot, which takes no lock and ignores that of an import. */
record StoreScanner(SnapshotService snapshots) {
  private static final int LEASE_MS = 30_000;

  /** Keeps a page of documents small, since hardly any has a value at this path. */
  private static final String ABSENT_PATH = "/twofold-absent-member";

  /** Receives a page's records as the operations that would delete them. */
  interface PageHandler {
    /** {@code pageName} is an {@link ImportRecord#BATCH_NAME} that no other page has. */
    CompletableFuture<?> handlePage(String pageName, List<Operation> deletions);
  }

  /** Passes each page with records to {@code handler}, one at a time. Skips absent stores. */
  CompletableFuture<?> scanStores(
      Catalog catalog, List<StoreName> stores, int pageSize, PageHandler handler) {
    List<StoreName> existing = stores.stream().filter(store -> store.existsIn(catalog)).toList();
    if (existing.isEmpty()) {
      return CompletableFuture.allOf();
    }
    return submit(new Request.OpenSnapshot(LEASE_MS))
        .thenCompose(
            opened -> {
              String snapshot = requireNonNull(opened.handle());
              Scan scan =
                  new Scan(
                      this,
                      snapshot,
                      catalog,
                      existing,
                      pageSize,
                      handler,
                      new CompletableFuture<>());
              scan.scanFrom(0, null, 0);
              return scan.completion
                  .handle((_, _) -> new Request.CloseSnapshot(snapshot))
                  .thenCompose(this::submit)
                  .thenCompose(_ -> scan.completion);
            });
  }

  private CompletableFuture<Reply> submit(Request.SnapshotRequest request) {
    return snapshots
        .submitForImport(request)
        .thenApply(
            reply -> {
              if (reply.error() != null) {
                throw TwofoldException.unavailable(
                    "cannot scan the import's stores: " + reply.error().message());
              }
              return reply;
            });
  }

  private record Scan(
      StoreScanner scanner,
      String snapshot,
      Catalog catalog,
      List<StoreName> stores,
      int pageSize,
      PageHandler handler,
      CompletableFuture<Boolean> completion) {
    void scanFrom(int storeIndex, @Nullable String cursor, long pageIndex) {
      if (storeIndex == stores.size()) {
        completion.complete(true);
        return;
      }
      var _ =
          readPage(stores.get(storeIndex), cursor)
              .thenCompose(
                  page ->
                      (page.deletions.isEmpty()
                              ? CompletableFuture.allOf()
                              : handler.handlePage(formatPageName(pageIndex), page.deletions))
                          .thenRun(
                              () ->
                                  scanFrom(
                                      storeIndex + (page.cursor == null ? 1 : 0),
                                      page.cursor,
                                      pageIndex + 1)))
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      completion.completeExceptionally(failure);
                    }
                  });
    }

    private CompletableFuture<Page> readPage(StoreName store, @Nullable String cursor) {
      Operation scan =
          store.isTable()
              ? new Operation.RowScan(store.name(), Map.of(), Map.of(), Map.of(), pageSize, cursor)
              : new Operation.DocumentScan(store.name(), "", "", "", ABSENT_PATH, pageSize, cursor);
      return scanner
          .submit(new Request.ReadSnapshot(snapshot, List.of(scan), 0))
          .thenApply(reply -> convertPage(store.name(), reply.results().getFirst()));
    }

    private Page convertPage(String storeName, Result result) {
      if (result instanceof Result.Rows page) {
        TableSchema schema = catalog.getTable(storeName).schema();
        return new Page(
            page.rows().stream().map(row -> createDeletion(schema, row)).toList(), page.cursor());
      }
      Result.Documents page = (Result.Documents) result;
      return new Page(
          page.documents().stream()
              .<Operation>map(document -> new Operation.DocumentDelete(storeName, document.key()))
              .toList(),
          page.cursor());
    }

    private static Operation createDeletion(TableSchema schema, Map<String, Value> row) {
      Map<String, Value> key = new TreeMap<>(row);
      key.keySet().removeIf(name -> !schema.isKeyColumn(name));
      key.replaceAll((name, value) -> schema.getColumn(name).type().allowExtendedYear(value));
      return new Operation.RowDelete(schema.name(), key);
    }

    private String formatPageName(long pageIndex) {
      return UUID.nameUUIDFromBytes(snapshot.getBytes(UTF_8)).toString().replace("-", "")
          + "/"
          + pageIndex;
    }
  }

  private record Page(List<Operation> deletions, @Nullable String cursor) {}
}
