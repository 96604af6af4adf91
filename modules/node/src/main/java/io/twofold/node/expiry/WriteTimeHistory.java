package io.twofold.node.expiry;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import java.util.ArrayList;
import java.util.List;

/**
 * Lower bounds of the write times that a document shard has issued, by <em>measured time</em>: the
 * sum of its leaders' monotonic time. It yields a cutoff that depends on no wall clock (R86).
 *
 * <p>A new leader continues from the stored measured time, so that never runs ahead. The owner
 * stores the history in the callback in which {@link #followClock} changes it.
 */
final class WriteTimeHistory implements Message {
  private static final int MAX_SEGMENT_COUNT = 32;

  /** A smaller difference between the clock and the last segment starts no segment. */
  private static final long OFFSET_TOLERANCE_MS = 500;

  private final EventLoop loop;
  private final List<Segment> segments = new ArrayList<>();

  /** The measured time less this leader's monotonic time. */
  private long measuredOffsetMs;

  /** From {@code startMs} on, write times are at least the measured time plus {@code offsetMs}. */
  private record Segment(long startMs, long offsetMs) {}

  WriteTimeHistory(EventLoop loop) {
    this.loop = loop;
    this.measuredOffsetMs = -loop.nowMs();
  }

  boolean isEmpty() {
    return segments.isEmpty();
  }

  /** Returns true if it starts a segment, because {@code timeMs} has left the last one. */
  boolean followClock(long timeMs) {
    long measuredMs = getMeasuredMs();
    if (!isEmpty() && Math.abs(timeMs - getMinWriteTimeMs()) <= OFFSET_TOLERANCE_MS) {
      return false;
    }
    segments.add(new Segment(measuredMs, timeMs - measuredMs));
    if (segments.size() > MAX_SEGMENT_COUNT) {
      mergeClosestSegments();
    }
    return true;
  }

  long getMinWriteTimeMs() {
    return getMeasuredMs() + segments.getLast().offsetMs;
  }

  /** Returns a time below every write time that was issued in the last {@code periodMs}. */
  long computeCutoffMs(long periodMs) {
    long periodStartMs = getMeasuredMs() - periodMs;
    long minTimeMs = Long.MAX_VALUE;
    for (int index = segments.size() - 1; ; index--) {
      Segment segment = segments.get(index);
      // The first segment extends into the past, for restored and imported documents.
      if (index == 0 || segment.startMs < periodStartMs) {
        return Math.min(minTimeMs, periodStartMs + segment.offsetMs) - 1;
      }
      minTimeMs = Math.min(minTimeMs, segment.startMs + segment.offsetMs);
    }
  }

  private long getMeasuredMs() {
    return loop.nowMs() + measuredOffsetMs;
  }

  /** Only lowers bounds, and never the last segment's. */
  private void mergeClosestSegments() {
    int closestIndex = 0;
    for (int index = 1; index < segments.size() - 2; index++) {
      if (getStepMs(index) < getStepMs(closestIndex)) {
        closestIndex = index;
      }
    }
    Segment first = segments.get(closestIndex);
    Segment second = segments.remove(closestIndex + 1);
    segments.set(
        closestIndex, new Segment(first.startMs, Math.min(first.offsetMs, second.offsetMs)));
  }

  private long getStepMs(int index) {
    return Math.abs(segments.get(index + 1).offsetMs - segments.get(index).offsetMs);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeLong(getMeasuredMs())
        .writeList(
            segments,
            (segment, output) -> output.writeLong(segment.startMs).writeLong(segment.offsetMs));
  }

  void load(ByteReader reader) {
    measuredOffsetMs = reader.readLong() - loop.nowMs();
    segments.addAll(reader.readList(input -> new Segment(input.readLong(), input.readLong())));
  }
}
