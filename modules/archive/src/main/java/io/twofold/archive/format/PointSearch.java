package io.twofold.archive.format;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds points by time. A damaged or missing point matters only if it could be the answer. */
public record PointSearch(Archive archive) {
  /** The archive was current at a time that follows a point by at most this much. */
  private static final long MAX_CURRENT_AGE_MS = 5_000;

  /** The usual time between two points. */
  private static final long POINT_INTERVAL_MS = 2_000;

  /** The points from {@code firstNumber} to {@code last}, whose times ascend (B8). */
  private record Run(long firstNumber, RestorePoint last) {}

  /** Returns the oldest readable point, or null. */
  public @Nullable RestorePoint findEarliestPoint() throws IOException {
    return findFirstReadablePoint(
        archive.findFirstPointNumber().orElse(1), archive.findLastPointNumber().orElse(0));
  }

  /** Returns the newest readable point, or null. */
  public @Nullable RestorePoint findLatestPoint() throws IOException {
    return findLastReadablePoint(archive.findLastPointNumber().orElse(0));
  }

  /** Returns the last readable point up to {@code maxNumber}, or null. */
  public @Nullable RestorePoint findLastReadablePoint(long maxNumber) throws IOException {
    return bisectPoints(
        Long.MAX_VALUE, archive.findFirstPointNumber().orElse(Long.MAX_VALUE), maxNumber);
  }

  /**
   * Returns the last point at or before {@code timeMs}, or throws why there is none, or why a clock
   * error leaves that open. {@link Long#MAX_VALUE} gives the latest point.
   */
  public RestorePoint getPointAt(long timeMs) throws IOException {
    long lastNumber =
        archive
            .findLastPointNumber()
            .orElseThrow(
                () -> new IOException("archive " + archive.getUrl() + " has no restore point"));
    RestorePoint point =
        timeMs == Long.MAX_VALUE
            ? findLastReadablePoint(lastNumber)
            : findUniquePoint(timeMs, lastNumber);
    if (point == null) {
      RestorePoint first = archive.readPoint(archive.findFirstPointNumber().orElse(lastNumber));
      throw new IOException(
          "archive %s has no restore point at or before %s; its earliest time is %s"
              .formatted(archive.getUrl(), Instant.ofEpochMilli(timeMs), first.getTime()));
    }
    if (point.number() < lastNumber && point.timeMs() < timeMs) {
      try {
        archive.readPoint(point.number() + 1);
      } catch (DamagedArchiveException e) {
        throw new DamagedArchiveException(
            e.getMessage() + "; the point before it has the time " + point.getTime());
      }
    }
    return point;
  }

  /** Returns the last point up to {@code maxNumber} that no point after {@code timeMs} precedes. */
  public @Nullable RestorePoint findExpiredPoint(long timeMs, long maxNumber) throws IOException {
    RestorePoint found = null;
    for (Run run : listRuns(maxNumber)) {
      RestorePoint point = bisectPoints(timeMs, run.firstNumber, run.last.number());
      found = point == null ? found : point;
      if (!run.last.equals(point)) {
        break;
      }
    }
    return found;
  }

  private @Nullable RestorePoint findUniquePoint(long timeMs, long lastNumber) throws IOException {
    List<RestorePoint> candidates = new ArrayList<>();
    List<RestorePoint> runEnds = new ArrayList<>();
    for (Run run : listRuns(lastNumber)) {
      RestorePoint point = bisectPoints(timeMs, run.firstNumber, run.last.number());
      if (point != null) {
        // The clock has returned to the time at which an earlier run ended, and passed it.
        candidates.removeIf(other -> runEnds.contains(other) && other.timeMs() < point.timeMs());
        candidates.add(point);
      }
      runEnds.add(run.last);
    }
    if (candidates.stream().anyMatch(point -> point.timeMs() == timeMs)) {
      candidates.removeIf(point -> point.timeMs() != timeMs);
    } else if (candidates.stream().anyMatch(point -> isCurrentAt(point, timeMs))) {
      candidates.removeIf(point -> !isCurrentAt(point, timeMs));
    }
    if (candidates.size() > 1) {
      throw createAmbiguityError(timeMs, candidates);
    }
    RestorePoint found = candidates.isEmpty() ? null : candidates.getFirst();
    if (found != null
        && !found.hasRun()
        && !(found.number() == lastNumber && found.timeMs() == timeMs)) {
      requireNoRaisedTime(found, timeMs, lastNumber);
    }
    return found;
  }

  /**
   * Throws if {@code found}, or a later point that may have been taken before {@code timeMs}, has a
   * raised time. Such points are consecutive for as long as the clock error was large.
   */
  private void requireNoRaisedTime(RestorePoint found, long timeMs, long lastNumber)
      throws IOException {
    long maxDistance =
        Math.min(lastNumber - found.number(), (timeMs - found.timeMs()) / POINT_INTERVAL_MS);
    for (long distance = maxDistance; ; distance /= 2) {
      long number = found.number() + distance;
      RestorePoint previous = findFirstReadablePoint(number - 1, number - 1);
      RestorePoint point = findFirstReadablePoint(number, number);
      if (previous != null
          && point != null
          && !point.hasRun()
          && point.timeMs() == previous.timeMs() + 1) {
        throw createAmbiguityError(timeMs, List.of(distance == 0 ? previous : found, point));
      }
      if (distance == 0) {
        return;
      }
    }
  }

  private IOException createAmbiguityError(long timeMs, List<RestorePoint> points) {
    return new IOException(
        "a clock error leaves open which point of archive %s is the last before %s; choose one with --point, such as %s"
            .formatted(
                archive.getUrl(),
                Instant.ofEpochMilli(timeMs),
                points.stream()
                    .map(point -> "%d (%s)".formatted(point.number(), point.getTime()))
                    .collect(joining(" or "))));
  }

  private static boolean isCurrentAt(RestorePoint point, long timeMs) {
    return timeMs - point.timeMs() <= MAX_CURRENT_AGE_MS;
  }

  /** Returns the runs up to {@code maxNumber}, oldest first. */
  private List<Run> listRuns(long maxNumber) throws IOException {
    long minNumber = archive.findFirstPointNumber().orElse(Long.MAX_VALUE);
    List<Run> runs = new ArrayList<>();
    RestorePoint last = bisectPoints(Long.MAX_VALUE, minNumber, maxNumber);
    while (last != null) {
      long firstNumber = Math.min(last.number(), Math.max(minNumber, last.runStartNumber()));
      runs.addFirst(new Run(firstNumber, last));
      last = bisectPoints(Long.MAX_VALUE, minNumber, firstNumber - 1);
    }
    return runs;
  }

  /**
   * Returns the last readable point up to {@code timeMs} in a range whose times ascend, or null.
   */
  private @Nullable RestorePoint bisectPoints(long timeMs, long minNumber, long maxNumber)
      throws IOException {
    RestorePoint found = null;
    for (long low = minNumber, high = maxNumber; low <= high; ) {
      long middle = (low + high) >>> 1;
      RestorePoint point = findFirstReadablePoint(middle, high);
      if (point != null && point.timeMs() <= timeMs) {
        found = point;
        low = Math.max(middle, point.number()) + 1;
      } else {
        high = middle - 1;
      }
    }
    return found;
  }

  private @Nullable RestorePoint findFirstReadablePoint(long minNumber, long maxNumber)
      throws IOException {
    for (long number = minNumber; number <= maxNumber; number++) {
      try {
        return archive.readPoint(number);
      } catch (DamagedArchiveException _) {
        // A verification reports it.
      }
    }
    return null;
  }
}
