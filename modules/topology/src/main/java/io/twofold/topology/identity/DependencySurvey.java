package io.twofold.topology.identity;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.raft.LogPosition;
import io.twofold.raft.RollbackCheck.Evidence;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.RpcClient;
import io.twofold.runtime.RpcServer;
import io.twofold.topology.health.Heartbeat;
import io.twofold.topology.health.PeerDirectory;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.placement.ShardPlacement;
import io.twofold.topology.recovery.ReplicaReport;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the positions that the members' logs have recorded (R39), for a shard whose voters may
 * all run on old images. Times are this node's uptime, counted in heartbeats. Thread-safe.
 */
final class DependencySurvey {
  private static final int REQUEST_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 10;
  private static final int RESPONSE_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 11;

  /** A node that cannot open its replicas, as on a full disk, delays the others for this long. */
  private static final int TIMEOUT_MS = 30_000;

  /** The replicas that start or resume within this time share one answer of each member. */
  private static final int ANSWER_VALIDITY_MS = 5_000;

  private static final int PARTIAL_ANSWER_VALIDITY_MS = 1_000;

  private static final int LOG_REQUEST_INTERVAL_MS = 300;

  private final EventLoop loop;
  private final PeerDirectory peers;
  private final RpcClient client;
  private final CoordinatorAudit audit;
  private final Map<Integer, Answer> answers = new TreeMap<>();

  /** For how long each member has been reachable and has left a request unanswered. */
  private final Map<Integer, Long> waitedMsByNodeId = new TreeMap<>();

  private final Set<Integer> neededIds = new TreeSet<>();

  /** The members whose coordinator logs are to be renewed. */
  private final Set<Integer> neededLogIds = new TreeSet<>();

  /** Valid until the next answer or heartbeat. Every replica with gaps asks at each tick. */
  private @Nullable Summary summary;

  private long uptimeMs;

  /**
   * @param isComplete whether all replicas have answered, and the coordinators' logs agree
   */
  private record Summary(
      boolean hasIncompleteCoordinator,
      boolean isComplete,
      Map<List<Integer>, Coverage> coveragesByMissingIds) {}

  private record Coverage(Set<Integer> nodeIds, BitSet shardCodes, boolean hasAllShards) {}

  /**
   * @param hasShard accepts the codes of the shards whose replica was not empty
   */
  private record Receipt(long requestTimeMs, IntPredicate hasShard) {
    static final Receipt NONE = new Receipt(Long.MIN_VALUE, _ -> true);

    Receipt expire() {
      return new Receipt(Long.MIN_VALUE, hasShard);
    }
  }

  /** What a member has answered so far. */
  private static final class Answer {
    final RecordedPositions positions = new RecordedPositions();
    Receipt latest = Receipt.NONE;

    /** The latest one whose positions need no newer log of a coordinator shard. */
    Receipt audited = Receipt.NONE;

    /** That of the member's heartbeats when the latest request was sent. */
    long incarnation;

    /** The time of the latest request for the coordinator logs alone. */
    long logRequestTimeMs = Long.MIN_VALUE;
  }

  DependencySurvey(EventLoop loop, PeerDirectory peers) {
    this.loop = loop;
    this.peers = peers;
    this.client = new RpcClient(loop, RESPONSE_ADDRESS);
    this.audit = new CoordinatorAudit(TIMEOUT_MS, peers::isReachable);
  }

  /** {@code reader} describes this node's replicas. */
  void listen(Supplier<CompletableFuture<List<ReplicaReport>>> reader) {
    RpcServer.register(
        loop,
        REQUEST_ADDRESS,
        (_, responder) -> {
          var _ =
              reader
                  .get()
                  .thenAcceptAsync(
                      reports -> responder.accept(writer -> encodeAnswer(reports, writer)), loop);
        });
  }

  /** Release 0.6.0 sends and reads only the positions. */
  private static void encodeAnswer(List<ReplicaReport> reports, ByteWriter writer) {
    writer.writeBytes(RecordedPositions.ofWithoutSealIndexes(reports).toBytes());
    List<ReplicaReport> nonEmpty =
        reports.stream().filter(report -> !report.log().isEmpty()).toList();
    writer.writeList(nonEmpty, (report, output) -> output.writeVarint(report.shard().code()));
    writer.writeList(
        nonEmpty.stream()
            .filter(report -> report.shard().role() == Role.COORDINATOR)
            .map(CoordinatorLog::of)
            .toList(),
        CoordinatorLog::encode);
  }

  /** Called on the first loop. */
  synchronized void onHeartbeatInterval() {
    uptimeMs += Heartbeat.INTERVAL_MS;
    long requestTimeMs = uptimeMs;
    summary = null;
    waitedMsByNodeId.keySet().removeIf(nodeId -> !peers.isReachable(nodeId));
    neededIds.removeIf(nodeId -> !peers.isReachable(nodeId));
    for (int nodeId : neededIds) {
      waitedMsByNodeId.merge(nodeId, (long) Heartbeat.INTERVAL_MS, Long::sum);
      long incarnation = getIncarnation(nodeId);
      client.call(
          nodeId,
          REQUEST_ADDRESS,
          _ -> {},
          TIMEOUT_MS,
          response -> onResponse(nodeId, requestTimeMs, incarnation, response));
    }
    neededIds.clear();
    for (int nodeId : neededLogIds) {
      Answer answer = answers.get(nodeId);
      if (answer != null
          && peers.isReachable(nodeId)
          && answer.logRequestTimeMs <= uptimeMs - LOG_REQUEST_INTERVAL_MS) {
        answer.logRequestTimeMs = requestTimeMs;
        client.call(
            nodeId,
            REQUEST_ADDRESS,
            _ -> {},
            TIMEOUT_MS,
            response -> onLogResponse(nodeId, requestTimeMs, response));
      }
    }
    neededLogIds.clear();
  }

  /** Returns the {@code sinceMs} of a replica that starts or resumes now. */
  synchronized long getOldestValidTimeMs() {
    return uptimeMs - ANSWER_VALIDITY_MS;
  }

  /** Returns why {@code shard} must not continue from {@code newest}, or null. */
  synchronized @Nullable String findWaitReason(
      ShardId shard, LogPosition newest, long sinceMs, ClusterMetadata metadata) {
    LogPosition required =
        listPositions(shard).stream().reduce(LogPosition.ORIGIN, LogPosition::max);
    if (!newest.reaches(required)) {
      return "the data directory is an older copy, like those of the other replicas: their logs end at %s, but the shard has committed %s"
          .formatted(newest, required);
    }
    List<Integer> awaitedIds =
        requestMissingAnswers(sinceMs, metadata).stream().filter(this::isAwaited).toList();
    return awaitedIds.isEmpty()
        ? null
        : "waiting for nodes %s to confirm that this disk has lost nothing".formatted(awaitedIds);
  }

  synchronized boolean hasRecordedTermAfter(ShardId shard, long term) {
    return listPositions(shard).stream().anyMatch(position -> position.term() > term);
  }

  /** See {@link io.twofold.raft.RollbackCheck#collectEvidence}. */
  synchronized Evidence collectEvidence(
      ShardId shard, long sinceMs, ClusterMetadata metadata, boolean isMetadataCurrent) {
    if (summary == null) {
      summary = summarizeAnswers(metadata);
    }
    requestMissingAnswers(sinceMs, metadata);
    // Only a coordinator shard records the positions of participants, so one that has lost a commit
    // hides the loss of its other parts. The metadata shard takes part in no transaction.
    if (summary.hasIncompleteCoordinator && !shard.equals(ShardId.METADATA)) {
      return new Evidence(listPositions(shard), _ -> false, _ -> false, false, false);
    }
    List<Integer> missingIds = listMembersWithout(answer -> answer.audited, sinceMs, metadata);
    Coverage coverage =
        summary.coveragesByMissingIds.computeIfAbsent(
            missingIds, _ -> computeCoverage(missingIds, metadata));
    // Metadata that is not current may lack members and moves.
    boolean coversAllNodes = coverage.hasAllShards && isMetadataCurrent;
    return new Evidence(
        listPositions(shard),
        nodeId -> coversAllNodes || coverage.nodeIds.contains(nodeId),
        coverage.shardCodes::get,
        coverage.hasAllShards,
        missingIds.isEmpty() && summary.isComplete);
  }

  /** Also asks the holders of each coordinator shard whose reported logs lack a position. */
  private Summary summarizeAnswers(ClusterMetadata metadata) {
    Map<ShardId, CoordinatorAudit.Result> openResults = new HashMap<>();
    metadata
        .placement()
        .forEach(
            (shard, placement) -> {
              if (shard.role() == Role.COORDINATOR) {
                CoordinatorAudit.Result result =
                    audit.comparePositions(
                        shard, placement.replicas(), listPositions(shard), uptimeMs);
                if (result.lacksCommit() || result.hasUnconfirmed()) {
                  openResults.put(shard, result);
                  neededLogIds.addAll(placement.getHolders());
                }
              }
            });
    for (Answer answer : answers.values()) {
      if (openResults.entrySet().stream()
          .filter(entry -> !entry.getValue().lacksCommit())
          .allMatch(
              entry ->
                  Collections.disjoint(
                      answer.positions.listPositions(entry.getKey()),
                      entry.getValue().awaited()))) {
        answer.audited = answer.latest;
      }
    }
    return new Summary(
        openResults.values().stream().anyMatch(CoordinatorAudit.Result::lacksCommit),
        renewPartialAnswers(metadata) && openResults.isEmpty(),
        new HashMap<>());
  }

  private Coverage computeCoverage(List<Integer> missingIds, ClusterMetadata metadata) {
    Set<Integer> answeredIds = new TreeSet<>(metadata.listCurrentMemberIds());
    answeredIds.removeIf(nodeId -> missingIds.contains(nodeId) && !hasTimedOut(nodeId));
    Set<Integer> coveredIds = new TreeSet<>(answeredIds);
    BitSet coveredShardCodes = new BitSet();
    boolean coversAllShards = true;
    for (ShardId shard : metadata.placement().keySet()) {
      ShardPlacement placement = metadata.getPlacement(shard);
      if (!hasMajority(
              placement.replicas(),
              nodeId -> answeredIds.contains(nodeId) && hasReportedShard(nodeId, shard))
          || !hasMajority(placement.getEventualReplicas(), answeredIds::contains)) {
        coversAllShards = false;
        // A returning replica may pass its entries on to one that has answered without them.
        if (placement.getHolders().stream()
            .anyMatch(nodeId -> missingIds.contains(nodeId) && isAwaited(nodeId))) {
          placement.getHolders().forEach(coveredIds::remove);
        }
      } else {
        coveredShardCodes.set(shard.code());
      }
    }
    return new Coverage(coveredIds, coveredShardCodes, coversAllShards);
  }

  static boolean hasMajority(List<Integer> voters, IntPredicate isCounted) {
    return 2 * voters.stream().filter(isCounted::test).count() > voters.size();
  }

  private List<LogPosition> listPositions(ShardId shard) {
    return answers.values().stream()
        .flatMap(answer -> answer.positions.listPositions(shard).stream())
        .toList();
  }

  private synchronized void onResponse(
      int nodeId, long requestTimeMs, long incarnation, @Nullable ByteReader response) {
    if (response == null) {
      return;
    }
    Answer answer = answers.computeIfAbsent(nodeId, _ -> new Answer());
    answer.positions.mergeChunks(response.readBytes());
    IntPredicate hasShard = readReplicas(nodeId, requestTimeMs, response);
    if (requestTimeMs > answer.latest.requestTimeMs) {
      answer.latest = new Receipt(requestTimeMs, hasShard);
      answer.incarnation = incarnation;
    }
    waitedMsByNodeId.remove(nodeId);
  }

  /** Ignores the recorded positions: under load they could stay ahead of every reported log. */
  private synchronized void onLogResponse(
      int nodeId, long requestTimeMs, @Nullable ByteReader response) {
    if (response != null) {
      var _ = response.readBytes();
      var _ = readReplicas(nodeId, requestTimeMs, response);
    }
  }

  /** Stores the coordinator logs of a response, and returns its {@link Receipt#hasShard}. */
  private IntPredicate readReplicas(int nodeId, long requestTimeMs, ByteReader response) {
    summary = null;
    if (!response.hasRemaining()) {
      return _ -> true;
    }
    Set<Integer> shardCodes = Set.copyOf(response.readList(ByteReader::readVarintAsInt));
    audit.addReport(nodeId, requestTimeMs, response.readList(CoordinatorLog::decode));
    return shardCodes::contains;
  }

  /**
   * Asks again each member that has answered without one of its replicas, as on a volume that is
   * not mounted, and returns whether there is none. Such an answer ends with its process.
   */
  private boolean renewPartialAnswers(ClusterMetadata metadata) {
    Set<Integer> partialIds = new TreeSet<>();
    metadata
        .placement()
        .forEach(
            (shard, placement) ->
                placement.replicas().stream()
                    .filter(nodeId -> !hasReportedShard(nodeId, shard))
                    .forEach(partialIds::add));
    partialIds.retainAll(metadata.listCurrentMemberIds());
    for (int nodeId : partialIds) {
      Answer answer = requireNonNull(answers.get(nodeId));
      if (getIncarnation(nodeId) != answer.incarnation) {
        answer.latest = answer.latest.expire();
        answer.audited = answer.audited.expire();
      } else if (answer.audited.equals(answer.latest)
          && answer.latest.requestTimeMs < uptimeMs - PARTIAL_ANSWER_VALIDITY_MS) {
        neededIds.add(nodeId);
      }
    }
    return partialIds.isEmpty();
  }

  /** Is also true for a member that has never answered. */
  private boolean hasReportedShard(int nodeId, ShardId shard) {
    Answer answer = answers.get(nodeId);
    return answer == null || answer.audited.hasShard.test(shard.code());
  }

  /** Returns 0 for an unreachable node. */
  private long getIncarnation(int nodeId) {
    Heartbeat heartbeat = peers.findHeartbeat(nodeId);
    return heartbeat == null ? 0 : heartbeat.incarnation();
  }

  /** Returns the members without an answer since {@code sinceMs}, and asks the reachable ones. */
  private List<Integer> requestMissingAnswers(long sinceMs, ClusterMetadata metadata) {
    List<Integer> missingIds = listMembersWithout(answer -> answer.latest, sinceMs, metadata);
    neededIds.addAll(missingIds);
    return missingIds;
  }

  private List<Integer> listMembersWithout(
      Function<Answer, Receipt> receipt, long sinceMs, ClusterMetadata metadata) {
    return metadata.listCurrentMemberIds().stream()
        .filter(
            nodeId -> {
              Answer answer = answers.get(nodeId);
              return answer == null || receipt.apply(answer).requestTimeMs < sinceMs;
            })
        .toList();
  }

  private boolean isAwaited(int nodeId) {
    return peers.isReachable(nodeId) && !hasTimedOut(nodeId);
  }

  private boolean hasTimedOut(int nodeId) {
    return waitedMsByNodeId.getOrDefault(nodeId, 0L) >= TIMEOUT_MS;
  }
}
