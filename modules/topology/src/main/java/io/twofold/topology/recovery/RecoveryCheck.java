package io.twofold.topology.recovery;

import io.twofold.model.ShardId;
import io.twofold.raft.LogPosition;
import io.twofold.raft.LogSummary;
import io.twofold.replication.Dependencies;
import io.twofold.runtime.Feature;
import io.twofold.topology.StatusBuilder;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.placement.ShardPlacement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;

/**
 * Decides whether the survivors' logs can continue without a partial transaction (R40).
 *
 * <p>Each shard will continue from its newest surviving log. Every recorded position was committed,
 * so any survivor's record counts, even in an entry that is not committed itself.
 */
final class RecoveryCheck {
  private final ClusterMetadata metadata;
  private final SortedMap<Integer, MemberAnswer.Report> reports;
  private final IntFunction<String> nodeNames;
  private final Map<ShardId, List<ReplicaReport>> replicasByShard = new TreeMap<>();

  /** By the name of the shard or node that has recorded them. */
  private final Map<String, Dependencies> dependenciesBySource = new LinkedHashMap<>();

  RecoveryCheck(
      ClusterMetadata metadata,
      SortedMap<Integer, MemberAnswer.Report> reports,
      Dependencies archived,
      IntFunction<String> nodeNames) {
    this.metadata = metadata;
    this.reports = reports;
    this.nodeNames = nodeNames;
    for (MemberAnswer.Report report : reports.values()) {
      for (ReplicaReport replica : report.replicas()) {
        replicasByShard.computeIfAbsent(replica.shard(), _ -> new ArrayList<>()).add(replica);
        addDependencies(replica.shard().toString(), replica.dependencies());
      }
    }
    reports.forEach(
        (nodeId, report) ->
            addDependencies("node " + nodeNames.apply(nodeId), report.knownPositions()));
    dependenciesBySource.put("the archive", archived);
  }

  /**
   * Describes all that the survivors lack, given the fence of each shard in its external database.
   */
  List<String> listLosses(ToLongFunction<ShardId> databaseFences) {
    List<String> losses = new ArrayList<>();
    if (!Feature.DEPENDENCY_LOGGING.isEnabledAt(metadata.state().clusterVersion())) {
      losses.add(
          "the logs cannot be compared, because the upgrade from cluster version %d has not reached every member"
              .formatted(metadata.state().clusterVersion()));
    }
    for (ShardId shard : metadata.placement().keySet()) {
      findMissingMajority(shard).ifPresent(losses::add);
      findMissingEntries(shard).ifPresent(losses::add);
      long loggedFence = findNewestReplica(shard).map(ReplicaReport::stateVersion).orElse(0L);
      long fence = databaseFences.applyAsLong(shard);
      if (fence > loggedFence) {
        losses.add(
            "%s: its database is at fence %d, but the newest surviving log reaches only fence %d"
                .formatted(shard, fence, loggedFence));
      }
    }
    Optional<String> metadataLoss = findMissingMetadata();
    if (metadataLoss.isPresent()) {
      losses.add(metadataLoss.get());
      metadata.placement().keySet().forEach(shard -> findMissingMove(shard).ifPresent(losses::add));
    }
    reports.forEach(
        (nodeId, report) ->
            report
                .conflicts()
                .forEach(
                    text ->
                        losses.add(
                            nodeNames.apply(nodeId)
                                + ": "
                                + StatusBuilder.replaceNodeIds(text, nodeNames))));
    return losses;
  }

  /** Returns the epoch that follows {@code previous}, which is salvaged if there are losses. */
  Epoch createEpoch(Epoch previous, RecoveryRequest request, List<String> losses) {
    SortedSet<Integer> expelledIds = new TreeSet<>(previous.expelledIds());
    expelledIds.addAll(request.expelledIds());
    SortedMap<ShardId, Epoch.Source> sources = new TreeMap<>();
    long maxTerm = 0;
    for (ShardId shard : metadata.placement().keySet()) {
      sources.put(
          shard,
          findNewestReplica(shard)
              .map(replica -> new Epoch.Source(replica.nodeId(), replica.log().last()))
              .orElseGet(() -> new Epoch.Source(request.driverNodeId(), LogPosition.ORIGIN)));
      for (ReplicaReport replica : listReplicas(shard)) {
        maxTerm = Math.max(maxTerm, replica.log().term());
      }
      for (Dependencies dependencies : dependenciesBySource.values()) {
        maxTerm = Math.max(maxTerm, dependencies.getTerm(shard.code()));
      }
    }
    long metadataVersion =
        findNewestReplica(ShardId.METADATA).map(ReplicaReport::stateVersion).orElse(0L);
    return new Epoch(
        previous.number() + 1,
        request.id(),
        previous.id(),
        expelledIds,
        Math.max(metadataVersion, metadata.version()),
        sources,
        losses.isEmpty() ? 0 : maxTerm + 1,
        losses);
  }

  private void addDependencies(String source, byte[] chunks) {
    dependenciesBySource.computeIfAbsent(source, _ -> new Dependencies()).mergeChunks(chunks);
  }

  private List<ReplicaReport> listReplicas(ShardId shard) {
    return replicasByShard.getOrDefault(shard, List.of());
  }

  /** Of equal logs, the one with fewer voter sets knows a later configuration to be committed. */
  private Optional<ReplicaReport> findNewestReplica(ShardId shard) {
    return listReplicas(shard).stream()
        .max(
            Comparator.comparing((ReplicaReport replica) -> replica.log().last())
                .thenComparingInt(replica -> -replica.log().voterSets().size()));
  }

  private Optional<String> findMissingMajority(ShardId shard) {
    for (List<Integer> voters : listVoterSets(shard)) {
      List<String> defects =
          voters.stream().flatMap(nodeId -> describeUnusableVoter(shard, nodeId).stream()).toList();
      int usableCount = voters.size() - defects.size();
      if (usableCount <= voters.size() / 2) {
        return Optional.of(
            "%s: %d of %d replicas are usable, and %d are required (%s)"
                .formatted(
                    shard,
                    usableCount,
                    voters.size(),
                    voters.size() / 2 + 1,
                    String.join(", ", defects)));
      }
    }
    return Optional.empty();
  }

  /** The metadata can show the end of a move that no surviving log knows to be committed. */
  private List<List<Integer>> listVoterSets(ShardId shard) {
    ShardPlacement placement = metadata.getPlacement(shard);
    return findNewestReplica(shard)
        .map(
            replica ->
                replica.log().voterSets().stream()
                    .map(
                        set ->
                            set.version() > metadata.version()
                                    || placement.getHolders().containsAll(set.nodeIds())
                                ? set.nodeIds()
                                : placement.replicas())
                    .toList())
        .orElse(List.of(placement.replicas()));
  }

  private Optional<String> describeUnusableVoter(ShardId shard, int nodeId) {
    String name = nodeNames.apply(nodeId);
    if (!reports.containsKey(nodeId)) {
      return Optional.of(name + " is absent");
    }
    Optional<LogSummary> log =
        listReplicas(shard).stream()
            .filter(replica -> replica.nodeId() == nodeId)
            .map(ReplicaReport::log)
            .findAny();
    if (log.isEmpty() || log.get().isEmpty()) {
      return Optional.of("the replica on " + name + " is empty");
    }
    return log.get().hasMoved()
        ? Optional.of(
            "the data directory of "
                + name
                + " comes from another host, user or witness_directory, or is older than what its host has synced or its peers have recorded")
        : Optional.empty();
  }

  private Optional<String> findMissingEntries(ShardId shard) {
    LogPosition last =
        findNewestReplica(shard).map(replica -> replica.log().last()).orElse(LogPosition.ORIGIN);
    Function<Dependencies, LogPosition> positionReader =
        dependencies ->
            new LogPosition(
                dependencies.getTerm(shard.code()), dependencies.getIndex(shard.code()));
    return findHighestRecord(positionReader)
        .filter(required -> !last.reaches(required.getValue()))
        .map(
            required ->
                "%s: the entries after %s are missing, at least up to %s, which %s has recorded as committed"
                    .formatted(
                        shard,
                        last,
                        required.getValue().index() == 0
                            ? "the start of term " + required.getValue().term()
                            : required.getValue(),
                        required.getKey()));
  }

  /**
   * Old images that have elected a leader outrank the logs of the nodes that the shard moved to.
   */
  private Optional<String> findMissingMove(ShardId shard) {
    List<Integer> voterIds =
        findNewestReplica(shard).stream()
            .flatMap(replica -> replica.log().voterSets().stream())
            .flatMap(set -> set.nodeIds().stream())
            .toList();
    ShardPlacement placement = metadata.getPlacement(shard);
    List<String> names =
        placement.replicas().stream()
            .filter(nodeId -> !voterIds.contains(nodeId))
            .map(nodeNames::apply)
            .toList();
    if (names.isEmpty() || placement.getHolders().containsAll(voterIds)) {
      return Optional.empty();
    }
    return Optional.of(
        "%s: the newest surviving log lacks the move to %s. Keep their data directories, which may hold later commits"
            .formatted(shard, names));
  }

  private Optional<String> findMissingMetadata() {
    Optional<ReplicaReport> newest = findNewestReplica(ShardId.METADATA);
    long loggedVersion = newest.map(ReplicaReport::stateVersion).orElse(0L);
    if (metadata.version() > loggedVersion) {
      return Optional.of(
          "%s: the newest surviving log has metadata version %d, but the nodes' copies have version %d"
              .formatted(ShardId.METADATA, loggedVersion, metadata.version()));
    }
    long catalogVersion = newest.map(ReplicaReport::catalogVersion).orElse(0L);
    return findHighestRecord(Dependencies::getCatalogVersion)
        .filter(required -> required.getValue() > catalogVersion)
        .map(
            required ->
                "%s: the newest surviving log has catalog version %d, but %s has used version %d"
                    .formatted(
                        ShardId.METADATA, catalogVersion, required.getKey(), required.getValue()));
  }

  /** Returns the source with the highest value, and that value. */
  private <T extends Comparable<T>> Optional<Map.Entry<String, T>> findHighestRecord(
      Function<Dependencies, T> reader) {
    return dependenciesBySource.entrySet().stream()
        .map(entry -> Map.entry(entry.getKey(), reader.apply(entry.getValue())))
        .max(Map.Entry.comparingByValue());
  }
}
