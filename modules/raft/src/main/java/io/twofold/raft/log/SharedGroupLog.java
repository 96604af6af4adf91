package io.twofold.raft.log;

import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.MemoryPool;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One group's view of the {@link SharedLog}. Runs on the group's loop. */
final class SharedGroupLog implements GroupLog {
  /** How much a group that cannot checkpoint copies forward at a time, to free old segments. */
  private static final InternalLimit RELOCATION_CHUNK_BYTES =
      new InternalLimit("relocation_chunk_bytes", 16 << 20, 512);

  /** The most bytes that a relocation of several chunks copies for each byte that it can free. */
  private static final int MAX_RELOCATION_COST = 16;

  private static final long RELOCATION_RETRY_DELAY_MS = 250;

  private static final InternalLimit MAX_BACKLOG_BYTES =
      InternalLimit.ofPlan(
          "log_backlog_bytes", plan -> plan.getCapacityBytes(MemoryPool.LOG_BACKLOG), 4 << 10);

  private record SyncWaiter(long writeNumber, Runnable callback) {}

  private final int groupId;
  private final SharedLog log;
  private final LoopBatcher batcher;
  private final EntryCache cache = new EntryCache();
  private final ArrayDeque<SyncWaiter> syncWaiters = new ArrayDeque<>();

  private boolean provenIntact;
  private @Nullable ObjLongConsumer<LogDamagedException> damageHandler;
  private EntryIndex entries;

  /** The empty log that {@link #hideEntries} presents in place of {@link #entries}. */
  private @Nullable EntryIndex substitute;

  private byte @Nullable [] hardState;
  private boolean recovered;
  private long writeCount;
  private long syncedWriteCount;
  private long evictableIndex;
  private long releasedIndex;
  private long pinnedIndex = Long.MAX_VALUE;
  private long retainedPosition;
  private long reclaimPosition;

  /** The entries that the relocation in progress has copied. */
  private @Nullable EntryIndex copies;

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
    return getVisibleEntries().getBaseIndex();
  }

  @Override
  public long getLastIndex() {
    return getVisibleEntries().getLastIndex();
  }

  @Override
  public long getTerm(long index) {
    return getVisibleEntries().getTerm(index);
  }

  @Override
  public List<LogEntry> getControlEntries() {
    return getVisibleEntries().getControlEntries();
  }

  private EntryIndex getVisibleEntries() {
    return substitute == null ? entries : substitute;
  }

  @Override
  public void append(LogEntry entry) {
    Invariants.check(substitute == null, "hidden entries are discarded before an append");
    writeEntry(entry);
  }

  private void writeEntry(LogEntry entry) {
    write(new LogRecord.Append(groupId, entry));
    entries.append(entry, -writeCount, entry.payload().length);
    cache.append(entry);
  }

  @Override
  public void reset(long baseIndex, long baseTerm) {
    substitute = null;
    entries.reset(baseIndex, baseTerm);
    cache.discardAfter(0);
    releasedIndex = baseIndex;
    evictableIndex = Math.min(evictableIndex, baseIndex);
    write(describeState());
  }

  @Override
  public void hideEntries(long baseIndex, long baseTerm) {
    substitute = new EntryIndex();
    substitute.reset(baseIndex, baseTerm);
  }

  @Override
  public void discardThrough(long index) {
    if (entries.contains(index)) {
      releasedIndex = Math.max(releasedIndex, index);
      entries.discardThrough(index, entries.getTerm(index));
      cache.discardThrough(index);
      write(describeState());
    }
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
    return substitute == null ? cache.get(index) : null;
  }

  @Override
  public void read(long fromIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
    readEntries(getVisibleEntries(), fromIndex, maxBytes, callback);
  }

  private void readEntries(
      EntryIndex source, long fromIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
    List<LogEntry> cached = new ArrayList<>();
    List<EntryReader.Location> locations = new ArrayList<>();
    long byteCount = 0;
    for (long index = fromIndex;
        source.contains(index) && (index == fromIndex || byteCount < maxBytes);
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
              } else if (failure instanceof LogDamagedException damage && damageHandler != null) {
                EntryReader.Location damaged = locations.get(stored.size());
                // The failed read may be that of a relocation, which then never continues.
                copies = null;
                damageHandler.accept(damage, damaged.index());
                log.reclaimDamagedSegment(damaged.position());
              } else if (failure != null) {
                throw new UncheckedIOException(failure);
              } else {
                stored.addAll(cached);
                callback.accept(stored);
              }
            });
  }

  @Override
  public void setDamageHandler(ObjLongConsumer<LogDamagedException> handler) {
    damageHandler = handler;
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
  public void pinCache(long index) {
    pinnedIndex = index;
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
  public boolean hasWriteBacklog() {
    return log.getUnsyncedBytes() + batcher.getPendingBytes()
        > getLoop().getLimit(MAX_BACKLOG_BYTES);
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
  public long getSyncMarkerLocationId() {
    return log.syncMarkerLocationId;
  }

  @Override
  public boolean isProvenIntact() {
    return provenIntact;
  }

  @Override
  public boolean isBehindSyncMarker() {
    return log.isBehindSyncMarker && !recovered;
  }

  @Override
  public void markRecovered() {
    if (!recovered) {
      recovered = true;
      write(describeState());
    }
  }

  void reopen() {
    substitute = null;
    releasedIndex = getBaseIndex();
    // This process has held the log since the group recovered.
    provenIntact = recovered;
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
    long baseIndex = entries.getBaseIndex();
    return new LogRecord.State(
        groupId,
        hardState,
        recovered,
        baseIndex,
        entries.getTerm(baseIndex),
        entries.getLastIndex(),
        retainedPosition);
  }

  void onSynced(LogWrite write) {
    if (removed) {
      return;
    }
    if (write.logRecord instanceof LogRecord.EntryRecord written) {
      long index = written.entry().index();
      EntryIndex target = written instanceof LogRecord.Copy ? copies : entries;
      if (target != null
          && target.contains(index)
          && target.getPosition(index) == -write.writeNumber) {
        target.setLocation(index, write.position, write.size);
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
    if (overdue
        && retainedPosition < reclaimPosition
        && copies == null
        && isRelocationWorthwhile()) {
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
          (oldest.index() > evictableIndex || oldest.index() >= pinnedIndex)
              && cache.getByteCount() <= log.getCacheSizePerGroup();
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
      entries.discardThrough(newBaseIndex, entries.getTerm(newBaseIndex));
      cache.discardThrough(newBaseIndex);
      write(describeState());
    }
  }

  /** A long copy must fit on the disk, and must not repeat while the log holds little else. */
  private boolean isRelocationWorthwhile() {
    long byteCount =
        LongStream.rangeClosed(releasedIndex + 1, entries.getLastIndex()).map(this::getSize).sum();
    return byteCount <= RELOCATION_CHUNK_BYTES.defaultValue()
        || (byteCount <= log.getHeadroomBytes()
            && log.getSizeBytes() - byteCount >= byteCount / MAX_RELOCATION_COST);
  }

  /**
   * Rewrites the unreleased entries at the end of the log. Otherwise one group without a quorum
   * would fill the log and stop all the others. The originals stay valid until the last chunk.
   */
  private void relocate() {
    EntryIndex copied = new EntryIndex();
    copied.reset(releasedIndex, entries.getTerm(releasedIndex));
    copies = copied;
    copyNextChunk(copied);
  }

  private void copyNextChunk(EntryIndex copied) {
    readEntries(
        entries,
        copied.getLastIndex() + 1,
        getLoop().getLimit(RELOCATION_CHUNK_BYTES),
        chunk -> {
          if (!copied.equals(copies)) {
            return;
          }
          if (chunk.isEmpty() || !isPrefixOfUnreleased(copied)) {
            copies = null;
          } else if (hasWriteBacklog()) {
            getLoop().schedule(RELOCATION_RETRY_DELAY_MS, () -> copyNextChunk(copied));
          } else if (chunk.getLast().index() == entries.getLastIndex()) {
            finishRelocation(copied, chunk);
          } else {
            for (LogEntry entry : chunk) {
              write(new LogRecord.Copy(groupId, entry));
              copied.append(entry, -writeCount, entry.payload().length);
            }
            whenSynced(() -> copyNextChunk(copied));
          }
        });
  }

  /** Equal terms at the last index imply equal entries before it. */
  private boolean isPrefixOfUnreleased(EntryIndex copied) {
    long lastIndex = copied.getLastIndex();
    return copied.getBaseIndex() == releasedIndex
        && lastIndex <= entries.getLastIndex()
        && copied.getTerm(lastIndex) == entries.getTerm(lastIndex)
        && copied.findLastIndexBefore(retainedPosition) == releasedIndex;
  }

  /** Atomic, because its records share a batch. */
  private void finishRelocation(EntryIndex copied, List<LogEntry> lastChunk) {
    entries = copied;
    copies = null;
    cache.discardAfter(0);
    evictableIndex = Math.min(evictableIndex, releasedIndex);
    write(new LogRecord.AdoptCopies(groupId));
    write(describeState());
    lastChunk.forEach(this::writeEntry);
    compact();
    log.countRelocation();
  }
}
