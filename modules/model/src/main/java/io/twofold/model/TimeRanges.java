package io.twofold.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A set of Unix times, as disjoint ranges in ascending order. */
public record TimeRanges(List<TimeRange> ranges) {
  public static final TimeRanges EMPTY = new TimeRanges(List.of());

  /** Past it, the latest range also covers the gaps before further ones. */
  static final int MAX_COUNT = 64;

  /** Creates the union of {@code ranges}, which may be empty or overlap. */
  public TimeRanges {
    List<TimeRange> sorted = new ArrayList<>(ranges);
    sorted.removeIf(TimeRange::isEmpty);
    sorted.sort(Comparator.comparingLong(TimeRange::fromMs));
    List<TimeRange> merged = new ArrayList<>();
    for (TimeRange range : sorted) {
      int lastIndex = merged.size() - 1;
      if (lastIndex >= 0
          && (range.fromMs() <= merged.get(lastIndex).untilMs() || merged.size() == MAX_COUNT)) {
        TimeRange last = merged.get(lastIndex);
        merged.set(
            lastIndex, new TimeRange(last.fromMs(), Math.max(last.untilMs(), range.untilMs())));
      } else {
        merged.add(range);
      }
    }
    ranges = List.copyOf(merged);
  }

  public static TimeRanges of(TimeRange range) {
    return new TimeRanges(List.of(range));
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  public boolean contains(long timeMs) {
    for (int index = 0; index < ranges.size(); index++) {
      if (ranges.get(index).contains(timeMs)) {
        return true;
      }
    }
    return false;
  }

  public TimeRanges computeUnion(TimeRanges other) {
    List<TimeRange> all = new ArrayList<>(ranges);
    all.addAll(other.ranges);
    return new TimeRanges(all);
  }

  public TimeRanges withoutRange(TimeRange removed) {
    if (removed.isEmpty()) {
      return this;
    }
    List<TimeRange> kept = new ArrayList<>();
    for (TimeRange range : ranges) {
      kept.add(new TimeRange(range.fromMs(), Math.min(range.untilMs(), removed.fromMs())));
      kept.add(new TimeRange(Math.max(range.fromMs(), removed.untilMs()), range.untilMs()));
    }
    return new TimeRanges(kept);
  }
}
