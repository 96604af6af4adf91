package io.twofold.document.participant;

import io.twofold.document.json.Draft;
import io.twofold.document.store.Document;
import io.twofold.runtime.ByteKey;
import org.jspecify.annotations.Nullable;

/** Locks a document and finds the value at a path, as the attempt's own edits have left it. */
final class DocumentRead implements Runnable {
  /** Receives the value, or null if there is none or if only the document's size was needed. */
  interface Callback {
    void accept(DocumentHold hold, byte @Nullable [] value);
  }

  private final DocumentBranch branch;
  private final DocumentAccess access;
  private final ByteKey key;
  private final @Nullable String path;
  private final boolean isExclusive;
  private final Callback callback;

  /** A null {@code path} leaves the body unread. */
  DocumentRead(
      DocumentBranch branch,
      ByteKey key,
      @Nullable String path,
      boolean isExclusive,
      Callback callback) {
    this.branch = branch;
    this.access = branch.participant.access();
    this.key = key;
    this.path = path;
    this.isExclusive = isExclusive;
    this.callback = callback;
  }

  @Override
  public void run() {
    DocumentHold hold = branch.isActive() ? access.lock(branch, key, isExclusive, this) : null;
    if (hold == null) {
      return;
    }
    if (!hold.isOpen()) {
      access.read(hold, path, document -> onFirstRead(hold, document));
      return;
    }
    Draft draft = hold.getDraft();
    if (path == null) {
      callback.accept(hold, null);
    } else if ((path.isEmpty() || hold.cold != null) && !draft.hasEdits()) {
      access.reread(hold, path, document -> callback.accept(hold, document.value()));
    } else if (draft.hasBody()) {
      String readPath = path;
      branch.addPathCost(draft);
      access.<byte @Nullable []>compute(
          branch,
          draft.measure(path),
          () -> draft.read(readPath),
          value -> callback.accept(hold, value));
    } else {
      access.loadBody(hold, this);
    }
  }

  private void onFirstRead(DocumentHold hold, Document document) {
    if (access.tryOpen(hold, document, this)) {
      callback.accept(hold, document.value());
    }
  }
}
