package io.twofold.raft.log;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import io.twofold.runtime.SyncMarker;
import java.util.OptionalLong;

/**
 * What the sync marker holds: the last frame that the log reported as synced (R18).
 *
 * <p>Each process run has a random id and writes a frame before it serves. A disk that is empty,
 * older, another node's or from an abandoned history therefore ends in a different run or at a
 * lower number.
 */
record SyncedState(long runId, long frameNumber, long oldestSequence) implements Message {
  /** Differs from version 1 only in showing that release 0.1.0 did not write it. */
  private static final int FORMAT_VERSION = 2;

  /** Returns the id of the host's last run of this node, if that was one of release 0.1.0. */
  static OptionalLong findLegacyRunId(SyncMarker syncMarker) {
    byte[] value = syncMarker.read();
    return value == null || value[0] != 1
        ? OptionalLong.empty()
        : OptionalLong.of(new ByteReader(value, 1, Long.BYTES).readLong());
  }

  /** Returns whether a log in this state holds everything that {@code sync marker} saw synced. */
  boolean isProvenBy(SyncMarker syncMarker) {
    byte[] value = syncMarker.read();
    if (value == null) {
      return false;
    }
    ByteReader reader = new ByteReader(value);
    return reader.readByte() <= FORMAT_VERSION
        && runId == reader.readLong()
        && frameNumber >= reader.readLong()
        && oldestSequence <= reader.readLong();
  }

  /**
   * Returns whether {@code sync marker} saw the run {@code runId} sync frame {@code frameNumber}.
   */
  static boolean isSynced(long runId, long frameNumber, SyncMarker syncMarker) {
    byte[] value = syncMarker.read();
    if (value == null) {
      return false;
    }
    ByteReader reader = new ByteReader(value);
    return reader.readByte() <= FORMAT_VERSION
        && runId == reader.readLong()
        && frameNumber <= reader.readLong();
  }

  /** Returns the last frame that the host saw synced, in any run, or 0. */
  static long readFrameNumber(SyncMarker syncMarker) {
    byte[] value = syncMarker.read();
    return value == null ? 0 : new ByteReader(value, 1 + Long.BYTES, Long.BYTES).readLong();
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeByte(FORMAT_VERSION)
        .writeLong(runId)
        .writeLong(frameNumber)
        .writeLong(oldestSequence);
  }
}
