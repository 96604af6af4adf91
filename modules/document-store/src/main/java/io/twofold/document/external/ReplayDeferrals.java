package io.twofold.document.external;

import io.twofold.document.external.RetainedChanges.FlushedChange;
import io.twofold.document.json.Edit;
import io.twofold.document.json.Outline;
import io.twofold.document.store.Document;
import io.twofold.document.store.DocumentStore;
import java.util.List;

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
