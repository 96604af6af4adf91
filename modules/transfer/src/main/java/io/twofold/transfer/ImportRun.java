package io.twofold.transfer;

import io.twofold.model.Status;
import java.util.Collections;
import java.util.Set;

/**
 * An export with its import's options.
 *
 * @param commitStatuses those that the export's commits had here before this run
 */
record ImportRun(RunDigest digest, Set<Status> commitStatuses) {
  /** No export that was imported before is a later one of the same history, if this is true. */
  boolean hasUnseenCommits() {
    return commitStatuses.contains(Status.UNDECIDED);
  }

  /** Returns whether the run would make an id COMMITTED. */
  boolean hasNewCommits() {
    return hasUnseenCommits() || commitStatuses.contains(Status.UNKNOWN);
  }

  boolean sharesCommits() {
    return !Collections.disjoint(commitStatuses, Set.of(Status.COMMITTED, Status.EXPIRED));
  }

  /** Returns whether the export has outcomes, but no commit that shows it to be a later one. */
  boolean isReload() {
    return !digest.outcomes().isEmpty() && !hasUnseenCommits();
  }
}
