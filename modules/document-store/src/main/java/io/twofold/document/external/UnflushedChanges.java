package io.twofold.document.external;

import static java.util.Objects.requireNonNull;

import io.twofold.document.json.Edit;
import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.Versions;
import io.twofold.replication.InheritedMemory;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.TransientLog;
import io.twofold.replication.external.OldestWriteTime;
import io.twofold.replication.external.WriteBuffer;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.MemoryPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Each document's changes that its database may lack, in memory and in the shard's log. */
final class UnflushedChanges implements WriteBuffer {
  private static final InternalLimit MAX_CHANGE_COUNT =
      new InternalLimit("unflushed_change_count", 8_000, 16);
  private static final long MAX_BYTES = 32 << 20;
  private static final byte[] OLDEST_WRITE_KEY = {DocumentFormat.FENCE_KEYSPACE, 1};

  private record Entry(long handle, long addedAtMs, boolean hasPatch, long chargedBytes) {}

  private final EventLoop loop;
  private final TransientLog records;
  private final ReadQueue reads;
  private final InheritedMemory inherited;
  private final ByteBudget.Account account;
  private final Map<ByteKey, List<Change>> changesByKey = new HashMap<>();
  private final Map<Long, Entry> entriesByVersion = new HashMap<>();
  private final OldestWriteTime oldestWrite;
  private boolean isRecovered;
  private long patchBytes;
  private long flushedCount;

  /** The part of the changes that no flush can remove for now, as of {@link #measureHeldBack}. */
  private int heldBackCount;

  private long heldBackBytes;

  UnflushedChanges(
      ReplicatedStore log, MemoryPlan memory, ByteBudget.Account account, ReadQueue reads) {
    this.reads = reads;
    this.inherited = new InheritedMemory(log, memory);
    this.account = account;
    this.loop = log.loop();
    this.oldestWrite = new OldestWriteTime(log, OLDEST_WRITE_KEY);
    this.records = new TransientLog(log, DocumentFormat.UNFLUSHED_KEYSPACE);
  }

  void recover(Runnable onRecovered) {
    oldestWrite.recover(() -> recoverChanges(onRecovered));
  }

  private void recoverChanges(Runnable onRecovered) {
    records.recover(
        inherited,
        (record, handle) -> {
          inherited.addBytes(record.value().length);
          Change change = Change.decode(new ByteReader(record.value()));
          // No attempt of this term has reserved an inherited attachment.
          index(change, handle, change.result().attachment().length, oldestWrite.getTimeMs());
        },
        () -> {
          Comparator<Change> byVersion = Comparator.comparingLong(Change::version);
          changesByKey.values().forEach(changes -> changes.sort(byVersion));
          inherited.holdUntilFlushed(this::getPatchBytes);
          isRecovered = true;
          onRecovered.run();
        });
  }

  /** Returns a document's changes, oldest first. The list is valid until the next modification. */
  List<Change> get(ByteKey key) {
    return changesByKey.getOrDefault(key, List.of());
  }

  /** Adds a change, in place of a preceding one that left the body as it was. */
  void add(Change change) {
    List<Change> changes = get(change.key());
    if (!changes.isEmpty() && changes.getLast().patch().isEmpty()) {
      removeRecord(changes.removeLast());
    }
    index(
        change,
        records.add(writer -> Versions.encode(change.version(), writer), change),
        0,
        loop.nowMs());
    if (!change.patch().isEmpty()) {
      oldestWrite.recordWrite();
    }
  }

  /** Adds a change that had been flushed, unless it is present. */
  void addEarlier(Change change) {
    if (entriesByVersion.containsKey(change.version())) {
      return;
    }
    long handle = records.add(writer -> Versions.encode(change.version(), writer), change);
    index(change, handle, 0, loop.nowMs());
    requireNonNull(changesByKey.get(change.key())).sort(Comparator.comparingLong(Change::version));
    oldestWrite.recordWrite();
  }

  boolean isRecovered() {
    return isRecovered;
  }

  int getTotalCount() {
    return entriesByVersion.size();
  }

  /** Unlike {@link #getPatchBytes}, this includes the documents that are held back. */
  long getTotalBytes() {
    return patchBytes;
  }

  /** Removes a document's changes up to {@code version}, except one with its current attachment. */
  void removeFlushed(ByteKey key, long version) {
    List<Change> changes = get(key);
    while (!changes.isEmpty()
        && changes.getFirst().version() <= version
        && (changes.size() > 1 || !changes.getFirst().result().hasAttachment())) {
      flushedCount += changes.getFirst().patch().isEmpty() ? 0 : 1;
      removeRecord(changes.removeFirst());
    }
    if (changes.isEmpty()) {
      changesByKey.remove(key);
    }
  }

  /** Removes the changes before the last one up to {@code version} that discards the body. */
  void removeSuperseded(ByteKey key, long version) {
    get(key).reversed().stream()
        .filter(
            change ->
                change.version() <= version && change.patch().stream().anyMatch(Edit::discardsBody))
        .findFirst()
        .ifPresent(change -> removeFlushed(key, change.version() - 1));
  }

  /**
   * Returns whether a collection has an attachment, or a change to a document for which {@code
   * isFlushable} holds.
   */
  boolean hasPendingChange(int collectionId, Predicate<ByteKey> isFlushable) {
    return changesByKey.values().stream()
        .map(List::getLast)
        .anyMatch(
            last ->
                DocumentKeys.getCollectionId(last.key()) == collectionId
                    && (last.result().hasAttachment() || isFlushable.test(last.key())));
  }

  /** Stops counting the changes of documents that are held back toward the limits of the others. */
  void measureHeldBack(Predicate<ByteKey> isHeldBack) {
    heldBackCount = 0;
    heldBackBytes = 0;
    changesByKey.forEach(
        (key, changes) -> {
          if (isHeldBack.test(key)) {
            heldBackCount += changes.size();
            changes.forEach(change -> heldBackBytes += Edit.estimateSize(change.patch()));
          }
        });
  }

  /** Returns the size of the patches that a flush can remove. */
  long getPatchBytes() {
    return Math.max(0, patchBytes - heldBackBytes);
  }

  boolean isEmpty() {
    return entriesByVersion.isEmpty();
  }

  boolean hasChange(int collectionId) {
    return changesByKey.keySet().stream()
        .anyMatch(key -> DocumentKeys.getCollectionId(key) == collectionId);
  }

  @Override
  public Backlog measureBacklog() {
    LongSummaryStatistics times = summarizeTimes();
    return new Backlog(
        times.getCount(), times.getCount() == 0 ? 0 : loop.nowMs() - times.getMin(), flushedCount);
  }

  /** A prepare reads its record before it adds an intent, so those reads count too. */
  @Override
  public long getAdmittedCount() {
    return (long) entriesByVersion.size() + reads.getKeyCount();
  }

  @Override
  public boolean isFull() {
    return entriesByVersion.size() - heldBackCount > loop.getLimit(MAX_CHANGE_COUNT)
        || getPatchBytes() > MAX_BYTES;
  }

  NavigableMap<ByteKey, List<Change>> copy() {
    NavigableMap<ByteKey, List<Change>> copy = new TreeMap<>();
    changesByKey.forEach((key, changes) -> copy.put(key, List.copyOf(changes)));
    return copy;
  }

  /** Returns when each change to a body was added. */
  private LongSummaryStatistics summarizeTimes() {
    return entriesByVersion.values().stream()
        .filter(Entry::hasPatch)
        .mapToLong(Entry::addedAtMs)
        .summaryStatistics();
  }

  /** Advances the stored time of the oldest change past those that have been flushed. */
  void storeOldestTime() {
    if (isRecovered) {
      LongSummaryStatistics times = summarizeTimes();
      oldestWrite.setTimeMs(times.getCount() == 0 ? OldestWriteTime.NONE : times.getMin());
    }
  }

  private void index(Change change, long handle, int inheritedBytes, long addedAtMs) {
    long byteCount = Edit.estimateSize(change.patch());
    changesByKey.computeIfAbsent(change.key(), _ -> new ArrayList<>(2)).add(change);
    entriesByVersion.put(
        change.version(),
        new Entry(handle, addedAtMs, !change.patch().isEmpty(), byteCount + inheritedBytes));
    patchBytes += byteCount;
    account.forceReserve(byteCount + inheritedBytes);
  }

  private void removeRecord(Change change) {
    Entry entry = requireNonNull(entriesByVersion.remove(change.version()));
    records.remove(entry.handle);
    patchBytes -= Edit.estimateSize(change.patch());
    account.release(entry.chargedBytes);
  }
}
