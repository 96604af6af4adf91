package io.twofold.client;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The retry loop of {@link TwofoldClient#runInTransaction}. */
final class TransactionRunner {
  private final TwofoldClient client;
  private final Request.Begin begin;
  private final Consumer<Transaction> body;
  private @Nullable Reply unknownReply;
  private boolean isAbandonedByBody;

  TransactionRunner(TwofoldClient client, Request.Begin begin, Consumer<Transaction> body) {
    this.client = client;
    this.begin = begin;
    this.body = body;
  }

  Reply run(Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Reply reply = runAttempt();
    for (int retryCount = 0; ; retryCount++) {
      TransactionError error = reply.error();
      if (error != null && error.code() == ErrorCode.HISTORY_CHANGED) {
        return unknownReply == null ? reply : Reply.ofError(begin.id(), Status.UNKNOWN, error);
      } else if (reply.status() == Status.UNKNOWN) {
        unknownReply = reply;
      } else if (reply.status() != Status.RETRY) {
        return reply.status() == Status.INVALID && unknownReply != null ? unknownReply : reply;
      }
      long backoffNanos = Backoff.computeNanos(retryCount, reply.error());
      if (System.nanoTime() + backoffNanos - deadlineNanos >= 0
          || isAbandonedByBody
          || client.isClosed()
          || Thread.currentThread().isInterrupted()) {
        return unknownReply != null ? unknownReply : reply;
      }
      LockSupport.parkNanos(backoffNanos);
      reply = runAttempt();
    }
  }

  /** Begin returns the id's outcome if an earlier attempt logged one, so none applies twice. */
  private Reply runAttempt() {
    Reply opened = client.call(begin);
    if (opened.status() != Status.ACTIVE) {
      return opened;
    }
    try (Transaction transaction = new Transaction(client, requireNonNull(opened.handle()))) {
      try {
        body.accept(transaction);
      } catch (TwofoldException e) {
        if (!transaction.hasReplyFor(e)) {
          throw e;
        }
      }
      isAbandonedByBody = transaction.isAbandoned();
      return transaction.commitUnlessFailed();
    }
  }
}
