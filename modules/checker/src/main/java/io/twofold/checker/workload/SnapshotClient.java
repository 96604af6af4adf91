package io.twofold.checker.workload;

import io.twofold.checker.Transaction;
import io.twofold.model.Request;
import java.util.Iterator;
import java.util.List;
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
  private final ActionGenerator generator;

  SnapshotClient(Session session, ActionGenerator generator) {
    this.session = session;
    this.generator = generator;
  }

  void scheduleOpen() {
    if (!session.isStopping()) {
      session.schedule(session.drawInt(MAX_OPEN_DELAY_MS), this::openSnapshot);
    }
  }

  private void openSnapshot() {
    // Drawn first, so that they name no counter that is created after the snapshot.
    List<List<Action>> reads =
        Stream.generate(generator::drawSnapshotReads)
            .limit(1 + session.drawInt(MAX_READ_COUNT))
            .toList();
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
            session.replyCounts().merge("COMMITTED.on_snapshot", 1L, Long::sum);
          } else if (!Session.isRetryable(reply)) {
            session.reportReply("a read has no condition", request, reply);
          }
          session.schedule(
              session.drawInt(MAX_READ_DELAY_MS), () -> readSnapshot(snapshot, reads, recorder));
        });
  }
}
