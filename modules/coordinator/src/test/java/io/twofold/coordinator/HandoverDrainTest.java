package io.twofold.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.coordinator.commit.DecisionGate;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.simulation.SimulatedNode;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulation.store.SimulatedStore;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HandoverDrainTest {
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final DecisionGate gate = new DecisionGate();
  private SimulatedStore store;
  private HandoverDrain drain;

  @BeforeEach
  void startLeader() {
    SimulatedNode node = world.addNode(0, _ -> {});
    node.start();
    store = new SimulatedStore(ShardId.of(Role.COORDINATOR, 0), 1, node.loop(), new TreeMap<>());
    drain = new HandoverDrain(store, gate);
  }

  @Test
  void handoverWithoutLargeResultsIsNotDelayed() {
    assertThat(drain.prepareHandover()).isTrue();
    assertThat(gate.isHeld()).isFalse();
  }

  @Test
  void decisionsResumeAfterAnAbandonedHandoverAndTheNextOneDrainsAgain() {
    for (int round = 0; round < 2; round++) {
      logCommit();
      assertThat(drain.prepareHandover()).isFalse();
      assertThat(drain.prepareHandover()).isFalse();
      world.runFor(10);
      assertThat(drain.prepareHandover()).isTrue();
      assertThat(gate.isHeld()).isTrue();

      world.runFor(HandoverDrain.TIMEOUT_MS);

      assertThat(gate.isHeld()).isFalse();
    }
  }

  @Test
  void commitThatNeverBecomesDurableDelaysTheHandoverOnlyUntilTheTimeout() {
    store.loseQuorum();
    logCommit();
    assertThat(drain.prepareHandover()).isFalse();

    world.runFor(HandoverDrain.TIMEOUT_MS + 10);

    assertThat(drain.prepareHandover()).isTrue();
    assertThat(gate.isHeld()).isFalse();
  }

  private void logCommit() {
    store.put(new byte[] {CoordinatorKeys.PERMANENT_OUTCOME}, new byte[1]);
    drain.addCommit();
  }
}
