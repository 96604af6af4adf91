package io.twofold.coordinator.gateway;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.model.ErrorCode;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Counts replies by status and error code. Thread-safe. */
final class ReplyCounters {
  private static final int SLOTS_PER_STATUS = ErrorCode.values().length + 1;

  private final MeterRegistry meters;
  private final String name;
  private final AtomicReferenceArray<@Nullable Counter> counters =
      new AtomicReferenceArray<>(Status.values().length * SLOTS_PER_STATUS);

  ReplyCounters(MeterRegistry meters, String name) {
    this.name = name;
    this.meters = meters;
  }

  void count(Status status, @Nullable TransactionError error) {
    int index =
        status.ordinal() * SLOTS_PER_STATUS + (error == null ? 0 : error.code().ordinal() + 1);
    Counter counter = counters.get(index);
    if (counter == null) {
      counter =
          meters.counter(
              name, "status", status.name(), "code", error == null ? "NONE" : error.code().name());
      counters.set(index, counter);
    }
    counter.increment();
  }
}
