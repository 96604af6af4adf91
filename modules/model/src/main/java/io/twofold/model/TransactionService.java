package io.twofold.model;

import java.util.concurrent.CompletableFuture;

/** Runs transactions. The Java client and every coordinator node implement it. Thread-safe. */
public interface TransactionService {
  /**
   * Sends a request. The future always completes normally, since every failure is a status, and
   * does so on an I/O thread, which dependent actions must not block.
   */
  CompletableFuture<Reply> submit(Request request);
}
