package io.twofold.coordinator.gateway;

import io.twofold.coordinator.Coordinator;
import io.twofold.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/** A coordinator that leads on this node. Requests reach its loop in batches. Thread-safe. */
final class LocalLeader {
  final Coordinator coordinator;
  private final EventLoop loop;
  private final Backlog backlog;
  private final Runnable submitter = this::submitArrivals;

  private List<RoutedCall> arrivals = new ArrayList<>();

  /** {@code loop} outlives the coordinator's term. */
  LocalLeader(EventLoop loop, Coordinator coordinator, Backlog backlog) {
    this.loop = loop;
    this.coordinator = coordinator;
    this.backlog = backlog;
    coordinator.setQueueListener(backlog::add);
  }

  /** The call gets its reply on the leader's loop. */
  void submit(RoutedCall call) {
    coordinator.prepareCall(call, loop.readClockMs());
    backlog.add(1);
    if (addArrival(call) == 1) {
      loop.execute(submitter);
    }
  }

  /** Returns the number of waiting arrivals. */
  private synchronized int addArrival(RoutedCall call) {
    arrivals.add(call);
    return arrivals.size();
  }

  private void submitArrivals() {
    List<RoutedCall> calls;
    synchronized (this) {
      calls = arrivals;
      arrivals = new ArrayList<>(calls.size() * 3 / 2);
    }
    backlog.add(-calls.size());
    coordinator.submitAll(calls);
  }
}
