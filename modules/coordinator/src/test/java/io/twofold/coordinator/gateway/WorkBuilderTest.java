package io.twofold.coordinator.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.coordinator.Work;
import io.twofold.runtime.ByteWriter;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WorkBuilderTest {
  /** Fingerprints are stored, so hashing in parts must not change them (R15). */
  @ParameterizedTest
  @ValueSource(ints = {200_000, 20_000, 100})
  void fingerprintIsTheHashOfAllMeanings(int maxMeaningBytes) {
    Random random = new Random(1);
    ByteWriter meanings = new ByteWriter();
    WorkBuilder builder = WorkBuilder.acquire(0);
    for (int index = 0; index < 20; index++) {
      byte[] meaning = new byte[random.nextInt(maxMeaningBytes)];
      random.nextBytes(meaning);
      builder.beginOperation().meaningWriter().writeRaw(meaning);
      builder.endOperation(index % 2 == 0, true);
      meanings.writeBoolean(index % 2 == 0).writeBytes(meaning);
    }

    assertThat(builder.build(1, Work.NO_GROUP, Work.NO_FEED_WRITES).fingerprint())
        .isEqualTo(WorkBuilder.computeFingerprint(meanings.array(), meanings.size()));
  }
}
