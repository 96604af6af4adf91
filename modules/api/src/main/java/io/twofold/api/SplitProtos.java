package io.twofold.api;

import io.twofold.api.v1.Proto;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.SplitStatus;

/** Converts the fields of the cluster's status that describe splits. */
final class SplitProtos {
  private SplitProtos() {}

  static Proto.ClusterStatus.Builder createStatusBuilder(SplitStatus splits) {
    Proto.ClusterStatus.Builder proto = Proto.ClusterStatus.newBuilder();
    for (ShardMap.Split split : splits.completed()) {
      proto
          .addSplitsBuilder()
          .setParent(split.parent().toString())
          .setCatalogVersion(split.catalogVersion());
    }
    splits.pending().forEach(shard -> proto.addPendingSplits(shard.toString()));
    return splits.failure() == null ? proto : proto.setSplitFailure(splits.failure());
  }

  static SplitStatus fromProto(Proto.ClusterStatus proto) {
    return new SplitStatus(
        proto.getSplitsList().stream()
            .map(
                split ->
                    new ShardMap.Split(ShardId.parse(split.getParent()), split.getCatalogVersion()))
            .toList(),
        proto.getPendingSplitsList().stream().map(ShardId::parse).toList(),
        proto.hasSplitFailure() ? proto.getSplitFailure() : null);
  }
}
