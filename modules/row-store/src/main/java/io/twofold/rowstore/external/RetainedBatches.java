package io.twofold.rowstore.external;

import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.InternalLimit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows that have left the dirty set within {@code database_replay_window}, as one stored record
 * for each batch. None is kept in memory.
 *
 * <p>Their age is measured in the accumulated running time of the shard's leaders, so neither a
 * wrong wall clock nor an outage expires them.
 */
final class RetainedBatches {
  static final byte[] STATE_KEY = {RowKeys.EXTERNAL_STATE_KEYSPACE, 3};

  private static final int FORMAT_VERSION = 1;
  private static final int TICK_INTERVAL_MS = 1_000;
  private static final int SEGMENTS_PER_WINDOW = 16;
  private static final InternalLimit MAX_PAGE_BYTES =
      new InternalLimit("replay_page_bytes", 512 << 10, 1);

  private final ReplicatedStore store;
  private final long windowMs;
  private final List<Segment> segments = new ArrayList<>();
  private long leaderTimeMs;

  /** The batches up to this number are deleted, or precede the release that retains them. */
  private long expiredNumber;

  /** The batches up to {@code lastNumber} were cleared by the leader time {@code endTimeMs}. */
  private record Segment(long lastNumber, long endTimeMs) {}

  /** {@code storedState} is the value of {@link #STATE_KEY}. */
  RetainedBatches(
      ReplicatedStore store, long windowMs, byte @Nullable [] storedState, long clearedNumber) {
    this.store = store;
    this.windowMs = windowMs;
    this.expiredNumber = clearedNumber;
    if (storedState != null) {
      ByteReader reader = openRecord(storedState);
      expiredNumber = reader.readVarint();
      leaderTimeMs = reader.readVarint();
      segments.addAll(
          reader.readList(input -> new Segment(input.readVarint(), input.readVarint())));
    }
  }

  /** Starts to delete expired batches. They do not age while {@code isAvailable} is false. */
  void startExpiry(LongSupplier clearedNumber, BooleanSupplier isAvailable) {
    store.excludeFromCache(RowKeys.RETAINED_KEYSPACE);
    logState();
    store
        .loop()
        .scheduleRepeating(
            TICK_INTERVAL_MS,
            () -> {
              if (isAvailable.getAsBoolean() && clearedNumber.getAsLong() > expiredNumber) {
                advanceTime(clearedNumber.getAsLong());
              }
            });
  }

  /** Returns the lowest fence that a replay can start from. A database at 0 may be any other. */
  long getMinReplayableFence() {
    return Math.max(1, expiredNumber);
  }

  void addBatch(long number, List<Entry> rows) {
    if (!rows.isEmpty()) {
      int byteCount =
          rows.stream().mapToInt(row -> row.key().length + row.value().length + Long.BYTES).sum();
      ByteWriter writer = new ByteWriter(byteCount).writeByte(FORMAT_VERSION);
      rows.forEach(row -> writer.writeBytes(row.key()).writeBytes(row.value()));
      store.put(
          ByteSlice.of(encodeKey(number)), new ByteSlice().wrap(writer.array(), 0, writer.size()));
    }
  }

  /**
   * Merges the first batches after {@code fence} into one with the last one's number, or passes an
   * empty batch with {@code clearedNumber} if there is none. The result is complete only if {@code
   * fence} is still replayable in {@code callback}.
   */
  void readMergedBatch(long fence, long clearedNumber, Consumer<RowDatabase.Batch> callback) {
    store.scan(
        encodeKey(fence + 1),
        encodeKey(clearedNumber + 1),
        Integer.MAX_VALUE,
        store.loop().getLimit(MAX_PAGE_BYTES),
        records -> {
          long number = clearedNumber;
          Map<ByteKey, Entry> rows = new LinkedHashMap<>();
          for (Entry record : records) {
            number = new ByteReader(record.key(), 1, Long.BYTES).readLong();
            for (ByteReader reader = openRecord(record.value()); reader.hasRemaining(); ) {
              Entry row = new Entry(reader.readBytes(), reader.readBytes());
              rows.put(new ByteKey(row.key()), row);
            }
          }
          callback.accept(new RowDatabase.Batch(number, fence, List.copyOf(rows.values())));
        });
  }

  private void advanceTime(long clearedNumber) {
    leaderTimeMs += TICK_INTERVAL_MS;
    if (segments.isEmpty()
        || (clearedNumber > segments.getLast().lastNumber()
            && leaderTimeMs - segments.getLast().endTimeMs() >= windowMs / SEGMENTS_PER_WINDOW)) {
      segments.add(new Segment(clearedNumber, leaderTimeMs));
    }
    if (leaderTimeMs - segments.getFirst().endTimeMs() >= windowMs) {
      long lastNumber = segments.removeFirst().lastNumber();
      store.deleteRange(encodeKey(expiredNumber + 1), encodeKey(lastNumber + 1));
      expiredNumber = lastNumber;
    }
    logState();
  }

  private void logState() {
    store.put(
        STATE_KEY,
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeVarint(expiredNumber)
            .writeVarint(leaderTimeMs)
            .writeList(
                segments,
                (segment, output) ->
                    output.writeVarint(segment.lastNumber()).writeVarint(segment.endTimeMs()))
            .toByteArray());
  }

  private static byte[] encodeKey(long number) {
    return new ByteWriter(1 + Long.BYTES)
        .writeByte(RowKeys.RETAINED_KEYSPACE)
        .writeLong(number)
        .toByteArray();
  }

  private static ByteReader openRecord(byte[] stored) {
    ByteReader reader = new ByteReader(stored);
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new DecodingException("unknown retained batch format version " + version);
    }
    return reader;
  }
}
