package io.twofold.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the sorted runs that a compaction merges. It follows RocksDB's universal compaction, but
 * can be limited to the size that a free thread accepts (journal/compaction-scheduler.md).
 *
 * @param runs newest first
 * @param maxLevel0Bytes a larger merge must end in a higher level. RocksDB lets one merge at a time
 *     write to level 0, so the newer runs could not be merged meanwhile.
 */
record MergePicker(List<Run> runs, long maxLevel0Bytes) {
  static final int LAST_LEVEL = 6;

  /** Above this many runs the newest ones are merged whatever their sizes. */
  static final int MAX_RUN_COUNT = 32;

  /** Merging fewer runs at a time would rewrite each record more often. */
  private static final int MIN_MERGED_RUN_COUNT = 5;

  /** A run is merged with the newer ones if it is at most this much larger than they together. */
  private static final double MAX_SIZE_RATIO = 1.3;

  /** All runs are merged once the others exceed the oldest by this factor. */
  private static final int MAX_SPACE_AMPLIFICATION = 2;

  /** One file of level 0, or all files of another level. */
  record Run(int level, long bytes, List<String> fileNames, boolean isBusy) {}

  /** Adjacent runs, and the level of the run that replaces them. */
  record Merge(List<Run> runs, int outputLevel) {
    long sumBytes() {
      return runs.stream().mapToLong(Run::bytes).sum();
    }

    List<String> listFileNames() {
      return runs.stream().flatMap(run -> run.fileNames.stream()).toList();
    }
  }

  /** Returns the number of runs that would remain after the running merges. */
  int countRuns() {
    return Math.min(runs.size(), countIdleRuns() + 1);
  }

  /** Returns the merge of all runs, or null while one of them is busy. */
  @Nullable Merge pickAllRuns(long maxBytes) {
    return runs.size() > 1 && countIdleRuns() == runs.size()
        ? tryCreateMerge(0, runs.size(), maxBytes)
        : null;
  }

  @Nullable Merge pickMerge(long maxBytes) {
    int idleCount = countIdleRuns();
    Merge merge = pickAllRuns(maxBytes);
    if (merge != null && merge.sumBytes() > (1 + MAX_SPACE_AMPLIFICATION) * runs.getLast().bytes) {
      return merge;
    }
    for (int start = 0; start + MIN_MERGED_RUN_COUNT <= idleCount; start++) {
      int end = extendBySize(start, start + 1, maxBytes);
      merge = end - start >= MIN_MERGED_RUN_COUNT ? tryCreateMerge(start, end, maxBytes) : null;
      if (merge != null) {
        return merge;
      }
    }
    int excessCount = countRuns() - MAX_RUN_COUNT;
    for (int end = excessCount + MIN_MERGED_RUN_COUNT; excessCount > 0 && end > 1; end--) {
      merge = tryCreateMerge(0, end, maxBytes);
      if (merge != null) {
        return merge;
      }
    }
    return null;
  }

  /** Only the runs that are newer than every busy one can be merged. */
  private int countIdleRuns() {
    return (int) runs.stream().takeWhile(run -> !run.isBusy).count();
  }

  /** Returns the end of the window after it has taken the older runs that are not much larger. */
  private int extendBySize(int start, int minEnd, long maxBytes) {
    long byteCount = createMerge(start, minEnd).sumBytes();
    int end = minEnd;
    for (; end < runs.size(); end++) {
      Run next = runs.get(end);
      if (next.isBusy
          || next.bytes > byteCount * MAX_SIZE_RATIO
          || next.bytes > maxBytes - byteCount) {
        break;
      }
      byteCount += next.bytes;
    }
    return end;
  }

  private @Nullable Merge tryCreateMerge(int start, int minEnd, long maxBytes) {
    Merge merge = createMerge(start, minEnd);
    if (merge.outputLevel == 0 && merge.sumBytes() > maxLevel0Bytes) {
      int end = minEnd;
      while (getOutputLevel(end) == 0) {
        end++;
      }
      merge = createMerge(start, extendBySize(start, end, maxBytes));
    }
    return merge.sumBytes() <= maxBytes && merge.runs.stream().noneMatch(Run::isBusy)
        ? merge
        : null;
  }

  private Merge createMerge(int start, int end) {
    return new Merge(runs.subList(start, end), getOutputLevel(end));
  }

  /** The output lies just above the next older run, which leaves the most levels free. */
  private int getOutputLevel(int end) {
    return end == runs.size() ? LAST_LEVEL : Math.max(0, runs.get(end).level - 1);
  }
}
