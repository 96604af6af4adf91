package io.twofold.backup.view;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * What the views of a node share.
 *
 * @param worker settles and decodes values
 * @param pinnedBytes the memory that all open views keep from being freed
 * @param isWarm whether this process has opened a view before
 */
public record ViewResources(
    Executor worker,
    BooleanSupplier isShortOfSpace,
    AtomicLong pinnedBytes,
    AtomicLong viewCount,
    AtomicBoolean isWarm) {
  public ViewResources(Executor worker, BooleanSupplier isShortOfSpace, MeterRegistry meters) {
    this(worker, isShortOfSpace, new AtomicLong(), new AtomicLong(), new AtomicBoolean());
    meters.gauge("twofold.snapshot.pinned.bytes", pinnedBytes);
    meters.gauge("twofold.snapshot.views", viewCount);
  }
}
