package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterStatus;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.Host;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Rolls the survivors back by random, short times under load. A recovery that the check admits must
 * show no partial transaction (R39, R40). {@code -Drecovery.seeds} sets the number of seeds.
 */
final class RandomRollbackTest extends RecoverableCluster {
  private static final int PAIR_COUNT = 6;
  private static final int STEP_COUNT = 12;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("recovery.seeds", 18));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void admittedRecoveryShowsNoPartialTransaction(int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    coordinatorShardCount = 2;
    startCluster(StoreKind.values()[seed % StoreKind.values().length]);
    List<Tally[]> pairs =
        Stream.generate(() -> new Tally[] {createTally(first.shard()), createTallyInOtherStore()})
            .limit(PAIR_COUNT)
            .toList();
    cluster.waitUntilSettled();

    // The nodes of a role are imaged together, so that its shards lose their later entries.
    int baseStep = random.nextInt(STEP_COUNT - 2);
    int[] imageStepsByRole = random.ints(3, baseStep, baseStep + 3).toArray();
    Map<Host, Host.Image> images = new LinkedHashMap<>();
    for (int step = 0; step < STEP_COUNT; step++) {
      Tally[] pair = pairs.get(random.nextInt(PAIR_COUNT));
      var _ = submit(createId(), pair[0].increment(), pair[1].increment());
      world.runFor(1L << random.nextInt(5));
      for (Host host : cluster.hosts()) {
        if (imageStepsByRole[host.id() / 3] == step && host.id() % 3 < 2) {
          images.put(host, host.takeImage());
        }
      }
    }
    cluster.hosts().forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    world.runFor(100);
    images.forEach(Host::restoreImage);
    images.keySet().forEach(host -> host.machine().start());
    world.runFor(1_000);

    CompletableFuture<ClusterStatus> result =
        requestRecovery(getGateway(), false, getHost(2), getHost(5), getHost(8));
    world.runFor(4_000);

    if (result.isCompletedExceptionally()) {
      assertThat(result.exceptionNow()).hasMessageContaining("are missing");
    } else {
      for (Tally[] pair : pairs) {
        List<Long> counts = readCounts(pair);
        assertThat(counts.getFirst()).isEqualTo(counts.getLast());
      }
    }
  }
}
