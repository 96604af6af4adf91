package io.twofold.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SequenceRingTest {
  @Test
  void behavesLikeAnOrderedMapAcrossAnOverflowOfItsNumbers() {
    SplittableRandom random = new SplittableRandom(1);
    SequenceRing<Integer> ring = new SequenceRing<>(Long.MAX_VALUE - 500);
    SequencedMap<Long, Integer> expected = new LinkedHashMap<>();

    for (int step = 0; step < 5_000; step++) {
      if (random.nextInt(3) == 0) {
        expected.put(ring.add(step), step);
      } else {
        long number = ring.getFirstNumber() + random.nextInt(-2, 12);
        assertThat(ring.remove(number)).isEqualTo(expected.remove(number));
      }
      assertThat(List.copyOf(ring.asCollection())).isEqualTo(List.copyOf(expected.values()));
      assertThat(ring.getFirstNumber())
          .isEqualTo(expected.isEmpty() ? ring.getNextNumber() : expected.firstEntry().getKey());
    }
  }
}
