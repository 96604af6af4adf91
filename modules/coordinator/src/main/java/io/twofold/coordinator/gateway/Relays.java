package io.twofold.coordinator.gateway;

import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import io.twofold.runtime.RpcClient;
import io.twofold.runtime.RpcServer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the way to a coordinator leader, through a third node if the direct link is cut. Moving the
 * leader would not help, since clients call both ends of the link.
 *
 * <p>A relay passes a request and its reply on unchanged, like a network that may lose them. Runs
 * on one loop, except for {@link #findRoute}.
 */
final class Relays {
  /** Where to send a request for the leader of {@code term}. */
  record Route(int nodeId, int address, long term) {}

  /** The terms of the leaders that a node reaches, by shard index. */
  private record Offer(int nodeId, List<Long> terms, long expiryMs) {}

  private static final int QUERY_ADDRESS = Endpoint.FIRST_GATEWAY_NODE_ADDRESS - 1;
  private static final int RELAY_ADDRESS = Endpoint.FIRST_GATEWAY_NODE_ADDRESS - 2;
  private static final int RESPONSE_ADDRESS = Endpoint.FIRST_GATEWAY_NODE_ADDRESS - 3;
  private static final int QUERY_INTERVAL_MS = 200;
  private static final int OFFER_LIFETIME_MS = 500;
  private static final long UNREACHABLE = 0;

  /** A forwarder resends a request that takes longer. */
  private static final int RELAY_TIMEOUT_MS = 15_000;

  private final EventLoop loop;
  private final ShardRouter router;
  private final List<ShardId> shards;
  private final int leaderAddress;
  private final RpcClient rpcClient;
  private volatile @Nullable Offer offer;

  /** Requests to {@code leaderAddress} must begin with the index of their shard. */
  Relays(EventLoop loop, ClusterContext context, int leaderAddress) {
    this.loop = loop;
    this.router = context.router();
    this.shards = context.shardCounts().listShards(Role.COORDINATOR);
    this.leaderAddress = leaderAddress;
    this.rpcClient = new RpcClient(loop, RESPONSE_ADDRESS);
    RpcServer.register(loop, QUERY_ADDRESS, (_, responder) -> responder.accept(this::encodeTerms));
    RpcServer.register(loop, RELAY_ADDRESS, this::relayRequest);
    loop.execute(() -> loop.scheduleRepeating(QUERY_INTERVAL_MS, this::refreshOffer));
  }

  /** Returns null while the shard has no leader that this node or its relay reaches. */
  @Nullable Route findRoute(ShardId shard) {
    if (isReachable(shard)) {
      return new Route(
          getLeaderNodeId(shard), leaderAddress, router.getLeaderTerm(Endpoint.COORDINATOR, shard));
    }
    Offer current = offer;
    return current == null || current.terms.get(shard.index()) == UNREACHABLE
        ? null
        : new Route(current.nodeId, RELAY_ADDRESS, current.terms.get(shard.index()));
  }

  private void refreshOffer() {
    Offer current = offer;
    if (current != null && loop.nowMs() >= current.expiryMs) {
      offer = null;
    }
    if (shards.stream().allMatch(this::isReachable)) {
      return;
    }
    List<Integer> nodeIds =
        shards.stream()
            .filter(this::isReachable)
            .map(this::getLeaderNodeId)
            .filter(nodeId -> nodeId != loop.nodeId())
            .toList();
    if (!nodeIds.isEmpty()) {
      int nodeId = nodeIds.get(loop.random().nextInt(nodeIds.size()));
      rpcClient.call(
          nodeId, QUERY_ADDRESS, _ -> {}, OFFER_LIFETIME_MS, response -> onOffer(nodeId, response));
    }
  }

  private void onOffer(int nodeId, @Nullable ByteReader response) {
    if (response != null) {
      offer =
          new Offer(
              nodeId, response.readList(ByteReader::readVarint), loop.nowMs() + OFFER_LIFETIME_MS);
    }
  }

  private void encodeTerms(ByteWriter writer) {
    writer.writeList(
        shards,
        (shard, output) ->
            output.writeVarint(
                isReachable(shard)
                    ? router.getLeaderTerm(Endpoint.COORDINATOR, shard)
                    : UNREACHABLE));
  }

  private void relayRequest(ByteReader reader, Consumer<Message> responder) {
    ShardId shard = shards.get(reader.readVarintAsInt());
    Message request = reader.readRest();
    if (isReachable(shard)) {
      rpcClient.call(
          getLeaderNodeId(shard),
          leaderAddress,
          writer -> request.encode(writer.writeVarint(shard.index())),
          RELAY_TIMEOUT_MS,
          response -> {
            if (response != null) {
              responder.accept(response.readRest());
            }
          });
    }
  }

  private boolean isReachable(ShardId shard) {
    return router.getAvailability(shard) == ShardRouter.Availability.AVAILABLE;
  }

  private int getLeaderNodeId(ShardId shard) {
    return router.getLeaderNodeId(Endpoint.COORDINATOR, shard);
  }
}
