package io.twofold.raft;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What release 0.7.0 stored for a group that resumed without proof, until every member's records
 * had been compared with it. A committed position within a gap shows that the group lost it.
 *
 * @param lostPosition a committed position that the log is known to lack, or null
 */
public record TermGaps(List<Gap> gaps, @Nullable LogPosition lostPosition) {
  static final TermGaps NONE = new TermGaps(List.of(), null);

  /** The leader of {@code nextTerm} found no entry after {@code last}. */
  public record Gap(LogPosition last, long nextTerm) {
    boolean contains(LogPosition position) {
      return !last.reaches(position) && position.term() < nextTerm;
    }
  }

  boolean isEmpty() {
    return gaps.isEmpty();
  }

  /** Returns {@link #NONE}, unless one of all {@code committedPositions} is within a gap. */
  TermGaps resolveGaps(List<LogPosition> committedPositions) {
    return committedPositions.stream()
        .filter(position -> gaps.stream().anyMatch(gap -> gap.contains(position)))
        .findFirst()
        .map(lost -> new TermGaps(gaps, lost))
        .orElse(NONE);
  }

  public static TermGaps decode(ByteReader reader) {
    return new TermGaps(
        reader.readList(input -> new Gap(LogPosition.decode(input), input.readVarint())),
        reader.readOptional(LogPosition::decode));
  }

  public void encode(ByteWriter writer) {
    writer
        .writeList(
            gaps,
            (gap, output) -> {
              gap.last.encode(output);
              output.writeVarint(gap.nextTerm);
            })
        .writeOptional(lostPosition, LogPosition::encode);
  }
}
