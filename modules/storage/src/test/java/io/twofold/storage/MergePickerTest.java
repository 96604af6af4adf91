package io.twofold.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.storage.MergePicker.Merge;
import io.twofold.storage.MergePicker.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MergePickerTest {
  private static final long MAX_LEVEL0_BYTES = 2L << 30;

  /** A terabyte of new keys, in checkpoints of about 20 MB. */
  @ParameterizedTest
  @ValueSource(ints = {8, 12, 18, 30})
  void growingDatabaseRewritesEachRecordFewTimesAndKeepsFewRuns(int trigger) {
    SplittableRandom random = new SplittableRandom(trigger);
    List<Run> runs = new ArrayList<>();
    long ingestedBytes = 0;
    long writtenBytes = 0;

    for (int checkpoint = 0; checkpoint < 50_000; checkpoint++) {
      runs.addFirst(new Run(0, random.nextLong(16 << 20, 24 << 20), List.of(), false));
      ingestedBytes += runs.getFirst().bytes();
      Merge merge;
      while (runs.size() >= trigger
          && (merge = new MergePicker(runs, MAX_LEVEL0_BYTES).pickMerge(Long.MAX_VALUE)) != null) {
        Run output = new Run(merge.outputLevel(), merge.sumBytes(), List.of(), false);
        assertThat(output.level() > 0 || output.bytes() <= MAX_LEVEL0_BYTES).isTrue();
        writtenBytes += output.bytes();
        // The merge's runs are a view of the list.
        merge.runs().clear();
        merge.runs().add(output);
      }
      assertThat(runs.size()).isLessThanOrEqualTo(MergePicker.MAX_RUN_COUNT);
    }

    assertThat((double) writtenBytes / ingestedBytes).isLessThan(10);
    assertThat(runs)
        .extracting(Run::level)
        .isSorted()
        .filteredOn(level -> level > 0)
        .doesNotHaveDuplicates();
  }
}
