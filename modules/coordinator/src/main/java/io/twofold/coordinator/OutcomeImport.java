package io.twofold.coordinator;

import io.twofold.model.Status;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import org.jspecify.annotations.Nullable;

/**
 * The requests that carry an export's outcomes into a cluster, so that no id applies twice (R15,
 * R17). Their work has no parts, and holds the payload in place of a fingerprint.
 */
public final class OutcomeImport {
  private static final int TIMEOUT_MS = 5_000;

  private OutcomeImport() {}

  /** Returns the status of a stored outcome, or throws {@link DecodingException}. */
  public static Status decodeStatus(byte[] storedOutcome) {
    return Outcome.decode(new ByteReader(storedOutcome)).getStatus();
  }

  public static CoordinatorRequest createOutcomeRequest(String id, byte[] storedOutcome) {
    Outcome outcome = Outcome.decode(new ByteReader(storedOutcome)).withoutAttempt();
    return createRequest(
        CoordinatorRequest.Kind.IMPORT_OUTCOME, id, outcome.fingerprint(), outcome);
  }

  public static CoordinatorRequest createWatermarkRequest(long watermarkMs) {
    return createRequest(
        CoordinatorRequest.Kind.IMPORT_WATERMARK,
        null,
        new byte[0],
        writer -> writer.writeLong(watermarkMs));
  }

  static Outcome getOutcome(CoordinatorRequest request) {
    return Outcome.decode(new ByteReader(request.work().fingerprint()));
  }

  static long getWatermarkMs(CoordinatorRequest request) {
    return new ByteReader(request.work().fingerprint()).readLong();
  }

  private static CoordinatorRequest createRequest(
      CoordinatorRequest.Kind kind, @Nullable String id, byte[] fingerprint, Message payload) {
    return new CoordinatorRequest(
        kind, id, null, 0, TIMEOUT_MS, fingerprint, Work.createEmpty(0, payload.toBytes()));
  }
}
