package io.twofold.rowstore;

import static java.util.Objects.requireNonNull;

import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.LockToken;
import io.twofold.transaction.lock.Hold;
import io.twofold.transaction.lock.LockMode;
import io.twofold.transaction.lock.LockTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The key ranges that table scans have locked on one shard.
 *
 * <p>A range has a lock key of its own, which its scanner holds shared and whoever writes a row in
 * the range holds as an intention. So waits, deadlocks and recovery are those of any other lock,
 * and while nothing scans, a write pays nothing.
 */
final class ScannedRanges {
  /** Every write searches the ranges. A scan past this limit locks its whole table instead. */
  static final int MAX_RANGE_COUNT = 256;

  /** The keys from {@code fromKey} up to but excluding {@code toKey}. */
  private record Range(RowAttempt scanner, byte[] fromKey, byte[] toKey, ByteKey lockKey) {
    boolean contains(byte[] key) {
      return Arrays.compareUnsigned(key, fromKey) >= 0 && Arrays.compareUnsigned(key, toKey) < 0;
    }
  }

  private final LockTable lockTable;
  private final Collection<RowAttempt> attempts;
  private final List<Range> ranges = new ArrayList<>();

  /** {@code attempts} is a view of all attempts on the shard. */
  ScannedRanges(LockTable lockTable, Collection<RowAttempt> attempts) {
    this.lockTable = lockTable;
    this.attempts = attempts;
  }

  /**
   * Adds a range, and gives its lock to the attempts that are already writing in it.
   *
   * @return the key that {@code scanner} must lock, or null if there are too many ranges
   */
  @Nullable ByteKey add(RowAttempt scanner, byte[] tablePrefix, byte[] fromKey, byte[] toKey) {
    removeEnded();
    if (ranges.size() >= MAX_RANGE_COUNT) {
      return null;
    }
    ByteWriter lockKey =
        RowKeys.startRangeLockKey(tablePrefix).writeBytes(fromKey).writeBytes(toKey);
    LockToken.encode(scanner.getLockToken(), lockKey);
    Range range = new Range(scanner, fromKey, toKey, new ByteKey(lockKey.toByteArray()));
    if (lockTable.isLocked(range.lockKey)) {
      // The scanner has read this range before.
      return range.lockKey;
    }
    for (RowAttempt attempt : attempts) {
      if (!attempt.equals(scanner)
          && (attempt.isWritingIn(fromKey, toKey) || isQueuedFor(attempt, range))) {
        requireNonNull(lockTable.acquire(attempt, range.lockKey, LockMode.INTENTION, () -> {}));
      }
    }
    ranges.add(range);
    return range.lockKey;
  }

  /** Restores the ranges that an inherited attempt has scanned, from its locks. */
  void restore(RowAttempt attempt) {
    for (Hold hold : attempt.getHolds()) {
      ByteKey lockKey = hold.getLock().getKey();
      if (RowKeys.isRangeLockKey(lockKey.bytes()) && hold.getMode() == LockMode.SHARED) {
        ByteReader reader = RowKeys.openRangeLockKey(lockKey.bytes());
        ranges.add(new Range(attempt, reader.readBytes(), reader.readBytes(), lockKey));
      }
    }
  }

  /**
   * Takes the intention lock of each range in which another attempt has scanned {@code rowKey}.
   *
   * @return whether all were granted; otherwise as {@link LockTable#acquire}
   */
  boolean lockForWrite(RowAttempt writer, byte[] rowKey, Runnable onGranted) {
    if (ranges.isEmpty()) {
      return true;
    }
    removeEnded();
    writer.awaitedRowKey = rowKey;
    for (Range range : ranges) {
      if (!range.scanner.equals(writer)
          && range.contains(rowKey)
          && lockTable.acquire(writer, range.lockKey, LockMode.INTENTION, onGranted) == null) {
        return false;
      }
    }
    writer.awaitedRowKey = null;
    return true;
  }

  private void removeEnded() {
    ranges.removeIf(range -> !range.scanner.isActive());
  }

  /**
   * Returns whether a writer that waits for an earlier range goes before {@code added}, so that
   * later scans cannot starve it. One that must wait for the same scanner would deadlock with it.
   */
  private boolean isQueuedFor(RowAttempt writer, Range added) {
    byte[] rowKey = writer.awaitedRowKey;
    return rowKey != null
        && added.contains(rowKey)
        && ranges.stream()
            .noneMatch(range -> range.scanner.equals(added.scanner) && range.contains(rowKey));
  }
}
