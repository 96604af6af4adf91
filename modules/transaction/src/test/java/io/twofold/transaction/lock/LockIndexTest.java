package io.twofold.transaction.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LockIndexTest {
  @Test
  void agreesWithAMapWhileItGrowsAndShrinks() {
    Random random = new Random(1);
    LockIndex index = new LockIndex();
    Map<Integer, Lock> expected = new HashMap<>();
    for (int step = 0; step < 120_000; step++) {
      boolean isGrowing = step / 30_000 % 2 == 0;
      int number = random.nextInt(2_000);
      byte[] key = new ByteWriter().writeInt(number).toByteArray();
      byte[] framedKey = new ByteWriter().writeByte(step).writeRaw(key).writeByte(0).toByteArray();
      // Four keys share each hash, so that buckets have chains.
      int hash = number / 4 * 31;
      Lock lock = index.find(hash, framedKey, 1, key.length);
      assertThat(lock).isSameAs(expected.get(number));
      if (lock == null && isGrowing) {
        expected.put(number, index.add(new Lock(), hash, key));
      } else if (lock != null && (!isGrowing || random.nextBoolean())) {
        index.remove(expected.remove(number));
      }
    }
    assertThat(index.size()).isEqualTo(expected.size());
  }

  @Test
  void consecutiveKeysSpreadOverTheBucketsAtAnyAlignment() {
    for (int prefixLength = 0; prefixLength < 16; prefixLength++) {
      byte[] prefix = new byte[prefixLength];
      long bucketCount =
          IntStream.range(0, 512)
              .mapToObj(number -> new ByteWriter().writeRaw(prefix).writeLong(number).toByteArray())
              .map(key -> LockIndex.hashKey(key, 0, key.length) & 4095)
              .distinct()
              .count();
      assertThat(bucketCount).as("after %d bytes", prefixLength).isGreaterThan(440);
    }
  }
}
