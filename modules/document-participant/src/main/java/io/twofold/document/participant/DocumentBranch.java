package io.twofold.document.participant;

import io.twofold.document.json.Draft;
import io.twofold.document.store.Document;
import io.twofold.document.store.RangeLister;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.transaction.Branch;
import io.twofold.transaction.lock.Hold;
import io.twofold.transaction.lock.LockMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a participant knows about one attempt. Any of it may be outdated (R8). */
final class DocumentBranch extends Branch {
  /** A locked document. It is the attachment of the lock's {@link Hold}. */
  static final class Access {
    final ByteKey key;

    /** The version on which everything that the attempt has read here rests. */
    final long version;

    /** Whether that version has a body. */
    final boolean wasPresent;

    final Draft draft;

    /** Whether an intent with the draft's edits is known to be durable. */
    boolean isPrepared;

    /** The version of the document with that intent. */
    long intentVersion;

    Access(ByteKey key, Document document) {
      this.key = key;
      this.version = document.version();
      this.wasPresent = document.outline().exists();
      this.draft = new Draft(document.outline());
    }
  }

  /**
   * Keys that a scan has covered.
   *
   * @param version that of its {@link RangeLister.Listing}
   * @param accessCount the size of {@link #accesses} at its end; it found all other keys absent
   */
  record ScannedRange(ByteKey fromKey, ByteKey toKey, long version, int accessCount) {}

  List<ScannedRange> scannedRanges = List.of();

  /** The documents that the attempt has read or written, in locking order. */
  final List<Access> accesses = new ArrayList<>(1);

  /** The intents of this attempt that this participant has written or found. */
  final IntentTable intents = new IntentTable();

  long writtenBytes;

  /** The total size of the bodies that the drafts have loaded. */
  long loadedBytes;

  private boolean isPreparing;
  private @Nullable Runnable afterPreparing;

  /** Each with its timeout. */
  private @Nullable Map<Runnable, Cancellable> endListeners;

  void addScannedRange(ScannedRange range) {
    if (scannedRanges.isEmpty()) {
      scannedRanges = new ArrayList<>();
    }
    scannedRanges.add(range);
  }

  @Override
  protected boolean isWriting(Hold hold) {
    return hold.getMode() == LockMode.EXCLUSIVE;
  }

  long getWaitDeadlineMs() {
    return getLockDeadlineMs();
  }

  boolean hasWaiters() {
    for (Hold hold : getHolds()) {
      if (hold.getLock().hasWaiters()) {
        return true;
      }
    }
    return false;
  }

  void unloadBodies() {
    accesses.forEach(access -> access.draft.unloadBody());
    releaseData(loadedBytes);
    loadedBytes = 0;
  }

  void beginPreparing() {
    isPreparing = true;
  }

  void finishPreparing() {
    isPreparing = false;
    if (afterPreparing != null) {
      afterPreparing.run();
    }
  }

  /** Runs the commit or abort once every CAS of the prepare has a known outcome. */
  void runAfterPreparing(Runnable resolution) {
    if (isPreparing) {
      afterPreparing = resolution;
    } else {
      resolution.run();
    }
  }

  /**
   * Runs {@code onEnded} if this attempt ends within {@code timeoutMs}, or else {@code onTimeout}.
   */
  void awaitEnd(EventLoop loop, long timeoutMs, Runnable onEnded, Runnable onTimeout) {
    if (timeoutMs <= 0) {
      onTimeout.run();
      return;
    }
    Map<Runnable, Cancellable> listeners =
        endListeners != null ? endListeners : new LinkedHashMap<>();
    endListeners = listeners;
    listeners.put(
        onEnded,
        loop.schedule(
            timeoutMs,
            () -> {
              listeners.remove(onEnded);
              onTimeout.run();
            }));
  }

  void endAndNotify() {
    end();
    if (endListeners != null) {
      endListeners.values().forEach(Cancellable::cancel);
      List.copyOf(endListeners.keySet()).forEach(Runnable::run);
    }
  }
}
