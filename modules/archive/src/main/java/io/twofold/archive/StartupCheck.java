package io.twofold.archive;

import io.twofold.archive.driver.DriverContext;
import io.twofold.model.ErrorCode;
import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.replication.Endpoint;
import io.twofold.replication.LeaderService;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.Feature;
import io.twofold.topology.Topology;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a node that has just started from answering until the metadata shard's leader has looked
 * for a loss in the archive, and this node has the verdict (B11). Thread-safe.
 */
public final class StartupCheck {
  static final int ADDRESS = Endpoint.BACKUP_NODE_ADDRESS + 11;

  private static final int POLL_INTERVAL_MS = 20;
  private static final int CALL_TIMEOUT_MS = 500;

  /** The longest that a coordinator shard waits for a metadata shard that does not answer. */
  private static final int LEADER_TIMEOUT_MS = 5_000;

  private static final TransactionError PENDING_ERROR =
      new TransactionError(
          ErrorCode.UNAVAILABLE, "this node has just started, and the archive is being checked");

  private final DriverContext context;
  private final Topology topology;
  private volatile boolean isDone;

  /** When the leader last answered that it has no verdict yet. */
  private volatile long answeredAtMs = Long.MIN_VALUE;

  StartupCheck(DriverContext context) {
    this.context = context;
    this.topology = context.topology();
  }

  /** Called once the topology has started. */
  public void start() {
    context.loop().execute(this::pollLeader);
  }

  /**
   * Delays a coordinator shard's service until the verdict, or while the leader is down for a
   * limited time.
   */
  public LeaderService guardService(LeaderService service) {
    return store -> startOnceDone(store, service, store.loop().nowMs());
  }

  /** Returns why snapshots and the feed, which the coordinators do not refuse, get no answer. */
  public Optional<TransactionError> findError() {
    return isPending() && getLeaderNodeId() != ShardRouter.NO_LEADER
        ? Optional.of(PENDING_ERROR)
        : topology.findLossError();
  }

  private void startOnceDone(ReplicatedStore store, LeaderService service, long startMs) {
    if (isPending() && store.loop().nowMs() < Math.max(startMs, answeredAtMs) + LEADER_TIMEOUT_MS) {
      store.loop().schedule(POLL_INTERVAL_MS, () -> startOnceDone(store, service, startMs));
    } else {
      service.start(store);
    }
  }

  private boolean isPending() {
    return !isDone && needsCheck(topology.getMetadata());
  }

  private static boolean needsCheck(ClusterMetadata metadata) {
    return Feature.ARCHIVE_POINT_RUNS.isEnabledAt(metadata.state().clusterVersion())
        && ArchiveConfig.findRunningTarget(metadata) != null;
  }

  private int getLeaderNodeId() {
    return topology.getLiveLeaderNodeId(ShardId.METADATA);
  }

  private void pollLeader() {
    var _ =
        fetchVerdict()
            .whenCompleteAsync(
                (hasVerdict, failure) -> {
                  isDone = failure == null && hasVerdict;
                  if (failure == null && needsCheck(topology.getMetadata())) {
                    answeredAtMs = context.loop().nowMs();
                  }
                  if (!isDone) {
                    context.loop().schedule(POLL_INTERVAL_MS, this::pollLeader);
                  }
                },
                context.loop());
  }

  /** Completes with whether this node's metadata has any loss that the check has found. */
  private CompletableFuture<Boolean> fetchVerdict() {
    if (!needsCheck(topology.getMetadata())) {
      return CompletableFuture.completedFuture(topology.isMetadataCurrent());
    }
    return context
        .client()
        .callNode(
            getLeaderNodeId(),
            ADDRESS,
            _ -> {},
            CALL_TIMEOUT_MS,
            CALL_TIMEOUT_MS,
            CALL_TIMEOUT_MS,
            () -> TwofoldException.unavailable("the metadata shard's leader did not answer"))
        .thenCompose(
            body ->
                body.readBoolean()
                    ? topology.fetchMetadata().thenApply(_ -> true)
                    : CompletableFuture.completedFuture(false));
  }
}
