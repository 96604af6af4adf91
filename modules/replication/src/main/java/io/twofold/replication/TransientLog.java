package io.twofold.replication;

import static java.util.Objects.requireNonNull;

import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.Message;
import io.twofold.runtime.SequenceRing;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The prepare or commit records of one keyspace, which usually live for milliseconds. Adding or
 * removing one is a write to the {@link ReplicatedStore} like any other, but a Raft entry stores
 * all of its changes as one {@link TransientSegment}, so replicas do no work for each record.
 *
 * <p>Segments are deleted oldest first, so a removal outlasts the record that it names. A record
 * that is large, finds its segment full or has outlived many segments, is stored alone under its
 * own key instead.
 */
public final class TransientLog {
  /** A value that is no record's handle. */
  public static final long NO_RECORD = 0;

  private static final InternalLimit MAX_SEGMENT_COUNT =
      new InternalLimit("transient_segment_count", 256, 1);
  private static final InternalLimit MAX_SHARED_RECORD_BYTES =
      new InternalLimit("shared_record_bytes", 1 << 10, 32);
  private static final int MAX_RETAINED_BUFFER_BYTES = 64 << 10;
  private static final int MAX_FREE_SEGMENT_BYTES = 512 << 10;

  /** A handle is a segment's number followed by this many bits of index, or else negative. */
  private static final int INDEX_BITS = 20;

  private final ReplicatedStore store;
  private final byte keyspace;
  private final Runnable segmentWriter = this::writeSegment;
  private final Long2ObjectOpenHashMap<byte[]> keysOfSingleRecords = new Long2ObjectOpenHashMap<>();
  private final ArrayDeque<TransientSegment> freeSegments = new ArrayDeque<>();
  private final ByteWriter openRemovals = new ByteWriter();
  private ByteWriter buffer = new ByteWriter();
  private SequenceRing<TransientSegment> segments = new SequenceRing<>(1);

  /** The newest of {@link #segments}, while the store's batch is open. */
  private @Nullable TransientSegment openSegment;

  /** Whether the open segment has used every index of a handle. */
  private boolean isOpenSegmentFull;

  /** Where the key ends in {@link #buffer}. */
  private int keyEnd;

  private int freeSegmentBytes;
  private long lastSingleHandle;

  public TransientLog(ReplicatedStore store, byte keyspace) {
    this.store = store;
    this.keyspace = keyspace;
  }

  /**
   * Returns the records in all stored entries of a keyspace. Their keys start with the keyspace.
   */
  public static List<Entry> decodeRecords(byte keyspace, List<Entry> entries) {
    List<Entry> records = new ArrayList<>(entries);
    records.removeIf(entry -> TransientSegment.isSegmentKey(entry.key()));
    for (TransientSegment segment : TransientSegment.decodeAll(entries).values()) {
      segment.forEachLiveRecord(keyspace, (record, _) -> records.add(record));
    }
    return records;
  }

  /**
   * Visits the records of earlier leaders with their handles. Their keys start with the keyspace.
   * Nothing may be added or removed before {@code onRecovered}.
   */
  public void recover(ObjLongConsumer<Entry> visitor, Runnable onRecovered) {
    // Admission limits bound the records, and all of them must be in memory anyway.
    store.scan(
        new byte[] {keyspace},
        new byte[] {(byte) (keyspace + 1)},
        Integer.MAX_VALUE,
        Integer.MAX_VALUE,
        entries -> {
          restore(entries, visitor);
          onRecovered.run();
        });
  }

  /** As {@link #recover(ObjLongConsumer, Runnable)}, for records that can be large. */
  public void recover(
      InheritedMemory memory, ObjLongConsumer<Entry> visitor, Runnable onRecovered) {
    memory.scanRecords(
        new byte[] {keyspace},
        new byte[] {(byte) (keyspace + 1)},
        entries -> {
          restore(entries, visitor);
          onRecovered.run();
        });
  }

  /**
   * Adds a record and returns its handle.
   *
   * @param key starts with a varint, and differs from the key of every present record
   */
  public long add(Message key, Message value) {
    key.encode(beginKey());
    value.encode(beginValue());
    return endRecord();
  }

  /** The first of three steps that do what {@link #add} does, for a caller without messages. */
  public ByteWriter beginKey() {
    buffer.truncate(0);
    return buffer.writeByte(keyspace);
  }

  public ByteWriter beginValue() {
    keyEnd = buffer.size();
    return buffer;
  }

  public long endRecord() {
    byte[] bytes = buffer.array();
    int valueEnd = buffer.size();
    if (valueEnd > store.loop().getLimit(MAX_SHARED_RECORD_BYTES) || isOpenSegmentFull) {
      buffer = valueEnd > MAX_RETAINED_BUFFER_BYTES ? new ByteWriter() : buffer;
      storeAlone(
          Arrays.copyOf(bytes, keyEnd),
          new ByteSlice().wrap(bytes, keyEnd, valueEnd - keyEnd),
          --lastSingleHandle);
      return lastSingleHandle;
    }
    boolean wasOpen = openSegment != null;
    int index = getOrOpenSegment().addRecord(buffer, keyEnd);
    isOpenSegmentFull = index + 1 == 1 << INDEX_BITS;
    long handle = toHandle(segments.getNextNumber() - 1, index);
    if (!wasOpen) {
      store.writeAtBatchEnd(segmentWriter);
    }
    return handle;
  }

  public void remove(long handle) {
    long segmentNumber = handle >> INDEX_BITS;
    TransientSegment segment = segments.find(segmentNumber);
    if (segment == null) {
      store.deleteTransient(requireNonNull(keysOfSingleRecords.remove(handle)));
      return;
    }
    boolean wasOpen = openSegment != null;
    getOrOpenSegment();
    int index = (int) handle & ((1 << INDEX_BITS) - 1);
    segment.removeRecord(index);
    openRemovals.writeVarint(segments.getNextNumber() - 1 - segmentNumber).writeVarint(index);
    if (!wasOpen) {
      store.writeAtBatchEnd(segmentWriter);
    }
  }

  private void restore(List<Entry> entries, ObjLongConsumer<Entry> visitor) {
    for (Entry entry : entries) {
      if (!TransientSegment.isSegmentKey(entry.key())) {
        keysOfSingleRecords.put(--lastSingleHandle, entry.key());
        visitor.accept(entry, lastSingleHandle);
      }
    }
    SortedMap<Long, TransientSegment> stored = TransientSegment.decodeAll(entries);
    segments = new SequenceRing<>(stored.isEmpty() ? 1 : stored.firstKey());
    stored.forEach(
        (number, segment) -> {
          Invariants.check(segments.add(segment) == number, "stored segments are consecutive");
          segment.forEachLiveRecord(
              keyspace, (record, index) -> visitor.accept(record, toHandle(number, index)));
        });
  }

  private TransientSegment getOrOpenSegment() {
    if (openSegment == null) {
      openSegment = acquireSegment();
      openSegment.open();
      segments.add(openSegment);
    }
    return openSegment;
  }

  private TransientSegment acquireSegment() {
    if (freeSegments.isEmpty()) {
      return new TransientSegment();
    }
    freeSegmentBytes -= freeSegments.getLast().getBufferBytes();
    return freeSegments.removeLast();
  }

  /** Deletes the segments that are no longer needed, and writes the open one if it is needed. */
  private void writeSegment() {
    long openNumber = segments.getNextNumber() - 1;
    if (openNumber - segments.getFirstNumber() >= store.loop().getLimit(MAX_SEGMENT_COUNT)) {
      long number = segments.getFirstNumber();
      segments
          .getFirst()
          .forEachLiveRecord(
              keyspace,
              (record, index) ->
                  storeAlone(record.key(), ByteSlice.of(record.value()), toHandle(number, index)));
      deleteFirstSegment();
    }
    while (!segments.isEmpty() && !segments.getFirst().hasLiveRecord()) {
      deleteFirstSegment();
    }
    if (!segments.isEmpty()) {
      store.putTransient(
          ByteSlice.of(TransientSegment.encodeKey(keyspace, openNumber)),
          requireNonNull(openSegment).complete(openRemovals));
    }
    openSegment = null;
    isOpenSegmentFull = false;
    openRemovals.truncate(0);
  }

  private void deleteFirstSegment() {
    long number = segments.getFirstNumber();
    TransientSegment segment = requireNonNull(segments.remove(number));
    if (freeSegmentBytes + segment.getBufferBytes() <= MAX_FREE_SEGMENT_BYTES) {
      freeSegmentBytes += segment.getBufferBytes();
      freeSegments.add(segment);
    }
    store.deleteTransient(TransientSegment.encodeKey(keyspace, number));
  }

  private void storeAlone(byte[] key, ByteSlice value, long handle) {
    keysOfSingleRecords.put(handle, key);
    store.putTransient(ByteSlice.of(key), value);
  }

  private static long toHandle(long segmentNumber, int index) {
    return segmentNumber << INDEX_BITS | index;
  }
}
