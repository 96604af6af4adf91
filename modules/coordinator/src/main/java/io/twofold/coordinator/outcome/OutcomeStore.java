package io.twofold.coordinator.outcome;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Feature;
import io.twofold.runtime.InternalLimit;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes encoded outcomes, each in a record of its own or in an {@link OutcomeBlock}.
 *
 * <p>A block costs each replica one write for many outcomes. But no filter shows that it lacks an
 * id, so a late id of its millisecond costs a read. Hence only the milliseconds that have many ids
 * in one batch get a block (journal/outcome-blocks.md).
 */
public final class OutcomeStore {
  private static final InternalLimit MIN_BLOCK_COUNT =
      new InternalLimit("min_outcome_block_count", 6, 1);

  /** Bounds what this leader adds to one block, and so the cost of a lookup. */
  private static final InternalLimit MAX_BLOCK_BYTES =
      new InternalLimit("outcome_block_bytes", 32 << 10, 128);

  /** An id can join a block if its time is less than this far from the leader's clock. */
  private static final int MAX_CLOCK_DISTANCE_MS = 1 << 12;

  private static final int MAX_IDLE_BUFFER_COUNT = 64;

  private final ReplicatedStore store;
  private final int minBlockCount;
  private final int maxBlockBytes;
  private final ByteSlice keyView = new ByteSlice();
  private final ByteSlice valueView = new ByteSlice();
  private final Runnable batchEndWriter = this::writeAllBuffers;

  /** The outcomes of the open batch that are not in the store yet, by the time of their ids. */
  private final Long2ObjectLinkedOpenHashMap<Buffer> buffers = new Long2ObjectLinkedOpenHashMap<>();

  private final ArrayDeque<Buffer> idleBuffers = new ArrayDeque<>();

  /** The number of lookups under way, by the time of their ids. */
  private final Long2IntOpenHashMap lookupCounts = new Long2IntOpenHashMap();

  /** A ring of the latest block at each index: its time, and the bytes written to it. */
  private final long[] blockTimesMs = new long[2 * MAX_CLOCK_DISTANCE_MS];

  private final int[] blockByteCounts = new int[blockTimesMs.length];

  private static final class Buffer {
    final ByteWriter bytes = new ByteWriter();
    int outcomeCount;
  }

  public OutcomeStore(ReplicatedStore store) {
    this.store = store;
    minBlockCount = store.loop().getLimit(MIN_BLOCK_COUNT);
    maxBlockBytes = store.loop().getLimit(MAX_BLOCK_BYTES);
    store.excludeFromCache(CoordinatorKeys.TIMED_OUTCOME);
    store.excludeFromCache(CoordinatorKeys.PERMANENT_OUTCOME);
  }

  /** Reads an outcome, or null. The value reflects every write made before the callback (R211). */
  public void findOutcome(byte[] key, Consumer<byte @Nullable []> callback) {
    long timeMs = CoordinatorKeys.decodeTimeMs(key);
    if (timeMs == CoordinatorKeys.NO_TIME) {
      store.get(key, callback);
      return;
    }
    Buffer buffer = buffers.remove(timeMs);
    if (buffer != null) {
      writeBuffer(timeMs, buffer);
    }
    // Until the last read ends, outcomes of this time bypass the block, which is read first.
    lookupCounts.addTo(timeMs, 1);
    Consumer<byte @Nullable []> onRead =
        outcome -> {
          if (lookupCounts.addTo(timeMs, -1) == 1) {
            lookupCounts.remove(timeMs);
          }
          callback.accept(outcome);
        };
    store.get(
        CoordinatorKeys.encodeTimePrefix(timeMs),
        block -> {
          // The id's own record can then only be the hidden outcome of an aborted import.
          byte[] outcome = block == null ? null : OutcomeBlock.findOutcome(block, key);
          if (outcome != null) {
            onRead.accept(outcome);
          } else {
            store.get(key, onRead);
          }
        });
  }

  /** Writes an outcome that may be replaced later, or replaces such a one. */
  public void putOutcome(byte[] key, ByteWriter outcome) {
    store.put(keyView.wrap(key), valueView.wrap(outcome));
  }

  /** Writes the first outcome of an id, which is never replaced. */
  public void putImmutableOutcome(byte[] key, ByteWriter outcome, long wallClockMs) {
    long timeMs = CoordinatorKeys.decodeTimeMs(key);
    if (Math.abs(timeMs - wallClockMs) >= MAX_CLOCK_DISTANCE_MS
        || (!lookupCounts.isEmpty() && lookupCounts.containsKey(timeMs))
        || !Feature.OUTCOME_BLOCKS.isEnabledAt(store.loop().getClusterVersion())
        || !tryReserveBytes(timeMs, key.length + outcome.size())) {
      putOutcome(key, outcome);
      return;
    }
    boolean isFirst = buffers.isEmpty();
    Buffer buffer = buffers.get(timeMs);
    if (buffer == null) {
      buffer = idleBuffers.isEmpty() ? new Buffer() : idleBuffers.removeLast();
      buffers.put(timeMs, buffer);
    }
    OutcomeBlock.appendOutcome(key, outcome, buffer.bytes);
    buffer.outcomeCount++;
    if (isFirst) {
      store.writeAtBatchEnd(batchEndWriter);
    }
  }

  private boolean tryReserveBytes(long timeMs, int byteCount) {
    int index = (int) (timeMs % blockTimesMs.length);
    if (blockTimesMs[index] != timeMs) {
      blockTimesMs[index] = timeMs;
      blockByteCounts[index] = 0;
    }
    if (byteCount > maxBlockBytes - blockByteCounts[index]) {
      return false;
    }
    blockByteCounts[index] += byteCount;
    return true;
  }

  private void writeAllBuffers() {
    while (!buffers.isEmpty()) {
      writeBuffer(buffers.firstLongKey(), buffers.removeFirst());
    }
  }

  private void writeBuffer(long timeMs, Buffer buffer) {
    byte[] blockKey = CoordinatorKeys.encodeTimePrefix(timeMs);
    if (buffer.outcomeCount >= minBlockCount) {
      store.append(keyView.wrap(blockKey), valueView.wrap(buffer.bytes));
    } else {
      OutcomeBlock.expandRecord(new ReplicatedStore.Entry(blockKey, buffer.bytes.toByteArray()))
          .forEach(outcome -> store.put(outcome.key(), outcome.value()));
    }
    if (idleBuffers.size() < MAX_IDLE_BUFFER_COUNT) {
      buffer.bytes.truncate(0);
      buffer.outcomeCount = 0;
      idleBuffers.add(buffer);
    }
  }
}
