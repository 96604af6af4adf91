package io.twofold.topology.health;

import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Message;
import io.twofold.runtime.MessageHandler;
import java.util.random.RandomGenerator;

/** A view of an event loop that sends and receives through {@link Relays}. */
final class RelayingLoop implements EventLoop {
  private final EventLoop loop;
  private final Relays relays;
  private final LinkMonitor links;

  RelayingLoop(EventLoop loop, Relays relays, LinkMonitor links) {
    this.loop = loop;
    this.relays = relays;
    this.links = links;
  }

  @Override
  public void send(int nodeId, int address, Message message) {
    relays.sendMessage(loop, nodeId, address, message);
  }

  @Override
  public Cancellable register(int address, MessageHandler handler) {
    return relays.registerHandler(loop, address, handler);
  }

  @Override
  public boolean isLinkSaturated(int peerNodeId) {
    return loop.isLinkSaturated(links.getNextHopId(peerNodeId))
        || links.isSecondHopSaturated(peerNodeId);
  }

  @Override
  public boolean isReceivingFragments(int peerNodeId) {
    return loop.isReceivingFragments(peerNodeId);
  }

  @Override
  public boolean isPeerDown(int peerNodeId) {
    return loop.isPeerDown(peerNodeId);
  }

  @Override
  public boolean hasBulkBacklog(int peerNodeId) {
    return loop.hasBulkBacklog(peerNodeId);
  }

  @Override
  public long getLinkOverloadMs(int peerNodeId) {
    return loop.getLinkOverloadMs(peerNodeId);
  }

  @Override
  public int nodeId() {
    return loop.nodeId();
  }

  @Override
  public long nowMs() {
    return loop.nowMs();
  }

  @Override
  public long readClockMs() {
    return loop.readClockMs();
  }

  @Override
  public long wallClockMs() {
    return loop.wallClockMs();
  }

  @Override
  public RandomGenerator random() {
    return loop.random();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public Cancellable schedule(long delayMs, Runnable task) {
    return loop.schedule(delayMs, task);
  }

  @Override
  public void runAtIterationEnd(Runnable task) {
    loop.runAtIterationEnd(task);
  }

  @Override
  public int getClusterVersion() {
    return loop.getClusterVersion();
  }

  @Override
  public void reportDefect(RuntimeException failure) {
    loop.reportDefect(failure);
  }

  @Override
  public int getLimit(InternalLimit limit) {
    return loop.getLimit(limit);
  }

  @Override
  public void recordStep(boolean isOnlyStep) {
    loop.recordStep(isOnlyStep);
  }
}
