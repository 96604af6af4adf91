package io.twofold.coordinator;

import io.twofold.coordinator.feed.FeedCall;
import io.twofold.coordinator.outcome.Outcome;
import io.twofold.coordinator.outcome.Retention;
import io.twofold.model.Limits;
import io.twofold.model.TimeRanges;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import io.twofold.transaction.AttemptId;
import org.jspecify.annotations.Nullable;

/** A validated request for one coordinator shard. */
public sealed interface CoordinatorRequest extends Message {
  /** The fingerprint that matches every outcome. */
  byte[] ANY_FINGERPRINT = {};

  /** Returns the transaction id whose outcome, if there is one, answers the request. */
  default @Nullable String id() {
    return null;
  }

  /** Returns the attempt that the request's handle names. */
  default @Nullable AttemptId attempt() {
    return null;
  }

  /** Returns what is compared with the fingerprint of the id's outcome. */
  default byte[] fingerprint() {
    return ANY_FINGERPRINT;
  }

  default Work work() {
    return Work.NONE;
  }

  default int timeoutMs() {
    return Limits.DEFAULT_TIMEOUT_MS;
  }

  /** Returns whether the reply may lose its results, so that a commit must store them. */
  default boolean isBatched() {
    return false;
  }

  /** Returns whether the transaction that this starts loses its locks to a waiting writer. */
  default boolean isPreemptible() {
    return false;
  }

  /** Returns null unless the request is, or stands for, a commit step with operations. */
  default @Nullable CommitStep commitStep() {
    return null;
  }

  /** Returns a copy whose work, if it has any, stops after {@code newTimeoutMs}. */
  default CoordinatorRequest withTimeoutMs(int newTimeoutMs) {
    return this;
  }

  /** Returns a copy whose work, if it has any, is {@code newWork}. */
  default CoordinatorRequest withWork(Work newWork) {
    return this;
  }

  default boolean startsTransaction() {
    return this instanceof OneShot || this instanceof Begin;
  }

  /** Returns whether running the request, or the step that it stands for, can decide its id. */
  default boolean canDecide() {
    return switch (this) {
      case Begin _, GetOutcome _ -> false;
      case CheckId check -> check.attempt != null;
      case Step step -> step.id != null && step.action != Action.ABANDON;
      default -> id() != null;
    };
  }

  /**
   * A whole transaction. One that only reads has no {@code id}.
   *
   * @param callId equal in all copies that a gateway sends for one client request
   */
  record OneShot(
      @Nullable String id,
      int timeoutMs,
      Work work,
      boolean isBatched,
      boolean isPreemptible,
      int callId)
      implements CoordinatorRequest {
    @Override
    public byte[] fingerprint() {
      return work.fingerprint();
    }

    @Override
    public OneShot withWork(Work newWork) {
      return new OneShot(id, timeoutMs, newWork, isBatched, isPreemptible, callId);
    }

    @Override
    public OneShot withTimeoutMs(int newTimeoutMs) {
      return new OneShot(id, newTimeoutMs, work, isBatched, isPreemptible, callId);
    }

    @Override
    public void encode(ByteWriter writer) {
      work.encode(writeHeader(writer, 0, id).writeVarint(timeoutMs));
      writer.writeBoolean(isBatched).writeBoolean(isPreemptible).writeInt(callId);
    }
  }

  /** Starts an interactive transaction. */
  record Begin(
      @Nullable String id, int leaseMs, byte[] fingerprint, boolean isPreemptible, long ownerId)
      implements CoordinatorRequest {
    @Override
    public void encode(ByteWriter writer) {
      writeHeader(writer, 1, id)
          .writeVarint(leaseMs)
          .writeBytes(fingerprint)
          .writeBoolean(isPreemptible)
          .writeLong(ownerId);
    }
  }

  /** What a {@link Step} does. */
  enum Action {
    EXECUTE,
    COMMIT,
    ROLLBACK,
    ABANDON
  }

  /**
   * A request with the handle of an interactive transaction.
   *
   * @param ownerId 0 for a caller that may use any handle, or else what its {@link Begin} had
   */
  record Step(
      @Nullable String id,
      AttemptId attempt,
      Action action,
      int number,
      int timeoutMs,
      Work work,
      @Nullable CommitStep commitStep,
      long ownerId)
      implements CoordinatorRequest {
    private static final Action[] ACTIONS = Action.values();

    @Override
    public Step withWork(Work newWork) {
      return new Step(id, attempt, action, number, timeoutMs, newWork, commitStep, ownerId);
    }

    @Override
    public Step withTimeoutMs(int newTimeoutMs) {
      return new Step(id, attempt, action, number, newTimeoutMs, work, commitStep, ownerId);
    }

    @Override
    public void encode(ByteWriter writer) {
      attempt.encode(writeHeader(writer, 2, id));
      work.encode(writer.writeEnum(action).writeVarint(number).writeVarint(timeoutMs));
      writer.writeOptional(commitStep, CommitStep::encode).writeLong(ownerId);
    }
  }

  /** Aborts an id, unless it has an outcome. */
  record Resolve(String id) implements CoordinatorRequest {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(3).writeString(id);
    }
  }

  /** Gets the id's outcome or UNDECIDED. */
  record GetOutcome(String id) implements CoordinatorRequest {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(4).writeString(id);
    }
  }

  /**
   * Stands for a request that cannot run under its id, because it only reads or does not fit the
   * schemas. It waits for a commit in progress, and gets the id's outcome or UNDECIDED.
   *
   * @param attempt null for a one-shot request, which then conflicts with every logged request
   * @param stepNumber that of an {@link Action#EXECUTE} step, or 0
   * @param ownerId as in a {@link Step}, but 0 before cluster version 7
   */
  record CheckId(
      @Nullable String id,
      @Nullable AttemptId attempt,
      int stepNumber,
      int timeoutMs,
      @Nullable CommitStep commitStep,
      long ownerId)
      implements CoordinatorRequest {
    private static final byte[] UNMATCHED_FINGERPRINT = {1};

    @Override
    public byte[] fingerprint() {
      return attempt == null ? UNMATCHED_FINGERPRINT : ANY_FINGERPRINT;
    }

    @Override
    public CheckId withTimeoutMs(int newTimeoutMs) {
      return new CheckId(id, attempt, stepNumber, newTimeoutMs, commitStep, ownerId);
    }

    @Override
    public void encode(ByteWriter writer) {
      writeHeader(writer, ownerId == OwnerIds.NONE ? 5 : 11, id)
          .writeOptional(attempt, AttemptId::encode)
          .writeVarint(stepNumber)
          .writeVarint(timeoutMs)
          .writeOptional(commitStep, CommitStep::encode);
      if (ownerId != OwnerIds.NONE) {
        writer.writeLong(ownerId);
      }
    }
  }

  /** Makes the shard refuse work that is bound to a catalog older than {@code version}. */
  record RequireCatalogVersion(long version) implements CoordinatorRequest {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(6).writeVarint(version);
    }
  }

  /** Gives the id another cluster's outcome, unless it has a final one. */
  record ImportOutcome(String id, Outcome outcome) implements CoordinatorRequest {
    @Override
    public byte[] fingerprint() {
      return outcome.fingerprint();
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(7).writeString(id).writeBytes(outcome.toBytes());
    }
  }

  /** Expires the ids below another cluster's watermark that have no outcome in this one. */
  record ImportWatermark(long watermarkMs) implements CoordinatorRequest {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(8).writeLong(watermarkMs);
    }
  }

  /** Like {@link ImportWatermark}, for the times that stayed expired above a lowered watermark. */
  record ImportExpiredTimes(TimeRanges times) implements CoordinatorRequest {
    @Override
    public void encode(ByteWriter writer) {
      Retention.encodeTimes(times, writer.writeByte(12));
    }
  }

  /**
   * Deletes the stored results or the error's message of the id, and gets its outcome or UNDECIDED.
   */
  record ForgetResults(String id) implements CoordinatorRequest {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(10).writeString(id);
    }
  }

  /** A call to the shard's part of the change feed. */
  record Feed(int timeoutMs, FeedCall call) implements CoordinatorRequest {
    @Override
    public void encode(ByteWriter writer) {
      call.encode(writer.writeByte(9).writeVarint(timeoutMs));
    }
  }

  static CoordinatorRequest decode(ByteReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case 0 ->
          new OneShot(
              readId(reader),
              reader.readVarintAsInt(),
              Work.decode(reader),
              reader.readBoolean(),
              reader.readBoolean(),
              reader.readInt());
      case 1 ->
          new Begin(
              readId(reader),
              reader.readVarintAsInt(),
              reader.readBytes(),
              reader.readBoolean(),
              reader.readLong());
      case 2 ->
          new Step(
              readId(reader),
              AttemptId.decode(reader),
              reader.readEnum(Step.ACTIONS),
              reader.readVarintAsInt(),
              reader.readVarintAsInt(),
              Work.decode(reader),
              reader.readOptional(CommitStep::decode),
              reader.readLong());
      case 3 -> new Resolve(reader.readString());
      case 4 -> new GetOutcome(reader.readString());
      case 5, 11 ->
          new CheckId(
              readId(reader),
              reader.readOptional(AttemptId::decode),
              reader.readVarintAsInt(),
              reader.readVarintAsInt(),
              reader.readOptional(CommitStep::decode),
              type == 5 ? OwnerIds.NONE : reader.readLong());
      case 6 -> new RequireCatalogVersion(reader.readVarint());
      case 7 ->
          new ImportOutcome(
              reader.readString(), Outcome.decode(new ByteReader(reader.readBytes())));
      case 8 -> new ImportWatermark(reader.readLong());
      case 9 -> new Feed(reader.readVarintAsInt(), FeedCall.decode(reader));
      case 10 -> new ForgetResults(reader.readString());
      case 12 -> new ImportExpiredTimes(Retention.decodeTimes(reader));
      default -> throw new DecodingException("unknown coordinator request type " + type);
    };
  }

  private static ByteWriter writeHeader(ByteWriter writer, int type, @Nullable String id) {
    return writer.writeByte(type).writeOptional(id, (text, output) -> output.writeString(text));
  }

  private static @Nullable String readId(ByteReader reader) {
    return reader.readOptional(ByteReader::readString);
  }
}
