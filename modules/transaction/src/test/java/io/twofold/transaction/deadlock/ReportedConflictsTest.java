package io.twofold.transaction.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.lock.Conflict;
import io.twofold.transaction.lock.Contender;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReportedConflictsTest {
  private static final ShardId SHARD = ShardId.of(Role.ROW, 0);

  private static final int MAX_CONTENDERS = 40;

  private final ReportedConflicts reports = new ReportedConflicts(MAX_CONTENDERS, 2);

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

  @Test
  void backlogIsBoundedAndHidesNoCycleOfAnotherParticipant() {
    reports.applyReport(new WaitReport(SHARD, true, List.of(), 0, createBacklog()), 0);
    List<Conflict> cycle = List.of(createEdge(1, 2), createEdge(2, 1));
    reports.applyReport(new WaitReport(ShardId.of(Role.ROW, 1), true, List.of(), 0, cycle), 0);

    assertThat(Conflict.countContenders(reports.listConflicts(0)))
        .isLessThanOrEqualTo(MAX_CONTENDERS);
    assertThat(reports.takeAffectedConflicts(0)).containsAll(cycle);
  }

  @Test
  void removalsAndCompleteReportsFreeTheLimit() {
    List<Conflict> backlog = createBacklog();
    reports.applyReport(new WaitReport(SHARD, true, List.of(), 0, backlog), 0);
    // The conflict with the number 99 was ignored.
    reports.applyReport(
        new WaitReport(SHARD, false, List.of(0L, 99L), 100, List.of(createEdge(1, 2))), 0);
    assertThat(reports.listConflicts(0)).hasSize(10).contains(createEdge(1, 2));

    reports.applyReport(new WaitReport(SHARD, true, List.of(), 101, backlog.subList(90, 100)), 0);

    assertThat(reports.listConflicts(0)).isEqualTo(backlog.subList(90, 100));
  }

  @Test
  void expiredBacklogFreesTheLimit() {
    reports.applyReport(new WaitReport(SHARD, true, List.of(), 0, createBacklog()), 0);
    List<Conflict> cycle = IntStream.range(0, 8).mapToObj(i -> createEdge(i, (i + 1) % 8)).toList();

    reports.applyReport(new WaitReport(ShardId.of(Role.ROW, 1), true, List.of(), 0, cycle), 60_000);

    assertThat(reports.listConflicts(60_000)).isEqualTo(cycle);
  }

  private static List<Conflict> createBacklog() {
    return IntStream.range(0, 100).mapToObj(i -> createEdge(1_000 + i, 2_000 + i)).toList();
  }

  private static Conflict createEdge(int waiter, int holder) {
    return new Conflict("key", List.of(createContender(waiter)), List.of(createContender(holder)));
  }

  private static Contender createContender(int sequence) {
    return new Contender(new AttemptId(0, 1, sequence), sequence);
  }
}
