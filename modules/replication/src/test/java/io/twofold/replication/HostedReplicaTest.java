package io.twofold.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.runtime.EventLoop;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulation.engine.MemoryStorageEngine;
import io.twofold.storage.state.StorageResources;
import org.junit.jupiter.api.Test;

class HostedReplicaTest {
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final MemoryStorageEngine engine = new MemoryStorageEngine();

  @Test
  void damagedReplicaWithoutPeersStopsTheNodeAndKeepsItsDatabase() {
    ScriptedReplica writer = new ScriptedReplica(world, 0, engine, Settings.DEFAULTS);
    writer.run(() -> writer.getStore().put(new byte[] {1}, new byte[] {2}));
    writer.checkpointAll();
    engine.damageDatabases();

    world.addNode(1, this::startReplicaWithoutPeers);

    assertThatThrownBy(() -> world.runFor(100))
        .hasRootCauseMessage("injected checksum mismatch")
        .hasStackTraceContaining("the only replica of node-0 is damaged");
    assertThat(engine.listQuarantinedDatabases()).isEmpty();
  }

  private void startReplicaWithoutPeers(NodeRuntime runtime) {
    EventLoop loop = runtime.loops().getFirst();
    new HostedReplica(
            "node-0",
            loop,
            new DatabaseWorker(runtime, engine, loop),
            new StorageResources(runtime, Settings.DEFAULTS),
            () -> false,
            () -> false,
            Runnable::run,
            _ -> {
              throw new AssertionError("a group started over a damaged database");
            })
        .start();
  }
}
