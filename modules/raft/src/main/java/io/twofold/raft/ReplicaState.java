package io.twofold.raft;

import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.raft.HardState.Provenance;
import io.twofold.raft.OutgoingMessage.Delivery;
import io.twofold.raft.RaftMessage.DataMessage;
import io.twofold.raft.log.GroupLog;
import io.twofold.raft.log.LogEntry;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.Message;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The term, vote, log, configurations and commit index of a replica, which all roles share. */
final class ReplicaState {
  static final int NO_NODE = -1;

  /** Below the version of every configuration, so that it overrides none. */
  private static final long NO_PLACEMENT_VERSION = -1;

  private static final int ENTRY_OVERHEAD_BYTES = 64;
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftReplica.class);

  final int nodeId;
  final EventLoop loop;
  final GroupLog log;
  final Timing timing;
  final CatchUpBandwidth catchUpBandwidth;
  final RaftCounters counters;
  final ConfigurationHistory configurations;
  final Expulsion expulsion;

  private final RaftOptions options;
  private final HardState hardState;
  private KnownPlacement placement;

  /**
   * The bounds of a log that does not continue the checkpoint. Its entries stay on disk until a
   * leader replaces them, since the checkpoint may return, as from a volume that was not mounted.
   */
  private @Nullable HiddenLog hiddenLog;

  private long commitIndex;
  private long appendedByteCount;
  private long recordedConfigurationIndex;

  private long membershipVersion;
  private int pendingSyncCount;
  private int ticksSinceSync;
  private CampaignDelay campaignDelay = CampaignDelay.NONE;
  private boolean closed;

  private record HiddenLog(LogPosition base, LogPosition last) {}

  ReplicaState(RaftOptions options, EventLoop loop, GroupLog log, MeterRegistry meters) {
    this.nodeId = loop.nodeId();
    this.loop = loop;
    this.log = log;
    this.options = options;
    this.expulsion = options.rollbackCheck().getExpulsion();
    this.placement = new KnownPlacement(NO_PLACEMENT_VERSION, options.initialVoters(), List.of());
    this.timing = Timing.of(options.settings());
    this.catchUpBandwidth = options.catchUpBandwidth();
    this.counters = RaftCounters.register(meters);
    this.configurations = new ConfigurationHistory(Configuration.of(options.initialVoters()));
    this.hardState = HardState.fromBytes(log.getHardState());
  }

  /**
   * Reconciles the log with the checkpoint at start-up, since either may be the older one, and
   * returns the checkpoint's index.
   */
  long restore(byte @Nullable [] checkpointMetadata) {
    CheckpointMetadata checkpoint =
        checkpointMetadata == null
            ? new CheckpointMetadata(LogPosition.ORIGIN, getConfiguration())
            : CheckpointMetadata.fromBytes(checkpointMetadata);
    long checkpointIndex = checkpoint.position().index();
    if (checkpointIndex < log.getBaseIndex()) {
      logWarning(
          "the checkpoint ends at index %d but the log begins after %d; recovering from peers"
              .formatted(checkpointIndex, log.getBaseIndex()));
      hiddenLog = new HiddenLog(getPosition(log.getBaseIndex()), getLastPosition());
      log.hideEntries(checkpointIndex, checkpoint.position().term());
    }
    continueAfter(checkpoint);
    for (LogEntry entry : log.getControlEntries()) {
      if (entry.index() > checkpointIndex) {
        configurations.add(entry.index(), Configuration.fromBytes(entry.payload()));
      }
    }
    if (containsEntry(hardState.committedConfiguration)) {
      advanceCommitIndex(hardState.committedConfiguration.index());
    }
    return checkpointIndex;
  }

  /** Continues the log after an installed snapshot. */
  void adoptCheckpoint(CheckpointMetadata checkpoint) {
    discardHiddenLog();
    continueAfter(checkpoint);
  }

  /**
   * Drops the entry at {@code damagedIndex}: with all before it if the checkpoint covers it, and
   * otherwise with the whole log, whose end is remembered. The replica must be closed.
   */
  void discardDamagedEntry(long damagedIndex, long checkpointIndex) {
    if (hiddenLog != null) {
      discardHiddenLog();
    } else if (damagedIndex <= checkpointIndex) {
      log.discardThrough(checkpointIndex);
    } else {
      discardLog(getLastPosition(), getPosition(checkpointIndex));
    }
  }

  private void discardHiddenLog() {
    if (hiddenLog != null) {
      discardLog(hiddenLog.last(), getLastPosition());
      hiddenLog = null;
    }
  }

  private void discardLog(LogPosition last, LogPosition checkpointPosition) {
    if (!isEmpty()) {
      hardState.provenance = Provenance.CHECKPOINT_LOST;
    }
    hardState.discardedPosition = LogPosition.max(last, hardState.discardedPosition);
    saveHardState();
    log.reset(checkpointPosition.index(), checkpointPosition.term());
  }

  /** Continues the log after a durable checkpoint, keeping the entries that extend it. */
  private void continueAfter(CheckpointMetadata checkpoint) {
    LogPosition position = checkpoint.position();
    if (position.term() > getTerm()) {
      saveVote(position.term(), HardState.VOTE_FORFEITED);
    }
    if (!containsEntry(position)) {
      log.reset(position.index(), position.term());
      configurations.truncate(position.index() + 1);
    }
    configurations.add(position.index(), checkpoint.configuration());
    advanceCommitIndex(position.index());
  }

  /** Returns the voters that a learner was created for until it first catches up, or else none. */
  List<Integer> getVotersToJoin() {
    boolean joining =
        hardState.provenance != Provenance.RECOVERED && !options.initialVoters().contains(nodeId);
    return joining ? placement.voters() : List.of();
  }

  /** Returns the voters of the last committed configuration and of all later ones. */
  List<Integer> getVotersToProbe() {
    Set<Integer> nodeIds = new TreeSet<>();
    for (Configuration configuration : configurations.listSince(commitIndex)) {
      nodeIds.addAll(placement.findVotersToProbe(configuration));
    }
    return List.copyOf(nodeIds);
  }

  /** Returns each set whose majority the last committed configuration or a later one requires. */
  List<List<Integer>> listVoterSets() {
    return configurations.listSince(commitIndex).stream()
        .flatMap(configuration -> Stream.of(configuration.voters(), configuration.outgoingVoters()))
        .filter(voters -> !voters.isEmpty())
        .distinct()
        .toList();
  }

  /** Returns the voters that could succeed a leader, the most preferred first. */
  List<Integer> listSuccessors(int leaderNodeId) {
    return placement.voters().stream().filter(voter -> voter != leaderNodeId).toList();
  }

  void setPlacement(KnownPlacement newPlacement) {
    placement = newPlacement;
  }

  CampaignDelay getCampaignDelay() {
    return campaignDelay;
  }

  void setCampaignDelay(CampaignDelay delay) {
    campaignDelay = delay;
  }

  long getTerm() {
    return hardState.term;
  }

  int getVotedFor() {
    return hardState.votedFor;
  }

  void saveVote(long term, int votedFor) {
    Invariants.check(term >= getTerm(), "the term never decreases");
    Invariants.check(
        term > getTerm()
            || getVotedFor() == HardState.NO_VOTE
            || votedFor == getVotedFor()
            || votedFor == HardState.VOTE_FORFEITED,
        "a replica votes once in a term");
    if (term != getTerm() || votedFor != getVotedFor()) {
      hardState.term = term;
      hardState.votedFor = votedFor;
      saveHardState();
    }
  }

  /** Returns whether this disk has never reached a floor (R21). */
  boolean isEmpty() {
    return hardState.provenance == Provenance.NEW;
  }

  boolean mayGroupBeNew() {
    return options.mayBeNew().getAsBoolean();
  }

  /** See {@link RollbackCheck}. An empty replica has no earlier state to return to. */
  @Nullable String findRollbackWaitReason(boolean isOnlyVoter) {
    return isEmpty()
        ? null
        : options.rollbackCheck().findWaitReason(describeStoredReplica(isOnlyVoter));
  }

  RollbackCheck getRollbackCheck() {
    return options.rollbackCheck();
  }

  TermGaps getTermGaps() {
    return hardState.termGaps;
  }

  void saveTermGaps(TermGaps gaps) {
    if (!gaps.equals(hardState.termGaps)) {
      hardState.termGaps = gaps;
      saveHardState();
    }
  }

  /**
   * Until it has recovered, a disk that is behind its sync marker counts as moved: a newer copy has
   * existed.
   */
  void recordIfOutdated() {
    if (log.isBehindSyncMarker()) {
      hardState.syncMarkerLocationId = HardState.OUTDATED_LOCATION;
      saveHardState();
    }
  }

  void reportOpened(boolean isOnlyVoter) {
    options.rollbackCheck().onOpened(describeStoredReplica(isOnlyVoter));
  }

  private RollbackCheck.StoredReplica describeStoredReplica(boolean isOnlyVoter) {
    return new RollbackCheck.StoredReplica(
        LogPosition.max(getLastPosition(), getDiscardedPosition()),
        isOnlyVoter,
        log.isProvenIntact());
  }

  boolean isCheckpointLost() {
    return hiddenLog != null || hardState.provenance == Provenance.CHECKPOINT_LOST;
  }

  /** Returns the end of the log that was discarded with a lost checkpoint, or else the origin. */
  LogPosition getDiscardedPosition() {
    return hiddenLog == null
        ? hardState.discardedPosition
        : LogPosition.max(hiddenLog.last(), hardState.discardedPosition);
  }

  /**
   * Returns the position of the lost checkpoint, as far as the log shows it, or else the origin.
   */
  LogPosition getLostCommitPosition() {
    return hiddenLog == null ? LogPosition.ORIGIN : hiddenLog.base();
  }

  /** Records that the log holds everything that the disk may have lost before this start. */
  void markRecovered() {
    discardHiddenLog();
    hardState.provenance = Provenance.RECOVERED;
    hardState.discardedPosition = LogPosition.ORIGIN;
    hardState.recoveredIncarnation = getIncarnations().get(nodeId);
    hardState.syncMarkerLocationId = log.getSyncMarkerLocationId();
    saveHardState();
    log.markRecovered();
  }

  /** Records the location of a sync marker that has waived the probe, if it is new. */
  void recordSyncMarkerLocation() {
    if (hardState.syncMarkerLocationId != log.getSyncMarkerLocationId()) {
      hardState.syncMarkerLocationId = log.getSyncMarkerLocationId();
      saveHardState();
    }
  }

  /**
   * Returns whether this disk last recovered with a sync marker on another host or in another
   * directory.
   */
  boolean hasSyncMarkerElsewhere() {
    return hardState.syncMarkerLocationId != HardState.UNKNOWN_LOCATION
        && hardState.syncMarkerLocationId != log.getSyncMarkerLocationId();
  }

  /**
   * Returns whether this replica's highest known incarnation has reached its floor on this disk.
   */
  boolean isIncarnationRecovered() {
    return hardState.recoveredIncarnation != Incarnations.NONE
        && hardState.recoveredIncarnation == getIncarnations().get(nodeId);
  }

  Incarnations getIncarnations() {
    return hardState.acceptedIncarnations;
  }

  void acceptIncarnations(Incarnations reported) {
    Incarnations merged = getIncarnations().merge(reported);
    if (!merged.equals(getIncarnations())) {
      hardState.acceptedIncarnations = merged;
      saveHardState();
    }
  }

  private void saveHardState() {
    log.saveHardState(hardState.toBytes());
  }

  long getCommitIndex() {
    return commitIndex;
  }

  void advanceCommitIndex(long index) {
    commitIndex = Math.max(commitIndex, index);
    if (configurations.getLatestIndex() > recordedConfigurationIndex) {
      recordCommittedConfiguration();
    }
  }

  /** Returns an index up to which the log includes the last committed membership change. */
  long getCommittedChangeIndex() {
    return recordedConfigurationIndex;
  }

  /** Returns the version of the last membership change that a restart knows to be complete. */
  long getMembershipVersion() {
    return membershipVersion;
  }

  private void recordCommittedConfiguration() {
    long index = configurations.getIndexAt(commitIndex);
    if (index <= recordedConfigurationIndex) {
      return;
    }
    recordedConfigurationIndex = index;
    if (index > hardState.committedConfiguration.index()) {
      hardState.committedConfiguration = getPosition(index);
      saveHardState();
    }
    Configuration configuration = configurations.getAt(index);

    if (!configuration.isJoint()) {
      whenSynced(() -> membershipVersion = configuration.version());
    }
  }

  Configuration getConfiguration() {
    return configurations.getLatest();
  }

  boolean isCommittedVoter() {
    return configurations.getAt(commitIndex).isVoter(nodeId);
  }

  boolean isConfigurationCommitted() {
    return configurations.getLatestIndex() <= commitIndex;
  }

  LogPosition getPosition(long index) {
    return new LogPosition(log.getTerm(index), index);
  }

  CheckpointMetadata describeCheckpoint(long index) {
    return new CheckpointMetadata(getPosition(index), configurations.getAt(index));
  }

  LogPosition getLastPosition() {
    return getPosition(log.getLastIndex());
  }

  boolean containsEntry(LogPosition position) {
    return position.index() >= log.getBaseIndex()
        && position.index() <= log.getLastIndex()
        && log.getTerm(position.index()) == position.term();
  }

  /** Returns whether a log with {@code position} lacks an entry that this replica has committed. */
  boolean conflictsWithCommitted(LogPosition position) {
    if (position.index() < log.getBaseIndex()) {
      return position.term() > log.getTerm(log.getBaseIndex());
    }
    return position.index() <= commitIndex && !containsEntry(position);
  }

  /**
   * Returns the last index whose entry may equal that of another log which contains {@code bound}.
   * The result is below the base index if no retained entry may.
   */
  long findLastPossibleMatch(LogPosition bound) {
    long low = log.getBaseIndex() - 1;
    long high = Math.min(bound.index(), log.getLastIndex());
    while (low < high) {
      long middle = low + (high - low + 1) / 2;
      if (log.getTerm(middle) <= bound.term()) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Returns the total size of the entries that this replica has written since its start. */
  long getAppendedByteCount() {
    return appendedByteCount;
  }

  /** Returns about how many bytes an entry takes in a message or on disk. */
  static int getSize(LogEntry entry) {
    return entry.payload().length + ENTRY_OVERHEAD_BYTES;
  }

  /** Writes an entry, discarding any at or after its index. */
  void appendEntry(LogEntry entry) {
    Invariants.check(entry.index() > commitIndex, "a committed entry is never overwritten");
    discardHiddenLog();
    if (entry.index() <= log.getLastIndex()) {
      counters.truncations().increment();
      configurations.truncate(entry.index());
    }
    log.append(entry);
    appendedByteCount += getSize(entry);
    if (entry.type() == EntryType.CONFIGURATION) {
      configurations.add(entry.index(), Configuration.fromBytes(entry.payload()));
    }
  }

  /** Runs {@code callback} once all earlier writes are durable, unless the replica is closed. */
  void whenSynced(Runnable callback) {
    pendingSyncCount++;
    log.whenSynced(
        () -> {
          pendingSyncCount--;
          ticksSinceSync = 0;
          if (!closed) {
            callback.run();
          }
        });
  }

  void onTick() {
    if (pendingSyncCount > 0) {
      ticksSinceSync++;
    }
  }

  /** Returns for how many ticks the replica has awaited a sync without any completing. */
  int getTicksSinceSync() {
    return ticksSinceSync;
  }

  /** Sends a message. Only data waits for earlier data. */
  void send(int targetNodeId, RaftMessage message) {
    send(
        targetNodeId, message, message instanceof DataMessage ? Delivery.ORDERED : Delivery.URGENT);
  }

  private void send(int targetNodeId, RaftMessage message, Delivery delivery) {
    loop.send(
        targetNodeId, options.address(), new OutgoingMessage(message, getIncarnations(), delivery));
  }

  /** Sends an empty append that overtakes the queued data. */
  void sendUrgent(int targetNodeId, RaftMessage.Append heartbeat) {
    send(targetNodeId, heartbeat, Delivery.URGENT);
  }

  /** Returns whether a message with {@code payloadBytes} needs {@link #sendFragmented}. */
  boolean needsFragments(long payloadBytes) {
    return payloadBytes > loop.getLimit(Message.MAX_ORDERED_BYTES) / 2;
  }

  /** Sends a message of any size, which unfragmented messages overtake. */
  void sendFragmented(int targetNodeId, DataMessage message) {
    send(targetNodeId, message, Delivery.FRAGMENTED);
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
  }

  void logInfo(String event) {
    LOGGER.info("{} on node {}, term {}: {}", options.groupName(), nodeId, getTerm(), event);
  }

  void logWarning(String event) {
    LOGGER.warn("{} on node {}, term {}: {}", options.groupName(), nodeId, getTerm(), event);
  }

  static int sumSizes(List<LogEntry> entries) {
    int byteCount = 0;
    for (LogEntry entry : entries) {
      byteCount += getSize(entry);
    }
    return byteCount;
  }
}
