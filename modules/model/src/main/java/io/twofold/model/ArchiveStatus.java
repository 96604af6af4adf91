package io.twofold.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The state of a cluster's archive.
 *
 * @param url null if no archive was ever started, like {@code retention}
 * @param earliestTime the first time that can be restored, or null if none is known
 * @param latestTime the time of the latest restore point, or null if none is known
 * @param lagMs the age of that point while the archive runs, or null
 * @param shardsWithoutBase how many shards must upload their files before the next point
 * @param problem the cause of the last failure, until the failed step succeeds
 */
public record ArchiveStatus(
    State state,
    @Nullable String url,
    @Nullable String retention,
    @Nullable Instant earliestTime,
    @Nullable Instant latestTime,
    @Nullable Long lagMs,
    int shardsWithoutBase,
    @Nullable String problem) {

  /** Whether the archive has the latest commits. */
  public enum State {
    /** No archive was started, or it was stopped. */
    STOPPED,
    /** The archive has no restore point yet. */
    STARTING,
    /** The latest point is at most 5 s old. */
    CURRENT,
    /** The latest point is older. */
    BEHIND,
    /** A shard's log does not continue the archived one, so the next point needs a new base. */
    GAP,
    /** The cluster has lost entries that the archive has, so the archive was ended as it is. */
    DIVERGED
  }

  /** Returns whether the archive lacks commits that it should have. */
  public boolean isLagging() {
    return state != State.STOPPED && state != State.CURRENT;
  }
}
