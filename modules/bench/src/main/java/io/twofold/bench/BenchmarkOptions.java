package io.twofold.bench;

import io.twofold.bench.fleet.Fleet;
import io.twofold.bench.slowdown.DutyCycle;
import io.twofold.bench.slowdown.Slowdown;
import java.time.Instant;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of one generator's run.
 *
 * @param rate check-ins per second over all generators; with {@code findsMax}, the first rate tried
 * @param vehicleCount the vehicles of all generators
 * @param startAt when the warm-up begins, which aligns generators; null for as soon as possible
 * @param fault the fault of the failover workload
 * @param faultNode the node or zone that suffers it, or null for the first coordinator node
 * @param featurePattern selects the features of interfaces, or the events of maintenance, by a part
 *     of their name
 * @param slowdown the pauses of the slow-machines workload
 */
public record BenchmarkOptions(
    String workload,
    double rate,
    int durationSeconds,
    int warmUpSeconds,
    int vehicleCount,
    long seed,
    boolean findsMax,
    double maxP99Ms,
    boolean hasTimedIds,
    String runName,
    int generatorIndex,
    int generatorCount,
    @Nullable Instant startAt,
    Fault fault,
    @Nullable String faultNode,
    Pattern featurePattern,
    Slowdown slowdown) {
  /** What happens to a node. */
  public enum Fault {
    PAUSE,
    KILL,
    ISOLATE,
    /** The node reaches only the nodes that have the same roles, and so its replicas. */
    CUT,
    /** A graceful stop, as in a rolling restart. */
    RESTART,
    /** The benchmark only measures; something else injects a fault when it would. */
    EXTERNAL
  }

  public BenchmarkOptions {
    require(rate > 0 && rate <= 1e8, "rate must be positive and at most 100,000,000");
    require(durationSeconds > 0, "duration must be at least 1");
    require(warmUpSeconds >= 0, "warm-up must not be negative");
    require(
        generatorIndex >= 0 && generatorIndex < generatorCount,
        "generator-index must be from 0 to generator-count - 1");
    require(vehicleCount >= generatorCount, "vehicles must be at least 1 for each generator");
    require(runName.matches("[a-z0-9]{1,20}"), "run-name must be 1 to 20 of a-z and 0-9");
    require(!findsMax || generatorCount == 1, "find-max needs a single generator");
  }

  /** Returns the options of a single generator, with defaults for the rest. */
  public static BenchmarkOptions of(
      String workload,
      double rate,
      int durationSeconds,
      int warmUpSeconds,
      int vehicleCount,
      long seed) {
    return new BenchmarkOptions(
        workload,
        rate,
        durationSeconds,
        warmUpSeconds,
        vehicleCount,
        seed,
        false,
        50,
        true,
        createRunName(Instant.now()),
        0,
        1,
        null,
        Fault.PAUSE,
        null,
        Pattern.compile(""),
        DutyCycle.DEFAULT);
  }

  /** Returns a short name that differs between runs which start at different times. */
  public static String createRunName(Instant startTime) {
    return Long.toString(startTime.toEpochMilli() / 100, Character.MAX_RADIX);
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }

  Fleet.Options toFleetOptions(Fleet.DepotLayout layout) {
    int ownCount = vehicleCount / generatorCount;
    long idStride = Math.max(ownCount, Fleet.VEHICLES_PER_DEPOT);
    return new Fleet.Options(
        runName, seed + generatorIndex, generatorIndex * idStride, ownCount, layout, hasTimedIds);
  }
}
