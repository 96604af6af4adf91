package io.twofold.topology.recovery;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ShardId;
import io.twofold.raft.LogPosition;
import io.twofold.replication.Dependencies;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.RpcClient;
import io.twofold.runtime.RpcServer;
import io.twofold.topology.health.LeaderDirectory;
import io.twofold.topology.health.PeerDirectory;
import io.twofold.topology.identity.NodeIdentity;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.restart.RestartMember;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in recoveries (R40). It keeps the replicas stopped while it holds an undecided
 * request, and takes the next epoch from any peer's handshake.
 *
 * <p>A request that its driver neither runs nor has stored as its epoch is cancelled (presumed
 * abort). A second request is accepted only if it expels the driver of the first.
 */
public final class RecoveryMember {
  static final int REQUEST_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 4;
  static final int INQUIRY_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 8;
  static final int CALL_TIMEOUT_MS = 3_000;
  private static final int INQUIRY_RESPONSE_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 9;

  private final EventLoop loop;
  private final NodeIdentity identity;
  private final PeerDirectory peers;
  private final LeaderDirectory leaders;
  private final RestartMember restartMember;
  private final BooleanSupplier lacksStart;
  private final Supplier<ClusterMetadata> metadata;
  private final AcceptedRequests accepted;
  private final RpcClient client;
  private @Nullable RecoverableReplicas replicas;

  /** Null unless the replicas are suspended. */
  private @Nullable CompletableFuture<List<ReplicaReport>> reports;

  private @Nullable String divergence;

  public RecoveryMember(
      NodeRuntime runtime,
      NodeIdentity identity,
      PeerDirectory peers,
      LeaderDirectory leaders,
      RestartMember restartMember,
      BooleanSupplier lacksStart,
      Supplier<ClusterMetadata> metadata)
      throws IOException {
    this.loop = runtime.loops().getFirst();
    this.identity = identity;
    this.peers = peers;
    this.leaders = leaders;
    this.restartMember = restartMember;
    this.lacksStart = lacksStart;
    this.metadata = metadata;
    this.accepted = new AcceptedRequests(runtime);
    this.client = new RpcClient(loop, INQUIRY_RESPONSE_ADDRESS);
  }

  /** Called before the first replica starts. */
  public void start(RecoverableReplicas localReplicas) {
    replicas = localReplicas;
    RpcServer.register(
        loop,
        REQUEST_ADDRESS,
        (request, responder) -> responder.accept(answerRequest(RecoveryRequest.decode(request))));
    updateSuspension();
  }

  public void onHeartbeatInterval() {
    List<RecoveryRequest> undecided = listUndecidedRequests();
    if (undecided.size() < accepted.listRequests().size()) {
      accepted.storeRequests(undecided, () -> {});
    }
    undecided.forEach(this::inquire);
    updateSuspension();
    findNextEpoch().ifPresent(this::adoptUnlessDiverged);
  }

  /** Returns whether the epoch or the latest undecided request expels {@code nodeId}. */
  public boolean refusesNode(int nodeId) {
    List<RecoveryRequest> undecided = listUndecidedRequests();
    return identity.getEpoch().expelledIds().contains(nodeId)
        || (!undecided.isEmpty() && undecided.getLast().expelledIds().contains(nodeId));
  }

  /** Returns why the node's replicas are suspended, for its status. */
  public Optional<String> findWarning() {
    return Optional.ofNullable(divergence)
        .or(
            () ->
                listUndecidedRequests().stream()
                    .findFirst()
                    .map(
                        request ->
                            ("its replicas are stopped for a `cluster recover` that runs on nodes [%d]. If that"
                                    + " node has failed, start it, or run the command again and expel it too")
                                .formatted(request.driverNodeId())));
  }

  private List<RecoveryRequest> listUndecidedRequests() {
    List<RecoveryRequest> requests = accepted.listRequests();
    return requests.isEmpty()
        ? requests
        : requests.stream()
            .filter(
                request ->
                    request.epochId() == identity.getEpoch().id() && !hasRemovedDriver(request))
            .toList();
  }

  /**
   * Such a request cannot commit: the first member to learn of the removal did so before it stopped
   * its replicas, and never reported.
   */
  private boolean hasRemovedDriver(RecoveryRequest request) {
    return metadata.get().listRemovedNodeIds().contains(request.driverNodeId());
  }

  private Optional<Epoch> findNextEpoch() {
    return identity.findLaterEpoch(nodeId -> !refusesNode(nodeId));
  }

  private MemberAnswer answerRequest(RecoveryRequest request) {
    List<RecoveryRequest> undecided = listUndecidedRequests();
    if (!undecided.contains(request)) {
      return new MemberAnswer.Waiting(acceptOrDescribeRefusal(request, undecided));
    }
    if (reports == null || !reports.isDone()) {
      return new MemberAnswer.Waiting("it has not finished reading its replicas");
    }
    Dependencies known = new Dependencies();
    for (ShardId shard : metadata.get().placement().keySet()) {
      // A leader is announced only after it has committed the first entry of its term.
      known.recordPosition(shard.code(), leaders.getKnownTerm(shard), 0);
    }
    List<String> conflicts = new ArrayList<>();
    restartMember
        .findRevocation()
        .filter(revocation -> !request.expelledIds().contains(revocation.nodeId()))
        .ifPresent(revocation -> conflicts.add(revocation.reason()));
    for (ReplicaReport replica : reports.join()) {
      LogPosition lost = replica.log().termGaps().lostPosition();
      if (lost != null) {
        conflicts.add(
            "the data directory is an older copy: its log of %s lacks the committed %s"
                .formatted(replica.shard(), lost));
      }
    }
    return new MemberAnswer.Report(
        metadata.get().version(),
        known.toBytes(),
        conflicts,
        lacksStart.getAsBoolean()
            ? reports.join().stream().map(ReplicaReport::asMoved).toList()
            : reports.join());
  }

  private String acceptOrDescribeRefusal(RecoveryRequest request, List<RecoveryRequest> undecided) {
    if (request.epochId() != identity.getEpoch().id() || identity.isRemoved()) {
      return "it was removed, or is in another epoch";
    }
    if (hasRemovedDriver(request)) {
      return "the command runs on a node that was removed";
    }
    List<Integer> reachableIds = request.expelledIds().stream().filter(peers::isReachable).toList();
    if (!reachableIds.isEmpty()) {
      return "it still hears from nodes %s, which must be stopped first".formatted(reachableIds);
    }
    for (RecoveryRequest other : undecided) {
      if (!request.expelledIds().contains(other.driverNodeId())) {
        return "it takes part in another `cluster recover`, which runs on nodes [%d]"
            .formatted(other.driverNodeId());
      }
    }
    accepted.storeRequests(
        Stream.concat(undecided.stream(), Stream.of(request)).toList(), this::updateSuspension);
    return Objects.requireNonNullElse(accepted.getDiskFailure(), "it has not synced the request");
  }

  private void inquire(RecoveryRequest request) {
    client.call(
        request.driverNodeId(),
        INQUIRY_ADDRESS,
        writer -> writer.writeLong(request.id()),
        CALL_TIMEOUT_MS,
        response -> {
          List<RecoveryRequest> remaining = new ArrayList<>(listUndecidedRequests());
          boolean isCancelled = response != null && response.readBoolean();
          if (isCancelled && remaining.remove(request)) {
            accepted.storeRequests(remaining, this::updateSuspension);
          }
        });
  }

  /** Suspends the replicas during a recovery and in a revoked restart epoch, or resumes them. */
  public void updateSuspension() {
    boolean isSuspended =
        !listUndecidedRequests().isEmpty()
            || findNextEpoch().isPresent()
            || divergence != null
            || restartMember.findRevocation().isPresent();
    if (isSuspended != (reports != null) && (isSuspended || !identity.isStoring())) {
      requireNonNull(replicas).setSuspended(isSuspended);
      reports = isSuspended ? replicas.describeReplicas() : null;
    }
  }

  /**
   * A directory that took no part in the recovery is usually an older image of one that did. If it
   * has anything that the survivors lacked, the new epoch may reuse its terms and versions.
   */
  private void adoptUnlessDiverged(Epoch next) {
    if (reports == null || !reports.isDone()) {
      return;
    }
    String cause =
        next.previousId() != identity.getEpoch().id()
            ? "has missed more than one `cluster recover`"
            : findSurplus(next, reports.join());
    if (cause == null) {
      divergence = null;
      identity.storeEpoch(next);
    } else {
      divergence =
          ("stopped: this data directory %s. Mount the directory that took part in the recovery,"
                  + " or copy this one aside and start the node with an empty one")
              .formatted(cause);
    }
  }

  private @Nullable String findSurplus(Epoch next, List<ReplicaReport> localReports) {
    if (metadata.get().version() > next.metadataVersion()) {
      return "has metadata version %d, but `cluster recover` continued from version %d"
          .formatted(metadata.get().version(), next.metadataVersion());
    }
    return localReports.stream()
        .filter(replica -> !next.getFloor(replica.shard()).reaches(replica.log().last()))
        .findFirst()
        .map(
            replica ->
                "has the log of %s up to %s, but `cluster recover` continued from %s"
                    .formatted(
                        replica.shard(), replica.log().last(), next.getFloor(replica.shard())))
        .orElse(null);
  }
}
