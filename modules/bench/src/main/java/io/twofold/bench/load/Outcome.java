package io.twofold.bench.load;

import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.TransactionError;

/** How a transaction counts in a measurement. */
public enum Outcome {
  COMMITTED,
  /** Aborted for a reason that the workload intends, such as an empty depot. */
  REJECTED,
  FAILED;

  public static Outcome of(Reply reply) {
    if (reply.isCommitted()) {
      return COMMITTED;
    }
    TransactionError error = reply.error();
    return error != null
            && (error.code() == ErrorCode.BOUND_VIOLATED || error.code() == ErrorCode.CHECK_FAILED)
        ? REJECTED
        : FAILED;
  }
}
