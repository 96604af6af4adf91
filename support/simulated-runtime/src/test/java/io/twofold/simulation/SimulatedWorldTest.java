package io.twofold.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Invariants;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulatedWorldTest {
  private static final int ADDRESS = 7;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final List<Integer> received = new ArrayList<>();
  private final SimulatedNode sender = world.addNode(1, _ -> {});
  private final SimulatedNode receiver =
      world.addNode(
          2,
          runtime ->
              runtime
                  .loops()
                  .getFirst()
                  .register(ADDRESS, (_, reader) -> received.add(reader.readInt())));

  private void send(int value) {
    sender.loop().send(receiver.id(), ADDRESS, writer -> writer.writeInt(value));
  }

  private void sendRange(int count) {
    for (int value = 0; value < count; value++) {
      send(value);
      world.runFor(value % 2);
    }
    world.runFor(1_000);
  }

  @Test
  void reliableLinkDeliversOnceAndInOrder() {
    sendRange(200);
    assertThat(received).isEqualTo(IntStream.range(0, 200).boxed().toList());
  }

  @Test
  void faultyLinkLosesReordersAndReplays() {
    world.network().setFaults(new NetworkFaults(0.1, 0.2, 100, 0.1, 500));
    sendRange(200);
    List<Integer> distinct = received.stream().distinct().toList();
    assertThat(distinct).hasSizeLessThan(200).hasSizeLessThan(received.size());
    assertThat(distinct).isNotEqualTo(distinct.stream().sorted().toList());
  }

  @Test
  void oneWayBlockAffectsOneDirectionUntilHealed() {
    world.network().blockOneWay(receiver.id(), sender.id());
    send(1);
    world.runFor(5);
    world.network().blockOneWay(sender.id(), receiver.id());
    send(2);
    world.runFor(5);
    world.network().heal();
    send(3);
    world.runFor(5);
    assertThat(received).containsExactly(1, 3);
  }

  @Test
  void heldMessageArrivesOnReleaseAndAgainOnReplay() {
    Interceptor held = world.network().hold(envelope -> envelope.openReader().readInt() == 0);
    sendRange(2);
    held.release();
    held.replay();
    world.runFor(1);
    assertThat(received).containsExactly(1, 0, 0);
  }

  @Test
  void pauseDefersMessagesAndTimers() {
    receiver.loop().schedule(100, () -> received.add(100));
    receiver.pause();
    sendRange(2);
    assertThat(received).isEmpty();
    receiver.resume();
    world.runFor(1);
    assertThat(received).containsExactly(0, 1, 100);
  }

  @Test
  void crashDiscardsTimersTasksAndUnflushedMessages() {
    sender.loop().schedule(1, () -> received.add(1));
    sender.runtime().createWorker("worker", 1).execute(() -> received.add(2));
    send(3);
    sender.restart(CrashMode.PROCESS_KILL);
    world.runFor(100);
    assertThat(received).isEmpty();
  }

  @Test
  void syncMarkerSurvivesOnlyAProcessKill() {
    sender.runtime().syncMarker().write(new byte[] {1});
    sender.restart(CrashMode.PROCESS_KILL);
    assertThat(sender.runtime().syncMarker().read()).containsExactly(1);
    sender.restart(CrashMode.POWER_LOSS);
    assertThat(sender.runtime().syncMarker().read()).isNull();
  }

  @Test
  void singleThreadedWorkerReturnsResultsInOrder() {
    Executor worker = sender.runtime().createWorker("worker", 1);
    EventLoop loop = sender.loop();
    IntStream.range(0, 50).forEach(i -> worker.execute(() -> loop.execute(() -> received.add(i))));
    world.runUntil("all results arrive", 1_000, () -> received.size() == 50);
    assertThat(received).isSorted();
  }

  @Test
  void crashAtDiskOperationInterruptsAWorkerTask() {
    sender.crashAtDiskOperation(1, CrashMode.PROCESS_KILL);
    Executor worker = sender.runtime().createWorker("worker", 1);
    worker.execute(() -> List.of("first", "second").forEach(sender.disk()::open));
    world.runFor(10);
    assertThat(sender.isRunning()).isFalse();
    assertThat(sender.disk().list("")).containsExactly("first");
  }

  @Test
  void exceptionInACallbackFailsTheRun() {
    sender.loop().execute(() -> Invariants.check(false, "example"));
    assertThatThrownBy(() -> world.runFor(1))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("node 1 halted");
  }

  @Test
  void countersIncludeStoppedProcesses() {
    sender.runtime().meters().counter("events").increment(2);
    sender.restart(CrashMode.POWER_LOSS);
    sender.runtime().meters().counter("events").increment();
    assertThat(world.getCounter("events")).isEqualTo(3);
  }
}
