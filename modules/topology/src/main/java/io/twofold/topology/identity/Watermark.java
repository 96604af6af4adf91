package io.twofold.topology.identity;

import io.twofold.raft.LogPosition;
import io.twofold.raft.RaftGroup;
import org.jspecify.annotations.Nullable;

/**
 * What one shard is known to have committed.
 *
 * @param latest the highest position
 * @param previous the position with the highest index in the earlier terms since the last vouch. An
 *     older copy exceeds it by a mere election, but then reuses its index.
 */
record Watermark(LogPosition latest, LogPosition previous) {
  static final Watermark NONE = new Watermark(LogPosition.ORIGIN, LogPosition.ORIGIN);

  /** Below the step of a vouch, because the discarded history may have had further elections. */
  private static final long MIN_VOUCH_TERM_GAP = RaftGroup.MIN_VOUCH_TERM_STEP / 2;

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
    long termGap = latest.term() - position.term();
    return termGap > 0 && termGap < MIN_VOUCH_TERM_GAP ? position : LogPosition.ORIGIN;
  }
}
