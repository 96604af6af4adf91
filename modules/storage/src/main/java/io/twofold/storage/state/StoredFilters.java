package io.twofold.storage.state;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.storage.Database;
import io.twofold.storage.SideLog;
import io.twofold.storage.memory.BloomFilter;
import io.twofold.storage.memory.SlabPool;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a store's large filters in its {@link SideLog}, so that a restart needs no scan. Owned by
 * the writer thread.
 *
 * <p>The log holds each filter's words, and then for each checkpoint the hashes that changed them
 * and the checkpoint's header. That is synced before the checkpoint commits. A log without the
 * header of the opened checkpoint may lack keys, and is ignored (R266).
 */
final class StoredFilters {
  private static final Logger LOG = LoggerFactory.getLogger(StoredFilters.class);

  /** Changes with the hash function and the layout of a filter too. */
  private static final int FORMAT_VERSION = 1;

  private static final int LONGS_PER_RECORD = 1 << 15;

  /** Ordinals are stored. */
  private enum RecordType {
    FILTER,
    WORDS,
    HASHES,
    CHECKPOINT
  }

  private record Tracked(BloomFilter filter, LongArrayList newHashes) {}

  private final Database database;
  private final long budgetBytes;
  private final int minKeyCount;

  /** The filters of the log, by keyspace. */
  private final Map<Integer, Tracked> tracked = new TreeMap<>();

  /** Whether the log holds exactly {@link #tracked}, apart from their new hashes. */
  private boolean isCurrent;

  private long loggedHashCount;

  /**
   * @param budgetBytes the node's memory for filters. Those of another budget are not loaded.
   * @param minKeyCount a smaller filter is built by a scan again
   */
  StoredFilters(Database database, long budgetBytes, int minKeyCount) {
    this.database = database;
    this.budgetBytes = budgetBytes;
    this.minKeyCount = minKeyCount;
  }

  /** Returns the filters of the checkpoint with {@code header}, or none. */
  List<BloomFilter> load(CheckpointHeader header, SlabPool pool) {
    Loader loader = new Loader(encodeCheckpoint(header), pool);
    try {
      isCurrent = database.openSideLog().readRecords(loader::readRecord);
    } catch (IOException e) {
      LOG.warn("Cannot read the stored filters, so they will be built again: {}", e.toString());
    }
    List<BloomFilter> filters = tracked.values().stream().map(Tracked::filter).toList();
    if (loader.hasCheckpoint) {
      return filters;
    }
    filters.forEach(BloomFilter::release);
    forgetFilters();
    return List.of();
  }

  /** Takes note of a key that has changed {@code filter}. */
  void addHash(BloomFilter filter, long hash) {
    Tracked entry = tracked.isEmpty() ? null : tracked.get(filter.getKeyspace());
    if (entry != null && entry.filter.equals(filter)) {
      entry.newHashes.add(hash);
    }
  }

  /** Must precede the release of the filters. */
  void forgetFilters() {
    tracked.clear();
    isCurrent = false;
  }

  /**
   * Stores {@code completeFilters}, which have the keys of the checkpoint with {@code header}. A
   * failure costs only a scan after the next start.
   */
  void store(List<BloomFilter> completeFilters, CheckpointHeader header) {
    List<BloomFilter> filters =
        completeFilters.stream().filter(filter -> filter.getKeyCount() >= minKeyCount).toList();
    SideLog log = database.openSideLog();
    try {
      if (isCurrent
          && filters.equals(tracked.values().stream().map(Tracked::filter).toList())
          && loggedHashCount <= filters.stream().mapToLong(BloomFilter::getWordCount).sum()) {
        appendHashes(log);
      } else {
        rewriteLog(log, filters);
      }
      if (!filters.isEmpty()) {
        byte[] checkpointRecord = encodeCheckpoint(header);
        log.appendRecord(checkpointRecord);
        log.sync();
        loggedHashCount += checkpointRecord.length / Long.BYTES;
      }
      isCurrent = true;
    } catch (IOException e) {
      LOG.debug("Cannot store the filters", e);
      forgetFilters();
    }
  }

  private void appendHashes(SideLog log) throws IOException {
    for (Tracked entry : tracked.values()) {
      LongArrayList hashes = entry.newHashes;
      appendLongs(log, RecordType.HASHES, entry.filter, hashes.size(), hashes::getLong);
      loggedHashCount += hashes.size();
      hashes.clear();
      hashes.trim();
    }
  }

  private void rewriteLog(SideLog log, List<BloomFilter> filters) throws IOException {
    tracked.clear();
    loggedHashCount = 0;
    log.clear();
    for (BloomFilter filter : filters) {
      tracked.put(filter.getKeyspace(), new Tracked(filter, new LongArrayList()));
      log.appendRecord(
          beginRecord(RecordType.FILTER, filter.getKeyspace())
              .writeVarint(filter.getWordCount())
              .writeVarint(filter.getKeyCount())
              .toByteArray());
      appendLongs(log, RecordType.WORDS, filter, filter.getWordCount(), filter::getWord);
    }
  }

  private static void appendLongs(
      SideLog log, RecordType type, BloomFilter filter, int count, IntToLongFunction values)
      throws IOException {
    for (int start = 0; start < count; start += LONGS_PER_RECORD) {
      ByteWriter writer = beginRecord(type, filter.getKeyspace()).writeVarint(start);
      for (int index = start; index < Math.min(count, start + LONGS_PER_RECORD); index++) {
        writer.writeLong(values.applyAsLong(index));
      }
      log.appendRecord(writer.toByteArray());
    }
  }

  /** A header holds the applied position, which determines the keys. */
  private byte[] encodeCheckpoint(CheckpointHeader header) {
    byte[] metadata = header.metadata();
    return beginRecord(RecordType.CHECKPOINT, 0)
        .writeVarint(budgetBytes)
        .writeBytes(metadata == null ? new byte[0] : metadata)
        .toByteArray();
  }

  private static ByteWriter beginRecord(RecordType type, int keyspace) {
    return new ByteWriter().writeByte(FORMAT_VERSION).writeEnum(type).writeVarint(keyspace);
  }

  /** Reads on after the expected checkpoint. The hashes of one that did not commit do no harm. */
  private final class Loader {
    private final byte[] expectedCheckpoint;
    private final SlabPool pool;
    private boolean hasCheckpoint;

    Loader(byte[] expectedCheckpoint, SlabPool pool) {
      this.expectedCheckpoint = expectedCheckpoint;
      this.pool = pool;
    }

    void readRecord(byte[] sideRecord) {
      ByteReader reader = new ByteReader(sideRecord);
      if (reader.readByte() != FORMAT_VERSION) {
        return;
      }
      RecordType type = reader.readEnum(RecordType.values());
      int keyspace = reader.readVarintAsInt();
      Tracked entry = tracked.get(keyspace);
      if (type == RecordType.CHECKPOINT) {
        hasCheckpoint |= Arrays.equals(sideRecord, expectedCheckpoint);
      } else if (type == RecordType.FILTER) {
        BloomFilter filter = new BloomFilter(pool, keyspace, reader.readVarintAsInt());
        filter.setKeyCount(reader.readVarint());
        tracked.put(keyspace, new Tracked(filter, new LongArrayList()));
      } else if (entry != null) {
        readLongs(type, entry.filter, reader);
      }
    }

    private void readLongs(RecordType type, BloomFilter filter, ByteReader reader) {
      for (int index = reader.readVarintAsInt(); reader.hasRemaining(); index++) {
        if (type == RecordType.WORDS) {
          filter.setWord(index, reader.readLong());
        } else {
          filter.addHash(reader.readLong());
          loggedHashCount++;
        }
      }
    }
  }
}
