package io.twofold.replication;

import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Invariants;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;

/**
 * The records that one Raft entry adds to a {@link TransientLog}, and those that it removes.
 *
 * <p>The key is the keyspace, {@code 0x80 0x00} and the segment's number. The value is a format
 * version, the count of records, each record's key and value with their lengths, and then each
 * removal as the distance to an earlier segment and an index in it. All numbers are varints.
 */
final class TransientSegment {
  private static final int FORMAT_VERSION = 1;
  private static final int KEY_PREFIX_LENGTH = 3;

  /** The record count is written last, as a varint that is padded to this length. */
  private static final int COUNT_BYTES = 3;

  private final BitSet removedIndexes = new BitSet();
  private int recordCount;
  private int liveCount;

  /** The stored value, which lacks its record count and its removals until {@link #complete}. */
  private final ByteWriter value = new ByteWriter();

  static byte[] encodeKey(byte keyspace, long number) {
    return new ByteWriter(16)
        .writeByte(keyspace)
        .writeByte(0x80)
        .writeByte(0)
        .writeVarint(number)
        .toByteArray();
  }

  /** No varint is written as {@code 0x80 0x00}, so no record's own key starts like a segment's. */
  static boolean isSegmentKey(byte[] key) {
    return key.length > KEY_PREFIX_LENGTH && key[1] == (byte) 0x80 && key[2] == 0;
  }

  /** Returns the segments among a keyspace's entries by number, with all removals applied. */
  static SortedMap<Long, TransientSegment> decodeAll(List<Entry> entries) {
    SortedMap<Long, TransientSegment> segments = new TreeMap<>();
    for (Entry entry : entries) {
      if (isSegmentKey(entry.key())) {
        ByteReader key = new ByteReader(entry.key());
        key.skip(KEY_PREFIX_LENGTH);
        TransientSegment segment = new TransientSegment();
        segment.value.writeRaw(entry.value());
        segments.put(key.readVarint(), segment);
      }
    }
    segments.forEach(
        (number, segment) -> {
          ByteReader removals = segment.readRecords((_, _) -> segment.countRecord());
          while (removals.hasRemaining()) {
            TransientSegment target = segments.get(number - removals.readVarint());
            int index = removals.readVarintAsInt();
            if (target != null) {
              target.removeRecord(index);
            }
          }
        });
    return segments;
  }

  boolean hasLiveRecord() {
    return liveCount > 0;
  }

  /** Empties the segment, which then takes records until {@link #complete}. */
  void open() {
    removedIndexes.clear();
    recordCount = 0;
    liveCount = 0;
    value.truncate(0);
    value.writeByte(FORMAT_VERSION).extend(COUNT_BYTES);
  }

  int getBufferBytes() {
    return value.array().length;
  }

  /**
   * Adds the record whose keyspace and key end at {@code keyEnd} of {@code record}, followed by its
   * value, and returns its index.
   */
  int addRecord(ByteWriter record, int keyEnd) {
    int valueLength = record.size() - keyEnd;
    value.writeVarint(keyEnd - 1).writeRaw(record.array(), 1, keyEnd - 1);
    value.writeVarint(valueLength).writeRaw(record.array(), keyEnd, valueLength);
    return countRecord();
  }

  private int countRecord() {
    liveCount++;
    return recordCount++;
  }

  void removeRecord(int index) {
    Invariants.check(index < recordCount && !removedIndexes.get(index), "a record is removed once");
    removedIndexes.set(index);
    liveCount--;
  }

  /** Completes the segment and returns its stored value. */
  ByteSlice complete(ByteWriter removals) {
    for (int i = 0; i < COUNT_BYTES; i++) {
      int continuation = i < COUNT_BYTES - 1 ? 0x80 : 0;
      value.array()[1 + i] = (byte) (((recordCount >>> (7 * i)) & 0x7F) | continuation);
    }
    return new ByteSlice().wrap(value.writeRaw(removals.array(), 0, removals.size()));
  }

  /** Visits the records that are not removed, each as it would be stored alone, with its index. */
  void forEachLiveRecord(byte keyspace, ObjIntConsumer<Entry> visitor) {
    readRecords(
        (record, index) -> {
          if (!removedIndexes.get(index)) {
            byte[] key = new ByteWriter().writeByte(keyspace).writeRaw(record.key()).toByteArray();
            visitor.accept(new Entry(key, record.value()), index);
          }
        });
  }

  /** Visits all records, and returns a reader of the removals. */
  private ByteReader readRecords(ObjIntConsumer<Entry> visitor) {
    ByteReader reader = new ByteReader(value.array(), 0, value.size());
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new DecodingException("unknown transient segment format version " + version);
    }
    int count = reader.readVarintAsInt();
    for (int index = 0; index < count; index++) {
      visitor.accept(new Entry(reader.readBytes(), reader.readBytes()), index);
    }
    return reader;
  }
}
