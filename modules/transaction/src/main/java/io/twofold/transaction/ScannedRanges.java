package io.twofold.transaction;

import static java.util.Objects.requireNonNull;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Feature;
import io.twofold.runtime.InternalLimit;
import io.twofold.transaction.lock.Hold;
import io.twofold.transaction.lock.LockMode;
import io.twofold.transaction.lock.LockTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The key ranges that scans have locked on one shard.
 *
 * <p>A range has a lock key of its own, which its scanner holds shared and whoever writes a row in
 * the range holds as an intention. So waits, deadlocks and recovery are those of any other lock,
 * and while nothing scans, a write pays nothing.
 *
 * <p>A write takes one lock for each range that contains its key. So a scan that overlaps {@link
 * #MAX_RANGE_COUNT} others locks a <em>common</em> range instead, which later scans within it use
 * too, and which lasts while its lock has a holder or a waiter. Past {@link
 * #MAX_COMMON_RANGE_COUNT} of those, the common range is the whole table or collection (R26).
 */
public final class ScannedRanges {
  public static final InternalLimit MAX_RANGE_COUNT =
      new InternalLimit("scanned_range_count", 256, 1);

  public static final InternalLimit MAX_COMMON_RANGE_COUNT =
      new InternalLimit("common_range_count", 256, 0);

  /** The entries that each call examines for removal. It adds at most one. */
  private static final int SWEPT_ENTRY_COUNT = 2;

  /** The keys from {@code fromKey} up to but excluding {@code toKey}, and the key of their lock. */
  public record Range(byte[] fromKey, byte[] toKey, byte[] lockKey) {
    boolean contains(byte[] key) {
      return Arrays.compareUnsigned(key, fromKey) >= 0 && Arrays.compareUnsigned(key, toKey) < 0;
    }

    boolean encloses(Range other) {
      return Arrays.compareUnsigned(other.fromKey, fromKey) >= 0
          && Arrays.compareUnsigned(other.toKey, toKey) <= 0;
    }
  }

  private static final class Entry extends RangeIndex.Node<Entry> {
    /** Null for a common range. */
    final @Nullable Branch scanner;

    /** The lock key of an ended common range can be locked again, for another entry. */
    boolean isRemoved;

    Entry(@Nullable Branch scanner, Range range) {
      super(range);
      this.scanner = scanner;
    }
  }

  private final EventLoop loop;
  private final LockTable lockTable;
  private final Collection<? extends Branch> branches;
  private final RangeIndex<Entry> index = new RangeIndex<>();

  /** All entries of {@link #index}, in the order in which they are examined for removal. */
  private final ArrayDeque<Entry> sweepQueue = new ArrayDeque<>();

  /** {@code branches} is a view of all attempts on the shard. */
  public ScannedRanges(EventLoop loop, LockTable lockTable, Collection<? extends Branch> branches) {
    this.loop = loop;
    this.lockTable = lockTable;
    this.branches = branches;
  }

  /** Returns the memory that a scanner must reserve for a range, beyond that of its lock. */
  public static int estimateRangeBytes(byte[] fromKey, byte[] toKey) {
    return Branch.BYTES_PER_LOCK + 2 * (fromKey.length + toKey.length);
  }

  /**
   * Adds a range, and gives its lock to the attempts that are already writing in it.
   *
   * @param lockKey holds a prefix that no other kind of lock key has
   * @param coarseRange the table or collection, which is added instead if too many ranges overlap
   * @return the key whose shared lock {@code scanner} must request at once
   */
  public byte[] add(
      Branch scanner, ByteWriter lockKey, byte[] fromKey, byte[] toKey, Range coarseRange) {
    byte[] prefix = lockKey.toByteArray();
    Range range = createRange(scanner, prefix, fromKey, toKey);
    if (lockTable.isLocked(range.lockKey)) {
      // The scanner has read this range before.
      return range.lockKey;
    }
    List<Entry> overlapping = listOpenEntries(fromKey, toKey);
    if (overlapping.size() >= loop.getLimit(MAX_RANGE_COUNT)) {
      return joinCommonRange(scanner, prefix, range, overlapping, coarseRange);
    }
    for (Branch branch : branches) {
      if (!branch.equals(scanner)
          && (branch.isWritingIn(fromKey, toKey)
              || isQueuedFor(branch, scanner, range, overlapping))) {
        grantIntention(branch, range);
      }
    }
    addEntry(new Entry(scanner, range));
    return range.lockKey;
  }

  private static Range createRange(Branch scanner, byte[] prefix, byte[] fromKey, byte[] toKey) {
    ByteWriter lockKey = new ByteWriter().writeRaw(prefix).writeBytes(fromKey).writeBytes(toKey);
    LockToken.encode(scanner.getLockToken(), lockKey);
    return new Range(fromKey, toKey, lockKey.toByteArray());
  }

  /**
   * Returns the lock key of the latest common range that encloses {@code range}, and that the
   * writers which go first hold. Otherwise {@code range} becomes one. Past their limit it takes an
   * enclosing one or the table, under a new key if those writers lack it.
   */
  private byte[] joinCommonRange(
      Branch scanner, byte[] prefix, Range range, List<Entry> overlapping, Range coarseRange) {
    List<? extends Branch> queuedWriters =
        branches.stream()
            .filter(
                branch ->
                    !branch.equals(scanner) && isQueuedFor(branch, scanner, range, overlapping))
            .toList();
    Predicate<Range> isHeldByWriters =
        common ->
            queuedWriters.stream()
                .allMatch(writer -> lockTable.findHold(writer, common.lockKey) != null);
    int commonCount = 0;
    Range enclosing = coarseRange;
    for (Entry entry : overlapping.reversed()) {
      if (entry.scanner == null && !Arrays.equals(entry.range.lockKey, coarseRange.lockKey)) {
        if (entry.range.encloses(range)) {
          if (isHeldByWriters.test(entry.range)) {
            return entry.range.lockKey;
          }
          enclosing = entry.range;
        }
        commonCount++;
      }
    }
    int maxCount =
        Feature.COMMON_RANGES.isEnabledAt(loop.getClusterVersion())
            ? loop.getLimit(MAX_COMMON_RANGE_COUNT)
            : 0;
    Range common = enclosing;
    if (commonCount < maxCount) {
      common = range;
    } else if (commonCount < 2 * maxCount
        && lockTable.isLocked(enclosing.lockKey)
        && !isHeldByWriters.test(enclosing)) {
      common = createRange(scanner, prefix, enclosing.fromKey, enclosing.toKey);
    }
    if (!lockTable.isLocked(common.lockKey)) {
      addCoarse(common);
      for (Branch writer : queuedWriters) {
        grantIntention(writer, common);
      }
    }
    return common.lockKey;
  }

  /**
   * Adds a common range, and gives its lock to the attempts that are already writing in it. A new
   * leader calls this for each inherited lock of a whole table or index, which later scans can
   * join, since a prepare record lacks locks granted later.
   */
  public void addCoarse(Range range) {
    for (Branch branch : branches) {
      if (branch.isWritingIn(range.fromKey, range.toKey)) {
        grantIntention(branch, range);
      }
    }
    addEntry(new Entry(null, range));
  }

  /**
   * Restores a range of an inherited attempt. {@code bounds} reads what follows the key's prefix.
   */
  public void restore(Branch scanner, byte[] lockKey, ByteReader bounds) {
    addEntry(new Entry(scanner, new Range(bounds.readBytes(), bounds.readBytes(), lockKey)));
  }

  /**
   * Takes the intention lock of each range in which another attempt may have scanned {@code key}.
   *
   * @return whether all were granted; otherwise as {@link LockTable#acquire}
   */
  public boolean lockForWrite(Branch writer, ByteSlice key, Runnable onGranted) {
    return index.isEmpty() || lockForWrite(writer, key.toByteArray(), onGranted);
  }

  public boolean lockForWrite(Branch writer, byte[] key, Runnable onGranted) {
    if (index.isEmpty()) {
      return true;
    }
    writer.awaitedKey = key;
    for (Entry entry : listOpenEntries(key, Arrays.copyOf(key, key.length + 1))) {
      if (!writer.equals(entry.scanner)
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

  private void addEntry(Entry entry) {
    index.add(entry);
    sweepQueue.add(entry);
  }

  /** Returns the entries that overlap a range, oldest first, and removes some that have ended. */
  private List<Entry> listOpenEntries(byte[] fromKey, byte[] toKey) {
    for (int count = 0; count < SWEPT_ENTRY_COUNT && !sweepQueue.isEmpty(); count++) {
      Entry entry = sweepQueue.remove();
      if (!removeIfEnded(entry)) {
        sweepQueue.add(entry);
      }
    }
    List<Entry> entries = new ArrayList<>();
    index.findOverlapping(fromKey, toKey, entries);
    entries.removeIf(this::removeIfEnded);
    entries.sort(Comparator.comparingLong(entry -> entry.sequence));
    return entries;
  }

  private boolean removeIfEnded(Entry entry) {
    if (!entry.isRemoved
        && !(entry.scanner == null
            ? lockTable.isLocked(entry.range.lockKey)
            : entry.scanner.isActive())) {
      entry.isRemoved = true;
      index.remove(entry);
    }
    return entry.isRemoved;
  }

  /**
   * Returns whether a writer that waits for an earlier range goes before {@code added}, so that
   * later scans cannot starve it. One that may wait for the same scanner would deadlock with it.
   */
  private boolean isQueuedFor(Branch writer, Branch scanner, Range added, List<Entry> overlapping) {
    byte[] key = writer.awaitedKey;
    return key != null
        && added.contains(key)
        && overlapping.stream()
            .noneMatch(entry -> entry.range.contains(key) && hasScanned(scanner, entry));
  }

  private boolean hasScanned(Branch scanner, Entry entry) {
    if (entry.scanner != null) {
      return entry.scanner.equals(scanner);
    }
    Hold hold = lockTable.findHold(scanner, entry.range.lockKey);
    return hold != null && hold.getMode() != LockMode.INTENTION;
  }
}
