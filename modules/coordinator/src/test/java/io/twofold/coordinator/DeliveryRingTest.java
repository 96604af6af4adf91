package io.twofold.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryRingTest {
  private static final long FIRST_NUMBER = (7L << 44) + 5;

  private final DeliveryRing ring = new DeliveryRing(FIRST_NUMBER, 64);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void ringMatchesASortedMap(int seed) {
    Random random = new Random(seed);
    TreeMap<Long, byte[]> expected = new TreeMap<>();
    for (int step = 0; step < 20_000; step++) {
      int addPercent = step / 1_000 % 2 == 0 ? 60 : 10;
      if (random.nextInt(100) < addPercent) {
        byte[] message = new byte[random.nextInt(40)];
        random.nextBytes(message);
        expected.put(ring.getNextNumber(), message);
        ring.add(message.length, writer -> writer.writeRaw(message));
      } else {
        long number = ring.getFirstNumber() + random.nextInt(-1, 4);
        byte[] message = expected.remove(number);
        if (message != null) {
          assertThat(ring.getMessage(number).toBytes()).isEqualTo(message);
        }
        assertThat(ring.remove(number))
            .isEqualTo(message == null ? DeliveryRing.NO_TAG : message.length);
      }
      assertThat(ring.size()).isEqualTo(expected.size());
      assertThat(ring.getFirstNumber())
          .isEqualTo(expected.isEmpty() ? ring.getNextNumber() : expected.firstKey());
    }
  }

  @Test
  void unacknowledgedMessageRetainsNoLaterOnes() {
    ring.add(0, writer -> writer.writeString("first"));
    for (int index = 0; index < 10_000; index++) {
      ring.add(0, writer -> writer.writeRaw(new byte[100]));
      ring.remove(ring.getNextNumber() - 1);
    }
    assertThat(ring.readMessage(FIRST_NUMBER).readString()).isEqualTo("first");
    assertThat(ring.readMessage(FIRST_NUMBER).array().length).isLessThan(30_000);
  }
}
