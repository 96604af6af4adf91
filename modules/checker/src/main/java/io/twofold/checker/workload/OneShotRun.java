package io.twofold.checker.workload;

import io.twofold.checker.Transaction;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Drives a one-shot request to a final reply, with duplicates, queries and resolves on the way. */
final class OneShotRun {
  private static final int MAX_LATE_DUPLICATE_DELAY_MS = 1_000;

  private final Session session;
  private final Request.OneShot request;
  private final List<Action> actions;
  private final boolean idShared;
  private final Runnable onFinished;
  private final TransactionRecorder recorder;
  private @Nullable Reply finalReply;

  /** Creates a run. {@code idShared} says whether a different request uses the same id. */
  OneShotRun(
      Session session,
      @Nullable String id,
      List<Action> actions,
      boolean idShared,
      Runnable onFinished) {
    this.session = session;
    this.request = new Request.OneShot(id, Action.toOperations(actions), session.timeoutMs());
    this.actions = actions;
    this.idShared = idShared;
    this.onFinished = onFinished;
    this.recorder = new TransactionRecorder(session, id);
  }

  void start() {
    send();
    String id = request.id();
    if (id != null && session.drawPercent(15)) {
      session.schedule(session.drawInt(5), () -> interfere(id));
    }
  }

  private void send() {
    session.send(request, this::onReply);
  }

  /** Sends one extra request for the id, whose reply the history checks. */
  private void interfere(String id) {
    switch (session.drawInt(5)) {
      case 0 -> session.send(new Request.Resolve(id), _ -> {});
      case 1, 2 -> session.send(new Request.GetOutcome(id), _ -> {});
      default -> session.send(request, this::onAnyReply);
    }
  }

  private void onReply(Reply reply) {
    onAnyReply(reply);
    if (finalReply != null) {
      return;
    }
    String id = request.id();
    if (id == null && !session.isStopping()) {
      onFinished.run();
    } else if (id != null && (session.isStopping() || session.drawPercent(15))) {
      // The resend after the resolve fetches the results, and tells whose outcome it is.
      session.backOff(() -> session.send(new Request.Resolve(id), _ -> send()));
    } else {
      session.backOff(this::send);
    }
  }

  private void onAnyReply(Reply reply) {
    if (Session.isRetryable(reply)) {
      return;
    }
    if (finalReply == null) {
      finalReply = reply;
      finish(reply);
    } else if (!isRepetition(reply, finalReply)) {
      session.reportReply("expected a repetition of " + finalReply, request, reply);
    }
  }

  /** The session checks the time and the order of each EXPIRED. */
  private boolean isRepetition(Reply reply, Reply first) {
    return reply.status() == Status.EXPIRED
        || first.status() == Status.EXPIRED
        || (reply.status() == first.status()
            && (!reply.isCommitted() || recorder.hasSameResults(actions, reply, first))
            && isSameError(reply.error(), first.error()));
  }

  private boolean isSameError(@Nullable TransactionError error, @Nullable TransactionError first) {
    return Objects.equals(error, first)
        || (recorder.mayResultsHaveExpired()
            && error != null
            && first != null
            && (error.equals(first.toExpired()) || first.equals(error.toExpired())));
  }

  private void finish(Reply reply) {
    if (reply.isCommitted()) {
      recorder.addSuccess(actions, reply);
      recorder.finish(Transaction.Outcome.COMMITTED);
    } else {
      recorder.addFailure(actions);
      recorder.addRejection(actions, reply);
      recorder.finish(
          reply.status() == Status.EXPIRED
              ? Transaction.Outcome.INDETERMINATE
              : Transaction.Outcome.FAILED);
    }
    if (reply.status() == Status.ID_CONFLICT && !idShared) {
      session.reportReply("no other request has this id", request, reply);
    }
    String id = request.id();
    if (id != null
        && !session.isStopping()
        && session.drawPercent(Workload.isTimedId(id) ? 60 : 30)) {
      int maxDelayMs = Workload.isTimedId(id) ? MAX_LATE_DUPLICATE_DELAY_MS : 50;
      session.schedule(session.drawInt(maxDelayMs), () -> interfere(id));
    }
    onFinished.run();
  }
}
