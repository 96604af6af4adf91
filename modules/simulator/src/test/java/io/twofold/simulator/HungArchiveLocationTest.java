package io.twofold.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.archive.LocationWorkers;
import io.twofold.archive.PolledJob;
import io.twofold.simulation.SimulatedNode;
import io.twofold.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A call that never returns from one location of an archive delays none at another. */
class HungArchiveLocationTest {
  @Test
  void jobAtAnotherLocationStartsBesideOneThatHangs() {
    SimulatedWorld world = new SimulatedWorld(1);
    List<CompletableFuture<Optional<String>>> polls = new ArrayList<>();
    SimulatedNode node =
        world.addNode(
            0,
            runtime -> {
              PolledJob<String> job = new PolledJob<>(runtime.loops().getFirst());
              polls.add(job.pollResult("/hung", 1, CompletableFuture::new));
              polls.add(
                  job.pollResult("/hung", 2, () -> CompletableFuture.completedFuture("second")));
              polls.add(
                  job.pollResult("/healthy", 3, () -> CompletableFuture.completedFuture("third")));
            });
    node.start();
    world.runFor(2L * PolledJob.POLL_TIMEOUT_MS);

    assertThat(polls)
        .extracting(CompletableFuture::resultNow)
        .containsExactly(Optional.empty(), Optional.empty(), Optional.of("third"));
  }

  @Test
  void locationWithUnfinishedTasksSharesNoWorker() {
    List<List<Runnable>> queues = new ArrayList<>();
    LocationWorkers workers =
        new LocationWorkers(
            () -> {
              List<Runnable> queue = new ArrayList<>();
              queues.add(queue);
              return queue::add;
            });
    workers.getWorker("/hung").execute(() -> {});
    workers.getWorker("/hung").execute(() -> {});
    workers.getWorker("/healthy").execute(() -> {});
    assertThat(queues).extracting(List::size).containsExactly(2, 1);

    queues.getLast().removeFirst().run();
    workers.getWorker("/next").execute(() -> {});

    assertThat(queues).extracting(List::size).containsExactly(2, 1);
  }
}
