package io.twofold.coordinator.outcome;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.PeerIdentity;
import io.twofold.runtime.VersionRange;
import io.twofold.simulation.SimulatedNode;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulation.store.SimulatedStore;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;

/** The outcomes of one coordinator shard on a simulated store. */
final class OutcomeFixture {
  final SimulatedWorld world;
  final SimulatedStore store;
  final OutcomeStore outcomes;

  OutcomeFixture(long seed, ToIntFunction<InternalLimit> limits) {
    world = new SimulatedWorld(seed);
    world.setLimits(limits);
    SimulatedNode node = world.addNode(0, _ -> {});
    node.start();
    node.runtime()
        .setIdentity(
            new PeerIdentity(
                Map.of(),
                Map.of(PeerIdentity.CLUSTER_VERSION_KEY, "" + VersionRange.OF_BUILD.max())));
    store = new SimulatedStore(ShardId.of(Role.COORDINATOR, 0), 1, node.loop(), new TreeMap<>());
    outcomes = new OutcomeStore(store);
  }

  long getWallClockMs() {
    return store.loop().wallClockMs();
  }

  static byte[] createKey(long timeMs, int number) {
    return new ByteWriter()
        .writeRaw(CoordinatorKeys.encodeTimePrefix(timeMs))
        .writeRaw((number + "@").getBytes(UTF_8))
        .toByteArray();
  }
}
