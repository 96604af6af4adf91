package io.twofold.bench.varied;

import io.twofold.bench.fleet.Ledger;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** One execution of a shape. It keeps the bounds of its counters, and checks what it reads. */
final class VariedTransaction implements Ledger.InDoubtResolution {
  private static final int MAX_DELTA = 99;

  private final List<Shape.Step> steps;
  private final int[] keys;

  /** For a write, its delta. For a read, the committed counter at the time of sending. */
  private final long[] amounts;

  final List<Operation> operations;

  /** Draws the keys and deltas. The transaction counts as sent from here on. */
  VariedTransaction(Shape shape, ZipfDistribution keyDistribution, RandomGenerator random) {
    steps = shape.steps();
    keys = new int[steps.size()];
    amounts = new long[steps.size()];
    operations = new ArrayList<>(steps.size());
    for (int index = 0; index < keys.length; index++) {
      Shape.Step step = steps.get(index);
      int key = keyDistribution.drawRank(random);
      int delta = 1 + random.nextInt(MAX_DELTA);
      keys[index] = key;
      operations.add(step.store().createOperation(step.access(), key, delta));
      if (step.access().raisesCounter()) {
        amounts[index] = delta;
        step.store().maxCounters.addAndGet(key, delta);
      } else {
        amounts[index] = step.store().minCounters.get(key);
      }
    }
  }

  /** A read shows every commit that was acknowledged before it, and nothing that was not sent. */
  void checkReads(List<Result> results, Ledger ledger) {
    for (int index = 0; index < keys.length; index++) {
      if (steps.get(index).access() == Access.GET) {
        CounterStore store = steps.get(index).store();
        long counter = store.decodeCounter(results.get(index));
        // A write that this read shows has committed, so its delta never leaves the upper bound.
        long maxCounter = store.maxCounters.get(keys[index]);
        if (counter < amounts[index] || counter > maxCounter) {
          ledger.addViolation(
              "key %d of %s was read as %d, expected %d to %d"
                  .formatted(keys[index], store.name, counter, amounts[index], maxCounter));
        }
      }
    }
  }

  @Override
  public void settle(boolean isApplied) {
    for (int index = 0; index < keys.length; index++) {
      Shape.Step step = steps.get(index);
      if (step.access().raisesCounter()) {
        if (isApplied) {
          step.store().minCounters.addAndGet(keys[index], amounts[index]);
        } else {
          step.store().maxCounters.addAndGet(keys[index], -amounts[index]);
        }
      }
    }
  }
}
