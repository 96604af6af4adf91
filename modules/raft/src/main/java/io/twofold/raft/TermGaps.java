package io.twofold.raft;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes of term in a log since its group resumed without proof, until every member's records
 * have been compared with them. A committed position within a gap shows that the group lost it.
 *
 * <p>Such a group skips terms. That tells every replica to record the gap, and keeps the group from
 * reusing the terms of the entries that it may have lost.
 *
 * @param lostPosition a committed position that the log is known to lack, or null
 */
public record TermGaps(List<Gap> gaps, @Nullable LogPosition lostPosition) {
  static final TermGaps NONE = new TermGaps(List.of(), null);

  /** Small, because the numbers of a term's commits have only 19 bits for the term. */
  static final int MIN_SKIPPED_TERM_COUNT = 64;

  private static final int MAX_GAP_COUNT = 32;

  /** The leader of {@code nextTerm} found no entry after {@code last}. */
  public record Gap(LogPosition last, long nextTerm) {
    boolean contains(LogPosition position) {
      return !last.reaches(position) && position.term() < nextTerm;
    }

    boolean skipsTerms() {
      return nextTerm - last.term() > MIN_SKIPPED_TERM_COUNT;
    }
  }

  boolean isEmpty() {
    return gaps.isEmpty();
  }

  public boolean contains(LogPosition position) {
    return gaps.stream().anyMatch(gap -> gap.contains(position));
  }

  /** Accounts for an entry of {@code term} that follows {@code last}, which has an earlier term. */
  TermGaps withTerm(LogPosition last, long term) {
    Gap added = new Gap(last, term);
    if (gaps.contains(added)
        || (!added.skipsTerms() && (isEmpty() || gaps.size() == MAX_GAP_COUNT))) {
      return this;
    }
    List<Gap> extended = new ArrayList<>(gaps);
    if (extended.size() == MAX_GAP_COUNT) {
      extended.remove(
          gaps.reversed().stream()
              .filter(gap -> !gap.skipsTerms())
              .findFirst()
              .orElse(gaps.getFirst()));
    }
    extended.add(added);
    return new TermGaps(List.copyOf(extended), lostPosition);
  }

  TermGaps withGapsOf(TermGaps other) {
    TermGaps merged = this;
    for (Gap gap : other.gaps) {
      merged = merged.withTerm(gap.last, gap.nextTerm);
    }
    return merged;
  }

  /** Returns the term that follows the latest skipped ones, or 0. */
  long findResumedTerm() {
    return gaps.stream().filter(Gap::skipsTerms).mapToLong(Gap::nextTerm).max().orElse(0);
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
