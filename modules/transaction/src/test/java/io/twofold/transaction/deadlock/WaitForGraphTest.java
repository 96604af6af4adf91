package io.twofold.transaction.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.transaction.AttemptId;
import io.twofold.transaction.lock.Conflict;
import io.twofold.transaction.lock.Contender;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WaitForGraphTest {
  @Test
  void chainHasNoVictim() {
    assertThat(findVictims(List.of(createEdge(1, 2), createEdge(2, 3), createEdge(4, 2))))
        .isEmpty();
  }

  @Test
  void youngestOfACycleIsTheVictimAndItsKeysAreNamed() {
    List<WaitForGraph.Deadlock> deadlocks =
        WaitForGraph.findDeadlocks(
            List.of(createEdge(9, 1), createEdge(1, 2), createEdge(2, 1)), _ -> false);

    assertThat(deadlocks)
        .containsExactly(
            new WaitForGraph.Deadlock(createContender(2), List.of("key of 2", "key of 1")));
  }

  @Test
  void longCycleHasOneVictim() {
    int length = 50_000;
    List<Conflict> conflicts =
        IntStream.range(0, length).mapToObj(i -> createEdge(i, (i + 1) % length)).toList();

    assertThat(findVictims(conflicts)).containsExactly(length - 1);
  }

  @Test
  void cycleThroughAnAbortingAttemptNeedsNoSecondVictim() {
    List<Conflict> conflicts = List.of(createEdge(1, 2), createEdge(2, 3), createEdge(3, 1));

    assertThat(WaitForGraph.findDeadlocks(conflicts, id -> id.sequence() == 3)).isEmpty();
  }

  @Test
  void victimsOfRandomGraphsLieOnCyclesAndLeaveNone() {
    SplittableRandom random = new SplittableRandom(7);
    for (int round = 0; round < 1000; round++) {
      int size = 2 + random.nextInt(12);
      List<Conflict> conflicts = new ArrayList<>();
      for (int key = random.nextInt(size + 1); key > 0; key--) {
        List<Contender> members =
            random.ints(5, 0, size).distinct().mapToObj(WaitForGraphTest::createContender).toList();
        int split = random.nextInt(members.size()) + 1;
        conflicts.add(
            new Conflict("key", members.subList(0, split), members.subList(split, members.size())));
      }

      List<Integer> victims = findVictims(conflicts);

      boolean[][] reachesBefore = computeClosure(size, conflicts, List.of());
      boolean[][] reachesAfter = computeClosure(size, conflicts, victims);
      assertThat(victims).doesNotContain(0).allMatch(victim -> reachesBefore[victim][victim]);
      assertThat(IntStream.range(0, size).filter(vertex -> reachesAfter[vertex][vertex])).isEmpty();
    }
  }

  private static boolean[][] computeClosure(
      int size, List<Conflict> conflicts, List<Integer> gone) {
    boolean[][] reaches = new boolean[size][size];
    for (Conflict conflict : conflicts) {
      for (Contender waiter : conflict.waiters()) {
        for (Contender holder : conflict.holders()) {
          int from = (int) waiter.attempt().sequence();
          reaches[from][(int) holder.attempt().sequence()] = !gone.contains(from);
        }
      }
    }
    for (int via = 0; via < size; via++) {
      for (int from = 0; from < size; from++) {
        for (int to = 0; to < size; to++) {
          reaches[from][to] |= reaches[from][via] && reaches[via][to];
        }
      }
    }
    return reaches;
  }

  private static List<Integer> findVictims(List<Conflict> conflicts) {
    return WaitForGraph.findDeadlocks(conflicts, _ -> false).stream()
        .map(deadlock -> (int) deadlock.victim().attempt().sequence())
        .toList();
  }

  private static Conflict createEdge(int waiter, int holder) {
    return new Conflict(
        "key of " + holder, List.of(createContender(waiter)), List.of(createContender(holder)));
  }

  /** Contender 0 is older than all others by more than the largest age penalty. */
  private static Contender createContender(int number) {
    return new Contender(new AttemptId(0, 1, number), number == 0 ? 0 : 1_000 + number);
  }
}
