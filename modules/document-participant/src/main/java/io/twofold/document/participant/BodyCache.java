package io.twofold.document.participant;

import io.twofold.document.json.JsonTree;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Passes the body that a rejected attempt has loaded to a waiter for the same document. The
 * rejected members of a write group run again one by one, and each would load it under the lock.
 *
 * <p>It holds one body. A hit equals a get of the hold's version, which is confirmed as usual (R8).
 */
final class BodyCache {
  /** Covers the confirmation and the abort of the rejected attempt. */
  private static final long RETENTION_MS = 500;

  private record Entry(
      ByteKey key, long version, int invalidationCount, JsonTree body, Cancellable expiry) {}

  private final EventLoop loop;
  private final ByteBudget.Account account;
  private @Nullable Entry entry;

  BodyCache(EventLoop loop, ByteBudget budget) {
    this.loop = loop;
    this.account = budget.openAccount();
  }

  /** Takes the body from the draft of {@code hold}, if it is unedited and the lock has waiters. */
  void offerBody(DocumentHold hold) {
    JsonTree body = hold.getLock().hasWaiters() ? hold.getDraft().takeUneditedBody() : null;
    if (body == null) {
      return;
    }
    clear();
    if (account.tryReserve(body.getSize(), ByteBudget.Priority.LOW)) {
      Cancellable expiry = loop.schedule(RETENTION_MS, this::clear);
      entry = new Entry(hold.key, hold.version, hold.invalidationCount, body, expiry);
    }
  }

  /** Removes and returns the body of the version on which {@code hold} rests, or returns null. */
  @Nullable JsonTree takeBody(DocumentHold hold) {
    Entry found = entry;
    if (found == null || !found.key.equals(hold.key)) {
      return null;
    }
    clear();
    return found.version == hold.version && found.invalidationCount == hold.invalidationCount
        ? found.body
        : null;
  }

  void close() {
    account.close();
  }

  private void clear() {
    if (entry != null) {
      entry.expiry.cancel();
      account.release(entry.body.getSize());
      entry = null;
    }
  }
}
