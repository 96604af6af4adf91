package io.twofold.checker.workload;

import io.twofold.model.ImportRecord.Phase;
import io.twofold.model.ImportStep;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/**
 * Imports into one table and one collection, round after round, and publishes or aborts each
 * import. It then overwrites and deletes the records in ordinary transactions. Copies of its steps
 * arrive much later, and must change nothing (R55).
 */
final class ImportClient {
  private static final int POLL_INTERVAL_MS = 10;
  private static final int MAX_POLL_COUNT = 200;
  private static final int MAX_COPY_DELAY_MS = 1_500;
  private static final int MAX_PAUSE_MS = 100;
  private static final int BATCH_SIZE = 3;

  private final Session session;
  private final ImportObserver observer;
  private final Function<ImportStep, CompletableFuture<ImportStep.Response>> stepRunner;
  private final byte[] storedCommit;
  private int round;
  private long token;

  ImportClient(
      Session session,
      ImportObserver observer,
      Function<ImportStep, CompletableFuture<ImportStep.Response>> stepRunner,
      byte[] storedCommit) {
    this.session = session;
    this.observer = observer;
    this.stepRunner = stepRunner;
    this.storedCommit = storedCommit;
  }

  void startRound() {
    if (session.isStopping()) {
      return;
    }
    round++;
    List<ImportStep.StoredOutcome> outcomes =
        ImportObserver.listIds(round).stream()
            .map(id -> new ImportStep.StoredOutcome(id, storedCommit))
            .toList();
    runStep(
        new ImportStep.Begin(token, "round-" + round, ImportObserver.STORES, 0),
        Phase.LOADING,
        () ->
            runStep(new ImportStep.ReserveIds(token, outcomes), Phase.LOADING, () -> writeFrom(0)));
  }

  private void writeFrom(int start) {
    List<Operation> writes = ImportObserver.listWrites(round);
    int end = Math.min(writes.size(), start + BATCH_SIZE);
    if (session.drawPercent(15)) {
      runStep(new ImportStep.Abort(token), Phase.ABORTED, () -> checkEnd(false));
    } else if (start == end) {
      observer.allowRound(round);
      runStep(new ImportStep.Publish(token, null), Phase.PUBLISHED, () -> checkEnd(true));
    } else {
      List<Operation> batch = writes.subList(start, end);
      // A run with other options has other batch names, so only the lock can stop this one.
      sendLater(new ImportStep.WriteBatch(token, "1".repeat(32) + "/" + start, batch));
      runStep(
          new ImportStep.WriteBatch(token, "0".repeat(32) + "/" + start, batch),
          Phase.LOADING,
          () -> writeFrom(end));
    }
  }

  private void checkEnd(boolean isPublished) {
    session.replyCounts().merge(isPublished ? "IMPORT.PUBLISHED" : "IMPORT.ABORTED", 1L, Long::sum);
    Request lookup = new Request.GetOutcome(ImportObserver.listIds(round).getFirst());
    session.sendUntilAnswered(
        lookup,
        reply -> {
          if (reply.status() != (isPublished ? Status.COMMITTED : Status.UNDECIDED)) {
            session.reportReply("an id is decided only by a published import", lookup, reply);
          }
        });
    observer.requireValue(
        isPublished ? round : ImportObserver.ABSENT,
        () ->
            overwriteRecords(
                -round, () -> overwriteRecords(ImportObserver.ABSENT, this::startRound)));
  }

  private void overwriteRecords(int value, Runnable onDone) {
    session.sendUntilAnswered(
        new Request.OneShot(
            session.createId(), ImportObserver.listWrites(value), session.timeoutMs()),
        _ ->
            session.schedule(
                session.drawInt(MAX_PAUSE_MS), () -> observer.requireValue(value, onDone)));
  }

  private void sendLater(ImportStep step) {
    session.schedule(
        session.drawInt(MAX_COPY_DELAY_MS),
        () -> {
          var _ = stepRunner.apply(step);
        });
  }

  /** Repeats {@code step} until the import is in the phase {@code expected}. */
  private void runStep(ImportStep step, Phase expected, Runnable onDone) {
    sendLater(step);
    new StepCall(step, expected, onDone).send();
  }

  private final class StepCall {
    private final ImportStep step;
    private final Phase expected;
    private final Runnable onDone;

    StepCall(ImportStep step, Phase expected, Runnable onDone) {
      this.step = step;
      this.expected = expected;
      this.onDone = onDone;
    }

    void send() {
      pollResponse(stepRunner.apply(step), 0);
    }

    private void pollResponse(CompletableFuture<ImportStep.Response> response, int pollCount) {
      Future.State state = response.state();
      if (state == Future.State.RUNNING && pollCount < MAX_POLL_COUNT) {
        session.schedule(POLL_INTERVAL_MS, () -> pollResponse(response, pollCount + 1));
      } else if (state == Future.State.SUCCESS && response.resultNow().phase() == expected) {
        token = response.resultNow().token();
        session.schedule(session.drawInt(MAX_PAUSE_MS), onDone);
      } else if (state == Future.State.FAILED
          && response.exceptionNow() instanceof TwofoldException e
          && e.getStatus() == Status.INVALID) {
        session.reportReply(
            "the step is valid", step, Reply.ofError(null, e.getStatus(), e.getError()));
      } else {
        session.backOff(this::send);
      }
    }
  }
}
