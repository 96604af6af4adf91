package io.twofold.simulation;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.Message;
import io.twofold.runtime.MessageHandler;
import io.twofold.runtime.SegmentBuilder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** An event loop whose iterations last a random few microseconds, so that batches vary in size. */
final class SimulatedLoop implements EventLoop {
  /**
   * Raft leaves half of the limit to its header. Half of the lowered limit is too little for the
   * incarnations of a group that has had a dozen members.
   */
  private static final int MIN_ORDERED_LIMIT_BYTES = 512;

  private static final int MAX_ITERATION_US = 100;
  private static final long MAX_TIMER_DELAY_MS = Long.MAX_VALUE / 4_000;

  private final SimulatedProcess process;
  private final SimulatedNetwork network;
  private final SplittableRandom random;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> iterationEndTasks = new ArrayDeque<>();
  private final List<Envelope> outbox = new ArrayList<>();
  private final SegmentBuilder segments;
  private final ByteWriter writer;
  private boolean iterationEndScheduled;

  SimulatedLoop(SimulatedProcess process, SimulatedNetwork network, SplittableRandom random) {
    this.process = process;
    this.network = network;
    this.random = random;
    this.segments = new SegmentBuilder(process::getLimit);
    this.writer = new ByteWriter(segments);
  }

  @Override
  public int nodeId() {
    return process.nodeId();
  }

  @Override
  public long nowMs() {
    return process.nowMs();
  }

  @Override
  public long readClockMs() {
    return nowMs();
  }

  @Override
  public long wallClockMs() {
    return process.wallClockMs();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public int getClusterVersion() {
    return process.getIdentity().getClusterVersion();
  }

  @Override
  public void reportDefect(RuntimeException failure) {
    process.reportDefect(failure);
  }

  @Override
  public int getLimit(InternalLimit limit) {
    return process.getLimit(limit);
  }

  @Override
  public void execute(Runnable task) {
    process.submit(this, task);
  }

  void enqueue(Runnable task) {
    if (tasks.isEmpty()) {
      process.scheduleUs(1 + random.nextInt(MAX_ITERATION_US), this::runTasks);
    }
    tasks.add(task);
  }

  private void runTasks() {
    Runnable[] batch = tasks.toArray(new Runnable[0]);
    tasks.clear();
    for (Runnable task : batch) {
      process.run(task);
    }
  }

  @Override
  public Cancellable schedule(long delayMs, Runnable task) {
    process.checkNotOnWorker();
    return process.scheduleUs(Math.max(1, Math.min(delayMs, MAX_TIMER_DELAY_MS) * 1000), task);
  }

  @Override
  public void runAtIterationEnd(Runnable task) {
    iterationEndTasks.add(task);
    scheduleIterationEnd();
  }

  @Override
  public void send(int nodeId, int address, Message message) {
    writer.truncate(0);
    long length = segments.encode(message, writer);
    Invariants.check(
        !message.keepsOrder()
            || length <= Math.max(getLimit(Message.MAX_ORDERED_BYTES), MIN_ORDERED_LIMIT_BYTES),
        "an ordered message fits ordered_message_bytes, above which the transport drops it");
    List<ByteSlice> parts =
        segments.isFragmented(message, length) ? segments.takeSegments(writer, 0) : null;
    byte[] payload = parts == null ? writer.toByteArray() : parts.getFirst().toByteArray();
    outbox.add(
        new Envelope(
            nodeId(), nodeId, address, payload, parts, message.isUrgent(), process.getIdentity()));
    scheduleIterationEnd();
  }

  @Override
  public boolean isLinkSaturated(int peerNodeId) {
    return peerNodeId != nodeId() && network.isSaturated(nodeId(), peerNodeId);
  }

  @Override
  public boolean isReceivingFragments(int peerNodeId) {
    return network.isSendingFragments(peerNodeId);
  }

  @Override
  public boolean isPeerDown(int peerNodeId) {
    return network.isRefused(nodeId(), peerNodeId);
  }

  @Override
  public boolean hasBulkBacklog(int peerNodeId) {
    return network.hasBulkBacklog(nodeId(), peerNodeId);
  }

  @Override
  public long getLinkOverloadMs(int peerNodeId) {
    return network.getOverloadMs(nodeId());
  }

  @Override
  public Cancellable register(int address, MessageHandler handler) {
    return process.register(address, this, handler);
  }

  private void scheduleIterationEnd() {
    process.checkNotOnWorker();
    if (!iterationEndScheduled) {
      iterationEndScheduled = true;
      process.scheduleUs(random.nextInt(MAX_ITERATION_US), this::endIteration);
    }
  }

  private void endIteration() {
    while (!iterationEndTasks.isEmpty()) {
      process.run(iterationEndTasks.remove());
    }
    iterationEndScheduled = false;
    if (!process.isStopped()) {
      network.send(outbox);
    }
    outbox.clear();
  }
}
