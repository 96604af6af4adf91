package io.twofold.snapshot.cut;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.Command;
import io.twofold.transaction.CommandResults;
import io.twofold.transaction.ScanPage;
import java.util.List;

/**
 * A request to a replica of one shard, about its view in one cut.
 *
 * @param token for RELEASE and SETTLE the view's token from the response to OPEN, since a replayed
 *     OPEN makes another view; afterwards the id of a {@link Lease}
 */
public record ShardRequest(Kind kind, long cutId, long token, byte[] body) implements Message {
  private static final Kind[] KINDS = Kind.values();

  /** What is asked. */
  public enum Kind {
    /**
     * Succeeds if an OPEN could. The body says whether the cut is for a backup, and is empty before
     * a MARK.
     */
    PROBE,
    /**
     * Opens the view, and returns its token and catalog version. A coordinator shard first holds
     * its commit decisions back, and adds its feed state.
     */
    OPEN,
    /**
     * Raises the feed watermark to the body, and ends that hold. Returns the view's commit records
     * if the shard has decided no commit since.
     */
    RELEASE,
    /** Makes the view readable. The body is a {@link InDoubtResolution}. */
    SETTLE,
    /** Closes the view of a cut that has failed. */
    CANCEL,
    GET_CATALOG,
    /** Returns a {@link ScanPage} of committed records. The body holds the range's two keys. */
    READ,
    /** Runs the {@link Reads} in the body. Returns their results, or none if they are too large. */
    EXECUTE,
    RENEW,
    /** Ends a lease, and with the last one the view. */
    CLOSE,
    /** Like OPEN without a view, for a {@link LogCut}. SETTLE then returns the log position. */
    MARK
  }

  /** The vote of a committed attempt whose commit the shard may not have applied. */
  public record Vote(AttemptId attempt, byte[] token) {}

  /** The shard's votes in the commit records of the cut, and those who will read it. */
  public record InDoubtResolution(List<Vote> votes, List<Lease> leases) implements Message {
    public static InDoubtResolution decode(ByteReader reader) {
      return new InDoubtResolution(
          reader.readList(input -> new Vote(AttemptId.decode(input), input.readBytes())),
          reader.readList(Lease::decode));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeList(
          votes,
          (vote, output) -> {
            vote.attempt.encode(output);
            output.writeBytes(vote.token);
          });
      writer.writeList(leases, Lease::encode);
    }
  }

  /**
   * Commands that only read, bound to the catalog of the cut.
   *
   * @param maxResultBytes larger results are only measured
   * @param callId a random number by which the replica recognizes resends
   */
  public record Reads(
      long catalogVersion, List<Command> commands, long maxResultBytes, long timeoutMs, long callId)
      implements Message {
    public static Reads decode(ByteReader reader) {
      return new Reads(
          reader.readVarint(),
          Command.decodeList(reader),
          reader.readVarint(),
          reader.readVarint(),
          reader.readLong());
    }

    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeVarint(catalogVersion)
          .writeList(commands, Command::encode)
          .writeVarint(maxResultBytes)
          .writeVarint(timeoutMs)
          .writeLong(callId);
    }
  }

  /**
   * The answer to {@link Reads}.
   *
   * @param byteCount the size of the results, or of as many as exceed any reply
   * @param results one for each command, or none if they were only measured
   */
  public record ReadResults(long byteCount, List<byte[]> results) implements Message {
    public static ReadResults decode(ByteReader reader) {
      return new ReadResults(reader.readVarint(), CommandResults.decode(reader));
    }

    @Override
    public void encode(ByteWriter writer) {
      CommandResults.encode(results, writer.writeVarint(byteCount));
    }
  }

  public ShardRequest(Kind kind, long cutId, long token) {
    this(kind, cutId, token, new byte[0]);
  }

  /** Returns the request for a resend, which must not run past the deadline of the first send. */
  ShardRequest shortenTimeout(long elapsedMs) {
    if (kind != Kind.EXECUTE) {
      return this;
    }
    Reads reads = Reads.decode(new ByteReader(body));
    Reads shortened =
        new Reads(
            reads.catalogVersion,
            reads.commands,
            reads.maxResultBytes,
            Math.max(1, reads.timeoutMs - elapsedMs),
            reads.callId);
    return new ShardRequest(kind, cutId, token, shortened.toBytes());
  }

  public static ShardRequest decode(ByteReader reader) {
    return new ShardRequest(
        reader.readEnum(KINDS), reader.readLong(), reader.readLong(), reader.readBytes());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeEnum(kind).writeLong(cutId).writeLong(token).writeBytes(body);
  }
}
