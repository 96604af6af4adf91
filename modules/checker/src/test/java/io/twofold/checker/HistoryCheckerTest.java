package io.twofold.checker;

import static io.twofold.checker.Access.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.checker.Access.CounterAdd;
import io.twofold.checker.Access.CounterRead;
import io.twofold.checker.Access.CounterRejection;
import io.twofold.checker.Access.ListAppend;
import io.twofold.checker.Access.ListRead;
import io.twofold.checker.Access.RegisterMismatch;
import io.twofold.checker.Access.RegisterRead;
import io.twofold.checker.Access.RegisterWrite;
import io.twofold.checker.Transaction.Outcome;
import io.twofold.checker.Violation.Kind;
import io.twofold.model.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Hand-made histories. Counters start at 6 and have the bounds 0 and 12. */
class HistoryCheckerTest {
  private final List<Transaction> transactions = new ArrayList<>();
  private final List<OutcomeReport> reports = new ArrayList<>();

  private void add(Outcome outcome, long invokedAt, long completedAt, Access... accesses) {
    String id = "t" + transactions.size();
    transactions.add(new Transaction(id, outcome, invokedAt, completedAt, List.of(accesses)));
  }

  private void commit(long invokedAt, long completedAt, Access... accesses) {
    add(Outcome.COMMITTED, invokedAt, completedAt, accesses);
  }

  private static ListRead readList(String key, long... elements) {
    return new ListRead(key, Arrays.stream(elements).boxed().toList());
  }

  private void replace(long invokedAt, long completedAt, String key, long oldValue, long newValue) {
    commit(
        invokedAt, completedAt, new RegisterRead(key, oldValue), new RegisterWrite(key, newValue));
  }

  private List<Violation> check() {
    return HistoryChecker.check(new History(transactions, reports, List.of()));
  }

  private void assertViolations(Kind... expected) {
    assertThat(check().stream().map(Violation::kind).distinct()).containsExactly(expected);
  }

  @Test
  void concurrentReadsMaySeeEitherState() {
    commit(1, 10, new ListAppend("x", 1), new CounterAdd("c", 0, -2));
    commit(2, 9, readList("x"), new CounterRead("c", 6, 0));
    commit(3, 8, readList("x", 1), new CounterRead("c", 4, 1));
    assertViolations();
  }

  @Test
  void partialReadIsACycleEvenInAFailedTransaction() {
    commit(1, 10, new ListAppend("x", 1), new CounterAdd("c", 0, -2));
    add(Outcome.FAILED, 2, 9, readList("x", 1), new CounterRead("c", 6, 0));
    assertViolations(Kind.CYCLE);
    assertThat(check().getFirst().description())
        .contains("t0", "t1", "because of x", "because of c");
  }

  @Test
  void staleReadIsACycleThroughRealTime() {
    commit(1, 2, new ListAppend("x", 1));
    commit(3, 4, readList("x"));
    commit(5, 6, readList("x", 1));
    assertViolations(Kind.CYCLE);
    assertThat(check().getFirst().description()).contains("real time").doesNotContain("t2");
  }

  @Test
  void laterReadMayNotUndoWhatAnEarlierReadSaw() {
    replace(1, 10, "r", ABSENT, 1);
    commit(2, 3, new RegisterRead("r", 1));
    commit(4, 5, new RegisterRead("r", ABSENT));
    assertViolations(Kind.CYCLE);
  }

  @Test
  void oppositeAppendOrdersAreACycle() {
    commit(1, 10, new ListAppend("x", 1), new ListAppend("y", 2));
    commit(2, 9, new ListAppend("x", 3), new ListAppend("y", 4));
    commit(11, 12, readList("x", 1, 3), readList("y", 4, 2));
    assertViolations(Kind.CYCLE);
  }

  @Test
  void writeSkewOnAbsentKeysIsACycleEvenIfBothAreDeletedLater() {
    RegisterRead absentA = new RegisterRead("a", ABSENT);
    RegisterRead absentB = new RegisterRead("b", ABSENT);
    commit(1, 10, absentA, absentB, new RegisterWrite("a", 1));
    commit(2, 9, absentA, absentB, new RegisterWrite("b", 2));
    replace(11, 12, "a", 1, ABSENT);
    replace(13, 14, "b", 2, ABSENT);
    assertViolations(Kind.CYCLE);
  }

  @Test
  void absentReadFitsBetweenTwoLifetimes() {
    replace(1, 2, "r", ABSENT, 1);
    replace(4, 5, "r", 1, ABSENT);
    replace(6, 7, "r", ABSENT, 2);
    commit(3, 8, new RegisterRead("r", ABSENT));
    assertViolations();
  }

  @Test
  void absentReadInsideALifetimeIsACycle() {
    replace(1, 2, "r", ABSENT, 1);
    commit(3, 4, new RegisterRead("r", ABSENT));
    replace(5, 6, "r", 1, ABSENT);
    assertViolations(Kind.CYCLE);
  }

  @Test
  void absentReadAfterAWriteWithExpiredResultsIsACycle() {
    replace(1, 2, "r", ABSENT, 1);
    replace(3, 4, "r", Access.UNKNOWN, 2);
    commit(5, 6, new RegisterRead("r", ABSENT));
    assertViolations(Kind.CYCLE);
  }

  @Test
  void absentReadFitsAfterADeletionWithExpiredResults() {
    replace(1, 2, "r", ABSENT, 1);
    replace(3, 4, "r", Access.UNKNOWN, ABSENT);
    commit(5, 6, new RegisterRead("r", ABSENT));
    replace(7, 8, "r", Access.UNKNOWN, 2);
    assertViolations();
  }

  @Test
  void twoInsertsOfOneKeyAreACycle() {
    replace(1, 10, "r", ABSENT, 1);
    replace(2, 9, "r", ABSENT, 2);
    assertViolations(Kind.CYCLE);
  }

  @Test
  void lostUpdateIsReported() {
    replace(1, 2, "r", ABSENT, 1);
    replace(3, 10, "r", 1, 2);
    replace(4, 9, "r", 1, 3);
    assertViolations(Kind.LOST_WRITE);
  }

  @Test
  void acknowledgedAppendMustSurvive() {
    commit(1, 2, new ListAppend("x", 1));
    commit(3, 4, readList("x"));
    assertViolations(Kind.LOST_WRITE, Kind.CYCLE);
  }

  @Test
  void writesOfAFailedTransactionAreInvisibleInEveryDataType() {
    add(
        Outcome.FAILED,
        1,
        2,
        new ListAppend("x", 1),
        new RegisterWrite("r", 2),
        new CounterAdd("c", 0, 1));
    commit(3, 4, readList("x", 1), new RegisterRead("r", 2), new CounterRead("c", 7, 1));
    assertThat(check()).hasSize(3).allMatch(violation -> violation.kind() == Kind.DIRTY_READ);
  }

  @Test
  void transactionMustSeeItsOwnWritesInEveryDataType() {
    add(
        Outcome.FAILED,
        1,
        2,
        new ListAppend("x", 1),
        readList("x"),
        new RegisterWrite("r", 2),
        new RegisterRead("r", ABSENT),
        new CounterAdd("c", 0, 1),
        new CounterRead("c", 6, 0));
    assertThat(check()).hasSize(3).allMatch(violation -> violation.kind() == Kind.INTERNAL_READ);
  }

  @Test
  void appendAppliedTwiceIsReported() {
    commit(1, 2, new ListAppend("x", 1));
    commit(3, 4, readList("x", 1, 1));
    assertViolations(Kind.LIST_ORDER);
  }

  @Test
  void divergentReadsOfAListAreReported() {
    commit(1, 10, new ListAppend("x", 1));
    commit(2, 9, new ListAppend("x", 2));
    commit(3, 8, readList("x", 2));
    commit(11, 12, readList("x", 1, 2));
    assertViolations(Kind.LIST_ORDER);
  }

  @Test
  void addAppliedTwiceIsReported() {
    commit(1, 2, new CounterAdd("c", 0, -1));
    commit(3, 4, new CounterRead("c", 4, 2));
    assertViolations(Kind.DIRTY_READ, Kind.CYCLE);
  }

  @Test
  void balanceMustBeTheSumOfItsAdds() {
    commit(1, 2, new CounterAdd("c", 0, -1));
    commit(3, 4, new CounterRead("c", 6, 1));
    assertViolations(Kind.CONSERVATION);
  }

  @Test
  void oversellIsReportedEvenIfNoReadSeesIt() {
    commit(1, 2, new CounterAdd("c", 0, -4));
    commit(3, 4, new CounterAdd("c", 1, -4), new CounterAdd("c", 2, 4));
    assertViolations(Kind.BOUND);
  }

  @Test
  void rejectionMayRestOnAConcurrentCommittedAdd() {
    commit(1, 10, new CounterAdd("c", 0, -4));
    add(Outcome.FAILED, 2, 9, new CounterAdd("c", 1, -4), new CounterRejection("c"));
    assertViolations();
  }

  @Test
  void rejectionMayNotRestOnAFailedAdd() {
    add(Outcome.FAILED, 1, 10, new CounterAdd("c", 0, -4));
    add(Outcome.FAILED, 2, 9, new CounterAdd("c", 1, -4), new CounterRejection("c"));
    assertViolations(Kind.FALSE_REJECTION);
  }

  @Test
  void checkAndInsertMayFailOnlyForAStateThatExisted() {
    replace(1, 2, "r", ABSENT, 1);
    add(Outcome.FAILED, 3, 4, new RegisterMismatch("r", ABSENT));
    assertViolations();
    add(Outcome.FAILED, 5, 6, new RegisterMismatch("r", 1));
    add(Outcome.FAILED, 7, 8, new RegisterMismatch("other", ABSENT));
    assertThat(check()).hasSize(2).allMatch(violation -> violation.kind() == Kind.FALSE_REJECTION);
  }

  @Test
  void expiredTransactionAppliesWhollyOrNotAtAll() {
    add(Outcome.INDETERMINATE, 1, 2, new ListAppend("x", 1), new ListAppend("y", 2));
    add(Outcome.INDETERMINATE, 3, 4, new ListAppend("x", 3));
    commit(5, 6, readList("x", 1));
    assertViolations();
    commit(7, 8, readList("y"));
    assertViolations(Kind.LOST_WRITE, Kind.CYCLE);
  }

  @Test
  void idHasOneOutcome() {
    reports.add(new OutcomeReport("a", Status.ABORTED, 1, 2));
    reports.add(new OutcomeReport("a", Status.COMMITTED, 3, 4));
    assertViolations(Kind.OUTCOME);
  }

  @Test
  void undecidedIsAllowedOnlyForAQuerySentBeforeTheOutcomeWasKnown() {
    reports.add(new OutcomeReport("a", Status.COMMITTED, 2, 3));
    reports.add(new OutcomeReport("a", Status.UNDECIDED, 1, 4));
    assertViolations();
    reports.add(new OutcomeReport("a", Status.UNDECIDED, 5, 6));
    assertViolations(Kind.OUTCOME);
  }

  @Test
  void idAppliesOnce() {
    transactions.add(new Transaction("a", Outcome.COMMITTED, 1, 4, List.of()));
    transactions.add(new Transaction("a", Outcome.COMMITTED, 2, 3, List.of()));
    assertViolations(Kind.OUTCOME);
  }
}
