package io.twofold.transaction;

import static java.util.Objects.requireNonNull;

import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.lock.LockMode;
import io.twofold.transaction.lock.LockTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The key ranges that scans have locked on one shard.
 *
 * <p>A range has a lock key of its own, which its scanner holds shared and whoever writes a row in
 * the range holds as an intention. So waits, deadlocks and recovery are those of any other lock,
 * and while nothing scans, a write pays nothing.
 */
public final class ScannedRanges {
  /** Every write searches the ranges. */
  public static final int MAX_RANGE_COUNT = 256;

  /** The keys from {@code fromKey} up to but excluding {@code toKey}. */
  private record Range(Branch scanner, byte[] fromKey, byte[] toKey, ByteKey lockKey) {
    boolean contains(byte[] key) {
      return Arrays.compareUnsigned(key, fromKey) >= 0 && Arrays.compareUnsigned(key, toKey) < 0;
    }
  }

  private final LockTable lockTable;
  private final Collection<? extends Branch> branches;
  private final List<Range> ranges = new ArrayList<>();

  /** {@code branches} is a view of all attempts on the shard. */
  public ScannedRanges(LockTable lockTable, Collection<? extends Branch> branches) {
    this.lockTable = lockTable;
    this.branches = branches;
  }

  /**
   * Adds a range, and gives its lock to the attempts that are already writing in it.
   *
   * @param lockKey holds a prefix that no other kind of lock key has
   * @return the key that {@code scanner} must lock, or null if there are too many ranges
   */
  public @Nullable ByteKey add(Branch scanner, ByteWriter lockKey, byte[] fromKey, byte[] toKey) {
    removeEnded();
    if (ranges.size() >= MAX_RANGE_COUNT) {
      return null;
    }
    lockKey.writeBytes(fromKey).writeBytes(toKey);
    LockToken.encode(scanner.getLockToken(), lockKey);
    Range range = new Range(scanner, fromKey, toKey, new ByteKey(lockKey.toByteArray()));
    if (lockTable.isLocked(range.lockKey)) {
      // The scanner has read this range before.
      return range.lockKey;
    }
    for (Branch branch : branches) {
      if (!branch.equals(scanner)
          && (branch.isWritingIn(fromKey, toKey) || isQueuedFor(branch, range))) {
        requireNonNull(lockTable.acquire(branch, range.lockKey, LockMode.INTENTION, () -> {}));
      }
    }
    ranges.add(range);
    return range.lockKey;
  }

  /**
   * Restores a range of an inherited attempt. {@code bounds} reads what follows the key's prefix.
   */
  public void restore(Branch scanner, ByteKey lockKey, ByteReader bounds) {
    ranges.add(new Range(scanner, bounds.readBytes(), bounds.readBytes(), lockKey));
  }

  /**
   * Takes the intention lock of each range in which another attempt has scanned {@code key}.
   *
   * @return whether all were granted; otherwise as {@link LockTable#acquire}
   */
  public boolean lockForWrite(Branch writer, byte[] key, Runnable onGranted) {
    if (ranges.isEmpty()) {
      return true;
    }
    removeEnded();
    writer.awaitedKey = key;
    for (Range range : ranges) {
      if (!range.scanner.equals(writer)
          && range.contains(key)
          && lockTable.acquire(writer, range.lockKey, LockMode.INTENTION, onGranted) == null) {
        return false;
      }
    }
    writer.awaitedKey = null;
    return true;
  }

  private void removeEnded() {
    ranges.removeIf(range -> !range.scanner.isActive());
  }

  /**
   * Returns whether a writer that waits for an earlier range goes before {@code added}, so that
   * later scans cannot starve it. One that must wait for the same scanner would deadlock with it.
   */
  private boolean isQueuedFor(Branch writer, Range added) {
    byte[] key = writer.awaitedKey;
    return key != null
        && added.contains(key)
        && ranges.stream()
            .noneMatch(range -> range.scanner.equals(added.scanner) && range.contains(key));
  }
}
