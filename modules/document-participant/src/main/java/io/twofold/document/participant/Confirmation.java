package io.twofold.document.participant;

import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore;
import io.twofold.document.store.RangeLister;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Countdown;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Proves against the store that an attempt's reads and scans are still current (R8, R12, R13). */
final class Confirmation {
  private final DocumentParticipant participant;
  private final DocumentBranch branch;
  private @Nullable ByteKey changedKey;

  Confirmation(DocumentParticipant participant, DocumentBranch branch) {
    this.participant = participant;
    this.branch = branch;
  }

  /** Runs {@code onConfirmed}, or refuses the attempt. */
  void run(Runnable onConfirmed) {
    Runnable onChecked =
        new Countdown(
            2,
            () -> {
              if (changedKey == null) {
                onConfirmed.run();
              } else {
                branch.refuse(participant.createConflictError(changedKey));
              }
            });
    Countdown.runAll(branch.accesses, this::checkVersion, onChecked);
    NavigableSet<ByteKey> accessedKeys = new TreeSet<>();
    if (!branch.scannedRanges.isEmpty()) {
      branch.accesses.forEach(access -> accessedKeys.add(access.key));
    }
    Countdown.runAll(
        branch.scannedRanges,
        (range, onListed) ->
            checkRange(range, accessedKeys.subSet(range.fromKey(), range.toKey()), onListed),
        onChecked);
  }

  /** Checks a document, unless an intent of the attempt protects it. */
  private void checkVersion(DocumentBranch.Access access, Runnable onChecked) {
    if (access.isPrepared) {
      onChecked.run();
      return;
    }
    participant
        .store()
        .get(
            access.key,
            null,
            DocumentStore.Consistency.LINEARIZABLE,
            document -> {
              if (document.version() != access.version) {
                changedKey = access.key;
              }
              onChecked.run();
            });
  }

  /**
   * Checks that no key but {@code accessedKeys} has an intent, or has had a body since the scan.
   */
  private void checkRange(
      DocumentBranch.ScannedRange range, Set<ByteKey> accessedKeys, Runnable onChecked) {
    ((RangeLister) participant.store())
        .listRange(
            range.fromKey(),
            range.toKey(),
            accessedKeys.size() + 1,
            range.version(),
            listing -> {
              if (!listing.isComplete() || !accessedKeys.containsAll(listing.keys())) {
                changedKey = DocumentKeys.getCollectionEnd(range.fromKey());
              }
              onChecked.run();
            });
  }
}
