package io.twofold.checker.workload;

import static java.util.Objects.requireNonNull;

import io.twofold.checker.OutcomeReport;
import io.twofold.checker.Violation;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replays the feed from its start and from snapshots. In the end each replica must equal the live
 * data, and the feed must have had every committed id and no aborted one.
 */
final class FeedClient {
  private static final int MAX_POLL_DELAY_MS = 100;
  private static final int MAX_SNAPSHOT_DELAY_MS = 2_000;
  private static final int MAX_REPLICA_COUNT = 3;

  private final Session session;
  private final List<FeedReplica> replicas = new ArrayList<>();

  FeedClient(Session session, String startCursor) {
    this.session = session;
    addReplica(new FeedReplica(startCursor));
  }

  /** Compares the replicas with the data, which must no longer change. */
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
    readToEnd(
        replica,
        () -> {
          replica.listDifferences(live).forEach(this::report);
          checkReplicas(remaining, live, onChecked);
        });
  }

  private void checkIds(Set<String> feedIds) {
    for (OutcomeReport outcome : session.history().reports()) {
      if (outcome.status() != Status.UNDECIDED
          && feedIds.contains(outcome.id()) != (outcome.status() == Status.COMMITTED)) {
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
            } catch (IllegalStateException e) {
              report("transaction " + transaction.id() + ": " + e.getMessage());
            }
          }
          replica.cursor = page.cursor();
          onApplied.accept(page);
        });
  }

  private void copySnapshot(Consumer<FeedReplica> onCopied, Runnable onFailed) {
    session.send(
        new Request.OpenSnapshot(session.timeoutMs()),
        reply -> {
          String snapshot = reply.handle();
          if (snapshot == null) {
            onFailed.run();
            return;
          }
          FeedReplica replica = new FeedReplica(requireNonNull(reply.findFeedPage()).cursor());
          List<Operation> scans = new ArrayList<>();
          FeedReplica.TABLES.forEach(table -> scans.add(scanTable(table.name(), null)));
          FeedReplica.COLLECTIONS.forEach(name -> scans.add(scanCollection(name, null)));
          copyPages(
              snapshot,
              scans,
              replica,
              () ->
                  session.send(new Request.CloseSnapshot(snapshot), _ -> onCopied.accept(replica)),
              onFailed);
        });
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
