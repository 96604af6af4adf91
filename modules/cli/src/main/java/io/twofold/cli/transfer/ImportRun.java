package io.twofold.cli.transfer;

import io.twofold.model.Status;
import io.twofold.model.StoreImport;
import java.util.Collections;
import java.util.Set;

/**
 * An export with its import's options, and how it relates to a store's latest import.
 *
 * @param commitStatuses those that the export's commits had here before this run
 */
record ImportRun(RunDigest digest, long backupTimeMs, Set<Status> commitStatuses) {
  /** Returns this run as the resumption of one that an earlier release began. */
  ImportRun toLegacyRun() {
    return new ImportRun(digest.toLegacyDigest(), backupTimeMs, commitStatuses);
  }

  boolean hasBegun(StoreImport state) {
    return digest.isSameRun(RunDigest.parseText(state.runDigest()));
  }

  boolean hasNewCommits() {
    return !Collections.disjoint(commitStatuses, Set.of(Status.UNDECIDED, Status.UNKNOWN));
  }

  boolean sharesCommits() {
    return !Collections.disjoint(commitStatuses, Set.of(Status.COMMITTED, Status.EXPIRED));
  }

  /** Returns whether a store that has the export's data may still lack its outcomes. */
  boolean addsOutcomes(StoreImport state) {
    return digest.hasOwnOutcomes()
        && (commitStatuses.contains(Status.UNKNOWN)
            || !RunDigest.parseText(state.runDigest()).hasOwnOutcomes());
  }

  /** Returns whether the store was filled from a later export of the same history. */
  boolean isOlderThan(StoreImport state) {
    String lastOutcomes = RunDigest.parseText(state.runDigest()).outcomes();
    if (lastOutcomes.isEmpty() || lastOutcomes.equals(digest.outcomes()) || !sharesCommits()) {
      return false;
    }
    return (backupTimeMs == 0 || state.backupTimeMs() == 0)
        ? !hasNewCommits()
        : backupTimeMs < state.backupTimeMs();
  }

  /**
   * Returns the state of a store while this run writes. A run that resumes keeps its batch ids. A
   * store that {@code hasAllRecords} keeps the lock of the check, which admits no batch.
   */
  StoreImport createWritingState(StoreImport checked, boolean hasAllRecords) {
    RunDigest previous = RunDigest.parseText(checked.runDigest());
    boolean keepsRun = hasAllRecords || hasBegun(checked);
    RunDigest next = keepsRun ? previous.inheritOutcomes(digest) : digest.inheritOutcomes(previous);
    return new StoreImport(
        next.formatText(),
        keepsRun ? checked.runVersion() : checked.checkVersion(),
        digest.hasOwnOutcomes() ? backupTimeMs : checked.backupTimeMs(),
        !hasAllRecords,
        hasAllRecords ? checked.checkVersion() : 0);
  }
}
