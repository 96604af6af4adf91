package io.twofold.topology.identity;

import io.twofold.raft.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * What one shard is known to have committed.
 *
 * @param latest the highest position
 * @param previous the position with the highest index in the earlier terms. An older copy exceeds
 *     it by a mere election, but then reuses its index.
 */
record Watermark(LogPosition latest, LogPosition previous) {
  static final Watermark NONE = new Watermark(LogPosition.ORIGIN, LogPosition.ORIGIN);

  Watermark withPosition(LogPosition position) {
    LogPosition highest = LogPosition.max(latest, position);
    LogPosition retained = retainIfPrevious(previous, highest);
    LogPosition candidate = retainIfPrevious(latest.reaches(position) ? position : latest, highest);
    return new Watermark(highest, candidate.index() > retained.index() ? candidate : retained);
  }

  /** Returns {@link #previous} if no log can contain both it and {@code commit}, or else null. */
  @Nullable LogPosition findConflict(LogPosition commit) {
    return previous.term() < commit.term() && previous.index() >= commit.index() ? previous : null;
  }

  private static LogPosition retainIfPrevious(LogPosition position, LogPosition latest) {
    return position.term() < latest.term() ? position : LogPosition.ORIGIN;
  }
}
