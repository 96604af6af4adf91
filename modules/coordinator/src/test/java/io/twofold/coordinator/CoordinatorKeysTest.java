package io.twofold.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.TransactionIds;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoordinatorKeysTest {
  private static final String UUID_V7 = "01a2f4c8-5600-7abc-8def-0123456789ab";

  @Test
  void parsesTheTimeOfSuffixedIdsAndVersion7Uuids() {
    assertThat(TransactionIds.parseTimeMs("vehicle-17/42@1799316000000")).isEqualTo(1799316000000L);
    assertThat(TransactionIds.parseTimeMs(UUID_V7)).isEqualTo(0x01a2f4c85600L);
  }

  @Test
  void otherIdsHaveNoTime() {
    for (String id :
        List.of(
            "a",
            "1799316000000",
            "a@179931600000",
            "a@17993160000000",
            "a@179931600000x",
            UUID_V7.replace("-7abc", "-4abc"))) {
      assertThat(TransactionIds.parseTimeMs(id)).as(id).isEqualTo(CoordinatorKeys.NO_TIME);
    }
  }

  @Test
  void everyIdIsRecoverableFromItsKey() {
    for (String id :
        List.of(
            "plain",
            "ends@",
            "@0000000000007",
            "é@9999999999999",
            UUID_V7,
            UUID_V7 + "@1799316000000")) {
      assertThat(CoordinatorKeys.decodeId(CoordinatorKeys.encodeOutcomeKey(id))).isEqualTo(id);
    }
  }

  @Test
  void timedKeysSortByTimeBeforeId() {
    byte[] earlier = CoordinatorKeys.encodeOutcomeKey("z@1799316000255");
    byte[] boundary = CoordinatorKeys.encodeTimePrefix(1799316000256L);
    byte[] later = CoordinatorKeys.encodeOutcomeKey("a@1799316000256");

    assertThat(Arrays.compareUnsigned(earlier, boundary)).isNegative();
    assertThat(Arrays.compareUnsigned(boundary, later)).isNegative();
  }
}
