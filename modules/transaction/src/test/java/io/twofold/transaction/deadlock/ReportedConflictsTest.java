package io.twofold.transaction.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.lock.Conflict;
import io.twofold.transaction.lock.Contender;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReportedConflictsTest {
  private static final ShardId SHARD = ShardId.of(Role.ROW, 0);

  private final ReportedConflicts reports = new ReportedConflicts();

  @Test
  void newConflictAffectsItsCycleAndTheWaitersOfItsMembers() {
    List<Conflict> earlier =
        List.of(createEdge(1, 2), createEdge(2, 3), createEdge(4, 2), createEdge(5, 6));
    reports.applyReport(new WaitReport(SHARD, true, List.of(), 0, earlier), 0);
    reports.takeAffectedConflicts(0);
    reports.applyReport(new WaitReport(SHARD, false, List.of(), 4, List.of(createEdge(3, 1))), 0);

    assertThat(reports.takeAffectedConflicts(0))
        .containsExactlyInAnyOrder(
            createEdge(1, 2), createEdge(2, 3), createEdge(3, 1), createEdge(4, 2));
    assertThat(reports.takeAffectedConflicts(0)).isEmpty();
  }

  @Test
  void removedConflictClosesNoCycle() {
    reports.applyReport(new WaitReport(SHARD, true, List.of(), 0, List.of(createEdge(1, 2))), 0);
    reports.applyReport(new WaitReport(SHARD, false, List.of(0L), 1, List.of(createEdge(2, 1))), 0);

    assertThat(reports.takeAffectedConflicts(0)).isEmpty();
  }

  private static Conflict createEdge(int waiter, int holder) {
    return new Conflict("key", List.of(createContender(waiter)), List.of(createContender(holder)));
  }

  private static Contender createContender(int sequence) {
    return new Contender(new AttemptId(0, 1, sequence), sequence);
  }
}
