package io.twofold.raft;

import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.raft.RaftMessage.Append;
import io.twofold.raft.RaftMessage.AppendReply;
import io.twofold.raft.RaftMessage.Freeze;
import io.twofold.raft.RaftMessage.Probe;
import io.twofold.raft.RaftMessage.ProbeReply;
import io.twofold.raft.RaftMessage.SnapshotChunk;
import io.twofold.raft.RaftMessage.SnapshotReply;
import io.twofold.raft.RaftMessage.Superseded;
import io.twofold.raft.RaftMessage.TermMessage;
import io.twofold.raft.RaftMessage.TermNotice;
import io.twofold.raft.RaftMessage.TimeoutNow;
import io.twofold.raft.RaftMessage.VoteGrant;
import io.twofold.raft.RaftMessage.VoteRequest;
import io.twofold.raft.log.GroupLog;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.UrgentHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The local replica of one Raft group. It dispatches messages, votes, and alone changes the role:
 *
 * <pre>
 * follower, candidate -> pre-vote candidate   on an election timeout
 * pre-vote candidate  -> candidate            on a quorum of pre-votes
 * follower            -> candidate            on the leader's TimeoutNow, or to take over
 * candidate           -> leader               on a quorum of votes
 * candidate           -> follower             on a message from this term's leader
 * leader              -> follower             on a silent quorum or a failed handover
 * any                 -> follower             on a higher term, or when its incarnation is refused
 * </pre>
 */
public final class RaftReplica implements RaftGroup {
  private static final int MAX_TIMEOUT_MULTIPLIER = 8;

  /** How much longer the other voters of a new group wait, so that the preferred one wins. */
  private static final int BOOTSTRAP_TIMEOUT_MULTIPLIER = 2;

  private final ReplicaState state;
  private final StateMachine stateMachine;
  private final Applier applier;
  private final Checkpointer checkpointer;
  private final SnapshotReceiver snapshotReceiver;
  private final DiskRecovery recovery;
  private final ProbeResponder probeResponder;
  private final VoteConfirmation voteConfirmation;

  private final List<Cancellable> registrations = new ArrayList<>();

  private RaftRole role;
  private CampaignDelay campaignDelay = CampaignDelay.NONE;

  /** The elections started since a leader was last known. Each lengthens the next timeout. */
  private int electionCount;

  /** The node to hand over to as soon as the current campaign is won. */
  private int successorNodeId = ReplicaState.NO_NODE;

  private @Nullable PendingRepair pendingRepair;

  /** The last request that {@link #voteConfirmation} has delayed. */
  private @Nullable DelayedVote delayedVote;

  private record DelayedVote(int candidateNodeId, VoteRequest request) {}

  private record PendingRepair(long damagedIndex, Runnable onRepaired) {}

  private RaftReplica(ReplicaState state, StateMachine stateMachine, long checkpointIndex) {
    this.state = state;
    this.stateMachine = stateMachine;
    this.applier = new Applier(state, stateMachine, checkpointIndex, this::onApplied);
    this.checkpointer = new Checkpointer(state, stateMachine, applier);
    this.snapshotReceiver = new SnapshotReceiver(state, stateMachine, applier, checkpointer);
    this.recovery = new DiskRecovery(state, stateMachine::getInheritance, this::becomeFollower);
    this.voteConfirmation = new VoteConfirmation(state);
    this.probeResponder = new ProbeResponder(state, recovery);
    int timeoutMultiplier = state.getTerm() == 0 ? BOOTSTRAP_TIMEOUT_MULTIPLIER : 1;
    this.role = new Follower(state, applier, timeoutMultiplier, this::onElectionTimeout);
  }

  /** Starts a replica. The state machine gets no leadership or apply call before this returns. */
  public static RaftGroup start(
      RaftOptions options,
      EventLoop loop,
      GroupLog log,
      StateMachine stateMachine,
      MeterRegistry meters) {
    ReplicaState state = new ReplicaState(options, loop, log, meters);
    long checkpointIndex = state.restore(stateMachine.getCheckpointMetadata());
    RaftReplica replica = new RaftReplica(state, stateMachine, checkpointIndex);
    replica.registrations.add(
        loop.register(options.address(), new UrgentHandler(replica::onMessage)));
    replica.registrations.add(loop.scheduleRepeating(state.timing.tickMs(), replica::onTick));
    replica.registrations.add(loop.schedule(0, replica::beginRecovery));
    return replica;
  }

  /**
   * Returns the checkpoint metadata for a new group whose state is given, as after a restore. The
   * state counts as the first entry, so that a replica without it needs a snapshot.
   */
  public static byte[] createInitialCheckpointMetadata(List<Integer> voters) {
    return new CheckpointMetadata(new LogPosition(1, 1), Configuration.of(voters)).toBytes();
  }

  @Override
  public long propose(byte[] command) {
    if (role instanceof Leader leader) {
      return leader.propose(command);
    }
    throw new IllegalStateException("propose was called on a replica that does not lead");
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    if (role instanceof Leader leader) {
      leader.confirmLeadership(callback);
    }
  }

  @Override
  public void transferLeadership(int targetNodeId) {
    if (role instanceof Leader leader) {
      leader.transferLeadership(targetNodeId);
    }
  }

  @Override
  public boolean tryTakeOverLeadership() {
    boolean isReady =
        role instanceof Follower
            && role.hasLiveLeader()
            && canCampaign()
            && !applier.isBehind()
            && state.getTicksSinceSync() <= 1;
    if (isReady) {
      state.logInfo("campaigning because leader " + role.getLeaderNodeId() + " is impaired");
      state.counters.takeovers().increment();
      becomeCandidate();
    }
    return isReady;
  }

  @Override
  public void setCampaignDelay(CampaignDelay delay) {
    campaignDelay = delay;
  }

  @Override
  public void changeMembership(long version, List<Integer> voters) {
    if (role instanceof Leader leader) {
      leader.changeMembership(version, voters, true);
    }
  }

  @Override
  public void addLearners(long version, List<Integer> voters) {
    if (role instanceof Leader leader) {
      leader.changeMembership(version, voters, false);
    }
  }

  @Override
  public void repairLog(long index, Runnable onRepaired) {
    if (pendingRepair == null || index > pendingRepair.damagedIndex()) {
      pendingRepair = new PendingRepair(index, onRepaired);
      checkpointer.requestCheckpoint();
    }
  }

  @Override
  public LogSummary describeLog() {
    return LogSummary.of(state);
  }

  @Override
  public void proposeLast(byte[] command) {
    if (!(role instanceof Leader leader)) {
      throw new IllegalStateException("proposeLast was called on a replica that does not lead");
    }
    leader.proposeLast(command, () -> state.loop.execute(() -> restartTerm(leader)));
  }

  private void restartTerm(Leader leader) {
    if (leader.equals(role)) {
      becomeFollower();
      if (canCampaign()) {
        becomeCandidate();
      }
    }
  }

  @Override
  public byte[] encodeCheckpointMetadata(long index) {
    return state.describeCheckpoint(index).toBytes();
  }

  @Override
  public void installInheritedState(
      byte[] metadata, BiConsumer<Runnable, Runnable> installer, Runnable onEnded) {
    if (state.isClosed() || state.log.getLastIndex() > 0 || snapshotReceiver.isInstalling()) {
      onEnded.run();
      return;
    }
    snapshotReceiver.abort();
    snapshotReceiver.install(
        installer,
        CheckpointMetadata.fromBytes(metadata),
        () -> {
          if (!role.hasLiveLeader()) {
            // Restarts the election timer, so that the preferred voter wins.
            becomeFollower();
          }
          onEnded.run();
        });
  }

  @Override
  public boolean tryCampaignForFirstTerm() {
    boolean isFirstTerm =
        !state.isClosed()
            && canCampaign()
            && !role.hasLiveLeader()
            && state.log.getLastIndex() == state.log.getBaseIndex()
            && state.getTerm() == state.getLastPosition().term();
    if (isFirstTerm && role instanceof Candidate candidate) {
      candidate.requestMissingVotes();
    } else if (isFirstTerm) {
      becomePreVoteCandidate();
    }
    return isFirstTerm;
  }

  @Override
  public void updatePlacement(KnownPlacement placement) {
    state.setPlacement(placement);
  }

  @Override
  public long getIncarnation(int nodeId) {
    return state.getIncarnations().get(nodeId);
  }

  @Override
  public RaftStatus getStatus() {
    return new RaftStatus(
        state.getTerm(),
        role.getLeaderNodeId(),
        state.getCommitIndex(),
        applier.getAppliedIndex(),
        state.getConfiguration().voters(),
        state.getConfiguration().hasQuorum(nodeId -> nodeId == state.nodeId),
        state.getMembershipVersion(),
        role instanceof Leader leader ? leader.getCaughtUpNodeIds() : List.of(),
        getReleasableIndex() < Long.MAX_VALUE,
        recovery.getStallReason());
  }

  @Override
  public void onEpochAdopted() {
    boolean wasProbing = recovery.isProbing();
    recovery.reviewStatus();
    if (wasProbing) {
      campaignIfUncontested();
    }
  }

  @Override
  public ReplicaStatus getReplicaStatus() {
    return recovery.getStatus();
  }

  @Override
  public void close() {
    if (!state.isClosed()) {
      state.close();
      recovery.close();
      registrations.forEach(Cancellable::cancel);
      snapshotReceiver.abort();
      becomeFollower();
    }
  }

  private void beginRecovery() {
    recovery.start();
    campaignIfUncontested();
  }

  private void onTick() {
    state.onTick();
    state.setCampaignDelay(applier.isBehind() ? campaignDelay.asLastCandidate() : campaignDelay);
    boolean wasProbing = recovery.isProbing();
    recovery.onTick();
    if (wasProbing) {
      campaignIfUncontested();
    }
    role.onTick();
    if (state.isClosed()) {
      return;
    }

    snapshotReceiver.onTick();
    if (pendingRepair != null && !snapshotReceiver.isInstalling() && checkpointer.hasMetRequest()) {
      finishRepair(pendingRepair);
      return;
    }
    if (!snapshotReceiver.isActive()) {
      checkpointer.onTick(role instanceof Leader leader && leader.needsNewCheckpoint());
    }
    long releasableIndex = getReleasableIndex();
    boolean retaining = releasableIndex < Long.MAX_VALUE && state.log.tryExtendRetention();
    checkpointer.releaseLog(
        Math.min(retaining ? releasableIndex : Long.MAX_VALUE, stateMachine.getReleasableIndex()));
  }

  private void finishRepair(PendingRepair repair) {
    close();
    state.discardDamagedEntry(repair.damagedIndex(), checkpointer.getCheckpointIndex());
    repair.onRepaired().run();
  }

  private long getReleasableIndex() {
    return role instanceof Leader leader ? leader.getReleasableIndex() : Long.MAX_VALUE;
  }

  private void onApplied() {
    if (role instanceof Leader leader) {
      leader.onApplied();
    }
  }

  private void onMessage(int senderNodeId, ByteReader reader) {
    recovery.onContact(senderNodeId);
    RaftMessage received = RaftMessage.decode(reader);
    Incarnations reported = Incarnations.decode(reader, state.getIncarnations());

    boolean isSenderCurrent =
        reported.equals(state.getIncarnations()) || mergeIncarnations(senderNodeId, reported);
    switch (received) {
      case Probe probe -> probeResponder.answerProbe(senderNodeId, probe);
      case ProbeReply reply -> onProbeReply(senderNodeId, reply, reported);
      case Freeze _ when reported.equals(state.getIncarnations()) -> recovery.onFreeze();
      case Freeze _, Superseded _ -> {}
      case TermMessage _ when !isSenderCurrent -> {
        state.counters.discardedReplies().increment();
        state.send(senderNodeId, new Superseded());
      }
      case TermMessage message -> {
        if (recovery.permitsFollowing()
            && stateMachine.getInheritance() != Inheritance.UNDECIDED
            && checkTerm(senderNodeId, message)) {
          dispatch(senderNodeId, message);
        }
      }
    }
  }

  /**
   * Discards the votes, acknowledgements and read confirmations of each node whose number rises
   * (R37). Returns false if the sender's node has since had a later incarnation (R22).
   */
  private boolean mergeIncarnations(int senderNodeId, Incarnations reported) {
    List<Integer> raisedNodeIds = reported.listNodesAbove(state.getIncarnations());
    if (!raisedNodeIds.isEmpty()) {
      state.acceptIncarnations(reported);
      raisedNodeIds.forEach(role::onPeerRestart);
      recovery.onIncarnationsRaised(raisedNodeIds);
    }
    return reported.get(senderNodeId) == state.getIncarnations().get(senderNodeId);
  }

  /** Adopts a higher term, and returns whether the message belongs to the current one. */
  private boolean checkTerm(int senderNodeId, TermMessage message) {
    if (message.term() > state.getTerm()) {
      if (role instanceof Leader) {
        state.logInfo(
            "stepping down because node %d is in term %d".formatted(senderNodeId, message.term()));
      }
      state.saveVote(message.term(), HardState.NO_VOTE);
      becomeFollower();
    } else if (message.term() < state.getTerm()) {
      if (message instanceof Append || message instanceof VoteRequest) {
        state.send(senderNodeId, new TermNotice(state.getTerm()));
      }
      return false;
    }
    return !state.isClosed();
  }

  private void dispatch(int senderNodeId, TermMessage message) {
    switch (message) {
      case Append append -> {
        Follower follower = followLeader(senderNodeId);
        if (follower.conflictsWithCommitted(append)) {
          stopAfterDivergence(senderNodeId);
        } else if (!snapshotReceiver.isInstalling() && follower.hasMemoryFor(append)) {
          follower.onAppend(append);
          recovery.checkFloor();
        }
      }
      case SnapshotChunk chunk -> {
        followLeader(senderNodeId);
        snapshotReceiver.onChunk(senderNodeId, chunk);
      }
      case VoteRequest request -> onVoteRequest(senderNodeId, request);
      case TimeoutNow _ when canCampaign() -> {
        state.logInfo("campaigning because leader " + senderNodeId + " is handing over");
        becomeCandidate();
      }
      case AppendReply reply when role instanceof Leader leader ->
          leader.onAppendReply(senderNodeId, reply);
      case SnapshotReply reply when role instanceof Leader leader ->
          leader.onSnapshotReply(senderNodeId, reply);
      case VoteGrant grant when role instanceof Candidate candidate ->
          candidate.onVoteGrant(senderNodeId, grant);
      default -> {}
    }
  }

  /**
   * Following the leader would mix two histories, and its snapshot would erase the lost commits.
   */
  private void stopAfterDivergence(int leaderNodeId) {
    stopFollowing(
        "stopped: the leader on nodes "
            + List.of(leaderNodeId)
            + " lacks entries that this replica has committed; copy this data directory before restarting the node");
  }

  private void stopFollowing(String reason) {
    recovery.stop(reason);
    snapshotReceiver.abort();
    becomeFollower();
  }

  private void onProbeReply(int senderNodeId, ProbeReply reply, Incarnations reported) {
    boolean wasProbing = recovery.isProbing();
    recovery.onProbeReply(senderNodeId, reply, reported);
    if (wasProbing) {
      campaignIfUncontested();
    }
    DelayedVote delayed = delayedVote;
    if (delayed != null
        && delayed.request.term() == state.getTerm()
        && recovery.permitsFollowing()
        && voteConfirmation.tryAddReply(senderNodeId, reply)) {
      onVoteRequest(delayed.candidateNodeId, delayed.request);
    }
  }

  private void onVoteRequest(int candidateNodeId, VoteRequest request) {
    if (!request.last().reaches(state.getLastPosition())) {
      campaignOnBehalfOf(candidateNodeId, request);
      return;
    }
    if (!recovery.permitsVoteFor(request.last())) {
      state.counters.votesRefusedBelowFloor().increment();
      return;
    }
    VoteGrant grant = new VoteGrant(request.term(), request.session());
    int votedFor = state.getVotedFor();
    if (request.preVote()) {
      if (!role.hasLiveLeader()) {
        state.send(candidateNodeId, grant);
      }
    } else if (votedFor == HardState.NO_VOTE || votedFor == candidateNodeId) {
      if (recovery.getStatus() instanceof ReplicaStatus.Active active
          && active.isProbeWaived()
          && !voteConfirmation.tryConfirmVote(candidateNodeId)) {
        delayedVote = new DelayedVote(candidateNodeId, request);
        return;
      }
      delayedVote = null;
      state.saveVote(request.term(), candidateNodeId);
      (role instanceof Follower follower ? follower : becomeFollower()).onVoteGranted();
      state.whenSynced(() -> state.send(candidateNodeId, grant));
    }
  }

  /**
   * Answers a candidate that timed out first, and so is the preferred successor, but whose log is
   * too short. A failed node's last frame reaches one peer for all groups alike, so that peer would
   * otherwise get all of the node's leaderships.
   */
  private void campaignOnBehalfOf(int candidateNodeId, VoteRequest request) {
    // A takeover has no pre-vote, and has already deposed the leader.
    boolean isTermVacant =
        !request.preVote()
            && state.getVotedFor() == HardState.NO_VOTE
            && !role.hasLiveLeader()
            && !state.getCampaignDelay().isLastCandidate();
    if (role instanceof Follower follower
        && (follower.hasLostLeader() || isTermVacant)
        && state.getTicksSinceSync() <= 1) {
      onElectionTimeout();
      successorNodeId = candidateNodeId;
    }
  }

  /**
   * Spares the only voter of a group, and the preferred one of a new or resumed group, the timeout.
   */
  private void campaignIfUncontested() {
    Configuration configuration = state.getConfiguration();
    boolean preferred = state.getTerm() == 0 && configuration.voters().getFirst() == state.nodeId;
    boolean alone = configuration.getAllVoters().size() == 1;
    if ((recovery.takeFirstCandidacy() || preferred || alone)
        && role instanceof Follower
        && canCampaign()) {
      becomePreVoteCandidate();
    }
  }

  private void onElectionTimeout() {
    successorNodeId = ReplicaState.NO_NODE;
    if (canCampaign()) {
      if (role instanceof Follower follower) {
        state.logInfo("campaigning because " + follower.describeSilence());
      }
      becomePreVoteCandidate();
    }
  }

  private boolean canCampaign() {
    return !(role instanceof Leader)
        && state.getConfiguration().isVoter(state.nodeId)
        && (state.log.getLastIndex() > 0 || stateMachine.getInheritance() == Inheritance.NONE)
        && recovery.permitsVoteFor(state.getLastPosition())
        && !snapshotReceiver.isInstalling();
  }

  private Follower followLeader(int leaderNodeId) {
    Invariants.check(!(role instanceof Leader), "a term has one leader");
    Follower follower = role instanceof Follower current ? current : becomeFollower();
    follower.onLeaderContact(leaderNodeId);

    electionCount = 0;
    return follower;
  }

  private Follower becomeFollower() {
    successorNodeId = ReplicaState.NO_NODE;
    Follower follower = new Follower(state, applier, 1, this::onElectionTimeout);
    changeRole(follower);
    return follower;
  }

  private void becomePreVoteCandidate() {
    Invariants.check(canCampaign(), "only a recovered voter that does not lead campaigns");
    changeRole(new Candidate(state, true, 1, this::becomeCandidate, this::onElectionTimeout));
  }

  private void becomeCandidate() {
    Invariants.check(canCampaign(), "only a recovered voter that does not lead campaigns");
    state.saveVote(state.getTerm() + 1, state.nodeId);
    state.counters.elections().increment();
    snapshotReceiver.abort();
    // Voters with slow disks need longer than one timeout to record a vote.
    electionCount = Math.min(electionCount + 1, MAX_TIMEOUT_MULTIPLIER);
    changeRole(
        new Candidate(state, false, electionCount, this::becomeLeader, this::onElectionTimeout));
  }

  private void becomeLeader() {
    Invariants.check(
        role instanceof Candidate && state.getVotedFor() == state.nodeId,
        "only a candidate that voted for itself leads");
    Invariants.check(
        state.getLastPosition().term() < state.getTerm(), "a term has no entry before its leader");
    Invariants.check(
        recovery.permitsVoteFor(state.getLastPosition()), "a leader's log reaches its floor");
    electionCount = 0;
    state.counters.electionsWon().increment();
    state.logInfo("elected leader of " + state.getConfiguration());
    changeRole(new Leader(state, stateMachine, applier, this::becomeFollower));

    transferLeadership(successorNodeId);
  }

  private void changeRole(RaftRole next) {
    Invariants.check(
        !state.isClosed() || next instanceof Follower, "a closed replica only follows");
    RaftRole previous = role;
    role = next;
    previous.stop();
    next.start();
  }
}
