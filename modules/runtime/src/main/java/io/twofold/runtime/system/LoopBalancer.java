package io.twofold.runtime.system;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Assigns event loops to as few threads as their load allows. A load is a share of one core.
 *
 * <p>Thread 0 owns the sockets. It runs all loops, or only the follower loops, or none. So on a
 * busy node neither a message nor a follower's acknowledgement waits for a leader's work.
 */
final class LoopBalancer {
  /** The load up to which a new assignment fills a thread. */
  private static final double TARGET_LOAD = 0.6;

  /** The load above which a thread gives loops away. */
  private static final double MAX_LOAD = TARGET_LOAD + 0.2;

  /** A smaller gain does not pay for the cache misses of moving a loop. */
  private static final double MIN_GAIN = 0.1;

  /** The consecutive measurements for which fewer threads must suffice before they are used. */
  private static final int SHRINK_DELAY = 10;

  private final int firstFollowerIndex;
  private int[] threadIndexes;
  private int threadCount;
  private int underloadCount;

  /** Starts with a thread for each loop, because a starting node replays its log. */
  LoopBalancer(int firstFollowerIndex, int loopCount) {
    this.firstFollowerIndex = firstFollowerIndex;
    threadIndexes = IntStream.rangeClosed(1, loopCount).toArray();
    threadCount = loopCount + 1;
  }

  int getThreadIndex(int loopIndex) {
    return threadIndexes[loopIndex];
  }

  /** Returns the number of threads in use, including thread 0. */
  int getThreadCount() {
    return threadCount;
  }

  /** Updates the assignment with one measurement. */
  void rebalance(double socketLoad, double[] loopLoads) {
    double peakLoad = computePeakLoad(threadIndexes, socketLoad, loopLoads);
    boolean isOverloaded = peakLoad > MAX_LOAD;
    int[] planned = planAssignment(socketLoad, loopLoads, isOverloaded);
    int plannedCount = Arrays.stream(planned).max().orElseThrow() + 1;
    boolean relievesOverload =
        isOverloaded
            && (plannedCount > threadCount
                || computePeakLoad(planned, socketLoad, loopLoads) < peakLoad - MIN_GAIN);
    boolean isCompact =
        plannedCount < threadCount
            || (plannedCount == threadCount
                && hasFollowersOnThreadZero(planned)
                && !hasFollowersOnThreadZero(threadIndexes));
    underloadCount = isCompact && !isOverloaded ? underloadCount + 1 : 0;
    if (relievesOverload || underloadCount >= SHRINK_DELAY) {
      threadIndexes = planned;
      threadCount = plannedCount;
      underloadCount = 0;
    }
  }

  private int[] planAssignment(double socketLoad, double[] loopLoads, boolean isOverloaded) {
    int[] planned = new int[loopLoads.length];
    if (computePeakLoad(planned, socketLoad, loopLoads) <= TARGET_LOAD) {
      return planned;
    }
    double followerLoad = Arrays.stream(loopLoads, firstFollowerIndex, loopLoads.length).sum();
    boolean keepsFollowers = socketLoad + followerLoad <= TARGET_LOAD;
    double[] movedLoads = keepsFollowers ? Arrays.copyOf(loopLoads, firstFollowerIndex) : loopLoads;
    double limit = Math.max(TARGET_LOAD, Arrays.stream(movedLoads).max().orElseThrow());
    // Loops that wait for a saturated one look less busy than they are, so keep their threads.
    int plannedCount = isOverloaded ? Math.max(1, threadCount - 1) : 1;
    do {
      planned = distributeLoops(movedLoads, ++plannedCount);
    } while (computePeakLoad(planned, 0, movedLoads) > limit);
    return Arrays.copyOf(planned, loopLoads.length);
  }

  private static boolean hasFollowersOnThreadZero(int[] assignment) {
    return assignment[assignment.length - 1] == 0;
  }

  /** Gives each loop, the busiest first, to the least loaded thread other than thread 0. */
  private static int[] distributeLoops(double[] loopLoads, int threadCount) {
    int[] loopIndexes = IntStream.range(0, loopLoads.length).toArray();
    IntArrays.stableSort(
        loopIndexes, (left, right) -> Double.compare(loopLoads[right], loopLoads[left]));
    int[] assignment = new int[loopLoads.length];
    double[] threadLoads = new double[threadCount];
    for (int loopIndex : loopIndexes) {
      int leastLoaded = 1;
      for (int index = 2; index < threadCount; index++) {
        leastLoaded = threadLoads[index] < threadLoads[leastLoaded] ? index : leastLoaded;
      }
      assignment[loopIndex] = leastLoaded;
      threadLoads[leastLoaded] += loopLoads[loopIndex];
    }
    return assignment;
  }

  private static double computePeakLoad(int[] assignment, double socketLoad, double[] loopLoads) {
    double[] threadLoads = new double[loopLoads.length + 1];
    threadLoads[0] = socketLoad;
    for (int loopIndex = 0; loopIndex < loopLoads.length; loopIndex++) {
      threadLoads[assignment[loopIndex]] += loopLoads[loopIndex];
    }
    return Arrays.stream(threadLoads).max().orElseThrow();
  }
}
