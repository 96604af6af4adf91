package io.twofold.topology;

import io.twofold.model.ErrorCode;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.raft.VouchResult;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.RpcClient;
import io.twofold.runtime.RpcServer;
import io.twofold.topology.health.Heartbeat;
import io.twofold.topology.health.LeaderDirectory;
import io.twofold.topology.health.PeerDirectory;
import io.twofold.topology.identity.NodeIdentity;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Carries an operator's word for a disk to its node. It bypasses the metadata shard, which may be
 * among the shards that wait. A request names one start of the node, so a delayed copy cannot vouch
 * for a disk that was damaged later. It carries the terms that its sender knows, because nodes
 * ignore a leader of a lower term.
 */
final class VouchChannel {
  private static final int TIMEOUT_MS = 3_000;

  private final EventLoop loop;
  private final PeerDirectory peers;
  private final LeaderDirectory directory;
  private final NodeIdentity identity;
  private final int requestAddress;
  private final RpcClient client;

  VouchChannel(
      EventLoop loop,
      PeerDirectory peers,
      LeaderDirectory directory,
      NodeIdentity identity,
      int requestAddress,
      int responseAddress) {
    this.loop = loop;
    this.peers = peers;
    this.directory = directory;
    this.identity = identity;
    this.requestAddress = requestAddress;
    this.client = new RpcClient(loop, responseAddress);
  }

  void listen(long incarnation, Topology.Listener listener) {
    RpcServer.register(
        loop,
        requestAddress,
        (request, responder) -> {
          if (request.readLong() == incarnation) {
            directory.mergeKnownTerms(request.readList(ByteReader::readVarint));
            listener
                .onDiskVouchedFor(request.readBoolean())
                .thenAcceptAsync(
                    result -> {
                      if (result == VouchResult.ACCEPTED) {
                        identity.recordVouch();
                      }
                      responder.accept(writer -> writer.writeEnum(result));
                    },
                    loop);
          }
        });
  }

  CompletableFuture<@Nullable Void> vouchFor(NodeConfig node, boolean isOriginalDestroyed) {
    CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
    Heartbeat heartbeat = peers.findHeartbeat(node.id());
    Long incarnation =
        heartbeat == null
            ? identity.presentVouch(node.id())
            : Long.valueOf(heartbeat.incarnation());
    if (incarnation == null) {
      result.completeExceptionally(createError(Status.RETRY, node, "is unreachable"));
    } else {
      long deadlineMs = loop.nowMs() + TIMEOUT_MS;
      loop.execute(
          () -> sendOnceReachable(node, incarnation, isOriginalDestroyed, deadlineMs, result));
    }
    return result;
  }

  /** A node with an empty directory becomes reachable once it has taken the cluster identity. */
  private void sendOnceReachable(
      NodeConfig node,
      long incarnation,
      boolean isOriginalDestroyed,
      long deadlineMs,
      CompletableFuture<@Nullable Void> result) {
    if (!peers.isReachable(node.id()) && loop.nowMs() < deadlineMs) {
      loop.schedule(
          Heartbeat.INTERVAL_MS,
          () -> sendOnceReachable(node, incarnation, isOriginalDestroyed, deadlineMs, result));
      return;
    }
    client.call(
        node.id(),
        requestAddress,
        writer ->
            writer
                .writeLong(incarnation)
                .writeList(directory.listKnownTerms(), (term, output) -> output.writeVarint(term))
                .writeBoolean(isOriginalDestroyed),
        TIMEOUT_MS,
        response -> {
          if (response == null) {
            result.completeExceptionally(createError(Status.UNKNOWN, node, "did not answer"));
            return;
          }
          switch (response.readEnum(VouchResult.values())) {
            case ACCEPTED -> result.complete(null);
            case DIRECTORY_MOVED -> result.completeExceptionally(createMovedError(node));
            case TERMS_EXHAUSTED -> result.completeExceptionally(createExhaustedError(node));
          }
        });
  }

  private static TwofoldException createMovedError(NodeConfig node) {
    return new TwofoldException(
        Status.INVALID,
        new TransactionError(
            ErrorCode.MALFORMED,
            "the data directory of "
                + node.name()
                + " comes from another host, user or witness_directory, and starting the original after a vouch would lose commits."
                + " Start the missing nodes, or delete the original and vouch with --original-destroyed"));
  }

  private static TwofoldException createExhaustedError(NodeConfig node) {
    return TwofoldException.invalid(
        ErrorCode.MALFORMED,
        "a shard of "
            + node.name()
            + " has had too many vouches. Start the missing nodes, or restore a backup, which resets the limit");
  }

  private static TwofoldException createError(Status status, NodeConfig node, String problem) {
    return new TwofoldException(
        status, new TransactionError(ErrorCode.UNAVAILABLE, node.name() + " " + problem));
  }
}
