package io.twofold.transaction.lock;

import static io.twofold.transaction.lock.LockMode.ESCROW;
import static io.twofold.transaction.lock.LockMode.EXCLUSIVE;
import static io.twofold.transaction.lock.LockMode.SHARED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.runtime.Settings;
import io.twofold.transaction.lock.LockTableFixture.Owner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class LockTableTest {
  private final LockTableFixture locks = new LockTableFixture(Settings.DEFAULTS);

  @Test
  void onlyEqualNonExclusiveModesShareAKey() {
    for (LockMode held : LockMode.values()) {
      for (LockMode requested : LockMode.values()) {
        String key = held + "/" + requested;
        locks.request(key, held);
        assertThat(locks.request(key, requested).isGranted)
            .as(key)
            .isEqualTo(held == requested && held != EXCLUSIVE);
      }
    }
  }

  @Test
  void sharedPlusEscrowIsExclusive() {
    Owner owner = locks.request("depot", ESCROW).request("depot", SHARED);

    assertThat(owner.getHoldCount()).isEqualTo(1);
    assertThat(owner.getFirstHold().getMode()).isEqualTo(EXCLUSIVE);
    assertThat(locks.request("depot", ESCROW).isGranted).isFalse();
  }

  @Test
  void findsTheHoldsOfARangeAmongFewAndAmongMany() {
    for (int holdCount : new int[] {30, 2 * LockTable.MAX_UNSORTED_HOLD_COUNT.defaultValue()}) {
      Owner owner = locks.request("k0000", SHARED);
      for (int index = holdCount - 1; index > 0; index--) {
        owner.request("k%04d".formatted(index), SHARED);
      }
      byte[] fromKey = "k0010".getBytes(UTF_8);
      byte[] toKey = "k0013".getBytes(UTF_8);

      List<String> keys = new ArrayList<>();
      for (Hold hold = null; (hold = owner.findNextHoldIn(fromKey, toKey, hold)) != null; ) {
        keys.add(new String(hold.getLock().getKey(), UTF_8));
      }

      assertThat(keys).containsExactlyInAnyOrder("k0010", "k0011", "k0012");
      owner.release();
      assertThat(owner.findNextHoldIn(fromKey, toKey, null)).isNull();
    }
  }

  @Test
  void readersAndAddersAlternateInGroups() {
    Owner firstAdder = locks.request("depot", ESCROW);
    Owner firstReader = locks.request("depot", SHARED);
    Owner secondAdder = locks.request("depot", ESCROW);
    Owner secondReader = locks.request("depot", SHARED);
    Owner thirdAdder = locks.request("depot", ESCROW);
    assertThat(List.of(firstReader, secondAdder)).noneMatch(owner -> owner.isGranted);

    firstAdder.release();
    assertThat(List.of(firstReader, secondReader)).allMatch(owner -> owner.isGranted);
    Owner lateReader = locks.request("depot", SHARED);
    firstReader.release();
    assertThat(secondAdder.isGranted).isFalse();
    secondReader.release();

    assertThat(List.of(secondAdder, thirdAdder)).allMatch(owner -> owner.isGranted);
    assertThat(lateReader.isGranted).isFalse();
  }

  @Test
  void exclusiveWaitersAreGrantedInArrivalOrder() {
    Owner first = locks.request("depot", EXCLUSIVE);
    Owner second = locks.request("depot", EXCLUSIVE);
    Owner third = locks.request("depot", EXCLUSIVE);

    first.release();

    assertThat(second.isGranted).isTrue();
    assertThat(third.isGranted).isFalse();
  }

  @Test
  void upgradePrecedesEarlierWaiters() {
    Owner upgrader = locks.request("depot", SHARED);
    Owner reader = locks.request("depot", SHARED);
    Owner writer = locks.request("depot", EXCLUSIVE);
    upgrader.request("depot", EXCLUSIVE);

    reader.release();

    assertThat(upgrader.isGranted).isTrue();
    assertThat(writer.isGranted).isFalse();
  }

  @Test
  void youngerOfTwoUpgradersIsRefusedInEitherOrder() {
    for (boolean isOlderFirst : new boolean[] {true, false}) {
      String key = "depot-" + isOlderFirst;
      Owner older = locks.request(key, SHARED);
      Owner younger = locks.request(key, SHARED);
      (isOlderFirst ? older : younger).request(key, EXCLUSIVE);
      (isOlderFirst ? younger : older).request(key, EXCLUSIVE);
      locks.world.runFor(1);

      assertThat(younger.error.code()).isEqualTo(ErrorCode.DEADLOCK);
      assertThat(younger.error.message()).contains(key);
      assertThat(older.isGranted).isTrue();
    }
  }

  @Test
  void addersPassAReaderThatWaitsForAnIdleHolder() {
    Owner idleHolder = locks.request("depot", ESCROW);
    Owner reader = locks.request("depot", SHARED);
    Owner queuedAdder = locks.request("depot", ESCROW);
    assertThat(queuedAdder.isGranted).isFalse();

    locks.world.runFor(35);
    Owner newAdder = locks.request("depot", ESCROW);
    assertThat(List.of(queuedAdder, newAdder)).allMatch(owner -> owner.isGranted);

    idleHolder.release();
    assertThat(locks.request("depot", ESCROW).isGranted).isFalse();
    queuedAdder.release();
    newAdder.release();
    assertThat(reader.isGranted).isTrue();
  }

  @Test
  void slowAddersDoNotStarveAReader() {
    ArrayDeque<Owner> adders = new ArrayDeque<>(List.of(locks.request("depot", ESCROW)));
    Owner reader = locks.request("depot", SHARED);

    // Each adder holds the lock for 60 ms, which is longer than the stall timeout.
    for (int step = 0; step < 20 && !reader.isGranted; step++) {
      locks.world.runFor(10);
      adders.add(locks.request("depot", ESCROW));
      if (adders.size() > 6) {
        adders.remove().release();
      }
    }

    assertThat(reader.isGranted).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "ESCROW, SHARED, 400, false",
    "SHARED, ESCROW, 400, false",
    "SHARED, EXCLUSIVE, 2000, false",
    "ESCROW, SHARED, 400, true",
    "SHARED, EXCLUSIVE, 2000, true"
  })
  void overlappingHoldersDoNotStarveAWaiter(
      LockMode holderMode, LockMode waiterMode, int holdMs, boolean areCommitting) {
    startOverlappingHolders(holderMode, holdMs, () -> areCommitting);
    Owner waiter = locks.request("depot", waiterMode);

    locks.world.runFor(3L * holdMs);

    assertThat(waiter.isGranted).isTrue();
  }

  @Test
  void committingAndInteractiveHoldersTogetherDoNotStarveAWaiter() {
    startOverlappingHolders(ESCROW, 1_000, locks.loop.random()::nextBoolean);
    Owner reader = locks.request("depot", SHARED);

    locks.world.runFor(5_000);

    assertThat(reader.isGranted).isTrue();
  }

  @Test
  void laterAddsDoNotStarveAnAddThatDependsOnPendingAdds() {
    List<Owner> adders = startOverlappingHolders(ESCROW, 200, () -> false);
    AtomicBoolean isResumed = new AtomicBoolean();
    Hold hold = locks.request("depot", ESCROW).getFirstHold();
    locks.table.awaitCondition(hold, adders::isEmpty, () -> isResumed.set(true));
    locks.table.release(hold);

    locks.world.runFor(600);

    assertThat(isResumed).isTrue();
  }

  @Test
  void addThatDependsOnAnIdleAdderDelaysNoOtherAdder() {
    locks.request("depot", ESCROW);
    Hold hold = locks.request("depot", ESCROW).getFirstHold();
    locks.table.awaitCondition(hold, () -> false, () -> {});
    locks.table.release(hold);

    locks.world.runFor(50);

    assertThat(locks.request("depot", ESCROW).isGranted).isTrue();
  }

  @Test
  void idleAdderThatJoinedDuringALongWaitDelaysNoOtherAdder() {
    Owner firstAdder = locks.request("depot", ESCROW);
    locks.request("depot", SHARED);
    locks.world.runFor(4_000);
    assertThat(locks.request("depot", ESCROW).isGranted).isTrue();
    firstAdder.release();

    locks.world.runFor(250);

    assertThat(locks.request("depot", ESCROW).isGranted).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "all earlier interactive holders were slow, so none is preempted for a new add",
      withExceptions = MultipleFailuresError.class)
  void successiveIdleAddersDelayNoOtherAdder() {
    startSuccessiveIdleAdders();

    locks.world.runFor(250);

    Owner adder = locks.request("depot", ESCROW);
    assertSoftly(softly -> softly.assertThat(adder.isGranted).isTrue());
  }

  @Test
  void successiveIdleAddersDelayNoCommittingAdder() {
    Owner idleAdder = startSuccessiveIdleAdders();

    Owner queuedAdder = locks.request("depot", ESCROW, true);
    locks.world.runFor(255);
    assertThat(queuedAdder.isGranted).isTrue();
    assertThat(locks.request("depot", ESCROW, true).isGranted).isTrue();

    // The two committing adders remain as holders that are in doubt.
    idleAdder.release();
    locks.world.runFor(250);
    assertThat(locks.request("depot", ESCROW, true).isGranted).isTrue();
  }

  /** Lets three idle adders pass a waiting reader in turn, and returns the last. */
  private Owner startSuccessiveIdleAdders() {
    Owner idleAdder = locks.request("depot", ESCROW);
    locks.request("depot", SHARED);
    for (int i = 0; i < 3; i++) {
      locks.world.runFor(2_000);
      Owner nextAdder = locks.request("depot", ESCROW);
      assertThat(nextAdder.isGranted).isTrue();
      idleAdder.release();
      idleAdder = nextAdder;
    }
    return idleAdder;
  }

  /** Starts four requests in each {@code holdMs}, and returns the live list of the holders. */
  private List<Owner> startOverlappingHolders(
      LockMode mode, int holdMs, BooleanSupplier isCommitting) {
    List<Owner> requesters = new ArrayList<>();
    List<Owner> holders = new ArrayList<>();
    locks.loop.scheduleRepeating(
        holdMs / 4,
        () -> requesters.add(locks.request("depot", mode, isCommitting.getAsBoolean())));
    locks.loop.scheduleRepeating(
        1,
        () -> {
          for (Owner owner : requesters.stream().filter(owner -> owner.isGranted).toList()) {
            requesters.remove(owner);
            holders.add(owner);
            locks.loop.schedule(
                holdMs,
                () -> {
                  holders.remove(owner);
                  locks.table.releaseAll(owner);
                });
          }
        });
    locks.world.runFor(2L * holdMs);
    return holders;
  }

  @ParameterizedTest
  @CsvSource({
    "0, 50, 100, true",
    "0, 50, 10, false",
    "0, 1100, 3600000, false",
    "-3600000, 1100, 0, false"
  })
  void earlierStepOvertakesAWaiterWithinTheClockSkewLimit(
      long firstAgeMs, int intervalMs, long secondAgeMs, boolean overtakes) {
    Owner holder = locks.request("depot", EXCLUSIVE);
    Owner first = locks.createOwner();
    Owner second = locks.createOwner();
    first.stepAgeMs = firstAgeMs;
    second.stepAgeMs = secondAgeMs;
    first.request("depot", EXCLUSIVE);
    locks.world.runFor(intervalMs);
    second.request("depot", EXCLUSIVE);

    holder.release();

    assertThat(second.isGranted).isEqualTo(overtakes);
    assertThat(first.isGranted).isEqualTo(!overtakes);
  }

  @Test
  void cancelledWaiterUnblocksCompatibleWaiters() {
    locks.request("depot", SHARED);
    Owner writer = locks.request("depot", EXCLUSIVE);
    Owner reader = locks.request("depot", SHARED);

    writer.release();

    assertThat(reader.isGranted).isTrue();
  }

  @Test
  void waitFailsAtItsDeadlineAndNamesTheKey() {
    locks.request("depot", EXCLUSIVE);
    Owner waiter = locks.createOwner();
    waiter.timeoutMs = 50;
    waiter.request("depot", SHARED);

    locks.world.runFor(45);
    assertThat(waiter.error).isNull();
    locks.world.runFor(10);

    assertThat(waiter.error.code()).isEqualTo(ErrorCode.LOCK_TIMEOUT);
    assertThat(waiter.error.message()).contains("timeout passed while it waited for", "depot");
  }

  @Test
  void fullQueueRefusesAtOnce() {
    LockTableFixture small = new LockTableFixture(Settings.DEFAULTS.with("lock_queue_limit", "2"));
    small.request("depot", EXCLUSIVE);
    small.request("depot", EXCLUSIVE);

    assertThat(small.request("depot", SHARED).error).isNull();
    TransactionError error = small.request("depot", SHARED).error;
    assertThat(error.code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(error.message()).endsWith("wait for depot");
    assertThat(small.request("depot", SHARED).error).isSameAs(error);
  }

  @Test
  void waiterThatCannotMeetItsDeadlineIsRefusedAtOnce() {
    List<Owner> writers =
        Stream.generate(() -> locks.request("depot", EXCLUSIVE)).limit(60).toList();
    for (Owner writer : writers.subList(0, 20)) {
      locks.world.runFor(9);
      writer.release();
    }
    Owner shortTimeout = locks.createOwner();
    shortTimeout.timeoutMs = 100;

    assertThat(shortTimeout.request("depot", EXCLUSIVE).error.code())
        .isEqualTo(ErrorCode.LOCK_TIMEOUT);
    assertThat(locks.request("depot", EXCLUSIVE).error).isNull();
  }

  @Test
  void slowInteractiveHoldersCauseNoEarlyRefusalOfCommittingRequests() {
    List<Owner> writers =
        Stream.generate(() -> locks.request("depot", EXCLUSIVE)).limit(24).toList();
    for (Owner writer : writers.subList(0, 20)) {
      locks.world.runFor(100);
      writer.release();
    }

    assertThat(Stream.generate(() -> locks.request("depot", EXCLUSIVE, true)).limit(100))
        .allMatch(owner -> owner.error == null);
  }

  @Test
  void conditionWaiterResumesAfterAReleaseAndKeepsTheLock() {
    Owner holder = locks.request("depot", ESCROW);
    Owner waiter = locks.request("depot", ESCROW);
    Hold hold = waiter.getFirstHold();
    AtomicBoolean condition = new AtomicBoolean();
    locks.table.awaitCondition(hold, condition::get, () -> waiter.request("depot", ESCROW));
    locks.table.release(hold);

    locks.world.runFor(10);
    assertThat(waiter.getHoldCount()).isZero();
    condition.set(true);
    holder.release();

    assertThat(waiter.getFirstHold().getLock()).isSameAs(hold.getLock());
  }

  @Test
  void hotKeyStartsOneProbeAndNoneAfterItsWaitersLeave() {
    List<Owner> adders = Stream.generate(() -> locks.request("depot", ESCROW)).limit(100).toList();
    List<Owner> readers = Stream.generate(() -> locks.request("depot", SHARED)).limit(50).toList();
    locks.world.runFor(5);

    assertThat(locks.startedProbes)
        .containsExactly(adders.stream().map(adder -> toBlocker(adder, readers.size())).toList());

    adders.forEach(locks.table::releaseAll);
    locks.world.runFor(1_000);
    assertThat(locks.startedProbes).hasSize(1);
  }

  @Test
  void waiterThatHoldsNoLockAnywhereStartsNoProbe() {
    Owner holder = locks.request("depot", EXCLUSIVE);
    Owner withoutLocks = locks.createOwner();
    Owner blocking = locks.request("billing", SHARED);
    withoutLocks.isDistributed = false;
    blocking.isDistributed = false;
    withoutLocks.request("depot", EXCLUSIVE);
    locks.world.runFor(5);
    assertThat(locks.startedProbes).isEmpty();

    blocking.request("depot", EXCLUSIVE);
    locks.world.runFor(5);
    assertThat(locks.startedProbes).containsExactly(List.of(toBlocker(holder, 1)));
  }

  @Test
  void keysOfOneHolderShareAProbeThatCountsAllTheirWaiters() {
    Owner reader = locks.createOwner();
    for (int index = 0; index < 100; index++) {
      reader.request("vehicle" + index, SHARED);
      locks.request("vehicle" + index, EXCLUSIVE);
    }
    locks.world.runFor(5);

    assertThat(locks.startedProbes).containsExactly(List.of(toBlocker(reader, 100)));
  }

  @Test
  void upgraderDoesNotWaitForItself() {
    Owner upgrader = locks.request("depot", SHARED);
    Owner reader = locks.request("depot", SHARED);
    upgrader.request("depot", EXCLUSIVE);

    LockWait wait = locks.table.findWait(upgrader);
    assertThat(wait.listBlockers()).containsExactly(toBlocker(reader, 1));
    assertThat(wait.isBlockedBy(reader)).isTrue();
    assertThat(wait.isBlockedBy(upgrader)).isFalse();
  }

  private static Blocker toBlocker(Owner owner, int waiterCount) {
    return new Blocker(owner.getContender().attempt(), owner.getCoordinatorNodeId(), waiterCount);
  }
}
