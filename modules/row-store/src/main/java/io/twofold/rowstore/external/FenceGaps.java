package io.twofold.rowstore.external;

import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.external.RowDatabase.FenceGap;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The batch numbers that a shard's leaders have skipped. Each leadership skips a random count, so
 * its fences identify it. A fence in a gap comes from a copy of the cluster, whose database would
 * otherwise pass for a lagging or a current one (R33).
 */
final class FenceGaps {
  /**
   * A copy's fence is one of this log's million batches in 1 of 68,000 cases. Allows 2^27 terms.
   */
  static final long MAX_SKIPPED_COUNT = 1L << 36;

  private static final byte[] KEY = {RowKeys.EXTERNAL_STATE_KEYSPACE, 5};
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_GAP_COUNT = 4_096;

  private final ReplicatedStore store;

  /** In ascending order. Workers read it too. */
  private volatile List<FenceGap> gaps = List.of();

  FenceGaps(ReplicatedStore store) {
    this.store = store;
  }

  void loadGaps(Runnable onLoaded) {
    store.get(
        KEY,
        stored -> {
          if (stored != null) {
            ByteReader reader = new ByteReader(stored);
            int version = reader.readByte();
            if (version != FORMAT_VERSION) {
              throw new DecodingException("unknown fence gap format version " + version);
            }
            gaps = reader.readList(input -> new FenceGap(input.readVarint(), input.readVarint()));
          }
          onLoaded.run();
        });
  }

  /** Logs a gap, and forgets those below {@code minFence}, from which no replay starts anyway. */
  void addGap(FenceGap added, long minFence) {
    gaps =
        Stream.concat(
                gaps.stream()
                    .skip(Math.max(0, gaps.size() + 1 - MAX_GAP_COUNT))
                    .filter(gap -> gap.last() >= minFence),
                Stream.of(added))
            .toList();
    store.put(
        KEY,
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeList(
                gaps, (gap, output) -> output.writeVarint(gap.first()).writeVarint(gap.last()))
            .toByteArray());
  }

  /** Thread-safe. */
  boolean containsFence(long fence) {
    return gaps.stream().anyMatch(gap -> gap.contains(fence));
  }

  /**
   * Returns the gaps that have fences from {@code minFence} to below {@code number}. Thread-safe.
   */
  List<FenceGap> listGaps(long minFence, long number) {
    return gaps.stream().filter(gap -> gap.last() >= minFence && gap.first() < number).toList();
  }
}
