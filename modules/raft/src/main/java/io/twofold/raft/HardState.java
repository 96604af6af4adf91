package io.twofold.raft;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import org.jspecify.annotations.Nullable;

/** What a replica must have on disk before it answers. {@link ReplicaState} alone changes it. */
final class HardState {
  /** How the replica came by its log. Ordinals are stored. */
  enum Provenance {
    /** It has not yet caught up with its group for the first time. */
    NEW,
    RECOVERED,
    /**
     * It discarded a damaged log, or one without a checkpoint. The sync marker does not show that.
     */
    CHECKPOINT_LOST
  }

  static final int NO_VOTE = -1;

  /** The replica may have voted in this term and forgotten it (R18). */
  static final int VOTE_FORFEITED = -2;

  static final long UNKNOWN_LOCATION = 0;

  /** Matches no host, for a disk that its own host has seen in a later state. */
  static final long OUTDATED_LOCATION = -1;

  long term;

  /** A node id, {@link #NO_VOTE} or {@link #VOTE_FORFEITED}. */
  int votedFor = NO_VOTE;

  Provenance provenance = Provenance.NEW;

  /**
   * The last configuration entry known to be committed. Without it a restarted replica would wait
   * for probe answers from voters that were removed and deleted.
   */
  LogPosition committedConfiguration = LogPosition.ORIGIN;

  /** Where the log ended when it was discarded with a lost checkpoint, until it has recovered. */
  LogPosition discardedPosition = LogPosition.ORIGIN;

  /**
   * The last incarnation that reached its floor on this disk, which a sync marker resumes (R22).
   */
  long recoveredIncarnation = Incarnations.NONE;

  /** The location of the sync marker that can resume {@link #recoveredIncarnation}. */
  long syncMarkerLocationId = UNKNOWN_LOCATION;

  /** Never decrease, and are durable before a probe is answered. */
  Incarnations acceptedIncarnations = Incarnations.EMPTY;

  TermGaps termGaps = TermGaps.NONE;

  static HardState fromBytes(byte @Nullable [] bytes) {
    HardState state = new HardState();
    if (bytes == null) {
      return state;
    }
    ByteReader reader = StoredFormat.createReader(bytes, "the Raft hard state");
    state.term = reader.readVarint();
    state.votedFor = reader.readInt();
    state.provenance = reader.readEnum(Provenance.values());
    state.committedConfiguration = LogPosition.decode(reader);
    if (reader.hasRemaining()) {
      state.discardedPosition = LogPosition.decode(reader);
    }
    if (StoredFormat.hasIncarnations(bytes)) {
      state.recoveredIncarnation = reader.readLong();
      state.acceptedIncarnations = Incarnations.decode(reader);
    }
    if (StoredFormat.hasSyncMarkerLocation(bytes)) {
      state.syncMarkerLocationId = reader.readLong();
    }
    if (reader.hasRemaining()) {
      state.termGaps = TermGaps.decode(reader);
    }
    return state;
  }

  byte[] toBytes() {
    ByteWriter writer = StoredFormat.createWriter();
    writer.writeVarint(term).writeInt(votedFor).writeEnum(provenance);
    committedConfiguration.encode(writer);
    discardedPosition.encode(writer);
    acceptedIncarnations.encode(writer.writeLong(recoveredIncarnation));
    writer.writeLong(syncMarkerLocationId);
    if (!termGaps.isEmpty()) {
      termGaps.encode(writer);
    }
    return writer.toByteArray();
  }
}
