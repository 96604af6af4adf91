package io.twofold.replication;

import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import org.jspecify.annotations.Nullable;

/**
 * The position and schedule of repeated passes over a range of keys. A pass spreads as many records
 * as the previous one found over its interval, and runs without pauses once it finds more.
 */
public final class SweepCursor implements Message {
  private static final ByteKey FIRST_KEY = new ByteKey(new byte[0]);

  /** A small range gains nothing from being spread over hours. */
  private static final double MAX_MS_PER_RECORD = 1;

  private ByteKey nextKey = FIRST_KEY;
  private boolean isInPass;

  /** Not stored, so a change of leader may let one such pass count. */
  private boolean isIncomplete;

  private long passStartMs;
  private long completedPassStartMs;
  private long scannedCount;
  private long previousCount;

  /** Returns the time until the next page is due, or 0. */
  public long computeDelayMs(long passIntervalMs, long timeMs) {
    // A clock that was ahead at the start of the pass must not suspend the sweep.
    boolean isClockReset = timeMs < passStartMs - passIntervalMs;
    return isClockReset ? 0 : Math.max(0, getDueTimeMs(passIntervalMs) - timeMs);
  }

  private long getDueTimeMs(long passIntervalMs) {
    if (!isInPass) {
      return passStartMs == 0 ? 0 : passStartMs + passIntervalMs;
    }
    if (scannedCount >= previousCount) {
      return 0;
    }
    double msPerRecord = Math.min(MAX_MS_PER_RECORD, (double) passIntervalMs / previousCount);
    return passStartMs + (long) (scannedCount * msPerRecord);
  }

  /** Returns the next page's first key, which is empty if this starts a pass at {@code timeMs}. */
  public ByteKey beginPage(long timeMs) {
    if (!isInPass) {
      isInPass = true;
      isIncomplete = false;
      passStartMs = timeMs;
      scannedCount = 0;
    }
    return nextKey;
  }

  /** A null {@code followingKey} ends the pass. */
  public void completePage(int recordCount, @Nullable ByteKey followingKey) {
    scannedCount += recordCount;
    nextKey = followingKey == null ? FIRST_KEY : followingKey;
    if (followingKey == null) {
      isInPass = false;
      previousCount = scannedCount;
      completedPassStartMs = isIncomplete ? completedPassStartMs : passStartMs;
    }
  }

  /** Keeps the current pass from counting as completed, since it has had to omit a record. */
  public void markIncomplete() {
    isIncomplete = true;
  }

  /** Returns the start of the latest pass, or 0. */
  public long getPassStartMs() {
    return passStartMs;
  }

  /** Returns the start of the last completed pass, or 0. */
  public long getCompletedPassStartMs() {
    return completedPassStartMs;
  }

  /** Returns the records of the latest pass so far. */
  public long getScannedCount() {
    return scannedCount;
  }

  public static SweepCursor decode(ByteReader reader) {
    SweepCursor cursor = new SweepCursor();
    cursor.nextKey = new ByteKey(reader.readBytes());
    cursor.isInPass = reader.readBoolean();
    cursor.passStartMs = reader.readLong();
    cursor.completedPassStartMs = reader.readLong();
    cursor.scannedCount = reader.readVarint();
    cursor.previousCount = reader.readVarint();
    return cursor;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeBytes(nextKey.bytes())
        .writeBoolean(isInPass)
        .writeLong(passStartMs)
        .writeLong(completedPassStartMs)
        .writeVarint(scannedCount)
        .writeVarint(previousCount);
  }
}
