package io.twofold.replication.external;

import io.twofold.replication.ReplicatedStore;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The range in which a shard's log knows its database's fence to be (R33). A fence is logged before
 * it is sent, so no two batches share one, whoever leads. A lower fence means that the database has
 * lost writes, and a higher one that the log has, or that a later leader exists.
 */
public final class FenceRange {
  /** What differs between the stores. */
  public interface Format {
    /** Writes the range to the shard's log. */
    void logRange(long min, long max);

    /** Describes a database whose fence {@code found} is below {@code min}. Thread-safe. */
    String describeLoss(long found, long min);
  }

  private final ReplicatedStore log;
  private final Format format;
  private final int reservedCount;
  private long min;
  private long max;
  private long lastIssued;
  private volatile long durableMax;

  /** {@code reservedCount} fences can be issued without waiting for the log. */
  public FenceRange(ReplicatedStore log, Format format, int reservedCount) {
    this.log = log;
    this.format = format;
    this.reservedCount = reservedCount;
  }

  /** Continues from the logged range. Every new fence also exceeds {@code floor}. */
  public void restoreRange(long loggedMin, long loggedMax, long floor) {
    min = loggedMin;
    max = loggedMax;
    durableMax = loggedMax;
    lastIssued = Math.max(loggedMax, floor);
  }

  /** Returns the highest fence that the database has acknowledged. */
  public long getMin() {
    return min;
  }

  /** Returns the highest fence that this leader and its predecessors can have written so far. */
  public long getMax() {
    return durableMax;
  }

  /** Returns why a database with the fence {@code found} must not be used, or null. */
  public @Nullable String findMismatch(long found) {
    return findMismatch(found, min, durableMax);
  }

  /** Checks a fence against the range of an earlier moment. Thread-safe. */
  public @Nullable String findMismatch(long found, long minFence, long maxFence) {
    if (found < minFence) {
      return format.describeLoss(found, minFence);
    }
    return found <= maxFence
        ? null
        : ("it is ahead of this node: its fence is %d, which another leader or a newer copy of this"
                + " cluster wrote, expected at most %d")
            .formatted(found, maxFence);
  }

  /** Passes a new fence to {@code callback}, once the log allows for it. */
  public void issueNext(LongConsumer callback) {
    long next = ++lastIssued;
    if (next <= durableMax) {
      callback.accept(next);
    } else {
      advanceMin(min, () -> callback.accept(next));
    }
  }

  /** Makes the next fence exceed the range that any earlier state of the log accepts. */
  public void skipReserved() {
    lastIssued = Math.max(lastIssued, max);
  }

  /** Records that the database has reached {@code acknowledged}. */
  public void advanceMin(long acknowledged, Runnable onDurable) {
    long reserved = lastIssued + reservedCount;
    min = acknowledged;
    max = reserved;
    logRange();
    log.whenDurable(
        () -> {
          durableMax = reserved;
          onDurable.run();
        });
  }

  /** Logs the present range, as a format needs when its other fields have changed. */
  public void logRange() {
    format.logRange(min, max);
  }
}
