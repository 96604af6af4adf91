package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterStatus;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Other requests of operators that arrive while {@code cluster recover} takes effect. */
class ChangeDuringRecoveryTest extends RecoverableCluster {
  @Test
  void expelledNodeDoesNotCountAsActiveForADrain() {
    startThreeNodes();
    Host added = cluster.startJoiningHost(ALL_ROLES);
    waitFor(requestChange(new ClusterChange.AddNodes(List.of(added.config().toNewNode()))));
    cluster.waitUntilSettled();
    loseNodeAndRebootOthers(getHost(2));

    CompletableFuture<ClusterStatus> recovery = requestRecovery(getHost(0), false, getHost(2));
    List<CompletableFuture<ClusterStatus>> drains = new ArrayList<>();
    for (int elapsedMs = 0; elapsedMs < 3_000; elapsedMs += 10) {
      drains.add(requestChange(new ClusterChange.DrainNodes(List.of("node-1"))));
      world.runFor(10);
    }

    assertThat(recovery).isCompleted();
    assertThat(drains).noneMatch(drain -> drain.isDone() && !drain.isCompletedExceptionally());
    assertThat(drains.getLast().exceptionNow()).hasMessageContaining("only 2 active");
  }

  @Test
  void sameRecoveryThroughTwoNodesSucceedsOnBoth() {
    startThreeNodes();
    loseNodeAndRebootOthers(getHost(2));

    CompletableFuture<ClusterStatus> first = requestRecovery(getHost(0), false, getHost(2));
    world.runFor(20);
    CompletableFuture<ClusterStatus> second = requestRecovery(getHost(1), false, getHost(2));
    world.runFor(5_000);

    assertThat(first).isCompletedWithValueMatching(status -> status.recovery().epoch() == 1);
    assertThat(second).isCompletedWithValueMatching(status -> status.recovery().epoch() == 1);
  }

  private void loseNodeAndRebootOthers(Host lost) {
    cluster.hosts().forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    cluster.hosts().stream()
        .filter(host -> !host.equals(lost))
        .forEach(host -> host.machine().start());
    world.runFor(3_000);
  }

  private CompletableFuture<ClusterStatus> requestChange(ClusterChange change) {
    return getHost(0).node().cluster().changeCluster(change);
  }
}
