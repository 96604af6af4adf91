package io.twofold.topology.restart;

import io.twofold.model.ShardId;
import io.twofold.raft.EpochCut;
import io.twofold.raft.ReplicaStatus;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Feature;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Carries the cuts of this node's frozen replicas to the nodes of the metadata shard, and collects
 * those of all nodes there (R301). Runs on the first loop; its queries are thread-safe.
 */
final class EpochRequests {
  private static final int ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 15;
  private static final int MAX_AGE_HEARTBEATS = 3;

  private record Request(ShardId shard, EpochCut cut, int voterCount) {
    static Request decode(ByteReader reader) {
      return new Request(
          ShardId.fromCode(reader.readVarintAsInt()),
          EpochCut.decode(reader),
          reader.readVarintAsInt());
    }

    void encode(ByteWriter writer) {
      cut.encode(writer.writeVarint(shard.code()));
      writer.writeVarint(voterCount);
    }
  }

  /** {@code hasProbingReplica} says that more requests may follow. */
  private record Received(
      long epochId, boolean hasProbingReplica, List<Request> requests, long heartbeatCount) {}

  private final EventLoop loop;
  private final RestartMember member;
  private final Supplier<ClusterMetadata> metadata;
  private final Map<ShardId, ReplicaStatus> statuses;
  private final Map<Integer, Received> receivedByNodeId = new ConcurrentSkipListMap<>();
  private long heartbeatCount;
  private boolean isSendQueued;

  EpochRequests(
      EventLoop loop,
      RestartMember member,
      Supplier<ClusterMetadata> metadata,
      Map<ShardId, ReplicaStatus> statuses) {
    this.loop = loop;
    this.member = member;
    this.metadata = metadata;
    this.statuses = statuses;
  }

  void listen(IntPredicate isTrusted) {
    loop.register(
        ADDRESS,
        (nodeId, reader) -> {
          if (isTrusted.test(nodeId)) {
            receivedByNodeId.put(
                nodeId,
                new Received(
                    reader.readLong(),
                    reader.readBoolean(),
                    reader.readList(Request::decode),
                    heartbeatCount));
          }
        });
  }

  void onHeartbeatInterval() {
    heartbeatCount++;
    receivedByNodeId
        .values()
        .removeIf(received -> heartbeatCount - received.heartbeatCount > MAX_AGE_HEARTBEATS);
    sendRequests();
  }

  /** Sends the requests before the next heartbeat. Thread-safe. */
  void queueRequests() {
    loop.execute(
        () -> {
          if (!isSendQueued) {
            isSendQueued = true;
            loop.runAtIterationEnd(
                () -> {
                  isSendQueued = false;
                  sendRequests();
                });
          }
        });
  }

  private void sendRequests() {
    List<Request> requests = new ArrayList<>();
    statuses.forEach(
        (shard, status) -> {
          if (status instanceof ReplicaStatus.AwaitingEpoch(EpochCut cut, int voterCount)) {
            requests.add(new Request(shard, cut, voterCount));
          }
        });
    boolean hasProbingReplica = statuses.containsValue(new ReplicaStatus.Probing());
    if ((requests.isEmpty() && !hasProbingReplica)
        || !Feature.RESTART_EPOCHS.isEnabledAt(loop.getClusterVersion())) {
      return;
    }
    long epochId = member.getHistory().getHead().id();
    for (int nodeId : metadata.get().getPlacement(ShardId.METADATA).getHolders()) {
      loop.send(
          nodeId,
          ADDRESS,
          writer ->
              writer
                  .writeLong(epochId)
                  .writeBoolean(hasProbingReplica)
                  .writeList(requests, Request::encode));
    }
  }

  /** Returns whether a node has replicas that may yet ask for the same epoch. */
  boolean areReplicasProbing() {
    return receivedByNodeId.values().stream().anyMatch(Received::hasProbingReplica);
  }

  /**
   * Returns the cuts for which most voters have asked in the last epoch of {@code history}. A
   * request that an epoch has granted is outdated, since its shard commits beyond the cut.
   */
  Map<ShardId, EpochCut> listRequestedCuts(RestartHistory history) {
    Map<ShardId, List<Request>> requestsByShard = new TreeMap<>();
    receivedByNodeId.values().stream()
        .filter(received -> received.epochId == history.getHead().id())
        .flatMap(received -> received.requests.stream())
        .filter(request -> !history.namesStart(request.shard, request.cut))
        .forEach(
            request ->
                requestsByShard
                    .computeIfAbsent(request.shard, _ -> new ArrayList<>())
                    .add(request));
    Map<ShardId, EpochCut> cuts = new TreeMap<>();
    requestsByShard.forEach(
        (shard, requests) ->
            requests.stream()
                .filter(request -> 2 * countEqualCuts(requests, request.cut) > request.voterCount)
                .findFirst()
                .ifPresent(request -> cuts.put(shard, request.cut)));
    return cuts;
  }

  private static long countEqualCuts(List<Request> requests, EpochCut cut) {
    return requests.stream().filter(request -> request.cut.equals(cut)).count();
  }
}
