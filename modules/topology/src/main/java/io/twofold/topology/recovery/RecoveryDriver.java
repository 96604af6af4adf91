package io.twofold.topology.recovery;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ErrorCode;
import io.twofold.model.ShardId;
import io.twofold.model.TwofoldException;
import io.twofold.replication.Dependencies;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.RpcClient;
import io.twofold.runtime.RpcServer;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.StatusBuilder;
import io.twofold.topology.health.PeerDirectory;
import io.twofold.topology.identity.NodeIdentity;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs {@code cluster recover} on the node that has received it, one request at a time (R40). */
public final class RecoveryDriver {
  private static final Logger logger = LoggerFactory.getLogger(RecoveryDriver.class);
  private static final int RESPONSE_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 5;
  private static final int POLL_INTERVAL_MS = 50;
  private static final int REPORT_TIMEOUT_MS = 20_000;
  private static final int RECONNECTION_TIMEOUT_MS = 3_000;

  /** Bounds an error message, and the losses in each handshake of a salvaged cluster. */
  private static final int MAX_LISTED_LOSSES = 24;

  private static final long ARCHIVE_WARNING_DURATION_MS = 600_000;

  private final EventLoop loop;
  private final ClusterConfig config;
  private final NodeIdentity identity;
  private final PeerDirectory peers;
  private final Supplier<ClusterMetadata> metadata;
  private final RpcClient client;
  private @Nullable RecoverableReplicas replicas;
  private @Nullable Run run;
  private long archiveWarningEndMs = Long.MIN_VALUE;

  /** The state of one request. */
  private static final class Run {
    final ClusterChange.Recover change;
    final RecoveryRequest request;
    final CompletableFuture<Epoch> result = new CompletableFuture<>();
    final SortedMap<Integer, MemberAnswer.Report> reports = new TreeMap<>();
    final Map<Integer, String> waitReasons = new HashMap<>();
    final Map<ShardId, CompletableFuture<Long>> databaseFences = new TreeMap<>();
    @Nullable CompletableFuture<Dependencies> archived;
    long deadlineMs;

    /**
     * Once set, the request is never cancelled, because a write of it may have reached the disk.
     */
    @Nullable Epoch epoch;

    Run(ClusterChange.Recover change, RecoveryRequest request, long deadlineMs) {
      this.change = change;
      this.request = request;
      this.deadlineMs = deadlineMs;
    }
  }

  public RecoveryDriver(
      EventLoop loop,
      ClusterConfig config,
      NodeIdentity identity,
      PeerDirectory peers,
      Supplier<ClusterMetadata> metadata) {
    this.loop = loop;
    this.config = config;
    this.identity = identity;
    this.peers = peers;
    this.metadata = metadata;
    this.client = new RpcClient(loop, RESPONSE_ADDRESS);
  }

  public void start(RecoverableReplicas localReplicas) {
    replicas = localReplicas;
    RpcServer.register(
        loop,
        RecoveryMember.INQUIRY_ADDRESS,
        (inquiry, responder) -> {
          long id = inquiry.readLong();
          boolean isCancelled =
              identity.getEpoch().id() != id && (run == null || run.request.id() != id);
          responder.accept(writer -> writer.writeBoolean(isCancelled));
        });
  }

  /**
   * Completes with the epoch that {@code change} has led to, also for a repeated request.
   *
   * @param tokenCheck throws unless the request may still start
   */
  public CompletableFuture<Epoch> recoverCluster(
      ClusterChange.Recover change, Runnable tokenCheck) {
    if (run != null) {
      if (!run.change.equals(change)) {
        throw TwofoldException.unavailable("another `cluster recover` is running");
      }
      return run.result;
    }
    if (!metadata.get().state().hasFoundingId() || identity.isRemoved()) {
      throw TwofoldException.unavailable(
          "this node has an empty data directory or was removed: connect to another coordinator node");
    }
    Epoch epoch = identity.getEpoch();
    List<Integer> expelledIds =
        change.expelledNodeNames().stream()
            .map(this::getNodeId)
            .filter(nodeId -> !epoch.expelledIds().contains(nodeId))
            .distinct()
            .sorted()
            .toList();
    if (change.expelledNodeNames().isEmpty() && !change.allowsSalvage()) {
      throw createRefusal("name at least one node to expel");
    }
    if (isFulfilled(change, epoch)) {
      return CompletableFuture.completedFuture(epoch);
    }
    List<Integer> removedIds =
        expelledIds.stream().filter(metadata.get().listRemovedNodeIds()::contains).toList();
    if (!removedIds.isEmpty()) {
      throw createRefusal(joinNames(removedIds) + " has been removed already, so leave it out");
    }
    requireSilentNodes(expelledIds);
    requireReachableSurvivors(expelledIds);
    tokenCheck.run();
    RecoveryRequest request =
        new RecoveryRequest(
            loop.random().nextLong(1, Long.MAX_VALUE), epoch.id(), loop.nodeId(), expelledIds);
    Run started = new Run(change, request, loop.nowMs() + REPORT_TIMEOUT_MS);
    run = started;
    loop.execute(() -> poll(started));
    return started.result;
  }

  private void requireSilentNodes(List<Integer> expelledIds) {
    List<Integer> runningIds = expelledIds.stream().filter(peers::isReachable).toList();
    if (!runningIds.isEmpty()) {
      throw createRefusal(
          "cannot expel %s, which still answers. Stop it first, or retire it with `cluster remove`"
              .formatted(joinNames(runningIds)));
    }
  }

  private void requireReachableSurvivors(List<Integer> expelledIds) {
    List<Integer> silentIds =
        listSurvivorIds(expelledIds).stream().filter(nodeId -> !peers.isReachable(nodeId)).toList();
    if (!silentIds.isEmpty()) {
      throw createRefusal(
          "every member that is not expelled must answer, but there is no heartbeat from %s. Start or reconnect each, or expel it too"
              .formatted(joinNames(silentIds)));
    }
  }

  private List<Integer> listSurvivorIds(Collection<Integer> expelledIds) {
    return metadata.get().listCurrentMemberIds().stream()
        .filter(
            nodeId ->
                !expelledIds.contains(nodeId)
                    && !identity.getEpoch().expelledIds().contains(nodeId))
        .toList();
  }

  private void poll(Run current) {
    try {
      if (current.epoch == null) {
        current.epoch = findConcurrentEpoch(current);
      }
      if (current.epoch == null
          && collectReports(current)
          && collectFences(current)
          && readArchive(current)) {
        current.epoch = decide(current);
      }
      if (current.epoch != null && publishEpoch(current, current.epoch)) {
        run = null;
        current.result.complete(current.epoch);
      } else {
        loop.schedule(POLL_INTERVAL_MS, () -> poll(current));
      }
    } catch (TwofoldException e) {
      run = null;
      current.result.completeExceptionally(e);
    }
  }

  /** Returns the epoch that another node has started for the same nodes, or null if none has. */
  private @Nullable Epoch findConcurrentEpoch(Run current) {
    Epoch epoch = identity.getEpoch();
    if (epoch.id() == current.request.epochId()) {
      return null;
    }
    if (!isFulfilled(current.change, epoch)) {
      throw createRefusal("another `cluster recover` has completed meanwhile");
    }
    return epoch;
  }

  private boolean isFulfilled(ClusterChange.Recover change, Epoch epoch) {
    return change.expelledNodeNames().isEmpty()
        ? epoch.isSalvaged()
        : change.expelledNodeNames().stream()
            .map(this::getNodeId)
            .allMatch(nodeId -> epoch.expelledIds().contains(nodeId));
  }

  /** Returns whether every survivor has reported, and none with newer metadata than this node's. */
  private boolean collectReports(Run current) {
    requireSilentNodes(current.request.expelledIds());
    List<String> awaited = new ArrayList<>();
    for (int nodeId : listSurvivorIds(current.request.expelledIds())) {
      MemberAnswer.Report report = current.reports.get(nodeId);
      if (report == null) {
        requestReport(current, nodeId);
        awaited.add(
            getName(nodeId) + ": " + current.waitReasons.getOrDefault(nodeId, "it did not answer"));
      } else if (report.metadataVersion() > metadata.get().version()) {
        awaited.add(getName(nodeId) + ": its newer metadata has not arrived");
      }
    }
    if (!awaited.isEmpty() && loop.nowMs() >= current.deadlineMs) {
      throw createRefusal(
          "not every member has reported within %d s. %s"
              .formatted(REPORT_TIMEOUT_MS / 1000, String.join("; ", awaited)));
    }
    return awaited.isEmpty();
  }

  private void requestReport(Run current, int nodeId) {
    client.call(
        nodeId,
        RecoveryMember.REQUEST_ADDRESS,
        current.request,
        RecoveryMember.CALL_TIMEOUT_MS,
        response -> {
          if (response != null) {
            switch (MemberAnswer.decode(response)) {
              case MemberAnswer.Report report -> current.reports.put(nodeId, report);
              case MemberAnswer.Waiting(String reason) ->
                  current.waitReasons.put(
                      nodeId, StatusBuilder.replaceNodeIds(reason, this::getName));
            }
          }
        });
  }

  /** Called once the replicas are stopped, so no survivor moves a fence afterwards. */
  private boolean collectFences(Run current) {
    boolean isComplete = true;
    for (ShardId shard : metadata.get().placement().keySet()) {
      CompletableFuture<Long> fence =
          current.databaseFences.computeIfAbsent(
              shard, requireNonNull(replicas)::readDatabaseFence);
      if (fence.isCompletedExceptionally()
          || (!fence.isDone() && loop.nowMs() >= current.deadlineMs)) {
        throw createRefusal(
            "cannot read the fence of %s from its database (%s). Make the database reachable from %s"
                .formatted(
                    shard,
                    fence.isDone() ? fence.exceptionNow().getMessage() : "timeout",
                    getName(loop.nodeId())));
      }
      isComplete &= fence.isDone();
    }
    return isComplete;
  }

  public Optional<String> findWarning() {
    return Optional.of(ClusterStatus.UNREAD_ARCHIVE_WARNING)
        .filter(_ -> loop.nowMs() < archiveWarningEndMs);
  }

  /** An unreadable archive blocks nothing, since it cannot be stopped without a metadata leader. */
  private boolean readArchive(Run current) {
    if (current.archived == null) {
      current.archived = requireNonNull(replicas).readArchivedPositions();
    }
    if (current.archived.isCompletedExceptionally()
        || (!current.archived.isDone() && loop.nowMs() >= current.deadlineMs)) {
      logger.warn("cluster recover cannot read the archive, and continues without its positions");
      archiveWarningEndMs = loop.nowMs() + ARCHIVE_WARNING_DURATION_MS;
      current.archived = CompletableFuture.completedFuture(new Dependencies());
    }
    return current.archived.isDone();
  }

  private Epoch decide(Run current) {
    Epoch previous = identity.getEpoch();
    RecoveryCheck check =
        new RecoveryCheck(
            metadata.get(),
            current.reports,
            requireNonNull(current.archived).join(),
            this::getName);
    List<String> losses =
        abbreviate(
            check.listLosses(shard -> requireNonNull(current.databaseFences.get(shard)).join()));
    if (!losses.isEmpty() && !current.change.allowsSalvage()) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "the remaining nodes may lack committed data, so nothing was changed:\n  "
              + String.join("\n  ", losses)
              + "\nStart an absent node or mount the current data directories. If they are gone, restore a backup,"
              + " or add --salvage: the cluster then serves only `twofold backup` of what is left, for good.");
    }
    Epoch next =
        check.createEpoch(
            previous,
            current.request,
            Stream.concat(previous.losses().stream(), losses.stream()).distinct().toList());
    logger.warn(
        "starting epoch {} without nodes {}; losses: {}",
        next.number(),
        next.expelledIds(),
        next.losses());
    return next;
  }

  /**
   * Returns whether the epoch is stored, and the survivors have it too or have had time for that.
   */
  private boolean publishEpoch(Run current, Epoch epoch) {
    if (identity.getEpoch().id() == epoch.previousId()) {
      identity.storeEpoch(epoch);
      current.deadlineMs = loop.nowMs() + RECONNECTION_TIMEOUT_MS;
      return false;
    }
    return loop.nowMs() >= current.deadlineMs
        || current.reports.keySet().stream().allMatch(identity::matchesPeer);
  }

  private static List<String> abbreviate(List<String> losses) {
    if (losses.size() <= MAX_LISTED_LOSSES) {
      return losses;
    }
    losses.forEach(loss -> logger.warn("cluster recover: {}", loss));
    return Stream.concat(
            losses.stream().limit(MAX_LISTED_LOSSES),
            Stream.of(
                "%d more, which the node that ran the command has logged"
                    .formatted(losses.size() - MAX_LISTED_LOSSES)))
        .toList();
  }

  /**
   * A voter whose addition no copy of the metadata shows yet is known only to the configuration.
   */
  private Stream<NodeConfig> streamKnownNodes() {
    return Stream.concat(metadata.get().listNodes().stream(), config.nodes().stream());
  }

  private int getNodeId(String name) {
    return streamKnownNodes()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> createRefusal("no node of the cluster is named '" + name + "'"))
        .id();
  }

  private String getName(int nodeId) {
    return streamKnownNodes()
        .filter(node -> node.id() == nodeId)
        .findFirst()
        .map(NodeConfig::name)
        .orElse("node " + nodeId);
  }

  private String joinNames(List<Integer> nodeIds) {
    return nodeIds.stream().map(this::getName).collect(Collectors.joining(", "));
  }

  private static TwofoldException createRefusal(String message) {
    return TwofoldException.invalid(ErrorCode.MALFORMED, "nothing was changed: " + message);
  }
}
