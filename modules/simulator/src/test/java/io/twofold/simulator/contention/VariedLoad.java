package io.twofold.simulator.contention;

import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.runtime.Settings;
import io.twofold.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * The traffic of {@code bench varied} on 4 stores instead of 42, so that a tenth of its rate gives
 * each key the same load. The client does not retry.
 */
final class VariedLoad {
  private static final int TABLE_COUNT = 3;
  private static final int KEYS_PER_STORE = 50_000;

  /** Only these ranks have rows from the start. An add to any other becomes a put. */
  private static final int LOADED_RANK_COUNT = 500;

  private static final int MAX_OPERATION_COUNT = 30;
  private static final int TIMEOUT_MS = 10_000;

  final CounterCluster counters;
  final List<Long> commitLatenciesMs = new ArrayList<>();
  final Map<String, Integer> failureCountsByCode = new TreeMap<>();
  private final double[] cumulativeWeights = new double[KEYS_PER_STORE];
  private final SplittableRandom random;
  int pendingCount;

  VariedLoad(long seed, double zipfExponent, int meanLatencyUs) {
    List<Role> roles = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);
    counters =
        new CounterCluster(
            seed,
            SimulatedCluster.createConfig(
                List.of(roles, roles, roles), new ShardCounts(3, 3, 2), 3, Settings.DEFAULTS));
    random = new SplittableRandom(seed);
    Arrays.setAll(cumulativeWeights, rank -> StrictMath.pow(rank + 1, -zipfExponent));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    for (long table = 0; table < TABLE_COUNT; table++) {
      counters.commit(
          LongStream.range(table * KEYS_PER_STORE, table * KEYS_PER_STORE + LOADED_RANK_COUNT)
              .mapToObj(key -> Counters.ROWS.write(key, 0))
              .toArray(Operation[]::new));
    }
    counters.world.network().setLatencyUs(meanLatencyUs / 2, meanLatencyUs * 3 / 2);
  }

  /** Offers {@code ratePerSecond} for {@code durationMs}, and returns the commits of that time. */
  int offerLoad(int ratePerSecond, int durationMs) {
    int initialCommitCount = commitLatenciesMs.size();
    long sentCount = 0;
    for (long elapsedMs = 1; elapsedMs <= durationMs; elapsedMs++) {
      for (; sentCount < elapsedMs * ratePerSecond / 1_000; sentCount++) {
        sendTransaction();
      }
      counters.world.runFor(1);
    }
    return commitLatenciesMs.size() - initialCommitCount;
  }

  /** Returns a percentile of the latest {@code commitCount} commits. */
  long computeLatencyMs(int percentile, int commitCount) {
    return commitLatenciesMs.reversed().stream()
        .limit(commitCount)
        .sorted()
        .skip((long) commitCount * percentile / 100)
        .findFirst()
        .orElse(0L);
  }

  private void sendTransaction() {
    boolean isReadOnly = random.nextInt(4) == 0;
    long operationCount = Math.round(StrictMath.pow(MAX_OPERATION_COUNT, random.nextDouble()));
    List<Operation> operations = new ArrayList<>();
    while (operations.size() < operationCount) {
      boolean needsWrite = operations.size() == operationCount - 1;
      operations.add(createOperation(isReadOnly ? 0 : random.nextInt(needsWrite ? 45 : 0, 100)));
    }
    long startMs = counters.world.nowMs();
    pendingCount++;
    var _ =
        counters
            .send(
                new Request.OneShot(
                    isReadOnly ? null : counters.createId(), operations, TIMEOUT_MS))
            .thenAccept(reply -> recordReply(reply, counters.world.nowMs() - startMs));
  }

  /** An {@code accessPercentile} under 45 reads, one under 75 adds, and any other overwrites. */
  private Operation createOperation(int accessPercentile) {
    int index =
        Arrays.binarySearch(
            cumulativeWeights, random.nextDouble(cumulativeWeights[KEYS_PER_STORE - 1]));
    int rank = index >= 0 ? index : -index - 1;
    long storeIndex = random.nextInt(TABLE_COUNT + 1);
    Counters store = storeIndex < TABLE_COUNT ? Counters.ROWS : Counters.DOCUMENTS;
    long key = storeIndex * KEYS_PER_STORE + rank;
    if (accessPercentile < 45) {
      return store.read(key);
    }
    return accessPercentile < 75 && store == Counters.ROWS && rank < LOADED_RANK_COUNT
        ? Counters.addToRow(key, 1)
        : store.write(key, 1);
  }

  private void recordReply(Reply reply, long latencyMs) {
    pendingCount--;
    if (reply.error() == null) {
      commitLatenciesMs.add(latencyMs);
    } else {
      failureCountsByCode.merge(reply.error().code().name(), 1, Integer::sum);
    }
  }
}
