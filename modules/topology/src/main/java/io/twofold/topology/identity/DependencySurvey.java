package io.twofold.topology.identity;

import io.twofold.model.ShardId;
import io.twofold.raft.LogPosition;
import io.twofold.replication.Dependencies;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.RpcClient;
import io.twofold.runtime.RpcServer;
import io.twofold.topology.health.Heartbeat;
import io.twofold.topology.health.PeerDirectory;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the positions that the reachable nodes' logs have recorded (R39), for a probe that no
 * majority of recovered voters has answered. Those voters may all run on old images. Thread-safe.
 */
final class DependencySurvey {
  private static final int REQUEST_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 10;
  private static final int RESPONSE_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 11;

  /** A node that cannot open its replicas, as on a full disk, delays the others for this long. */
  private static final int TIMEOUT_MS = 30_000;

  private final EventLoop loop;
  private final PeerDirectory peers;
  private final RpcClient client;
  private final Dependencies recorded = new Dependencies();
  private final Set<Integer> answeredIds = new HashSet<>();
  private boolean needsAnswers;
  private long waitedMs;

  DependencySurvey(EventLoop loop, PeerDirectory peers) {
    this.loop = loop;
    this.peers = peers;
    this.client = new RpcClient(loop, RESPONSE_ADDRESS);
  }

  /** {@code reader} gives the encoded {@link Dependencies} of this node's replicas. */
  void listen(Supplier<CompletableFuture<byte[]>> reader) {
    RpcServer.register(
        loop,
        REQUEST_ADDRESS,
        (_, responder) -> {
          var _ =
              reader
                  .get()
                  .thenAccept(
                      chunks ->
                          loop.execute(
                              () -> responder.accept(writer -> writer.writeBytes(chunks))));
        });
  }

  /** Called on the first loop. */
  synchronized void onHeartbeatInterval(ClusterMetadata metadata) {
    if (needsAnswers) {
      needsAnswers = false;
      waitedMs += Heartbeat.INTERVAL_MS;
      for (int nodeId : listAwaitedIds(metadata)) {
        client.call(
            nodeId, REQUEST_ADDRESS, _ -> {}, TIMEOUT_MS, response -> onResponse(nodeId, response));
      }
    }
  }

  /** Returns why {@code shard} must not continue from {@code newest}, or null. */
  synchronized @Nullable String findWaitReason(
      ShardId shard, LogPosition newest, ClusterMetadata metadata) {
    LogPosition required =
        new LogPosition(recorded.getTerm(shard.code()), recorded.getIndex(shard.code()));
    if (!newest.reaches(required)) {
      return "the data directory is an older copy, like those of the other replicas: their logs end at %s, but the shard has committed %s"
          .formatted(newest, required);
    }
    List<Integer> awaitedIds = listAwaitedIds(metadata);
    if (awaitedIds.isEmpty() || waitedMs >= TIMEOUT_MS) {
      return null;
    }
    needsAnswers = true;
    return "waiting for nodes %s to confirm that this disk has lost nothing".formatted(awaitedIds);
  }

  private synchronized void onResponse(int nodeId, @Nullable ByteReader response) {
    if (response != null && answeredIds.add(nodeId)) {
      recorded.mergeChunks(response.readBytes());
    }
  }

  private List<Integer> listAwaitedIds(ClusterMetadata metadata) {
    return metadata.listCurrentMemberIds().stream()
        .filter(nodeId -> peers.isReachable(nodeId) && !answeredIds.contains(nodeId))
        .toList();
  }
}
