package io.twofold.coordinator;

import io.twofold.coordinator.outcome.Outcome;
import io.twofold.model.ErrorCode;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.replication.ErrorCodec;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import io.twofold.transaction.AttemptId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@code Reply} whose results are still encoded.
 *
 * @param results the results that are not empty, or null if they were not stored
 * @param attempt the attempt that a BEGIN request started
 * @param commitTimeMs the Unix time of a queried id's commit, or 0
 * @param running for UNDECIDED, whether an attempt of the id is running
 * @param importedOutcome the id's outcome, if the gateway must compare the request with it under
 *     another cluster's catalog. The other fields are the reply in case they differ.
 */
public record CoordinatorReply(
    Status status,
    @Nullable List<ShardResult> results,
    @Nullable TransactionError error,
    boolean duplicate,
    @Nullable AttemptId attempt,
    @Nullable Status outcome,
    long commitTimeMs,
    boolean running,
    @Nullable Outcome importedOutcome,
    Redelivery redelivery)
    implements Message {
  /** What the gateway does with the request, in place of passing the reply on. */
  public enum Redelivery {
    NONE,
    /** Sends it again, to the shard's current leader. */
    RESEND,
    /** Binds it to a newer catalog. */
    REBIND
  }

  private static final Redelivery[] REDELIVERIES = Redelivery.values();
  private static final Status[] STATUSES = Status.values();

  /** The reply to every commit that has no results. */
  public static final CoordinatorReply COMMITTED =
      new CoordinatorReply(Status.COMMITTED, List.of(), null, false, null, null);

  public CoordinatorReply(
      Status status,
      @Nullable List<ShardResult> results,
      @Nullable TransactionError error,
      boolean duplicate,
      @Nullable AttemptId attempt,
      @Nullable Status outcome) {
    this(status, results, error, duplicate, attempt, outcome, 0, false, null, Redelivery.NONE);
  }

  static CoordinatorReply ofUndecided(@Nullable String id, boolean running) {
    String state =
        running
            ? "an attempt is running"
            : "no attempt is running; resend it, or resolve it to make it final";
    TransactionError error =
        new TransactionError(ErrorCode.UNDECIDED, "id " + id + " has no outcome, and " + state);
    return new CoordinatorReply(
        Status.UNDECIDED, List.of(), error, false, null, null, 0, running, null, Redelivery.NONE);
  }

  static CoordinatorReply ofResults(Status status, List<ShardResult> results) {
    return status == Status.COMMITTED && results.isEmpty()
        ? COMMITTED
        : new CoordinatorReply(status, results, null, false, null, null);
  }

  public static CoordinatorReply ofError(Status status, TransactionError error) {
    return new CoordinatorReply(status, List.of(), error, false, null, null);
  }

  public static CoordinatorReply ofError(Status status, ErrorCode code, String message) {
    return ofError(status, new TransactionError(code, message));
  }

  /** Returns this reply with its results omitted, if it has any. */
  public CoordinatorReply withoutResults() {
    return results == null || results.isEmpty()
        ? this
        : new CoordinatorReply(status, null, error, duplicate, attempt, outcome);
  }

  public CoordinatorReply withImportedOutcome(Outcome imported) {
    return new CoordinatorReply(
        status,
        results,
        error,
        duplicate,
        attempt,
        outcome,
        commitTimeMs,
        running,
        imported,
        redelivery);
  }

  CoordinatorReply withRedelivery(Redelivery newRedelivery) {
    return new CoordinatorReply(
        status,
        results,
        error,
        duplicate,
        attempt,
        outcome,
        commitTimeMs,
        running,
        importedOutcome,
        newRedelivery);
  }

  @Override
  public void encode(ByteWriter writer) {
    boolean isPlainCommit = equals(COMMITTED);
    writer.writeBoolean(isPlainCommit);
    if (isPlainCommit) {
      return;
    }
    writer
        .writeEnum(status)
        .writeOptional(results, (list, output) -> output.writeList(list, ShardResult::encode))
        .writeOptional(error, ErrorCodec::encode)
        .writeBoolean(duplicate)
        .writeOptional(attempt, AttemptId::encode)
        .writeOptional(outcome, (value, output) -> output.writeEnum(value))
        .writeVarint(commitTimeMs)
        .writeBoolean(running)
        .writeOptional(importedOutcome, (imported, output) -> output.writeBytes(imported.toBytes()))
        .writeEnum(redelivery);
  }

  public static CoordinatorReply decode(ByteReader reader) {
    if (reader.readBoolean()) {
      return COMMITTED;
    }
    return new CoordinatorReply(
        reader.readEnum(STATUSES),
        reader.readOptional(input -> input.readList(ShardResult::decode)),
        reader.readOptional(ErrorCodec::decode),
        reader.readBoolean(),
        reader.readOptional(AttemptId::decode),
        reader.readOptional(input -> input.readEnum(STATUSES)),
        reader.readVarint(),
        reader.readBoolean(),
        reader.readOptional(input -> Outcome.decode(new ByteReader(input.readBytes()))),
        reader.readEnum(REDELIVERIES));
  }

  /** Returns the size of the results, with those of an imported outcome. */
  long countResultBytes() {
    Outcome.StoredResults imported = importedOutcome == null ? null : importedOutcome.results();
    return (results == null ? 0 : ShardResult.countBytes(results))
        + (imported == null ? 0 : ShardResult.countBytes(imported.values()));
  }
}
