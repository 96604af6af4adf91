package io.twofold.node.split;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ClusterStatus;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.raft.LogPosition;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.Drainable;
import io.twofold.replication.Endpoint;
import io.twofold.replication.LocalReplica;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.Seal;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.RpcClient;
import io.twofold.topology.Topology;
import io.twofold.topology.health.Heartbeat;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.split.SplitAttempt;
import io.twofold.topology.split.SplitQueue;
import io.twofold.topology.split.SplitTransitions;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives the attempts to split a leader's shard. One term prepares the mirrors, drains and seals. A
 * later one collects the forks, and has the metadata commit or abandon the attempt.
 */
final class SplitDriver {
  private static final Logger LOG = LoggerFactory.getLogger(SplitDriver.class);
  private static final int PREPARATION_POLL_INTERVAL_MS = 20;
  private static final int REPORT_TIMEOUT_MS = 200;
  private static final int DRAIN_TIMEOUT_MS = 150;

  /** Added after each drain that timed out. Large transactions or a slow database need longer. */
  private static final int DRAIN_TIMEOUT_STEP_MS = 50;

  private static final int MAX_DRAIN_COUNT = 5;
  private static final int MIN_STALLED_FLUSH_LAG_MS = 2_000;
  private static final int FORK_TIMEOUT_MS = 1_000;
  private static final int RETRY_DELAY_MS = 1_000;

  /** Each timeout grows by this many round trips between zones. */
  private static final int ROUND_TRIP_COUNT = 4;

  /** How long a quorum of forks waits for that of the child's preferred leader. */
  private static final int PREFERRED_FORK_TIMEOUT_MS = 30;

  private final ReplicatedStore store;
  private final EventLoop loop;
  private final LocalReplica replica;
  private final Topology topology;
  private final ClusterContext context;
  private final @Nullable Seal storedSeal;

  SplitDriver(
      ReplicatedStore store,
      LocalReplica replica,
      Topology topology,
      ClusterContext context,
      @Nullable Seal storedSeal) {
    this.store = store;
    this.loop = store.loop();
    this.replica = replica;
    this.topology = topology;
    this.context = context;
    this.storedSeal = storedSeal;
  }

  /** Waits for an attempt, until the leadership ends. */
  void start() {
    SplitQueue queue = topology.getMetadata().state().splits();
    queue
        .findUndecided()
        .filter(
            attempt ->
                attempt.parent().equals(store.shard())
                    && (storedSeal == null || attempt.id() >= storedSeal.attemptId())
                    && !topology.getEpoch().isSalvaged())
        .ifPresentOrElse(
            attempt -> new Run(attempt, queue.failureCount()).pollReplicas(),
            () -> loop.schedule(Heartbeat.INTERVAL_MS, this::start));
  }

  private long addRoundTrips(int timeoutMs) {
    return timeoutMs + ROUND_TRIP_COUNT * context.router().getZoneRoundTripMs();
  }

  /** This term's part of one attempt. */
  private final class Run {
    private final SplitAttempt attempt;
    private final boolean isSealed;
    private final RpcClient client =
        new RpcClient(loop, Endpoint.FORK_RESPONSES.getAddress(store.shard()));
    private final Map<Integer, ForkReport> reports = new TreeMap<>();
    private final Set<Integer> awaitedNodeIds = new TreeSet<>();
    private final long forkDeadlineMs = loop.nowMs() + addRoundTrips(FORK_TIMEOUT_MS);
    private final int earlierDrainCount;
    private long nextDrainMs;
    private long commitDeadlineMs = Long.MAX_VALUE;
    private int drainCount;
    private boolean isUpdating;

    Run(SplitAttempt attempt, int failureCount) {
      this.attempt = attempt;
      this.earlierDrainCount = failureCount * MAX_DRAIN_COUNT;
      this.isSealed = attempt.toSeal().equals(storedSeal);
      this.nextDrainMs = loop.nowMs() + (failureCount == 0 ? 0 : RETRY_DELAY_MS);
    }

    void pollReplicas() {
      if (!isUndecided()) {
        start();
        return;
      }
      attempt.voters().forEach(this::requestReport);
      takeStep();
      loop.schedule(
          isSealed ? ShardSplitter.POLL_INTERVAL_MS : PREPARATION_POLL_INTERVAL_MS,
          this::pollReplicas);
    }

    private boolean isUndecided() {
      return topology.getMetadata().state().splits().isUndecided(attempt.id());
    }

    private void requestReport(int nodeId) {
      if (getState(nodeId) != ForkReport.State.FORKED && awaitedNodeIds.add(nodeId)) {
        client.call(
            nodeId,
            Endpoint.FORK.getAddress(store.shard()),
            writer -> writer.writeVarint(attempt.id()).writeBoolean(isSealed),
            addRoundTrips(REPORT_TIMEOUT_MS),
            response -> {
              awaitedNodeIds.remove(nodeId);
              reports.put(
                  nodeId, response == null ? ForkReport.PREPARING : ForkReport.decode(response));
              takeStep();
            });
      }
    }

    private void takeStep() {
      if (isUpdating || !isUndecided()) {
        return;
      }
      if (isSealed) {
        decideIfDue();
      } else {
        drainIfReady();
      }
    }

    /** It awaits all voters, since one without a fork would copy the whole shard. */
    private void drainIfReady() {
      for (Map.Entry<Integer, ForkReport> entry : reports.entrySet()) {
        ForkReport.State state = entry.getValue().state();
        if (state == ForkReport.State.FAILED || state == ForkReport.State.REFUSED) {
          abandonAttempt(
              "on nodes " + List.of(entry.getKey()) + ", " + entry.getValue().reason(),
              state == ForkReport.State.REFUSED);
          return;
        }
      }
      Drainable participant = replica.getForks().findDrainable();
      if (loop.nowMs() < nextDrainMs
          || !listVoters(ForkReport.State.READY).equals(attempt.voters())
          || !replica.getRaftStatus().caughtUpNodeIds().containsAll(attempt.voters())
          || context.router().getAvailability(ShardId.METADATA)
              != ShardRouter.Availability.AVAILABLE) {
        return;
      }
      if (store.shard().role() == Role.COORDINATOR) {
        logSeal();
      } else if (drainCount == MAX_DRAIN_COUNT) {
        abandonAttempt(
            Objects.requireNonNullElse(
                findFlushProblem(), "its prepared transactions did not end in time"),
            false);
      } else if (findFlushProblem() != null) {
        drainCount++;
        nextDrainMs = loop.nowMs() + RETRY_DELAY_MS;
      } else if (participant != null) {
        LOG.info("{} drains for a split", store.shard());
        long drainTimeoutMs =
            addRoundTrips(
                DRAIN_TIMEOUT_MS + DRAIN_TIMEOUT_STEP_MS * (earlierDrainCount + drainCount));
        drainCount++;
        nextDrainMs = Long.MAX_VALUE;
        Drain drain =
            Drain.start(store, participant, replica.getForks()::tryFlushDatabase, this::logSeal);
        loop.schedule(drainTimeoutMs, () -> cancelIfStalled(drain, drainTimeoutMs));
      }
    }

    /**
     * Returns why the shard's database lacks commits that no drain would flush, or null. A drain
     * would only pause the tables or collections that still serve.
     */
    private @Nullable String findFlushProblem() {
      ClusterStatus.DatabaseState database = topology.getShardStatus(store.shard()).database();
      return database == null
              || database.problem() == null
              || database.flushLagMs() < MIN_STALLED_FLUSH_LAG_MS
          ? null
          : "its commits cannot be flushed: " + database.problem();
    }

    /**
     * The first drain may have met a passing backlog. Later ones continue while attempts end, since
     * a saturated shard would refill its backlog before each retry.
     */
    private void cancelIfStalled(Drain drain, long timeoutMs) {
      long remainingMs = timeoutMs - drain.getStallDurationMs();
      if (earlierDrainCount + drainCount > 1 && remainingMs > 0) {
        loop.schedule(remainingMs, () -> cancelIfStalled(drain, timeoutMs));
        return;
      }
      drain.cancel();
      nextDrainMs = loop.nowMs() + RETRY_DELAY_MS;
      context.meters().counter("twofold.split.drain.timeouts").increment();
    }

    private void logSeal() {
      LOG.info("{} pauses for a split into {}", store.shard(), attempt.child());
      context.meters().counter("twofold.split.seals").increment();
      replica.getForks().logSeal(attempt.toSeal());
    }

    /** The child must survive the loss of any minority of disks (R65). */
    private void decideIfDue() {
      List<Integer> holderIds = listVoters(ForkReport.State.FORKED);
      int quorumSize = attempt.voters().size() / 2 + 1;
      if (holderIds.size() >= quorumSize) {
        commitDeadlineMs = Math.min(commitDeadlineMs, loop.nowMs() + PREFERRED_FORK_TIMEOUT_MS);
        if (holderIds.contains(attempt.voters().getFirst()) || loop.nowMs() >= commitDeadlineMs) {
          LogPosition position = requireNonNull(reports.get(holderIds.getFirst())).position();
          updateMetadata(
              metadata ->
                  SplitTransitions.commitAttempt(
                      metadata, context.foundingMap(), attempt, position, holderIds.getFirst()));
        }
      } else if (loop.nowMs() >= forkDeadlineMs
          || listVoters(ForkReport.State.FAILED).size() >= quorumSize) {
        abandonAttempt(
            "only %d of its %d replicas made a copy in time"
                .formatted(holderIds.size(), attempt.voters().size()),
            false);
      }
    }

    private void abandonAttempt(String reason, boolean isFinal) {
      LOG.warn("{} abandons an attempt to split: {}", store.shard(), reason);
      context.meters().counter("twofold.split.abandoned.attempts").increment();
      updateMetadata(
          metadata -> SplitTransitions.abandonAttempt(metadata, attempt, reason, isFinal));
    }

    private void updateMetadata(UnaryOperator<ClusterMetadata> change) {
      isUpdating = true;
      var _ = topology.updateMetadata(change).whenCompleteAsync((_, _) -> isUpdating = false, loop);
    }

    private List<Integer> listVoters(ForkReport.State state) {
      return attempt.voters().stream().filter(nodeId -> getState(nodeId) == state).toList();
    }

    private ForkReport.State getState(int nodeId) {
      return reports.getOrDefault(nodeId, ForkReport.PREPARING).state();
    }
  }
}
