package io.twofold.simulation;

import io.twofold.runtime.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Captures the messages that match a filter when they are sent, until it is cancelled. */
public final class Interceptor implements Cancellable {
  private final SimulatedNetwork network;
  private final Predicate<Envelope> filter;
  private final boolean withholding;
  private final List<Envelope> captured = new ArrayList<>();

  Interceptor(SimulatedNetwork network, Predicate<Envelope> filter, boolean withholding) {
    this.network = network;
    this.filter = filter;
    this.withholding = withholding;
  }

  /** Returns the captured messages, oldest first. */
  public List<Envelope> messages() {
    return List.copyOf(captured);
  }

  /** Stops capturing. Messages that were deferred stay undelivered. */
  @Override
  public void cancel() {
    network.removeInterceptor(this);
  }

  /** Delivers all captured messages in order, and keeps both them and the filter. */
  public void replay() {
    captured.forEach(network::deliver);
  }

  /** Stops capturing and delivers all captured messages in order. */
  public void release() {
    cancel();
    replay();
  }

  /** Returns whether {@code envelope} is deferred. */
  boolean intercept(Envelope envelope) {
    if (!filter.test(envelope)) {
      return false;
    }
    captured.add(envelope);
    return withholding;
  }
}
