package io.twofold.topology.identity;

import static java.util.Objects.requireNonNull;

import io.twofold.model.NodeState;
import io.twofold.model.ShardId;
import io.twofold.replication.Dependencies;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import io.twofold.runtime.RpcClient;
import io.twofold.runtime.RpcServer;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.Member;
import io.twofold.topology.metadata.MetadataCodec;
import io.twofold.topology.recovery.ReplicaReport;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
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
 *
 * <p>A new cluster awaits only its founders if the directory is known to be no copy.
 *
 * <p>The answers also serve the {@link RollbackDetector}.
 */
public final class MetadataSurvey {

  private static final int CALL_TIMEOUT_MS = 3_000;

  /**
   * A node's state at some time after the surveying node's start.
   *
   * @param hasAwaitedContact whether it has read the metadata shard or has run long enough to hear
   *     of its removal, and has not heard of one
   */
  public record Answer(boolean holdsReplica, boolean hasAwaitedContact, ClusterMetadata metadata) {}

  private final MetadataCodec codec = new MetadataCodec();
  private final EventLoop loop;
  private final ClusterConfig config;
  private final int requestAddress;
  private final RpcClient client;

  private final IntPredicate isExpelled;
  private final Consumer<ClusterMetadata> observer;

  /** For each node that has answered, whether it holds a replica. */
  private final Map<Integer, Boolean> answers = new ConcurrentHashMap<>();

  private volatile boolean hasPeerAwaitedContact;

  /** {@code observer} gets the metadata of each answer. */
  public MetadataSurvey(
      EventLoop loop,
      ClusterConfig config,
      int requestAddress,
      int responseAddress,
      IntPredicate isExpelled,
      Consumer<ClusterMetadata> observer) {

    this.isExpelled = isExpelled;
    this.observer = observer;
    this.loop = loop;
    this.config = config;
    this.requestAddress = requestAddress;
    this.client = new RpcClient(loop, responseAddress);
  }

  /** {@code reportReader} serves the only replicas of release 0.7.0, which ask for positions. */
  void listen(
      BooleanSupplier mayAnswer,
      Supplier<Answer> localState,
      Supplier<CompletableFuture<List<ReplicaReport>>> reportReader) {
    RpcServer.register(
        loop,
        requestAddress,
        (request, responder) -> {
          boolean needsPositions = request.readBoolean();
          List<Long> digests = MetadataCodec.readDigests(request);
          if (needsPositions) {
            var _ =
                reportReader
                    .get()
                    .thenAcceptAsync(
                        reports ->
                            responder.accept(encodeAnswer(localState.get(), digests, reports)),
                        loop);
          } else if (mayAnswer.getAsBoolean()) {
            responder.accept(encodeAnswer(localState.get(), digests, List.of()));
          }
        });
  }

  private Message encodeAnswer(Answer answer, List<Long> peerDigests, List<ReplicaReport> reports) {
    Message metadata = codec.encodeMetadata(answer.metadata, peerDigests);
    Dependencies recorded = new Dependencies();
    reports.forEach(report -> recorded.mergeChunks(report.dependencies()));
    List<Integer> shardCodes =
        answer.metadata.placement().keySet().stream()
            .map(ShardId::code)
            .filter(code -> recorded.getTerm(code) > 0)
            .toList();
    return writer -> {
      metadata.encode(
          writer.writeBoolean(answer.holdsReplica).writeBoolean(answer.hasAwaitedContact));
      writer.writeList(
          shardCodes, (code, output) -> recorded.writePosition(code, output.writeVarint(code)));
    };
  }

  /** Asks the shard's nodes, and all that have not answered. */
  public void sendRound(ClusterMetadata metadata) {

    Set<Integer> nodeIds = findSilentNodeIds(metadata);
    nodeIds.addAll(metadata.getReplicas(ShardId.METADATA));
    askNodes(nodeIds, metadata);
  }

  void askSilentNodes(ClusterMetadata metadata) {
    askNodes(findSilentNodeIds(metadata), metadata);
  }

  private void askNodes(Set<Integer> nodeIds, ClusterMetadata metadata) {
    List<MetadataCodec.KnownCatalog> catalogs = List.of(codec.describeCatalog(metadata.catalog()));
    for (int nodeId : nodeIds) {
      client.call(
          nodeId,
          requestAddress,
          writer -> MetadataCodec.writeDigests(catalogs, writer.writeBoolean(false)),
          CALL_TIMEOUT_MS,
          response -> {
            if (response != null) {
              Answer answer =
                  new Answer(
                      response.readBoolean(),
                      response.readBoolean(),
                      requireNonNull(MetadataCodec.decodeMetadata(response, catalogs)));
              observer.accept(answer.metadata());

              answers.put(nodeId, answer.holdsReplica());
              if (answer.hasAwaitedContact()) {
                hasPeerAwaitedContact = true;
              }
            }
          });
    }
  }

  /** Returns why no replica may be created yet, or null. {@code metadata} is the newest copy. */
  public @Nullable String getStallReason(
      ClusterMetadata metadata, boolean mayBeNew, boolean isOriginalDirectory) {

    List<Integer> replicas = metadata.getReplicas(ShardId.METADATA);
    long holderCount = replicas.stream().filter(id -> answers.getOrDefault(id, false)).count();
    if (holderCount > replicas.size() / 2) {
      return null;
    }
    Set<Integer> silentNodeIds = findSilentNodeIds(metadata);
    if (mayBeNew && isOriginalDirectory) {
      silentNodeIds.retainAll(metadata.listCurrentMemberIds());
    }
    if (!silentNodeIds.isEmpty()) {
      return describeSilence(silentNodeIds);
    }
    return holderCount > 0 || mayBeNew
        ? null
        : "unable to start: every replica of the shard is lost";
  }

  static String describeSilence(Collection<Integer> nodeIds) {
    return "waiting for nodes %s to confirm that the shard has not moved".formatted(nodeIds);
  }

  /** Thread-safe. */
  boolean hasPeerAwaitedContact() {
    return hasPeerAwaitedContact;
  }

  /** Thread-safe. */
  Set<Integer> listAnsweredNodeIds() {
    return Set.copyOf(answers.keySet());
  }

  /** Returns the nodes of the configuration file and of {@code metadata}, except removed ones. */
  List<NodeConfig> listKnownNodes(ClusterMetadata metadata) {
    Map<Integer, NodeConfig> nodes = new TreeMap<>();
    config.nodes().forEach(node -> nodes.put(node.id(), node));
    for (Member member : metadata.members()) {
      if (member.state() == NodeState.REMOVED) {
        nodes.remove(member.id());
      } else {
        nodes.put(member.id(), member.node());
      }
    }
    nodes.keySet().removeIf(isExpelled::test);
    return List.copyOf(nodes.values());
  }

  private Set<Integer> findSilentNodeIds(ClusterMetadata metadata) {
    return listKnownNodes(metadata).stream()
        .map(NodeConfig::id)
        .filter(nodeId -> !answers.containsKey(nodeId))
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
