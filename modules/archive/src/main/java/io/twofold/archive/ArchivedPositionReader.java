package io.twofold.archive;

import io.twofold.archive.driver.DriverContext;
import io.twofold.archive.format.PointSearch;
import io.twofold.archive.format.RestorePoint;
import io.twofold.model.TwofoldException;
import io.twofold.replication.Dependencies;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.RpcServer;
import io.twofold.snapshot.cut.ShardResponse;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads each shard's position at the archive's latest point, for a recovery (R40). Every reachable
 * node tries, since this one may lack the mount or the keys. Runs on the first loop.
 */
final class ArchivedPositionReader {
  private static final int ADDRESS = Endpoint.BACKUP_NODE_ADDRESS + 12;
  private static final int PEER_TIMEOUT_MS = 10_000;

  private final DriverContext context;

  ArchivedPositionReader(DriverContext context) {
    this.context = context;
    RpcServer.register(
        context.loop(),
        ADDRESS,
        (request, responder) -> {
          var _ =
              readFromStore(ArchiveTarget.decode(request))
                  .thenApply(
                      positions ->
                          ShardResponse.ofSuccess(writer -> writer.writeBytes(positions.toBytes())))
                  .exceptionally(ShardResponse::ofFailure)
                  .thenAccept(responder);
        });
  }

  /** Completes with the first result, or fails if no node can read the archive. */
  CompletableFuture<Dependencies> readPositions(ArchiveTarget target) {
    Topology topology = context.topology();
    List<CompletableFuture<Dependencies>> reads = new ArrayList<>();
    reads.add(readFromStore(target));
    for (NodeConfig node : topology.getMetadata().listNodes()) {
      if (node.id() != context.loop().nodeId() && topology.getHealth().isReachable(node.id())) {
        reads.add(readFromPeer(node.id(), target));
      }
    }
    CompletableFuture<Dependencies> first = new CompletableFuture<>();
    var _ =
        CompletableFuture.allOf(
                reads.stream()
                    .map(read -> read.thenAccept(first::complete))
                    .toArray(CompletableFuture<?>[]::new))
            .exceptionally(
                failure -> {
                  first.completeExceptionally(failure);
                  return null;
                });
    return first;
  }

  private CompletableFuture<Dependencies> readFromPeer(int nodeId, ArchiveTarget target) {
    return context
        .client()
        .callNode(
            nodeId,
            ADDRESS,
            target,
            PEER_TIMEOUT_MS,
            PEER_TIMEOUT_MS,
            PEER_TIMEOUT_MS,
            () -> TwofoldException.unavailable("a node has not read the archive in time"))
        .thenApply(
            body -> {
              Dependencies positions = new Dependencies();
              positions.mergeChunks(body.readBytes());
              return positions;
            });
  }

  private CompletableFuture<Dependencies> readFromStore(ArchiveTarget target) {
    return context.submitTask(
        target.url(),
        () -> {
          RestorePoint point =
              new PointSearch(context.connection().reopenArchive(target)).findLatestPoint();
          Dependencies positions = new Dependencies();
          for (RestorePoint.ShardState state :
              point == null ? List.<RestorePoint.ShardState>of() : point.shards()) {
            positions.recordPosition(
                state.shard().code(), state.end().position().term(), state.end().getIndex());
          }
          return positions;
        });
  }
}
