package io.twofold.topology.restart;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ShardId;
import io.twofold.raft.LogPosition;
import io.twofold.replication.Dependencies;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Feature;
import io.twofold.runtime.Message;
import io.twofold.runtime.RpcClient;
import io.twofold.runtime.RpcServer;
import io.twofold.topology.health.Heartbeat;
import io.twofold.topology.health.PeerDirectory;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.recovery.RecoverableReplicas;
import io.twofold.topology.recovery.ReplicaReport;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the committed positions that the members know (R39), for a shard whose voters may all
 * run on old images. Times are this node's uptime, counted in heartbeats. Thread-safe.
 */
public final class PositionSurvey {
  private static final int REQUEST_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 10;
  private static final int RESPONSE_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 11;

  /** A node that cannot open its replicas, as on a full disk, delays the others for this long. */
  private static final int TIMEOUT_MS = 30_000;

  /** What a member has answered so far. */
  private static final class Answer {
    /** The only part that release 0.7.0 sends. */
    final RecordedPositions recorded = new RecordedPositions();

    KnownPositions known = new KnownPositions(new Dependencies(), 0, 0);
    long requestTimeMs = Long.MIN_VALUE;
  }

  private final EventLoop loop;
  private final PeerDirectory peers;
  private final RestartMember member;
  private final Supplier<ClusterMetadata> metadata;
  private final RpcClient client;
  private final Map<Integer, Answer> answers = new TreeMap<>();

  /** For how long each member has been reachable and has left a request unanswered. */
  private final Map<Integer, Long> waitedMsByNodeId = new TreeMap<>();

  /** The members that were asked in this heartbeat interval. */
  private final Set<Integer> askedIds = new TreeSet<>();

  private IntPredicate isTrusted = _ -> false;
  private CompletableFuture<List<ReplicaReport>> reportRead =
      CompletableFuture.completedFuture(List.of());
  private @Nullable RecoverableReplicas replicas;
  private long uptimeMs;

  PositionSurvey(
      EventLoop loop,
      PeerDirectory peers,
      RestartMember member,
      Supplier<ClusterMetadata> metadata) {
    this.loop = loop;
    this.peers = peers;
    this.member = member;
    this.metadata = metadata;
    this.client = new RpcClient(loop, RESPONSE_ADDRESS);
  }

  synchronized void listen(RecoverableReplicas localReplicas, IntPredicate isTrustedNode) {
    replicas = localReplicas;
    isTrusted = isTrustedNode;
    RpcServer.register(
        loop,
        REQUEST_ADDRESS,
        (request, responder) -> {
          boolean needsKnownPositions = request.hasRemaining();
          var _ =
              readReports()
                  .thenAcceptAsync(
                      reports -> responder.accept(createAnswer(reports, needsKnownPositions)),
                      loop);
        });
  }

  /** Describes this node's replicas. Concurrent surveys share a read. Called on the first loop. */
  public CompletableFuture<List<ReplicaReport>> readReports() {
    if (reportRead.isDone()) {
      reportRead = requireNonNull(replicas).describeReplicas();
    }
    return reportRead;
  }

  private Message createAnswer(List<ReplicaReport> reports, boolean needsKnownPositions) {
    return writer -> {
      writer.writeBytes(RecordedPositions.of(reports).toBytes());
      if (needsKnownPositions) {
        member.collectPositions(reports).encode(writer);
      }
    };
  }

  synchronized void onHeartbeatInterval() {
    uptimeMs += Heartbeat.INTERVAL_MS;
    waitedMsByNodeId.keySet().removeIf(nodeId -> !peers.isReachable(nodeId));
    askedIds.forEach(
        nodeId ->
            waitedMsByNodeId.computeIfPresent(
                nodeId, (_, waitedMs) -> waitedMs + Heartbeat.INTERVAL_MS));
    askedIds.clear();
  }

  public synchronized long getUptimeMs() {
    return uptimeMs;
  }

  /**
   * Returns the members that must still answer a request from {@code sinceMs} or later, and asks
   * them.
   *
   * @param awaitsAllMembers whether those with a replica are awaited although they are unreachable
   */
  public synchronized List<Integer> listAwaitedNodeIds(long sinceMs, boolean awaitsAllMembers) {
    List<Integer> missingIds = listMissingNodeIds(sinceMs);
    missingIds.stream().filter(peers::isReachable).forEach(this::askNode);
    return missingIds.stream()
        .filter(
            nodeId ->
                peers.isReachable(nodeId)
                    ? waitedMsByNodeId.getOrDefault(nodeId, 0L) < TIMEOUT_MS
                    : awaitsAllMembers && metadata.get().holdsReplica(nodeId))
        .toList();
  }

  synchronized boolean haveAllMembersAnswered(long sinceMs) {
    return listMissingNodeIds(sinceMs).isEmpty();
  }

  /**
   * Describes a known commit that a log of {@code shard} which ends at {@code newest} lacks, or
   * returns null.
   */
  public synchronized @Nullable String findLoss(ShardId shard, LogPosition newest) {
    LogPosition required =
        Stream.concat(
                listRecordedPositions(shard).stream(),
                streamTrustedAnswers().map(answer -> answer.known.getPosition(shard)))
            .reduce(LogPosition.ORIGIN, LogPosition::max);
    return newest.reaches(required) ? null : describeLoss(newest, required);
  }

  /** Describes a known metadata version that no answering member's log has, or returns null. */
  public synchronized @Nullable String findMetadataLoss() {
    long loggedVersion =
        streamTrustedAnswers()
            .mapToLong(answer -> answer.known.loggedMetadataVersion())
            .max()
            .orElse(0);
    return loggedVersion >= findMetadataVersion()
        ? null
        : describeLoss("version " + loggedVersion, "version " + findMetadataVersion());
  }

  private static String describeLoss(Object newest, Object required) {
    return "the data directory is an older copy, like those of any other replicas: their logs end at %s, but the shard has committed %s"
        .formatted(newest, required);
  }

  synchronized long findMetadataVersion() {
    return streamTrustedAnswers()
        .mapToLong(answer -> answer.known.metadataVersion())
        .max()
        .orElse(0);
  }

  public synchronized List<LogPosition> listRecordedPositions(ShardId shard) {
    return streamTrustedAnswers()
        .flatMap(answer -> answer.recorded.listPositions(shard).stream())
        .toList();
  }

  private Stream<Answer> streamTrustedAnswers() {
    return answers.entrySet().stream()
        .filter(entry -> isTrusted.test(entry.getKey()))
        .map(Map.Entry::getValue);
  }

  private List<Integer> listMissingNodeIds(long sinceMs) {
    return Stream.concat(Stream.of(loop.nodeId()), metadata.get().listCurrentMemberIds().stream())
        .distinct()
        .sorted()
        .filter(
            nodeId -> {
              Answer answer = answers.get(nodeId);
              return (answer == null || answer.requestTimeMs < sinceMs) && isTrusted.test(nodeId);
            })
        .toList();
  }

  private void askNode(int nodeId) {
    if (!askedIds.add(nodeId)) {
      return;
    }
    waitedMsByNodeId.putIfAbsent(nodeId, 0L);
    long requestTimeMs = uptimeMs;
    loop.execute(
        () -> {
          boolean needsKnownPositions =
              Feature.RESTART_EPOCHS.isEnabledAt(loop.getClusterVersion());
          client.call(
              nodeId,
              REQUEST_ADDRESS,
              needsKnownPositions ? writer -> writer.writeBoolean(true) : _ -> {},
              TIMEOUT_MS,
              response -> {
                if (response != null) {
                  onAnswer(nodeId, requestTimeMs, response, needsKnownPositions);
                }
              });
        });
  }

  private synchronized void onAnswer(
      int nodeId, long requestTimeMs, ByteReader response, boolean hasKnownPositions) {
    Answer answer = answers.computeIfAbsent(nodeId, _ -> new Answer());
    answer.recorded.mergeChunks(response.readBytes());
    if (requestTimeMs >= answer.requestTimeMs) {
      answer.requestTimeMs = requestTimeMs;
      if (hasKnownPositions) {
        answer.known = KnownPositions.decode(response);
      }
    }
    waitedMsByNodeId.remove(nodeId);
  }
}
