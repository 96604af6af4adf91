package io.twofold.coordinator;

import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.replication.ErrorCodec;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import io.twofold.transaction.AttemptId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored, final outcome of a transaction id (R15).
 *
 * @param attempt the attempt that ended it, or null for an id that was resolved while unseen
 * @param fingerprint that of the deciding request; empty matches any request
 * @param error why it aborted, or null if it committed
 * @param results those of the last step, or null if there were none
 * @param commitTimeMs the Unix time of the commit decision; 0 for an abort, and in outcomes of
 *     release 0.1.0
 * @param stepDigests identify the steps that preceded an interactive commit
 */
record Outcome(
    @Nullable AttemptId attempt,
    byte[] fingerprint,
    @Nullable TransactionError error,
    @Nullable StoredResults results,
    long commitTimeMs,
    List<Integer> stepDigests)
    implements Message {

  /**
   * The results of a committed step.
   *
   * @param workFingerprint identifies the operations that they belong to; empty, like {@code
   *     values}, if they were too large to store
   */
  record StoredResults(byte[] workFingerprint, List<ShardResult> values) {}

  static Outcome ofCommit(
      AttemptId attempt,
      byte[] fingerprint,
      Work work,
      List<ShardResult> results,
      long commitTimeMs,
      List<Integer> stepDigests) {
    StoredResults stored = null;
    if (!results.isEmpty()) {
      stored =
          canStore(results)
              ? new StoredResults(work.fingerprint(), results)
              : new StoredResults(new byte[0], List.of());
    }
    return new Outcome(attempt, fingerprint, null, stored, commitTimeMs, stepDigests);
  }

  static Outcome ofAbort(@Nullable AttemptId attempt, byte[] fingerprint, TransactionError error) {
    return new Outcome(attempt, fingerprint, error, null, 0, List.of());
  }

  static int computeStepDigest(int step, byte[] workFingerprint) {
    return Arrays.hashCode(workFingerprint) + step;
  }

  /** Returns the outcome for another cluster, where the attempt's name means something else. */
  Outcome withoutAttempt() {
    return new Outcome(null, fingerprint, error, results, commitTimeMs, List.of());
  }

  static boolean canStore(List<ShardResult> results) {
    return results.isEmpty() || ShardResult.countBytes(results) <= Limits.MAX_STORED_RESULT_BYTES;
  }

  Status getStatus() {
    return error == null ? Status.COMMITTED : Status.ABORTED;
  }

  /** Returns the reply to a request that arrives once this outcome is stored. */
  CoordinatorReply replyTo(CoordinatorRequest request) {
    if (fingerprint.length > 0
        && request.fingerprint().length > 0
        && !Arrays.equals(fingerprint, request.fingerprint())) {
      String message =
          "id " + request.id() + " was used for a different request, which ended as " + getStatus();
      return new CoordinatorReply(
          Status.ID_CONFLICT,
          List.of(),
          new TransactionError(ErrorCode.ID_CONFLICT, message),
          false,
          null,
          getStatus());
    }
    boolean isSameAttempt = attempt != null && attempt.equals(request.attempt());
    if (isSameAttempt && error == null && request.kind() == CoordinatorRequest.Kind.EXECUTE) {
      if (stepDigests.contains(computeStepDigest(request.step(), request.work().fingerprint()))) {
        return new CoordinatorReply(Status.COMMITTED, null, null, true, null, null);
      }
      return CoordinatorReply.ofError(
          Status.INVALID,
          ErrorCode.MALFORMED,
          "transaction " + request.id() + " has committed and takes no further step");
    }
    if (request.kind() == CoordinatorRequest.Kind.RESOLVE
        || request.kind() == CoordinatorRequest.Kind.GET_OUTCOME) {
      return new CoordinatorReply(
          getStatus(), List.of(), error, false, null, null, commitTimeMs, false);
    }
    return new CoordinatorReply(
        getStatus(), getResults(request.work()), error, !isSameAttempt, null, null);
  }

  private @Nullable List<ShardResult> getResults(Work work) {
    if (results == null || work.isEmpty()) {
      return List.of();
    }
    return Arrays.equals(results.workFingerprint, work.fingerprint()) ? results.values : null;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeOptional(attempt, AttemptId::encode)
        .writeBytes(fingerprint)
        .writeOptional(error, ErrorCodec::encode)
        .writeOptional(
            results,
            (stored, output) ->
                output
                    .writeBytes(stored.workFingerprint)
                    .writeList(stored.values, ShardResult::encode))
        .writeVarint(commitTimeMs)
        .writeList(stepDigests, (digest, output) -> output.writeInt(digest));
  }

  /** Reads all of {@code reader}. An outcome of release 0.1.0 ends after its results. */
  static Outcome decode(ByteReader reader) {
    return new Outcome(
        reader.readOptional(AttemptId::decode),
        reader.readBytes(),
        reader.readOptional(ErrorCodec::decode),
        reader.readOptional(
            input -> new StoredResults(input.readBytes(), input.readList(ShardResult::decode))),
        reader.hasRemaining() ? reader.readVarint() : 0,
        reader.hasRemaining() ? reader.readList(ByteReader::readInt) : List.of());
  }
}
