package io.twofold.bench.varied;

import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A table or collection whose records each hold a counter that only rises, with the bounds that the
 * generator knows for each counter. Thread-safe.
 */
abstract sealed class CounterStore permits CounterTable, CounterCollection {
  final String name;

  /** The sums of the deltas that have committed. */
  final AtomicLongArray minCounters;

  /** The sums of the deltas that have been sent, less those that certainly did not apply. */
  final AtomicLongArray maxCounters;

  CounterStore(String name, int keyCount) {
    this.name = name;
    minCounters = new AtomicLongArray(keyCount);
    maxCounters = new AtomicLongArray(keyCount);
  }

  abstract SchemaChange createDefinition();

  /** Returns the write of a record whose counter is 0. */
  abstract Operation createInitialWrite(int key);

  abstract Operation createOperation(Access access, int key, int delta);

  /** Returns the counter in the result of {@link Access#GET}, or -1 if the record is absent. */
  abstract long decodeCounter(Result result);
}
