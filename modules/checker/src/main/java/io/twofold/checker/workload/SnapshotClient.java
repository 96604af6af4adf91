package io.twofold.checker.workload;

import io.twofold.checker.Transaction;
import io.twofold.model.Request;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Opens, reads and closes one snapshot after another. All reads of a snapshot are recorded as one
 * transaction that completed when the snapshot opened.
 */
final class SnapshotClient {
  private static final int MAX_OPEN_DELAY_MS = 1_500;
  private static final int MAX_READ_DELAY_MS = 100;
  private static final int MAX_READ_COUNT = 12;

  private final Session session;
  private final Supplier<List<Action>> readSupplier;
  private final String counterName;

  /** {@code counterName} counts the successful reads among the replies. */
  SnapshotClient(Session session, Supplier<List<Action>> readSupplier, String counterName) {
    this.session = session;
    this.readSupplier = readSupplier;
    this.counterName = counterName;
  }

  void scheduleOpen() {
    if (!session.isStopping()) {
      session.schedule(session.drawInt(MAX_OPEN_DELAY_MS), this::openSnapshot);
    }
  }

  private void openSnapshot() {
    // Drawn first, so that they name no counter that is created after the snapshot.
    List<List<Action>> reads =
        Stream.generate(readSupplier).limit(1 + session.drawInt(MAX_READ_COUNT)).toList();
    TransactionRecorder recorder = new TransactionRecorder(session, null);
    session.send(
        new Request.OpenSnapshot(session.timeoutMs()),
        reply -> {
          String snapshot = reply.handle();
          if (snapshot == null) {
            scheduleOpen();
          } else {
            recorder.addSnapshotOpening();
            readSnapshot(snapshot, reads.iterator(), recorder);
          }
        });
  }

  private void readSnapshot(
      String snapshot, Iterator<List<Action>> reads, TransactionRecorder recorder) {
    if (!reads.hasNext() || session.isStopping()) {
      recorder.finish(Transaction.Outcome.COMMITTED);
      session.send(new Request.CloseSnapshot(snapshot), _ -> scheduleOpen());
      return;
    }
    List<Action> actions = reads.next();
    Request request =
        new Request.ReadSnapshot(snapshot, Action.toOperations(actions), session.timeoutMs());
    session.send(
        request,
        reply -> {
          if (reply.isCommitted()) {
            recorder.addSnapshotReads(actions, reply);
            session.replyCounts().merge(counterName, 1L, Long::sum);
          } else if (!Session.isRetryable(reply) && !IndexClient.isIndexAbsent(reply)) {
            session.reportReply("a read has no condition", request, reply);
          }
          session.schedule(
              session.drawInt(MAX_READ_DELAY_MS), () -> readSnapshot(snapshot, reads, recorder));
        });
  }
}
