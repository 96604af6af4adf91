package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchEndpoint;
import static io.twofold.simulator.scripted.Messages.matchSender;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.replication.Endpoint;
import io.twofold.runtime.Cancellable;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Envelope;
import io.twofold.simulator.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A seal that commits after its term is no proof of a lost commit. */
final class LateSealTest extends SplittableCluster {
  private static final int APPEND_KIND = 0;

  /** R91. The seal commits only after the term of a leader that lacked it. */
  @Test
  void deposedLeaderWithoutTheSealStopsNoReplicaAfterASplit() {
    startWithParent(StoreKind.ROWS);
    // One member misses the restart epoch, and compares its positions only after the split.
    stopAllNodes();
    cluster.hosts().subList(0, 8).forEach(host -> host.machine().start());
    world.runFor(15_000);
    Host sealer = getLeader(parent);
    Predicate<Envelope> isRaft = matchEndpoint(Endpoint.RAFT, parent);
    Cancellable sealerCut =
        network.drop(isRaft.and(matchSender(sealer)).and(_ -> countSeals() > 0));
    List<Integer> deposedIds = new ArrayList<>();
    Cancellable deposedCut =
        network.drop(
            isRaft
                .and(matchSender(sealer).negate())
                .and(
                    envelope -> {
                      if (deposedIds.isEmpty() && envelope.openReader().readByte() == APPEND_KIND) {
                        deposedIds.add(envelope.senderNodeId());
                      }
                      return deposedIds.contains(envelope.senderNodeId());
                    }));
    runUntilSeal(parent);
    world.runUntil("a node without the seal leads", 5_000, () -> !deposedIds.isEmpty());
    sealerCut.cancel();
    world.runUntil("the split commits", 5_000, () -> countSplits() == 1);
    deposedCut.cancel();
    world.runFor(3_000);

    // A start asks the members for their positions again.
    getHost(deposedIds.getFirst()).machine().restart(CrashMode.PROCESS_KILL);
    world.runFor(3_000);

    assertThat(getWarnings(getGateway(), parent)).doesNotContain("stopped");
    getHost(8).machine().start();
    awaitSplits(1);
    assertThat(countSeals()).isEqualTo(1);
    assertThat(readCounts(kept, moved)).containsOnly(0L);
  }
}
