package io.twofold.document.external;

import io.twofold.document.external.RetainedChanges.FlushedChange;
import io.twofold.document.json.Edit;
import io.twofold.document.json.Outline;
import io.twofold.document.store.Document;
import io.twofold.document.store.DocumentStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Turns the retained changes of a document that a replay cannot write into unflushed ones again.
 * Its flush then holds back only that document or its collection, and the replay continues (R50).
 */
record ReplayDeferrals(UnflushedChanges changes, ChangeFlusher flusher) {
  /** Unflushed changes are in memory, so a replay waits past these limits. */
  private static final int MAX_CHANGE_COUNT = 20_000;

  private static final long MAX_BYTES = 48 << 20;

  /** Returns whether an earlier change of the document was deferred, which this one must follow. */
  boolean isDeferred(FlushedChange change) {
    List<Change> unflushed = changes.get(change.key());
    return !unflushed.isEmpty() && unflushed.getFirst().version() <= change.version();
  }

  /** Returns {@code later} with its document's earlier deferred changes, oldest first. */
  List<FlushedChange> prependDeferred(List<FlushedChange> later) {
    FlushedChange last = later.getLast();
    Map<Long, FlushedChange> changesByVersion = new TreeMap<>();
    for (Change change : changes.get(last.key())) {
      if (change.version() < last.version() && !change.patch().isEmpty()) {
        changesByVersion.put(
            change.version(),
            new FlushedChange(
                last.key(),
                change.version(),
                change.patch(),
                last.writeTimeMs(),
                change.result().outline().size()));
      }
    }
    later.forEach(change -> changesByVersion.put(change.version(), change));
    return List.copyOf(changesByVersion.values());
  }

  /** Removes the deferred changes up to {@code last}, whose flush would undo a later deletion. */
  void removeWritten(FlushedChange last) {
    changes.removeFlushed(last.key(), last.version());
  }

  /** Takes all or none of one document's changes. */
  boolean tryDefer(List<FlushedChange> deferred) {
    long byteCount = deferred.stream().mapToLong(change -> Edit.estimateSize(change.edits())).sum();
    if (changes.getTotalCount() > MAX_CHANGE_COUNT
        || changes.getTotalBytes() + byteCount > MAX_BYTES) {
      return false;
    }
    for (FlushedChange flushed : deferred) {
      Outline outline = new Outline(flushed.size(), List.of());
      Change change =
          new Change(
              flushed.key(),
              flushed.edits(),
              new Document(flushed.version(), DocumentStore.NO_ATTACHMENT, outline, null));
      changes.addEarlier(change);
      flusher.onDurable(change);
    }
    return true;
  }
}
