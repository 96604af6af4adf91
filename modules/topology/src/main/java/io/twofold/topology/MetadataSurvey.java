package io.twofold.topology;

import io.twofold.model.NodeState;
import io.twofold.model.ShardId;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import io.twofold.runtime.RpcClient;
import io.twofold.runtime.RpcServer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a node may create a replica of the metadata shard before it has read that shard.
 *
 * <p>A node with an empty disk knows only the first placement. If the shard has moved since, empty
 * replicas on its founders would form a rival. So the node asks its peers for their copies of the
 * metadata, and creates the replica only if the newest copy still places it there and either:
 *
 * <ul>
 *   <li>a majority of the shard's nodes hold a replica, so that empty ones cannot form a quorum; or
 *   <li>every node has answered, and the cluster is new or some node of the shard holds a replica.
 * </ul>
 */
final class MetadataSurvey {

  private static final int CALL_TIMEOUT_MS = 3_000;

  /** A node's state at some time after the surveying node's start. */
  record Answer(boolean holdsReplica, ClusterMetadata metadata) implements Message {
    static Answer decode(ByteReader reader) {
      return new Answer(reader.readBoolean(), ClusterMetadata.decode(reader));
    }

    @Override
    public void encode(ByteWriter writer) {
      metadata.encode(writer.writeBoolean(holdsReplica));
    }
  }

  private final EventLoop loop;
  private final ClusterConfig config;
  private final int requestAddress;
  private final RpcClient client;

  /** For each node that has answered, whether it holds a replica. */
  private final Map<Integer, Boolean> answers = new HashMap<>();

  MetadataSurvey(EventLoop loop, ClusterConfig config, int requestAddress, int responseAddress) {
    this.loop = loop;
    this.config = config;
    this.requestAddress = requestAddress;
    this.client = new RpcClient(loop, responseAddress);
  }

  void listen(Supplier<Answer> localState) {
    RpcServer.register(loop, requestAddress, (_, responder) -> responder.accept(localState.get()));
  }

  /** Asks the shard's nodes, and all that have not answered. {@code observer} gets their copies. */
  void sendRound(ClusterMetadata metadata, Consumer<ClusterMetadata> observer) {

    Set<Integer> nodeIds = findSilentNodeIds(metadata);
    nodeIds.addAll(metadata.getReplicas(ShardId.METADATA));
    for (int nodeId : nodeIds) {
      client.call(
          nodeId,
          requestAddress,
          _ -> {},
          CALL_TIMEOUT_MS,
          response -> {
            if (response != null) {
              Answer answer = Answer.decode(response);
              observer.accept(answer.metadata());
              answers.put(nodeId, answer.holdsReplica());
            }
          });
    }
  }

  /** Returns why no replica may be created yet, or null. {@code metadata} is the newest copy. */
  @Nullable String getStallReason(ClusterMetadata metadata, boolean mayBeNew) {
    List<Integer> replicas = metadata.getReplicas(ShardId.METADATA);
    long holderCount = replicas.stream().filter(id -> answers.getOrDefault(id, false)).count();
    if (holderCount > replicas.size() / 2) {
      return null;
    }
    Set<Integer> silentNodeIds = findSilentNodeIds(metadata);
    if (!silentNodeIds.isEmpty()) {
      return "waiting for nodes %s to confirm that the shard has not moved"
          .formatted(silentNodeIds);
    }
    return holderCount > 0 || mayBeNew
        ? null
        : "unable to start: every replica of the shard is lost";
  }

  private Set<Integer> findSilentNodeIds(ClusterMetadata metadata) {
    Set<Integer> nodeIds = new TreeSet<>();
    config.nodes().forEach(node -> nodeIds.add(node.id()));
    for (Member member : metadata.members()) {
      if (member.state() == NodeState.REMOVED) {
        nodeIds.remove(member.id());
      } else {
        nodeIds.add(member.id());
      }
    }
    nodeIds.removeAll(answers.keySet());
    return nodeIds;
  }
}
