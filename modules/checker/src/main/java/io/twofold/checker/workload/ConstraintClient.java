package io.twofold.checker.workload;

import static io.twofold.checker.workload.ConstrainedDocuments.translateAddition;
import static io.twofold.checker.workload.ConstrainedDocuments.translateOperations;

import io.twofold.checker.Violation;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Races for a few unique values and parent rows, while it adds one constraint after another. From
 * an addition's acknowledgement on, every read must satisfy the constraint. Some transactions read
 * all rows first, and must commit exactly if the model accepts their writes.
 */
final class ConstraintClient {
  private static final int RACER_COUNT = 3;
  private static final int MAX_ROUND_DELAY_MS = 60;
  private static final int MAX_ADDITION_DELAY_MS = 200;
  private static final int ADDITION_TIMEOUT_MS = 5_000;
  private static final int POLL_INTERVAL_MS = 20;

  private final Session session;
  private final Function<SchemaChange, CompletableFuture<?>> changeSender;

  /** The number of acknowledged {@link ConstrainedRows#CONSTRAINTS}. */
  private int addedCount;

  private int runningCount;

  ConstraintClient(Session session, Function<SchemaChange, CompletableFuture<?>> changeSender) {
    this.session = session;
    this.changeSender = changeSender;
  }

  void start() {
    addNextConstraint();
    startRound();
  }

  private void addNextConstraint() {
    if (!session.isStopping() && addedCount < ConstrainedRows.CONSTRAINTS.size()) {
      pollAddition(
          changeSender.apply(translateAddition(ConstrainedRows.CONSTRAINTS.get(addedCount))),
          ADDITION_TIMEOUT_MS);
    }
  }

  /** An addition fails if the rows violate it, or before the cluster version has it. */
  private void pollAddition(CompletableFuture<?> addition, int remainingMs) {
    if (addition.state() == Future.State.SUCCESS) {
      addedCount++;
      countEvent("COMMITTED.constraint_added");
      addNextConstraint();
    } else if (addition.isDone() || remainingMs <= 0 || session.isStopping()) {
      session.schedule(
          session.drawInt(MAX_ADDITION_DELAY_MS),
          () -> sendOneShot(ConstrainedRows.listResets(), _ -> addNextConstraint()));
    } else {
      session.schedule(
          POLL_INTERVAL_MS, () -> pollAddition(addition, remainingMs - POLL_INTERVAL_MS));
    }
  }

  /** Starts several transactions at once. Some of a slow round may still run. */
  private void startRound() {
    if (session.isStopping()) {
      return;
    }
    // Writes are rare while violations would keep undoing an addition.
    int racerCount =
        addedCount == ConstrainedRows.CONSTRAINTS.size() ? RACER_COUNT : session.drawInt(4) / 3;
    for (int count = 0; count < racerCount && runningCount < 2 * RACER_COUNT; count++) {
      runningCount++;
      Runnable onFinished = () -> readRows(() -> runningCount--);
      switch (session.drawInt(6)) {
        case 0 -> runInteractive(ConstrainedRows.READS, onFinished);
        case 1 -> runInteractive(drawWrites(), onFinished);
        case 2 -> sendOneShot(ConstrainedRows.listResets(), _ -> sendConflictingPair(onFinished));
        default -> sendOneShot(drawWrites(), reply -> recordOutcome(reply, onFinished));
      }
    }
    session.schedule(session.drawInt(MAX_ROUND_DELAY_MS), this::startRound);
  }

  private void sendConflictingPair(Runnable onFinished) {
    List<Operation> writes = ConstrainedRows.drawConflictingPair(session::drawInt);
    sendOneShot(writes.subList(0, 1), reply -> recordOutcome(reply, () -> readRows(() -> {})));
    sendOneShot(writes.subList(1, 2), reply -> recordOutcome(reply, onFinished));
  }

  private void runInteractive(List<Operation> firstStep, Runnable onFinished) {
    boolean isModelled =
        firstStep.equals(ConstrainedRows.READS) && addedCount == ConstrainedRows.CONSTRAINTS.size();
    session.send(
        new Request.Begin(session.createId(), session.timeoutMs(), null),
        begun -> {
          String handle = begun.handle();
          if (handle == null) {
            onFinished.run();
            return;
          }
          session.send(
              new Request.Execute(handle, 1, translateOperations(firstStep), session.timeoutMs()),
              step -> {
                if (step.status() != Status.ACTIVE) {
                  onFinished.run();
                  return;
                }
                List<Operation> writes = drawWrites();
                session.send(
                    new Request.Commit(handle, 2, translateOperations(writes), session.timeoutMs()),
                    reply -> {
                      if (isModelled && !Session.isRetryable(reply)) {
                        compareWithModel(new ConstrainedRows(step.results()), writes, reply);
                      }
                      recordOutcome(reply, onFinished);
                    });
              });
        });
  }

  private void compareWithModel(ConstrainedRows rows, List<Operation> writes, Reply reply) {
    String description = "%s on %s got %s".formatted(writes, rows, reply);
    boolean isValid =
        writes.stream().allMatch(rows::applyWrite)
            && rows.findViolated(ConstrainedRows.CONSTRAINTS).isEmpty();
    countEvent("COMMITTED.constraint_modelled");
    if (isValid != reply.isCommitted()) {
      report(isValid ? Violation.Kind.FALSE_REJECTION : Violation.Kind.CONSTRAINT, description);
    }
  }

  private void readRows(Runnable onRead) {
    List<SchemaChange.AddIndex> constraints = ConstrainedRows.CONSTRAINTS.subList(0, addedCount);
    session.send(
        new Request.OneShot(null, translateOperations(ConstrainedRows.READS), session.timeoutMs()),
        reply -> {
          if (reply.isCommitted()) {
            ConstrainedRows rows = new ConstrainedRows(reply.results());
            rows.findViolated(constraints)
                .ifPresent(
                    violated -> report(Violation.Kind.CONSTRAINT, rows + " violate " + violated));
          }
          onRead.run();
        });
  }

  private List<Operation> drawWrites() {
    return Stream.generate(() -> ConstrainedRows.drawWrite(session::drawInt))
        .limit(1 + session.drawInt(1 + session.drawInt(3)))
        .toList();
  }

  private void sendOneShot(List<Operation> writes, Consumer<Reply> onReply) {
    session.send(
        new Request.OneShot(session.createId(), translateOperations(writes), session.timeoutMs()),
        onReply);
  }

  private void recordOutcome(Reply reply, Runnable onRecorded) {
    if (reply.isCommitted() && addedCount > 0) {
      countEvent("COMMITTED.under_constraints");
    }
    onRecorded.run();
  }

  private void countEvent(String name) {
    session.replyCounts().merge(name, 1L, Long::sum);
  }

  private void report(Violation.Kind kind, String description) {
    session.history().replyViolations().add(new Violation(kind, description));
  }
}
