package io.twofold.coordinator.outcome;

import io.twofold.coordinator.CommitStep;
import io.twofold.coordinator.CoordinatorRequest;
import java.util.List;

/**
 * The layout of {@link Outcome#stepDigests}, which recognizes the requests of the deciding attempt.
 *
 * <p>A one-shot transaction stores only its call id. An interactive commit stores a header, which
 * describes its commit step, and then a digest of each retained step, latest first. Releases up to
 * 0.3.0 stored neither call ids nor headers.
 */
public record StepDigests(List<Integer> values) {
  /** The first value of a header, which is also its format version. */
  private static final int HEADER_MARKER = 0xC0D1_5701;

  private static final int STEP_NUMBER_INDEX = 1;
  private static final int FINGERPRINT_INDEX = 2;
  private static final int CHECKSUM_INDEX = 3;
  private static final int CALL_ID_INDEX = 4;
  private static final int HEADER_LENGTH = 5;

  /** Describes {@code commit}, which ran as step {@code stepNumber}. */
  public static List<Integer> createHeader(int stepNumber, CoordinatorRequest commit) {
    CommitStep step = commit.commitStep();
    return List.of(
        HEADER_MARKER,
        stepNumber,
        Fingerprints.computeDigest(commit.work().fingerprint()),
        step == null ? 0 : step.operationsChecksum(),
        step == null ? 0 : step.callId());
  }

  public static int computeStepDigest(int stepNumber, byte[] workFingerprint) {
    return Fingerprints.computeDigest(workFingerprint) + stepNumber;
  }

  boolean hasHeader() {
    return values.size() >= HEADER_LENGTH && values.getFirst() == HEADER_MARKER;
  }

  /** Returns whether {@code request} is a copy of the gateway call that decided the id. */
  boolean isSameCall(CoordinatorRequest request) {
    if (request instanceof CoordinatorRequest.OneShot oneShot) {
      return values.equals(List.of(oneShot.callId()));
    }
    CommitStep step = request.commitStep();
    return step != null && hasHeader() && step.callId() == values.get(CALL_ID_INDEX);
  }

  /** Returns whether {@code step} ran before the commit step. */
  boolean containsStep(CoordinatorRequest.Step step) {
    return values.subList(hasHeader() ? HEADER_LENGTH : 0, values.size()).stream()
        .anyMatch(
            digest -> Fingerprints.hasDigest(step.work().fingerprint(), digest - step.number()));
  }

  /** Returns whether a step with the number of {@code step} is known to have run. */
  boolean containsStepNumber(CoordinatorRequest.Step step) {
    return step.number() <= (hasHeader() ? values.get(STEP_NUMBER_INDEX) - 1 : values.size());
  }

  /**
   * Returns whether {@code request} has the number of a step that ran, but cannot be compared with
   * it, because it no longer fits the schemas or the step's digest was not retained.
   */
  boolean isUncomparableStep(CoordinatorRequest request) {
    if (!hasHeader()) {
      return false;
    }
    int commitNumber = values.get(STEP_NUMBER_INDEX);
    return switch (request) {
      case CoordinatorRequest.CheckId check ->
          check.stepNumber() > 0 && check.stepNumber() < commitNumber;
      case CoordinatorRequest.Step step ->
          step.action() == CoordinatorRequest.Action.EXECUTE
              && step.number() < commitNumber - (values.size() - HEADER_LENGTH);
      default -> false;
    };
  }

  /**
   * Returns whether {@code request} is a commit with operations that the attempt did not commit.
   * The fingerprint recognizes a resend in another encoding, and the checksum a resend under other
   * schemas.
   */
  boolean isDifferentCommit(CoordinatorRequest request) {
    CommitStep step = request.commitStep();
    if (step == null || !hasHeader()) {
      return false;
    }
    boolean hasSameNumber = step.number() == 0 || step.number() == values.get(STEP_NUMBER_INDEX);
    boolean hasSameOperations =
        step.operationsChecksum() == values.get(CHECKSUM_INDEX)
            || Fingerprints.hasDigest(request.work().fingerprint(), values.get(FINGERPRINT_INDEX));
    return !(hasSameNumber && hasSameOperations);
  }
}
