package io.twofold.bench.varied;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A kind of transaction: its stores and operations, without keys or values. */
record Shape(List<Step> steps, boolean isReadOnly) {
  private static final int SHAPE_COUNT = 48;
  private static final int MAX_STEP_COUNT = 30;
  private static final int READ_ONLY_INTERVAL = 4;

  /** Is fixed, so that runs with different seeds differ only in keys, values and timing. */
  private static final long SEED = 1;

  record Step(CounterStore store, Access access) {}

  /** Returns shapes whose lengths rise geometrically from 1 to {@link #MAX_STEP_COUNT}. */
  static List<Shape> createAll(List<CounterStore> stores) {
    SplittableRandom random = new SplittableRandom(SEED);
    List<Shape> shapes = new ArrayList<>();
    for (int index = 0; index < SHAPE_COUNT; index++) {
      boolean isReadOnly = index % READ_ONLY_INTERVAL == 1;
      long stepCount = Math.round(Math.pow(MAX_STEP_COUNT, index / (SHAPE_COUNT - 1.0)));
      List<Step> steps = new ArrayList<>();
      while (steps.size() < stepCount) {
        Access access = isReadOnly ? Access.GET : Access.ofPercentile(random.nextInt(100));
        boolean needsWrite = !isReadOnly && steps.size() == stepCount - 1;
        if (!needsWrite || (access != Access.GET && access != Access.CHECK)) {
          steps.add(new Step(stores.get(random.nextInt(stores.size())), access));
        }
      }
      shapes.add(new Shape(List.copyOf(steps), isReadOnly));
    }
    return shapes;
  }
}
