package io.twofold.node.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.EventLoop;
import io.twofold.runtime.NodeRuntime;
import io.twofold.simulation.SimulatedNode;
import io.twofold.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoopAssignmentTest {
  @Test
  void lightShardsShareALoopBeforeAHeavyOneDoes() {
    SimulatedNode node = new SimulatedWorld(1).addNode(1, 2, _ -> {});
    node.start();
    List<EventLoop> loops = node.runtime().loops();
    LoopAssignment assignment = new LoopAssignment(node.runtime());

    EventLoop heavyLoop = assignment.assignLoop(loops, List.of(), 1.0 / 16);

    for (int index = 0; index < 4; index++) {
      assertThat(assignment.assignLoop(loops, List.of(), 1.0 / 72)).isNotSameAs(heavyLoop);
    }
  }

  @Test
  void replicasThatTakeOverTogetherGetDifferentLoops() {
    SimulatedNode node = new SimulatedWorld(1).addNode(1, 4, _ -> {});
    node.start();
    NodeRuntime runtime = node.runtime();
    LoopAssignment assignment = new LoopAssignment(runtime);
    List<EventLoop> successorLoops = new ArrayList<>();
    List<EventLoop> otherLoops = new ArrayList<>();

    for (int index = 0; index < 4; index++) {
      successorLoops.add(assignment.assignLoop(runtime.loops(), List.of(0), 1));
      otherLoops.add(assignment.assignLoop(runtime.loops(), List.of(0, 2), 1));
    }

    assertThat(successorLoops).containsExactlyInAnyOrderElementsOf(runtime.loops());
    assertThat(otherLoops).containsExactlyInAnyOrderElementsOf(runtime.loops());
  }
}
