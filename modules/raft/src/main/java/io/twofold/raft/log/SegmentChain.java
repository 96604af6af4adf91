package io.twofold.raft.log;

import io.twofold.runtime.DecodingException;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The segments in use, as one sequence of bytes. A <em>position</em> is an offset in that sequence,
 * valid for one process run. The writer changes the chain, and any thread may read entries.
 */
final class SegmentChain {
  private final NavigableMap<Long, Segment> segmentsByPosition = new ConcurrentSkipListMap<>();
  private long activePosition;
  private long endPosition;

  /** Makes {@code segment} the one that receives frames. */
  void activate(Segment segment) {
    activePosition = endPosition;
    segmentsByPosition.put(activePosition, segment);
  }

  Segment getActive() {
    return segmentsByPosition.lastEntry().getValue();
  }

  Segment getOldest() {
    return segmentsByPosition.firstEntry().getValue();
  }

  /** Returns the offset in the active segment of the next frame. */
  long getActiveOffset() {
    return endPosition - activePosition;
  }

  long getEndPosition() {
    return endPosition;
  }

  long getSize() {
    return endPosition - segmentsByPosition.firstKey();
  }

  void advance(int frameSize) {
    endPosition += frameSize;
  }

  /** Returns the start of the segment that holds {@code position}, or 0 if there is none. */
  long findSegmentStart(long position) {
    Long start = segmentsByPosition.floorKey(position);
    return start == null ? 0 : start;
  }

  /** Returns the start of the first segment after {@code position}, or else of the active one. */
  long findNextSegmentStart(long position) {
    return Objects.requireNonNullElse(segmentsByPosition.higherKey(position), activePosition);
  }

  /** Removes and returns the oldest segment if it is not active and ends by {@code position}. */
  @Nullable Segment pollOldestBefore(long position) {
    Long secondStart = segmentsByPosition.higherKey(segmentsByPosition.firstKey());
    return secondStart != null && secondStart <= position
        ? segmentsByPosition.pollFirstEntry().getValue()
        : null;
  }

  /** Reads an entry. A concurrent reclamation of its segment makes this fail. */
  LogEntry readEntry(int groupId, long index, long position, int size) throws IOException {
    Map.Entry<Long, Segment> located = segmentsByPosition.floorEntry(position);
    if (located == null) {
      throw new IOException("log position " + position + " is reclaimed");
    }
    Segment segment = located.getValue();
    long offset = position - located.getKey();
    String problem = "found another record";
    try {
      if (LogRecord.read(segment, offset, size) instanceof LogRecord.EntryRecord stored
          && stored.groupId() == groupId
          && stored.entry().index() == index) {
        return stored.entry();
      }
    } catch (DecodingException e) {
      problem = e.toString();
    }
    throw new LogDamagedException(
        "cannot read entry %d of group %d at offset %d of %s (%s)"
            .formatted(index, groupId, offset, segment.path(), problem));
  }

  void close() throws IOException {
    for (Segment segment : segmentsByPosition.values()) {
      segment.file().close();
    }
  }
}
