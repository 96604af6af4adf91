package io.twofold.transaction.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.Settings;
import io.twofold.transaction.lock.LockTableFixture.Owner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random requests, upgrades, releases and delays against the invariants of the lock table. */
class LockTablePropertyTest {
  /** The owners of the upper half preclaim. */
  private static final int SEED_COUNT = 40;

  static IntStream listSeeds() {
    return IntStream.range(0, SEED_COUNT);
  }

  private static final int MAX_PROBE_INTERVAL_MS = 450;

  @ParameterizedTest
  @MethodSource("listSeeds")
  void holdersAreCompatibleAndNoWaiterIsLost(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    LockTableFixture locks = new LockTableFixture(Settings.DEFAULTS);
    Map<Owner, Map<String, LockMode>> grants = new LinkedHashMap<>();
    Map<Owner, Map.Entry<String, LockMode>> requests = new LinkedHashMap<>();
    List<Owner> owners = new ArrayList<>(Stream.generate(locks::createOwner).limit(12).toList());
    int keyCount = 1 + seed % (SEED_COUNT / 2);

    for (int step = 0; step < 3000; step++) {
      int index = random.nextInt(owners.size());
      Owner owner = owners.get(index);
      if (owner.error != null || random.nextInt(1 + keyCount) == 0) {
        grants.remove(owner);
        requests.remove(owner);
        locks.table.releaseAll(owner);
        owners.set(index, locks.createOwner());
      } else if (!requests.containsKey(owner)) {
        var request =
            Map.entry("key" + random.nextInt(keyCount), LockMode.values()[random.nextInt(3)]);
        requests.put(owner, request);
        if (seed >= SEED_COUNT / 2 && random.nextBoolean()) {
          owner.laterKeys.put(
              "key" + random.nextInt(keyCount), LockMode.values()[random.nextInt(3)]);
        }
        owner.request(request.getKey(), request.getValue());
      }
      if (random.nextInt(4) == 0) {
        locks.world.runFor(1 + random.nextInt(10));
        assertEveryWaiterHasABlocker(locks);
      }
      if (step % 50 == 0) {
        List<List<Blocker>> blockers = listBlockersOfProbedKeys(locks);
        locks.startedProbes.clear();
        locks.world.runFor(MAX_PROBE_INTERVAL_MS);
        if (blockers.equals(listBlockersOfProbedKeys(locks))) {
          assertThat(locks.startedProbes).containsAll(blockers);
        }
      }
      recordGrants(requests, grants);
      assertCompatible(grants);
    }

    owners.forEach(locks.table::releaseAll);
    locks.world.runFor(5);
    assertThat(locks.table.getLockCount()).isZero();
  }

  private static void recordGrants(
      Map<Owner, Map.Entry<String, LockMode>> requests, Map<Owner, Map<String, LockMode>> grants) {
    requests.forEach(
        (owner, request) -> {
          if (owner.isGranted) {
            grants
                .computeIfAbsent(owner, _ -> new TreeMap<>())
                .merge(
                    request.getKey(),
                    request.getValue(),
                    (held, added) -> held == added ? held : LockMode.EXCLUSIVE);
          }
        });
    requests.keySet().removeIf(owner -> owner.isGranted);
    grants.keySet().removeIf(owner -> owner.error != null);
  }

  private static void assertCompatible(Map<Owner, Map<String, LockMode>> grants) {
    Map<String, LockMode> seenModes = new HashMap<>();
    for (Map<String, LockMode> held : grants.values()) {
      held.forEach(
          (key, mode) -> {
            LockMode other = seenModes.put(key, mode);
            assertThat(other == null || (other == mode && mode != LockMode.EXCLUSIVE)).isTrue();
          });
    }
  }

  private static void assertEveryWaiterHasABlocker(LockTableFixture locks) {
    assertThat(locks.table.getContendedLocks())
        .noneMatch(lock -> locks.table.waits.probes.listBlockers(lock, null).isEmpty());
  }

  /** Omits the keys that only preclaims wait for, which get no probe (R221). */
  private static List<List<Blocker>> listBlockersOfProbedKeys(LockTableFixture locks) {
    return locks.table.getContendedLocks().stream()
        .filter(lock -> !lock.queue.listWaiters().stream().allMatch(waiter -> waiter.isPreclaim))
        .map(lock -> locks.table.waits.probes.listBlockers(lock, null))
        .toList();
  }
}
