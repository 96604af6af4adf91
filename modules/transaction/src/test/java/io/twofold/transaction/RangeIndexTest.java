package io.twofold.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RangeIndexTest {
  private static final class Entry extends RangeIndex.Node<Entry> {
    Entry(int from, int to) {
      super(new ScannedRanges.Range(createKey(from), createKey(to), createKey(0)));
    }

    boolean overlaps(int from, int to) {
      return Byte.toUnsignedInt(range.fromKey()[0]) < to
          && Byte.toUnsignedInt(range.toKey()[0]) > from;
    }
  }

  @Test
  void findsTheSameRangesAsALinearSearch() {
    Random random = new Random(1);
    RangeIndex<Entry> index = new RangeIndex<>();
    List<Entry> entries = new ArrayList<>();
    for (int step = 0; step < 3_000; step++) {
      int from = random.nextInt(200);
      int to = from + random.nextInt(1 + random.nextInt(50));
      List<Entry> found = new ArrayList<>();
      index.findOverlapping(createKey(from), createKey(to), found);
      assertThat(found)
          .containsExactlyInAnyOrderElementsOf(
              entries.stream().filter(entry -> entry.overlaps(from, to)).toList());

      if (random.nextInt(200) < entries.size()) {
        index.remove(entries.remove(random.nextInt(entries.size())));
      } else {
        entries.add(new Entry(from, to));
        index.add(entries.getLast());
      }
    }

    entries.forEach(index::remove);
    assertThat(index.isEmpty()).isTrue();
  }

  private static byte[] createKey(int value) {
    return new byte[] {(byte) value};
  }
}
