package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cursor lasts for {@code feed_retention}, however often the leaders change. */
final class FeedLeadershipTest extends ScriptedCluster {
  /** Exceeds the epochs that the state record holds. FeedEpochsTest covers the larger limit. */
  private static final int LEADERSHIP_COUNT = 70;

  @Test
  void cursorOutlastsManyLeaderships() {
    nodeRoles = List.of(List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT));
    replicationFactor = 1;
    startCluster(StoreKind.ROWS);
    String cursor = call(new Request.EnableFeed(null)).findFeedPage().cursor();
    commit(first.increment());
    cursor = call(new Request.ReadFeed(cursor, 0)).findFeedPage().cursor();

    for (int count = 0; count < LEADERSHIP_COUNT; count++) {
      restartNodes(Role.COORDINATOR);
      commit(first.increment());
    }

    Reply reply = call(new Request.ReadFeed(cursor, 2 * LEADERSHIP_COUNT));
    assertThat(reply.error()).isNull();
    assertThat(reply.findFeedPage().transactions()).hasSize(LEADERSHIP_COUNT);
  }
}
