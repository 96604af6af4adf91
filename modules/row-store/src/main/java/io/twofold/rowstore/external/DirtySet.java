package io.twofold.rowstore.external;

import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.replication.external.OldestWriteTime;
import io.twofold.replication.external.WriteBuffer;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.HeapFootprint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The committed rows that the database may lack. Each is a transient record of the replicated
 * store, and the leader also holds them in memory, in the order in which they are due.
 */
final class DirtySet implements WriteBuffer {
  /** The value of a deleted or absent row. A stored row is never empty. */
  static final byte[] ABSENT = {};

  static final byte[] FIRST_KEY = {RowKeys.DIRTY_KEYSPACE};
  static final byte[] END_KEY = KeyCodec.getPrefixEnd(FIRST_KEY);

  static final byte[] OLDEST_WRITE_KEY = {RowKeys.EXTERNAL_STATE_KEYSPACE, 2};

  static final int MAX_BATCH_ROW_COUNT = 2_000;
  private static final int MAX_BATCH_BYTES = 4 << 20;
  private static final long MAX_BYTES = 8 << 20;
  private static final int OVERHEAD_BYTES_PER_ROW = 160;

  private final ReplicatedStore store;
  private final OldestWriteTime oldestWrite;
  private final DirtyMemory memory;
  private final ByteBudget.Account account;
  private final Map<ByteKey, Row> rows = new HashMap<>();
  private final ArrayDeque<Row> queue = new ArrayDeque<>();

  /** The rows that are being flushed. Every other row is in {@link #queue}. */
  private final List<Row> batch = new ArrayList<>();

  private long batchTimeMs;
  private long byteCount;

  /** The part of {@link #byteCount} that the database has rejected, which no flush will free. */
  private long rejectedBytes;

  private long flushedCount;

  private static final class Row {
    final ByteKey key;
    final byte[] recordKey;
    byte[] value = ABSENT;
    long dirtySinceMs;
    boolean isChangedSinceBatch;
    boolean isRejected;

    Row(ByteKey key) {
      this.key = key;
      this.recordKey = replaceKeyspace(key.bytes(), RowKeys.DIRTY_KEYSPACE);
    }

    int getByteCount() {
      return OVERHEAD_BYTES_PER_ROW + 2 * recordKey.length + value.length;
    }

    long estimateHeapBytes() {
      return getByteCount() - value.length + HeapFootprint.estimateBytes(value.length);
    }
  }

  DirtySet(
      ReplicatedStore store, List<Entry> records, OldestWriteTime oldestWrite, DirtyMemory memory) {
    this.store = store;
    this.oldestWrite = oldestWrite;
    this.memory = memory;
    this.account = memory.openAccount();
    store.onClose(account::close);
    records.stream().map(DirtySet::toRow).forEach(row -> putInMemory(row.key(), row.value()));
    queue.forEach(row -> row.dirtySinceMs = oldestWrite.getTimeMs());
  }

  /** Returns the row that a stored record stands for. */
  static Entry toRow(Entry record) {
    return new Entry(replaceKeyspace(record.key(), RowKeys.ROW_KEYSPACE), record.value());
  }

  void put(byte[] key, byte[] value) {
    store.putTransient(putInMemory(key, value).recordKey, value);
    oldestWrite.setTimeMs(getOldestTimeMs());
  }

  /** Returns the value of a dirty row, which may be {@link #ABSENT}, or null for any other. */
  byte @Nullable [] find(ByteKey key) {
    Row row = rows.get(key);
    return row == null ? null : row.value;
  }

  List<Entry> listRows(RowRange range) {
    return Stream.concat(batch.stream(), queue.stream())
        .filter(row -> range.contains(row.key.bytes()))
        .map(row -> new Entry(row.key.bytes(), row.value))
        .toList();
  }

  boolean hasRowOfTable(int tableId) {
    return rows.keySet().stream().anyMatch(key -> RowKeys.decodeTableId(key.bytes()) == tableId);
  }

  int getRowCount() {
    return rows.size();
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns whether the node has memory for {@code addedBytes} more in this set. */
  boolean hasCapacity(long addedBytes) {
    return memory.hasCapacity(byteCount + addedBytes);
  }

  /** Returns whether {@code addedBytes} of rejected rows would leave memory for other writes. */
  boolean canHoldBack(long addedBytes) {
    return memory.canHoldBack(addedBytes);
  }

  /** Returns whether a longer flush delay could make the node refuse writes. */
  boolean isShortOfMemory() {
    return memory.exceedsHalfOfShare(byteCount);
  }

  boolean hasFullBatch() {
    return rows.size() >= MAX_BATCH_ROW_COUNT || byteCount - rejectedBytes >= MAX_BATCH_BYTES;
  }

  @Override
  public Backlog measureBacklog() {
    return new Backlog(
        rows.size(), rows.isEmpty() ? 0 : store.loop().nowMs() - getOldestTimeMs(), flushedCount);
  }

  @Override
  public long getAdmittedCount() {
    return rows.size();
  }

  @Override
  public boolean isFull() {
    return byteCount - rejectedBytes > MAX_BYTES;
  }

  private long getOldestTimeMs() {
    Row first = batch.isEmpty() ? queue.peekFirst() : batch.getFirst();
    return first == null ? OldestWriteTime.NONE : first.dirtySinceMs;
  }

  /**
   * Returns the rows that are due first, among those whose key {@code isFlushable} accepts. {@link
   * #clearBatch} or {@link #requeueBatch} follows.
   */
  List<Entry> takeBatch(Predicate<byte[]> isFlushable) {
    List<Row> skippedRows = new ArrayList<>();
    batchTimeMs = store.loop().nowMs();
    List<Entry> entries = new ArrayList<>();
    long batchBytes = 0;
    while (!queue.isEmpty() && batch.size() < MAX_BATCH_ROW_COUNT && batchBytes < MAX_BATCH_BYTES) {
      Row row = queue.removeFirst();
      if (!isFlushable.test(row.key.bytes())) {
        skippedRows.add(row);
        continue;
      }
      row.isChangedSinceBatch = false;
      batch.add(row);
      batchBytes += row.getByteCount();
      entries.add(new Entry(row.key.bytes(), row.value));
    }
    skippedRows.reversed().forEach(queue::addFirst);
    return entries;
  }

  /** Removes and returns the rows of the confirmed batch that have not changed since. */
  List<Entry> clearBatch() {
    List<Entry> clearedRows = new ArrayList<>(batch.size());
    for (Row row : batch) {
      if (row.isChangedSinceBatch) {
        row.dirtySinceMs = batchTimeMs;
        queue.addLast(row);
      } else {
        setRejected(row, false);
        rows.remove(row.key);
        byteCount -= row.getByteCount();
        account.release(row.estimateHeapBytes());
        clearedRows.add(new Entry(row.key.bytes(), row.value));
        store.deleteTransient(row.recordKey);
      }
    }
    flushedCount += batch.size();
    batch.clear();
    oldestWrite.setTimeMs(getOldestTimeMs());
    return clearedRows;
  }

  void requeueBatch(Predicate<byte[]> isRejected) {
    batch.forEach(row -> setRejected(row, isRejected.test(row.key.bytes())));
    batch.reversed().forEach(queue::addFirst);
    batch.clear();
  }

  private Row putInMemory(byte[] key, byte[] value) {
    Row row = rows.computeIfAbsent(new ByteKey(key), this::enqueueRow);
    setRejected(row, false);
    byteCount += value.length - row.value.length;
    long previousHeapBytes = row.estimateHeapBytes();
    row.value = value;
    long addedHeapBytes = row.estimateHeapBytes() - previousHeapBytes;
    if (addedHeapBytes > 0) {
      account.forceReserve(addedHeapBytes);
    } else {
      account.release(-addedHeapBytes);
    }
    row.isChangedSinceBatch = true;
    return row;
  }

  private void setRejected(Row row, boolean isRejected) {
    if (row.isRejected != isRejected) {
      row.isRejected = isRejected;
      rejectedBytes += isRejected ? row.getByteCount() : -row.getByteCount();
    }
  }

  private Row enqueueRow(ByteKey key) {
    Row row = new Row(key);
    row.dirtySinceMs = store.loop().nowMs();
    byteCount += row.getByteCount();
    account.forceReserve(row.estimateHeapBytes());
    queue.addLast(row);
    return row;
  }

  private static byte[] replaceKeyspace(byte[] key, byte keyspace) {
    byte[] copy = key.clone();
    copy[0] = keyspace;
    return copy;
  }
}
