package io.twofold.client;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An open interactive transaction, which holds its locks until it ends. Its methods block, and are
 * for one thread at a time. {@link TwofoldClient#runInTransaction} adds retries.
 */
public final class Transaction implements AutoCloseable {
  private static final TransactionError INCOMPLETE_CALL =
      new TransactionError(ErrorCode.MALFORMED, "a step or commit threw before it had a reply");

  private final TwofoldClient client;
  private final String handle;
  private int stepCount;
  private boolean isAbandoned;
  private @Nullable Reply lastReply;

  /** The last failed step or commit that left the transaction open. */
  private @Nullable Reply failure;

  Transaction(TwofoldClient client, String handle) {
    this.client = client;
    this.handle = handle;
  }

  /**
   * Runs one step and returns a result for each operation.
   *
   * @throws TwofoldException if the step failed, which ends the transaction unless it was INVALID.
   *     A step whose results do not fit a reply is INVALID, and ends it too.
   */
  public List<Result> execute(Operation... operations) {
    if (lastReply != null && lastReply.status() == Status.INVALID) {
      // The caller expects that it may correct an INVALID step.
      throw toException(lastReply);
    }
    if (lastReply != null) {
      throw new IllegalStateException("the transaction has ended with " + lastReply.status());
    }
    Reply reply = send(() -> new Request.Execute(handle, stepCount + 1, List.of(operations), 0));
    if (reply.status() != Status.ACTIVE) {
      throw toException(reply);
    }
    stepCount++;
    if (reply.resultsOmitted()) {
      // INVALID promises that nothing has changed, and only the attempt's end undoes the step.
      abandonAttempt();
      String message =
          "the results of step "
              + stepCount
              + " do not fit a reply, so the transaction has ended without a write";
      lastReply =
          Reply.ofError(
              reply.id(), Status.INVALID, new TransactionError(ErrorCode.TOO_LARGE, message));
      throw toException(lastReply);
    }
    return reply.results();
  }

  /** Reads a row under a shared lock. */
  public Optional<Map<String, Value>> getRow(String table, Map<String, Value> key) {
    return toRow(execute(new Operation.RowGet(table, key, false)));
  }

  /** Reads a row under an exclusive lock, which spares a later write the upgrade. */
  public Optional<Map<String, Value>> getRowForUpdate(String table, Map<String, Value> key) {
    return toRow(execute(new Operation.RowGet(table, key, true)));
  }

  /** Reads the JSON text at {@code path} under a shared lock. */
  public Optional<String> getDocument(String collection, String key, String path) {
    Result result = execute(Operations.getDocument(collection, key, path)).get(0);
    return result instanceof Result.Document document
        ? Optional.of(document.json())
        : Optional.empty();
  }

  /**
   * Runs a last step and commits. An INVALID reply leaves the transaction open, without that step.
   * Once the transaction has ended, returns the reply that ended it.
   */
  public Reply commit(Operation... operations) {
    return send(() -> new Request.Commit(handle, stepCount + 1, List.of(operations), 0));
  }

  /**
   * Makes ABORTED the id's final outcome. Once the transaction has ended, returns the reply that
   * ended it.
   */
  public Reply rollback() {
    return send(() -> new Request.Rollback(handle));
  }

  /**
   * Frees the locks unless the transaction has ended. Nothing is written, and the id stays open.
   */
  @Override
  public void close() {
    isAbandoned |= lastReply == null;
    abandonAttempt();
  }

  private void abandonAttempt() {
    Request abandon = new Request.Abandon(handle);
    Reply reply = send(() -> abandon);
    ErrorCode code = reply.status() == Status.RETRY ? requireNonNull(reply.error()).code() : null;
    if (reply.status() == Status.UNKNOWN
        || code == ErrorCode.UNAVAILABLE
        || code == ErrorCode.OVERLOADED) {
      // The coordinator may not have seen the last call, and would wait for the lease to end.
      // A commit that it has seen continues.
      client.submitRelease(abandon);
    }
  }

  /** Commits on the caller's behalf, unless that would omit work that it asked for (R25). */
  Reply commitUnlessFailed() {
    return lastReply == null && failure != null ? failure : commit();
  }

  /** Returns whether {@link #close} ended the transaction. */
  boolean isAbandoned() {
    return isAbandoned;
  }

  /** Returns whether the transaction has ended, or {@code exception} reports its INVALID step. */
  boolean hasReplyFor(TwofoldException exception) {
    return lastReply != null || (failure != null && exception.getError().equals(failure.error()));
  }

  static TwofoldException toException(Reply reply) {
    TransactionError error =
        reply.error() != null
            ? reply.error()
            : new TransactionError(
                ErrorCode.ALREADY_EXISTS, "transaction " + reply.id() + " has already committed");
    return new TwofoldException(reply.status(), error);
  }

  /** Sends a request unless the transaction has ended. Failing to build it is a failure too. */
  private Reply send(Supplier<Request> request) {
    if (lastReply != null) {
      return lastReply;
    }
    Reply reply = Reply.ofError(null, Status.INVALID, INCOMPLETE_CALL);
    try {
      reply = client.call(request.get());
      return reply;
    } finally {
      if (reply.status() == Status.INVALID) {
        failure = reply;
      } else if (reply.status() != Status.ACTIVE) {
        lastReply = reply;
      }
    }
  }

  private static Optional<Map<String, Value>> toRow(List<Result> results) {
    return results.get(0) instanceof Result.Row row ? Optional.of(row.columns()) : Optional.empty();
  }
}
