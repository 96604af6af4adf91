package io.twofold.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.storage.memory.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentKeysTest {
  private final RecentKeys recentKeys = new RecentKeys();

  @ParameterizedTest
  @ValueSource(ints = {3, 40, 3000})
  void answerIsExactWithinTheRingsAndTrueBeyondThem(int maxBatchKeyCount) {
    SplittableRandom random = new SplittableRandom(1);
    List<Integer> firstKeys = new ArrayList<>(List.of(0));
    int keyCount = 0;
    for (int batch = 0; batch < 1500; batch++) {
      for (int i = random.nextInt(maxBatchKeyCount); i > 0; i--) {
        recentKeys.addKey(ByteSlice.of(createKey(keyCount++)));
      }
      int batchCount = 1 + random.nextInt(Math.min(firstKeys.size(), 1 << random.nextInt(11)));
      int firstKey = firstKeys.get(firstKeys.size() - batchCount);
      boolean isBeyondRings = batchCount > 512 || keyCount - firstKey > 4096;
      for (int key : new int[] {firstKey - 1, firstKey, keyCount - 1, keyCount}) {
        assertThat(recentKeys.mayContain(Key.of(createKey(key)), batchCount))
            .isEqualTo(isBeyondRings || (key >= firstKey && key < keyCount));
      }
      recentKeys.openNextBatch();
      firstKeys.add(keyCount);
    }
  }

  @Test
  void rangeDeletionsAndBatchesOfEarlierLeadersMayContainAnyKey() {
    Key key = Key.of(createKey(0));
    assertThat(recentKeys.mayContain(key, 1)).isFalse();
    assertThat(recentKeys.mayContain(key, 2)).isTrue();

    recentKeys.addRange();
    recentKeys.openNextBatch();

    assertThat(recentKeys.mayContain(key, 1)).isFalse();
    assertThat(recentKeys.mayContain(key, 2)).isTrue();
  }

  private static byte[] createKey(int number) {
    return new ByteWriter().writeInt(number).toByteArray();
  }
}
