package io.twofold.document.store;

import io.twofold.document.cold.ColdBody;
import io.twofold.document.json.Edit;
import io.twofold.document.json.Outline;
import io.twofold.document.json.Outline.KnownArray;
import io.twofold.document.json.PathCache;
import io.twofold.document.json.WriteTimes;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a write needs to know about a document. It is mutable, and starts as an absent one's. */
class Head {
  private static final int ENDS_WITH_APPEND = 1;
  private static final int IS_RELOCATED = 2;
  private static final int HAS_WRITE_TIME = 4;
  private static final int HAS_LONG_ID = 8;
  private static final int IS_COLD = 16;

  long version;

  /** The Unix time of the last edit, or {@link WriteTimes#NONE}. */
  long writeTimeMs;

  /** Keeps {@link Edit#hasLongId} for a later backup. */
  boolean hasLongId;

  /** Estimates the bytes of superseded data and replay work in the body record. */
  int patchCost;

  /** Whether the body record ends with an append to the first of {@link #arrays}. */
  boolean endsWithAppend;

  /** Whether the body record is in {@link DocumentFormat#RELOCATED_BODY_KEYSPACE}. */
  boolean isRelocated;

  /** With {@link #arrays}, the body's {@link Outline}. */
  int size;

  List<KnownArray> arrays = List.of();

  /** Where the body is, if it has no record. */
  @Nullable ColdBody cold;

  final Head copyFrom(Head other) {
    version = other.version;
    writeTimeMs = other.writeTimeMs;
    hasLongId = other.hasLongId;
    patchCost = other.patchCost;
    endsWithAppend = other.endsWithAppend;
    isRelocated = other.isRelocated;
    size = other.size;
    arrays = other.arrays;
    cold = other.cold;
    return this;
  }

  /** Makes this the head of an absent document. */
  final void clear() {
    version = 0;
    writeTimeMs = WriteTimes.NONE;
    hasLongId = false;
    patchCost = 0;
    endsWithAppend = false;
    isRelocated = false;
    size = 0;
    arrays = List.of();
    cold = null;
  }

  final void decode(ByteReader reader, PathCache paths) {
    version = Versions.decode(reader);
    patchCost = reader.readVarintAsInt();
    int flags = reader.readByte();
    endsWithAppend = (flags & ENDS_WITH_APPEND) != 0;
    isRelocated = (flags & IS_RELOCATED) != 0;
    hasLongId = (flags & HAS_LONG_ID) != 0;
    size = reader.readVarintAsInt();
    writeTimeMs = (flags & HAS_WRITE_TIME) != 0 ? WriteTimes.decodeMs(reader) : WriteTimes.NONE;
    arrays = paths.readArrays(reader);
    cold = (flags & IS_COLD) != 0 ? ColdBody.decode(reader) : null;
  }

  final ByteWriter encode(ByteWriter writer, PathCache paths) {
    boolean hasWriteTime = writeTimeMs != WriteTimes.NONE;
    int flags =
        (endsWithAppend ? ENDS_WITH_APPEND : 0)
            | (isRelocated ? IS_RELOCATED : 0)
            | (hasLongId ? HAS_LONG_ID : 0)
            | (cold != null ? IS_COLD : 0)
            | (hasWriteTime ? HAS_WRITE_TIME : 0);
    Versions.encode(version, writer).writeVarint(patchCost).writeByte(flags).writeVarint(size);
    if (hasWriteTime) {
      WriteTimes.encode(writeTimeMs, writer);
    }
    paths.writeArrays(arrays, writer);
    if (cold != null) {
      cold.encode(writer);
    }
    return writer;
  }

  final boolean exists() {
    return size > 0;
  }

  final byte getBodyKeyspace() {
    return isRelocated ? DocumentFormat.RELOCATED_BODY_KEYSPACE : DocumentFormat.BODY_KEYSPACE;
  }

  final @Nullable String getLastAppendPath() {
    return endsWithAppend ? arrays.getFirst().path() : null;
  }
}
