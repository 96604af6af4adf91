package io.twofold.model;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link Request}.
 *
 * @param results one for each operation of a COMMITTED or ACTIVE request; otherwise empty
 * @param error present unless the status is COMMITTED or ACTIVE
 * @param duplicate whether an earlier request decided the outcome
 * @param resultsOmitted whether the results were too large to send, or to store for a duplicate
 * @param handle the handle that a Begin request opened
 * @param outcome for ID_CONFLICT, how the other request ended
 * @param commitTime for a queried id that is COMMITTED, when its coordinator decided so; absent if
 *     release 0.1.0 did
 * @param running for UNDECIDED, whether an attempt of the id is running
 */
public record Reply(
    @Nullable String id,
    Status status,
    List<Result> results,
    @Nullable TransactionError error,
    boolean duplicate,
    boolean resultsOmitted,
    @Nullable String handle,
    @Nullable Status outcome,
    @Nullable Instant commitTime,
    boolean running) {

  /** Creates the reply to a request other than a query for an outcome. */
  public Reply(
      @Nullable String id,
      Status status,
      List<Result> results,
      @Nullable TransactionError error,
      boolean duplicate,
      boolean resultsOmitted,
      @Nullable String handle,
      @Nullable Status outcome) {
    this(id, status, results, error, duplicate, resultsOmitted, handle, outcome, null, false);
  }

  /** Returns a refusal. It omits an {@code id} that is too long, or that UTF-8 cannot encode. */
  public static Reply ofError(@Nullable String id, Status status, TransactionError error) {
    boolean repeatsId = id != null && id.length() <= Limits.MAX_ID_BYTES && Limits.isWellFormed(id);
    return new Reply(repeatsId ? id : null, status, List.of(), error, false, false, null, null);
  }

  public boolean isCommitted() {
    return status == Status.COMMITTED;
  }

  /** Returns the feed's page in the reply to EnableFeed, ReadFeed or OpenSnapshot, if any. */
  public Result.@Nullable Feed findFeedPage() {
    return !results.isEmpty() && results.get(0) instanceof Result.Feed page ? page : null;
  }
}
