package io.twofold.storage.sst;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Invariants;
import io.twofold.storage.CheckpointWriter;
import io.twofold.storage.CheckpointWriter.RecordType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;

/**
 * Encodes one SST file. Its keys are <em>internal keys</em>: a record's key, its type (1 byte) and
 * a sequence number of 0 (7 bytes), which ingestion overrides. An index maps an upper bound of each
 * block to the block's handle.
 *
 * <pre>
 * data blocks | filters | their index | indexes of data blocks | their index | properties
 *   | index of metadata | footer
 * </pre>
 */
public final class SstBuilder implements AutoCloseable {
  public static final int DATA_BLOCK_BYTES = 8 << 10;

  /** Such a value has a block to itself, so that no read of a nearby key decompresses it. */
  private static final int MIN_LARGE_VALUE_BYTES = 64 << 10;

  private static final int PARTITION_BYTES = 4 << 10;
  private static final int RESTART_INTERVAL = 16;
  private static final int FORMAT_VERSION = 5;
  private static final int EXTERNAL_FILE_VERSION = 2;
  private static final int TWO_LEVEL_INDEX = 2;
  private static final int XXH3_CHECKSUM = 4;
  private static final int FOOTER_PREFIX_BYTES = 41;
  private static final long MAGIC_NUMBER = 0x88E241B785F4CFF7L;

  /** Takes the file's bytes in order. */
  public interface Sink {
    void write(byte[] bytes, int length) throws IOException;
  }

  /** The index and the filter of consecutive data blocks, which a reader loads only if needed. */
  private record Partition(ByteWriter lastKey, ByteWriter index, ByteWriter filter) {}

  private final BlockOutput output;
  private final Block dataBlock = new Block(RESTART_INTERVAL);
  private final FilterBuilder filter = new FilterBuilder();
  private final List<Partition> partitions = new ArrayList<>();
  private final ByteWriter lastKey = new ByteWriter().writeLong(0);
  private final long[] recordCounts = new long[RecordType.values().length];
  private Block indexBlock = new Block(1);
  private long dataBlockCount;
  private long keyBytes;
  private long valueBytes;

  public SstBuilder(Sink sink) {
    output = new BlockOutput(sink);
  }

  /** Returns the uncompressed size of the records. */
  public long getRecordBytes() {
    return keyBytes + valueBytes;
  }

  public void add(RecordType type, ByteSlice key, ByteSlice value) throws IOException {
    if (value.length() > CheckpointWriter.MAX_BUFFERED_VALUE_BYTES) {
      addStreamed(type, key, ByteBuffer.wrap(value.array(), value.offset(), value.length()));
      return;
    }
    int commonLength = beginRecord(type, key, value.length());
    dataBlock.add(lastKey, commonLength, value.array(), value.offset(), value.length());
    if (value.length() >= MIN_LARGE_VALUE_BYTES) {
      finishDataBlock();
    }
  }

  /**
   * Adds a value of at least {@link #MIN_LARGE_VALUE_BYTES}, uncompressed and a chunk at a time.
   */
  public void addStreamed(RecordType type, ByteSlice key, ByteBuffer value) throws IOException {
    int commonLength = beginRecord(type, key, value.remaining());
    dataBlock.beginEntry(lastKey, commonLength, value.remaining());
    int valueOffset = dataBlock.getByteCount();
    indexDataBlock(output.writeStreamed(dataBlock.finish(), valueOffset, value));
  }

  /** Moves {@link #lastKey} to {@code key}, and returns the length of their common prefix. */
  private int beginRecord(RecordType type, ByteSlice key, int valueLength) throws IOException {
    boolean isLarge = valueLength >= MIN_LARGE_VALUE_BYTES;
    if (dataBlock.getByteCount() >= (isLarge ? 1 : DATA_BLOCK_BYTES)) {
      if (isLarge) {
        raiseLastKey(key);
      }
      finishDataBlock();
    }
    int commonLength = measureCommonPrefix(key);
    lastKey.truncate(commonLength);
    lastKey.writeRaw(key.array(), key.offset() + commonLength, key.length() - commonLength);
    lastKey.writeLong(Long.reverseBytes(type.ordinal()));
    filter.add(key);
    recordCounts[type.ordinal()]++;
    keyBytes += lastKey.size();
    valueBytes += valueLength;
    return commonLength;
  }

  /** Writes the rest of a file that has at least one record. */
  public void finish() throws IOException {
    if (dataBlock.getByteCount() > 0) {
      finishDataBlock();
    }
    if (indexBlock.getByteCount() > 0) {
      finishPartition();
    }
    long dataEnd = output.getOffset();
    ByteWriter filterHandle = writePartitions(Partition::filter);
    long filterEnd = output.getOffset();
    ByteWriter indexHandle = writePartitions(Partition::index);
    ByteWriter propertiesHandle = writeMap(collectProperties(dataEnd, filterEnd));
    ByteWriter metadataHandle =
        writeMap(
            Map.of(
                "partitionedfilter.rocksdb.BuiltinBloomFilter", filterHandle,
                "rocksdb.properties", propertiesHandle));
    ByteWriter footer =
        new ByteWriter().writeByte(XXH3_CHECKSUM).writeRaw(metadataHandle).writeRaw(indexHandle);
    footer.extend(FOOTER_PREFIX_BYTES - footer.size());
    footer.writeRaw(encodeInt(FORMAT_VERSION)).writeLong(Long.reverseBytes(MAGIC_NUMBER));
    output.finish(footer);
  }

  @Override
  public void close() {
    output.close();
  }

  /**
   * Moves the open block's index key to just below {@code nextKey}. RocksDB reads the next block
   * unless a scan's upper bound is at most that key.
   */
  private void raiseLastKey(ByteSlice nextKey) {
    ByteWriter bound =
        new ByteWriter().writeRaw(nextKey.array(), nextKey.offset(), nextKey.length() - 1);
    int lastByte = nextKey.array()[nextKey.offset() + bound.size()] & 0xFF;
    if (lastByte > 0) {
      bound.writeByte(lastByte - 1).writeByte(0xFF);
    }
    int lastLength = lastKey.size() - Long.BYTES;
    if (Arrays.compareUnsigned(bound.array(), 0, bound.size(), lastKey.array(), 0, lastLength)
        > 0) {
      lastKey.truncate(0);
      lastKey.writeRaw(bound).writeLong(0);
    }
  }

  private int measureCommonPrefix(ByteSlice key) {
    byte[] last = lastKey.array();
    int lastLength = lastKey.size() - Long.BYTES;
    int start = key.offset();
    int length = Arrays.mismatch(last, 0, lastLength, key.array(), start, start + key.length());
    Invariants.check(
        length >= 0
            && length < key.length()
            && (length == lastLength
                || Byte.compareUnsigned(last[length], key.array()[start + length]) < 0),
        "the keys of a checkpoint strictly ascend");
    return length;
  }

  private void finishDataBlock() throws IOException {
    indexDataBlock(output.writeCompressed(dataBlock.finish()));
  }

  private void indexDataBlock(ByteWriter handle) {
    indexBlock.add(lastKey, handle);
    dataBlock.clear();
    dataBlockCount++;
    if (Math.max(indexBlock.getByteCount(), filter.getByteCount()) >= PARTITION_BYTES) {
      finishPartition();
    }
  }

  private void finishPartition() {
    partitions.add(
        new Partition(new ByteWriter().writeRaw(lastKey), indexBlock.finish(), filter.finish()));
    indexBlock = new Block(1);
  }

  /** Writes one block of each partition and then their index, whose handle it returns. */
  private ByteWriter writePartitions(Function<Partition, ByteWriter> selector) throws IOException {
    Block index = new Block(1);
    for (Partition partition : partitions) {
      index.add(partition.lastKey, output.write(selector.apply(partition)));
    }
    return output.write(index.finish());
  }

  private ByteWriter writeMap(Map<String, ByteWriter> entries) throws IOException {
    Block block = new Block(1);
    new TreeMap<>(entries).forEach((name, value) -> block.add(encodeText(name), value));
    return output.write(block.finish());
  }

  private Map<String, ByteWriter> collectProperties(long dataEnd, long filterEnd) {
    SortedMap<String, ByteWriter> properties = new TreeMap<>();
    Map.ofEntries(
            Map.entry("column.family.id", (long) Integer.MAX_VALUE),
            Map.entry("data.size", dataEnd),
            Map.entry("deleted.keys", recordCounts[RecordType.DELETE.ordinal()]),
            Map.entry("filter.size", filterEnd - dataEnd),
            Map.entry("format.version", (long) FORMAT_VERSION),
            Map.entry("index.partitions", (long) partitions.size()),
            Map.entry("index.size", output.getOffset() - filterEnd),
            Map.entry("merge.operands", recordCounts[RecordType.APPEND.ordinal()]),
            Map.entry("num.data.blocks", dataBlockCount),
            Map.entry("num.entries", Arrays.stream(recordCounts).sum()),
            Map.entry("original.file.number", 1L),
            Map.entry("raw.key.size", keyBytes),
            Map.entry("raw.value.size", valueBytes),
            Map.entry("tail.start.offset", dataEnd))
        .forEach((name, n) -> properties.put("rocksdb." + name, new ByteWriter().writeVarint(n)));
    properties.put("rocksdb.block.based.table.index.type", encodeInt(TWO_LEVEL_INDEX));
    properties.put("rocksdb.comparator", encodeText("leveldb.BytewiseComparator"));
    properties.put("rocksdb.compression", encodeText("LZ4"));
    properties.put("rocksdb.creating.db.identity", encodeText("Twofold"));
    properties.put("rocksdb.creating.session.identity", encodeText(createSessionId()));
    properties.put("rocksdb.external_sst_file.global_seqno", new ByteWriter().writeLong(0));
    properties.put("rocksdb.external_sst_file.version", encodeInt(EXTERNAL_FILE_VERSION));
    return properties;
  }

  /** Returns 24 digits of base 36. They name the file in the manifest and in the block cache. */
  private static String createSessionId() {
    return UUID.randomUUID().toString().replace("-", "").substring(8).toUpperCase(Locale.ROOT);
  }

  private static ByteWriter encodeInt(int value) {
    return new ByteWriter().writeInt(Integer.reverseBytes(value));
  }

  private static ByteWriter encodeText(String text) {
    return new ByteWriter().writeRaw(text.getBytes(US_ASCII));
  }
}
