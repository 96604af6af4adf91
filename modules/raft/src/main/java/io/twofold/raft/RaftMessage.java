package io.twofold.raft;

import io.twofold.raft.log.LogEntry;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The messages between the replicas of a group.
 *
 * <p>A request that asks for a vote or an acknowledgement carries a random {@code session}, which
 * the reply repeats. The requester draws a new one when it learns that the peer has restarted, and
 * so discards the replies that are still in flight from before the restart (R18). Every message is
 * followed by the incarnations that its sender knows (R37).
 */
sealed interface RaftMessage extends Message {
  /** The first byte of a message. New kinds go last. */
  enum Kind {
    APPEND(Append::decode),
    APPEND_REPLY(AppendReply::decode),
    VOTE_REQUEST(VoteRequest::decode),
    VOTE_GRANT(VoteGrant::decode),
    TERM_NOTICE(reader -> new TermNotice(reader.readVarint())),
    TIMEOUT_NOW(reader -> new TimeoutNow(reader.readVarint())),
    SNAPSHOT_CHUNK(SnapshotChunk::decode),
    SNAPSHOT_REPLY(SnapshotReply::decode),
    PROBE(reader -> new Probe(reader.readLong())),
    PROBE_REPLY(reader -> ProbeReply.decode(reader, false, false)),
    SUPERSEDED(_ -> new Superseded()),
    DAMAGED_PROBE_REPLY(reader -> ProbeReply.decode(reader, true, false)),
    RECOVERING_PROBE_REPLY(reader -> ProbeReply.decode(reader, false, true)),
    FREEZE(_ -> new Freeze());

    private static final Kind[] VALUES = values();

    @SuppressWarnings("ImmutableEnumChecker")
    private final Function<ByteReader, RaftMessage> decoder;

    Kind(Function<ByteReader, RaftMessage> decoder) {
      this.decoder = decoder;
    }
  }

  static RaftMessage decode(ByteReader reader) {
    return reader.readEnum(Kind.VALUES).decoder.apply(reader);
  }

  /** A message with entries or a snapshot's data, whose size has no limit. */
  sealed interface DataMessage extends TermMessage {
    /** Encodes this message, and writes each of its payloads with {@code payloadWriter}. */
    void encode(ByteWriter writer, BiConsumer<ByteWriter, byte[]> payloadWriter);

    @Override
    default void encode(ByteWriter writer) {
      encode(writer, ByteWriter::writeBytes);
    }
  }

  /** A message that is valid in one term only. */
  sealed interface TermMessage extends RaftMessage {
    long term();
  }

  /**
   * Entries that follow {@code previous}, or a heartbeat if there are none.
   *
   * @param round the leader's newest ReadIndex round
   */
  record Append(
      long term,
      long session,
      long round,
      LogPosition previous,
      long commitIndex,
      List<LogEntry> entries)
      implements DataMessage {
    static Append decode(ByteReader reader) {
      long term = reader.readVarint();
      long session = reader.readLong();
      long round = reader.readVarint();
      LogPosition previous = LogPosition.decode(reader);
      long commitIndex = reader.readVarint();
      int entryCount = reader.readVarintAsInt();
      List<LogEntry> entries = new ArrayList<>(Math.min(entryCount, reader.remaining()));
      for (int i = 1; i <= entryCount; i++) {
        long index = previous.index() + i;
        entries.add(
            new LogEntry(index, reader.readVarint(), reader.readByte(), reader.readBytes()));
      }
      return new Append(term, session, round, previous, commitIndex, entries);
    }

    @Override
    public void encode(ByteWriter writer, BiConsumer<ByteWriter, byte[]> payloadWriter) {
      writer.writeEnum(Kind.APPEND).writeVarint(term).writeLong(session).writeVarint(round);
      previous.encode(writer);
      writer.writeVarint(commitIndex).writeVarint(entries.size());
      for (LogEntry entry : entries) {
        writer.writeVarint(entry.term()).writeByte(entry.type());
        payloadWriter.accept(writer, entry.payload());
      }
    }
  }

  /**
   * A follower's cumulative state.
   *
   * @param round the newest ReadIndex round received
   * @param match the last synced entry that is committed or known to equal the leader's
   * @param appliedIndex far below {@code match} while a restarted follower replays its log, and 0
   *     until a new one has reached its floor
   * @param isSpaceCritical whether further entries would use the space that its recovery needs
   */
  record AppendReply(
      long term,
      long session,
      long round,
      LogPosition match,
      long appliedIndex,
      boolean isSpaceCritical,
      @Nullable Rejection rejection)
      implements TermMessage {
    static AppendReply decode(ByteReader reader) {
      return new AppendReply(
          reader.readVarint(),
          reader.readLong(),
          reader.readVarint(),
          LogPosition.decode(reader),
          reader.readVarint(),
          reader.readBoolean(),
          reader.readOptional(Rejection::decode));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeEnum(Kind.APPEND_REPLY).writeVarint(term).writeLong(session).writeVarint(round);
      match.encode(writer);
      writer
          .writeVarint(appliedIndex)
          .writeBoolean(isSpaceCritical)
          .writeOptional(rejection, Rejection::encode);
    }
  }

  /**
   * The follower lacks the leader's entry at {@code previousIndex}.
   *
   * @param hint the follower's last entry that may equal the leader's
   */
  record Rejection(long previousIndex, LogPosition hint) {
    static Rejection decode(ByteReader reader) {
      return new Rejection(reader.readVarint(), LogPosition.decode(reader));
    }

    void encode(ByteWriter writer) {
      hint.encode(writer.writeVarint(previousIndex));
    }
  }

  /** Asks for a vote in {@code term}, or with {@code preVote} about one in the term after it. */
  record VoteRequest(long term, long session, boolean preVote, LogPosition last)
      implements TermMessage {
    static VoteRequest decode(ByteReader reader) {
      return new VoteRequest(
          reader.readVarint(), reader.readLong(), reader.readBoolean(), LogPosition.decode(reader));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeEnum(Kind.VOTE_REQUEST).writeVarint(term).writeLong(session);
      last.encode(writer.writeBoolean(preVote));
    }
  }

  /** Grants the request with this {@code session}. A refusal is silence. */
  record VoteGrant(long term, long session) implements TermMessage {
    static VoteGrant decode(ByteReader reader) {
      return new VoteGrant(reader.readVarint(), reader.readLong());
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeEnum(Kind.VOTE_GRANT).writeVarint(term).writeLong(session);
    }
  }

  /** Answers a request of an earlier term. */
  record TermNotice(long term) implements TermMessage {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeEnum(Kind.TERM_NOTICE).writeVarint(term);
    }
  }

  /** Tells a follower with a complete log to start an election at once, without a pre-vote. */
  record TimeoutNow(long term) implements TermMessage {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeEnum(Kind.TIMEOUT_NOW).writeVarint(term);
    }
  }

  /**
   * One chunk of a snapshot; {@code data} is null in the message after the last chunk.
   *
   * @param acknowledgedCount how many chunks the sender will not repeat
   */
  record SnapshotChunk(
      long term,
      long transferId,
      long sequence,
      long acknowledgedCount,
      byte[] metadata,
      byte @Nullable [] data)
      implements DataMessage {
    static SnapshotChunk decode(ByteReader reader) {
      return new SnapshotChunk(
          reader.readVarint(),
          reader.readLong(),
          reader.readVarint(),
          reader.readVarint(),
          reader.readBytes(),
          reader.readOptional(ByteReader::readBytes));
    }

    @Override
    public void encode(ByteWriter writer, BiConsumer<ByteWriter, byte[]> payloadWriter) {
      writer.writeEnum(Kind.SNAPSHOT_CHUNK).writeVarint(term).writeLong(transferId);
      writer.writeVarint(sequence).writeVarint(acknowledgedCount).writeBytes(metadata);
      writer.writeOptional(data, (bytes, target) -> payloadWriter.accept(target, bytes));
    }
  }

  /**
   * Asks for the chunk {@code nextSequence}, or reports that the transfer has {@link #ENDED}.
   *
   * @param response the answer to the first chunk if {@code nextSequence} is 1, and else empty
   */
  record SnapshotReply(long term, long transferId, long nextSequence, byte[] response)
      implements TermMessage {
    static final long ENDED = 0;

    static SnapshotReply decode(ByteReader reader) {
      return new SnapshotReply(
          reader.readVarint(), reader.readLong(), reader.readVarint(), reader.readBytes());
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeEnum(Kind.SNAPSHOT_REPLY).writeVarint(term).writeLong(transferId);
      writer.writeVarint(nextSequence).writeBytes(response);
    }
  }

  /** Refuses a message because the sender's node has since had a higher incarnation. */
  record Superseded() implements RaftMessage {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeEnum(Kind.SUPERSEDED);
    }
  }

  /** Announces a start with a new incarnation. {@code nonce} proves a reply to be fresh. */
  record Probe(long nonce) implements RaftMessage {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeEnum(Kind.PROBE).writeLong(nonce);
    }
  }

  /** Asks the receiver to probe, because the answers to the sender prove nothing (R302). */
  record Freeze() implements RaftMessage {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeEnum(Kind.FREEZE);
    }
  }

  /**
   * How far the recovery of a replica has come.
   *
   * @param floor bounds all that it has acknowledged before its start. If null, the replica is
   *     frozen: it commits nothing until a recovered majority or an epoch lets it resume.
   */
  record Progress(@Nullable LogPosition floor) {
    static Progress decode(ByteReader reader) {
      return new Progress(reader.readOptional(LogPosition::decode));
    }
  }

  /**
   * A replica's state after it has discarded the prober's earlier votes and acknowledgements. The
   * incarnations that follow it are durable.
   *
   * @param voters the voters of the last committed configuration and of all later ones
   * @param probedVoters while the sender is itself recovering, the newest voters that it has heard
   *     of
   * @param isEmpty whether the sender's disk has never reached a floor
   * @param voterSets see {@link ReplicaState#listVoterSets}
   * @param discarded the end of a log that the sender has lost and not regained, or null
   * @param progress null unless the sender is recovering, and restart epochs are enabled
   */
  record ProbeReply(
      long nonce,
      long term,
      LogPosition last,
      long commitIndex,
      List<Integer> voters,
      List<Integer> probedVoters,
      boolean isEmpty,
      List<List<Integer>> voterSets,
      @Nullable LogPosition discarded,
      @Nullable Progress progress)
      implements RaftMessage {
    static ProbeReply decode(ByteReader reader, boolean hasDiscarded, boolean hasProgress) {
      return new ProbeReply(
          reader.readLong(),
          reader.readVarint(),
          LogPosition.decode(reader),
          reader.readVarint(),
          Configuration.decodeNodeIds(reader),
          Configuration.decodeNodeIds(reader),
          reader.readBoolean(),
          reader.readList(Configuration::decodeNodeIds),
          hasDiscarded || (hasProgress && reader.readBoolean()) ? LogPosition.decode(reader) : null,
          hasProgress ? Progress.decode(reader) : null);
    }

    boolean isFrozen() {
      return progress != null && progress.floor == null;
    }

    boolean isRecovered() {
      return probedVoters.isEmpty();
    }

    @Override
    public void encode(ByteWriter writer) {
      Kind earlierKind = discarded == null ? Kind.PROBE_REPLY : Kind.DAMAGED_PROBE_REPLY;
      writer.writeEnum(progress == null ? earlierKind : Kind.RECOVERING_PROBE_REPLY);
      last.encode(writer.writeLong(nonce).writeVarint(term));
      writer.writeVarint(commitIndex);
      Configuration.encodeNodeIds(voters, writer);
      Configuration.encodeNodeIds(probedVoters, writer);
      writer.writeBoolean(isEmpty).writeList(voterSets, Configuration::encodeNodeIds);
      if (progress != null) {
        writer
            .writeOptional(discarded, LogPosition::encode)
            .writeOptional(progress.floor, LogPosition::encode);
      } else if (discarded != null) {
        discarded.encode(writer);
      }
    }
  }
}
