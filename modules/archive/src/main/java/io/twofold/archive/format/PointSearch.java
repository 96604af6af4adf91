package io.twofold.archive.format;

import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Finds points by time. A damaged or missing point matters only if it could be the answer. */
public record PointSearch(Archive archive) {

  /** Returns the oldest readable point, or null. */
  public @Nullable RestorePoint findEarliestPoint() throws IOException {
    return findFirstReadablePoint(
        archive.findFirstPointNumber().orElse(1), archive.findLastPointNumber().orElse(0));
  }

  /** Returns the newest readable point, or null. */
  public @Nullable RestorePoint findLatestPoint() throws IOException {
    return findReadablePoint(Long.MAX_VALUE, archive.findLastPointNumber().orElse(0));
  }

  /** Returns the last point at or before {@code timeMs}, or throws why there is none. */
  public RestorePoint getPointAt(long timeMs) throws IOException {
    long lastNumber =
        archive
            .findLastPointNumber()
            .orElseThrow(
                () -> new IOException("archive " + archive.getUrl() + " has no restore point"));
    RestorePoint point = findReadablePoint(timeMs, lastNumber);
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

  /** Returns the last readable point up to {@code timeMs} and {@code lastNumber}, or null. */
  public @Nullable RestorePoint findReadablePoint(long timeMs, long lastNumber) throws IOException {
    RestorePoint found = null;
    long low = archive.findFirstPointNumber().orElse(Long.MAX_VALUE);
    for (long high = lastNumber; low <= high; ) {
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
