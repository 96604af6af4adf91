package io.twofold.bench.neighbor;

import io.twofold.bench.BenchmarkRun;
import java.util.Map;

/** A contended or heavy load that shares no lock with the fleet. */
public interface Neighbor {
  /** Loads what must precede the first check-in. */
  default void loadWithFleet(BenchmarkRun run) {}

  /** Loads the neighbor's data, after the warm-up and just before the measured window. */
  default void load(NeighborRun run) {}

  /** Runs from the start of the window, checks its replies, and returns its figures. */
  Map<String, Object> measure(NeighborRun run);
}
