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
import io.twofold.model.TableIndexes;
import io.twofold.model.Tiering;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables, collections and transaction ids to which a token is limited (R150). */
public record Scope(Set<StoreName> stores, IdPrefixes idPrefixes) {
  static final String OMITTED_TEXT = "the details need a token without a scope";

  /** Keeps a caller from testing its guesses of a message against the reference. */
  private static final String REFERENCE_SALT = UUID.randomUUID().toString();

  public Scope {
    stores = Set.copyOf(stores);
  }

  boolean hasTable(String name) {
    return stores.contains(StoreName.ofTable(name));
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
    tables.keySet().removeIf(name -> !hasTable(name));
    tables.replaceAll((_, table) -> table.withIndexes(filterIndexes(table.indexes())));
    Map<String, Catalog.DocumentCollection> collections =
        new LinkedHashMap<>(catalog.collections());
    collections.keySet().removeIf(name -> !stores.contains(StoreName.ofCollection(name)));
    Set<Integer> storeIds =
        stores.stream()
            .filter(store -> store.existsIn(catalog))
            .map(store -> store.getId(catalog))
            .collect(Collectors.toSet());
    return new Catalog(
        catalog.version(),
        catalog.nextId(),
        tables,
        collections,
        List.of(),
        catalog.feedId(),
        List.of(),
        Catalog.EMPTY.imports(),
        List.of(),
        catalog.changedShardMap(),
        catalog.expiryPolicies().stream()
            .filter(policy -> storeIds.contains(policy.storeId()))
            .toList(),
        List.of(),
        Tiering.NONE);
  }

  /** A foreign key to another table appears as its plain index. */
  private TableIndexes filterIndexes(TableIndexes indexes) {
    return new TableIndexes(
        indexes.definitions().stream()
            .map(
                index ->
                    new TableIndexes.Index(
                        index.id(),
                        index.name(),
                        index.columns(),
                        index.isUnique(),
                        filterParent(index.parentTable()),
                        index.phase(),
                        index.sortTypes()))
            .toList(),
        indexes.nextId(),
        indexes.version(),
        indexes.childTables().stream().filter(this::hasTable).toList());
  }

  private @Nullable String filterParent(@Nullable String parentTable) {
    return parentTable != null && hasTable(parentTable) ? parentTable : null;
  }

  /** Removes the message of a temporary failure, which may quote a database's error. */
  static TwofoldException filterFailure(TwofoldException failure) {
    return failure.getStatus() == Status.INVALID
        ? failure
        : new TwofoldException(failure.getStatus(), omitMessage(failure.getError()));
  }

  /** Removes what a reply to a request of {@code kind} may show of other stores. */
  Reply filterReply(RequestView.Kind kind, int operationCount, Reply reply) {
    TransactionError error = reply.error();
    boolean isRefusal = reply.status() == Status.RETRY || reply.status() == Status.UNKNOWN;
    return switch (kind) {
      // A one-shot request gets only the outcome of the same operations, and awaits their locks.
      // Any other refusal may name a cycle's keys, or quote a database's error about any store.
      case TRANSACT, OPEN_SNAPSHOT, CLOSE_SNAPSHOT ->
          error != null && isRefusal && error.code() != ErrorCode.LOCK_TIMEOUT
              ? omitDetails(reply, true)
              : reply;
      case FEED -> isRefusal ? omitDetails(reply, false) : filterFeedPage(reply);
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

  /** The Java client has a retry budget for each message, so different messages stay different. */
  private static TransactionError omitMessage(TransactionError error) {
    String reference = TokenAuthenticator.hashToken(REFERENCE_SALT + error.message());
    return new TransactionError(
        error.code(), "%s (%.6s)".formatted(OMITTED_TEXT, reference), error.operationIndex());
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
      SchemaChange visible =
          change instanceof SchemaChange.AddIndex add
              ? new SchemaChange.AddIndex(
                  add.table(),
                  add.name(),
                  add.columns(),
                  add.isUnique(),
                  filterParent(add.parentTable()))
              : change;
      return change
          .findStore()
          .filter(stores::contains)
          .map(
              _ ->
                  new FeedTransaction(
                      entry.id(),
                      entry.commitTime(),
                      entry.position(),
                      entry.catalogVersion(),
                      entry.operations(),
                      visible))
          .stream();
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
