package io.twofold.document.participant;

import static java.util.Objects.requireNonNull;

import io.twofold.document.store.DocumentKeys;
import io.twofold.runtime.ByteKey;
import io.twofold.transaction.lock.Hold;
import io.twofold.transaction.lock.LockMode;
import io.twofold.transaction.lock.LockTable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The lock on which requests wait for the owner of an inherited intent to end. Deadlock probes,
 * queue limits and inspections thus see that wait like any other. The document's own lock stays
 * free, because the owner may need it to repeat its prepare.
 *
 * <p>Its key is the collection's end key, {@link #MARKER}, the owner's lock token and the document
 * key.
 */
final class IntentLock {
  /** The key of a range lock has a length above 0 at this offset. */
  private static final byte MARKER = 0;

  private IntentLock() {}

  /** Runs {@code onEnded} after {@code owner} has ended, or refuses the waiter's request. */
  static void awaitOwnerEnd(
      DocumentBranch waiter, DocumentBranch owner, ByteKey documentKey, Runnable onEnded) {
    byte[] prefix = DocumentKeys.getCollectionEnd(documentKey).bytes();
    byte[] lockKey =
        ByteBuffer.allocate(prefix.length + 1 + Long.BYTES + documentKey.bytes().length)
            .put(prefix)
            .put(MARKER)
            .putLong(owner.getLockToken())
            .put(documentKey.bytes())
            .array();
    // An exclusive hold would count as a written document.
    requireNonNull(
        owner.participant.lockTable().acquire(owner, lockKey, LockMode.INTENTION, () -> {}));
    acquireAndRelease(waiter, lockKey, onEnded);
  }

  /** Returns the document that {@code lockKey} names, or null if it is no intent's lock. */
  static @Nullable ByteKey findDocumentKey(ByteKey lockKey) {
    ByteKey prefix = DocumentKeys.getCollectionEnd(lockKey);
    byte[] bytes = lockKey.bytes();
    int offset = prefix.bytes().length;
    return lockKey.compareTo(prefix) > 0 && bytes[offset] == MARKER
        ? new ByteKey(Arrays.copyOfRange(bytes, offset + 1 + Long.BYTES, bytes.length))
        : null;
  }

  private static void acquireAndRelease(DocumentBranch waiter, byte[] lockKey, Runnable onEnded) {
    LockTable table = waiter.participant.lockTable();
    Hold hold =
        table.acquire(
            waiter, lockKey, LockMode.SHARED, () -> acquireAndRelease(waiter, lockKey, onEnded));
    if (hold != null) {
      table.release(hold);
      onEnded.run();
    }
  }
}
