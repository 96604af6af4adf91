package io.twofold.simulation.store;

import io.twofold.model.ShardId;
import io.twofold.replication.Dependencies;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.replication.ValueCache;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.ReadResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One leader's {@link ReplicatedStore} in memory. Writes become durable after 2 ms, reads finish at
 * once or after a random delay, and a successor starts from the durable writes alone.
 */
public final class SimulatedStore implements ReplicatedStore {
  /** More bytes that are not durable are a write backlog. */
  public static final int MAX_PENDING_BYTES = 8 << 20;

  private static final int REPLICATION_DELAY_MS = 2;

  private final ShardId shard;
  private final long term;
  private final EventLoop loop;
  private final NavigableMap<ByteKey, byte[]> durable;
  private final NavigableMap<ByteKey, byte[]> visible;
  private final Map<ByteKey, byte[]> cachedValues = new HashMap<>();
  private final ArrayDeque<Runnable> log = new ArrayDeque<>();
  private final long[] readCountsByKeyspace = new long[256];
  private final Dependencies dependencies = new Dependencies();
  private boolean hasQuorum = true;
  private boolean isCongested;
  private boolean isFlushScheduled;
  private long writtenBytes;
  private long durableBytes;

  /** {@code durable} holds the shard's committed data, and is shared with the other terms. */
  public SimulatedStore(
      ShardId shard, long term, EventLoop loop, NavigableMap<ByteKey, byte[]> durable) {
    this.shard = shard;
    this.term = term;
    this.loop = loop;
    this.durable = durable;
    this.visible = new TreeMap<>(durable);
  }

  /** From now on nothing becomes durable and no leadership check succeeds. */
  public void loseQuorum() {
    hasQuorum = false;
  }

  public void clearCache() {
    cachedValues.clear();
  }

  public void setCongested(boolean isCongested) {
    this.isCongested = isCongested;
  }

  /** Returns the total size of the keys and values that were written. */
  public long getWrittenBytes() {
    return writtenBytes;
  }

  /** Returns how often {@link #get} was called in a keyspace since the last call of this method. */
  public long takeReadCount(byte keyspace) {
    long readCount = readCountsByKeyspace[Byte.toUnsignedInt(keyspace)];
    readCountsByKeyspace[Byte.toUnsignedInt(keyspace)] = 0;
    return readCount;
  }

  @Override
  public ShardId shard() {
    return shard;
  }

  @Override
  public long term() {
    return term;
  }

  @Override
  public long getAppliedIndex() {
    throw new UnsupportedOperationException("a simulated store has no log");
  }

  @Override
  public Dependencies getDependencies() {
    return dependencies;
  }

  @Override
  public EventLoop loop() {
    return loop;
  }

  @Override
  public void onClose(Runnable callback) {}

  @Override
  public void put(byte[] key, byte[] value) {
    write(key.length + value.length, data -> data.put(new ByteKey(key), value));
  }

  @Override
  public void putTransient(byte[] key, byte[] value) {
    put(key, value);
  }

  @Override
  public void writeAtBatchEnd(Runnable writer) {
    writer.run();
  }

  @Override
  public void deleteTransient(byte[] key) {
    delete(key);
  }

  @Override
  public void append(byte[] key, byte[] suffix) {
    write(
        key.length + suffix.length,
        data ->
            data.merge(
                new ByteKey(key),
                suffix,
                (old, _) -> new ByteWriter().writeRaw(old).writeRaw(suffix).toByteArray()));
  }

  @Override
  public void delete(byte[] key) {
    write(key.length, data -> data.remove(new ByteKey(key)));
  }

  @Override
  public void deleteRange(byte[] fromKey, byte[] toKey) {
    write(
        fromKey.length + toKey.length,
        data -> data.subMap(new ByteKey(fromKey), new ByteKey(toKey)).clear());
  }

  @Override
  public void get(byte[] key, Consumer<byte @Nullable []> callback) {
    readCountsByKeyspace[Byte.toUnsignedInt(key[0])]++;
    Runnable read = () -> callback.accept(visible.get(new ByteKey(key)));
    if (loop.random().nextBoolean()) {
      read.run();
    } else {
      loop.schedule(loop.random().nextInt(3), read);
    }
  }

  @Override
  public void getLarge(byte[] key, Consumer<byte @Nullable []> callback) {
    readCountsByKeyspace[Byte.toUnsignedInt(key[0])]++;
    byte[] value = visible.get(new ByteKey(key));
    loop.schedule(loop.random().nextInt(3), () -> callback.accept(value));
  }

  /** Misses as often as {@link #get} is asynchronous. */
  @Override
  public ReadResult readFromMemory(ByteSlice key, ByteWriter output) {
    if (loop.random().nextBoolean()) {
      return ReadResult.UNKNOWN;
    }
    readCountsByKeyspace[Byte.toUnsignedInt(key.array()[key.offset()])]++;
    byte[] value = visible.get(new ByteKey(key.toByteArray()));
    if (value == null) {
      return ReadResult.ABSENT;
    }
    output.writeRaw(value);
    return ReadResult.PRESENT;
  }

  @Override
  public void scan(
      byte[] fromKey, byte[] toKey, int maxCount, int maxBytes, Consumer<List<Entry>> callback) {
    scanRange(getRange(fromKey, toKey), maxCount, maxBytes, callback);
  }

  @Override
  public void scanReverse(
      byte[] fromKey, byte[] toKey, int maxCount, int maxBytes, Consumer<List<Entry>> callback) {
    scanRange(getRange(fromKey, toKey).descendingMap(), maxCount, maxBytes, callback);
  }

  private NavigableMap<ByteKey, byte[]> getRange(byte[] fromKey, byte[] toKey) {
    return visible.subMap(new ByteKey(fromKey), true, new ByteKey(toKey), false);
  }

  private void scanRange(
      Map<ByteKey, byte[]> range, int maxCount, int maxBytes, Consumer<List<Entry>> callback) {
    List<Entry> entries = new ArrayList<>();
    long byteCount = 0;
    for (Map.Entry<ByteKey, byte[]> entry : range.entrySet()) {
      if (entries.size() == maxCount || byteCount > maxBytes) {
        break;
      }
      entries.add(new Entry(entry.getKey().bytes(), entry.getValue()));
      byteCount += entry.getKey().bytes().length + entry.getValue().length;
    }
    loop.execute(() -> callback.accept(entries));
  }

  @Override
  public void whenDurable(Runnable callback) {
    if (log.isEmpty()) {
      callback.run();
    } else {
      appendToLog(callback);
    }
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    appendToLog(callback);
  }

  @Override
  public ValueCache getCache() {
    return new ValueCache() {
      @Override
      public byte @Nullable [] find(byte[] key) {
        return cachedValues.get(new ByteKey(key));
      }

      @Override
      public void put(byte[] key, byte[] value) {
        cachedValues.put(new ByteKey(key), value);
      }
    };
  }

  @Override
  public ShardView openView() {
    throw new UnsupportedOperationException("only a backup opens a view");
  }

  @Override
  public boolean isCongested() {
    return isCongested;
  }

  @Override
  public boolean hasWriteBacklog() {
    return writtenBytes - durableBytes > MAX_PENDING_BYTES;
  }

  private void write(int byteCount, Consumer<NavigableMap<ByteKey, byte[]>> change) {
    writtenBytes += byteCount;
    change.accept(visible);
    appendToLog(
        () -> {
          change.accept(durable);
          durableBytes += byteCount;
        });
  }

  private void appendToLog(Runnable entry) {
    log.add(entry);
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.schedule(REPLICATION_DELAY_MS, this::flushLog);
    }
  }

  private void flushLog() {
    isFlushScheduled = false;
    while (hasQuorum && !log.isEmpty()) {
      log.remove().run();
    }
  }
}
