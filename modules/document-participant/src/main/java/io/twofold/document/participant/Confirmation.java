package io.twofold.document.participant;

import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore;
import io.twofold.document.store.RangeLister;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Countdown;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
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
    NavigableMap<ByteKey, Integer> accessIndexes = new TreeMap<>();
    if (!branch.scannedRanges.isEmpty()) {
      branch.accesses.forEach(access -> accessIndexes.put(access.key, accessIndexes.size()));
    }
    Countdown.runAll(
        branch.scannedRanges,
        (range, onListed) -> checkRange(range, listCheckedKeys(range, accessIndexes), onListed),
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
   * Returns the keys of a range whose versions prove what its scan saw. The version of a document
   * that the attempt first found after the scan does not: that document is a phantom.
   */
  private Set<ByteKey> listCheckedKeys(
      DocumentBranch.ScannedRange range, NavigableMap<ByteKey, Integer> accessIndexes) {
    Set<ByteKey> keys = new HashSet<>();
    accessIndexes
        .subMap(range.fromKey(), range.toKey())
        .forEach(
            (key, index) -> {
              if (index < range.accessCount() || !branch.accesses.get(index).wasPresent) {
                keys.add(key);
              }
            });
    return keys;
  }

  /** Checks that no key but {@code checkedKeys} has an intent, or has had a body since the scan. */
  private void checkRange(
      DocumentBranch.ScannedRange range, Set<ByteKey> checkedKeys, Runnable onChecked) {
    ((RangeLister) participant.store())
        .listRange(
            range.fromKey(),
            range.toKey(),
            checkedKeys.size() + 1,
            range.version(),
            listing -> {
              if (!listing.isComplete() || !checkedKeys.containsAll(listing.keys())) {
                changedKey = DocumentKeys.getCollectionEnd(range.fromKey());
              }
              onChecked.run();
            });
  }
}
