package io.twofold.model;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One node's view of the cluster. Clients route by it.
 *
 * @param shardCounts those of the founding; see {@link #createShardMap}
 * @param clusterVersion 0 until the cluster is founded; it rises once every member runs a newer
 *     release
 * @param settings the values of the cluster-wide settings, by key
 * @param staleDatabases the last known database state of each shard whose leader reports none now
 */
public record ClusterStatus(
    ShardCounts shardCounts,
    List<NodeStatus> nodes,
    List<ShardStatus> shards,
    int clusterVersion,
    Map<String, String> settings,
    List<DatabaseState> staleDatabases,
    Recovery recovery,
    List<ExpiryStatus> expiry,
    SplitStatus splits) {
  /** What a salvaged cluster answers to every request but a backup's. */
  public static final String SALVAGE_WARNING =
      "the cluster has lost data and was salvaged, so it serves only `twofold backup`. Restore that backup with --accept-loss";

  /** The entry of {@link #settings} that is {@code true} while {@link #LOSS_WARNING} applies. */
  public static final String LOSS_KEY = "archive_shows_loss";

  /** What a cluster answers to every transaction while its diverged archive shows a loss. */
  public static final String LOSS_WARNING =
      "the cluster lacks commits that its archive has, as on old disks, so it serves no transaction. Restore the archive, or accept the loss with `twofold archive stop` or by starting an archive at another location";

  /** The start of the warning by which peers learn that a node cannot write. */
  public static final String STALLED_DISK_WARNING = "it cannot write to its disk: ";

  /** A node's warning for some minutes after it has run a recovery without the archive's check. */
  public static final String UNREAD_ARCHIVE_WARNING =
      "`cluster recover` could not read the archive, so it did not check that the remaining nodes have every archived commit";

  /** The metadata shard's warning in the view of a removed node that hears no leader of it. */
  public static final String REMOVED_NODE_WARNING =
      "this status is outdated, because it comes from a removed node: connect to a member";

  /** Creates a status without stale database states. */
  public ClusterStatus(
      ShardCounts shardCounts,
      List<NodeStatus> nodes,
      List<ShardStatus> shards,
      int clusterVersion,
      Map<String, String> settings) {
    this(shardCounts, nodes, shards, clusterVersion, settings, List.of());
  }

  /** Creates the status of a cluster that has had no recovery. */
  public ClusterStatus(
      ShardCounts shardCounts,
      List<NodeStatus> nodes,
      List<ShardStatus> shards,
      int clusterVersion,
      Map<String, String> settings,
      List<DatabaseState> staleDatabases) {
    this(
        shardCounts,
        nodes,
        shards,
        clusterVersion,
        settings,
        staleDatabases,
        new Recovery(0, List.of(), List.of()),
        List.of(),
        SplitStatus.NONE);
  }

  /**
   * The result of all runs of {@link ClusterChange.Recover}.
   *
   * @param epoch the number of recoveries
   * @param losses what a salvaged cluster may lack; empty for any other
   */
  public record Recovery(long epoch, List<String> expelledNodes, List<String> losses) {
    public boolean isSalvaged() {
      return !losses.isEmpty();
    }
  }

  /**
   * A node. Only coordinator nodes serve transactions on their ports.
   *
   * @param version the release that the node last ran, or null if it has not been heard from
   * @param warnings what is wrong with its data directory, settings or credentials
   * @param full whether its disk has no space for new data
   * @param maxClusterVersion the highest cluster version of that release, or 0
   * @param commitLatencyMs how long its work waits for threads, the log's sync and queues, or 0 if
   *     it does not report that
   * @param slow whether that is much longer than on its peers, so that it gives up its shards
   */
  public record NodeStatus(
      String name,
      List<Role> roles,
      String zone,
      String host,
      int grpcPort,
      int httpPort,
      boolean reachable,
      int id,
      NodeState state,
      @Nullable String version,
      List<String> warnings,
      boolean full,
      int maxClusterVersion,
      double commitLatencyMs,
      boolean slow) {}

  /**
   * A shard, with its nodes by name.
   *
   * @param leader null unless it was heard from recently
   * @param replicas the preferred leader first
   * @param movingTo the planned replicas if they differ from {@code replicas}, or else empty
   * @param warnings why a replica waits or lags, as its node or its leader reports it
   * @param database null unless the shard has a leader and keeps its data in an external database
   * @param isStalled whether the shard has a leader that has been unable to commit for seconds
   * @param needsFullNode whether the replicas with disk space are too far behind to form a quorum
   */
  public record ShardStatus(
      ShardId shard,
      @Nullable String leader,
      List<String> replicas,
      List<String> movingTo,
      List<String> warnings,
      @Nullable DatabaseState database,
      boolean isStalled,
      boolean needsFullNode,
      ShardLoad load) {
    /** Creates the status of a shard whose load is unknown. */
    public ShardStatus(
        ShardId shard,
        @Nullable String leader,
        List<String> replicas,
        List<String> movingTo,
        List<String> warnings,
        @Nullable DatabaseState database,
        boolean isStalled,
        boolean needsFullNode) {
      this(
          shard,
          leader,
          replicas,
          movingTo,
          warnings,
          database,
          isStalled,
          needsFullNode,
          ShardLoad.UNKNOWN);
    }

    /** Creates the status of a shard that is not stalled and needs no full node. */
    public ShardStatus(
        ShardId shard,
        @Nullable String leader,
        List<String> replicas,
        List<String> movingTo,
        List<String> warnings,
        @Nullable DatabaseState database) {
      this(shard, leader, replicas, movingTo, warnings, database, false, false);
    }

    /** Creates the status of a shard without an external database. */
    public ShardStatus(
        ShardId shard,
        @Nullable String leader,
        List<String> replicas,
        List<String> movingTo,
        List<String> warnings) {
      this(shard, leader, replicas, movingTo, warnings, null);
    }

    /** Returns whether the shard has a leader that can commit and use its database. */
    public boolean isServing() {
      return leader != null && !isStalled && !lacksDatabase();
    }

    /** Returns whether the leader reports that it cannot use its external database. */
    public boolean lacksDatabase() {
      return database != null && !database.isServing();
    }

    /** Returns whether the preferred node leads, every replica is current and none will move. */
    public boolean isSettled() {
      return replicas.get(0).equals(leader) && movingTo.isEmpty() && warnings.isEmpty();
    }
  }

  /**
   * An external database, as the leader of one shard sees it or as all of its shards' leaders do.
   *
   * @param name the database's URL, without user, password or parameters
   * @param problem why reads or writes fail, or null
   * @param isServing false while transactions that need the database get RETRY
   * @param unflushedCount the committed writes that the database does not show yet
   * @param flushLagMs the age of the oldest of them
   * @param delay known only inside the cluster; a client always sees {@link Delay#NONE}
   */
  public record DatabaseState(
      String name,
      @Nullable String problem,
      boolean isServing,
      long unflushedCount,
      long flushLagMs,
      Delay delay) {
    /** What a shard waits for if its {@code problem} is no error of the database. */
    public enum Delay {
      NONE,
      LEADER_START,
      RESTORE,
      REPLAY,
      SLOW_CALL
    }

    public DatabaseState(
        String name,
        @Nullable String problem,
        boolean isServing,
        long unflushedCount,
        long flushLagMs) {
      this(name, problem, isServing, unflushedCount, flushLagMs, Delay.NONE);
    }

    private DatabaseState merge(DatabaseState other) {
      boolean isOtherWorse = problem == null || (isServing && !other.isServing);
      return new DatabaseState(
              name,
              isOtherWorse ? other.problem : problem,
              isServing && other.isServing,
              unflushedCount,
              flushLagMs)
          .addUnflushedWrites(other);
    }

    private DatabaseState addUnflushedWrites(DatabaseState other) {
      return new DatabaseState(
          name,
          problem,
          isServing,
          unflushedCount + other.unflushedCount,
          Math.max(flushLagMs, other.flushLagMs));
    }
  }

  /** Returns whether a shard's leader reports on the database {@code name}. */
  public boolean isDatabaseReported(String name) {
    return shards.stream()
        .anyMatch(shard -> shard.database != null && shard.database.name.equals(name));
  }

  /**
   * Returns each external database, in the worst state that one of its shards reports. Its
   * unflushed writes include those of {@link #staleDatabases}.
   */
  public List<DatabaseState> listDatabases() {
    Map<String, DatabaseState> statesByName = new LinkedHashMap<>();
    for (ShardStatus shard : shards) {
      if (shard.database != null) {
        statesByName.merge(shard.database.name, shard.database, DatabaseState::merge);
      }
    }
    staleDatabases.forEach(
        stale -> statesByName.merge(stale.name, stale, DatabaseState::addUnflushedWrites));
    return List.copyOf(statesByName.values());
  }

  /** Returns whether a shard has the {@link #REMOVED_NODE_WARNING}. */
  public boolean isFromRemovedNode() {
    return shards.stream().anyMatch(shard -> shard.warnings.contains(REMOVED_NODE_WARNING));
  }

  public ShardMap createShardMap() {
    ShardMap shardMap = ShardMap.createFounding(shardCounts);
    for (ShardMap.Split split : splits.completed()) {
      shardMap = shardMap.withSplit(split.parent(), split.catalogVersion());
    }
    return shardMap;
  }

  /**
   * Returns whether every shard is settled and none will split, so that any one node can be
   * stopped.
   */
  public boolean isSettled() {
    return shards.stream().allMatch(ShardStatus::isSettled) && splits.pending().isEmpty();
  }

  /** Returns the nodes that have a volume whose writes hang or fail. */
  public List<String> listStalledNodes() {
    return nodes.stream()
        .filter(node -> hasStalledDisk(node.warnings))
        .map(NodeStatus::name)
        .toList();
  }

  public static boolean hasStalledDisk(List<String> nodeWarnings) {
    return nodeWarnings.stream().anyMatch(text -> text.startsWith(STALLED_DISK_WARNING));
  }

  /** Returns the names of the nodes whose disks have no space for new data. */
  public List<String> listFullNodes() {
    return nodes.stream().filter(NodeStatus::full).map(NodeStatus::name).toList();
  }

  /** Returns the names of the nodes whose work waits much longer than that of their peers. */
  public List<String> listSlowNodes() {
    return nodes.stream().filter(NodeStatus::slow).map(NodeStatus::name).toList();
  }

  /** Returns the shards that refuse new data, because every quorum includes a full node. */
  public List<ShardId> listFullShards() {
    Set<String> fullNames = Set.copyOf(listFullNodes());
    Set<String> writableNames =
        nodes.stream()
            .filter(node -> node.reachable && !node.full)
            .map(NodeStatus::name)
            .collect(Collectors.toSet());
    return shards.stream()
        .filter(
            shard ->
                shard.needsFullNode
                    || (shard.replicas.stream().anyMatch(fullNames::contains)
                        && shard.replicas.stream().filter(writableNames::contains).count()
                            <= shard.replicas.size() / 2))
        .map(ShardStatus::shard)
        .toList();
  }

  /** Returns whether every shard serves, if only reads and deletions. */
  public boolean isServing() {
    return shards.stream().allMatch(ShardStatus::isServing);
  }

  /** Returns whether every shard serves and accepts new data. */
  public boolean isHealthy() {
    return isServing() && listFullShards().isEmpty() && !refusesTransactions();
  }

  /** Returns whether a loss keeps even the shards that serve from taking a transaction. */
  public boolean refusesTransactions() {
    return recovery.isSalvaged() || hasUnacceptedLoss();
  }

  public boolean hasUnacceptedLoss() {
    return Boolean.parseBoolean(settings.get(LOSS_KEY));
  }
}
