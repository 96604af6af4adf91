package io.twofold.archive.driver;

import io.twofold.archive.format.Archive;
import io.twofold.archive.format.DamagedArchiveException;
import io.twofold.archive.format.RestorePoint;
import io.twofold.archive.format.RestorePoint.ShardState;
import io.twofold.archive.format.ShardArchive;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that the store still has what the point after {@code previous} builds on. A store that
 * fails over to a standby loses its latest writes (B4). Blocks.
 */
record PointCheck(Archive archive, @Nullable RestorePoint previous) {
  private static final Logger LOG = LoggerFactory.getLogger(PointCheck.class);

  /** Listing the segments is slow, so {@code checksSegments} is for the point after a failure. */
  boolean hasObjects(List<ShardState> states, boolean checksSegments) throws IOException {
    try {
      if (previous != null && !archive.readPoint(previous.number()).equals(previous)) {
        return false;
      }
      for (ShardState state : states) {
        requireObjects(state, checksSegments);
      }
      return true;
    } catch (DamagedArchiveException e) {
      LOG.warn("The archive continues from its last stored point, because {}", e.getMessage());
      return false;
    }
  }

  private void requireObjects(ShardState state, boolean checksSegments) throws IOException {
    ShardArchive shard = archive.getShard(state.shard());
    ShardState earlier =
        PointWriter.findState(previous, state.shard())
            .filter(other -> other.end().chainId() == state.end().chainId())
            .orElse(null);
    if (state.fork() == null && (earlier == null || earlier.baseNumber() != state.baseNumber())) {
      shard.readBase(state.baseNumber());
    }
    if (!checksSegments) {
      return;
    }
    if (earlier != null) {
      shard.requireSegments(earlier.end().position(), state.end());
    } else if (state.fork() != null) {
      shard.requireSegments(state.fork().position(), state.end());
    } else {
      shard.requireSegments(shard.readBase(state.baseNumber()).summary().position(), state.end());
    }
  }
}
