package io.twofold.transaction;

import io.twofold.model.ShardId;
import io.twofold.replication.Dependencies;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import java.util.List;

/** A message from a coordinator to a participant. It may be lost or replayed (R6). */
public sealed interface ParticipantRequest extends AttemptMessage {
  /** What a participant does after it has locked and run an {@link Execute}'s commands. */
  enum Mode {
    /** Replies at once. */
    LOCK,
    /** Confirms before it replies, because it is the attempt's only participant (R12). */
    CONFIRM,
    /** Makes the attempt's writes and locks on this shard durable, and votes. */
    PREPARE;

    static final Mode[] VALUES = values();
  }

  /** Locks keys and runs commands in order. Answered by Executed or Refused. */
  sealed class Execute extends Flyweight implements ParticipantRequest permits ExecuteBatch {
    /**
     * How long a coordinator waits past the timeout, since a participant's refusal can name the
     * key.
     */
    public static final int GRACE_MS = 100;

    /** The send time of a request whose timeout starts at its arrival. */
    static final int UNTIMED = 0;

    private static final int TYPE = 0;

    final ByteSlice commands = new ByteSlice();
    int requestNumber;
    long lockToken;
    Mode mode = Mode.LOCK;
    long startTimeMs;
    long stepStartTimeMs;
    long catalogVersion;
    int timeoutMs;
    int sendTimeMs = UNTIMED;
    boolean isPreemptible;
    boolean isCommitting;
    int earlierWaitMs;
    boolean isGroup;
    boolean isWaitReported;

    /** By how much a member's step precedes the {@link #stepStartTimeMs} of its batch. */
    int stepAgeMs;

    List<ShardId> otherVoters = List.of();

    /** Whether {@link #commands} outlives the handler of this message. */
    boolean areCommandsImmutable;

    /**
     * Sets every field that has no setter of its own.
     *
     * @param requestNumber ascends over the attempt's Execute and Confirm requests, with gaps; a
     *     repeated number repeats the reply and runs nothing, and a lower one is ignored
     * @param lockToken the token of this participant's previous reply (R11)
     * @param startTimeMs the transaction's age for deadlock resolution, kept across its retries
     * @param stepStartTimeMs the sender's Unix time, which orders the request in lock queues
     * @param catalogVersion a participant with an older catalog ignores the request, which is
     *     resent
     * @param timeoutMs the longest wait for locks
     * @param isPreemptible whether the attempt loses its locks once it keeps a writer waiting
     * @param isCommitting whether the client has asked to commit, so that the attempt cannot idle
     * @param commands a list as {@link Command#encodeList} writes it, which is not copied and must
     *     never change
     */
    public Execute set(
        AttemptRef attempt,
        int requestNumber,
        long lockToken,
        Mode mode,
        long startTimeMs,
        long stepStartTimeMs,
        long catalogVersion,
        int timeoutMs,
        boolean isPreemptible,
        boolean isCommitting,
        ByteSlice commands) {
      setAttempt(attempt);
      this.requestNumber = requestNumber;
      this.lockToken = lockToken;
      this.mode = mode;
      this.startTimeMs = startTimeMs;
      this.stepStartTimeMs = stepStartTimeMs;
      this.catalogVersion = catalogVersion;
      this.timeoutMs = timeoutMs;
      this.isPreemptible = isPreemptible;
      this.isCommitting = isCommitting;
      this.commands.wrap(commands.array(), commands.offset(), commands.length());
      return this;
    }

    /** Moves the request ahead in lock queues by the time that replaced attempts have waited. */
    public Execute setEarlierWaitMs(int earlierWaitMs) {
      this.earlierWaitMs = earlierWaitMs;
      return this;
    }

    /** Starts the timeout at {@code nowMs} on the sender's monotonic clock. */
    public Execute setSendTime(long nowMs) {
      sendTimeMs = (int) nowMs;
      return this;
    }

    int sendTimeMs() {
      return sendTimeMs;
    }

    /** Says that the commands are a write group's, and their operation indexes its members. */
    public Execute setGroup(boolean isGroup) {
      this.isGroup = isGroup;
      return this;
    }

    /** Asks for a {@link ParticipantResponse.Waiting} if the request has to wait for a lock. */
    public Execute setWaitReported(boolean isWaitReported) {
      this.isWaitReported = isWaitReported;
      return this;
    }

    /** Names the {@link OtherVoters} of a prepare, which stores them. */
    public Execute setOtherVoters(List<ShardId> otherVoters) {
      this.otherVoters = otherVoters;
      return this;
    }

    @Override
    public List<ShardId> otherVoters() {
      return otherVoters;
    }

    public boolean isGroup() {
      return isGroup;
    }

    public int earlierWaitMs() {
      return earlierWaitMs;
    }

    public int requestNumber() {
      return requestNumber;
    }

    public long lockToken() {
      return lockToken;
    }

    public Mode mode() {
      return mode;
    }

    public long startTimeMs() {
      return startTimeMs;
    }

    public long stepStartTimeMs() {
      return stepStartTimeMs;
    }

    public long catalogVersion() {
      return catalogVersion;
    }

    public int timeoutMs() {
      return timeoutMs;
    }

    public boolean isPreemptible() {
      return isPreemptible;
    }

    public boolean isCommitting() {
      return isCommitting;
    }

    public ByteSlice commands() {
      return commands;
    }

    /** Moves to the next member of an {@link ExecuteBatch}, and returns whether there is one. */
    public boolean advance() {
      return false;
    }

    /** A prepare names its attempt by the coordinator's term, and its tables by their ids. */
    @Override
    public void recordDependencies(Dependencies dependencies) {
      dependencies.recordPosition(getCoordinator().code(), term(), 0);
      dependencies.recordCatalogVersion(catalogVersion);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE).writeShared(commands.array(), commands.offset(), commands.length());
      LockToken.encode(lockToken, encodeAttempt(writer).writeVarint(requestNumber))
          .writeEnum(mode)
          .writeLong(startTimeMs)
          .writeSignedVarint(stepStartTimeMs - startTimeMs)
          .writeVarint(catalogVersion)
          .writeVarint(timeoutMs)
          .writeInt(sendTimeMs)
          .writeBoolean(isPreemptible)
          .writeBoolean(isCommitting)
          .writeVarint(earlierWaitMs)
          .writeBoolean(isGroup)
          .writeBoolean(isWaitReported);
      OtherVoters.encodeSuffix(otherVoters, writer);
    }

    /** Returns false, and consumes nothing, unless {@code reader} is at an Execute. */
    static boolean readCommands(ByteReader reader, ByteSlice view) {
      if (reader.array()[reader.position()] != TYPE) {
        return false;
      }
      reader.skip(1);
      reader.readBytes(view);
      return true;
    }

    private Execute decode(ByteReader reader) {
      reader.readBytes(commands);
      decodeAttempt(reader);
      requestNumber = reader.readVarintAsInt();
      lockToken = LockToken.decode(reader);
      mode = reader.readEnum(Mode.VALUES);
      startTimeMs = reader.readLong();
      stepStartTimeMs = startTimeMs + reader.readSignedVarint();
      catalogVersion = reader.readVarint();
      timeoutMs = reader.readVarintAsInt();
      sendTimeMs = reader.readInt();
      isPreemptible = reader.readBoolean();
      isCommitting = reader.readBoolean();
      earlierWaitMs = reader.readVarintAsInt();
      isGroup = reader.readBoolean();
      isWaitReported = reader.readBoolean();
      otherVoters = OtherVoters.decodeSuffix(reader);
      areCommandsImmutable = reader.isImmutable();
      return this;
    }
  }

  /**
   * Asks whether everything read so far still holds (R12, R13). Answered by Confirmed or Refused.
   *
   * @param fetchesResults whether the reply is to carry the results that Executed has deferred
   * @param accompaniesBatch whether prepares are about to be replicated, which can prove the
   *     participant's leadership (R205). False before cluster version 8.
   */
  record Confirm(
      AttemptId attempt,
      int requestNumber,
      long lockToken,
      boolean fetchesResults,
      boolean accompaniesBatch)
      implements ParticipantRequest, Immutable {
    private static final int TYPE = 1;
    private static final int FETCHES_RESULTS = 1;
    private static final int ACCOMPANIES_BATCH = 2;

    private static Confirm decode(ByteReader reader) {
      AttemptId attempt = AttemptId.decode(reader);
      int requestNumber = reader.readVarintAsInt();
      long lockToken = LockToken.decode(reader);
      int flags = reader.readByte();
      return new Confirm(
          attempt,
          requestNumber,
          lockToken,
          (flags & FETCHES_RESULTS) != 0,
          (flags & ACCOMPANIES_BATCH) != 0);
    }

    @Override
    public void encode(ByteWriter writer) {
      LockToken.encode(lockToken, encodeHeader(TYPE, writer).writeVarint(requestNumber))
          .writeByte(
              (fetchesResults ? FETCHES_RESULTS : 0) | (accompaniesBatch ? ACCOMPANIES_BATCH : 0));
    }
  }

  /**
   * Commits of one coordinator term with consecutive delivery numbers, of which the accessors show
   * one at a time. Each applies the prepare that matches its token and aborts any other (R6).
   * Answered by Committed.
   */
  final class Commit extends Flyweight implements ParticipantRequest {
    /** The most commits that one message has. */
    public static final int MAX_COUNT = Long.SIZE;

    private static final int TYPE = 2;
    private static final int TYPE_WITH_VOTERS = 6;

    /** Entries of {@link #encodeVoterPosition}. */
    private final ByteSlice voterPositions = new ByteSlice();

    private final ByteReader voterReader = new ByteReader(voterPositions.array());
    private final ByteSlice voteToken = new ByteSlice();
    private final ByteReader laterCommits = new ByteReader(voteToken.array());
    private long lockToken;
    private long deliveryNumber;
    private long stamp;
    private long logTerm;
    private long logIndex;

    /**
     * Starts a message with the position that the coordinator shard has committed (R39). {@link
     * #encodePrefix} follows.
     */
    public static ByteWriter encodePosition(long logTerm, long logIndex, ByteWriter writer) {
      return writer.writeByte(TYPE).writeVarint(logTerm).writeVarint(logIndex);
    }

    /**
     * Like {@link #encodePosition}, with the positions of the commits' other voters. Those show
     * that a voter has lost its prepare, also while the coordinator shard is unreachable (R39).
     *
     * @param voterPositions entries of {@link #encodeVoterPosition}, or none for the format of
     *     cluster version 6
     */
    public static ByteWriter encodePositions(
        long logTerm, long logIndex, ByteSlice voterPositions, ByteWriter writer) {
      return voterPositions.length() == 0
          ? encodePosition(logTerm, logIndex, writer)
          : writer
              .writeByte(TYPE_WITH_VOTERS)
              .writeVarint(logTerm)
              .writeVarint(logIndex)
              .writeBytes(voterPositions);
    }

    /** Writes the position that {@code dependencies} has for the shard with {@code shardCode}. */
    public static void encodeVoterPosition(
        int shardCode, Dependencies dependencies, ByteWriter writer) {
      dependencies.writePosition(shardCode, writer.writeVarint(shardCode));
    }

    /** Decodes, in place, a message that lacks its {@link #encodePosition}. */
    public static Commit decodeWithoutPosition(ByteReader reader) {
      return new Commit().decode(reader);
    }

    /**
     * Continues a message, which needs at least one {@link #encodeEntry}.
     *
     * @param firstNumber counts the commits that one coordinator leader sends to the participant
     */
    public static ByteWriter encodePrefix(AttemptRef attempt, long firstNumber, ByteWriter writer) {
      return writer
          .writeVarint(attempt.coordinatorShard())
          .writeVarint(attempt.term())
          .writeLong(firstNumber);
    }

    /**
     * Adds a commit to a message.
     *
     * @param lockToken a hint that spares the participant a lookup, or {@link LockToken#NONE}
     * @param stamp the commit's position in the change feed, or 0
     */
    public static ByteWriter encodeEntry(
        long sequence, long lockToken, ByteSlice voteToken, long stamp, ByteWriter writer) {
      return writer
          .writeLong(sequence)
          .writeLong(lockToken)
          .writeVarint(stamp)
          .writeBytes(voteToken);
    }

    /** Returns a message of one commit without a hint. */
    public static Commit create(
        AttemptRef attempt, byte[] voteToken, long deliveryNumber, long stamp) {
      Commit commit = new Commit();
      commit.setAttempt(attempt);
      commit.voteToken.wrap(voteToken);
      commit.deliveryNumber = deliveryNumber;
      commit.stamp = stamp;
      return commit;
    }

    /** See {@link #encodePosition}. */
    public Commit setPosition(long logTerm, long logIndex) {
      this.logTerm = logTerm;
      this.logIndex = logIndex;
      return this;
    }

    /** See {@link #encodePositions}. */
    public Commit setVoterPositions(byte[] array, int offset, int length) {
      voterPositions.wrap(array, offset, length);
      return this;
    }

    @Override
    public void recordDependencies(Dependencies dependencies) {
      dependencies.recordPosition(getCoordinator().code(), logTerm, logIndex);
      voterReader.wrap(voterPositions.array(), voterPositions.offset(), voterPositions.length());
      while (voterReader.hasRemaining()) {
        dependencies.readPosition(voterReader.readVarintAsInt(), voterReader);
      }
    }

    /** Moves to the message's next commit, and returns whether there is one. */
    public boolean advance() {
      if (!laterCommits.hasRemaining()) {
        return false;
      }
      deliveryNumber++;
      decodeEntry(coordinatorShard(), term());
      return true;
    }

    /** Shows the lock token that {@code other} shows, and then advances independently. */
    Commit moveTo(Commit other) {
      ByteReader rest = other.laterCommits;
      laterCommits.wrap(rest.array(), rest.position(), rest.remaining());
      lockToken = other.lockToken;
      return this;
    }

    public long lockToken() {
      return lockToken;
    }

    public ByteSlice voteToken() {
      return voteToken;
    }

    public long deliveryNumber() {
      return deliveryNumber;
    }

    public long stamp() {
      return stamp;
    }

    @Override
    public void encode(ByteWriter writer) {
      encodePrefix(
          this, deliveryNumber, encodePositions(logTerm, logIndex, voterPositions, writer));
      encodeEntry(sequence(), lockToken, voteToken, stamp, writer);
      writer.writeRaw(laterCommits.array(), laterCommits.position(), laterCommits.remaining());
    }

    private Commit decodePositions(boolean hasVoters, ByteReader reader) {
      setPosition(reader.readVarint(), reader.readVarint());
      if (hasVoters) {
        reader.readBytes(voterPositions);
      } else {
        setVoterPositions(reader.array(), 0, 0);
      }
      return this;
    }

    private Commit decode(ByteReader reader) {
      int coordinatorShard = reader.readVarintAsInt();
      long term = reader.readVarint();
      deliveryNumber = reader.readLong();
      laterCommits.wrap(reader.array(), reader.position(), reader.remaining());
      decodeEntry(coordinatorShard, term);
      return this;
    }

    private void decodeEntry(int coordinatorShard, long term) {
      setAttempt(coordinatorShard, term, laterCommits.readLong());
      lockToken = laterCommits.readLong();
      stamp = laterCommits.readVarint();
      laterCommits.readBytes(voteToken);
    }
  }

  /**
   * Discards the attempt's writes and releases its locks. It is not answered; a participant that
   * misses it inquires.
   *
   * @param logTerm the sender's term. No log that reaches it can commit the attempt (R3, R39).
   */
  record Abort(AttemptId attempt, long logTerm) implements ParticipantRequest, Immutable {
    private static final int TYPE = 3;

    /** Creates the abort of the leader that has started {@code attempt}. */
    public Abort(AttemptId attempt) {
      this(attempt, attempt.term());
    }

    @Override
    public void recordDependencies(Dependencies dependencies) {
      dependencies.recordPosition(getCoordinator().code(), logTerm, 0);
    }

    @Override
    public void encode(ByteWriter writer) {
      encodeHeader(TYPE, writer).writeVarint(logTerm);
    }
  }

  /** Ends a committed attempt on a participant that gave no vote. It is not answered. */
  record Release(AttemptId attempt, long lockToken) implements ParticipantRequest, Immutable {
    private static final int TYPE = 4;

    @Override
    public void encode(ByteWriter writer) {
      LockToken.encode(lockToken, encodeHeader(TYPE, writer));
    }
  }

  /**
   * Passes through the same queues as the requests before it. Answered at once by Credit.
   *
   * @param attempt names only the coordinator shard and its term
   * @param sendSequence the number of requests that this term has sent to the participant
   */
  record CreditProbe(AttemptId attempt, int sendSequence) implements ParticipantRequest, Immutable {
    private static final int TYPE = 5;

    @Override
    public void encode(ByteWriter writer) {
      encodeHeader(TYPE, writer).writeInt(sendSequence);
    }
  }

  /** Decodes requests in place. Each is valid while its bytes are, and until the next call. */
  final class Decoder {
    private final Execute execute = new Execute();
    private final ExecuteBatch batch = new ExecuteBatch();
    private final Commit commit = new Commit();

    public ParticipantRequest decode(ByteReader reader) {
      int type = reader.readByte();
      return switch (type) {
        case Execute.TYPE -> execute.decode(reader);
        case ExecuteBatch.TYPE -> batch.decodeBatch(reader);
        case Commit.TYPE, Commit.TYPE_WITH_VOTERS ->
            commit.decodePositions(type == Commit.TYPE_WITH_VOTERS, reader).decode(reader);
        case Confirm.TYPE -> Confirm.decode(reader);
        case Abort.TYPE -> new Abort(AttemptId.decode(reader), reader.readVarint());
        case CreditProbe.TYPE -> new CreditProbe(AttemptId.decode(reader), reader.readInt());
        case Release.TYPE -> new Release(AttemptId.decode(reader), LockToken.decode(reader));
        default -> throw new DecodingException("unknown participant request type " + type);
      };
    }
  }

  /** Decodes a copy of the reader's remaining bytes, so that the request can be kept. */
  static ParticipantRequest decode(ByteReader reader) {
    return new Decoder().decode(new ByteReader(reader.readRest().toBytes()));
  }
}
