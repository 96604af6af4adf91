package io.twofold.transaction;

import static java.util.Objects.requireNonNull;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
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
 *
 * <p>Past {@link #MAX_RANGE_COUNT} a scan locks its whole table or collection instead (R26). Such a
 * coarse range is common to all scanners, and lasts while its lock has a holder or a waiter.
 */
public final class ScannedRanges {
  /** Every write searches the ranges. */
  public static final InternalLimit MAX_RANGE_COUNT =
      new InternalLimit("scanned_range_count", 256, 1);

  /** The keys from {@code fromKey} up to but excluding {@code toKey}, and the key of their lock. */
  public record Range(byte[] fromKey, byte[] toKey, byte[] lockKey) {
    boolean contains(byte[] key) {
      return Arrays.compareUnsigned(key, fromKey) >= 0 && Arrays.compareUnsigned(key, toKey) < 0;
    }
  }

  /**
   * @param scanner null for a coarse range
   */
  private record Entry(@Nullable Branch scanner, Range range) {}

  private final int maxRangeCount;
  private final LockTable lockTable;
  private final Collection<? extends Branch> branches;
  private final List<Entry> entries = new ArrayList<>();

  /** {@code branches} is a view of all attempts on the shard. */
  public ScannedRanges(EventLoop loop, LockTable lockTable, Collection<? extends Branch> branches) {
    this.maxRangeCount = loop.getLimit(MAX_RANGE_COUNT);
    this.lockTable = lockTable;
    this.branches = branches;
  }

  /**
   * Adds a range, and gives its lock to the attempts that are already writing in it.
   *
   * @param lockKey holds a prefix that no other kind of lock key has
   * @param coarseRange the table or collection, which is added instead if there are too many ranges
   * @return the key whose shared lock {@code scanner} must request at once
   */
  public byte[] add(
      Branch scanner, ByteWriter lockKey, byte[] fromKey, byte[] toKey, Range coarseRange) {
    removeEnded();
    lockKey.writeBytes(fromKey).writeBytes(toKey);
    LockToken.encode(scanner.getLockToken(), lockKey);
    Range range = new Range(fromKey, toKey, lockKey.toByteArray());
    if (lockTable.isLocked(range.lockKey)) {
      // The scanner has read this range before.
      return range.lockKey;
    }
    if (entries.size() >= maxRangeCount) {
      if (!lockTable.isLocked(coarseRange.lockKey)) {
        addCoarse(coarseRange);
      }
      return coarseRange.lockKey;
    }
    for (Branch branch : branches) {
      if (!branch.equals(scanner)
          && (branch.isWritingIn(fromKey, toKey) || isQueuedFor(branch, scanner, range))) {
        grantIntention(branch, range);
      }
    }
    entries.add(new Entry(scanner, range));
    return range.lockKey;
  }

  /**
   * Adds a coarse range, and gives its lock to the attempts that are already writing in it. A new
   * leader calls this for each inherited one, since a prepare record lacks locks granted later.
   */
  public void addCoarse(Range range) {
    for (Branch branch : branches) {
      if (branch.isWritingIn(range.fromKey, range.toKey)) {
        grantIntention(branch, range);
      }
    }
    entries.add(new Entry(null, range));
  }

  /**
   * Restores a range of an inherited attempt. {@code bounds} reads what follows the key's prefix.
   */
  public void restore(Branch scanner, byte[] lockKey, ByteReader bounds) {
    entries.add(new Entry(scanner, new Range(bounds.readBytes(), bounds.readBytes(), lockKey)));
  }

  /**
   * Takes the intention lock of each range in which another attempt may have scanned {@code key}.
   *
   * @return whether all were granted; otherwise as {@link LockTable#acquire}
   */
  public boolean lockForWrite(Branch writer, ByteSlice key, Runnable onGranted) {
    return entries.isEmpty() || lockForWrite(writer, key.toByteArray(), onGranted);
  }

  public boolean lockForWrite(Branch writer, byte[] key, Runnable onGranted) {
    if (entries.isEmpty()) {
      return true;
    }
    removeEnded();
    writer.awaitedKey = key;
    for (Entry entry : entries) {
      if (!writer.equals(entry.scanner)
          && entry.range.contains(key)
          && lockTable.acquire(writer, entry.range.lockKey, LockMode.INTENTION, onGranted)
              == null) {
        return false;
      }
    }
    writer.awaitedKey = null;
    return true;
  }

  private void grantIntention(Branch writer, Range range) {
    requireNonNull(lockTable.acquire(writer, range.lockKey, LockMode.INTENTION, () -> {}));
  }

  private void removeEnded() {
    entries.removeIf(
        entry ->
            entry.scanner == null
                ? !lockTable.isLocked(entry.range.lockKey)
                : !entry.scanner.isActive());
  }

  /**
   * Returns whether a writer that waits for an earlier range goes before {@code added}, so that
   * later scans cannot starve it. One that may wait for the same scanner would deadlock with it.
   */
  private boolean isQueuedFor(Branch writer, Branch scanner, Range added) {
    byte[] key = writer.awaitedKey;
    return key != null
        && added.contains(key)
        && entries.stream()
            .filter(entry -> entry.scanner == null || entry.scanner.equals(scanner))
            .noneMatch(entry -> entry.range.contains(key));
  }
}
