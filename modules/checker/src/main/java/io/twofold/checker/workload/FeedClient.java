package io.twofold.checker.workload;

import static java.util.Objects.requireNonNull;

import io.twofold.checker.OutcomeReport;
import io.twofold.checker.Violation;
import io.twofold.model.Catalog;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replays the feed from its start and from snapshots. In the end each replica must equal the live
 * data, and the feed must have had every committed id and no aborted one.
 */
final class FeedClient {
  private static final int MAX_POLL_DELAY_MS = 100;
  private static final int MAX_SNAPSHOT_DELAY_MS = 2_000;
  private static final int MAX_REPLICA_COUNT = 3;
  private static final int CATALOG_POLL_INTERVAL_MS = 10;

  private final Session session;
  private final List<FeedReplica> replicas = new ArrayList<>();
  private final Supplier<CompletableFuture<Catalog>> catalogFetcher;
  private long replayedCount;

  FeedClient(
      Session session, String startCursor, Supplier<CompletableFuture<Catalog>> catalogFetcher) {
    this.catalogFetcher = catalogFetcher;
    this.session = session;
    addReplica(new FeedReplica(startCursor, Workload.SCHEMA));
  }

  /** Returns the number of transactions that the replicas have applied in order. */
  long getReplayedCount() {
    return replayedCount;
  }

  /** Compares the replicas with a snapshot of the data. */
  void checkReplicas(Runnable onChecked) {
    copySnapshot(
        live -> checkReplicas(replicas.iterator(), live, onChecked),
        () -> session.backOff(() -> checkReplicas(onChecked)));
  }

  private void addReplica(FeedReplica replica) {
    replicas.add(replica);
    followFeed(replica);
    scheduleCopy();
  }

  private void scheduleCopy() {
    if (replicas.size() < MAX_REPLICA_COUNT && !session.isStopping()) {
      session.schedule(
          session.drawInt(MAX_SNAPSHOT_DELAY_MS),
          () -> copySnapshot(this::addReplica, this::scheduleCopy));
    }
  }

  private void followFeed(FeedReplica replica) {
    if (!session.isStopping()) {
      int limit =
          session.drawPercent(50) ? 1 + session.drawInt(4) : Limits.MAX_FEED_PAGE_TRANSACTIONS;
      readPage(
          replica,
          limit,
          _ -> session.schedule(session.drawInt(MAX_POLL_DELAY_MS), () -> followFeed(replica)));
    }
  }

  private void checkReplicas(
      Iterator<FeedReplica> remaining, FeedReplica live, Runnable onChecked) {
    if (!remaining.hasNext()) {
      checkIds(replicas.getFirst().ids);
      onChecked.run();
      return;
    }
    FeedReplica replica = remaining.next();
    compareAtEnd(replica, live, () -> checkReplicas(remaining, live, onChecked));
  }

  /** Starts again if a delayed request has taken effect since {@code live} was at the end. */
  private void compareAtEnd(FeedReplica replica, FeedReplica live, Runnable onCompared) {
    Consumer<Result.Feed> onLivePage =
        page -> {
          if (page.transactions().isEmpty()) {
            replica.listDifferences(live).forEach(this::report);
            onCompared.run();
          } else {
            compareAtEnd(replica, live, onCompared);
          }
        };
    readToEnd(replica, () -> readPage(live, Limits.MAX_FEED_PAGE_TRANSACTIONS, onLivePage));
  }

  private void checkIds(Set<String> feedIds) {
    for (OutcomeReport outcome : session.history().reports()) {
      if (outcome.status() != Status.UNDECIDED
          && feedIds.contains(outcome.id())
              != (outcome.status() == Status.COMMITTED
                  && !ImportObserver.isImportedId(outcome.id()))) {
        report("the feed contradicts " + outcome);
      }
    }
  }

  private void readToEnd(FeedReplica replica, Runnable onEnd) {
    readPage(
        replica,
        Limits.MAX_FEED_PAGE_TRANSACTIONS,
        page -> {
          if (page.transactions().isEmpty()) {
            onEnd.run();
          } else {
            readToEnd(replica, onEnd);
          }
        });
  }

  private void readPage(FeedReplica replica, int limit, Consumer<Result.Feed> onApplied) {
    session.sendUntilAnswered(
        new Request.ReadFeed(replica.cursor, limit),
        reply -> {
          Result.Feed page = requireNonNull(reply.findFeedPage(), reply::toString);
          for (FeedTransaction transaction : page.transactions()) {
            try {
              replica.applyTransaction(transaction);
              replayedCount++;
            } catch (IllegalStateException | TwofoldException e) {
              report("transaction " + transaction.id() + ": " + e.getMessage());
            }
          }
          replica.cursor = page.cursor();
          onApplied.accept(page);
        });
  }

  /** A snapshot has the catalog that is current both before and after it is opened. */
  private void copySnapshot(Consumer<FeedReplica> onCopied, Runnable onFailed) {
    fetchCatalog(
        before ->
            session.send(
                new Request.OpenSnapshot(session.timeoutMs()),
                reply ->
                    fetchCatalog(
                        after -> {
                          if (reply.handle() == null || !after.equals(before)) {
                            onFailed.run();
                          } else {
                            String cursor = requireNonNull(reply.findFeedPage()).cursor();
                            copyData(
                                reply.handle(), new FeedReplica(cursor, after), onCopied, onFailed);
                          }
                        },
                        onFailed)),
        onFailed);
  }

  private void fetchCatalog(Consumer<Catalog> onFetched, Runnable onFailed) {
    pollCatalog(catalogFetcher.get(), session.timeoutMs(), onFetched, onFailed);
  }

  private void pollCatalog(
      CompletableFuture<Catalog> catalog,
      int timeoutMs,
      Consumer<Catalog> onFetched,
      Runnable onFailed) {
    if (catalog.state() == Future.State.SUCCESS) {
      onFetched.accept(catalog.resultNow());
    } else if (catalog.isDone() || timeoutMs <= 0) {
      onFailed.run();
    } else {
      session.schedule(
          CATALOG_POLL_INTERVAL_MS,
          () -> pollCatalog(catalog, timeoutMs - CATALOG_POLL_INTERVAL_MS, onFetched, onFailed));
    }
  }

  private void copyData(
      String snapshot, FeedReplica replica, Consumer<FeedReplica> onCopied, Runnable onFailed) {
    List<Operation> scans = new ArrayList<>();
    replica.listTables().forEach(name -> scans.add(scanTable(name, null)));
    replica.listCollections().forEach(name -> scans.add(scanCollection(name, null)));
    copyPages(
        snapshot,
        scans,
        replica,
        () -> session.send(new Request.CloseSnapshot(snapshot), _ -> onCopied.accept(replica)),
        onFailed);
  }

  private void copyPages(
      String snapshot,
      List<Operation> scans,
      FeedReplica replica,
      Runnable onCopied,
      Runnable onFailed) {
    if (scans.isEmpty()) {
      onCopied.run();
      return;
    }
    session.send(
        new Request.ReadSnapshot(snapshot, scans, session.timeoutMs()),
        reply -> {
          if (!reply.isCommitted()) {
            onFailed.run();
            return;
          }
          List<Operation> nextScans = new ArrayList<>();
          for (int index = 0; index < scans.size(); index++) {
            copyPage(scans.get(index), reply.results().get(index), replica, nextScans);
          }
          copyPages(snapshot, nextScans, replica, onCopied, onFailed);
        });
  }

  private static void copyPage(
      Operation scan, Result result, FeedReplica replica, List<Operation> nextScans) {
    if (result instanceof Result.Rows page) {
      String table = ((Operation.RowScan) scan).table();
      page.rows().forEach(row -> replica.applyWrite(new Operation.RowPut(table, row, row)));
      if (page.cursor() != null) {
        nextScans.add(scanTable(table, page.cursor()));
      }
    } else if (result instanceof Result.Documents page) {
      String collection = ((Operation.DocumentScan) scan).collection();
      for (Result.ScannedDocument document : page.documents()) {
        replica.applyWrite(
            new Operation.DocumentPut(collection, document.key(), requireNonNull(document.json())));
      }
      if (page.cursor() != null) {
        nextScans.add(scanCollection(collection, page.cursor()));
      }
    }
  }

  private static Operation scanTable(String table, @Nullable String cursor) {
    return new Operation.RowScan(table, Map.of(), Map.of(), Map.of(), 0, cursor);
  }

  private static Operation scanCollection(String collection, @Nullable String cursor) {
    return new Operation.DocumentScan(collection, "", "", "", "", 0, cursor);
  }

  private void report(String problem) {
    session.history().replyViolations().add(new Violation(Violation.Kind.FEED, problem));
  }
}
