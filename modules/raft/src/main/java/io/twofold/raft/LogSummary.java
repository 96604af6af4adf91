package io.twofold.raft;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * What a replica's disk holds, for the check that precedes an {@link Expulsion} (R40).
 *
 * @param term the replica's current term
 * @param isEmpty whether the disk has never caught up, or has lost its checkpoint since
 * @param hasMoved whether it last recovered on another host, where the original could still start,
 *     or is behind its sync marker
 * @param voterSets those of the last committed configuration and of all later ones
 * @param termGaps is not encoded, and is empty in a decoded summary
 */
public record LogSummary(
    long term,
    LogPosition last,
    boolean isEmpty,
    boolean hasMoved,
    List<VoterSet> voterSets,
    TermGaps termGaps) {
  /**
   * The voters of a configuration, or of one half of a joint one, with that configuration's
   * version.
   */
  public record VoterSet(long version, List<Integer> nodeIds) {}

  static LogSummary of(ReplicaState state) {
    List<VoterSet> voterSets = new ArrayList<>();
    for (Configuration configuration : state.configurations.listSince(state.getCommitIndex())) {
      voterSets.add(new VoterSet(configuration.version(), configuration.voters()));
      if (configuration.isJoint()) {
        voterSets.add(new VoterSet(configuration.version(), configuration.outgoingVoters()));
      }
    }
    return new LogSummary(
        state.getTerm(),
        state.getLastPosition(),
        state.isEmpty() || state.isCheckpointLost(),
        state.hasSyncMarkerElsewhere(),
        voterSets,
        state.getTermGaps());
  }

  /** Returns this summary for a disk that is known to have been replaced by another one. */
  public LogSummary asMoved() {
    return new LogSummary(term, last, isEmpty, true, voterSets, termGaps);
  }

  public static LogSummary decode(ByteReader reader) {
    return new LogSummary(
        reader.readVarint(),
        LogPosition.decode(reader),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readList(
            input -> new VoterSet(input.readVarint(), Configuration.decodeNodeIds(input))),
        TermGaps.NONE);
  }

  public void encode(ByteWriter writer) {
    last.encode(writer.writeVarint(term));
    writer
        .writeBoolean(isEmpty)
        .writeBoolean(hasMoved)
        .writeList(
            voterSets,
            (set, output) ->
                Configuration.encodeNodeIds(set.nodeIds, output.writeVarint(set.version)));
  }
}
