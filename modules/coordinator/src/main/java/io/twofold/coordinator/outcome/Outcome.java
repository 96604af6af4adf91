package io.twofold.coordinator.outcome;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.CoordinatorReply;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.coordinator.ShardResult;
import io.twofold.coordinator.Work;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.replication.ErrorCodec;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.AttemptRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored, final outcome of a transaction id (R15).
 *
 * @param attempt the attempt that ended it, or null for an id that was resolved while unseen, or
 *     that a release up to 0.3.0 imported
 * @param fingerprint that of the deciding request; empty matches any request
 * @param error why it aborted, or null if it committed
 * @param results those of the last step, or null if there were none
 * @param commitTimeMs the Unix time of the commit decision, or 0 in outcomes of release 0.1.0. An
 *     abort has 0 until {@link ResultExpiry} finds it.
 * @param stepDigests identify the requests that decided it; see {@link StepDigests}
 * @param origin null unless another cluster decided it
 */
public record Outcome(
    @Nullable AttemptId attempt,
    byte[] fingerprint,
    @Nullable TransactionError error,
    @Nullable StoredResults results,
    long commitTimeMs,
    List<Integer> stepDigests,
    @Nullable Origin origin)
    implements Message {
  private static final String FORGOTTEN_MESSAGE = "an administrator has deleted the details";

  /**
   * Where an imported outcome comes from.
   *
   * @param catalogId see {@link OutcomeImport#computeCatalogId}; 0 if release 0.2.0 imported it
   * @param isDataIncomplete whether an import of 0.4.0 or earlier has yet to write this commit's
   *     data
   * @param importToken that of the import whose publication the outcome awaits, or {@link
   *     #NO_TOKEN}
   */
  public record Origin(long catalogId, boolean isDataIncomplete, long importToken) {
    public static final long NO_TOKEN = 0;
    public static final Origin UNKNOWN = new Origin(0, false, NO_TOKEN);

    /** Returns whether the id neither runs nor reports its outcome. */
    public boolean isPending() {
      return isDataIncomplete || importToken != NO_TOKEN;
    }

    Origin withImportToken(long token) {
      return new Origin(catalogId, isDataIncomplete, token);
    }

    public boolean isCatalogKnown() {
      return catalogId != UNKNOWN.catalogId;
    }
  }

  /**
   * The results of a committed step.
   *
   * @param workFingerprint identifies the operations that they belong to; empty, like {@code
   *     values}, if they were too large to store, or were deleted
   */
  public record StoredResults(byte[] workFingerprint, List<ShardResult> values) {
    private static final StoredResults OMITTED = new StoredResults(new byte[0], List.of());

    public static StoredResults of(Work work, List<ShardResult> results) {
      return canStore(results)
          ? new StoredResults(Fingerprints.toStored(work.fingerprint()), results)
          : OMITTED;
    }
  }

  public static Outcome ofAbort(
      @Nullable AttemptId attempt,
      byte[] fingerprint,
      TransactionError error,
      List<Integer> stepDigests) {
    return new Outcome(attempt, fingerprint, error, null, 0, stepDigests, null);
  }

  /** Returns the outcome for another cluster, where only the deciding attempt's handle gets it. */
  Outcome withOrigin(Origin newOrigin) {
    return new Outcome(attempt, fingerprint, error, results, commitTimeMs, stepDigests, newOrigin);
  }

  /**
   * Returns whether this commit lacks data, and {@code request} imports it with all of its data.
   */
  public boolean isReplacedBy(CoordinatorRequest request) {
    return origin != null
        && origin.isDataIncomplete
        && request instanceof CoordinatorRequest.ImportOutcome imported
        && !requireNonNull(imported.outcome().origin).isDataIncomplete
        && Fingerprints.areEqual(fingerprint, request.fingerprint())
        && imported.outcome().error == null;
  }

  public boolean losesResultsTo(CoordinatorRequest request) {
    return request instanceof CoordinatorRequest.ForgetResults
        && (results != null || (error != null && !error.message().equals(FORGOTTEN_MESSAGE)))
        && !isHiddenFrom(request);
  }

  /** Removes a commit's results, or an abort's message, which may quote stored values. */
  public Outcome withoutValues() {
    return error == null
        ? withoutResults()
        : withAbort(
            new TransactionError(error.code(), FORGOTTEN_MESSAGE, error.operationIndex()),
            commitTimeMs);
  }

  Outcome withAbort(TransactionError newError, long timeMs) {
    return new Outcome(attempt, fingerprint, newError, null, timeMs, stepDigests, origin);
  }

  public Outcome withoutResults() {
    return new Outcome(
        attempt, fingerprint, error, StoredResults.OMITTED, commitTimeMs, stepDigests, origin);
  }

  /** Returns whether {@code request} is a copy of the gateway call that decided this outcome. */
  public boolean isDecidedByCall(CoordinatorRequest request) {
    return origin == null && new StepDigests(stepDigests).isSameCall(request);
  }

  /** Another import must not rely on an outcome that an abort could still remove. */
  private boolean isHiddenFrom(CoordinatorRequest request) {
    if (origin == null) {
      return false;
    }
    return request instanceof CoordinatorRequest.ImportOutcome imported
        ? origin.importToken != Origin.NO_TOKEN
            && origin.importToken != requireNonNull(imported.outcome().origin).importToken
        : origin.isPending();
  }

  public static boolean canStore(List<ShardResult> results) {
    return results.isEmpty() || ShardResult.countBytes(results) <= Limits.MAX_STORED_RESULT_BYTES;
  }

  Status getStatus() {
    return error == null ? Status.COMMITTED : Status.ABORTED;
  }

  /** Returns the reply to a request that arrives once this outcome is stored. */
  public CoordinatorReply replyTo(CoordinatorRequest request) {
    if (isHiddenFrom(request)) {
      return CoordinatorReply.ofError(
          Status.UNKNOWN,
          ErrorCode.UNAVAILABLE,
          "id "
              + request.id()
              + " belongs to an import that has not finished; if that has stopped, run it again or run import --abort");
    }
    if (request.attempt() != null && attempt != null && !attempt.equals(request.attempt())) {
      return CoordinatorReply.ofError(
          Status.RETRY,
          ErrorCode.LOCK_LOST,
          "another attempt has decided id " + request.id() + "; begin again to get its outcome");
    }
    if (origin == null || fingerprint.length == 0 || request.work().isEmpty()) {
      return replyUnderOwnCatalog(request);
    }
    CoordinatorReply unmatched =
        request.fingerprint().length > 0
            ? createConflict(request)
            : replyUnderOwnCatalog(request).withoutResults();
    return unmatched.withImportedOutcome(this);
  }

  /** Returns the reply to a request that is bound to the catalog of the deciding cluster. */
  public CoordinatorReply replyUnderOwnCatalog(CoordinatorRequest request) {
    if (fingerprint.length > 0
        && request.fingerprint().length > 0
        && !Fingerprints.areEqual(fingerprint, request.fingerprint())) {
      return createConflict(request);
    }
    StepDigests digests = new StepDigests(stepDigests);
    if (digests.isDifferentCommit(request) || digests.isUncomparableStep(request)) {
      return createConflict(request);
    }
    boolean isSameAttempt = attempt != null && attempt.equals(request.attempt());
    if (isSameAttempt
        && error == null
        && request instanceof CoordinatorRequest.Step step
        && step.action() == CoordinatorRequest.Action.EXECUTE) {
      if (digests.containsStep(step)) {
        return new CoordinatorReply(Status.COMMITTED, null, null, true, null, null);
      }
      if (digests.containsStepNumber(step)) {
        // The digest of a resend differs once one of its names refers to a new schema object.
        return createConflict(request, ", or for this one under earlier schemas");
      }
      return CoordinatorReply.ofError(
          Status.INVALID,
          ErrorCode.MALFORMED,
          "transaction " + request.id() + " has committed and takes no further step");
    }
    if (request instanceof CoordinatorRequest.Resolve
        || request instanceof CoordinatorRequest.GetOutcome) {
      return new CoordinatorReply(
          getStatus(),
          List.of(),
          error,
          false,
          null,
          null,
          error == null ? commitTimeMs : 0,
          false,
          null,
          CoordinatorReply.Redelivery.NONE);
    }
    boolean isDuplicate = origin != null || !(isSameAttempt || digests.isSameCall(request));
    return new CoordinatorReply(
        getStatus(), getResults(request, digests), error, isDuplicate, null, null);
  }

  private CoordinatorReply createConflict(CoordinatorRequest request) {
    return createConflict(request, "");
  }

  private CoordinatorReply createConflict(CoordinatorRequest request, String messageSuffix) {
    String message =
        "id " + request.id() + " was used for a different request, which ended as " + getStatus();
    return new CoordinatorReply(
        Status.ID_CONFLICT,
        List.of(),
        new TransactionError(ErrorCode.ID_CONFLICT, message + messageSuffix),
        false,
        null,
        getStatus());
  }

  private @Nullable List<ShardResult> getResults(CoordinatorRequest request, StepDigests digests) {
    Work work = request.work();
    if (error != null || work.isEmpty()) {
      return List.of();
    }
    if (results == null) {
      // An empty list reports every read as absent, which holds only for the committed operations.
      return request.attempt() == null || digests.hasHeader() ? List.of() : null;
    }
    return Fingerprints.areEqual(results.workFingerprint, work.fingerprint())
        ? results.values
        : null;
  }

  @Override
  public void encode(ByteWriter writer) {
    encodeFields(attempt, fingerprint, error, results, commitTimeMs, stepDigests, writer);
    if (origin != null) {
      writer
          .writeLong(origin.catalogId)
          .writeBoolean(origin.isDataIncomplete)
          .writeVarint(origin.importToken);
    }
  }

  /** Writes an outcome without an origin. */
  public static void encodeFields(
      @Nullable AttemptRef attempt,
      byte[] fingerprint,
      @Nullable TransactionError error,
      @Nullable StoredResults results,
      long commitTimeMs,
      List<Integer> stepDigests,
      ByteWriter writer) {
    writer
        .writeOptional(attempt, AttemptRef::encodeAttempt)
        .writeBytes(fingerprint)
        .writeOptional(error, ErrorCodec::encode)
        .writeOptional(
            results,
            (stored, output) ->
                output
                    .writeBytes(stored.workFingerprint)
                    .writeList(stored.values, ShardResult::encode))
        .writeVarint(commitTimeMs)
        .writeVarint(stepDigests.size());
    for (int index = 0; index < stepDigests.size(); index++) {
      writer.writeInt(stepDigests.get(index));
    }
  }

  /**
   * Reads all of {@code reader}. An outcome of release 0.1.0 ends after its results. One that 0.2.0
   * imported has no origin, but is the only kind with a fingerprint and no attempt. An origin of
   * 0.4.0 or earlier has no token.
   */
  public static Outcome decode(ByteReader reader) {
    AttemptId attempt = reader.readOptional(AttemptId::decode);
    byte[] fingerprint = reader.readBytes();
    Origin impliedOrigin = attempt == null && fingerprint.length > 0 ? Origin.UNKNOWN : null;
    return new Outcome(
        attempt,
        fingerprint,
        reader.readOptional(ErrorCodec::decode),
        reader.readOptional(
            input -> new StoredResults(input.readBytes(), input.readList(ShardResult::decode))),
        reader.hasRemaining() ? reader.readVarint() : 0,
        reader.hasRemaining() ? reader.readList(ByteReader::readInt) : List.of(),
        reader.hasRemaining()
            ? new Origin(
                reader.readLong(),
                reader.readBoolean(),
                reader.hasRemaining() ? reader.readVarint() : Origin.NO_TOKEN)
            : impliedOrigin);
  }
}
