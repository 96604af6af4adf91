package io.twofold.document.participant;

import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore;
import io.twofold.document.store.RangeLister;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Countdown;
import io.twofold.runtime.InternalLimit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Proves against the store that an attempt's reads and scans are still current (R8, R12, R13). */
final class Confirmation {
  private static final InternalLimit MAX_BATCH_RANGES =
      new InternalLimit("confirmed_range_count", 64, 1);

  private final DocumentParticipant participant;
  private final DocumentBranch branch;
  private Map<ByteKey, Integer> accessIndexes = Map.of();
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
    if (!branch.scannedRanges.isEmpty()) {
      accessIndexes = new HashMap<>();
      branch.accesses.forEach(access -> accessIndexes.put(access.key, accessIndexes.size()));
    }
    checkRanges(0, onChecked);
  }

  /** Checks the ranges from {@code fromIndex} on in batches, since each may list every access. */
  private void checkRanges(int fromIndex, Runnable onChecked) {
    List<DocumentBranch.ScannedRange> ranges = branch.scannedRanges;
    int toIndex =
        Math.min(ranges.size(), fromIndex + participant.loop().getLimit(MAX_BATCH_RANGES));
    Countdown.runAll(
        ranges.subList(fromIndex, toIndex),
        this::checkRange,
        () -> {
          if (toIndex == ranges.size() || changedKey != null) {
            onChecked.run();
          } else if (branch.isActive()) {
            participant.loop().execute(() -> checkRanges(toIndex, onChecked));
          }
        });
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
   * Returns whether the version of {@code key} proves what the scan of {@code range} saw. That of a
   * document that the attempt first found after the scan does not: that document is a phantom.
   */
  private boolean isChecked(ByteKey key, DocumentBranch.ScannedRange range) {
    Integer index = accessIndexes.get(key);
    return index != null && (index < range.accessCount() || !branch.accesses.get(index).wasPresent);
  }

  /** Checks that no unchecked key has an intent, or has had a body since the scan. */
  private void checkRange(DocumentBranch.ScannedRange range, Runnable onChecked) {
    ((RangeLister) participant.store())
        .listRange(
            range.fromKey(),
            range.toKey(),
            accessIndexes.size() + 1,
            range.version(),
            listing -> {
              if (!listing.isComplete()
                  || !listing.keys().stream().allMatch(key -> isChecked(key, range))) {
                changedKey = DocumentKeys.getCollectionEnd(range.fromKey());
              }
              onChecked.run();
            });
  }
}
