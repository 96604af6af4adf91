package io.twofold.simulator;

import io.twofold.runtime.InternalLimit;
import io.twofold.snapshot.cut.BackupDriver;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;

/**
 * Draws a small value for a random subset of the {@link InternalLimit}s (R26). A value depends on
 * the seed and the limit's name alone, so a new limit is drawn without being listed here, and
 * changes no other draw.
 */
final class SmallLimits implements ToIntFunction<InternalLimit> {
  private static final int MAX_MULTIPLIER = 3;

  private final long seed;
  private final int percent;
  private final Timeline timeline;
  private final Map<String, Integer> valuesByName = new HashMap<>();

  SmallLimits(long seed, Timeline timeline) {
    this.seed = seed;
    this.percent = new Choices(new SplittableRandom(~seed)).pick(0, 20, 50, 100);
    this.timeline = timeline;
  }

  @Override
  public int applyAsInt(InternalLimit limit) {
    return valuesByName.computeIfAbsent(limit.name(), _ -> drawValue(limit));
  }

  private int drawValue(InternalLimit limit) {
    SplittableRandom random = new SplittableRandom(seed ^ (long) limit.name().hashCode() << 32);
    // Nobody closes the cut of a BACKUP_CUT fault, and it counts against the limits of snapshots.
    if (random.nextInt(100) >= percent && !limit.equals(BackupDriver.LEASE_MS)) {
      return limit.defaultValue();
    }
    int value =
        Math.min(limit.defaultValue(), limit.smallValue() * random.nextInt(1, MAX_MULTIPLIER + 1));
    timeline.count("limit." + limit.name());
    timeline.log("limit %s is %d", limit.name(), value);
    return value;
  }
}
