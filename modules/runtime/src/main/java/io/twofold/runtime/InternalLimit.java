package io.twofold.runtime;

import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A limit that is not a {@link Setting}: a count of ranges, or the size of a page, batch or budget.
 * Code reads it with {@link EventLoop#getLimit}, so that the simulator can run the branches past it
 * with little data (R26).
 *
 * @param name unique in the project
 * @param smallValue the lowest value under which a workload of small transactions makes progress
 * @param plannedValue if not null, replaces {@code defaultValue} on a real node
 */
public record InternalLimit(
    String name,
    int defaultValue,
    int smallValue,
    @Nullable ToIntFunction<MemoryPlan> plannedValue) {
  public InternalLimit(String name, int defaultValue, int smallValue) {
    this(name, defaultValue, smallValue, null);
  }

  /** Declares a limit that depends on the node's memory. */
  public static InternalLimit ofPlan(
      String name, ToLongFunction<MemoryPlan> value, int smallValue) {
    ToIntFunction<MemoryPlan> plannedValue =
        plan -> Math.clamp(value.applyAsLong(plan), 1, Integer.MAX_VALUE);
    int simulatedValue = plannedValue.applyAsInt(MemoryPlan.createSimulated(Settings.DEFAULTS));
    return new InternalLimit(name, simulatedValue, smallValue, plannedValue);
  }

  public int getValue(MemoryPlan plan) {
    return plannedValue == null ? defaultValue : plannedValue.applyAsInt(plan);
  }
}
