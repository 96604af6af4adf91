package io.twofold.raft.log;

import io.twofold.runtime.EventLoop;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One group's view of the {@link SharedLog}. Runs on the group's loop. */
final class SharedGroupLog implements GroupLog {
  /** The most that a group which cannot checkpoint copies forward to free old segments. */
  private static final int MAX_RELOCATED_BYTES = 128 << 20;

  private record SyncWaiter(long writeNumber, Runnable callback) {}

  private final int groupId;
  private final SharedLog log;
  private final LoopBatcher batcher;
  private final EntryIndex entries;
  private final EntryCache cache = new EntryCache();
  private final ArrayDeque<SyncWaiter> syncWaiters = new ArrayDeque<>();
  private final boolean provenIntact;

  private byte @Nullable [] hardState;
  private boolean recovered;
  private long writeCount;
  private long syncedWriteCount;
  private long evictableIndex;
  private long releasedIndex;
  private long retainedPosition;
  private long reclaimPosition;
  private boolean relocating;
  private volatile boolean removed;

  SharedGroupLog(int groupId, SharedLog log, LoopBatcher batcher, StoredGroup stored) {
    this.groupId = groupId;
    this.log = log;
    this.batcher = batcher;
    this.entries = stored.entries;
    this.hardState = stored.hardState;
    this.recovered = stored.recovered;
    this.provenIntact = stored.recovered;
    this.releasedIndex = entries.getBaseIndex();
  }

  @Override
  public byte @Nullable [] getHardState() {
    return hardState;
  }

  @Override
  public void saveHardState(byte[] newHardState) {
    hardState = newHardState;
    write(describeState());
  }

  @Override
  public long getBaseIndex() {
    return entries.getBaseIndex();
  }

  @Override
  public long getLastIndex() {
    return entries.getLastIndex();
  }

  @Override
  public long getTerm(long index) {
    return entries.getTerm(index);
  }

  @Override
  public List<LogEntry> getControlEntries() {
    return entries.getControlEntries();
  }

  @Override
  public void append(LogEntry entry) {
    write(new LogRecord.Append(groupId, entry));
    entries.append(entry, -writeCount, entry.payload().length);
    cache.append(entry);
  }

  @Override
  public void reset(long baseIndex, long baseTerm) {
    entries.reset(baseIndex, baseTerm);
    cache.discardAfter(0);
    releasedIndex = baseIndex;
    evictableIndex = Math.min(evictableIndex, baseIndex);
    write(describeState());
  }

  @Override
  public void whenSynced(Runnable callback) {
    if (syncedWriteCount == writeCount && syncWaiters.isEmpty()) {
      callback.run();
    } else {
      syncWaiters.add(new SyncWaiter(writeCount, callback));
    }
  }

  @Override
  public int getSize(long index) {
    return entries.getSize(index);
  }

  @Override
  public @Nullable LogEntry getCachedEntry(long index) {
    return cache.get(index);
  }

  @Override
  public void read(long fromIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
    List<LogEntry> cached = new ArrayList<>();
    List<EntryReader.Location> locations = new ArrayList<>();
    long byteCount = 0;
    for (long index = fromIndex;
        entries.contains(index) && (index == fromIndex || byteCount < maxBytes);
        index++) {
      LogEntry entry = cache.get(index);
      if (entry == null) {
        locations.add(
            new EntryReader.Location(index, entries.getPosition(index), entries.getSize(index)));
      } else {
        cached.add(entry);
      }
      byteCount += entries.getSize(index);
    }
    log.getReader()
        .read(
            groupId,
            locations,
            getLoop(),
            (stored, failure) -> {
              if (removed) {
                return;
              }
              if (!locations.stream().allMatch(this::isCurrent)
                  || !cached.stream().allMatch(this::isCurrent)) {
                callback.accept(List.of());
              } else if (failure != null) {
                throw new UncheckedIOException(failure);
              } else {
                stored.addAll(cached);
                callback.accept(stored);
              }
            });
  }

  private boolean isCurrent(EntryReader.Location location) {
    return entries.contains(location.index())
        && entries.getPosition(location.index()) == location.position();
  }

  private boolean isCurrent(LogEntry entry) {
    return entries.contains(entry.index()) && entries.getTerm(entry.index()) == entry.term();
  }

  @Override
  public void evictCache(long index) {
    evictableIndex = index;
    trimCache();
  }

  @Override
  public void release(long index) {
    releasedIndex = Math.max(releasedIndex, Math.min(index, getLastIndex()));
    compact();
  }

  @Override
  public boolean needsCheckpoint() {
    if (!entries.contains(releasedIndex + 1)) {
      return false;
    }
    long position = entries.getPosition(releasedIndex + 1);
    return position >= 0 && position < log.getCheckpointPosition();
  }

  @Override
  public boolean isReclamationOverdue() {
    return log.isReclamationOverdue();
  }

  @Override
  public boolean isCongested() {
    return log.isCongested();
  }

  @Override
  public long getHeadroomBytes() {
    return log.getHeadroomBytes();
  }

  @Override
  public boolean tryExtendRetention() {
    return log.tryExtendRetention();
  }

  @Override
  public long getWitnessLocationId() {
    return log.witnessLocationId;
  }

  @Override
  public boolean isProvenIntact() {
    return provenIntact;
  }

  @Override
  public void markRecovered() {
    if (!recovered) {
      recovered = true;
      write(describeState());
    }
  }

  void reopen() {
    releasedIndex = getBaseIndex();
  }

  EventLoop getLoop() {
    return batcher.getLoop();
  }

  /** Drops this group's unwritten records and pending callbacks. Thread-safe. */
  void markRemoved() {
    removed = true;
  }

  boolean isRemoved() {
    return removed;
  }

  LogRecord.State describeState() {
    long baseIndex = getBaseIndex();
    return new LogRecord.State(
        groupId,
        hardState,
        recovered,
        baseIndex,
        getTerm(baseIndex),
        getLastIndex(),
        retainedPosition);
  }

  void onSynced(LogWrite write) {
    if (removed) {
      return;
    }
    if (write.logRecord instanceof LogRecord.Append append) {
      long index = append.entry().index();
      if (entries.contains(index) && entries.getPosition(index) == -write.writeNumber) {
        entries.setLocation(index, write.position, write.size);
        trimCache();
      }
    }
    syncedWriteCount = write.writeNumber;
    while (!syncWaiters.isEmpty() && syncWaiters.getFirst().writeNumber <= syncedWriteCount) {
      syncWaiters.removeFirst().callback.run();
    }
  }

  /** See {@link SpaceManager.ReclaimListener}. */
  void onReclaimRequested(long position, boolean overdue) {
    reclaimPosition = position;
    compact();
    if (overdue && retainedPosition < reclaimPosition && !relocating) {
      relocate();
    }
  }

  private void write(LogRecord logRecord) {
    batcher.add(new LogWrite(logRecord, this, ++writeCount));
  }

  /** Evicts synced entries that are not needed or that exceed this group's share of the cache. */
  private void trimCache() {
    for (LogEntry oldest = cache.peekOldest(); oldest != null; oldest = cache.peekOldest()) {
      boolean needed =
          oldest.index() > evictableIndex && cache.getByteCount() <= log.getCacheSizePerGroup();
      if (needed || entries.getPosition(oldest.index()) < 0) {
        return;
      }
      cache.discardThrough(oldest.index());
    }
  }

  /** Gives up as much of the log before {@link #reclaimPosition} as is released. */
  private void compact() {
    if (retainedPosition >= reclaimPosition) {
      return;
    }
    long lastOldIndex = entries.findLastIndexBefore(reclaimPosition);
    long newBaseIndex = Math.min(lastOldIndex, releasedIndex);
    long position =
        newBaseIndex == lastOldIndex ? reclaimPosition : entries.getPosition(newBaseIndex + 1);
    if (position > retainedPosition) {
      retainedPosition = position;
      entries.discardThrough(newBaseIndex, getTerm(newBaseIndex));
      cache.discardThrough(newBaseIndex);
      write(describeState());
    }
  }

  /**
   * Rewrites the unreleased entries at the end of the log, atomically because they share a batch.
   * Otherwise one group without a quorum would fill the log and stop all the others.
   */
  private void relocate() {
    relocating = true;
    read(
        releasedIndex + 1,
        MAX_RELOCATED_BYTES,
        unreleased -> {
          relocating = false;
          if (!unreleased.isEmpty()
              && unreleased.getFirst().index() == releasedIndex + 1
              && unreleased.getLast().index() == getLastIndex()) {
            reset(releasedIndex, getTerm(releasedIndex));
            unreleased.forEach(this::append);
            compact();
            log.countRelocation();
          }
        });
  }
}
