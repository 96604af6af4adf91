package io.twofold.topology.restart;

import io.twofold.model.ShardId;
import io.twofold.raft.LogPosition;
import io.twofold.replication.Dependencies;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import io.twofold.topology.recovery.ReplicaReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The highest recorded position in each of the last terms of each shard (R39). A position of a
 * later term must not hide one that the shard has lost. Encoded as a chunk of {@link Dependencies}.
 */
final class RecordedPositions implements Message {
  private static final int MAX_TERM_COUNT = 16;

  private final Map<Integer, NavigableMap<Long, LogPosition>> termsByShardCode = new TreeMap<>();

  /**
   * Keeps only the term of a split's seal, which the metadata shard records (R91). It is the only
   * position that may have committed after its term, and so may lie within the term gap of a
   * deposed leader.
   */
  static RecordedPositions of(List<ReplicaReport> reports) {
    RecordedPositions merged = new RecordedPositions();
    for (ReplicaReport report : reports) {
      boolean hasSeals = report.shard().equals(ShardId.METADATA);
      Dependencies.forEachPosition(
          report.dependencies(),
          (position, shardCode) ->
              merged.addPosition(
                  hasSeals ? new LogPosition(position.term(), 0) : position, shardCode));
    }
    return merged;
  }

  void mergeChunks(byte[] chunks) {
    Dependencies.forEachPosition(chunks, this::addPosition);
  }

  private void addPosition(LogPosition position, int shardCode) {
    NavigableMap<Long, LogPosition> terms =
        termsByShardCode.computeIfAbsent(shardCode, _ -> new TreeMap<>());
    terms.merge(position.term(), position, LogPosition::max);
    if (terms.size() > MAX_TERM_COUNT) {
      terms.pollFirstEntry();
    }
  }

  List<LogPosition> listPositions(ShardId shard) {
    NavigableMap<Long, LogPosition> terms = termsByShardCode.get(shard.code());
    return terms == null ? List.of() : List.copyOf(terms.values());
  }

  @Override
  public void encode(ByteWriter writer) {
    List<Map.Entry<Integer, LogPosition>> positions = new ArrayList<>();
    termsByShardCode.forEach(
        (shardCode, terms) ->
            terms.values().forEach(position -> positions.add(Map.entry(shardCode, position))));
    Dependencies.encodePositions(positions, writer);
  }
}
