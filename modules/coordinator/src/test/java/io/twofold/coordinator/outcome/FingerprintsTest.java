package io.twofold.coordinator.outcome;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.runtime.Feature;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class FingerprintsTest {
  private static final int VERSION = Feature.STRONG_FINGERPRINTS.getVersion();
  private static final byte[] WEAK = createHash(1);
  private static final byte[] STRONG = Fingerprints.joinHashes(WEAK, createHash(2));

  @Test
  void digestMatchesAcrossVersionsAndInterfaces() {
    byte[] otherInterface = Fingerprints.joinHashes(createHash(3), createHash(2));
    byte[] otherRequest = Fingerprints.joinHashes(WEAK, createHash(4));

    assertThat(Fingerprints.computeDigest(WEAK)).isEqualTo(Arrays.hashCode(WEAK));
    assertThat(Fingerprints.hasDigest(STRONG, Fingerprints.computeDigest(WEAK))).isTrue();
    assertThat(Fingerprints.hasDigest(otherInterface, Fingerprints.computeDigest(STRONG))).isTrue();
    assertThat(Fingerprints.hasDigest(otherRequest, Fingerprints.computeDigest(STRONG))).isFalse();
  }

  @Test
  void strongOutcomeIsImportedOnlyAtItsClusterVersion() {
    OutcomeImport.requireEnabled(encodeOutcome(WEAK), VERSION - 1);
    OutcomeImport.requireEnabled(encodeOutcome(STRONG), VERSION);

    assertThatThrownBy(() -> OutcomeImport.requireEnabled(encodeOutcome(STRONG), VERSION - 1))
        .hasMessageContaining("needs cluster version " + VERSION);
  }

  private static byte[] encodeOutcome(byte[] fingerprint) {
    TransactionError error = new TransactionError(ErrorCode.CHECK_FAILED, "");
    return Outcome.ofAbort(null, Fingerprints.toStored(fingerprint), error, List.of()).toBytes();
  }

  private static byte[] createHash(int value) {
    byte[] hash = new byte[16];
    Arrays.fill(hash, (byte) value);
    return hash;
  }
}
