package io.twofold.document.participant;

import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore;
import io.twofold.document.store.RangeLister;
import io.twofold.document.store.index.EntryKeys;
import io.twofold.document.store.index.IndexedStore;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Countdown;
import io.twofold.runtime.InternalLimit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Proves against the store that an attempt's reads and scans are still current (R8, R12, R13). */
final class Confirmation {
  private static final InternalLimit MAX_BATCH_RANGES =
      new InternalLimit("confirmed_range_count", 64, 1);

  private final DocumentParticipant participant;
  private final DocumentBranch branch;
  private Map<ByteKey, DocumentHold> holdsByKey = Map.of();
  private @Nullable ByteKey changedKey;

  Confirmation(DocumentParticipant participant, DocumentBranch branch) {
    this.participant = participant;
    this.branch = branch;
  }

  /** Completes the confirmation, or refuses the attempt. */
  void run() {
    List<DocumentHold> holds = branch.listDocuments();
    Runnable onChecked =
        new Countdown(
            holds.size() + 1,
            () -> {
              if (changedKey != null) {
                branch.refuse(participant.createConflictError(changedKey));
              } else if (participant.access().checkNoForeignWrite(branch)) {
                branch.completeConfirmation();
              }
            });
    checkVersions(holds, 0, onChecked);
    if (!branch.getScannedRanges().isEmpty()) {
      holdsByKey = new HashMap<>();
      holds.forEach(hold -> holdsByKey.put(hold.key, hold));
    }
    checkRanges(0, onChecked);
  }

  /** Starts the checks from {@code fromIndex} on, over as many loop iterations as they need. */
  private void checkVersions(List<DocumentHold> holds, int fromIndex, Runnable onHoldChecked) {
    int maxCount = participant.loop().getLimit(IntentProtocol.DOCUMENTS_PER_ITERATION);
    int toIndex = Math.min(holds.size(), fromIndex + maxCount);
    holds.subList(fromIndex, toIndex).forEach(hold -> checkVersion(hold, onHoldChecked));
    if (toIndex < holds.size()) {
      Runnable checkRemaining =
          () -> {
            if (branch.isActive()) {
              checkVersions(holds, toIndex, onHoldChecked);
            }
          };
      participant.loop().execute(checkRemaining);
    }
  }

  /** Checks the ranges from {@code fromIndex} on in batches, since each may list every document. */
  private void checkRanges(int fromIndex, Runnable onChecked) {
    List<DocumentBranch.ScannedRange> ranges = branch.getScannedRanges();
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
  private void checkVersion(DocumentHold hold, Runnable onChecked) {
    if (hold.isPrepared) {
      onChecked.run();
      return;
    }
    participant
        .store()
        .get(
            hold.key,
            null,
            DocumentStore.Consistency.LINEARIZABLE,
            document -> {
              if (document.version() != hold.version) {
                changedKey = hold.key;
              }
              onChecked.run();
            });
  }

  /**
   * Returns whether the version of {@code key} proves what the scan of {@code range} saw. That of a
   * document that the attempt first found after the scan does not: that document is a phantom.
   */
  private boolean isChecked(ByteKey key, DocumentBranch.ScannedRange range) {
    DocumentHold hold = holdsByKey.get(key);
    return hold != null && (hold.openIndex < range.documentCount() || !hold.wasPresent);
  }

  /**
   * Checks that a range of an index has had only the examined and the attempt's own entries (R185).
   */
  private void checkEntries(
      DocumentBranch.ScannedRange range, Set<ByteKey> examinedEntries, Runnable onChecked) {
    ByteKey collectionKey = EntryKeys.toCollectionKey(range.fromKey());
    ((IndexedStore) participant.store())
        .listEntries(
            range.fromKey(),
            range.toKey(),
            examinedEntries.size() + branch.writtenDocumentCount + 1,
            range.version(),
            branch::isActive,
            listing -> {
              if (!listing.isComplete()
                  || participant.store().findOutage(collectionKey) != null
                  || !listing.keys().stream()
                      .allMatch(key -> examinedEntries.contains(key) || isOwnEntry(key))) {
                changedKey = DocumentKeys.getCollectionEnd(collectionKey);
              }
              onChecked.run();
            });
  }

  /** The version that the attempt has read lacks such an entry, and is checked or prepared. */
  private boolean isOwnEntry(ByteKey entryKey) {
    DocumentHold hold = holdsByKey.get(EntryKeys.toDocumentKey(entryKey.bytes()));
    return hold != null && hold.indexUpdate.addedKeys().contains(entryKey);
  }

  /** Checks that no unchecked key has an intent, or has had a body since the scan. */
  private void checkRange(DocumentBranch.ScannedRange range, Runnable onChecked) {
    if (range.examinedEntries() != null) {
      checkEntries(range, range.examinedEntries(), onChecked);
      return;
    }
    ((RangeLister) participant.store())
        .listRange(
            range.fromKey(),
            range.toKey(),
            holdsByKey.size() + 1,
            range.version(),
            branch::isActive,
            listing -> {
              if (!listing.isComplete()
                  || !listing.keys().stream().allMatch(key -> isChecked(key, range))) {
                changedKey = DocumentKeys.getCollectionEnd(range.fromKey());
              }
              onChecked.run();
            });
  }
}
