package io.twofold.snapshot.view;

import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.model.ShardId;
import io.twofold.runtime.ByteWindow;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * What the views of a node share.
 *
 * @param worker settles and decodes values
 * @param readWindow limits the pages that are being read and settled
 * @param pinnedBytes the memory that all open views keep from being freed
 * @param isWarm whether this process has opened a view before
 */
public record ViewResources(
    Executor worker,
    BooleanSupplier isShortOfSpace,
    ByteWindow readWindow,
    AtomicLong pinnedBytes,
    Map<ShardId, Integer> viewCounts,
    AtomicBoolean isWarm) {

  public ViewResources(
      Executor worker, BooleanSupplier isShortOfSpace, MemoryPlan memory, MeterRegistry meters) {
    this(
        worker,
        isShortOfSpace,
        memory.getWindow(MemoryPool.VIEW_READS),
        new AtomicLong(),
        new ConcurrentHashMap<>(),
        new AtomicBoolean());
    meters.gauge("twofold.snapshot.pinned.bytes", pinnedBytes);
    meters.gauge(
        "twofold.snapshot.views",
        viewCounts,
        counts -> counts.values().stream().mapToInt(Integer::intValue).sum());
  }

  /** Thread-safe. */
  public boolean hasOpenViews(ShardId shard) {
    return viewCounts.getOrDefault(shard, 0) > 0;
  }
}
