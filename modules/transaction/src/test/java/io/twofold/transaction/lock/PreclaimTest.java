package io.twofold.transaction.lock;

import static io.twofold.transaction.lock.LockMode.ESCROW;
import static io.twofold.transaction.lock.LockMode.EXCLUSIVE;
import static io.twofold.transaction.lock.LockMode.SHARED;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.Settings;
import io.twofold.transaction.lock.LockTableFixture.Owner;
import org.junit.jupiter.api.Test;

/** R221. */
class PreclaimTest {
  private final LockTableFixture locks = new LockTableFixture(Settings.DEFAULTS);

  @Test
  void waitsForAllKeysOverlap() {
    Owner firstAdder = locks.request("a", ESCROW);
    Owner secondAdder = locks.request("b", ESCROW);
    Owner reader = requestWithLaterKeys("a", SHARED, "b", "c");
    Owner lateAdder = locks.request("b", ESCROW);
    Owner adderOfFreeKey = locks.request("c", ESCROW);
    secondAdder.release();
    firstAdder.release();

    assertThat(reader.isGranted).isTrue();
    assertThat(reader.request("b", SHARED).isGranted).isTrue();
    assertThat(reader.request("c", SHARED).isGranted).isTrue();
    assertThat(lateAdder.isGranted || adderOfFreeKey.isGranted).isFalse();
    reader.release();
    assertThat(lateAdder.isGranted && adderOfFreeKey.isGranted).isTrue();
  }

  @Test
  void requestKeepsTheQueuePositionOfItsPreclaim() {
    Owner firstHolder = locks.request("a", EXCLUSIVE);
    Owner secondHolder = locks.request("b", EXCLUSIVE);
    Owner owner = requestWithLaterKeys("a", EXCLUSIVE, "b");
    locks.world.runFor(2);
    Owner later = locks.request("b", EXCLUSIVE);
    firstHolder.release();
    owner.request("b", EXCLUSIVE);
    secondHolder.release();

    assertThat(owner.isGranted).isTrue();
    assertThat(later.isGranted).isFalse();
  }

  @Test
  void ownersThatLockInOneOrderDoNotDeadlock() {
    Owner first = locks.request("a", EXCLUSIVE);
    Owner second = locks.request("b", EXCLUSIVE);
    requestWithLaterKeys("a", EXCLUSIVE, "c");
    first.request("b", EXCLUSIVE);
    second.request("c", EXCLUSIVE);
    locks.world.runFor(1);

    assertThat(second.isGranted).isTrue();
  }

  @Test
  void preclaimWhoseGrantClosesACycleIsRevoked() {
    Owner first = locks.request("a", EXCLUSIVE);
    Owner holder = locks.request("b", EXCLUSIVE);
    requestWithLaterKeys("a", EXCLUSIVE, "b");
    locks.world.runFor(2);
    first.request("b", EXCLUSIVE);
    holder.release();

    assertThat(first.isGranted).isTrue();
  }

  @Test
  void stalledOwnerLosesOnlyThePreclaimsThatItHasNotUsed() {
    Owner firstHolder = locks.request("a", EXCLUSIVE);
    locks.request("c", EXCLUSIVE);
    Owner owner = requestWithLaterKeys("a", SHARED, "b", "c", "d");
    firstHolder.release();
    owner.request("b", SHARED).request("c", SHARED);
    Owner writerOfUsedKey = locks.request("b", EXCLUSIVE);
    Owner writerOfUnusedKey = locks.request("d", EXCLUSIVE);
    locks.world.runFor(150);

    assertThat(writerOfUsedKey.isGranted).isFalse();
    assertThat(writerOfUnusedKey.isGranted).isTrue();
    assertThat(owner.error).isNull();
  }

  @Test
  void endedPreclaimsLeaveTheQueuesAndAreNeverRevoked() {
    Owner firstHolder = locks.request("a", EXCLUSIVE);
    Owner secondHolder = locks.request("b", EXCLUSIVE);
    Owner owner = requestWithLaterKeys("a", SHARED, "b", "c");
    firstHolder.release();
    locks.table.endPreclaims(owner);
    secondHolder.release();
    Owner writer = locks.request("c", EXCLUSIVE);
    locks.world.runFor(150);

    assertThat(writer.isGranted).isFalse();
    assertThat(locks.request("b", EXCLUSIVE).isGranted).isTrue();
  }

  private Owner requestWithLaterKeys(String key, LockMode mode, String... laterKeys) {
    Owner owner = locks.createOwner();
    for (String laterKey : laterKeys) {
      owner.laterKeys.put(laterKey, mode);
    }
    return owner.request(key, mode);
  }
}
