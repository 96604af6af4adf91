package io.twofold.topology.restart;

import io.twofold.model.ShardId;
import io.twofold.raft.LogPosition;
import io.twofold.replication.Dependencies;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.topology.health.LeaderDirectory;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.recovery.ReplicaReport;
import java.util.List;
import java.util.Optional;

/**
 * The committed positions that a node knows, in its logs or in memory (R303).
 *
 * @param metadataVersion that of its copy, or of its last epoch
 * @param loggedMetadataVersion that at the end of its log of the metadata shard, or 0
 */
record KnownPositions(Dependencies positions, long metadataVersion, long loggedMetadataVersion) {
  static KnownPositions collect(
      List<ReplicaReport> reports,
      ClusterMetadata copy,
      LeaderDirectory leaders,
      RestartHistory history) {
    Dependencies positions = new Dependencies();
    long loggedVersion = 0;
    for (ReplicaReport report : reports) {
      positions.mergeChunks(report.dependencies());
      positions.recordPosition(
          report.shard().code(), report.committed().term(), report.committed().index());
      if (report.shard().equals(ShardId.METADATA)) {
        loggedVersion = report.stateVersion();
      }
    }
    // A leader is announced only after it has committed the first entry of its term.
    copy.placement()
        .keySet()
        .forEach(shard -> positions.recordPosition(shard.code(), leaders.getKnownTerm(shard), 0));
    positions.recordCatalogVersion(copy.catalog().version());
    return new KnownPositions(
        positions, Math.max(copy.version(), history.getMetadataVersion()), loggedVersion);
  }

  LogPosition getPosition(ShardId shard) {
    return new LogPosition(positions.getTerm(shard.code()), positions.getIndex(shard.code()));
  }

  /** Describes a position that passes a cut of {@code epoch}, which {@code nodeId} then revokes. */
  Optional<String> findLoss(RestartEpoch epoch, int nodeId) {
    if (metadataVersion > epoch.metadataVersion()) {
      return Optional.of(
          describeLoss(
              ShardId.METADATA,
              "version " + epoch.metadataVersion(),
              nodeId,
              "version " + metadataVersion));
    }
    if (positions.getCatalogVersion() > epoch.catalogVersion()) {
      return Optional.of(
          describeLoss(
              ShardId.METADATA,
              "catalog version " + epoch.catalogVersion(),
              nodeId,
              "catalog version " + positions.getCatalogVersion()));
    }
    return epoch.cuts().entrySet().stream()
        .filter(entry -> epoch.isBeyondCut(entry.getKey(), getPosition(entry.getKey())))
        .findFirst()
        .map(
            entry ->
                describeLoss(
                    entry.getKey(), entry.getValue().last(), nodeId, getPosition(entry.getKey())));
  }

  static String describeLoss(ShardId shard, Object cut, int nodeId, Object known) {
    return "%s has lost a commit: it resumed on older copies at %s, but the records of nodes [%d] reach %s"
        .formatted(shard, cut, nodeId, known);
  }

  static KnownPositions decode(ByteReader reader) {
    Dependencies positions = new Dependencies();
    positions.mergeChunks(reader.readBytes());
    return new KnownPositions(positions, reader.readVarint(), reader.readVarint());
  }

  void encode(ByteWriter writer) {
    writer
        .writeBytes(positions.toBytes())
        .writeVarint(metadataVersion)
        .writeVarint(loggedMetadataVersion);
  }
}
