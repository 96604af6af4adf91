package io.twofold.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.twofold.model.Catalog;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import org.junit.jupiter.api.Test;

final class ParticipantLinksTest {
  private static final class LeaderlessRouter implements ShardRouter {
    @Override
    public int getLeaderNodeId(Endpoint endpoint, ShardId shard) {
      return NO_LEADER;
    }

    @Override
    public long getLeaderTerm(Endpoint endpoint, ShardId shard) {
      return 0;
    }

    @Override
    public Availability getAvailability(ShardId shard) {
      return Availability.ELECTING;
    }
  }

  @Test
  void doesNotRetainCommandsOfSentRequest() {
    ClusterContext context =
        new ClusterContext(
            new ShardCounts(1, 1, 1),
            new LeaderlessRouter(),
            () -> Catalog.EMPTY,
            Settings.DEFAULTS,
            new SimpleMeterRegistry());
    ParticipantLinks links =
        new ParticipantLinks(new SimulatedWorld(1).addNode(1, _ -> {}).loop(), context, 0, 1);
    byte[] commands = new byte[16];
    links.execute.commands().wrap(commands);

    links.send(links.getParticipants().getFirst().code(), links.execute);

    assertThat(links.execute.commands().array()).isNotSameAs(commands);
  }
}
