package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.document.participant.DocumentBinder;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.Value;
import io.twofold.replication.Endpoint;
import io.twofold.rowstore.RowBinder;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A scripted cluster with the steps of a split. */
abstract class SplittableCluster extends RecoverableCluster {
  static final ShardId COORDINATOR_CHILD = ShardId.of(Role.COORDINATOR, 1);

  ShardId parent;
  ShardId child;

  /** Tallies of {@link #parent} at 0, whose slots a split keeps and moves. */
  Tally kept;

  Tally moved;

  final void startWithParent(StoreKind kind, String... overrides) {
    startCluster(kind, overrides);
    parent = first.shard();
    child = ShardId.of(kind.role, 2);
    kept = createTallyForSplit(parent);
    moved = createTallyForSplit(child);
    cluster.waitUntilSettled();
  }

  private Tally createTallyForSplit(ShardId owner) {
    Catalog catalog =
        waitFor(getGateway().node().cluster().getCatalog())
            .withShardMap(cluster.getShardMap().withSplit(parent, 1));
    ShardCounts counts = cluster.config().shardCounts();
    while (true) {
      Tally tally = findAbsentTally(parent);
      ShardId shard =
          owner.role() == Role.ROW
              ? new RowBinder(counts)
                  .locate(StoreKind.TABLE, Map.of("key", Value.of(tally.key())), catalog)
              : new DocumentBinder(counts)
                  .locate(StoreKind.COLLECTION, Long.toString(tally.key()), catalog);
      if (shard.equals(owner)) {
        commit(tally.insert());
        return tally;
      }
    }
  }

  /** Returns a new id that {@code owner} decides after a split of the coordinator shard. */
  final String createIdForSplit(ShardId owner) {
    ShardMap shardMap = cluster.config().createFoundingMap().withSplit(COORDINATOR, 1);
    return Stream.generate(this::createId)
        .filter(id -> shardMap.locateId(id).equals(owner))
        .findFirst()
        .orElseThrow();
  }

  final ClusterStatus changeCluster(ClusterChange change) {
    return waitFor(getGateway().node().cluster().changeCluster(change));
  }

  final void requestSplit(ShardId shard) {
    changeCluster(new ClusterChange.SplitShard(shard));
  }

  final void splitShard(ShardId shard) {
    int splitCount = countSplits();
    requestSplit(shard);
    awaitSplits(splitCount + 1);
  }

  final void awaitSplits(int expectedCount) {
    cluster.waitUntilSettled();
    assertThat(countSplits()).isEqualTo(expectedCount);
  }

  final int countSplits() {
    return cluster.getShardMap().listSplits().size();
  }

  final long countSeals() {
    return world.getCounter("twofold.split.seals");
  }

  /** Requests a split, and returns once the leader has proposed the seal. */
  final void runUntilSeal(ShardId shard) {
    requestSplit(shard);
    world.runUntil("the shard is sealed", 5_000, () -> countSeals() > 0);
  }

  final List<Host> listFollowers(ShardId shard) {
    return listReplicaNodeIds(shard).stream()
        .map(this::getHost)
        .filter(host -> !host.equals(getLeader(shard)))
        .toList();
  }

  /** Keeps {@code host} from reading or changing the metadata. */
  final Interceptor holdMetadata(Host host) {
    return network.hold(
        Messages.matchReceiver(host)
            .and(envelope -> envelope.address() == CatalogPropagationTest.METADATA_COPY_ADDRESS)
            .or(
                Messages.matchEndpoint(Endpoint.METADATA, ShardId.METADATA)
                    .and(Messages.matchSender(host))));
  }
}
