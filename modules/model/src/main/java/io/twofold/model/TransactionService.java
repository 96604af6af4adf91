package io.twofold.model;

import java.util.concurrent.CompletableFuture;

/** Runs transactions. The Java client and every coordinator node implement it. Thread-safe. */
public interface TransactionService {
  /**
   * Sends a request. The future always completes normally, since every failure is a status, and
   * does so on an I/O thread, which dependent actions must not block.
   */
  CompletableFuture<Reply> submit(Request request);

  /**
   * Like {@link #submit}, for a caller that may have to discard the results. A transaction that
   * writes is INVALID, and changes nothing, if a resend could not repeat its results.
   */
  default CompletableFuture<Reply> submitInBatch(Request request) {
    return submit(request);
  }

  /** Returns whether a new transaction would only join a long queue, so that it had better wait. */
  default boolean isSaturated() {
    return false;
  }
}
