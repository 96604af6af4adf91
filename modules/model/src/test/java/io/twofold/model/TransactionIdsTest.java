package io.twofold.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionIdsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"migration-%d", "fahrzeug-ä/%d@1790000000000", "019a0000-0000-7000-8000-%012d"})
  void saltedIdsOfOneKeyShareASlotRangeAndKeepTheirTime(String format) {
    Set<Integer> ranges = new HashSet<>();
    Set<String> saltedIds = new HashSet<>();
    for (int number = 0; number < 1_000; number++) {
      String id = String.format(Locale.ROOT, format, number);
      String salted = TransactionIds.saltId(id, "depot-17");
      byte[] bytes = salted.getBytes(UTF_8);
      ranges.add(ShardMap.computeSlot(bytes, 0, bytes.length) >> 8);
      saltedIds.add(salted);
      assertThat(TransactionIds.parseTimeMs(salted)).isEqualTo(TransactionIds.parseTimeMs(id));
    }
    assertThat(ranges).hasSize(1);
    assertThat(saltedIds).hasSize(1_000);
  }

  /** Applications' stored outcomes depend on this value. */
  @Test
  void saltNeverChanges() {
    assertThat(TransactionIds.saltId("vehicle-17/42@1790000000000", "depot-3"))
        .isEqualTo("vehicle-17/42~03u@1790000000000");
  }
}
