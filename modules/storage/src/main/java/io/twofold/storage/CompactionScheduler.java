package io.twofold.storage;

import io.twofold.storage.MergePicker.Merge;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the compactions of all databases of a node, on one thread for each of three classes of size
 * (R262). So a merge that takes hours delays no small one, and only one such merge needs disk space
 * at a time. Thread-safe; the planner thread owns all state.
 */
final class CompactionScheduler implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CompactionScheduler.class);

  /** The limits on the size of a merge, in seconds at the node's compaction rate. */
  private static final int SMALL_MERGE_SECONDS = 4;

  private static final int LEVEL0_MERGE_SECONDS = 16;
  private static final int MEDIUM_MERGE_SECONDS = 240;

  private static final long RETRY_DELAY_MS = 5_000;

  /** A database whose runs can be merged. Each method fails once it is closed. */
  interface Target {
    /** Returns the sorted runs, newest first. */
    List<MergePicker.Run> listRuns(Set<String> busyFileNames) throws IOException;

    /** Returns the number of runs at which merging begins. */
    int getTrigger();

    /** Returns whether the oldest run has kept its deleted records for too long. */
    boolean isStale(MergePicker.Run oldestRun);

    /** Blocks. Returns false if another compaction is in the way. */
    boolean tryMerge(Merge merge) throws IOException;
  }

  /** A thread, and the merge that it runs. */
  private static final class Lane {
    final long maxBytes;
    @Nullable Target target;
    List<String> fileNames = List.of();

    Lane(long maxBytes) {
      this.maxBytes = maxBytes;
    }
  }

  private final ScheduledExecutorService planner =
      new ScheduledThreadPoolExecutor(
          1, createThreadFactory("compaction-planner"), new ThreadPoolExecutor.DiscardPolicy());
  private final ExecutorService mergers =
      Executors.newCachedThreadPool(createThreadFactory("compaction"));
  private final List<Lane> lanes;
  private final long maxLevel0Bytes;

  /** The databases that may need a merge, in the order of their requests. */
  private final Set<Target> pending = new LinkedHashSet<>();

  /** Those whose merge waits for a lane, or for the end of the deferral. */
  private final Set<Target> blocked = new LinkedHashSet<>();

  private boolean isDeferring;

  CompactionScheduler(long bytesPerSecond) {
    this.lanes =
        List.of(
            new Lane(SMALL_MERGE_SECONDS * bytesPerSecond),
            new Lane(MEDIUM_MERGE_SECONDS * bytesPerSecond),
            new Lane(Long.MAX_VALUE));
    this.maxLevel0Bytes = LEVEL0_MERGE_SECONDS * bytesPerSecond;
  }

  private static ThreadFactory createThreadFactory(String name) {
    return Thread.ofPlatform().name(name + "-", 0).daemon().factory();
  }

  /** Signals that the runs or the trigger of {@code target} have changed. Does not block. */
  void requestMerges(Target target) {
    planner.execute(
        () -> {
          pending.add(target);
          startMerges();
        });
  }

  /**
   * While it defers, only a database with over {@link MergePicker#MAX_RUN_COUNT} runs is merged.
   */
  void setDeferring(boolean defers) {
    planner.execute(
        () -> {
          isDeferring = defers;
          unblockTargets();
        });
  }

  /** Runs a short task that may block, such as a change of a database's options. */
  void execute(Runnable task) {
    planner.execute(task);
  }

  /** The databases cancel their running merges when they close. */
  @Override
  public void close() {
    planner.shutdownNow();
    mergers.shutdown();
  }

  private void unblockTargets() {
    // Those that have waited go first.
    blocked.addAll(pending);
    pending.clear();
    pending.addAll(blocked);
    blocked.clear();
    startMerges();
  }

  private void startMerges() {
    for (Target target : new ArrayList<>(pending)) {
      if (lanes.stream().allMatch(lane -> lane.target != null)) {
        return;
      }
      pending.remove(target);
      try {
        startMerge(target);
      } catch (IOException _) {
        // The database is closed.
      }
    }
  }

  private void startMerge(Target target) throws IOException {
    Set<String> busyFileNames = new HashSet<>();
    lanes.stream()
        .filter(lane -> target.equals(lane.target))
        .forEach(lane -> busyFileNames.addAll(lane.fileNames));
    MergePicker picker = new MergePicker(target.listRuns(busyFileNames), maxLevel0Bytes);
    boolean isUrgent = picker.countRuns() > MergePicker.MAX_RUN_COUNT;
    Merge preferred = pickMerge(target, picker, Long.MAX_VALUE);
    if (preferred == null) {
      return;
    }
    if ((isDeferring && !isUrgent) || !tryStartMerge(target, preferred, isUrgent)) {
      blocked.add(target);
      // Smaller merges keep the number of runs bounded until the preferred one has a lane.
      for (int index = lanes.size() - 2; index >= 0 && isUrgent; index--) {
        Merge smaller = pickMerge(target, picker, lanes.get(index).maxBytes);
        if (smaller != null && tryStartMerge(target, smaller, true)) {
          return;
        }
      }
    }
  }

  private static @Nullable Merge pickMerge(Target target, MergePicker picker, long maxBytes) {
    Merge merge = picker.pickAllRuns(maxBytes);
    if (merge != null && target.isStale(picker.runs().getLast())) {
      return merge;
    }
    return picker.countRuns() >= target.getTrigger() ? picker.pickMerge(maxBytes) : null;
  }

  /** A merge uses the lane of its size. An urgent one may use the next, which bounds a burst. */
  private boolean tryStartMerge(Target target, Merge merge, boolean isUrgent) {
    long byteCount = merge.sumBytes();
    Lane lane =
        lanes.stream()
            .filter(candidate -> byteCount <= candidate.maxBytes)
            .limit(isUrgent ? 2 : 1)
            .filter(candidate -> candidate.target == null)
            .findFirst()
            .orElse(null);
    if (lane == null) {
      return false;
    }
    lane.target = target;
    lane.fileNames = merge.listFileNames();
    mergers.execute(() -> runMerge(lane, target, merge));
    return true;
  }

  private void runMerge(Lane lane, Target target, Merge merge) {
    long delayMs = RETRY_DELAY_MS;
    try {
      delayMs = target.tryMerge(merge) ? 0 : RETRY_DELAY_MS;
    } catch (IOException e) {
      // RocksDB reports damage and a lack of space to the database's next checkpoint too.
      LOG.debug("A compaction has failed", e);
    } finally {
      planner.execute(
          () -> {
            lane.target = null;
            unblockTargets();
          });
      var _ = planner.schedule(() -> requestMerges(target), delayMs, TimeUnit.MILLISECONDS);
    }
  }
}
