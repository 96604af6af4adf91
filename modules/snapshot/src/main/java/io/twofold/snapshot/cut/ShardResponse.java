package io.twofold.snapshot.cut;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ErrorCodec;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The answer to a {@link ShardRequest}: a body, or an error. */
public record ShardResponse(@Nullable TransactionError error, byte[] body) implements Message {
  private static final Logger LOG = LoggerFactory.getLogger(ShardResponse.class);

  public static ShardResponse ofSuccess(Message body) {
    return new ShardResponse(null, body.toBytes());
  }

  /** Returns the response for a {@link TwofoldException}, which a future may have wrapped. */
  public static ShardResponse ofFailure(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof TwofoldException expected) {
      return new ShardResponse(expected.getError(), new byte[0]);
    }
    LOG.error("A request for a snapshot or the feed failed unexpectedly", failure);
    return ofFailure(TwofoldException.unavailable("internal error; see the node's log"));
  }

  /** Like {@link #ofFailure}, for a client. */
  public static Reply toFailureReply(Throwable failure) {
    return Reply.ofError(
        null,
        failure.getCause() instanceof TwofoldException cause ? cause.getStatus() : Status.RETRY,
        requireNonNull(ofFailure(failure).error()));
  }

  public static TwofoldException createError(ErrorCode code, ShardId shard, String cause) {
    return new TwofoldException(
        Status.RETRY, new TransactionError(code, "no snapshot of shard " + shard + ": " + cause));
  }

  /** Returns the body of an encoded response, or throws its error as a {@link TwofoldException}. */
  public static ByteReader decodeBody(ByteReader reader) {
    TransactionError error = reader.readOptional(ErrorCodec::decode);
    if (error != null) {
      boolean isRejection = error.operationIndex() != TransactionError.NO_OPERATION;
      throw new TwofoldException(isRejection ? Status.ABORTED : Status.RETRY, error);
    }
    return new ByteReader(reader.readBytes());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeOptional(error, ErrorCodec::encode).writeShared(body);
  }
}
