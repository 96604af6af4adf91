package io.twofold.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.raft.ListStateMachine.Checkpoint;
import io.twofold.raft.log.GroupLog;
import io.twofold.raft.log.LogSettings;
import io.twofold.raft.log.Redundancy;
import io.twofold.raft.log.SharedLog;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Feature;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.PeerIdentity;
import io.twofold.runtime.Settings;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Envelope;
import io.twofold.simulation.SimulatedDisk;
import io.twofold.simulation.SimulatedNetwork;
import io.twofold.simulation.SimulatedNode;
import io.twofold.simulation.SimulatedWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** One simulated Raft group on real shared logs that are small enough to be reclaimed often. */
final class RaftCluster {
  private static final int ADDRESS = 7;
  private static final int COMMAND_PADDING_BYTES = 56;
  private static final long TIMEOUT_MS = 30_000;
  static final Settings SETTINGS =
      Settings.DEFAULTS
          .with(LogSettings.RETENTION_SIZE.key(), "32KiB")
          .with(LogSettings.CACHE_SIZE.key(), "4KiB")
          .with(LogSettings.DISK_RESERVE.key(), "16KiB");

  record DiskImage(SimulatedDisk.Image log, Checkpoint checkpoint) {}

  /** A host that a node has left, with the data directory and the sync marker that stayed there. */
  record FormerHost(int nodeId, DiskImage image, Runnable restoreSyncMarker) {}

  private record Replica(RaftGroup group, GroupLog log, ListStateMachine stateMachine) {}

  final SimulatedWorld world;
  final SimulatedNetwork network;
  final CatchUpBandwidth catchUpBandwidth = new CatchUpBandwidth();

  /** Applies from a node's next start. */
  int clusterVersion;

  /** The positions that the members have recorded, or null while one of them is silent. */
  List<LogPosition> recordedPositions = List.of();

  private final Settings settings;
  private final EpochGranter epochs;
  private Expulsion expulsion = Expulsion.NONE;
  private final CommittedHistory history = new CommittedHistory();
  private final Map<Integer, Checkpoint> checkpoints = new HashMap<>();
  private final Map<Integer, Replica> replicas = new TreeMap<>();
  private List<Integer> bootstrapVoters;
  private List<Integer> targetVoters;
  private long targetVersion;
  private long nextCommand;

  /** Starts nodes 1 to {@code voterCount} as a new group that prefers node 1. */
  RaftCluster(long seed, int voterCount) {
    this(seed, voterCount, SETTINGS);
  }

  RaftCluster(long seed, int voterCount, Settings settings) {
    this(seed, voterCount, settings, InternalLimit::defaultValue);
  }

  RaftCluster(long seed, int voterCount, Settings settings, ToIntFunction<InternalLimit> limits) {
    this.settings = settings;
    world = new SimulatedWorld(seed);
    world.setLimits(limits);
    network = world.network();
    epochs = new EpochGranter(world, this::findCommittedPosition);
    bootstrapVoters = IntStream.rangeClosed(1, voterCount).boxed().toList();
    targetVoters = bootstrapVoters;
    bootstrapVoters.forEach(this::startNode);
  }

  static RaftCluster startWithLeader(long seed) {
    return startWithLeader(seed, 3);
  }

  /** Starts a group, and waits until node 1 leads and all have applied five commands. */
  static RaftCluster startWithLeader(long seed, int voterCount) {
    RaftCluster cluster = new RaftCluster(seed, voterCount);
    cluster.commit(5);
    cluster.awaitConvergence();
    assertThat(cluster.awaitLeader()).isEqualTo(1);
    return cluster;
  }

  static Predicate<Envelope> matchMessages(Class<? extends RaftMessage> type) {
    return envelope -> type.isInstance(RaftMessage.decode(envelope.openReader()));
  }

  void startNode(int nodeId) {
    if (replicas.containsKey(nodeId)) {
      getNode(nodeId).start();
    } else {
      world.addNode(nodeId, this::startReplica);
    }
  }

  /** Isolates a node, and restarts the others with its expulsion. */
  void expelNode(int expelledId) {
    expulsion = new Expulsion(Set.of(expelledId), LogPosition.ORIGIN, 0);
    network.isolate(expelledId);
    bootstrapVoters.stream()
        .filter(nodeId -> nodeId != expelledId)
        .forEach(nodeId -> getNode(nodeId).restart(CrashMode.PROCESS_KILL));
  }

  private void startReplica(NodeRuntime runtime) {
    if (clusterVersion > 0) {
      runtime.setIdentity(
          new PeerIdentity(
              Map.of(),
              Map.of(PeerIdentity.CLUSTER_VERSION_KEY, Integer.toString(clusterVersion))));
    }
    EventLoop loop = runtime.loops().getFirst();
    ListStateMachine stateMachine = new ListStateMachine(runtime, history, checkpoints);
    RaftOptions options =
        new RaftOptions(
            "test",
            ADDRESS,
            bootstrapVoters,
            () -> getCommittedCommands().isEmpty(),
            new RollbackCheck() {
              @Override
              public Expulsion getExpulsion() {
                return expulsion;
              }

              @Override
              public void onStatusChanged(ReplicaStatus status) {
                epochs.onStatusChanged(runtime.nodeId(), status);
              }

              @Override
              public EpochCut findLatestCut() {
                return epochs.findLatestCut();
              }

              @Override
              public List<LogPosition> listAllRecordedPositions() {
                return recordedPositions;
              }

              @Override
              public String findWaitReason(StoredReplica replica) {
                return null;
              }
            },
            settings,
            catchUpBandwidth);
    try {
      GroupLog log =
          SharedLog.open(runtime, settings, () -> Redundancy.REPLICATED, () -> 0)
              .openGroup(1, loop);
      RaftGroup group = RaftReplica.start(options, loop, log, stateMachine, runtime.meters());
      replicas.put(runtime.nodeId(), new Replica(group, log, stateMachine));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Restarts all nodes at the cluster version of restart epochs. */
  void enableEpochs() {
    clusterVersion = Feature.RESTART_EPOCHS.getVersion();
    List.copyOf(replicas.keySet())
        .forEach(nodeId -> getNode(nodeId).restart(CrashMode.PROCESS_KILL));
  }

  private LogPosition findCommittedPosition() {
    return replicas.values().stream()
        .map(
            replica -> {
              long commitIndex = replica.group.getStatus().commitIndex();
              return new LogPosition(replica.log.getTerm(commitIndex), commitIndex);
            })
        .reduce(LogPosition.ORIGIN, LogPosition::max);
  }

  void setBootstrapVoters(List<Integer> voters) {
    bootstrapVoters = voters;
  }

  SimulatedNode getNode(int nodeId) {
    return world.getNode(nodeId);
  }

  RaftGroup getGroup(int nodeId) {
    return replicas.get(nodeId).group;
  }

  GroupLog getLog(int nodeId) {
    return replicas.get(nodeId).log;
  }

  RaftStatus getStatus(int nodeId) {
    return getGroup(nodeId).getStatus();
  }

  ListStateMachine getStateMachine(int nodeId) {
    return replicas.get(nodeId).stateMachine;
  }

  List<Long> getCommittedCommands() {
    return history.getCommands();
  }

  long getCounter(String name) {
    return world.getCounter("twofold.raft." + name);
  }

  /** Returns the running, unpaused nodes that believe that they lead, the highest term first. */
  List<Integer> findLeaders() {
    List<Integer> leaders = new ArrayList<>();
    replicas.forEach(
        (nodeId, replica) -> {
          SimulatedNode node = getNode(nodeId);
          if (replica.stateMachine.isLeading() && node.isRunning() && !node.isPaused()) {
            leaders.add(nodeId);
          }
        });
    leaders.sort(Comparator.comparingLong(nodeId -> -getStatus(nodeId).term()));
    return leaders;
  }

  int awaitLeader() {
    return awaitLeaderOtherThan(ReplicaState.NO_NODE);
  }

  int awaitLeaderOtherThan(int nodeId) {
    waitUntil(
        "a leader is elected",
        () -> !findLeaders().isEmpty() && findLeaders().getFirst() != nodeId);
    return findLeaders().getFirst();
  }

  /** Proposes a new command on a leader and returns it. */
  long propose(int nodeId) {
    return propose(nodeId, COMMAND_PADDING_BYTES);
  }

  long propose(int nodeId, int paddingBytes) {
    long command = nextCommand++;
    ByteWriter payload = new ByteWriter().writeLong(command);
    getGroup(nodeId).propose(payload.writeRaw(new byte[paddingBytes]).toByteArray());
    return command;
  }

  /** Commits commands one after the other on the current leader. */
  void commit(int commandCount) {
    int leader = awaitLeader();
    for (int i = 0; i < commandCount; i++) {
      long command = propose(leader);
      List<Long> applied = getStateMachine(leader).getCommands();
      waitUntil("a command commits", () -> !applied.isEmpty() && applied.getLast() == command);
    }
  }

  /** Waits until every voter has recovered and applied every committed command. */
  void awaitConvergence() {
    waitUntil("all voters have converged", this::hasConverged);
  }

  boolean hasConverged() {
    List<Integer> leaders = findLeaders();
    return leaders.size() == 1
        && getStatus(leaders.getFirst()).voters().stream().allMatch(this::isUpToDate);
  }

  private boolean isUpToDate(int nodeId) {
    return getStateMachine(nodeId).getCommands().size() == getCommittedCommands().size()
        && getStatus(nodeId).stallReason() == null;
  }

  /** Asks each successive leader for {@code voters} until they are committed. */
  void changeMembership(List<Integer> voters) {
    setTargetVoters(voters);
    waitUntil(
        "the voters are " + voters,
        () -> {
          findLeaders().forEach(this::requestTargetVoters);
          return findLeaders().stream()
              .anyMatch(leader -> getStatus(leader).membershipVersion() == targetVersion);
        });
  }

  void setTargetVoters(List<Integer> voters) {
    targetVoters = voters;
    targetVersion++;
  }

  void requestTargetVoters(int leader) {
    getGroup(leader).changeMembership(targetVersion, targetVoters);
  }

  void waitUntil(String description, BooleanSupplier condition) {
    if (!world.tryRunUntil(TIMEOUT_MS, condition)) {
      List<String> states =
          replicas.keySet().stream().map(id -> "node " + id + ": " + getStatus(id)).toList();
      throw new AssertionError(
          "timed out waiting until " + description + "\n" + String.join("\n", states));
    }
  }

  DiskImage takeImage(int nodeId) {
    return new DiskImage(getNode(nodeId).disk().takeImage(), checkpoints.get(nodeId));
  }

  /** Stops a node and puts an old copy of its disk in place. */
  void restoreImage(int nodeId, DiskImage image, CrashMode mode) {
    getNode(nodeId).crash(mode);
    getNode(nodeId).disk().restoreImage(image.log);
    checkpoints.put(nodeId, image.checkpoint);
  }

  /** Restarts a node on a host without a sync marker, from a copy of its data directory. */
  FormerHost moveToNewHost(int nodeId) {
    Runnable restoreSyncMarker = getNode(nodeId).moveToNewHost();
    FormerHost formerHost = new FormerHost(nodeId, takeImage(nodeId), restoreSyncMarker);
    startNode(nodeId);
    return formerHost;
  }

  void returnToHost(FormerHost host) {
    host.restoreSyncMarker.run();
    restoreImage(host.nodeId, host.image, CrashMode.PROCESS_KILL);
    startNode(host.nodeId);
  }

  /** Stops a node and empties its disk. */
  void eraseDisk(int nodeId, CrashMode mode) {
    eraseCheckpoint(nodeId, mode);
    getNode(nodeId).disk().erase();
  }

  /** Stops a node and deletes its checkpoint, but not its log. */
  void eraseCheckpoint(int nodeId, CrashMode mode) {
    getNode(nodeId).crash(mode);
    checkpoints.remove(nodeId);
  }
}
