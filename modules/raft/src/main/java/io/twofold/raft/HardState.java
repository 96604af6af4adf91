package io.twofold.raft;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a replica must have on disk before it answers a vote request.
 *
 * @param votedFor a node id, {@link #NO_VOTE} or {@link #VOTE_FORFEITED}
 * @param committedConfiguration the last configuration entry known to be committed. Without it a
 *     restarted replica would wait for probe answers from voters that were removed and deleted.
 * @param discardedPosition where the log ended when it was discarded with a lost checkpoint, until
 *     the replica has recovered
 */
record HardState(
    long term,
    int votedFor,
    Provenance provenance,
    LogPosition committedConfiguration,
    LogPosition discardedPosition) {
  /** How the replica came by its log. Ordinals are stored. */
  enum Provenance {
    /** It has not yet caught up with its group for the first time. */
    NEW,
    RECOVERED,
    /** It discarded its log after losing its checkpoint, which the witness does not record. */
    CHECKPOINT_LOST
  }

  static final int NO_VOTE = -1;

  /** The replica may have voted in this term and forgotten it (R18). */
  static final int VOTE_FORFEITED = -2;

  static HardState fromBytes(byte @Nullable [] bytes) {
    if (bytes == null) {
      return new HardState(0, NO_VOTE, Provenance.NEW, LogPosition.ORIGIN, LogPosition.ORIGIN);
    }
    ByteReader reader = StoredFormat.createReader(bytes, "the Raft hard state");
    return new HardState(
        reader.readVarint(),
        reader.readInt(),
        reader.readEnum(Provenance.values()),
        LogPosition.decode(reader),
        reader.hasRemaining() ? LogPosition.decode(reader) : LogPosition.ORIGIN);
  }

  HardState withVote(long newTerm, int newVotedFor) {
    return new HardState(
        newTerm, newVotedFor, provenance, committedConfiguration, discardedPosition);
  }

  HardState withCheckpointLost(LogPosition last) {
    return new HardState(
        term,
        votedFor,
        Provenance.CHECKPOINT_LOST,
        committedConfiguration,
        LogPosition.max(last, discardedPosition));
  }

  HardState withRecoveryComplete() {
    return new HardState(
        term, votedFor, Provenance.RECOVERED, committedConfiguration, LogPosition.ORIGIN);
  }

  HardState withCommittedConfiguration(LogPosition position) {
    return new HardState(term, votedFor, provenance, position, discardedPosition);
  }

  byte[] toBytes() {
    ByteWriter writer = StoredFormat.createWriter();
    committedConfiguration.encode(
        writer.writeVarint(term).writeInt(votedFor).writeEnum(provenance));
    if (provenance == Provenance.CHECKPOINT_LOST) {
      discardedPosition.encode(writer);
    }
    return writer.toByteArray();
  }
}
