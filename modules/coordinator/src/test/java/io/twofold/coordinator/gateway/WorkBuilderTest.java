package io.twofold.coordinator.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.coordinator.Work;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Feature;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WorkBuilderTest {
  /** Fingerprints are stored, so hashing in parts must not change them (R15). */
  @ParameterizedTest
  @ValueSource(ints = {200_000, 20_000, 100})
  void fingerprintIsTheHashOfAllFingerprintInputs(int maxFingerprintInputBytes) {
    int clusterVersion = Feature.STRONG_FINGERPRINTS.getVersion();
    Random random = new Random(1);
    ByteWriter fingerprintInputs = new ByteWriter();
    WorkBuilder builder = WorkBuilder.acquire(0, clusterVersion);
    for (int index = 0; index < 20; index++) {
      byte[] fingerprintInput = new byte[random.nextInt(maxFingerprintInputBytes)];
      random.nextBytes(fingerprintInput);
      ByteWriter input = builder.beginOperation().fingerprintInputWriter();
      builder.endOperation(index % 2 == 0, true, input.writeRaw(fingerprintInput));
      fingerprintInputs.writeBoolean(index % 2 == 0).writeBytes(fingerprintInput);
    }

    assertThat(builder.build(1, Work.NO_GROUP, false, Work.NO_FEED_WRITES).fingerprint())
        .isEqualTo(WorkBuilder.computeFingerprint(fingerprintInputs.toByteArray(), clusterVersion));
  }
}
