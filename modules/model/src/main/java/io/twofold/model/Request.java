package io.twofold.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call that a coordinator answers with a {@link Reply}. Every request is safe to resend. */
public sealed interface Request {
  /**
   * A whole transaction.
   *
   * @param id the same on every redelivery; optional if no operation writes
   * @param timeoutMs the time after which the request is refused, or 0 for the default
   */
  record OneShot(@Nullable String id, List<Operation> operations, int timeoutMs, Priority priority)
      implements Request {
    public OneShot(@Nullable String id, List<Operation> operations, int timeoutMs) {
      this(id, operations, timeoutMs, Priority.NORMAL);
    }

    public OneShot(@Nullable String id, List<Operation> operations) {
      this(id, operations, 0);
    }
  }

  /**
   * Starts an interactive transaction.
   *
   * @param id optional if the transaction will not write
   * @param leaseMs the longest pause between calls, or 0 for the default
   * @param fingerprint the caller's description of the work, compared when the id is reused
   * @param isPreemptible whether the transaction loses its locks once it keeps a writer waiting.
   *     The node sets this for callers that may not write.
   */
  record Begin(
      @Nullable String id, int leaseMs, @Nullable String fingerprint, boolean isPreemptible)
      implements Request {
    public Begin(@Nullable String id, int leaseMs, @Nullable String fingerprint) {
      this(id, leaseMs, fingerprint, false);
    }
  }

  /** Runs a step of an interactive transaction. Steps count from 1. */
  record Execute(String handle, int step, List<Operation> operations, int timeoutMs)
      implements Request {}

  /** Runs the last step, which may be empty, and commits. Step 0 means the next step. */
  record Commit(String handle, int step, List<Operation> operations, int timeoutMs)
      implements Request {}

  /** Ends an interactive transaction and makes ABORTED its id's final outcome. */
  record Rollback(String handle) implements Request {}

  /** Ends an interactive transaction without an outcome, so that its id can run again. */
  record Abandon(String handle) implements Request {}

  /** Returns an id's final outcome, aborting it if it is undecided or unseen. */
  record Resolve(String id) implements Request {}

  /** Returns an id's outcome and changes nothing. */
  record GetOutcome(String id) implements Request {}

  /** A call about a snapshot: a read-only view of both stores at one moment, without locks. */
  sealed interface SnapshotRequest extends Request {}

  /**
   * Opens a snapshot that holds every commit acknowledged before this call. The reply is ACTIVE,
   * and its handle names the snapshot.
   *
   * @param leaseMs the longest pause between reads, or 0 for the default
   */
  record OpenSnapshot(int leaseMs) implements SnapshotRequest {}

  /** Runs reads and checks on a snapshot, and renews its lease. */
  record ReadSnapshot(String snapshot, List<Operation> operations, int timeoutMs, Priority priority)
      implements SnapshotRequest {
    public ReadSnapshot(String snapshot, List<Operation> operations, int timeoutMs) {
      this(snapshot, operations, timeoutMs, Priority.NORMAL);
    }
  }

  /** Frees a snapshot. The reply is COMMITTED, also if the snapshot had ended. */
  record CloseSnapshot(String snapshot) implements SnapshotRequest {}

  /** A call about the change feed. Its reply is COMMITTED if it succeeds. */
  sealed interface FeedRequest extends Request {}

  /** Starts the feed unless it runs. The result is an empty page with its oldest cursor. */
  record EnableFeed(@Nullable ChangeToken token) implements FeedRequest {}

  /** Ends the feed, deletes its transactions and expires its cursors. */
  record DisableFeed(@Nullable ChangeToken token) implements FeedRequest {}

  /**
   * Reads the {@link Result.Feed} that follows a cursor.
   *
   * @param limit the most transactions in the page, or 0 for the default
   * @param partitionCount if not 0, narrows the cursor to {@code partition} of so many
   */
  record ReadFeed(String cursor, int limit, int partition, int partitionCount)
      implements FeedRequest {
    /** The value of {@code cursor} that follows every commit acknowledged before the request. */
    public static final String LATEST_CURSOR = "latest";

    public ReadFeed(String cursor, int limit) {
      this(cursor, limit, 0, 0);
    }
  }
}
