package io.twofold.topology.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ChangeLogTest {
  @Test
  void logLacksNoChangeOfAnAncestorWhateverItHasEvicted() {
    ChangeLog ancestor = ChangeLog.EMPTY;
    ChangeLog log = ChangeLog.EMPTY;
    for (long version = 1; version <= 4 * ChangeLog.MAX_ENTRIES; version++) {
      ChangeLog previous = log;
      log =
          version % 2 == 0
              ? log.append(new ChangeLog.Entry(version, version, "changed"))
              : log.appendFences(version, Set.of("fenced"))
                  .appendReceipts(version, List.of(version, -version));
      assertThat(log.lacksChangeOf(previous)).isFalse();
      assertThat(log.lacksChangeOf(ancestor)).isFalse();
      assertThat(previous.lacksChangeOf(log)).isEqualTo(version % 2 == 0);
      ancestor = version == 10 ? log : ancestor;
    }
  }

  @Test
  void evictedFenceExpiresEarlierTokensPermanently() {
    Set<String> subjects =
        IntStream.range(0, ChangeLog.MAX_FENCES)
            .mapToObj(index -> "table t" + index)
            .collect(Collectors.toSet());
    ChangeLog log =
        ChangeLog.EMPTY
            .append(new ChangeLog.Entry(1, 1, "table a"))
            .appendFences(2, Set.of("table a"))
            .appendFences(3, subjects);

    assertThat(log.forgottenVersion()).isEqualTo(2);
    assertThat(log.find(1)).isPresent();

    for (int index = 0; index < ChangeLog.MAX_ENTRIES; index++) {
      log = log.append(new ChangeLog.Entry(4 + index, 4 + index, "table b"));
    }

    assertThat(log.forgottenVersion()).isEqualTo(2);
    assertThat(log.find(1)).isEmpty();
    assertThat(log.entries()).hasSize(ChangeLog.MAX_ENTRIES + ChangeLog.MAX_FENCES);
    assertThat(log.append(new ChangeLog.Entry(1_000, 1_000, "table b")).entries())
        .hasSize(ChangeLog.MAX_ENTRIES);
  }
}
