package io.twofold.bench.neighbor;

import java.util.Map;

/** A contended or heavy load that shares no lock with the fleet. */
public interface Neighbor {
  /** Loads the neighbor's data, after the warm-up and just before the measured window. */
  void load(NeighborRun run);

  /** Runs from the start of the window, checks its replies, and returns its figures. */
  Map<String, Object> measure(NeighborRun run);
}
