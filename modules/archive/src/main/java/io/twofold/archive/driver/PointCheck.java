package io.twofold.archive.driver;

import io.twofold.archive.format.Archive;
import io.twofold.archive.format.DamagedArchiveException;
import io.twofold.archive.format.RestorePoint;
import io.twofold.archive.format.RestorePoint.ShardState;
import io.twofold.archive.format.ShardArchive;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that the store has what the point after {@code previous} builds on. A store that fails
 * over to a standby loses its latest writes (B4). Blocks.
 */
record PointCheck(Archive archive, @Nullable RestorePoint previous) {
  private static final Logger LOG = LoggerFactory.getLogger(PointCheck.class);

  private interface Condition {
    boolean isMet() throws IOException;
  }

  boolean hasPreviousPoint() throws IOException {
    return previous == null || test(() -> archive.readPoint(previous.number()).equals(previous));
  }

  /** Reads the catalog of {@code point} only if that is new. */
  boolean hasCatalog(RestorePoint point) throws IOException {
    return (previous != null && previous.catalogName().equals(point.catalogName()))
        || test(
            () -> {
              archive.readCatalog(point);
              return true;
            });
  }

  /** Returns whether the base and the segments that {@code state} adds are stored. */
  boolean hasObjects(ShardState state) throws IOException {
    return test(
        () -> {
          requireObjects(state);
          return true;
        });
  }

  /** Leaves a point that another leader has written under the same number, or has continued. */
  void deleteIfLast(RestorePoint point) throws IOException {
    if (archive.findLastPointNumber().orElse(0) == point.number()
        && test(() -> archive.readPoint(point.number()).equals(point))) {
      archive.deletePoint(point.number());
    }
  }

  private static boolean test(Condition condition) throws IOException {
    try {
      return condition.isMet();
    } catch (DamagedArchiveException e) {
      LOG.warn("The archive's store has lost a write: {}", e.getMessage());
      return false;
    }
  }

  private void requireObjects(ShardState state) throws IOException {
    ShardArchive shard = archive.getShard(state.shard());
    ShardState earlier =
        PointWriter.findState(previous, state.shard())
            .filter(other -> other.end().chainId() == state.end().chainId())
            .orElse(null);
    if (earlier != null) {
      if (state.fork() == null && earlier.baseNumber() != state.baseNumber()) {
        shard.readBase(state.baseNumber());
      }
      shard.requireSegments(earlier.end().position(), state.end());
    } else if (state.fork() != null) {
      shard.requireSegments(state.fork().position(), state.end());
    } else {
      shard.requireSegments(shard.readBase(state.baseNumber()).summary().position(), state.end());
    }
  }
}
