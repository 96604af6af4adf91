package io.twofold.coordinator.gateway;

import io.twofold.coordinator.Coordinator;
import io.twofold.coordinator.CoordinatorReply;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Preloading;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A coordinator that leads on this node. Requests reach its loop in batches. Thread-safe. */
final class LocalLeader {
  private record Arrival(CoordinatorRequest request, Consumer<CoordinatorReply> responder) {}

  final Coordinator coordinator;
  private final EventLoop loop;
  private final Backlog backlog;
  private final Preloading<Arrival> submitter;
  private List<Arrival> arrivals = new ArrayList<>();

  /** {@code loop} outlives the coordinator's term. */
  LocalLeader(EventLoop loop, Coordinator coordinator, Backlog backlog) {
    this.loop = loop;
    this.coordinator = coordinator;
    this.backlog = backlog;
    this.submitter =
        new Preloading<>(
            LocalLeader::preload,
            arrival -> coordinator.submit(arrival.request, arrival.responder));
    coordinator.setQueueListener(backlog::add);
  }

  /** Calls {@code responder} on the leader's loop, or at once to refuse the request. */
  void submit(CoordinatorRequest request, Consumer<CoordinatorReply> responder) {
    if (!backlog.tryAdd(request)) {
      responder.accept(Backlog.REFUSAL);
    } else if (addArrival(new Arrival(request, responder)) == 1) {
      loop.execute(this::submitArrivals);
    }
  }

  /** Returns the number of waiting arrivals. */
  private synchronized int addArrival(Arrival arrival) {
    arrivals.add(arrival);
    return arrivals.size();
  }

  private synchronized List<Arrival> takeArrivals() {
    List<Arrival> taken = arrivals;
    arrivals = new ArrayList<>(taken.size() * 3 / 2);
    return taken;
  }

  private void submitArrivals() {
    List<Arrival> taken = takeArrivals();
    submitter.handleAll(taken);
    backlog.add(-taken.size());
  }

  private static int preload(List<Arrival> group) {
    int checksum = 0;
    for (Arrival arrival : group) {
      CoordinatorRequest request = arrival.request;
      checksum +=
          request.work().parts().length + (request.id() == null ? 0 : request.id().length());
    }
    return checksum;
  }
}
