package io.twofold.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.simulation.SimulatedWorld;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TermEventLoopTest {
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final TermEventLoop loop =
      new TermEventLoop(world.addNode(1, _ -> {}).runtime().loops().getFirst());
  private final List<Integer> firedDelays = new ArrayList<>();

  @Test
  void closeFreesTheTasksOfPendingTimers() {
    List<WeakReference<Runnable>> tasks =
        Stream.of(600_000, 10, 600_000).map(this::scheduleTask).toList();
    loop.schedule(20, () -> firedDelays.add(20)).cancel();
    world.runFor(100);

    loop.close();
    System.gc();

    assertThat(tasks).allMatch(task -> task.refersTo(null));
    scheduleTask(30);
    world.runFor(600_000);
    assertThat(firedDelays).containsExactly(10);
  }

  private WeakReference<Runnable> scheduleTask(int delayMs) {
    Runnable task = () -> firedDelays.add(delayMs);
    loop.schedule(delayMs, task);
    return new WeakReference<>(task);
  }
}
