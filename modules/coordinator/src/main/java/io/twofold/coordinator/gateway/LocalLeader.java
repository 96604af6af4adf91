package io.twofold.coordinator.gateway;

import io.twofold.coordinator.Coordinator;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.replication.ClusterContext;
import io.twofold.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/** A coordinator that leads on this node. Requests reach its loop in batches. Thread-safe. */
final class LocalLeader implements CallBatch.Destination {
  final Coordinator coordinator;
  private final ShardId shard;
  private final ClusterContext context;
  private final EventLoop loop;
  private final Backlog backlog;
  private final Runnable submitter = this::submitArrivals;

  private List<RoutedCall> arrivals = new ArrayList<>();

  /** {@code loop} outlives the coordinator's term. */
  LocalLeader(
      ShardId shard,
      ClusterContext context,
      EventLoop loop,
      Coordinator coordinator,
      Backlog backlog) {
    this.shard = shard;
    this.context = context;
    this.loop = loop;
    this.coordinator = coordinator;
    this.backlog = backlog;
    coordinator.setBacklogListener(backlog::add);
  }

  /** Starts the timeout of {@code call}, of which {@code transitMs} have passed. */
  void prepare(RoutedCall call, int transitMs) {
    coordinator.prepareCall(call, loop.readClockMs() - transitMs);
  }

  /** Each call has been {@linkplain #prepare prepared}, and gets its reply on the leader's loop. */
  @Override
  public void submitAll(List<RoutedCall> calls) {
    backlog.add(calls.size());
    if (addArrivals(calls)) {
      loop.execute(submitter);
    }
  }

  /** Returns whether {@code calls} are the first arrivals. */
  private synchronized boolean addArrivals(List<RoutedCall> calls) {
    boolean isFirst = arrivals.isEmpty();
    arrivals.addAll(calls);
    return isFirst;
  }

  private void submitArrivals() {
    List<RoutedCall> calls;
    synchronized (this) {
      calls = arrivals;
      arrivals = new ArrayList<>(calls.size() * 3 / 2);
    }
    backlog.add(-calls.size());
    ShardMap shardMap = context.getShardMap();
    calls.removeIf(call -> refuseIfMisrouted(call, shardMap));
    coordinator.submitAll(calls);
  }

  /**
   * Answers a call that expects another slot range, before any outcome is read, and returns whether
   * it did. If the range is the same, it has the slot of the call's id (R60).
   */
  private boolean refuseIfMisrouted(RoutedCall call, ShardMap shardMap) {
    if (call.shardMapVersion > shardMap.getVersion()) {
      // The sender resends the call until this node has its map.
      call.onLeaderReply(Coordinator.NOT_LEADER);
    } else if (shardMap.isSplitAfter(shard, call.shardMapVersion)) {
      call.onLeaderReply(Coordinator.STALE_CATALOG_IN_DOUBT);
    } else {
      return false;
    }
    return true;
  }
}
