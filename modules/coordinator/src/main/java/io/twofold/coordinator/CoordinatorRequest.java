package io.twofold.coordinator;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import io.twofold.transaction.AttemptId;
import org.jspecify.annotations.Nullable;

/**
 * A validated client request for one coordinator shard.
 *
 * @param attempt the attempt that the request's handle names
 * @param timeoutMs the request's timeout, or for BEGIN the lease
 * @param fingerprint compared with that of the id's outcome; empty matches any
 * @param isBatched whether the reply may lose its results, so that a commit must store them
 * @param isPreemptible see {@link Request.Begin}
 */
public record CoordinatorRequest(
    Kind kind,
    @Nullable String id,
    @Nullable AttemptId attempt,
    int step,
    int timeoutMs,
    byte[] fingerprint,
    Work work,
    boolean isBatched,
    boolean isPreemptible)
    implements Message {
  private static final Kind[] KINDS = Kind.values();

  /** The kinds of {@link Request}, and those that only nodes send. */
  public enum Kind {
    ONE_SHOT,
    BEGIN,
    EXECUTE,
    COMMIT,
    ROLLBACK,
    ABANDON,
    RESOLVE,
    GET_OUTCOME,
    /** Makes the shard refuse work bound to a catalog older than that of {@code work}. */
    REQUIRE_CATALOG_VERSION,
    /**
     * Stands for a request that cannot run under its id, because it only reads or does not fit the
     * schemas. It waits for a commit in progress, and gets the id's outcome or UNDECIDED.
     */
    CHECK_ID,
    /**
     * Gives the id another cluster's outcome, unless it has a final one. See {@link OutcomeImport}.
     */
    IMPORT_OUTCOME,
    /** Raises the expiry watermark to another cluster's. */
    IMPORT_WATERMARK,
    /** A call to the shard's part of the change feed, encoded in {@code fingerprint}. */
    FEED
  }

  public CoordinatorRequest(
      Kind kind,
      @Nullable String id,
      @Nullable AttemptId attempt,
      int step,
      int timeoutMs,
      byte[] fingerprint,
      Work work) {
    this(kind, id, attempt, step, timeoutMs, fingerprint, work, false, false);
  }

  public CoordinatorRequest withTimeoutMs(int newTimeoutMs) {
    return new CoordinatorRequest(
        kind, id, attempt, step, newTimeoutMs, fingerprint, work, isBatched, isPreemptible);
  }

  /** Returns whether running the request, or the step that it stands for, can decide its id. */
  public boolean canDecide() {
    return switch (kind) {
      case BEGIN, ABANDON, GET_OUTCOME -> false;
      case CHECK_ID -> attempt != null;
      default -> id != null;
    };
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeEnum(kind)
        .writeOptional(id, (text, output) -> output.writeString(text))
        .writeOptional(attempt, AttemptId::encode)
        .writeVarint(step)
        .writeVarint(timeoutMs)
        .writeBytes(fingerprint);
    work.encode(writer);
    writer.writeBoolean(isBatched).writeBoolean(isPreemptible);
  }

  public static CoordinatorRequest decode(ByteReader reader) {
    return new CoordinatorRequest(
        reader.readEnum(KINDS),
        reader.readOptional(ByteReader::readString),
        reader.readOptional(AttemptId::decode),
        reader.readVarintAsInt(),
        reader.readVarintAsInt(),
        reader.readBytes(),
        Work.decode(reader),
        reader.readBoolean(),
        reader.readBoolean());
  }
}
