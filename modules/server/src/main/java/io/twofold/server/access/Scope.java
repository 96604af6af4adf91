package io.twofold.server.access;

import io.twofold.api.wire.RequestView;
import io.twofold.coordinator.feed.FeedCursor;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterService;
import io.twofold.model.ErrorCode;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.StoreName;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The tables and collections to which a token is limited (R150).
 *
 * @param ownerId not 0, and different for each token; see {@code ClientCall#setOwnerId}
 */
public record Scope(long ownerId, Set<StoreName> stores) {
  public Scope {
    stores = Set.copyOf(stores);
  }

  void requireOperations(RequestView request) {
    for (int index = 0; index < request.getOperationCount(); index++) {
      StoreName store = request.readOperation(index).getStoreName();
      if (!stores.contains(store)) {
        throw createRefusal(store).withOperationIndex(index);
      }
    }
  }

  void requireTarget(ClusterService.Target target) {
    StoreName store =
        switch (target) {
          case ClusterService.Target.Row row -> StoreName.ofTable(row.table());
          case ClusterService.Target.Document document ->
              StoreName.ofCollection(document.collection());
          case ClusterService.Target.TransactionId _ -> null;
        };
    if (store != null && !stores.contains(store)) {
      throw createRefusal(store);
    }
  }

  Catalog filterCatalog(Catalog catalog) {
    Map<String, Catalog.Table> tables = new LinkedHashMap<>(catalog.tables());
    tables.keySet().removeIf(name -> !stores.contains(StoreName.ofTable(name)));
    Map<String, Catalog.DocumentCollection> collections =
        new LinkedHashMap<>(catalog.collections());
    collections.keySet().removeIf(name -> !stores.contains(StoreName.ofCollection(name)));
    return new Catalog(catalog.version(), catalog.nextId(), tables, collections);
  }

  /** Removes what a reply to a request of {@code kind} may show of other stores. */
  Reply filterReply(RequestView.Kind kind, int operationCount, Reply reply) {
    TransactionError error = reply.error();
    return switch (kind) {
      // A one-shot request gets only the outcome of the same operations, but a cycle has others.
      case TRANSACT, OPEN_SNAPSHOT, CLOSE_SNAPSHOT ->
          error != null && error.code() == ErrorCode.DEADLOCK ? omitDetails(reply, true) : reply;
      case FEED -> filterFeedPage(reply);
      case BEGIN, RESOLVE, GET_OUTCOME -> omitDetails(reply, false);
      // Once an attempt has ended, nothing records which token began it.
      case EXECUTE, COMMIT, ROLLBACK, ABANDON ->
          omitDetails(reply, !reply.duplicate() && reply.results().size() == operationCount);
    };
  }

  /** An outcome does not record the stores from which its results and its message come. */
  private static Reply omitDetails(Reply reply, boolean keepsResults) {
    TransactionError error = reply.error();
    boolean omitsResults = !keepsResults && !reply.results().stream().allMatch(Result.NONE::equals);
    return new Reply(
        reply.id(),
        reply.status(),
        omitsResults ? List.of() : reply.results(),
        error == null || reply.status() == Status.INVALID ? error : omitMessage(error),
        reply.duplicate(),
        reply.resultsOmitted() || omitsResults,
        reply.handle(),
        reply.outcome(),
        reply.commitTime(),
        reply.running());
  }

  private static TransactionError omitMessage(TransactionError error) {
    return new TransactionError(
        error.code(), "the details need a token without a scope", error.operationIndex());
  }

  private Reply filterFeedPage(Reply reply) {
    Result.Feed page = reply.findFeedPage();
    if (page == null) {
      return reply;
    }
    List<FeedTransaction> entries =
        page.transactions().stream().flatMap(this::filterEntry).toList();
    if (entries.isEmpty()
        && !page.transactions().isEmpty()
        && FeedCursor.isPageTruncated(page.cursor())) {
      // An empty page would say that the reader has caught up.
      entries = List.of(createPlaceholder(page.transactions().getLast()));
    }
    List<Result> results = List.of(new Result.Feed(entries, page.cursor()));
    return new Reply(reply.id(), reply.status(), results, null, false, false, null, null);
  }

  private static FeedTransaction createPlaceholder(FeedTransaction omitted) {
    return new FeedTransaction(
        "omitted-" + omitted.position(),
        omitted.commitTime(),
        omitted.position(),
        omitted.catalogVersion(),
        List.of(),
        null);
  }

  private Stream<FeedTransaction> filterEntry(FeedTransaction entry) {
    SchemaChange change = entry.schemaChange();
    if (change != null) {
      return change.findStore().filter(stores::contains).map(_ -> entry).stream();
    }
    List<Operation> operations =
        entry.operations().stream()
            .filter(operation -> stores.contains(StoreName.of(operation)))
            .toList();
    return operations.isEmpty()
        ? Stream.of()
        : Stream.of(
            new FeedTransaction(
                entry.id(),
                entry.commitTime(),
                entry.position(),
                entry.catalogVersion(),
                operations,
                null));
  }

  private static TwofoldException createRefusal(StoreName store) {
    return TwofoldException.invalid(
        ErrorCode.PERMISSION_DENIED, "the token's scope does not include " + store);
  }
}
