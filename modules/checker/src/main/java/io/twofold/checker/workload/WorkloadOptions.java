package io.twofold.checker.workload;

import java.util.function.LongPredicate;

/**
 * The size and intensity of a workload.
 *
 * @param clientCount the number of concurrent transactions
 * @param maxThinkTimeMs bounds a client's pause between transactions
 * @param keyCount the number of lists, counters, document registers and row partitions in use
 * @param maxPaddingBytes bounds the filler in each written value
 * @param requestTimeoutMs the timeout of requests and the lease of interactive transactions
 * @param scansDocumentsUnderLocks false for a store that scans documents on snapshots only
 * @param resultExpiryCheck whether results may have expired at an age in milliseconds (R85)
 */
public record WorkloadOptions(
    int clientCount,
    int maxThinkTimeMs,
    int keyCount,
    int maxPaddingBytes,
    int requestTimeoutMs,
    boolean scansDocumentsUnderLocks,
    LongPredicate resultExpiryCheck) {
  /** Enough contention for a cluster of real processes. */
  public static final WorkloadOptions DEFAULTS = new WorkloadOptions(64, 2, 32, 64, 2_000);

  public WorkloadOptions(
      int clientCount,
      int maxThinkTimeMs,
      int keyCount,
      int maxPaddingBytes,
      int requestTimeoutMs) {
    this(
        clientCount, maxThinkTimeMs, keyCount, maxPaddingBytes, requestTimeoutMs, true, _ -> false);
  }

  /** Returns these options for a cluster whose documents are external or not. */
  public WorkloadOptions withExternalDocuments(boolean areExternal) {
    return new WorkloadOptions(
        clientCount,
        maxThinkTimeMs,
        keyCount,
        maxPaddingBytes,
        requestTimeoutMs,
        !areExternal,
        resultExpiryCheck);
  }

  public WorkloadOptions withExpiringResults(LongPredicate check) {
    return new WorkloadOptions(
        clientCount,
        maxThinkTimeMs,
        keyCount,
        maxPaddingBytes,
        requestTimeoutMs,
        scansDocumentsUnderLocks,
        check);
  }
}
