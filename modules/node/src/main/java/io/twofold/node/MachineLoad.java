package io.twofold.node;

/** What a node knows about its processors. It steers leaderships, and no answer depends on it. */
public interface MachineLoad {
  /** For a node that shares its process with others, and so never differs from them. */
  MachineLoad NONE =
      new MachineLoad() {
        @Override
        public boolean isWarmingUp() {
          return false;
        }

        @Override
        public boolean hasBusyLoop() {
          return false;
        }

        @Override
        public boolean isLoopSaturated(int loopIndex) {
          return false;
        }

        @Override
        public int cpuPercent() {
          return 0;
        }

        @Override
        public double pollMaxWakeUpDelayMs() {
          return 0;
        }
      };

  /** Returns whether the JIT compiler is busy, so that the node runs new work slowly. */
  boolean isWarmingUp();

  /** Returns whether leading a further shard could saturate an event loop. */
  boolean hasBusyLoop();

  /**
   * Returns whether a loop has had no time to spare lately. Follower loops have the last indexes.
   */
  boolean isLoopSaturated(int loopIndex);

  /** Returns the recent utilization of the machine's cores by all processes, from 0 to 100. */
  int cpuPercent();

  /** Returns the longest delay of a sleeping thread's wake-up since the last call. */
  double pollMaxWakeUpDelayMs();
}
