package io.twofold.document.participant;

import io.twofold.document.store.index.EntryKeys;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.ScannedRanges;
import io.twofold.transaction.lock.Hold;
import io.twofold.transaction.lock.LockMode;
import io.twofold.transaction.lock.LockTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The locks of index entries (R183). Each key is a zero byte, with which no document's key starts,
 * followed by a value key, an entry key or a range.
 */
final class IndexLocks {
  private static final byte MARKER = 0;

  /** Follows the marker in the key of a range lock, and is no keyspace. */
  private static final int RANGE_MARKER = 0xFF;

  /** Likewise for the key of an ordering lock. */
  private static final int ORDERING_MARKER = 0xFE;

  private final LockTable lockTable;

  /** Apart from those of documents, so that a write without new entries does not search them. */
  private final ScannedRanges scannedRanges;

  IndexLocks(LockTable lockTable, ScannedRanges scannedRanges) {
    this.lockTable = lockTable;
    this.scannedRanges = scannedRanges;
  }

  static boolean isIndexLockKey(byte[] lockKey) {
    return lockKey[0] == MARKER;
  }

  static int decodeCollectionId(byte[] lockKey) {
    // In the key of a range lock or an ordering lock, the index's prefix follows that marker.
    int marker = Byte.toUnsignedInt(lockKey[1]);
    int offset = marker == RANGE_MARKER || marker == ORDERING_MARKER ? 2 : 1;
    return EntryKeys.decodeCollectionId(Arrays.copyOfRange(lockKey, offset, lockKey.length));
  }

  static byte[] toLockKey(byte[] key) {
    return new ByteWriter(key.length + 1).writeByte(MARKER).writeRaw(key).toByteArray();
  }

  /**
   * Returns whether all locks of a new entry were granted; otherwise as {@link LockTable#acquire}.
   */
  boolean lockNewEntry(DocumentBranch writer, ByteKey entryKey) {
    byte[] valueLockKey = toLockKey(EntryKeys.getValueKey(entryKey.bytes()));
    byte[] entryLockKey = toLockKey(entryKey.bytes());
    return lockTable.acquire(writer, valueLockKey, LockMode.INTENTION, writer) != null
        && scannedRanges.lockForWrite(writer, entryLockKey, writer)
        && lockTable.acquire(writer, entryLockKey, LockMode.EXCLUSIVE, writer) != null;
  }

  /** Is like {@link #lockNewEntry} for a lock that only other claims of the value take (R167). */
  boolean lockClaimOrder(DocumentBranch claimant, ByteKey valueKey) {
    byte[] lockKey =
        new ByteWriter()
            .writeByte(MARKER)
            .writeByte(ORDERING_MARKER)
            .writeRaw(valueKey.bytes())
            .toByteArray();
    return lockTable.acquire(claimant, lockKey, LockMode.EXCLUSIVE, claimant) != null;
  }

  /** As {@link ScannedRanges#add}, for the entries from {@code fromKey} up to {@code toKey}. */
  byte[] addRange(DocumentBranch scanner, ByteKey fromKey, ByteKey toKey) {
    byte[] prefix = EntryKeys.toPrefix(fromKey.bytes());
    ByteWriter lockKey =
        new ByteWriter().writeByte(MARKER).writeByte(RANGE_MARKER).writeRaw(prefix);
    ScannedRanges.Range wholeIndex =
        new ScannedRanges.Range(
            toLockKey(prefix), toLockKey(EntryKeys.getPrefixEnd(prefix)), lockKey.toByteArray());
    return scannedRanges.add(
        scanner, lockKey, toLockKey(fromKey.bytes()), toLockKey(toKey.bytes()), wholeIndex);
  }

  /** Returns each entry of a range that a write of {@code branch} has added, now or earlier. */
  static List<ByteKey> listOwnEntries(DocumentBranch branch, ByteKey fromKey, ByteKey toKey) {
    List<ByteKey> entryKeys = new ArrayList<>();
    byte[] fromLockKey = toLockKey(fromKey.bytes());
    byte[] toLockKey = toLockKey(toKey.bytes());
    for (Hold hold = null; (hold = branch.findNextHoldIn(fromLockKey, toLockKey, hold)) != null; ) {
      byte[] lockKey = hold.getLock().getKey();
      byte[] key = Arrays.copyOfRange(lockKey, 1, lockKey.length);
      if (EntryKeys.getValueKey(key).length < key.length) {
        entryKeys.add(new ByteKey(key));
      }
    }
    return entryKeys;
  }
}
