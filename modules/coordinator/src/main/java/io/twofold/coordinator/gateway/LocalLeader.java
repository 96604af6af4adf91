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

  /** The requests with a handle. They go first, since their transactions hold locks. */
  private List<RoutedCall> steps = new ArrayList<>();

  private List<RoutedCall> others = new ArrayList<>();

  /** {@code loop} outlives the coordinator's term. */
  LocalLeader(EventLoop loop, Coordinator coordinator, Backlog backlog) {
    this.loop = loop;
    this.coordinator = coordinator;
    this.backlog = backlog;
    coordinator.setQueueListener(backlog::add);
  }

  /** The call gets its reply on the leader's loop. */
  void submit(RoutedCall call) {
    call.arrivalTimeMs = loop.readClockMs();
    backlog.add(1);
    if (addArrival(call) == 1) {
      loop.execute(submitter);
    }
  }

  /** Returns the number of waiting arrivals. */
  private synchronized int addArrival(RoutedCall call) {
    (call.getCoordinatorRequest().attempt() != null ? steps : others).add(call);
    return steps.size() + others.size();
  }

  private void submitArrivals() {
    List<RoutedCall> takenSteps;
    List<RoutedCall> takenOthers;
    synchronized (this) {
      takenSteps = steps;
      takenOthers = others;
      steps = new ArrayList<>(takenSteps.size() * 3 / 2);
      others = new ArrayList<>(takenOthers.size() * 3 / 2);
    }
    submitAll(takenSteps);
    submitAll(takenOthers);
  }

  private void submitAll(List<RoutedCall> calls) {
    for (RoutedCall call : calls) {
      coordinator.submit(call.getCoordinatorRequest(), call, call.arrivalTimeMs);
    }
    backlog.add(-calls.size());
  }
}
